#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "net/rpc.h"
#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"
#include "store/client.h"
#include "worker/copy.h"

namespace loomsplit::worker {

/// The copies of checkpoints in this worker's memory, its own and its partners'. Other workers write and read them
/// over the network. The scheduler is told of each, and alone decides when it goes. Thread-safe.
class Shelf {
 public:
  Shelf(const net::Address& listen, net::Credentials credentials, store::Client& store, InputCache& cache);

  const net::Address& address() const { return server_.address(); }
  /// Tells a new scheduler what is here.
  void report_to(std::shared_ptr<net::Channel> scheduler);

  std::shared_ptr<Copy> allocate(uint64_t bytes) { return std::make_shared<Copy>(cache_, bytes); }
  void add_taken(const protocol::CopyId& id, std::shared_ptr<Copy> copy);
  void drop(const protocol::CopyId& id);
  /// Null unless all of it is here.
  std::shared_ptr<const Copy> find(const protocol::CopyId& id);

  /// Blocks, and doesn't throw.
  protocol::CopySpread spread(const protocol::SpreadCopy& order);
  /// Blocks. Fills `out` from `offset` in the copy on another worker's shelf.
  void fetch(const net::Address& shelf, const protocol::CopyId& id, uint64_t offset, std::span<char> out);

 private:
  struct Entry {
    std::shared_ptr<Copy> copy;
    uint64_t missing_bytes = 0;
  };
  struct Call;

  Bytes serve(ByteView message);
  void accept(const Call& call, ByteView bytes);
  void announce(const protocol::CopyId& id, const Entry& entry, bool just_taken = false);
  void send(const net::Address& shelf, const protocol::CopyId& id, ByteView bytes);
  std::shared_ptr<net::RpcClient> client_for(const net::Address& shelf);

  const net::Credentials credentials_;
  store::Client& store_;
  InputCache& cache_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Entry> entries_;
  std::shared_ptr<net::Channel> scheduler_;
  std::map<net::Address, std::shared_ptr<net::RpcClient>> clients_;
  net::RpcServer server_;  ///< Last, since it calls into the rest.
};

}  // namespace loomsplit::worker
