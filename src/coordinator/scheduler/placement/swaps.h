// Machines swap the pieces of one plan, so that no slow one has a large piece. See journal/lagging-machines.md.
#pragma once

#include "coordinator/scheduler/placement/lineup.h"

namespace loomsplit::coordinator {

/// All that one machine has of a plan.
struct Piece {
  double work = 0;
  size_t holder = 0;
  bool is_hub = false;  ///< It gathers many others' sums, so it gives way last.
};

using MayTake = std::function<bool(size_t machine, size_t piece)>;

/// By piece, holders with which none takes longer than `limit`. A piece that does goes to a free machine, or else in
/// the place of a smaller one, which goes on in the same way. So few move. `slowness` is by machine.
std::optional<std::vector<size_t>> holders_within(double limit, std::span<const Piece> pieces,
                                                  std::span<const double> slowness, const MayTake& may_take);

/// The same plan, on its machines and idle ones. Nothing if it is strained, or if swaps would gain little.
std::optional<Lineup> with_swaps(const WorkerPool& pool, const Lineup& lineup, RunId run, const Placement& placement);

/// Whether lags slow it by so much that other cuts, or even pieces, should be clearly quicker.
bool needs_other_cuts(const WorkerPool& pool, const Lineup& lineup);

}  // namespace loomsplit::coordinator
