// How a run gets its workers, loses them and ends. What it hears from them is in run_messages.cpp.
#include "coordinator/scheduler/run.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr size_t kFailuresKept = 8;
constexpr size_t kMaxCauseBytes = 300;
/// With a tick on top, a cancelled run still frees its workers within a second.
constexpr Duration kLastCheckpointWait = std::chrono::milliseconds(600);
constexpr Duration kRetryFetchAfter = std::chrono::seconds(1);

/// The first few restarts are immediate. A fault that lasts shouldn't use up the rest in a moment.
Duration back_off(uint32_t strikes) {
  constexpr uint32_t kImmediate = 4;
  constexpr Duration kStep = std::chrono::milliseconds(200);
  return strikes <= kImmediate ? Duration{} : kStep * (strikes - kImmediate);
}

std::string in_words(const Failure& failure) {
  return failure.worker.empty() ? failure.cause : fmt::format("worker {} {}", failure.worker, failure.cause);
}

/// Only an attempt that ends in order leaves its figures, so those in the detail could be taken for a later one's.
void forget_last_attempt(RunDetail& detail) {
  detail.report = {.activity = {.checkpoints = std::move(detail.report.activity.checkpoints)}};
  detail.layout = {};
}

}  // namespace

Run::Run(Context& context, RunId id)
    : context_(context),
      id_(id),
      phase_(has_ended(record().state) ? Phase::ended : Phase::waiting),
      counted_until_(context.now()),
      workers_seen_(counted_until_) {}

void Run::enter(Phase phase) {
  count_time();
  phase_ = phase;
  wish_ = {};
  fetching_ = forecasting_ = false;
  log_receipt_.reset();
  reason_.clear();
}

void Run::count_time() {
  const Instant now = context_.now();
  const double elapsed = to_seconds(now - std::exchange(counted_until_, now));
  if (phase_ == Phase::compiling || (forecasting_ && fetching_)) context_.registry.seconds(id_).compile += elapsed;
  const bool under_way = adoption_ ? adoption_->has_claims() : phase_ >= Phase::numbering && phase_ <= Phase::storing;
  if (under_way) context_.registry.seconds(id_).execute += elapsed;
}

std::optional<uint32_t> Run::most_workers() {
  const auto may_fetch = [&] { return phase_ <= Phase::waiting && !fetching_ && !not_before_; };
  if (!detail_ && may_fetch()) fetch_detail();
  if (detail_ && !most_workers_ && may_fetch()) fetch_graph();
  if (!most_workers_ || !may_fetch()) return std::nullopt;
  return wanted_workers();
}

uint32_t Run::wanted_workers() const {
  return std::min(most_workers_.value(), detail_->get().submission->options.workers.value_or(partition::kMaxWorkers));
}

bool Run::chose_its_width() const { return detail_->get().submission->options.workers.has_value(); }

const Forecast* Run::forecast(const std::shared_ptr<const partition::Target>& cluster, uint32_t width) {
  // One that has just come is used even if it is out of date, or a cluster that keeps changing would start nothing.
  if (std::exchange(forecasting_, false) && forecast_) return forecast_.get();
  if (forecast_ && forecast_for_ == std::pair(cluster, width)) return forecast_.get();
  forecast_.reset();
  forecast_for_ = {cluster, width};
  partition::Target target = partition::first_workers(*cluster, width);
  target.use_every_worker = chose_its_width();
  context_.plans.forecast(source_, target, errand(), in_this_phase([this](const Result<ForecastPtr>& result) {
                            count_time();
                            end_fetch();
                            if (const auto* problem = std::get_if<Problem>(&result))
                              return stumble(*problem, "compiling");
                            forecast_ = std::get<ForecastPtr>(result);
                          }));
  if (forecast_ || phase_ != Phase::waiting || not_before_) return forecast_.get();
  count_time();
  fetching_ = forecasting_ = true;
  reason_ = "it is being compiled";
  return nullptr;
}

void Run::fetch_detail() {
  const auto keep = [this](const Result<RunDetail>& result) {
    end_fetch();
    if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "reading the submission");
    detail_ = std::make_shared<DetailKeeper>(context_, id_, std::get<RunDetail>(result));
    checkpoints_ = std::make_shared<CheckpointKeeper>(context_, id_, detail_);
    detail_->get().pass_to(protocol::this_build());
    if (record().state == RunState::running) forget_last_attempt(detail_->get());
  };
  const Document& document = record().detail;
  if (document.is_inline()) return keep(from_stored<RunDetail>(document.text));
  fetching_ = true;
  reason_ = "its submission is being read";
  context_.host.load_detail(document, in_this_phase(keep));
}

void Run::fetch_graph() {
  const auto keep = [this](const Result<SurveyPtr>& result) {
    end_fetch();
    if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "reading the graph");
    most_workers_ = std::get<SurveyPtr>(result)->most_workers;
    source_ = Source::of(*detail_->get().submission, *std::get<SurveyPtr>(result));
  };
  context_.plans.survey(detail_->get().submission->graph, errand(), in_this_phase(keep));
  if (most_workers_) return;
  fetching_ = true;
  reason_ = "its graph is being read";
}

/// What was at hand is used by the pass over the queue that asked for it, and needs no other.
void Run::end_fetch() {
  if (std::exchange(fetching_, false)) context_.admission_due = true;
}

void Run::stumble(const Problem& problem, std::string_view doing) {
  const std::string message = fmt::format("{} failed: {}", doing, problem.message);
  // A lack of memory, or a bug that only some sets of workers meet, mustn't cost the run its checkpoints.
  const bool resumable = problem.kind == ErrorKind::internal;
  if (problem.kind != ErrorKind::unavailable) return end(RunState::failed, message, resumable);
  if (!adoption_) wait_again();
  not_before_ = context_.now() + kRetryFetchAfter;
  reason_ = message + "; it will be tried again";
}

void Run::start(std::vector<Worker*> workers, Lane lane, const Placement& placement) {
  workers_ = std::move(workers);
  const uint64_t bytes = needed_bytes(workers_.size());
  for (size_t rank = 0; rank < workers_.size(); ++rank) {
    workers_[rank]->seats[id_] = {static_cast<plan::Rank>(rank), bytes, lane == Lane::express,
                                  placement.held_back_bytes(*workers_[rank])};
  }
  context_.queue.remove(record());
  context_.queue.charge(record().user, std::ssize(workers_), context_.now());
  if (record().attempts == 0) {
    Seconds& seconds = context_.registry.seconds(id_);
    seconds.queued = std::max(0.0, context_.host.date() - record().submitted_at - seconds.compile);
  }
  enter(Phase::compiling);
  reason_ = fmt::format("it is being compiled for {} workers", workers_.size());
  partition::Target target = context_.pool.target_for(workers_);
  target.use_every_worker = chose_its_width();
  // Machines of other speeds get the same plan, so the one that was compiled for the forecast serves.
  for (const partition::Candidate& candidate : forecast_->candidates) {
    if (candidate.target.machines == target.machines) target.speeds = candidate.target.speeds;
  }
  context_.plans.plan(source_, target, errand(), in_this_phase([this](const Result<PlanPtr>& result) {
                        if (const auto* problem = std::get_if<Problem>(&result)) return stumble(*problem, "compiling");
                        use_plan(std::get<PlanPtr>(result));
                      }));
}

void Run::use_plan(const PlanPtr& plan) {
  bool fits = true;
  for (size_t rank = 0; rank < workers_.size(); ++rank) {
    Worker& worker = *workers_[rank];
    Seat& seat = worker.seats.at(id_);
    seat.bytes = plan->ranks[rank].memory_bytes;
    fits = fits && worker.planned_bytes() + seat.held_back_bytes <= worker.hello.memory_bytes;
  }
  if (!fits) {
    known_needs_[workers_.size()] = plan->most_memory_bytes();
    return wait_again();
  }
  enter(Phase::numbering);
  lacks_room_since_.reset();
  RunRecord& record = context_.registry.start(id_);
  record.workers = workers_.size();
  ++context_.counters.attempts;
  RunDetail& detail = detail_->get();
  forget_last_attempt(detail);
  for (Worker* worker : workers_) make_room(context_, *worker);
  const protocol::AttemptId attempt{id_, ++record.attempts};
  attempt_ = std::make_unique<Attempt>(context_, attempt, plan, workers_, detail,
                                       checkpoints_->begin_attempt(attempt.number, plan, workers_));
  context_.registry.when_durable(in_this_phase([this] {
    enter(Phase::executing);
    executing_since_ = context_.now();
    stint_ = {executing_since_};
    attempt_->start();
  }));
}

void Run::release_workers(bool returning) {
  if (attempt_) {
    detail_->get().report = attempt_report();
    detail_->get().report.activity.computing = attempt_->computing_overall();
    detail_->get().layout = attempt_->plan().layout;
    if (attempt_->has_finished() && !returning && phase_ == Phase::executing) {
      std::ranges::transform(workers_, std::back_inserter(finishers_), &Worker::channel);
    } else {
      attempt_->send_end(returning);
    }
    checkpoints_->end_attempt();
    stop_.reset();
    context_.host.discard(std::move(attempt_));
  }
  if (const std::unique_ptr<Adoption> adoption = std::move(adoption_)) {
    adoption->dismiss(returning);
    context_.queue.charge(record().user, -int64_t{record().workers}, context_.now());
  }
  for (Worker* worker : workers_) worker->seats.erase(id_);
  context_.queue.charge(record().user, -std::ssize(workers_), context_.now());
  workers_.clear();
  context_.admission_due = true;
}

void Run::wait_again() {
  release_workers(/*returning=*/true);
  enter(Phase::waiting);
  if (record().takes_turns()) context_.queue.add(record());
}

void Run::set_back(const Setback& setback) {
  if (phase_ == Phase::ended) return finish_stop();
  const bool had_begun = phase_ != Phase::compiling;
  wait_again();
  if (!had_begun) return;
  note_failure(setback);
  const RunRecord& record = this->record();
  if (record.strikes >= context_.policy.max_fruitless_attempts) {
    return end(RunState::failed,
               "its attempts keep failing without progress; the last: " + in_words(record.failures.back()),
               /*resumable=*/true);
  }
  if (const Duration pause = back_off(record.strikes); pause > Duration{}) {
    not_before_ = context_.now() + pause;
    reason_ = "it is pausing after repeated failures";
  }
}

void Run::note_failure(const Setback& setback) {
  RunRecord& record = context_.registry.edit(id_);
  if (record.failures.size() == kFailuresKept) record.failures.erase(record.failures.begin());
  record.failures.push_back(
      {record.attempts, setback.worker, setback.cause.substr(0, kMaxCauseBytes), context_.host.date()});
  record.strikes += setback.strikes;
  ++context_.counters.attempts_failed;
  context_.host.note(
      fmt::format("run {} attempt {} ended: {}", id_, record.attempts, in_words(record.failures.back())));
}

void Run::tick() {
  const Instant now = context_.now();
  count_time();
  if (detail_) detail_->tick();
  if (detail_) checkpoints_->tick();
  if (stop_ && now >= stop_->deadline) finish_stop();
  if (phase_ == Phase::ended) return;
  if (not_before_ && now >= *not_before_) {
    not_before_.reset();
    context_.admission_due = true;
  }
  if (!(restarting() || adoption_) || context_.pool.connected() > 0) workers_seen_ = now;
  if (phase_ == Phase::executing) acknowledge_log();

  if (record().seconds.execute - record().limit_from > record().time_limit) {
    end(RunState::failed, fmt::format("it reached its time limit of {:g} s", record().time_limit), /*resumable=*/true);
  } else if (now - workers_seen_ > kWorkerWait) {
    end(RunState::failed, fmt::format("there has been no worker for {:g} s", to_seconds(kWorkerWait)),
        /*resumable=*/true);
  } else if (const std::optional<Setback> setback = attempt_ ? attempt_->judge() : std::nullopt) {
    set_back(*setback);
  }
}

/// The run ends in the same change of its record that names the detail with the outputs and the whole log.
void Run::store_outcome(RunState state, std::string error) {
  if (phase_ == Phase::ended) return finish_stop();
  release_workers();
  if (state == RunState::succeeded) checkpoints_->abandon_transfers();
  RunDetail& detail = detail_->get();
  detail.keeps_state = state == RunState::failed && !(detail.checkpoints.empty() && detail.quick_checkpoints.empty());
  enter(Phase::storing);
  detail_->save(in_this_phase([this, state, error = std::move(error)](bool saved) {
    saved ? end(state, error, /*resumable=*/false) : store_outcome(state, error);
  }));
}

void Run::end(RunState state, std::string error, bool resumable) {
  stop_.reset();
  const bool has_work = phase_ == Phase::executing && context_.now() - executing_since_ >= kTick;
  const bool stops = resumable && has_work && stop_at_checkpoint(Level::durable, kLastCheckpointWait, {});
  if (!stops) release_workers();
  enter(Phase::ended);
  context_.queue.remove(record());
  RunRecord& record = context_.registry.end(id_, state);
  record.error = std::move(error);
  record.resumable = resumable;
  if (record.attempts == 0) record.seconds.queued = record.ended_at - record.submitted_at - record.seconds.compile;
  if (detail_ && record.attempts > 0 && state != RunState::succeeded) detail_->save();
  if (state == RunState::succeeded) {
    checkpoints_->free_all();
  } else if (detail_ && !stops) {
    checkpoints_->secure(Level::durable, [](bool /*counts*/) {});
  }
  if (!finishers_.empty()) {
    context_.registry.when_durable([&host = context_.host, channels = std::exchange(finishers_, {}),
                                    order = protocol::EndAttempt{{id_, record.attempts}}] {
      for (const ChannelId channel : channels) host.send(channel, order);
    });
  }

  Counters& counters = context_.counters;
  ++counters.ended[state];
  counters.seconds.queued += record.seconds.queued;
  counters.seconds.compile += record.seconds.compile;
  counters.seconds.execute += record.seconds.execute;
  context_.touched.insert(id_);
  if (state == RunState::failed) context_.host.note(fmt::format("run {} failed: {}", id_, record.error));
}

bool Run::stop_at_checkpoint(Level level, Duration patience, std::function<void(bool)> done) {
  if (phase_ != Phase::executing || stop_ || !checkpoints_->is_on() || attempt_->plan().loops.empty()) return false;
  stop_ = {level, context_.now() + patience, std::move(done)};
  checkpoints_->want_last_checkpoints();
  return true;
}

void Run::finish_stop() {
  Stop stop = std::move(stop_.value());
  if (phase_ == Phase::ended) {
    release_workers();
    detail_->save();
    return checkpoints_->secure(stop.level, [](bool /*counts*/) {});
  }
  wait_again();
  fetching_ = true;
  reason_ = "its checkpoint is being saved";
  checkpoints_->secure(stop.level, in_this_phase([this, done = std::move(stop.done)](bool counts) {
                         end_fetch();
                         done(counts);
                       }));
}

void Run::stop_saving() {
  if (stop_) finish_stop();
  if (detail_) checkpoints_->abandon_transfers();
}

void Run::resume(std::optional<double> time_limit) {
  if (stop_) finish_stop();
  RunRecord& record = context_.registry.reopen(id_);
  lacks_room_since_.reset();
  record.error.clear();
  record.resumable = false;
  record.strikes = 0;
  record.limit_from = record.seconds.execute;
  record.time_limit = time_limit.value_or(record.time_limit);
  not_before_.reset();
  wait_again();
}

Report Run::attempt_report() const {
  Report report = attempt_->report();
  report.placement = attempt_->plan().placement;
  if (forecast_) report.placement.add_alternatives(forecast_->candidates);
  return report;
}

void Run::describe(RunView& view) const {
  if (attempt_) {
    view.report = attempt_report();
  } else if (detail_) {
    view.report = detail_->get().report;
  } else if (record().state == RunState::running) {
    view.report = Report{};
  }
  if (phase_ == Phase::executing) view.work_at_risk = checkpoints_->work_at_risk();
  if (phase_ == Phase::storing && !detail_->trouble().empty()) {
    view.waiting = Waiting{.reason = "its result can't be stored yet: " + detail_->trouble()};
  } else if (adoption_ && !not_before_) {
    view.waiting = Waiting{.reason = context_.pool.connected() == 0 ? "no worker is available"
                                     : adoption_->is_whole()        ? "the scheduler is taking over its attempt"
                                                                    : "workers are still joining"};
  } else if (phase_ <= Phase::compiling && !reason_.empty()) {
    const bool is_aside = record().state == RunState::running && record().takes_turns();
    view.waiting = Waiting{.reason = (is_aside ? "it was set aside, and " : "") + reason_};
  }
}

std::optional<Layout> Run::layout() const {
  if (attempt_) return attempt_->plan().layout;
  if (detail_) return detail_->get().layout;
  return record().state == RunState::running ? std::optional(Layout{}) : std::nullopt;
}

void Run::append_roots(Roots& roots) const {
  if (detail_) append_made_chunks(detail_->get(), record().may_execute(), roots.chunks);
  if (detail_ && record().may_execute()) roots.submissions.push_back(detail_->get().submission);
  if (detail_) detail_->append_chunks(roots.chunks);
  if (detail_) checkpoints_->append_chunks(roots.chunks);
  if (attempt_) attempt_->append_chunks(roots.chunks);
  if (adoption_ || (attempt_ && attempt_->is_recapping())) roots.partial = true;
}

}  // namespace loomsplit::coordinator
