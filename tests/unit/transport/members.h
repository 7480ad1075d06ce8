// Meshes in one process, and a relay that spoils the connection between two of them.
#pragma once

#include <poll.h>

#include <atomic>
#include <thread>

#include "net/socket.h"
#include "transport/handshake.h"
#include "transport/mesh.h"
#include "unit/net/helpers.h"

namespace loomsplit::transport {

/// Rises with each call, and differs between test programs that run at once.
inline uint64_t next_incarnation() {
  static std::atomic<uint64_t> last = static_cast<uint64_t>(getpid()) << 32;
  return ++last;
}

/// A mesh, with a thread that stands for the compute thread.
class Member {
 public:
  explicit Member(MeshOptions options)
      : incarnation_(options.incarnation = options.incarnation != 0 ? options.incarnation
                                           : options.credentials.tls()
                                               ? incarnation_for(options.credentials, options.key = {})
                                               : next_incarnation()),
        mesh(options) {}

  Peer as_peer(Rank rank) const { return {rank, incarnation_, mesh.address(), true}; }

 private:
  uint64_t incarnation_;

 public:
  Mesh mesh;
  std::atomic<bool> in_kernel = false;

 private:
  std::jthread thread_{[this](const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [this] { mesh.wake(); });
    while (!stop.stop_requested()) {
      if (in_kernel) {
        std::this_thread::sleep_for(5ms);
      } else if (!mesh.poll()) {
        mesh.sleep(2 * kPatience);  // So a lost wake-up fails the test.
      }
    }
  }};
};

/// A communicator that collects what it is given.
struct Endpoint final : Receiver {
  Endpoint(Member& member, AttemptKey key, const std::vector<Peer>& peers)
      : communicator(member.mesh.open(key, peers, [this](const PeerFailure& failure) {
          failed = true;
          failures.put(failure);
        })) {
    communicator->start(*this);
    member.mesh.wake();
  }

  void receive(Rank from, ByteView packet) noexcept override { packets.put({from, Bytes(packet)}); }

  Mailbox<std::pair<Rank, Bytes>> packets;
  Mailbox<PeerFailure> failures;
  std::atomic<bool> failed = false;
  std::unique_ptr<Communicator> communicator;
};

/// Passes one connection on to `target`, a few bytes each millisecond.
class Relay {
 public:
  explicit Relay(net::Address target) : target_(std::move(target)) {}

  Peer in_place_of(Peer peer) const { return {peer.rank, peer.incarnation, listener_.address, false}; }
  void cut() { thread_ = {}; }

  std::atomic<size_t> forward_bytes = 64 << 10;
  std::atomic<size_t> backward_bytes = 64 << 10;

 private:
  void serve(const std::stop_token& stop) {
    Descriptor near;
    while (!stop.stop_requested() && !(near = net::accept_from(listener_))) std::this_thread::sleep_for(1ms);
    const Descriptor far = net::start_connecting(net::resolve(target_, kPatience));
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      // In this order, an answer always waits for the next turn.
      pass(far, near, backward_bytes);
      pass(near, far, forward_bytes);
    }
  }

  void pass(const Descriptor& from, const Descriptor& to, size_t limit) {
    const ssize_t waiting = recv(from.get(), buffer_.data(), std::min(limit, buffer_.size()), MSG_PEEK);
    const ssize_t passed = waiting > 0 ? send(to.get(), buffer_.data(), waiting, MSG_NOSIGNAL) : 0;
    if (passed > 0) recv(from.get(), buffer_.data(), passed, 0);
  }

  /// For each fresh one, the thread sanitizer would map and fault in its shadow memory again.
  Bytes buffer_ = Bytes(64 << 10, '\0');
  net::Address target_;
  net::Listener listener_ = net::listen_on({"127.0.0.1", 0});
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};
};

}  // namespace loomsplit::transport
