// Lets machines that need the same input pass it on to each other. A node's `Tracker` says who asks whom.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "net/rpc.h"
#include "store/client.h"

namespace loomsplit::store {

/// Serves the chunks that its process has read, from where they were read to, for as long as they stay there. It asks
/// for their seals, as a node does. Blocking and thread-safe.
class Relay {
 public:
  /// One load's connections.
  class Peers {
    friend class Relay;
    std::mutex mutex_;
    std::map<NodeRef, std::shared_ptr<net::RpcClient>> clients_;
    std::set<std::string> failed_hosts_;
  };

  Relay(Client& store, const std::string& host, const net::Credentials& credentials,
        Duration longest_silence = std::chrono::milliseconds(1500));

  /// Reads the whole chunk to `to`, and verifies it. If the other machine fails, or takes twice the longest silence,
  /// the store is asked: that machine's link may be slow. `check` is called while it waits, and may throw.
  void read(const ChunkRef& chunk, const std::shared_ptr<char>& to, Peers& peers, const std::function<void()>& check);

 private:
  struct Offer {
    std::weak_ptr<char> bytes;
    Seal seal = kNoSeal;
    /// Only a later turn may wait for it, so no readers wait in a circle. It is 0 unless a peer is being asked.
    uint64_t turn = 0;
    bool is_ready = false;
  };

  void offer(const ChunkRef& chunk, const Offer& offer);
  bool read_from_peer(const ChunkRef& chunk, const std::shared_ptr<char>& to, Peers& peers,
                      const std::function<void()>& check);
  /// The reply is empty while the chunk is still on its way here.
  Bytes serve(ByteView request);

  Client& store_;
  const Duration longest_silence_;
  const net::Credentials credentials_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<ChunkRef, Offer> offers_;
  size_t offers_after_pruning_ = 0;
  net::RpcServer server_;
  const NodeRef self_;
};

}  // namespace loomsplit::store
