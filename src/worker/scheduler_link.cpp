#include "worker/scheduler_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;
using protocol::kHeartbeatPeriod;
using protocol::kSilenceTimeout;

constexpr Duration kCallPeriod = 200ms;
constexpr Duration kContactLasts = kHeartbeatPeriod * 3 / 2;
/// The count of silent periods reaches 1 between any two heartbeats.
constexpr int64_t kPeriodsUntilSearch = 3;
constexpr int64_t kPeriodsUntilDeaf = kSilenceTimeout / kHeartbeatPeriod + 1;
/// After a cut of 2 s, TCP may pause for as long again. Only a worker with an attempt to lose waits for that.
constexpr int64_t kPeriodsUntilLost = kSilenceTimeout * 3 / 2 / kHeartbeatPeriod + 1;
constexpr int64_t kPeriodsUntilOrphaned = protocol::kOrphanTimeout / kHeartbeatPeriod;

}  // namespace

Instant SchedulerLink::tick() {
  std::unique_lock lock(mutex_);
  try {
    if (newly_welcomed_ || host_.now() >= next_beat_) {
      next_beat_ = host_.next_beat();
      beat(lock);
    }
    if (!scheduler_ || is_missed_ || silent_periods_ >= kPeriodsUntilSearch)
      return std::min(next_beat_, search(host_.now()));
  } catch (const std::exception& error) {
    spdlog::warn("can't reach the scheduler: {}", error.what());
  }
  return next_beat_;
}

std::shared_ptr<Channel> SchedulerLink::scheduler() {
  const std::lock_guard lock(mutex_);
  return scheduler_ ? coordinators_[*scheduler_].channel : nullptr;
}

Duration SchedulerLink::time_alone() {
  const std::lock_guard lock(mutex_);
  return periods_alone_ * kHeartbeatPeriod;
}

bool SchedulerLink::has_heard_of_a_stop() {
  const std::lock_guard lock(mutex_);
  return others_stop_;
}

bool SchedulerLink::meets_another_build() {
  const std::lock_guard lock(mutex_);
  return meets_another_build_;
}

/// Silence is counted in these beats, so time for which this process was paused doesn't count.
void SchedulerLink::beat(std::unique_lock<std::mutex>& lock) {
  const bool measure = std::exchange(newly_welcomed_, false);
  const bool is_patient = is_flooded_ && silent_periods_ < protocol::kSilenceInAFlood / kHeartbeatPeriod;
  const bool is_deaf = scheduler_ && ++silent_periods_ >= kPeriodsUntilDeaf && !is_patient;
  if (is_deaf && (silent_periods_ >= kPeriodsUntilLost || handlers_.claims().empty())) lose_scheduler("it fell silent");
  if (!scheduler_ && ++periods_alone_ == kPeriodsUntilOrphaned) handlers_.on_orphaned();
  const std::optional<size_t> scheduler = scheduler_;
  const std::shared_ptr<Channel> channel = scheduler ? coordinators_[*scheduler].channel : nullptr;
  lock.unlock();
  protocol::WorkerHeartbeat heartbeat = handlers_.heartbeat();
  heartbeat.is_deaf = is_deaf;
  if (!rests(heartbeat) && scheduler) {
    if (measure) round_trip_us_ = to_seconds(host_.measure_round_trip(*scheduler)) * 1e6;
    if (heartbeat.round_trip_us == 0) heartbeat.round_trip_us = round_trip_us_;
    channel->send(std::move(heartbeat));
  }
  lock.lock();
}

bool SchedulerLink::is_in_touch(uint32_t place) {
  const cores::Contact& contact = host_.contacts()[place];
  return host_.now() < contact.at.load() + kContactLasts && contact.epoch == epoch_;
}

void SchedulerLink::note_contact(bool holds) {
  cores::Contact& own = host_.contacts()[hello_.place];
  own.epoch = holds ? epoch_ : 0;
  own.at = host_.now();
}

/// Returns whether the heartbeat needn't be sent. That of the first worker gets the others'.
bool SchedulerLink::rests(protocol::WorkerHeartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  if (!hears_machines_ || hello_.place >= host_.contacts().size()) return false;
  if (hello_.place == 0) {
    for (uint32_t place = 0; place < host_.contacts().size(); ++place)
      heartbeat.resting.push_back(static_cast<char>(place > 0 && is_in_touch(place)));
    return false;
  }
  const bool has_news = !heartbeat.attempts.empty() || heartbeat.stuck || heartbeat.falters || heartbeat.is_deaf;
  const bool had_news = std::exchange(had_news_, has_news);
  const bool may_rest =
      scheduler_ && !has_news && !had_news && !is_missed_ && rests_ < protocol::kMostRests && is_in_touch(0);
  note_contact(may_rest);
  if (!may_rest) return false;
  ++rests_;
  silent_periods_ = 0;
  return true;
}

/// Returns when to search again.
Instant SchedulerLink::search(Instant now) {
  Instant next = now + kCallPeriod;
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    Coordinator& coordinator = coordinators_[index];
    if (index == scheduler_) continue;
    if (coordinator.channel) {
      if (now - coordinator.heard > kSilenceTimeout) hang_up(coordinator);
    } else if (now >= coordinator.called + kCallPeriod) {
      call(index, now);
    } else {
      next = std::min(next, coordinator.called + kCallPeriod);
    }
  }
  return next;
}

void SchedulerLink::call(size_t index, Instant now) {
  Coordinator& coordinator = coordinators_[index];
  coordinator.heard = coordinator.called = now;
  coordinator.closing = false;
  coordinator.channel = host_.call(index);
  protocol::Hello hello = hello_;
  hello.claims = handlers_.claims();
  hello.waits_for_name = waits_for_name_;
  coordinator.channel->send(std::move(hello));
}

void SchedulerLink::hang_up(Coordinator& coordinator) {
  if (coordinator.channel && !std::exchange(coordinator.closing, true)) coordinator.channel->close();
}

void SchedulerLink::receive(size_t coordinator, protocol::ToWorker message) {
  const std::lock_guard lock(mutex_);
  if (coordinators_[coordinator].closing) return;
  if (const auto* welcome = std::get_if<protocol::Welcome>(&message)) return on_welcome(coordinator, *welcome);
  if (!scheduler_ && std::holds_alternative<protocol::NameTaken>(message) && !std::exchange(waits_for_name_, true))
    spdlog::warn("another machine has this name, so this one waits until that has gone");
  if (coordinator != scheduler_) return;
  silent_periods_ = 0;
  const auto* heartbeat = std::get_if<protocol::SchedulerHeartbeat>(&message);
  if (heartbeat == nullptr) return handlers_.on_order(std::move(message), coordinators_[coordinator].channel);
  others_stop_ = heartbeat->others_stop;
  is_missed_ = heartbeat->misses_worker;
  hears_machines_ = heartbeat->hears_machines;
  is_flooded_ = heartbeat->is_flooded;
  rests_ = 0;
  if (hears_machines_ && hello_.place == 0) note_contact(!is_missed_);
  if (is_missed_) host_.tick_soon();
}

void SchedulerLink::hear(size_t coordinator) {
  const std::lock_guard lock(mutex_);
  if (coordinator == scheduler_) silent_periods_ = 0;
  coordinators_[coordinator].heard = host_.now();
}

void SchedulerLink::on_welcome(size_t index, const protocol::Welcome& welcome) {
  Coordinator& from = coordinators_[index];
  if (index == scheduler_) return;
  meets_another_build_ = welcome.build != protocol::this_build();
  if (meets_another_build_) {
    if (std::exchange(from.denial_logged, true)) return;
    return spdlog::error("can't join: the scheduler runs Loomsplit {}, and this is {}", welcome.build,
                         protocol::this_build());
  }
  // A deposed scheduler would end what its successor began. Only after a restore is an earlier epoch the true one.
  const bool is_deposed = welcome.epoch < epoch_ && periods_alone_ < kPeriodsUntilOrphaned;
  if (is_deposed || (scheduler_ && welcome.epoch == epoch_)) return hang_up(from);
  if (scheduler_) lose_scheduler("another has been elected");
  spdlog::debug("joined the scheduler of epoch {}", welcome.epoch);
  scheduler_ = index;
  epoch_ = welcome.epoch;
  silent_periods_ = periods_alone_ = 0;
  is_missed_ = waits_for_name_ = hears_machines_ = is_flooded_ = false;
  newly_welcomed_ = true;
  handlers_.on_order(welcome, from.channel);
  host_.tick_soon();
}

void SchedulerLink::closed(size_t coordinator, const Error& why) {
  const std::lock_guard lock(mutex_);
  Coordinator& from = coordinators_[coordinator];
  if (why.kind() == ErrorKind::denied && !std::exchange(from.denial_logged, true)) {
    spdlog::error("a coordinator has other credentials: {}", why.what());
  }
  if (coordinator == scheduler_) lose_scheduler(why.what());
  from.channel = nullptr;
  host_.tick_soon();
}

void SchedulerLink::lose_scheduler(std::string_view why) {
  spdlog::info("lost the scheduler of epoch {}: {}", epoch_, why);
  hang_up(coordinators_[std::exchange(scheduler_, std::nullopt).value()]);
  handlers_.on_lost();
}

}  // namespace loomsplit::worker
