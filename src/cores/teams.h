#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/system.h"
#include "cores/local_rank.h"
#include "cores/scoreboard.h"
#include "cores/thread_team.h"

namespace loomsplit::cores {

/// The teams that one worker heads, one for each size. Its attempts take turns on the compute thread, and so on these.
class Teams {
 public:
  /// Those of the machine.
  explicit Teams(std::vector<int> cores) : cores_(std::move(cores)) {}

  /// Any thread. Null for a team of one. Its threads last while a plan is linked with it.
  std::shared_ptr<ThreadTeam> of(uint32_t size);
  /// The compute thread, before the team works for an attempt. Each member goes where its lender would be bound.
  /// Teams that fill most of the machine between them lease cores of their own, since the system would keep putting
  /// two of their threads on one. If they have more threads than it has cores, each uses fewer, and none is bound.
  void seat(uint32_t size, LocalRank head, bool spans_machines, const Scoreboard& machine, Instant now);
  bool share_cores() const { return stride_ > 1; }
  /// Its attempt has ended, and storing the outputs needs the cores.
  void rest(uint32_t size, const Scoreboard& machine);

 private:
  void count(uint32_t size, const Scoreboard& machine, Instant now);
  void lease(uint32_t cores, const Scoreboard& machine, Instant now);
  void end_leases(const Scoreboard& machine);
  std::vector<int> homes_of(uint32_t size, LocalRank head, bool spans_machines) const;

  const std::vector<int> cores_;
  const uint32_t most_threads_ = processor_count();
  std::mutex mutex_;
  struct Seated {
    std::weak_ptr<ThreadTeam> team;
    std::optional<LocalRank> head;
    std::optional<std::vector<int>> homes;
  };
  std::map<uint32_t, Seated> teams_;
  std::vector<uint32_t> leased_;  ///< Indices of `cores_`.
  uint32_t stride_ = 1;
  Instant next_count_;
};

}  // namespace loomsplit::cores
