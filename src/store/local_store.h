#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>

#include "base/lru_cache.h"
#include "store/chunk_files.h"
#include "store/claims.h"
#include "store/hold.h"
#include "store/site/acquaintance.h"
#include "store/site/guard.h"
#include "store/site/judge.h"
#include "store/sweep_guard.h"

namespace loomsplit::store {

using SharedBytes = std::shared_ptr<const Bytes>;

/// One node's copies. Thread-safe: operations on one chunk take turns, so none sees a file that is not yet durable,
/// and no removal falls between finding a chunk and protecting it.
class LocalStore {
 public:
  explicit LocalStore(const NodeOptions& options);

  void put(const Digest& digest, ByteView bytes, Grace grace, Claim claim = kNoClaim);
  /// Verified. Throws `not_found` if there is no good copy.
  SharedBytes read(const ChunkRef& chunk);
  /// See `ReadWholeRequest`.
  SharedBytes read_unclaimed(const Digest& digest);
  /// See `KeepRequest`. After `check_until` it hashes nothing, but still asks for an upload's object.
  bool keep(const ChunkRef& chunk, Grace grace, Claim claim = kNoClaim, Instant check_until = Instant::max(),
            const Uploader& uploader = {});
  /// See `ReleaseRequest`.
  void release(Claim claim);
  /// See `HoldRequest`.
  void hold(Duration time);

  // For chunks in the site's store. See `SiteGuard`.
  std::pair<uint64_t, Copy> reserve(const Digest& digest);
  SiteObject name_object(const ChunkRef& chunk);
  /// `vouched` is the object's version, if an upload's word for its bytes is to be taken.
  void point(const SiteObject& object, const std::optional<std::string>& vouched, uint64_t reservation, Grace grace,
             Claim claim);
  std::optional<SiteObject> locate(const Digest& digest);
  /// If the node points to another object of that chunk, it looks whether that is there, and throws if it can't tell.
  Need need_of(uint64_t sweep, const SiteObject& listed);
  /// See `JudgeRequest`.
  Verdict judge(const SiteObject& object, Scrutiny scrutiny);

  /// Those that count as copies.
  std::vector<Digest> list(uint32_t shard);
  /// All, so that one which failed to read gets another try.
  std::vector<Digest> list_for_scrubbing(uint32_t shard) const { return files_.list(shard); }
  uint64_t begin_sweep();
  /// See `Claims`.
  void note_repair(uint64_t sweep) { claims_.note_repair(sweep); }
  void want_repair() { claims_.doubt(); }
  bool is_short_of_room() const { return files_.is_short_of_room(); }
  uint64_t spare_room() { return files_.spare_room(); }
  bool is_full() const { return files_.is_full(); }
  bool is_read_only() const { return files_.is_read_only(); }
  void hurry(uint64_t sweep, std::span<const Claim> attempts) {
    guard_.hurry(sweep, {attempts.begin(), attempts.end()});
  }
  bool remove(uint64_t sweep, const Digest& digest);

  /// Verifies the copy on the disk, and a pointer's object. Returns their bytes. Throws if the site's store is out.
  uint64_t scrub(const Digest& digest, Scrutiny scrutiny = Scrutiny::afresh);

 private:
  class Turn;
  using Flaw = ObjectJudge::Flaw;
  struct Checked {
    FileVersion version;
    Instant last_used;
  };

  /// Null if there is no file, or there was a damaged one, which is now removed. Throws if the file can't be read.
  /// A pointer is no copy unless it is to `follow` it.
  SharedBytes load(const Digest& digest, bool follow = true);
  bool has_good_copy(const Digest& digest, bool follow = true);
  /// In the chunk's turn. Writes `file` unless the node has a good copy.
  void take(const Digest& digest, ByteView file, bool has_good_copy, Grace grace, Claim claim);
  std::optional<SiteObject> pointer_of(const Digest& digest) const;
  /// Nothing also if the pointer counts as missing.
  std::optional<SiteObject> sound_pointer_of(const Digest& digest);
  SharedBytes load(const SiteObject& object);
  void write(const Digest& digest, ByteView bytes, uint64_t room_to_leave);
  bool erase(const Digest& digest);
  void set_checked(const Digest& digest, const std::optional<FileVersion>& version);
  bool is_checked(const Digest& digest, const FileVersion& version);
  void protect(const Digest& digest, Grace grace, Claim claim);
  std::vector<Digest> list_all() const;
  void set_unreadable(const Digest& digest, bool unreadable);
  bool is_unreadable(const Digest& digest);
  bool is_unsynced(const Digest& digest);
  bool counts_as_missing(const Digest& digest);

  const NodeOptions options_;
  ChunkFiles files_;
  Hold hold_;
  /// The verified chunks that were read last, so that many readers of one chunk cost one hash.
  LruCache<Digest, Bytes> cache_;
  SweepGuard guard_;
  SiteGuard site_guard_;
  ObjectJudge objects_;
  Acquaintance acquaintance_;
  Claims claims_;

  std::mutex mutex_;
  std::condition_variable turn_ended_;
  absl::flat_hash_set<Digest> in_use_;
  /// Files whose last read failed. They count as missing, so that they are replaced, but the failure may pass.
  absl::flat_hash_set<Digest> unreadable_;
  /// Files that a failed write may have left. They count as missing until another succeeds, however well they read.
  absl::flat_hash_set<Digest> unsynced_;
  /// Files that were good when they were first put or kept, and have been put or kept within each lasting grace since.
  absl::flat_hash_map<Digest, Checked> checked_;
};

}  // namespace loomsplit::store
