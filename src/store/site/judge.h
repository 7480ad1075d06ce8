#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "base/time.h"
#include "store/site/object.h"
#include "store/uploader.h"

namespace loomsplit::store {

class Site;

/// What one node knows of the objects that it points to. Thread-safe, but calls about one chunk must not overlap.
class ObjectJudge {
 public:
  /// `site` may be null.
  explicit ObjectJudge(Site* site) : site_(site) {}

  Verdict judge(const SiteObject& object, Scrutiny scrutiny);
  /// Returns whether `out` has the chunk's bytes. Throws `unavailable` if it can't tell.
  bool read(const SiteObject& object, std::span<char> out);
  /// On the word of an uploader, who has just written or compared its bytes.
  void note_sent(const SiteObject& object, const std::string& version);
  /// Whether an upload may skip it. Rot leaves no trace in a version, so it is hashed, unless an upload that is still
  /// under way saw its bytes a `moment` ago. A large upload could never end if that were all. So without time to hash,
  /// it is good if its bytes were seen since this upload began. For one that may have sent ahead, that is since the
  /// start of any upload that hadn't ended by then.
  Verdict judge_for_upload(const SiteObject& object, const Uploader& uploader, bool may_hash, Duration moment);
  void end_upload(const SiteObject& object);
  /// No upload's word counts for it any more.
  void forget_uploads(const SiteObject& object);
  /// Whether a read that began after that time has found it good.
  bool was_read_after(const SiteObject& object, Instant time) const;

  /// A pointer with a flaw counts as missing. It stays, since its object may be restored.
  enum class Flaw : uint8_t { none, absent, bad, unreadable };
  Flaw flaw_of(const Digest& digest) const { return finding_of(digest).flaw; }
  /// When the pointer is replaced or removed.
  void forget(const Digest& digest);

 private:
  /// Of the object's bytes, by an upload.
  struct Sighting {
    Instant at = Instant::min();
    Instant upload_ended_at = Instant::min();
    uint64_t request = 0;  ///< The last that it was good for.

    bool counts_for(const Uploader& uploader) const;
  };

  struct Finding {
    Nonce nonce{};
    Flaw flaw = Flaw::none;
    std::optional<size_t> good_version;  ///< Hashed, to save memory.
    Instant read_at = Instant::min();
    Sighting sighting;
  };

  void note_good(const SiteObject& object, const std::string& version);
  void begin_upload(const SiteObject& object);
  Site& site() const;
  bool site_works() const;
  Finding finding_of(const Digest& digest) const;
  Finding finding_of(const SiteObject& object) const;
  void update(const SiteObject& object, const std::function<void(Finding&)>& change);

  Site* const site_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Digest, Finding> findings_;
};

}  // namespace loomsplit::store
