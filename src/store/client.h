#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <semaphore>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "net/credentials.h"
#include "store/digest.h"
#include "store/grace.h"
#include "store/strided_range.h"
#include "store/uploader.h"

namespace loomsplit::store {

struct NodeRef {
  std::string name;  ///< Decides which chunks live there, so it must outlast a change of address.
  net::Address address;
  bool is_coordinator = false;  ///< See `copies_among`. It isn't serialized.

  auto operator<=>(const NodeRef&) const = default;
  void serialize(auto& archive) { archive(name, address); }
};

struct ClientOptions {
  /// For one request to one node. It starts again for as long as bytes are moving there.
  Duration timeout = std::chrono::seconds(20);
  Duration hedge_after = std::chrono::milliseconds(50);  ///< When a read also asks the next node.
  /// Of large replies from one node. It holds each until the network has taken it, even if another node was quicker.
  uint64_t max_awaited_bytes = uint64_t{64} << 20;
  /// Of large requests and replies, for all nodes together. Beyond it, each node gets one at a time.
  uint64_t max_bulk_bytes = uint64_t{256} << 20;
  /// A put that takes longer starts its chunks' grace again this often. It must be a small part of the briefest.
  Duration renew_every = std::chrono::seconds(10);
  std::string near;  ///< The node on this machine, if any. It comes first among a chunk's homes.
};

class NodeSet;
struct Referral;
class SiteCopies;

/// Blocking and thread-safe. An idle client has no thread of its own, and connects when first used.
///
/// Any call throws `unavailable` if too few nodes answer. A write throws `refused` if too many disks are full. A read
/// throws `not_found` only if every node has answered that it holds no good copy: the chunk is lost.
class Client {
 public:
  Client(std::vector<NodeRef> nodes, const net::Credentials& credentials, const ClientOptions& options = {});
  ~Client();

  /// Stores up to `kMaxChunkBytes`, and returns once a majority of the chunk's homes hold it durably.
  ChunkRef put_chunk(ByteView bytes, Grace grace = Grace::lasting, Claim claim = kNoClaim);
  /// Cuts the bytes into chunks, and stores several at a time. No bytes make no chunks. However long that takes, all
  /// are there when it returns, with most of their grace to come.
  Blob put(ByteView bytes, Grace grace = Grace::lasting, Claim claim = kNoClaim);
  /// The same for values that are recorded together. `before_chunk` may throw, to give up.
  std::vector<Blob> put_all(std::span<const ByteView> values, Grace grace, Claim claim,
                            const std::function<void()>& before_chunk = {});

  Bytes read_chunk(const ChunkRef& chunk);
  Bytes read(const Blob& blob);
  /// Fills `out` from `offset` on. Only those bytes travel. Throws `invalid` if the blob is too short.
  void read(const Blob& blob, uint64_t offset, std::span<char> out);
  /// Fills only the ranges in `window`, which stands for the chunk from the first range's
  /// offset on.
  void read(const ChunkRef& chunk, std::span<const StridedRange> ranges, std::span<char> window);

  /// For a `Relay`. It names no source if the chunk's first home is slow to answer.
  Referral refer(const ChunkRef& chunk, const NodeRef& reader);

  /// Those of `chunks`, in order, that a majority of their homes don't hold durably, with that size. The others need
  /// no upload: their grace starts again, as if they had just been put.
  std::vector<ChunkRef> missing(std::span<const ChunkRef> chunks, Grace grace = Grace::lasting, Claim claim = kNoClaim,
                                const Uploader& uploader = {});

  /// For coordinators, once nothing refers to the claim's chunks through it. It never fails: what a node that doesn't
  /// answer holds is left to collection.
  void release(Claim claim);

  /// The directories, each on its own machine, of the nodes that answer within `hedge_after` of the first.
  std::vector<std::string> directories();

  const std::vector<NodeRef>& nodes() const;

 private:
  friend class Maintenance;
  /// Gives the ranges end to end. Or else the whole chunk has come from the site's store, into what `whole` gave.
  std::optional<Bytes> fetch(const ChunkRef& chunk, std::span<const StridedRange> ranges,
                             const std::function<std::span<char>()>& whole);

  std::unique_ptr<NodeSet> nodes_;
  std::unique_ptr<SiteCopies> site_;
  std::counting_semaphore<> large_puts_;  ///< Bounds the copies that `put` makes, however many blobs are on their way.
};

}  // namespace loomsplit::store
