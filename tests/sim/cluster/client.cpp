#include "sim/cluster/client.h"

#include <algorithm>

#include "coordinator/service/json.h"
#include "graph/file.h"
#include "sim/cluster/audit.h"

namespace loomsplit::sim::cluster {

using namespace coordinator;

namespace {

/// As the API does. None of it may throw.
void render(RunView view, const RunDetail& detail) {
  if (!view.report) view.report = detail.report;
  status_json(view);
  report_json(view);
  partition_json(detail.layout, detail.report);
}

}  // namespace

Client::Client(Stage& stage, size_t job, std::string user, Duration start)
    : stage_(stage), number_(job), user_(std::move(user)) {
  stage.world.after(start, [this] { act(); });
}

void Client::act() {
  Request request = next_request();
  const bool resumes = std::holds_alternative<call::Resume>(request.call);
  const auto carry_on = [this, resumes](const std::optional<Reply>& reply) {
    if (resumes) may_be_cancelled_ = false;
    if (reply) hear(*reply);
    if (!done_) stage_.world.after(stage_.world.delay(500ms), [this] { act(); });
  };
  if (std::holds_alternative<call::Watch>(request.call)) return courier_.read(std::move(request), carry_on);
  courier_.change(std::move(request), /*impatience=*/0, carry_on);
}

Request Client::next_request() {
  if (run_ == 0) return {{user_}, call::Submit{}};
  if (last_ && last_->resumable && !may_be_resumed_ && !stage_.jobs[number_].crashes_workers &&
      (is_at_rest_ || !stage_.users_await_rest) && stage_.random.chance(0.3)) {
    may_be_resumed_ = true;
    return {{user_}, call::Resume{run_, 1e6}};
  }
  if (std::exchange(wants_cancel_, false)) {
    may_be_cancelled_ = true;
    return {{user_}, call::Cancel{run_}};
  }
  return {{user_}, call::Watch{run_, stage_.random.among<Duration>({0s, 2s})}};
}

void Client::upload(Request& request) {
  auto* submit = std::get_if<call::Submit>(&request.call);
  if (submit == nullptr) return;
  const Job& job = stage_.jobs[number_];
  Submission submission{stage_.store.put(save_graph(job.program.graph)), {}, job.options, std::to_string(number_)};
  for (const auto& [name, array] : job.program.inputs) {
    submission.inputs[name] = {array.type, stage_.store.put(array.data)};
  }
  NewRun run = make_new_run(std::move(submission));
  if (stage_.random.chance(0.3)) run.detail = Document::whole(stage_.store.put(run.detail.text));
  submit->runs = {std::move(run)};
}

void Client::hear(const Reply& reply) {
  if (const auto* problem = std::get_if<Problem>(&reply)) expect(false, "lost: run {}: {}", run_, problem->message);
  if (const auto* view = std::get_if<RunView>(&reply)) return check(*view);
  run_ = std::get<std::vector<Receipt>>(reply).at(0).run;
  expect(stage_.etcd.runs.contains(run_), "lost: job {} is acknowledged, and has no record", number_);
}

void Client::check(const RunView& view) {
  const Job& job = stage_.jobs[number_];
  const RunRecord& record = view.record;
  if (last_ && has_ended(last_->state) && !may_be_resumed_) {
    expect(record.state == last_->state, "lost: run {} was {}, and is now {}", run_, name_of(last_->state),
           name_of(record.state));
  }
  stage_.coverage.note(Feature::resumed_by_user, last_ && last_->resumable && !has_ended(record.state));
  may_be_resumed_ = false;
  last_ = record;
  is_at_rest_ = view.at_rest;
  stage_.coverage.note(Feature::waited_for_workers,
                       view.waiting && view.waiting->reason.ends_with("it waits for more workers"));

  // Collection may have taken a detail that was replaced while the answer waited.
  if (stage_.store.was_collected(record.detail.blob)) return;
  const RunDetail detail = stage_.store.read(record.detail);
  render(view, detail);
  check_log(stage_.store.read(detail.log), !record.may_execute());
  expect(std::exchange(saved_, detail.saved.entries) <= detail.saved.entries, "lost: run {} shows fewer saved values",
         run_);
  if (saved_ > audited_ || !record.may_execute()) {
    const size_t tiles = audit_saved(stage_, job, detail.saved, !record.may_execute());
    stage_.coverage.note(Feature::saved_in_pieces, tiles > 1);
    stage_.coverage.note(Feature::saved_after_restart,
                         saved_ > audited_ && audited_ > 0 && !detail.report.resumed_from.empty());
    audited_ = saved_;
  }
  if (record.state == RunState::succeeded) audit_outputs(stage_, job, detail.outputs);
  if (record.state == RunState::succeeded) audit_counts(job, detail.report);
  if (record.state == RunState::cancelled) {
    expect(may_be_cancelled_, "fault: run {} is cancelled unasked", run_);
    stage_.coverage.note(Feature::cancelled);
  }
  if (record.state == RunState::failed) {
    const bool timed_out = job.options.time_limit && record.error.find("time limit") != std::string::npos;
    const bool faulty = job.truth.fault && !record.resumable && record.error == job.truth.fault->error;
    const bool given_up = job.crashes_workers && record.error.find("keep failing") != std::string::npos;
    expect(timed_out || faulty || given_up, "fault: run {} fails: {}", run_, record.error);
    stage_.coverage.note(given_up ? Feature::culprit_failed : timed_out ? Feature::timed_out : Feature::program_failed);
    stage_.coverage.note(Feature::failed_after_restart, faulty && record.attempts > 1 && !log_.empty());
  }
  done_ = !record.may_execute() && view.at_rest;
}

void Client::check_log(std::vector<LogEntry> entries, bool complete) {
  const auto same = [](const LogEntry& left, const LogEntry& right) {
    return std::tie(left.name, left.path, left.data) == std::tie(right.name, right.path, right.data);
  };
  expect(entries.size() >= log_.size() && std::equal(log_.begin(), log_.end(), entries.begin(), same),
         "logs: entries of run {} that were shown have changed", run_);
  audit_log(stage_.jobs[number_], entries, complete);
  log_ = std::move(entries);
}

void Client::check_durable() const {
  const RunRecord& record = stage_.etcd.runs.at(run_);
  expect(record.state == last_->state && record.detail == last_->detail, "lost: run {} has changed since its end",
         run_);
}

}  // namespace loomsplit::sim::cluster
