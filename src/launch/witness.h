// Keeps a coordinator's `Standing` on its disk, and exchanges it with the other coordinators.
#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "launch/config.h"
#include "launch/standing.h"
#include "net/rpc.h"

namespace loomsplit::launch {

/// Answers and asks the others from threads of its own, which no slow disk holds up. Its methods
/// are for one thread.
class Witness {
 public:
  /// Throws if the directory belongs to another coordinator or a newer version.
  explicit Witness(const Config& config);

  Standing standing() const;
  /// The others hear of a change only once it is durable.
  void update(const std::function<void(Standing&)>& change);
  /// Makes durable what has been heard.
  void remember() {
    update([](Standing&) {});
  }
  void set_running(bool running);
  void set_failing(bool failing);

  /// Tells all others, and returns the standing of those that answer promptly.
  std::vector<Standing> exchange();

 private:
  struct Peer {
    Peer(const net::Address& address, const net::Credentials& credentials);

    bool is_down(const net::RpcResult& result) const;

    net::RpcClient asked;
    net::RpcClient watched;  ///< Idle after one call, so that the end of the peer's process closes it in good order.
  };

  Standing hear(ByteView message);
  void keep_informed(const std::stop_token& stop);
  void save(const Bytes& text);

  const Config config_;
  const net::Credentials credentials_;
  mutable std::mutex mutex_;
  Standing standing_;
  std::optional<Instant> informed_at_;
  Bytes saved_;
  std::list<Peer> peers_;
  std::optional<net::RpcServer> server_;
  std::jthread asker_;
};

/// For a coordinator that is stopped. The caller holds its directory's lock.
void edit_standing(const Config& config, const std::function<void(Standing&)>& change);

}  // namespace loomsplit::launch
