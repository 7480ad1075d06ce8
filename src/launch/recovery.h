// `loomsplit recover`: makes one coordinator's data, which may be from the past, the cluster's present.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

struct Recovery {
  size_t runs = 0;
};

/// For a stopped coordinator. Its next start then rebuilds the cluster. It may be cut short, and done again.
Recovery recover(const Config& config);

}  // namespace loomsplit::launch
