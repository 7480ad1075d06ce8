#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "store/local_store.h"
#include "store/node_set.h"
#include "store/requests.h"

namespace loomsplit::store {

/// Takes large chunks from one node to their last homes, once the node's links are quiet or some seconds have passed.
/// Nobody waits for those copies, so they needn't share a link with what somebody does wait for. A copy that fails is
/// left to repair. Thread-safe.
class Courier {
 public:
  Courier(LocalStore& store, const NodeOptions& options);

  /// Returns false if it knows no such node, or has too much to do.
  bool accept(const PassOnRequest& request, const ChunkRef& chunk);
  void note_traffic();

 private:
  struct Parcel {
    PutRequest put;
    ChunkRef chunk;
    size_t home;
    Instant latest;
  };

  std::optional<Parcel> next(const std::stop_token& stop);
  void work(const std::stop_token& stop);

  LocalStore& store_;
  NodeSet peers_;
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Parcel> parcels_;
  Instant quiet_from_;
  std::vector<std::jthread> threads_;
};

}  // namespace loomsplit::store
