#include "worker/attempt.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "files/outage.h"
#include "store/unreadable.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;
using protocol::AttemptFailed;
using protocol::FailureKind;

constexpr Duration kReportPeriod = 100ms;
/// Every worker of a run that logs sends its frontier this often, and logged values wait for the last of them.
constexpr Duration kFrontierPeriod = 250ms;
/// A profile changes less as the attempt ages, and the scheduler reads one from each rank.
constexpr Duration kLeastProfilePeriod = 200ms, kMostProfilePeriod = 5s;
constexpr int kAgeOverProfilePeriod = 8;

const AttemptFailed kInternalFailure{.kind = FailureKind::internal};
const AttemptFailed kStoreFailure{.kind = FailureKind::store};

}  // namespace

Attempt::Attempt(worker::Host& host, Shelf& shelf, const Limits& limits, const protocol::StartAttempt& order,
                 std::shared_ptr<Channel> scheduler)
    : host_(host),
      shelf_(shelf),
      id_(order.attempt),
      local_rank_{order.local_rank, order.local_count},
      plan_key_(order.plan_key),
      team_(order.team),
      logs_(order.logs),
      resumes_loaded_first_(limits.resumes_loaded_first),
      log_piece_bytes_(limits.log_piece_bytes),
      max_logged_bytes_(order.max_logged_bytes),
      line_(host, limits, order, std::move(scheduler)),
      saving_nodes_(order.saves),
      destinations_{.access = order.files.access, .outputs = order.files.outputs} {
  attempt_host_ = host.open(order, [this](const transport::PeerFailure& failure) {
    const FailureKind kind = failure.silent ? FailureKind::peer_silent : FailureKind::peer_closed;
    fail_attempt({.kind = kind, .message = failure.message, .peer = failure.peer});
  });
}

template <class Work>
bool Attempt::guarded(const AttemptFailed& failure, const Work& work) noexcept {
  try {
    work();
    return true;
  } catch (const files::Unusable& error) {
    fail_attempt({.kind = FailureKind::file, .message = error.what()});
  } catch (const files::Outage& error) {
    fail_attempt({.kind = FailureKind::storage, .message = error.what(), .storage = {error.storage, error.path}});
  } catch (const store::Unreadable& error) {
    const bool is_sites = error.is_the_sites_fault();
    fail_attempt({.kind = is_sites ? FailureKind::storage : FailureKind::store,
                  .message = error.what(),
                  .storage = {.name = std::string(is_sites ? store::kSitesStore : "the store"), .chunk = error.chunk}});
  } catch (const Error& error) {
    const bool is_full = failure.kind == FailureKind::store && error.kind() == ErrorKind::refused;
    fail_attempt({.kind = is_full ? FailureKind::store_full : failure.kind,
                  .message = error.what(),
                  .checkpoint = failure.checkpoint,
                  .is_lost = error.kind() == ErrorKind::not_found});
  } catch (const std::bad_alloc&) {
    fail_attempt({.kind = FailureKind::out_of_memory});
  } catch (const std::system_error& error) {
    const bool is_refused = error.code() == std::errc::resource_unavailable_try_again;
    fail_attempt({.kind = is_refused ? FailureKind::out_of_memory : FailureKind::internal, .message = error.what()});
  } catch (const std::exception& error) {
    fail_attempt({.message = error.what()});
  }
  return false;
}

Attempt::~Attempt() {
  attempt_host_->close();
  cutoff_.abandon();
  long_block_.reset();
  executor_.reset();
  inputs_ = {};
  guarded(kInternalFailure, [&] { line_.tell_gone(); });
}

void Attempt::fail_attempt(AttemptFailed failure) noexcept {
  if (over_.exchange(true)) return;
  cutoff_.abandon();
  failure.attempt = id_;
  try {
    spdlog::info("attempt {} of run {} failed here: {}", id_.number, id_.run, failure.message);
    line_.tell_at_once(std::move(failure));
  } catch (const std::bad_alloc&) {
    line_.spoil();
  }
}

Attempt::Luggage Attempt::luggage() const {
  const std::lock_guard lock(stats_mutex_);
  std::shared_ptr<InputCache::Lease> inputs = lease_.lock();
  return inputs ? Luggage{plan_key_, team_, plan_, std::move(inputs)} : Luggage{};
}

bool Attempt::load(const protocol::StartAttempt& order, Luggage earlier) {
  if (over_ || loading_.exchange(true)) return false;
  const AttemptFailed& no_plan = order.stored_plan ? kStoreFailure : kInternalFailure;
  if (!guarded(no_plan, [&] { plan_ = earlier.plan && earlier.team == team_ ? earlier.plan : host_.load_plan(order); }))
    return false;
  if (!plan_) {
    loading_ = false;
    guarded(kInternalFailure, [&] { line_.tell_at_once(protocol::NeedPlan{id_}); });
    return false;
  }
  const plan::WorkerPlan& plan = runtime::plan_of(*plan_);
  runtime::Start start{.checkpoint_every = order.checkpoint_every, .cutoff = &cutoff_};
  const auto load_resumes = [&] {
    for (const protocol::ResumePoint& point : order.resumes) {
      if (over_) break;
      const bool is_first = start.resumes.size() < resumes_loaded_first_;
      if (!is_first) later_resumes_.emplace(point.name, point);
      start.resumes.push_back(is_first ? load_resume(point) : runtime::Resume{.name = point.name, .loaded = false});
    }
  };
  std::future<void> beside_inputs;
  const Job has_room = [&] {
    if (!order.resumes.empty()) beside_inputs = std::async(std::launch::async, load_resumes);
  };
  guarded(kStoreFailure, [&] { inputs_ = host_.load_inputs(plan, order, over_, has_room); });
  earlier = {};
  {
    const std::lock_guard lock(stats_mutex_);
    lease_ = inputs_.lease;
  }
  beside_inputs.valid() ? beside_inputs.get() : load_resumes();
  return !over_ && guarded(kInternalFailure, [&] {
    if (order.timeline) timeline_ = std::make_unique<Timeline>(plan, *order.timeline);
    start.inputs = inputs_.views;
    start.observer = timeline_.get();
    start.profiler = &profiler_.emplace(plan);
    executor_ = attempt_host_->make_executor(plan_, std::move(start), *this);
    for (const auto& [loop, interval] : order.intervals) executor_->space_checkpoints(loop, interval);
    for (const auto& [loop, marks] : order.extra_marks) executor_->add_marks(loop, marks);
  });
}

runtime::Resume Attempt::load_resume(const protocol::ResumePoint& point) {
  const plan::WorkerPlan& plan = runtime::plan_of(*plan_);
  runtime::Resume resume;
  guarded({.kind = FailureKind::checkpoint_unreadable, .checkpoint = point.name}, [&] {
    try {
      resume = point.held.empty() ? host_.load_checkpoint(plan, point, over_) : shelf_.resume(plan, point, over_);
    } catch (const store::Unreadable&) {
      throw;
    } catch (const Error& error) {
      // The scheduler deletes a durable checkpoint that is unreadable, so that takes proof.
      if (!point.held.empty() || error.kind() == ErrorKind::not_found || error.kind() == ErrorKind::invalid) throw;
      fail_attempt({.kind = FailureKind::store, .message = error.what()});
    }
  });
  return resume;
}

void Attempt::want_resume(const runtime::CheckpointName& name) {
  resuming_ = true;
  host_.in_background(Chore::load, [this, self = shared_from_this(), name] {
    if (over_) return;
    auto resume = std::make_shared<runtime::Resume>(load_resume(later_resumes_.at(name)));
    host_.on_compute_thread([this, self, resume] {
      if (running()) set_ready(guarded(kInternalFailure, [&] { executor_->supply(std::move(*resume)); }));
      resuming_ = false;
    });
  });
}

void Attempt::end() {
  over_ = true;
  cutoff_.abandon();
  attempt_host_->close();
}

protocol::AttemptPulse Attempt::pulse() const {
  const bool storing = storing_outputs_ || paused_ || !saves_.is_empty() || line_.has_unsent();
  const std::lock_guard lock(stats_mutex_);
  // An attempt with tasks ready hasn't stalled, however long it waits for its turn.
  const bool working = loading_ || resuming_ || ready_ || long_block_moves_ || storing || attempt_host_->receiving();
  const Instant now = host_.now();
  return {id_,
          !over_ && working,
          stats_,
          effort_.read(now),
          age(),
          effort_.stages(began_, now),
          now - map_stalled_since_.value_or(now),
          longest_map_stall_,
          std::exchange(untold_profile_, std::nullopt)};
}

void Attempt::tell_if_iterating_again() {
  if (owes_pulse_.exchange(false)) guarded(kInternalFailure, [&] { line_.tell_at_once(pulse()); });
}

void Attempt::start() {
  set_ready(true);
  loading_ = false;
  started_ = true;
  if (failure_) executor_->skip_from(*failure_);
  if (wants_checkpoints_) executor_->want_checkpoints();
  effort_.start(host_.now());
  profile_due_ = host_.now() + kLeastProfilePeriod;
  attempt_host_->start(*this);
}

void Attempt::run(Duration budget) {
  guarded(kInternalFailure, [&] {
    profiler_->note_waiting(executor_->current_frame(), effort_.idle());
    if (long_block_ && long_block_->done()) {
      long_block_.reset();
      long_block_moves_ = false;
      restart_map_stall(false);
      if (over_) return;
      executor_->finish_long_block();
    }
    if (timeline_ && !long_block_) timeline_->wait_ended();
    set_ready(executor_->run(budget));
    memory_bytes_ = executor_->peak_memory_bytes();
    if (executor_->finished()) return finish();
    if (!long_block_ && executor_->has_long_block()) begin_long_block();
    if (timeline_ && !ready_ && !long_block_) timeline_->wait_started();
    const bool passed_failure = failure_ && frontier_ <= *failure_ && *failure_ < executor_->frontier();
    if (passed_failure || (logs_ && frontier_due_ == Instant())) send_frontier();
  });
}

void Attempt::restart_map_stall(bool is_in_one) {
  const std::lock_guard lock(stats_mutex_);
  if (map_stalled_since_) longest_map_stall_ = std::max(longest_map_stall_, host_.now() - *map_stalled_since_);
  map_stalled_since_ = is_in_one ? std::optional(host_.now()) : std::nullopt;
}

void Attempt::begin_long_block() {
  restart_map_stall(executor_->long_block_may_not_end());
  long_block_moves_ = true;
  long_block_ =
      attempt_host_->compute_aside([this] { guarded(kInternalFailure, [&] { executor_->compute_long_block(); }); });
}

void Attempt::failed(const runtime::Fault& fault) {
  failure_ = fault.moment;
  line_.tell(protocol::OperationFailed{id_, fault});
}

void Attempt::failure_found(const plan::Moment& moment) {
  if (over_) return;
  if (!failure_ || moment < *failure_) failure_ = moment;
  guarded(kInternalFailure, [&] {
    if (finished_) return send_frontier();
    if (!started_) return;
    executor_->skip_from(moment);
    set_ready(true);
  });
}

void Attempt::set_paused(bool paused) {
  const std::lock_guard lock(stats_mutex_);
  const Instant now = host_.now();
  if (paused_.exchange(paused)) paused_for_ += now - paused_at_;
  paused_at_ = now;
}

void Attempt::space_checkpoints(LoopId loop, Duration interval) {
  if (started_ && running()) executor_->space_checkpoints(loop, interval);
}

void Attempt::checkpoint_settled(LoopId loop, std::optional<Duration> interval) {
  if (!started_ || !running()) return;
  if (interval) executor_->space_checkpoints(loop, *interval);
  executor_->checkpoint_settled(loop);
  set_ready(true);
}

void Attempt::want_checkpoints() {
  wants_checkpoints_ = true;
  if (started_ && running()) executor_->want_checkpoints();
}

Duration Attempt::report() {
  guarded(kInternalFailure, [&] {
    const bool due = logs_ && host_.now() >= frontier_due_;
    if (due || !log_.empty() || (finished_ && (logs_ || failure_))) send_frontier();
    if (long_block_) long_block_moves_ = long_block_->has_moved();
    if (cutoff_.take_progress() && map_stalled_since_) restart_map_stall(true);
    if (executor_->review_held_exits()) {
      set_ready(true);
      host_.wake();
    }
    runtime::Stats stats = executor_->stats();
    slowdown_->note(host_.now(), stats.tasks);
    const bool iterates = std::ranges::any_of(stats.loops, [](const auto& loop) { return loop.iterations > 0; });
    std::optional<runtime::Profile> fresh;
    if (const Instant now = host_.now(); now >= profile_due_ && !finished_) {
      profile_due_ = now + std::clamp(age() / kAgeOverProfilePeriod, kLeastProfilePeriod, kMostProfilePeriod);
      profiler_->note_waiting(executor_->current_frame(), effort_.idle_until(now));
      const auto [computing, elapsed] = effort_.read(now);
      fresh = profiler_->profile(computing, elapsed, this->now());
    }
    {
      const std::lock_guard lock(stats_mutex_);
      stats_ = std::move(stats);
      if (fresh) untold_profile_ = std::move(fresh);
    }
    if (id_.number == 1 || !iterates || std::exchange(has_iterated_, true)) return;
    owes_pulse_ = true;
    host_.tick_soon();
  });
  return kReportPeriod;
}

void Attempt::receive(transport::Rank from, ByteView packet) noexcept {
  if (!running()) return;
  if (timeline_) timeline_->received(from, packet.size());
  set_ready(guarded(kInternalFailure, [&] { executor_->receive(from, packet); }));
}

void Attempt::send(runtime::Packets packets) {
  if (timeline_) {
    for (const auto& [peer, packet] : packets) timeline_->sent(peer, packet.size());
  }
  attempt_host_->send(packets);
}

void Attempt::emit(NodeId node, const Path& path, ByteView data) {
  if (saving_nodes_.contains(node)) {
    const bool is_first = saves_.add({node, path, Bytes(data)});
    frontier_due_ = {};  // Or a failure would leave stored values unlisted.
    if (is_first) host_.in_background(Chore::store_saves, [self = shared_from_this()] { self->store_saves(); });
    return;
  }
  if (line_.is_truncated()) {
    if (data.size() <= protocol::kMaxSampledBytes) thinner_.add({node, path, Bytes(data)}, log_);
    return;
  }
  if (data.size() > max_logged_bytes_) return log({.node = node, .path = path, .left_out = true});
  for (size_t offset = 0; offset == 0 || offset < data.size(); offset += log_piece_bytes_) {
    log({node, path, Bytes(data.substr(offset, log_piece_bytes_)), offset});
  }
}

void Attempt::log(protocol::LoggedValue value) {
  log_bytes_ += log_.emplace_back(std::move(value)).bytes();
  if (log_bytes_ < log_piece_bytes_) return;
  flush_log();
  frontier_due_ = {};  // The scheduler holds these values until it knows that nothing comes before them.
}

void Attempt::send_frontier() {
  frontier_due_ = host_.now() + kFrontierPeriod;
  plan::Moment frontier = finished_ ? plan::end_of_run() : executor_->frontier();
  if (frontier == frontier_ && log_.empty()) return;
  frontier_ = std::move(frontier);
  flush_log();
}

void Attempt::flush_log() {
  thinner_.flush(log_);
  log_bytes_ = 0;
  protocol::Logged logged{id_, std::exchange(log_, {}), frontier_};
  if (failure_) {
    const std::lock_guard lock(stats_mutex_);
    if (!finished_) stats_ = executor_->stats();  // Afterwards the thread that stores the outputs frees it.
    logged.stats = stats_;
  }
  saves_.tell(std::move(logged));
}

void Attempt::save_piece(const runtime::CheckpointName& name, const StatePart& part, ByteView data) {
  const Instant start = host_.now();
  Checkpoint& checkpoint = checkpoints_[name];
  if (!checkpoint.copy) {
    const auto& frames = runtime::plan_of(*plan_).frames;
    checkpoint.copy =
        host_.allocate(plan::carried_bytes(*std::ranges::find(frames, plan::frame_of(name.loop), &plan::Frame::id)));
  }
  checkpoint.pieces.push_back({part.position, part.box, checkpoint.bytes, data.size()});
  host_.copy(data, checkpoint.copy->span().subspan(checkpoint.bytes).data(), long_block_ ? 1 : team());
  checkpoint.bytes += data.size();
  const Duration pause = host_.now() - start;
  checkpoint.pause += pause;
  profiler_->add_checkpoint(plan::frame_of(name.loop), pause);
}

void Attempt::checkpoint_reached(const runtime::CheckpointName& name) {
  thinner_.flush(log_);
  if (!log_.empty()) flush_log();
  frontier_due_ = {};  // Or the checkpoint would have to carry those values.
  Checkpoint checkpoint = std::move(checkpoints_[name]);
  checkpoints_.erase(name);
  auto [entered, inner, is_spare] = executor_->describe(name);
  if (checkpoint.bytes > 0) {
    checkpoint.copy->resize(checkpoint.bytes);
    shelf_.add_taken({id_.whole(), name, runtime::plan_of(*plan_).rank}, std::move(checkpoint.copy), team());
  } else {
    checkpoint = {};
  }
  const protocol::Span span{entered - began_, age()};
  saves_.tell(protocol::CheckpointPart{id_, name, std::move(checkpoint.pieces), checkpoint.pause, span,
                                       std::move(inner), is_spare, executor_->stats()});
}

void Attempt::finish() {
  effort_.finish(host_.now());
  final_effort_ = effort_.read(host_.now());
  storing_outputs_ = !failure_;
  if (failure_) {
    const std::lock_guard lock(stats_mutex_);
    stats_ = executor_->stats();
  }
  finished_ = true;
  report();
  outputs_wait_ = !failure_;
  store_outputs_after_saves();
  attempt_host_->finish();
}

/// Their names would wait behind the saves, and repair knows only of chunks that have been named.
void Attempt::store_outputs_after_saves() {
  if (outputs_wait_ && saves_.is_empty() && outputs_wait_.exchange(false))
    host_.in_background(Chore::store_outputs, [self = shared_from_this()] { self->store_outputs(); });
}

void Attempt::store_saves() {
  const auto put = [&](std::span<const ByteView> pieces) { return host_.put(id_, pieces, over_); };
  guarded(kStoreFailure, [&] {
    for (bool more = true; more && !over_; host_.wake()) more = saves_.store_next(put);
    store_outputs_after_saves();
  });
}

void Attempt::store_outputs() {
  guarded(kStoreFailure, [&] {
    protocol::AttemptFinished result{.attempt = id_, .stats = executor_->stats(), .effort = effort_.read(host_.now())};
    result.profile = profiler_->profile(final_effort_.computing, final_effort_.elapsed, {});
    // In one write, so that nothing stored stays unnamed during another.
    std::vector<ByteView> values = executor_->outputs();
    result.checksums = host_.write_files(destinations_, id_.number, runtime::plan_of(*plan_), values, over_);
    const Bytes timeline = timeline_ ? timeline_->render() : Bytes();
    values.emplace_back(timeline);
    result.outputs = host_.put(id_, values, over_);
    result.timeline = std::move(result.outputs.back());
    result.outputs.pop_back();
    result.stages = effort_.stages(began_, host_.now());
    if (!over_) saves_.tell(std::move(result));
  });
  executor_.reset();
  inputs_ = {};
  storing_outputs_ = false;
}

}  // namespace loomsplit::worker
