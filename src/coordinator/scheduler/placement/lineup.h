// Which workers run each rank of a plan. A run that has lost some can keep its plan: see journal/one-restart.md.
#pragma once

#include "coordinator/scheduler/placement/placement.h"

namespace loomsplit::coordinator {

struct Lineup {
  PlanPtr plan;
  std::vector<Team> teams;    ///< By rank.
  double strain = 1;          ///< See `strain_of`. That of a `redeal` also counts slow machines and further runs.
  bool is_makeshift = false;  ///< The run should move on as soon as a proper plan is compiled, if that pays.
};

/// Each rank takes the next few.
std::vector<Team> teams_as_planned(const CompiledPlan& plan, std::span<Worker* const> workers);
/// By seat, and each once.
std::vector<Worker*> crew_of(const std::vector<Team>& teams);
/// How many times as much as the plan meant it to the busiest core does. It is over 1 too if neighbours are parted.
double strain_of(const CompiledPlan& plan, const std::vector<Team>& teams);
/// How many times slower that should make a run.
double slowdown_by(double strain, const CompiledPlan& plan);
/// Whether the workers have the memory now, beside all but the run's own assignments.
bool has_room(const Lineup& lineup, RunId run, const Placement& placement);

/// The same, once they have freed what its earlier attempts had.
bool will_have_room(const Lineup& lineup, RunId run, const Placement& placement);
/// Keeps later runs from what it needs beyond the run's own assignments.
void hold_room_for(const Lineup& lineup, RunId run, Placement& placement);
/// What is free for it there, with its own assignment.
uint64_t room_for(RunId run, const Worker& worker, const Placement& placement);

/// All that decides whether a plan fits on some workers.
struct Needs {
  struct Rank {
    uint32_t team = 1;
    uint64_t bytes_each = 0;
  };

  static Needs of(const CompiledPlan& plan);
  size_t width() const;

  partition::Target target;
  std::vector<Rank> ranks;
};

/// Whether their plans would need the same.
bool have_one_shape(const partition::Target& one, const partition::Target& other);

using HasMemory = std::function<bool(const Worker&, uint64_t bytes)>;
/// Whole teams, by rank, or none if they don't fit. A plan for one machine stays on one.
std::vector<Team> seat(const Needs& needs, const Placement& placement, const WorkerPool& pool,
                       const HasMemory& has_memory);

/// A lineup by its names, which outlast the workers.
struct Seating {
  struct Bench {
    std::string machine;
    std::vector<protocol::WorkerId> team;
  };

  static Seating of(PlanPtr plan, const std::vector<Team>& teams);

  PlanPtr plan;
  std::vector<Bench> ranks;
};

/// Each rank stays with its workers if it can. The others go to spare workers, or else join other ranks' machines,
/// whose teams shrink or whose workers run two. Nothing if that wouldn't fit once the run's last attempt is gone.
std::optional<Lineup> redeal(const Seating& seating, RunId run, const Placement& placement);

}  // namespace loomsplit::coordinator
