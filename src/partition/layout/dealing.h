// Shares out the rows of a badly numbered matrix so that each worker's rows read much the same part of the vector.
#pragma once

#include <optional>

#include "partition/layout/layout.h"

namespace loomsplit::partition {

/// The rows that one worker multiplies, their entries, and the rows of the vector that those name.
struct Hand {
  Runs rows, entries, targets;
};
using Dealing = std::vector<Hand>;

/// A hand for each part of a square matrix. Nothing unless that sends far less than multiplying the parts where they
/// lie, although the vector must then go to the hands and the product come back.
std::optional<Dealing> deal_rows(const Pattern& pattern, const Cuts& cuts);

}  // namespace loomsplit::partition
