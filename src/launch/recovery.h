// `loomsplit recover`: makes one coordinator's data, which may be from the past, the cluster's present.
#pragma once

#include "base/file.h"
#include "launch/config.h"

namespace loomsplit::launch {

struct Recovery {
  size_t runs = 0;
  size_t suspended_users = 0;
  std::vector<std::string> dropped;  ///< The keys of damaged records, made printable.
};

/// For a stopped coordinator. Its next start then rebuilds the cluster. It may be cut short, and done again.
/// It fails on a damaged record, unless it may drop it. A failure leaves etcd's data as it was.
Recovery recover(const Config& config, bool drop_damaged);

/// Throws unless this is a coordinator that has data, is stopped, and belongs to this user.
Descriptor lock_stopped_coordinator(const Config& config);

}  // namespace loomsplit::launch
