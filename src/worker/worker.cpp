#include "worker/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace loomsplit::worker {

Worker::Worker(Host& host, protocol::Hello hello, size_t coordinators, const Limits& limits)
    : host_(host),
      limits_(limits),
      shelf_(host, hello.shelf_secret, limits),
      link_(host, coordinators, std::move(hello),
            {.on_order = std::bind_front(&Worker::queue_order, this),
             .on_lost = [this] { host_.in_turn([this] { detach_all(); }); },
             .on_orphaned = [this] { host_.in_turn([this] { end_attempts(); }); },
             .claims = [this] { return claims(); },
             .heartbeat = [this] { return heartbeat(); }}) {}

/// Pulses all leave from this thread, so none overtakes another.
Instant Worker::tick() {
  for (const auto& [id, attempt] : attempts()) attempt->tell_if_iterating_again();
  std::unique_lock lock(mutex_);
  const bool has_expired = !left_luggage_.empty() && host_.now() >= left_luggage_.back().until;
  lock.unlock();
  if (has_expired) host_.in_turn([this] { take_luggage(); });
  return link_.tick();
}

std::vector<Worker::LeftLuggage> Worker::take_luggage() {
  const std::lock_guard lock(mutex_);
  return std::exchange(left_luggage_, {});
}

bool Worker::may_leave(const std::function<bool()>& is_deserted) {
  if (!is_needed_) return true;
  const Scheduler scheduler = link_.scheduler();
  // One that has yet to hear of the copies would let them go. An idle worker asks only so as not to seem to crash.
  if (scheduler && shelf_.reports_to(scheduler)) scheduler->send(protocol::MayILeave{});
  if (!holds_copies() && claims().empty()) return true;
  if (!told_to_stop_at_) told_to_stop_at_ = host_.now();
  if (scheduler) return false;
  // A coordinator that has crashed refuses connections too, until it is restarted.
  if (link_.has_heard_of_a_stop() && is_deserted()) return true;
  const bool expects_none = link_.has_heard_of_a_stop() || link_.meets_another_build();
  return link_.time_alone() >= protocol::kLeaversPatience &&
         (expects_none || host_.now() - *told_to_stop_at_ >= protocol::kLeaversPatience);
}

void Worker::queue_order(protocol::ToWorker order, const Scheduler& scheduler) {
  host_.in_turn([this, order = std::move(order), scheduler]() mutable {
    try {
      std::visit([&](auto& message) { obey(message, scheduler); }, order);
    } catch (const std::exception& error) {
      spdlog::error("can't do as the scheduler says: {}", error.what());
      if (const auto attempt = protocol::attempt_of(order)) {
        return scheduler->send(protocol::AttemptFailed{.attempt = *attempt, .message = error.what()});
      }
      scheduler->close();  // Both sides then start afresh.
    }
  });
}

void Worker::obey(protocol::StartAttempt& order, const Scheduler& scheduler) {
  std::shared_ptr<Attempt> attempt = find(order.attempt);
  if (!attempt) {
    attempt = std::make_shared<Attempt>(host_, shelf_, limits_, order, scheduler);
    const std::lock_guard lock(mutex_);
    attempts_.emplace(order.attempt, attempt);
  }
  attempt->line().hear(order);
  const auto earlier = std::make_shared<Attempt::Luggage>();
  for (LeftLuggage& left : take_luggage()) {
    if (left.run == order.attempt.run && left.luggage.plan_key == order.plan_key) *earlier = std::move(left.luggage);
  }
  host_.in_background(Chore::load, [this, attempt, earlier, order = std::move(order)] {
    if (attempt->load(order, std::move(*earlier))) host_.compute(attempt);
  });
}

void Worker::obey(const protocol::Lend& order, const Scheduler& /*scheduler*/) {
  take_luggage();
  Loan loan{{order.attempt, order.plan_key, order.charter}, host_.lend_memory(order.charter.memory_bytes)};
  const std::lock_guard lock(mutex_);
  loans_.emplace(order.attempt, std::move(loan));
}

void Worker::obey(const protocol::LeaveRoom& order, const Scheduler& /*scheduler*/) {
  room_left_ = nullptr;
  room_left_ = host_.lend_memory(order.bytes);
}

void Worker::obey(const protocol::KillHead& order, const Scheduler& scheduler) {
  if (host_.kill_neighbour(order)) scheduler->send(protocol::HeadGone{order.pid});
}

void Worker::obey(const protocol::Welcome& welcome, const Scheduler& scheduler) {
  room_left_ = nullptr;
  for (const protocol::AttemptClaim& loan : loans()) {
    if (std::ranges::count(welcome.kept, loan.attempt) == 0) end(loan.attempt);
  }
  shelf_.report_to(scheduler);
  for (const auto& [id, attempt] : attempts()) {
    if (std::ranges::count(welcome.kept, id) == 0) end(id);
  }
}

void Worker::obey(const protocol::Adopt& order, const Scheduler& scheduler) {
  const auto attempt = find(order.attempt);
  if (!attempt) return scheduler->send(protocol::AttemptFailed{order.attempt, protocol::FailureKind::not_adoptable});
  attempt->line().hand_to(scheduler, order);
  obey(protocol::PauseAttempt{order.attempt, /*is_paused=*/false}, scheduler);
}

void Worker::obey(const protocol::EndAttempt& order, const Scheduler& scheduler) {
  const auto attempt = find(order.attempt);
  attempt ? attempt->line().end(scheduler) : scheduler->send(protocol::AttemptGone{order.attempt});
  if (attempt && order.restarts) {
    constexpr Duration kKeptFor = std::chrono::seconds(5);
    LeftLuggage left{order.attempt.run, host_.now() + kKeptFor, attempt->luggage()};
    const std::lock_guard lock(mutex_);
    if (left.luggage.inputs) left_luggage_.push_back(std::move(left));
  }
  end(order.attempt);
}

void Worker::obey(const protocol::LogHeard& order, const Scheduler& /*scheduler*/) {
  if (const auto attempt = find(order.attempt)) attempt->line().hear(order);
}

void Worker::obey(const protocol::LogSaved& order, const Scheduler& /*scheduler*/) {
  if (const auto attempt = find(order.attempt)) attempt->line().hear(order);
}

void Worker::obey(const protocol::CheckpointSettled& order, const Scheduler& /*scheduler*/) {
  const auto parts = parts_of(order.attempt);
  for (const auto& attempt : parts) attempt->line().hear(order);
  for (const auto& attempt : parts)
    host_.on_compute_thread([attempt, order] { attempt->checkpoint_settled(order.loop, order.interval); });
}

void Worker::obey(const protocol::CheckpointsWanted& order, const Scheduler& /*scheduler*/) {
  for (const auto& attempt : parts_of(order.attempt))
    host_.on_compute_thread([attempt] { attempt->want_checkpoints(); });
}

void Worker::obey(const protocol::CheckpointsSpaced& order, const Scheduler& /*scheduler*/) {
  for (const auto& attempt : parts_of(order.attempt))
    host_.on_compute_thread([attempt, order] { attempt->space_checkpoints(order.loop, order.interval); });
}

void Worker::obey(const protocol::PauseAttempt& order, const Scheduler& /*scheduler*/) {
  for (const auto& attempt : parts_of(order.attempt))
    host_.on_compute_thread([attempt, order] { attempt->set_paused(order.is_paused); });
}

void Worker::obey(const protocol::FailureFound& order, const Scheduler& /*scheduler*/) {
  if (const auto attempt = find(order.attempt)) {
    host_.on_compute_thread([attempt, order] { attempt->failure_found(order.moment); });
  }
}

void Worker::obey(const protocol::SpreadCopy& order, const Scheduler& scheduler) {
  const auto attempt = find(order.copy.attempt);
  const auto meter = attempt ? attempt->slowdown() : std::make_shared<SlowdownMeter>();
  host_.in_background(order.partner ? Chore::copy_to_partner : Chore::copy_to_store, [=, this] {
    const SlowdownMeter::Progress begun = meter->begin();
    protocol::CopySpread result = shelf_.spread(order);
    result.cost = from_seconds(to_seconds(result.cost) * meter->end(begun));
    scheduler->send(std::move(result));
  });
}

void Worker::obey(const protocol::TimeRoutes& order, const Scheduler& scheduler) {
  host_.time_routes(order, [scheduler, trial = order.trial, reports = order.rank == 0](std::vector<double> seconds) {
    if (reports) scheduler->send(protocol::RoutesTimed{trial, std::move(seconds)});
  });
}

void Worker::obey(const protocol::CallRoll& order, const Scheduler& scheduler) {
  host_.call_roll(order, [scheduler](protocol::RollCalled answer) { scheduler->send(std::move(answer)); });
}

void Worker::obey(const protocol::LinkProbe& /*order*/, const Scheduler& scheduler) {
  scheduler->send(protocol::ProbeHeard{});
}

std::shared_ptr<Attempt> Worker::find(const protocol::AttemptId& id) {
  const std::lock_guard lock(mutex_);
  const auto found = attempts_.find(id);
  return found != attempts_.end() ? found->second : nullptr;
}

std::vector<std::shared_ptr<Attempt>> Worker::parts_of(const protocol::AttemptId& id) {
  std::vector<std::shared_ptr<Attempt>> parts;
  const std::lock_guard lock(mutex_);
  for (const auto& [part, attempt] : attempts_) {
    if (part.whole() == id.whole()) parts.push_back(attempt);
  }
  return parts;
}

Worker::Attempts Worker::attempts() {
  const std::lock_guard lock(mutex_);
  return attempts_;
}

bool Worker::serves_only(uint64_t run) {
  std::set<uint64_t> runs;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, attempt] : attempts_) runs.insert(id.run);
  for (const LeftLuggage& left : left_luggage_) runs.insert(left.run);
  return runs == std::set{run};
}

void Worker::end(const protocol::AttemptId& id) {
  const std::shared_ptr<Attempt> attempt = find(id);
  if (attempt) {
    attempt->end();
    host_.wake();
  }
  const std::lock_guard lock(mutex_);
  attempts_.erase(id);
  loans_.erase(id);
}

void Worker::end_all() {
  end_attempts();
  shelf_.clear();
}

/// Copies stay, however long no scheduler comes: only one can know that they aren't needed.
void Worker::end_attempts() {
  for (const auto& [id, attempt] : attempts()) end(id);
  for (const protocol::AttemptClaim& loan : loans()) end(loan.attempt);
}

void Worker::detach_all() {
  for (const auto& [id, attempt] : attempts()) {
    attempt->line().detach();
    // No move will come of the pause, and the next scheduler would end it.
    obey(protocol::PauseAttempt{id, /*is_paused=*/false}, nullptr);
  }
}

std::vector<protocol::AttemptClaim> Worker::loans() {
  std::vector<protocol::AttemptClaim> claims;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, loan] : loans_) claims.push_back(loan.claim);
  return claims;
}

std::vector<protocol::AttemptClaim> Worker::claims() {
  std::vector<protocol::AttemptClaim> claims = loans();
  const std::lock_guard lock(mutex_);
  for (const auto& [id, attempt] : attempts_) claims.push_back(attempt->line().claim());
  return claims;
}

protocol::WorkerHeartbeat Worker::heartbeat() {
  const auto [verdict, links, falters, troubles, starved] = host_.check_health();
  protocol::WorkerHeartbeat heartbeat{.stuck = verdict >= Watchdog::Verdict::stuck,
                                      .round_trip_us = to_seconds(links.round_trip) * 1e6,
                                      .message_us = to_seconds(links.message) * 1e6,
                                      .falters = falters,
                                      .quiet_peers = troubles.quiet_peers,
                                      .lossy_peers = troubles.lossy_peers,
                                      .is_swamped = troubles.is_swamped,
                                      .is_crowded = troubles.is_crowded,
                                      .starved = starved};
  const std::lock_guard lock(mutex_);
  for (const auto& [id, attempt] : attempts_) {
    attempt->line().tell_if_spoilt();
    // A long kernel holds up every attempt here, not only its own.
    heartbeat.attempts.emplace_back(attempt->pulse()).working |= verdict == Watchdog::Verdict::in_long_kernel;
  }
  return heartbeat;
}

}  // namespace loomsplit::worker
