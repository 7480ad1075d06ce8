// The large values that a run gives before its result: saved ones, and loops' states.
#include "coordinator/service/documents.h"
#include "coordinator/service/front.h"
#include "coordinator/service/graph_loader.h"
#include "coordinator/service/loop_states.h"
#include "protocol/build.h"

namespace loomsplit::coordinator {

/// A run can end a moment before its last values and its last checkpoint are stored.
RunRecord Front::settled_record(const Caller& caller, RunId run) {
  RunView view = router_.call(caller, call::Watch{run});
  const auto is_settling = [&] { return has_ended(view.record.state) && !view.at_rest; };
  if (is_settling()) view = router_.call(caller, call::Watch{run, kSettlingTime, UINT64_MAX});
  if (is_settling()) fail(ErrorKind::unavailable, "run {} has ended, but its last values have yet to be stored", run);
  return std::move(view.record);
}

std::vector<SavedValue> Front::saved(const Caller& caller, RunId run, uint64_t from) {
  Log log = read_detail(store_, settled_record(caller, run).detail).saved;
  require(from == 0 || from >= log.dropped(), "an upgrade has started run {} afresh: list its saved values again", run);
  from = std::max(from, log.dropped());
  std::vector<SavedValue> values;
  for (LogEntry& entry : read_log(store_, std::move(log), from)) {
    values.push_back({from++, std::move(entry.name), std::move(entry.path), {entry.type, tiles_in(entry.data)}});
  }
  return values;
}

std::vector<LoopState> Front::states(const Caller& caller, RunId run, const std::optional<std::string>& loop) {
  const RunRecord record = settled_record(caller, run);
  const RunDetail detail = read_detail(store_, record.detail);
  std::string_view reason;
  if (!record.may_execute() && !detail.keeps_state) {
    reason = record.state == RunState::succeeded ? "it has succeeded, and keeps only its outputs"
                                                 : "it failed before its first checkpoint";
  } else if (!detail.checkpoints.empty() && detail.build != protocol::this_build()) {
    reason = "another build of Loomsplit wrote its checkpoints";
  }
  if (reason.empty()) return loop_states(GraphLoader(store_).check(detail.submission->graph, false), detail, loop);
  if (loop) fail(ErrorKind::not_found, "run {} has no state to give: {}", run, reason);
  return {};
}

}  // namespace loomsplit::coordinator
