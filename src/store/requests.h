// What a client asks of a storage node.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "store/blob.h"
#include "store/grace.h"
#include "store/label.h"
#include "store/site/object.h"
#include "store/site/proof.h"
#include "store/strided_range.h"
#include "store/tenure.h"

namespace loomsplit::store {

/// Chunks are filed by the first byte of their digest.
constexpr uint32_t kShards = 256;
/// The most chunks that one request names.
constexpr size_t kBatchChunks = 4096;
constexpr std::string_view kReadOnly = " read-only";
constexpr std::string_view kFull = " full";
constexpr std::string_view kLeaving = " leaving";
constexpr std::string_view kShortOfRoom = " short of room";
/// Moving this much takes longer than a round trip.
constexpr uint64_t kLargeBytes = 256 << 10;

/// Stores the request's payload durably. The reply is the chunk's seal, if the node has the key.
struct PutRequest {
  Digest digest{};
  Grace grace{};
  Claim claim = kNoClaim;
  void serialize(auto& archive) { archive(digest, grace, claim); }
};

/// The reply is those bytes, from a copy that the node has verified as a whole. The payload is the chunk's seal.
struct ReadRequest {
  ChunkRef chunk;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  void serialize(auto& archive) { archive(chunk, offset, bytes); }
};

/// Restarts the grace of the chunks that are held durably. The reply has a byte for each chunk: 1 if it is held.
/// The payload is their seals, and with `Grace::sent` then describes the `Uploader`.
///
/// The node first hashes those that are not in steady use. If time runs out, the rest count as held only without a
/// claim: whoever has one has the bytes too, and puts them again.
struct KeepRequest {
  std::vector<ChunkRef> chunks;
  Grace grace{};
  Claim claim = kNoClaim;
  void serialize(auto& archive) { archive(chunks, grace, claim); }
};

/// Ends the node's last sweep. The reply is the new one's `uint64_t` id.
struct BeginSweepRequest {
  void serialize(auto&) {}
};

/// The reply is a `ChunkListing`.
struct ListRequest {
  uint32_t first_shard = 0;
  void serialize(auto& archive) { archive(first_shard); }
};

struct ChunkListing {
  std::vector<Digest> digests;  ///< Sorted.
  uint32_t next_shard = 0;
  void serialize(auto& archive) { archive(digests, next_shard); }
};

/// Removes the chunks that have had no grace since the sweep began. The reply is their `uint64_t` count.
struct RemoveRequest {
  uint64_t sweep = 0;
  std::vector<Digest> digests;
  void serialize(auto& archive) { archive(sweep, digests); }
};

/// The reply is the absolute path of the node's directory.
struct DirectoryRequest {
  void serialize(auto&) {}
};

/// Gives this grace to all chunks that are here, and to those that are put or kept in the next few minutes. The reply
/// is empty.
struct HoldRequest {
  uint32_t seconds = 0;
  void serialize(auto& archive) { archive(seconds); }
};

/// Tells that the pass which began this sweep has left every chunk that it could find on all its homes. The reply is
/// empty.
struct RepairedRequest {
  uint64_t sweep = 0;
  std::string loss;  ///< Says what needs the chunks that it couldn't find, if there are any.
  void serialize(auto& archive) { archive(sweep, loss); }
};

/// The reply is an `std::optional<std::string>`: the `loss` of the latest such pass, if one has begun and ended since
/// the node started or was asked to want repair.
struct WasRepairedRequest {
  void serialize(auto&) {}
};

/// Makes the node forget earlier passes, and ask for another. The reply is empty.
struct WantRepairRequest {
  void serialize(auto&) {}
};

/// The reply is a mark that changes whenever the node starts or wants repair. While the node is short of room, it
/// ends in `kShortOfRoom`. While its disk is read-only, it has `kReadOnly`, and while no chunk fits, `kFull`.
/// Once it has been told to stop, it has `kLeaving`.
struct PingRequest {
  void serialize(auto&) {}
};

/// Hashes copies in order for about a second, and removes those that are damaged. The reply is an
/// `std::optional<Digest>`: where to go on from, unless that was all. It fails if the site's store is out.
struct ScrubRequest {
  Digest from{};
  void serialize(auto& archive) { archive(from); }
};

/// Removes the chunks that have no other claim or use, and refuses later ones of this claim. The reply is empty.
struct ReleaseRequest {
  Claim claim = kNoClaim;
  void serialize(auto& archive) { archive(claim); }
};

/// As `ReadRequest`, for the ranges end to end.
struct GatherRequest {
  ChunkRef chunk;
  std::vector<StridedRange> ranges;
  void serialize(auto& archive) { archive(chunk, ranges); }
};

/// A put that also asks the node to copy the chunk to another home later. Its reply also says whether it will.
struct PassOnRequest {
  PutRequest put;
  std::string home;
  void serialize(auto& archive) { archive(put, home); }
};

constexpr std::string_view kWillPassOn = "later";
inline bool will_pass_on(ByteView reply) { return reply.size() % sizeof(Seal) == kWillPassOn.size(); }

/// Lets a node that is short of room end graces early. See `SweepGuard::hurry`. The reply is empty.
struct HurryRequest {
  uint64_t sweep = 0;
  std::vector<Claim> attempts;
  void serialize(auto& archive) { archive(sweep, attempts); }
};

/// The reply is a `Standing`.
struct StandingRequest {
  void serialize(auto&) {}
};

struct Standing {
  Disk disk;
  bool serves = false;
  bool has_chunks = false;       ///< Taken for granted of a labelled store that serves.
  bool has_had_a_store = false;  ///< Since the node started. An empty disk is then one that has dropped out.
  bool is_accepted = false;      ///< See `NodeOptions::accept_file`.
  Bytes key;                     ///< As it was last admitted with.
  void serialize(auto& archive) { archive(disk, serves, has_chunks, has_had_a_store, is_accepted, key); }
};

/// Labels the disk, if it is still the one that was judged. The reply is empty.
struct LabelRequest {
  Disk judged;
  Label label;
  void serialize(auto& archive) { archive(judged, label); }
};

/// Lets the node serve the disk that was judged, or else tells it why it may not. The reply is empty.
struct AdmitRequest {
  Disk judged;
  std::string refusal;
  Bytes key;  ///< For seals. With none, workers need none.
  void serialize(auto& archive) { archive(judged, refusal, key); }
};

/// A ping that also gives the scheduler's word to a node that is leaving.
struct LeaveRequest {
  bool is_needed = false;
  void serialize(auto& archive) { archive(is_needed); }
};

/// From a coordinator that stops in order, once the quick checkpoints are stored. The reply is empty.
struct FarewellRequest {
  void serialize(auto&) {}
};

/// For a chunk whose size isn't known. The reply is all its bytes, verified. One that only the claims of checkpoints
/// keep is `not_found`, since a copy without them would outlast its release.
struct ReadWholeRequest {
  Digest digest{};
  void serialize(auto& archive) { archive(digest); }
};

/// Tells the node who holds each place. The reply is its `Tenancy`.
struct TenancyRequest {
  Tenants tenants;
  void serialize(auto& archive) { archive(tenants); }
};

/// Follows the seal in a read. The reply may then be a `SitePass`, which is shorter than what was asked for.
constexpr std::string_view kTakesPass = "(a pass)";

/// Takes its place once every node has said that it has no copy. The node then looks for objects that nobody points to.
constexpr std::string_view kSearchesSite = "(search)";

struct Possession {
  Digest digest{};
  std::optional<Proof> proof;  ///< A coordinator needs none.
  void serialize(auto& archive) { archive(digest, proof); }
};

struct Whereabouts {
  SiteObject object;
  SitePass pass;
  void serialize(auto& archive) { archive(object, pass); }
};

/// See `SiteGuard`. The reply is a `Reservation`. A node says `invalid` if it has no site's store for this.
/// For a bucket, the payload is the `s3::checksum_of` the chunk.
struct ReserveRequest {
  Possession chunk;
  void serialize(auto& archive) { archive(chunk); }
};

struct Reservation {
  uint64_t id = 0;
  Copy copy{};        ///< What the node has so far.
  Whereabouts fresh;  ///< Where to write a new object. Only with a proof.
  void serialize(auto& archive) { archive(id, copy, fresh); }
};

/// The reply is the `Whereabouts` of the object that the node points to, for reading.
struct LocateRequest {
  Possession chunk;
  void serialize(auto& archive) { archive(chunk); }
};

/// As `PutRequest`, with a pointer in the place of the bytes. The node says `invalid` if its site's store works, but
/// doesn't hold that object for certain.
struct PointRequest {
  SiteObject object;
  Grace grace{};
  Claim claim = kNoClaim;
  uint64_t reservation = 0;
  void serialize(auto& archive) { archive(object, grace, claim, reservation); }
};

/// The reply has a `Need` for each.
struct ObjectsRequest {
  uint64_t sweep = 0;
  std::vector<SiteObject> objects;
  void serialize(auto& archive) { archive(sweep, objects); }
};

/// Has a node look at the object that it points to. The reply is a `Verdict::Kind`, which is `unknown` for any other.
struct JudgeRequest {
  SiteObject object;
  Scrutiny scrutiny{};
  void serialize(auto& archive) { archive(object, scrutiny); }
};

/// The reply is the `bool` that `Site::probe` gives.
struct ProbeRequest {
  Nonce name{};
  ProbeStep step{};
  void serialize(auto& archive) { archive(name, step); }
};

/// From a process that has been able to use the site's folder. See `Site::is_exposed`. The reply is empty.
struct VisitRequest {
  std::string account;  ///< See `own_account`.
  void serialize(auto& archive) { archive(account); }
};

/// From a client that can't use the site's store. The reply is empty.
struct ComplaintRequest {
  std::string text;
  void serialize(auto& archive) { archive(text); }
};

/// The reply is a `SiteReport`.
struct SiteTroubleRequest {
  void serialize(auto&) {}
};

/// From one who is about to read all of a chunk, and will pass it on. The payload is its seal, and the reply a
/// `Referral`.
struct ReferralRequest {
  ChunkRef chunk;
  NodeRef reader;
  void serialize(auto& archive) { archive(chunk, reader); }
};

/// The reply is the `uint64_t` bytes that the node can take, and stay well clear of being short of room.
struct RoomRequest {
  void serialize(auto&) {}
};

/// New kinds go last, so that nodes of two releases can serve together.
using Request =
    std::variant<PutRequest, ReadRequest, KeepRequest, BeginSweepRequest, ListRequest, RemoveRequest, DirectoryRequest,
                 RepairedRequest, WasRepairedRequest, HoldRequest, WantRepairRequest, PingRequest, ScrubRequest,
                 ReleaseRequest, GatherRequest, PassOnRequest, HurryRequest, StandingRequest, LabelRequest,
                 AdmitRequest, LeaveRequest, FarewellRequest, ReadWholeRequest, TenancyRequest, ReserveRequest,
                 LocateRequest, PointRequest, ObjectsRequest, ComplaintRequest, SiteTroubleRequest, ReferralRequest,
                 JudgeRequest, VisitRequest, ProbeRequest, RoomRequest>;

template <class... Kinds>
bool is_one_of(const Request& request) {
  return (std::holds_alternative<Kinds>(request) || ...);
}

inline bool is_put(const Request& request) { return is_one_of<PutRequest, PassOnRequest, PointRequest>(request); }

/// Workers may add chunks, and read or keep those whose seals they have. All else is for coordinators.
inline bool is_for_any_member(const Request& request) {
  return is_put(request) || is_one_of<ReadRequest, GatherRequest, KeepRequest, DirectoryRequest, ReserveRequest,
                                      LocateRequest, ComplaintRequest, ReferralRequest, VisitRequest>(request);
}

/// Whether the reply makes its node count, and so bears a stamp. See tenure.h.
bool is_stamped(const Request& request);
/// Whether its client can take that stamp.
bool wants_stamp(const Request& request, ByteView payload);

Bytes encode_request(const Request& request, ByteView payload = {});

/// Takes a request off the front of `message`, which leaves its payload.
Request decode_request(ByteView& message);

}  // namespace loomsplit::store
