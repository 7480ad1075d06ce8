#include "worker/scheduler_link.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/socket.h"

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;
using protocol::kHeartbeatPeriod;
using protocol::kSilenceTimeout;

constexpr Duration kCallPeriod = 200ms;
/// The count of silent periods reaches 1 between any two heartbeats.
constexpr int64_t kPeriodsUntilSearch = 3;
constexpr int64_t kPeriodsUntilLost = kSilenceTimeout / kHeartbeatPeriod + 1;
constexpr int64_t kPeriodsUntilOrphaned = protocol::kOrphanTimeout / kHeartbeatPeriod;

/// The least time that it takes to open a connection: one round trip, which no busy thread at the other end delays.
double measure_round_trip_us(const net::Address& address) {
  constexpr int kSamples = 3;
  constexpr auto kLongest = 200ms;
  Duration least = kLongest;
  try {
    const net::Endpoint endpoint = net::resolve(address, kLongest);
    for (int sample = 0; sample < kSamples; ++sample) {
      const Instant start = Clock::now();
      const Descriptor socket = net::start_connecting(endpoint);
      pollfd connected{socket.get(), POLLOUT};
      ::poll(&connected, 1, kLongest.count());
      least = std::min(least, Clock::now() - start);
    }
  } catch (const Error&) {
    return 0;
  }
  return to_seconds(least) * 1e6;
}

}  // namespace

SchedulerLink::SchedulerLink(const std::vector<net::Address>& coordinators, net::Credentials credentials,
                             protocol::Hello hello, Handlers handlers)
    : credentials_(std::move(credentials)), hello_(std::move(hello)), handlers_(std::move(handlers)) {
  require(!coordinators.empty(), "a worker needs at least one coordinator");
  for (const net::Address& address : coordinators) coordinators_.push_back({address});
  thread_ = std::thread([this] { serve(); });
}

SchedulerLink::~SchedulerLink() {
  std::vector<std::shared_ptr<net::Channel>> channels;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (const Coordinator& coordinator : coordinators_) channels.push_back(coordinator.channel);
  }
  changed_.notify_all();
  thread_.join();
  for (const auto& channel : channels) {
    if (channel) channel->close_and_wait();
  }
}

void SchedulerLink::serve() {
  std::unique_lock lock(mutex_);
  Instant next_beat = Clock::now();
  while (!stopping_) {
    Instant next_call = Instant::max();
    try {
      if (newly_welcomed_ || Clock::now() >= next_beat) {
        next_beat = Clock::now() + kHeartbeatPeriod;
        beat(lock);
      }
      if (stopping_) return;
      if (scheduler_ == nullptr || silent_periods_ >= kPeriodsUntilSearch) next_call = search(Clock::now());
    } catch (const std::exception& error) {
      if (!lock) lock.lock();
      spdlog::warn("can't reach the scheduler: {}", error.what());
    }
    if (!newly_welcomed_ && !stopping_) changed_.wait_until(lock, std::min(next_beat, next_call));
  }
}

/// Silence is counted in these beats, so time for which this process was paused doesn't count.
void SchedulerLink::beat(std::unique_lock<std::mutex>& lock) {
  const bool measure = std::exchange(newly_welcomed_, false);
  if (scheduler_ != nullptr && ++silent_periods_ >= kPeriodsUntilLost) lose_scheduler("it fell silent");
  if (scheduler_ == nullptr && ++periods_alone_ == kPeriodsUntilOrphaned) handlers_.on_orphaned();
  const Coordinator* scheduler = scheduler_;
  const std::shared_ptr<net::Channel> channel = scheduler != nullptr ? scheduler->channel : nullptr;
  lock.unlock();
  protocol::WorkerHeartbeat heartbeat = handlers_.heartbeat();
  if (channel) {
    if (measure) round_trip_us_ = measure_round_trip_us(scheduler->address);
    if (heartbeat.round_trip_us == 0) heartbeat.round_trip_us = round_trip_us_;
    channel->send(protocol::encode(heartbeat));
  }
  lock.lock();
}

/// Returns when to search again.
Instant SchedulerLink::search(Instant now) {
  Instant next = now + kCallPeriod;
  for (Coordinator& coordinator : coordinators_) {
    if (&coordinator == scheduler_) continue;
    if (coordinator.channel) {
      if (now - coordinator.called > kSilenceTimeout) hang_up(coordinator);
    } else if (now >= coordinator.called + kCallPeriod) {
      call(coordinator, now);
    } else {
      next = std::min(next, coordinator.called + kCallPeriod);
    }
  }
  return next;
}

void SchedulerLink::call(Coordinator& coordinator, Instant now) {
  coordinator.called = now;
  coordinator.closing = false;
  coordinator.channel =
      net::Channel::connect(coordinator.address, credentials_,
                            {.on_message = [this, &coordinator](const Bytes& bytes) { on_message(coordinator, bytes); },
                             .on_close = [this, &coordinator](const Error& why) { on_close(coordinator, why); }});
  protocol::Hello hello = hello_;
  hello.claims = handlers_.claims();
  coordinator.channel->send(protocol::encode(hello));
}

void SchedulerLink::hang_up(Coordinator& coordinator) {
  if (coordinator.channel && !std::exchange(coordinator.closing, true)) coordinator.channel->close();
}

void SchedulerLink::on_message(Coordinator& from, ByteView bytes) {
  protocol::ToWorker message = protocol::decode_to_worker(bytes);
  const std::lock_guard lock(mutex_);
  if (from.closing) return;
  if (const auto* welcome = std::get_if<protocol::Welcome>(&message)) return on_welcome(from, *welcome);
  if (&from != scheduler_) return;
  silent_periods_ = 0;
  if (!std::holds_alternative<protocol::SchedulerHeartbeat>(message))
    handlers_.on_order(std::move(message), from.channel);
}

void SchedulerLink::on_welcome(Coordinator& from, const protocol::Welcome& welcome) {
  if (&from == scheduler_) return;
  if (welcome.build != protocol::this_build()) {
    if (std::exchange(from.denial_logged, true)) return;
    return spdlog::error("can't join: the scheduler runs Loomsplit {}, and this is {}", welcome.build,
                         protocol::this_build());
  }
  if (scheduler_ != nullptr && welcome.epoch <= epoch_) return hang_up(from);
  if (scheduler_ != nullptr) lose_scheduler("another has been elected");
  spdlog::debug("joined the scheduler at {}", net::to_string(from.address));
  scheduler_ = &from;
  epoch_ = welcome.epoch;
  silent_periods_ = periods_alone_ = 0;
  newly_welcomed_ = true;
  handlers_.on_order(welcome, from.channel);
  changed_.notify_all();
}

void SchedulerLink::on_close(Coordinator& from, const Error& why) {
  const std::lock_guard lock(mutex_);
  if (why.kind() == ErrorKind::denied && !std::exchange(from.denial_logged, true)) {
    spdlog::error("the coordinator at {} has other credentials: {}", net::to_string(from.address), why.what());
  }
  if (&from == scheduler_) lose_scheduler(why.what());
  from.channel = nullptr;
  changed_.notify_all();
}

void SchedulerLink::lose_scheduler(std::string_view why) {
  if (!stopping_) spdlog::info("lost the scheduler at {}: {}", net::to_string(scheduler_->address), why);
  hang_up(*std::exchange(scheduler_, nullptr));
  handlers_.on_lost();
}

}  // namespace loomsplit::worker
