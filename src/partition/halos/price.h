#pragma once

#include "partition/halos/copies.h"

namespace loomsplit::partition::halos {

/// The nanoseconds that an iteration spends on hops, messages and repeated work. Infinite if the copies would take
/// much of a worker's memory.
double price(const Copies& copies, const Participants& participants, const Target& target);

}  // namespace loomsplit::partition::halos
