#include "coordinator/scheduler/runs/draft_sweeper.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kPauseAFailure = std::chrono::seconds(1), kLongestPause = std::chrono::seconds(30);
/// For each of `TendOutputs::queue`.
constexpr size_t kRepeatsAtOnce = 2;
/// For a folder that is gone or closed, and for a run that has been deleted: about half an hour, and a day.
constexpr uint32_t kMostRefusals = 75, kMostFailuresOnceDeleted = 3000;

}  // namespace

bool accepts_other_folders(const RunRecord& record) {
  return std::ranges::any_of(
      record.pauses, [](const Pause& pause) { return pause.error.find(files::kAnotherFolder) != std::string::npos; });
}

DraftSweeper::DraftSweeper(Host& host, Registry& registry, const WorkerPool& pool)
    : host_(host), registry_(registry), pool_(pool) {
  for (const auto& [run, record] : registry.runs()) {
    if (record.has_drafts && has_ended(record.state)) owe_for_end(record, nullptr).due = host.now();
  }
}

auto DraftSweeper::while_owed(RunId run, auto callback) {
  return [stop = debts_.at(run).scope.token(), callback](const auto&... arguments) {
    if (!stop.stop_requested()) callback(arguments...);
  };
}

DraftSweeper::Debt& DraftSweeper::owe(RunId run, Task task, const files::RunFiles* files) {
  if (files != nullptr) task.outputs = files->outputs;
  return debts_[run] = {std::move(task), files != nullptr ? files->access : files::Access()};
}

DraftSweeper::Debt& DraftSweeper::owe_for_end(const RunRecord& record, const files::RunFiles* files) {
  const Task::Step step = record.state == RunState::succeeded ? Task::Step::discard : Task::Step::withdraw_and_discard;
  return owe(record.id, {.step = step, .attempt = record.attempts, .may_go_on = record.resumable}, files);
}

void DraftSweeper::note_attempt(RunId run, const files::RunFiles& files) {
  if (files.outputs.empty() || !std::exchange(registry_.edit(run).has_drafts, true)) return;
  const Task task{.step = Task::Step::discard, .attempt = registry_.at(run).attempts - 1, .may_go_on = true};
  auto& outputs = owe(run, task, &files).task.outputs;
  // In a folder, the workers make room before they write.
  std::erase_if(outputs, [](const auto& output) { return !files::is_on_s3(output.second.path); });
  outputs.empty() ? settle(run) : begin_when_durable(run);
}

void DraftSweeper::note_end(RunId run, const files::RunFiles* files) {
  if (!registry_.at(run).has_drafts) return;
  owe_for_end(registry_.at(run), files);
  begin_when_durable(run);
}

/// Until then another scheduler may need the drafts, to publish them or to tell which files are the run's own.
void DraftSweeper::begin_when_durable(RunId run) {
  registry_.when_durable(while_owed(run, [this, run] { pursue(run); }));
}

void DraftSweeper::tick() {
  std::map<Bytes, size_t> repeating;
  for (const auto& [run, debt] : debts_) {
    if (debt.is_repeating) ++repeating[debt.queue];
  }
  std::pair<Instant, RunId> first(Instant::max(), 0);
  for (const auto& [run, debt] : debts_) {
    if (debt.due < first.first && repeating[debt.queue] < kRepeatsAtOnce) first = {debt.due, run};
  }
  if (first.first > host_.now()) return;
  debts_.at(first.second).is_repeating = true;
  pursue(first.second);
}

/// One output at a time, and each in turn, so that storage which fails keeps no other's drafts.
void DraftSweeper::pursue(RunId run) {
  Debt& debt = debts_.at(run);
  debt.due = Instant::max();
  auto& outputs = debt.task.outputs;
  if (outputs.empty()) return read_files(run);
  if (const RunRecord* record = registry_.find(run); record != nullptr && accepts_other_folders(*record))
    forget_landmarks(outputs);
  auto next = outputs.upper_bound(debt.last_tried);
  if (next == outputs.end()) next = outputs.begin();
  debt.last_tried = next->first;
  const Task task{debt.task.step, {*next}, debt.task.attempt, debt.task.may_go_on};
  debt.queue = task.queue(debt.access);
  const auto on_result = [this, run, &debt](const Result<std::monostate>& result) {
    if (const auto* problem = std::get_if<Problem>(&result)) return note_failure(run, *problem);
    debt.task.outputs.erase(debt.last_tried);
    debt.task.outputs.empty() ? settle(run) : pursue(run);
  };
  host_.tend_outputs(pool_.file_desks(), debt.access, task, debt.scope.token(), while_owed(run, on_result));
}

void DraftSweeper::read_files(RunId run) {
  const RunRecord* record = registry_.find(run);
  if (record == nullptr) return settle(run);
  const auto keep = [this, run](const Result<RunDetail>& result) {
    if (const auto* problem = std::get_if<Problem>(&result)) return note_failure(run, *problem);
    const files::RunFiles& files = std::get<RunDetail>(result).submission->files;
    debts_.at(run).task.outputs = files.outputs;
    debts_.at(run).access = files.access;
    files.outputs.empty() ? settle(run) : pursue(run);
  };
  if (record->detail.is_inline()) return keep(from_stored<RunDetail>(record->detail.text));
  host_.load_detail(record->detail, while_owed(run, keep));
}

void DraftSweeper::note_failure(RunId run, const Problem& problem) {
  Debt& debt = debts_.at(run);
  debt.is_repeating = false;
  debt.due = host_.now() + std::min(kPauseAFailure * ++debt.failures, kLongestPause);
  const bool gives_up = problem.kind != ErrorKind::unavailable
                            ? debt.failures >= kMostRefusals
                            : debt.failures >= kMostFailuresOnceDeleted && registry_.find(run) == nullptr;
  if (!gives_up) return;
  host_.note(fmt::format("run {} may leave unfinished files behind: {}", run, problem.message));
  debt.task.outputs.erase(debt.last_tried);
  if (debt.task.outputs.empty()) settle(run);
}

void DraftSweeper::settle(RunId run) {
  const RunRecord* record = registry_.find(run);
  if (record != nullptr && record->attempts == debts_.at(run).task.attempt) registry_.edit(run).has_drafts = false;
  debts_.erase(run);
}

}  // namespace loomsplit::coordinator
