#pragma once

#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "coordinator/records.h"
#include "state/etcd.h"
#include "store/client.h"

namespace loomsplit::api {

/// Tells the client what to upload before it repeats its request.
class MissingChunks : public Error {
 public:
  explicit MissingChunks(std::vector<store::ChunkRef> missing)
      : Error(ErrorKind::invalid, fmt::format("{} chunks must be uploaded first", missing.size())),
        chunks(std::move(missing)) {}

  std::vector<store::ChunkRef> chunks;
};

/// The chunks that a request names by their hashes.
struct Claim {
  std::set<store::ChunkRef> chunks;
  std::set<store::ChunkRef> booleans;  ///< Those that must hold only 0 and 1.

  void add(const store::Blob& blob) { chunks.insert(blob.chunks.begin(), blob.chunks.end()); }
  void add(const coordinator::StoredArray& array);
};

/// The store as one user sees it. All users share the store's chunks, but each may name only those that they have sent
/// themselves: knowing a hash neither gives the data nor shows that it is there. The proof is a **receipt**, a tiny
/// chunk that holds a secret, the user's name and the hash.
class UserChunks {
 public:
  UserChunks(store::Client& store, state::Etcd& etcd) : store_(store), etcd_(etcd) {}

  /// Returns once the pieces are durable, with their chunks in order.
  store::Blob put(const std::string& user, std::span<const ByteView> pieces);

  /// The chunks that the user hasn't sent, or that are no longer there. The others' grace starts again.
  std::vector<store::ChunkRef> missing(const std::string& user, const Claim& claim);

  /// Starts the grace again of chunks that the caller may use for another reason. Throws `not_found` if one is gone.
  void keep(const std::set<store::ChunkRef>& chunks);

 private:
  Bytes secret();

  store::Client& store_;
  state::Etcd& etcd_;
  std::mutex mutex_;
  Bytes secret_;
};

}  // namespace loomsplit::api
