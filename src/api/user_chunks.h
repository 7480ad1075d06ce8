#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "api/recent.h"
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
  size_t urgent = 0;  ///< The request is worth repeating as soon as so many of them have been sent.
};

/// The chunks that a request names by their hashes.
struct NamedChunks {
  std::set<store::ChunkRef> chunks;
  std::set<store::ChunkRef> booleans;  ///< Those that must hold only 0 and 1.
  bool is_final = true;  ///< Otherwise they stay an upload under way, as the request will look for them again.

  void add(const store::Blob& blob) { chunks.insert(blob.chunks.begin(), blob.chunks.end()); }
  void add(const coordinator::StoredArray& array);
};

/// The store as one user sees it. All users share the store's chunks, but each may name only those that they have sent
/// themselves: knowing a hash neither gives the data nor shows that it is there. The proof is a **receipt**, a tiny
/// chunk that holds a secret, the user's account (see `Identity`) and the hash.
///
/// The store isn't asked again about a chunk that it has confirmed for the same user within `trusted_for`, which is
/// within even a hurried grace. It counts from the question, since the grace may have begun long before the answer.
class UserChunks {
 public:
  UserChunks(store::Client& store, state::Etcd& etcd, Duration trusted_for = kRecently)
      : store_(store),
        etcd_(etcd),
        receipts_(kReceiptsTrustedLonger * trusted_for),
        sent_(trusted_for),
        held_(trusted_for) {}

  /// Returns once the pieces are durable, with their chunks in order.
  store::Blob put(const std::string& account, std::span<const ByteView> pieces);

  /// The same for pieces that came inside a submission. They get no receipt.
  void put_enclosed(const std::string& account, const std::map<store::ChunkRef, Bytes>& pieces);

  /// The chunks that the user hasn't sent, or that are no longer there. The others' grace starts again.
  std::vector<store::ChunkRef> missing(const std::string& account, const NamedChunks& claim,
                                       const store::Uploader& uploader = {});

  /// Keeps those that the user has sent for another minute at least, however short of room the store is.
  void hold(const std::string& account, std::span<const store::ChunkRef> chunks);

  /// Starts the grace again of chunks that the caller may use for another reason. Throws `not_found` if one is gone.
  void keep(const std::string& account, const std::set<store::ChunkRef>& chunks);

  /// Stores a note that only this account can get back, by its name, and that nobody can forge or read otherwise.
  store::ChunkRef put_note(const std::string& account, ByteView note);
  /// Throws `not_found` unless it is such a note.
  Bytes read_note(const std::string& account, const store::ChunkRef& chunk);

 private:
  using UsersChunk = std::pair<std::string, store::ChunkRef>;
  /// A receipt's grace is days, and is never hurried.
  static constexpr int kReceiptsTrustedLonger = 150;

  Bytes secret();
  /// For those of the chunks that the user has a receipt for: whether they hold only 0 and 1.
  std::map<store::ChunkRef, bool> read_receipts(const std::string& account, std::span<const store::ChunkRef> chunks);

  store::Client& store_;
  state::Etcd& etcd_;
  std::mutex mutex_;
  Bytes secret_;
  Recent<UsersChunk, bool> receipts_;        ///< Of small chunks.
  Recent<UsersChunk, bool> sent_;            ///< In the store, with a receipt that says this.
  Recent<UsersChunk, std::monostate> held_;  ///< In the store.
};

}  // namespace loomsplit::api
