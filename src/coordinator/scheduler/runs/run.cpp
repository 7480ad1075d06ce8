// How a run gets its workers, loses them and ends.
#include "coordinator/scheduler/runs/run.h"

#include <algorithm>

#include "coordinator/scheduler/checkpoints/exposure.h"
#include "graph/text.h"

namespace loomsplit::coordinator {
namespace {

using Awaited = phase::Preparing::Awaited;

constexpr size_t kMaxCauseBytes = 300;
constexpr double kSecondsSavedEvery = 5;
/// With a tick on top, a cancelled run still frees its workers within a second.
constexpr Duration kLastCheckpointWait = std::chrono::milliseconds(600);

/// The first few restarts are immediate. A fault that lasts shouldn't use up the rest in a moment.
Duration back_off(uint32_t strikes) {
  constexpr uint32_t kImmediate = 4;
  constexpr Duration kStep = std::chrono::milliseconds(200);
  return strikes <= kImmediate ? Duration{} : kStep * (strikes - kImmediate);
}

/// Twice as long as its last attempt took to fail, and time to start.
Duration time_to_be_cleared(const RunRecord& record) {
  constexpr Duration kToStart = std::chrono::seconds(10);
  const auto& failures = record.failures;
  const double began = failures.size() > 1 ? failures[failures.size() - 2].date : record.submitted_at;
  return kToStart + 2 * from_seconds(std::max(0.0, failures.back().date - began));
}

std::string in_words(const Failure& failure) {
  return failure.worker.empty() ? failure.cause : fmt::format("worker {} {}", failure.worker, failure.cause);
}

}  // namespace

Run::Run(Context& context, RunId id)
    : context_(context), id_(id), counted_until_(context.now()), workers_seen_(counted_until_) {
  if (has_ended(record().state)) enter(phase::Ended{});
}

void Run::count_time() {
  const Instant now = context_.now();
  const double elapsed = to_seconds(now - std::exchange(counted_until_, now));
  // The attempt is gone if the phase is just changing.
  if (is_paused() && in<phase::Attempting>()->attempt) attempt().note_pause(from_seconds(elapsed));
  if (is_paused() || has_ended(record().state)) return;
  Seconds& seconds = context_.registry.seconds(id_);
  const auto* waiting = in<phase::Waiting>();
  if (in<phase::Compiling>() || (waiting && waiting->awaited == Awaited::forecast)) seconds.compile += elapsed;
  const auto* adopting = in<phase::Adopting>();
  if (in<phase::Attempting>() || in<phase::Storing>() || (adopting && adopting->adoption->has_claims()))
    seconds.execute += elapsed;
  if (in<phase::Storing>()) context_.registry.transfers(id_).store += elapsed;
}

void Run::save_time() {
  Seconds& seconds = context_.registry.seconds(id_);
  // An adopted attempt knows how long it has worked, whatever the last scheduler had saved.
  if (const auto age = attempt().age(); age && attempt().was_adopted() && record().attempt_from)
    seconds.execute = std::max(seconds.execute, *record().attempt_from + to_seconds(*age));
  if (seconds.execute < seconds_saved_ + kSecondsSavedEvery) return;
  seconds_saved_ = context_.registry.edit(id_).seconds.execute;
}

/// Fetches what the planner needs. Returns false while that, or a back-off, lasts.
bool Run::prepare() {
  const auto may_fetch = [&] { return in<phase::Preparing>() && in<phase::Preparing>()->is_ready(); };
  if (!detail_ && may_fetch()) fetch_detail();
  if (detail_ && !planner_ && may_fetch()) fetch_graph();
  return planner_ && may_fetch();
}

void Run::await(Awaited what, std::string reason) {
  count_time();
  phase::Preparing& preparing = *in<phase::Preparing>();
  preparing.awaited = what;
  preparing.reason = std::move(reason);
}

/// What was at hand is used by the pass over the queue that asked for it, and needs no other.
void Run::end_fetch() {
  if (std::exchange(in<phase::Preparing>()->awaited, Awaited::nothing) != Awaited::nothing)
    context_.admission_due = true;
}

void Run::fetch_detail() {
  const auto keep = [this](const Result<RunDetail>& result) {
    end_fetch();
    if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "reading the submission");
    keep_detail(std::get<RunDetail>(result));
  };
  const Document& document = record().detail;
  if (document.is_inline()) return keep(from_stored<RunDetail>(document.text));
  await(Awaited::document, "its submission is being read");
  context_.host.load_detail(document, in_this_phase(keep));
}

void Run::keep_detail(const RunDetail& detail) {
  detail_ = std::make_shared<DetailKeeper>(context_, id_, detail);
  checkpoints_ = std::make_shared<CheckpointKeeper>(context_, id_, detail_, [this] { return is_parked(); });
  checkpoints_->meet_build();
  if (record().state == RunState::running) forget_last_attempt();
  has_new_copies_ = false;
  context_.touched.insert(id_);
}

/// Only an attempt that ends in order leaves its figures, so those in the detail could be taken for a later one's.
void Run::forget_last_attempt() {
  RunDetail& detail = detail_->get();
  detail.report = {.activity = {.checkpoints = std::move(detail.report.activity.checkpoints)}};
  detail.layout = {};
}

void Run::fetch_graph() {
  const auto keep = [this](const Result<SurveyPtr>& result) {
    end_fetch();
    if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "reading the graph");
    planner_.emplace(context_, id_, *detail_->get().submission, *std::get<SurveyPtr>(result));
  };
  context_.plans.survey(detail_->get().submission->graph, requester(), in_this_phase(keep));
  if (!planner_) await(Awaited::document, "its graph is being read");
}

void Run::stumble(const Problem& problem, std::string_view doing) {
  const std::string message = fmt::format("{} failed: {}", doing, problem.message);
  // Only a fault of the graph itself is for good: memory can be added, and a lost input sent again.
  const bool resumable = problem.kind != ErrorKind::invalid || record().attempts > 0;
  if (problem.kind != ErrorKind::unavailable)
    return is_winding_down() ? let_go() : end(RunState::failed, message, resumable);
  if (gives_up_waiting(message)) return;
  if (!in<phase::Adopting>()) wait_again();
  *in<phase::Preparing>() = {.not_before = context_.now() + kRetryFetchAfter,
                             .reason = message + "; it will be tried again"};
}

/// Keeps its figures. The phase must change next.
void Run::close_attempt() {
  context_.registry.transfers(id_) += attempt().transfers();
  lost_workers_at_ = context_.now();
  was_drained_ = std::ranges::any_of(crew(), &Worker::is_leaving);
  RunDetail& detail = detail_->get();
  detail.report = attempt_report(/*is_final=*/true);
  detail.report.activity.computing = attempt().computing_overall();
  detail.layout = attempt().plan().layout;
  context_.holdings.note(planner_->holdings_key, crew(), context_.now());
  checkpoints_->end_attempt();
  context_.host.discard(std::move(in<phase::Attempting>()->attempt));
  context_.admission_due = true;
}

/// The phase must change next, which frees their assignments.
void Run::dismiss_workers(bool returning) {
  count_time();
  if (in<phase::Compiling>() || in<phase::Adopting>()) context_.admission_due = true;
  if (auto* adopting = in<phase::Adopting>()) adopting->adoption->dismiss(returning);
  if (!in<phase::Attempting>()) return;
  if (const std::optional<Duration> age = attempt().age()) {
    const Duration idle = attempt().idle_time();
    computing_a_second_ = returning ? attempt().computed_seconds() / to_seconds(std::max(*age - idle, kTick)) : 0;
    account_for_attempt(*age, idle, attempt().loops_under_way());
  }
  context_.counters.computed_seconds += attempt().computed_seconds();
  attempt().send_end(returning);
  const auto ended = attempt().has_started() ? std::optional(attempt().id()) : std::nullopt;
  close_attempt();
  // Any worker answers this, and so ends the doubt sooner than by a heartbeat.
  for (const Worker* worker : planner_->comeback.doubted(lost_workers_at_)) {
    if (ended && !worker->assignments.contains(id_)) context_.host.send(worker->channel, protocol::EndAttempt{*ended});
  }
}

/// Nobody may have seen the attempt end, as when the whole cluster has restarted.
void Run::account_for_attempt(Duration age, Duration idle, const UnderWay& under_way) {
  RunRecord& record = context_.registry.edit(id_);
  record.attempt_from.reset();
  record.to_redo = std::max(0.0, record.to_redo - to_seconds(age));
  begin_exposure(detail_->get(), record.attempts);
  note_redone(end_exposure(detail_->get(), age, under_way), to_seconds(idle));
}

/// Seconds of the last attempt, and those of them in which nobody computed.
void Run::note_redone(double seconds, double idle) {
  RunRecord& record = context_.registry.edit(id_);
  record.to_redo += seconds;
  record.limit_from = std::min(record.limit_from + seconds, record.seconds.execute + record.to_redo);
  context_.counters.redone_seconds += std::max(0.0, seconds - idle) * computing_a_second_;
}

void Run::wait_again() {
  dismiss_workers(/*returning=*/true);
  enter(phase::Waiting{});
  context_.admission_due = true;
  if (record().takes_turns()) context_.queue.add(record());
}

void Run::set_back(const Setback& setback) {
  if (is_winding_down()) return let_go();
  const bool had_begun = !in<phase::Compiling>();
  Setback placed = setback;
  if (in<phase::Working>()) placed.cause += attempt().whereabouts_of(setback.worker);
  if (setback.is_loss && in<phase::Working>() && (stint() >= kShortestStint || attempt().reading().all_iterations > 0))
    strikes_in_haste_ = 0;
  strikes_in_haste_ += setback.strikes;
  wait_again();
  if (!had_begun) return;
  note_failure(placed);
  const RunRecord& record = this->record();
  if (record.strikes >= context_.policy.max_fruitless_attempts) {
    if (setback.strikes == 0) return;
    if (context_.suspects.excuses(id_, setback.runs, time_to_be_cleared(record), context_.now())) return;
    return end(RunState::failed,
               "its attempts keep failing without progress; the last: " + in_words(record.failures.back()),
               /*resumable=*/true);
  }
  if (const Duration pause = back_off(std::min(record.strikes, strikes_in_haste_)); pause > Duration{}) {
    *in<phase::Preparing>() = {.not_before = context_.now() + pause, .reason = "it is pausing after repeated failures"};
  }
}

void Run::note_failure(const Setback& setback) {
  RunRecord& record = context_.registry.edit(id_);
  add_latest(record.failures,
             {record.attempts, setback.worker, setback.cause.substr(0, kMaxCauseBytes), context_.host.date()});
  record.strikes += setback.strikes;
  ++context_.counters.attempts_failed;
  context_.host.note(
      fmt::format("run {} attempt {} ended: {}", id_, record.attempts, in_words(record.failures.back())));
}

/// What an attempt that was given up leaves to be redone is known only when the next is about to start.
bool Run::is_past_time_limit() const {
  // One that can't be adopted for now computes on all the same.
  const auto* adopting = in<phase::Adopting>();
  const bool computes_alone =
      adopting && adopting->adoption->is_whole() && outage_ && outage_->lasted() > protocol::kOrphanTimeout;
  if (record().attempt_from && !in<phase::Attempting>() && !computes_alone) return false;
  return record().seconds.execute - record().limit_from > record().time_limit;
}

void Run::tick() {
  const Instant now = context_.now();
  count_time();
  if (detail_) detail_->tick();
  tend_checkpoints();
  tend_new_copies();
  proceed();
  if (may_retire()) context_.touched.insert(id_);
  if (auto* preparing = in<phase::Preparing>(); preparing && preparing->not_before && now >= *preparing->not_before) {
    preparing->not_before.reset();
    context_.admission_due = true;
  }
  const Awaited awaited = in<phase::Waiting>() ? in<phase::Waiting>()->awaited : Awaited::nothing;
  if (awaited == Awaited::roll_call && !context_.roll_call.is_awaited(now)) end_fetch();
  tend_storage();
  if (has_ended(record().state) || is_winding_down()) return;
  heed_notice();
  leave_drained();
  if (is_held_up_by_compiler() || (restarting() && now <= lost_workers_at_ + kLongestDoubt + kTick))
    context_.admission_due = true;
  if (in<phase::Working>() && in<phase::Working>()->stint->has_iterated()) note_progress(stint());
  if (!(restarting() || in<phase::Adopting>()) || context_.pool.connected() > 0) workers_seen_ = now;
  if (in<phase::Working>()) acknowledge_log();
  if (in<phase::Working>()) save_time();
  if (in<phase::Executing>()) leave_plan_for_successor();

  if (const std::optional<Setback> setback = in<phase::Working>() ? attempt().judge() : std::nullopt) {
    set_back(*setback);
  } else if (is_past_time_limit()) {
    reach_time_limit();
  } else if (now - workers_seen_ > kWorkerWait) {
    end(RunState::failed, fmt::format("there has been no worker for {:g} s", to_seconds(kWorkerWait)),
        /*resumable=*/true);
  }
}

/// The run ends in the same change of its record that names the detail with the outputs and the whole log.
void Run::store_outcome(RunState state, std::string error) {
  if (is_winding_down()) return let_go();
  if (!in<phase::Storing>()) {
    phase::Storing storing{context_.now()};
    if (attempt().has_finished()) {
      storing.finishers = attempt().parts();
      context_.counters.computed_seconds += attempt().computed_seconds();
      close_attempt();
    } else {
      dismiss_workers();
    }
    enter(std::move(storing));
  }
  if (state == RunState::succeeded) checkpoints_->abandon_transfers();
  RunDetail& detail = detail_->get();
  detail.keeps_state = state == RunState::failed && !(detail.checkpoints.empty() && detail.quick_checkpoints.empty());
  detail_->save(in_this_phase([this, state, error = std::move(error)](bool saved) {
    if (saved && state == RunState::succeeded && writes_files()) return publish_outputs();
    saved ? end(state, error, /*resumable=*/false) : store_outcome(state, error);
  }));
}

void Run::end(RunState state, std::string error, bool resumable) {
  const auto* storing = in<phase::Storing>();
  auto finishers = storing ? storing->finishers : phase::Storing().finishers;
  if (resumable && can_checkpoint() && (stint() >= kTick || attempt().was_adopted())) {
    begin_stop(phase::Stop::Purpose::ended, "", kLastCheckpointWait);
  } else if (!resumable || !in<phase::Adopting>()) {
    dismiss_workers();
    enter(phase::Ended{});
    context_.registry.edit(id_).crew = 0;
  }
  record_end(state, std::move(error), resumable);
  if (detail_ && record().attempts > 0 && state != RunState::succeeded) detail_->save();
  if (state == RunState::succeeded) checkpoints_->free_all();
  if (detail_) checkpoints_->tick();
  if (finishers.empty()) return;
  context_.registry.when_durable([&host = context_.host, parts = std::move(finishers)] {
    for (const auto& [channel, part] : parts) host.send(channel, protocol::EndAttempt{part});
  });
}

void Run::record_end(RunState state, std::string error, bool resumable) {
  context_.queue.remove(record());
  context_.admission_due = true;
  context_.pool.evidence().forget(id_);
  storage_.reset();
  RunRecord& record = context_.registry.end(id_, state);
  record.error = std::move(error);
  record.resumable = resumable;
  record.seconds.queued = record.queued_by(record.ended_at);
  context_.drafts.note_end(id_, detail_ ? &detail_->get().submission->files : nullptr);

  Counters& counters = context_.counters;
  ++counters.ended[state];
  const Seconds counted = std::exchange(record.in_metrics, record.seconds);
  counters.seconds.queued += std::max(0.0, record.seconds.queued - counted.queued);
  counters.seconds.compile += record.seconds.compile - counted.compile;
  counters.seconds.execute += record.seconds.execute - counted.execute;
  context_.touched.insert(id_);
  if (state == RunState::failed) context_.host.note(fmt::format("run {} failed: {}", id_, record.error));
}

void Run::stop_saving() {
  deleted_at_ = context_.now();
  if (is_winding_down()) let_go();
  has_new_copies_ = false;
  context_.touched.insert(id_);
  if (!detail_) return;
  checkpoints_->abandon_transfers();
  detail_->give_up();
}

void Run::resume(std::optional<double> time_limit) {
  RunRecord& record = context_.registry.reopen(id_);
  lacks_room_since_.reset();
  outage_.reset();
  if (std::exchange(deleted_at_, std::nullopt) && detail_) detail_->save();
  record.error.clear();
  record.resumable = false;
  record.strikes = 0;
  const double made_up = record.attempt_from ? record.seconds.execute - *record.attempt_from : 0;
  record.limit_from = record.seconds.execute + std::max(0.0, record.to_redo - made_up);
  record.time_limit = time_limit.value_or(record.time_limit);
  if (!is_winding_down()) wait_again();
}

Report Run::attempt_report(bool is_final) const {
  Report report = attempt().report(is_final);
  report.placement = attempt().plan().placement;
  if (planner_->forecast()) report.placement.add_alternatives(planner_->forecast()->candidates);
  return report;
}

void Run::describe(RunView& view) const {
  if (in<phase::Attempting>()) {
    view.report = attempt_report(/*is_final=*/false);
    view.record.transfers += attempt().transfers();
  } else if (detail_) {
    view.report = detail_->get().report;
  } else if (record().state == RunState::running) {
    view.report = Report{};
  }
  if (in<phase::Adopting>() && view.report) {
    std::vector<LoopReport> loops = in<phase::Adopting>()->adoption->loops();
    if (!loops.empty()) view.report->loops = std::move(loops);
  }
  if (const auto age = is_executing() ? attempt().age() : std::nullopt)
    view.work_at_risk = checkpoints_->work_at_risk(*age, attempt().loops_under_way());
  view.unstored = unstored();
  if (std::string reason = reason_for_waiting(); !reason.empty()) view.waiting = Waiting{.reason = std::move(reason)};
}

std::string Run::reason_for_waiting() const {
  if (const auto* storing = in<phase::Storing>(); storing && !storing->publishing_trouble.empty())
    return "its output files can't appear yet: " + storing->publishing_trouble;
  if (in<phase::Storing>() && !detail_->trouble().empty())
    return "its result can't be stored yet: " + detail_->trouble();
  if (has_ended(record().state) && detail_ && !detail_->trouble().empty())
    return "its last values can't be stored yet: " + detail_->trouble();
  if (has_ended(record().state) && detail_ && checkpoints_->is_in_trouble())
    return "its last checkpoint can't be stored yet";
  if (has_ended(record().state))
    return record().resumable && unstored() != Unstored::nothing ? "its last checkpoint is being saved" : "";
  if (is_winding_down() || is_paused()) return "its checkpoint is being saved";
  if (is_executing() && has_refused_values() && unsaved_log().storing > LogTurns::kLittleBytes)
    return "its log can't be stored yet: " + detail_->trouble();
  if (const auto* adopting = in<phase::Adopting>(); adopting && !adopting->not_before) {
    if (context_.pool.connected() == 0) return "no worker is available";
    return adopting->adoption->is_whole() ? "the scheduler is taking over its attempt" : "workers are still joining";
  }
  std::string reason = in<phase::Preparing>() ? in<phase::Preparing>()->reason : "";
  if (const auto* compiling = in<phase::Compiling>()) {
    reason = compiling->plan ? "it waits for checkpoints until the store takes them, or they are given up"
                             : fmt::format("it is being compiled for {} workers", compiling->booking.workers().size());
  }
  const bool is_aside = record().state == RunState::running && record().takes_turns();
  return is_aside && !reason.empty() ? "it was set aside, and " + reason : reason;
}

std::optional<RunLayout> Run::layout() const {
  if (in<phase::Attempting>()) return attempt().plan().layout;
  if (detail_) return detail_->get().layout;
  return record().state == RunState::running ? std::optional(RunLayout{}) : std::nullopt;
}

void Run::append_roots(Roots& roots) const {
  if (detail_) append_made_chunks(detail_->get(), record().may_execute(), roots.chunks);
  if (detail_ && record().may_execute()) roots.submissions.push_back(detail_->get().submission);
  if (detail_) detail_->append_chunks(roots.chunks);
  if (detail_) checkpoints_->append_chunks(roots.chunks);
  if (planner_) planner_->comeback.append_chunks(roots.chunks);
  if (in<phase::Attempting>()) attempt().append_chunks(roots.chunks);
  if (in<phase::Attempting>()) attempt().saves().append_chunks(roots.saved[record().user]);
  if (in<phase::Adopting>() || (in<phase::Attempting>() && attempt().has_unknown_chunks())) roots.partial = true;
}

}  // namespace loomsplit::coordinator
