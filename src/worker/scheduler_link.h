#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "worker/link_host.h"

namespace loomsplit::worker {

/// Keeps a channel to the elected scheduler, and sends heartbeats over it. Thread-safe.
///
/// It calls all coordinators at once, since any may be paused. It starts as soon as either side misses heartbeats,
/// so that it is with a successor soon after the election, even before it has given up on the old one.
///
/// In a large cluster, a worker with nothing to say rests: it notes its heartbeat in the machine's memory, and the
/// first worker passes that on, and notes the scheduler's in turn. Without those notes it uses its own channel again.
class SchedulerLink {
 public:
  /// None may block.
  struct Handlers {
    /// The first four are called one at a time, in order. A scheduler's first order is its `Welcome`.
    std::function<void(protocol::ToWorker order, const std::shared_ptr<Channel>& scheduler)> on_order;
    std::function<void()> on_lost;
    /// There has been no scheduler for `kOrphanTimeout`.
    std::function<void()> on_orphaned;
    std::function<std::vector<protocol::AttemptClaim>()> claims;
    /// Called each `kHeartbeatPeriod`, with or without a scheduler. If it gives no round trip, the scheduler's is used.
    std::function<protocol::WorkerHeartbeat()> heartbeat;
  };

  SchedulerLink(LinkHost& host, size_t coordinators, protocol::Hello hello, Handlers handlers)
      : host_(host), hello_(std::move(hello)), handlers_(std::move(handlers)), coordinators_(coordinators) {}

  /// Returns when it is next due.
  Instant tick();
  /// Null if there is none.
  std::shared_ptr<Channel> scheduler();
  /// Since it last had a scheduler.
  Duration time_alone();
  /// See `SchedulerHeartbeat::others_stop`.
  bool has_heard_of_a_stop();
  /// The last scheduler that answered can't be joined.
  bool meets_another_build();
  void receive(size_t coordinator, protocol::ToWorker message);
  /// A part of a message has come, or word that an answer will.
  void hear(size_t coordinator);
  void closed(size_t coordinator, const Error& why);

 private:
  struct Coordinator {
    std::shared_ptr<Channel> channel;  ///< Until it has closed.
    Instant called = Instant::min();
    Instant heard = Instant::min();  ///< Since then, or else the same.
    bool closing = false;
    bool denial_logged = false;
  };

  void beat(std::unique_lock<std::mutex>& lock);
  bool is_in_touch(uint32_t place);
  void note_contact(bool holds);
  bool rests(protocol::WorkerHeartbeat& heartbeat);
  Instant search(Instant now);
  void call(size_t index, Instant now);
  static void hang_up(Coordinator& coordinator);
  void on_welcome(size_t index, const protocol::Welcome& welcome);
  void lose_scheduler(std::string_view why);

  LinkHost& host_;
  const protocol::Hello hello_;
  const Handlers handlers_;

  std::mutex mutex_;
  std::vector<Coordinator> coordinators_;
  std::optional<size_t> scheduler_;
  uint64_t epoch_ = 0;
  Instant next_beat_;
  int64_t silent_periods_ = 0;
  int64_t periods_alone_ = 0;
  bool is_missed_ = false;    ///< By the scheduler, as of its last heartbeat.
  bool others_stop_ = false;  ///< So are this and the next two.
  bool is_flooded_ = false;
  bool hears_machines_ = false;
  int64_t rests_ = 0;      ///< Since it heard the scheduler itself.
  bool had_news_ = false;  ///< In its last heartbeat, which the next one has to take back.
  bool waits_for_name_ = false;
  bool meets_another_build_ = false;
  bool newly_welcomed_ = false;
  double round_trip_us_ = 0;
};

}  // namespace loomsplit::worker
