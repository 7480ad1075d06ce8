// Which workers probably still hold a graph's large inputs, from an earlier run. Only placement rests on it.
#pragma once

#include "base/lru_cache.h"
#include "coordinator/records.h"
#include "coordinator/scheduler/fleet/worker_pool.h"

namespace loomsplit::coordinator {

class Holdings {
 public:
  /// Runs with the same graph and the same large inputs have the same one. None if there are no large inputs.
  using Key = std::optional<store::Digest>;
  static Key key_of(const Submission& submission);

  /// They have just let go of an attempt. `crew` is in rank order.
  void note(const Key& key, std::span<Worker* const> crew, Instant now);
  /// The last crew of that width, or none if any of them has restarted or dropped what it held.
  std::vector<Worker*> holders(const Key& key, uint32_t width, WorkerPool& pool, Instant now);
  /// The share of its loading that a run should count. Inputs that have been used often will be again.
  double share_of_loading(const Key& key);

 private:
  struct Crew {
    std::vector<std::pair<protocol::WorkerId, uint64_t>> workers;  ///< With their incarnations.
    Instant since;
  };
  struct History {
    std::map<uint32_t, Crew> by_width;
    uint32_t attempts = 0;
  };

  LruCache<store::Digest, History> histories_{20'000};  ///< Its size counts workers.
};

}  // namespace loomsplit::coordinator
