// The part of a worker's host that its `SchedulerLink` uses.
#pragma once

#include <memory>
#include <span>

#include "cores/scoreboard.h"
#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"

namespace loomsplit::worker {

/// A connection to a coordinator. Neither call blocks, and both do nothing once it has closed.
class Channel {
 public:
  virtual ~Channel() = default;
  virtual void send(const protocol::ToScheduler& message) = 0;
  virtual void close() = 0;
};

/// Any thread may call these, and none calls back before it returns.
class LinkHost {
 public:
  virtual ~LinkHost() = default;

  virtual Instant now() = 0;
  /// At most a period from now.
  virtual Instant next_beat() { return now() + protocol::kHeartbeatPeriod; }

  /// What it hears goes to `Worker::receive`. However it ends, `Worker::closed` follows, once.
  virtual std::shared_ptr<Channel> call(size_t coordinator) = 0;
  /// Those of the machine's workers, in memory that they share.
  virtual std::span<cores::Contact> contacts() = 0;
  /// Has `Worker::tick` called before it is due.
  virtual void tick_soon() = 0;
  /// Only inside `Worker::tick`.
  virtual Duration measure_round_trip(size_t coordinator) = 0;
};

}  // namespace loomsplit::worker
