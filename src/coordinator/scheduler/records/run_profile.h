// Where a run's time has gone, by the user's names, so that attempts with different plans add up.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/shared.h"
#include "runtime/profile.h"

namespace loomsplit::coordinator {

struct CompiledPlan;

/// In seconds, averaged over the workers. The empty name stands for what is outside all loops.
struct RunProfile {
  struct Loop {
    std::string name, parent;
    runtime::Spent spent;  ///< Without the loops within it.

    void serialize(auto& archive) { archive(name, parent, spent); }
  };
  struct Machine {
    runtime::Spent spent;
    double waited_for = 0;  ///< How much longer its busiest worker was busy than that of the median other machine.

    void serialize(auto& archive) { archive(spent, waited_for); }
  };

  std::vector<Loop> loops;                                      ///< In the graph's order.
  std::map<std::pair<std::string, std::string>, double> lines;  ///< By loop and line. Only the costliest.
  std::map<std::string, Machine> machines;

  void add(const RunProfile& later);
  void serialize(auto& archive) { archive(loops, lines, machines); }
};

struct RankProfile {
  Shared<runtime::Profile> profile;
  std::string machine;
  uint32_t workers = 1;
  bool has_finished = false;
};

/// Of one attempt.
RunProfile combine_profiles(const CompiledPlan& plan, std::vector<RankProfile> ranks);

}  // namespace loomsplit::coordinator
