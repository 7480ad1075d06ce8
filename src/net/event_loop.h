// The process's one event loop. It starts at first use, and its thread takes no signals.
#pragma once

#include <functional>
#include <memory>

#include "net/socket.h"

namespace loomsplit::net::loop {

using Task = std::function<void()>;

bool is_this_thread();

/// Runs `task` on the loop, later. Tasks run in the order in which they were posted.
void post(Task task);

/// Runs `task` on the loop, and returns when it has. On the loop itself, it runs at once.
void run_and_wait(const Task& task);

/// Runs a task after a delay, unless destroyed first. Use it on the loop only.
class Timer {
 public:
  Timer(Duration delay, Task task);
  ~Timer();

 private:
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

/// Runs a task when a descriptor is ready, unless destroyed first. Use it on the loop only.
class Watch {
 public:
  Watch(int fd, Task on_ready);
  ~Watch();

  /// Asks for one call. Asking again for the same thing before then changes nothing.
  void wait_for(Wait wait);

 private:
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

/// Hands each new connection to a callback on the loop, from construction to destruction.
class AcceptLoop {
 public:
  AcceptLoop(const Address& address, std::function<void(Descriptor)> on_connection);
  ~AcceptLoop();

  const Address& address() const { return listener_.address; }
  int fd() const { return listener_.socket.get(); }

 private:
  void accept_waiting();

  const Listener listener_;
  const std::function<void(Descriptor)> on_connection_;
  std::optional<Watch> watch_;
  std::optional<Timer> retry_;
};

}  // namespace loomsplit::net::loop
