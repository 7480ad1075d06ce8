// The connections that an iteration keeps busy. A sum's packet on one of them would wait until the halo is through.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "partition/common/participants.h"
#include "partition/target.h"

namespace loomsplit::partition {

class BulkLinks {
 public:
  /// For the loops that have any.
  static std::map<plan::FrameId, BulkLinks> find(const Graph& graph, const Participants& participants,
                                                 const Target& target);

  /// Whether one lies between these machines, either way.
  bool join(uint32_t one, uint32_t other) const {
    return pairs_.contains({one, other}) || pairs_.contains({other, one});
  }
  /// So many take as long as the busiest machine does to send its bytes.
  double hops() const { return hops_; }

 private:
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> pairs_;
  double hops_ = 0;
};

}  // namespace loomsplit::partition
