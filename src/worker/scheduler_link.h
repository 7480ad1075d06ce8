#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "net/channel.h"
#include "protocol/encoding.h"

namespace loomsplit::worker {

/// Keeps a channel to the elected scheduler, and sends heartbeats over it, on a thread of its own.
///
/// It calls all coordinators at once, since any may be paused. It starts as soon as the scheduler misses heartbeats,
/// so that it is with a successor soon after the election, even before it has given up on the old one.
class SchedulerLink {
 public:
  /// None may block.
  struct Handlers {
    /// The first four are called one at a time, in order. A scheduler's first order is its `Welcome`.
    std::function<void(protocol::ToWorker order, const std::shared_ptr<net::Channel>& scheduler)> on_order;
    std::function<void()> on_lost;
    /// There has been no scheduler for `kOrphanTimeout`.
    std::function<void()> on_orphaned;
    std::function<std::vector<protocol::AttemptClaim>()> claims;
    /// Called each `kHeartbeatPeriod`, with or without a scheduler. If it gives no round trip, the scheduler's is used.
    std::function<protocol::WorkerHeartbeat()> heartbeat;
  };

  SchedulerLink(const std::vector<net::Address>& coordinators, net::Credentials credentials, protocol::Hello hello,
                Handlers handlers);
  ~SchedulerLink();

 private:
  struct Coordinator {
    net::Address address;
    std::shared_ptr<net::Channel> channel;  ///< Until it has closed.
    Instant called;
    bool closing = false;
    bool denial_logged = false;
  };

  void serve();
  void beat(std::unique_lock<std::mutex>& lock);
  Instant search(Instant now);
  void call(Coordinator& coordinator, Instant now);
  void hang_up(Coordinator& coordinator);
  void on_message(Coordinator& from, ByteView bytes);
  void on_welcome(Coordinator& from, const protocol::Welcome& welcome);
  void on_close(Coordinator& from, const Error& why);
  void lose_scheduler(std::string_view why);

  const net::Credentials credentials_;
  const protocol::Hello hello_;
  const Handlers handlers_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Coordinator> coordinators_;
  Coordinator* scheduler_ = nullptr;
  uint64_t epoch_ = 0;
  int64_t silent_periods_ = 0;
  int64_t periods_alone_ = 0;
  bool newly_welcomed_ = false;
  double round_trip_us_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace loomsplit::worker
