#include "partition/lower/team_needs.h"

#include "graph/scatter_form.h"
#include "tape/program.h"
#include "tape/team_tape.h"

namespace loomsplit::partition {
namespace {

/// For what resident loops add, and for another cut on a team that has lost members.
constexpr uint64_t kSlackAMember = 256 << 10, kSlackShare = 8;

bool scatters(const tape::Tape& tape) {
  const auto does = [](const tape::KernelCall& call) {
    return has_scatter_form(call.signature.op) || call.signature.op == Op::partial_tally ||
           call.signature.op == Op::route_rows;
  };
  return std::ranges::any_of(tape.calls, does) || std::ranges::any_of(tape.inner, scatters);
}

}  // namespace

TeamNeeds TeamNeeds::of(const plan::WorkerPlan& worker) {
  if (worker.team == 1) return {};
  const uint64_t slack = kSlackAMember * worker.team;
  TeamNeeds needs;
  uint64_t of_strips = slack, of_scatters = 0;
  std::vector<uint64_t> claims;
  for (const tape::Tape& tape : worker.tapes) {
    const tape::TeamTape cut = cut_for_team(tape, worker.team, tape::Engine().least_shared_work);
    needs.each.insert(slack + claims.emplace_back(cut.is_shared() ? cut.rooms(worker.team).back() : 0));
    for (const tape::Tape& inner : tape.inner) of_strips = std::max(of_strips, inner.scratch_bytes * worker.team);
    for (const tape::Pipeline& pipeline : tape.pipelines)
      of_strips = std::max(of_strips, slack + tape::PipelineProgram::workspace_bytes(pipeline) * worker.team);
    if (scatters(tape)) of_scatters = std::max(of_scatters, cut.memory_bytes);
  }
  needs.least = of_strips + of_scatters;
  for (const plan::Frame& frame : worker.frames) {
    uint64_t blocks = 0, together = slack;
    for (const plan::Task& task : frame.tasks) {
      if (task.kind == plan::TaskKind::compute) ++blocks, together += claims[task.target];
    }
    if (frame.id != plan::kRootFrame && blocks == 2) needs.each.insert(together);  // A body and its condition.
  }
  return needs;
}

uint64_t TeamNeeds::within(uint64_t room) const {
  const auto beyond = each.upper_bound(room);
  const uint64_t most = beyond == each.begin() ? 0 : *std::prev(beyond);
  return std::max(least, std::min(most + most / kSlackShare, room));
}

}  // namespace loomsplit::partition
