#pragma once

#include <atomic>
#include <list>

#include "net/socket.h"
#include "unit/net/helpers.h"

namespace loomsplit::net {

/// Passes connections on to `target`. Each moves a limited number of bytes each millisecond, however busy the machine.
class Tunnel {
 public:
  explicit Tunnel(Address target) : target_(std::move(target)) {}

  const Address& address() const { return listener_.address; }

  std::atomic<size_t> forward_bytes = 64 << 10;
  std::atomic<size_t> backward_bytes = 64 << 10;
  /// It takes all that is sent at once, as one with large buffers does.
  std::atomic<bool> swallows = false;
  /// So many of the first connections stand still, or are closed.
  std::atomic<size_t> stalled = 0, closed = 0;
  std::atomic<size_t> accepted = 0, taken_bytes = 0;

 private:
  struct Pair {
    size_t number;
    Descriptor near, far;
    Bytes forward, backward;
  };

  void serve(const std::stop_token& stop) {
    Instant served_until = Clock::now();
    for (std::list<Pair> pairs; !stop.stop_requested();) {
      std::this_thread::sleep_for(1ms);
      const auto milliseconds = (Clock::now() - served_until) / 1ms;
      served_until += milliseconds * 1ms;
      if (Descriptor near = accept_from(listener_))
        pairs.push_back({accepted++, std::move(near), start_connecting(resolve(target_, kPatience))});
      pairs.remove_if([&](Pair& pair) {
        if (pair.number < closed) return true;
        if (pair.number < stalled) return false;
        return !pass(pair.near, pair.forward, pair.far, forward_bytes * milliseconds) ||
               !pass(pair.far, pair.backward, pair.near, backward_bytes * milliseconds);
      });
    }
  }

  /// Returns false once the stream has ended.
  bool pass(const Descriptor& from, Bytes& held, const Descriptor& to, size_t limit) {
    if (swallows || held.empty()) {
      const ssize_t count =
          recv(from.get(), buffer_.data(), swallows ? buffer_.size() : std::clamp<size_t>(limit, 1, buffer_.size()), 0);
      if (count == 0 && held.empty()) return false;
      taken_bytes += std::max<ssize_t>(count, 0);
      held.append(buffer_, 0, std::max<ssize_t>(count, 0));
    }
    held.erase(0, std::max<ssize_t>(send(to.get(), held.data(), std::min(limit, held.size()), MSG_NOSIGNAL), 0));
    return true;
  }

  Bytes buffer_ = Bytes(1 << 20, '\0');
  Address target_;
  Listener listener_ = listen_on({"127.0.0.1", 0});
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};
};

}  // namespace loomsplit::net
