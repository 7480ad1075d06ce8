#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "base/time.h"
#include "store/site/object.h"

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
  /// under way saw its bytes a `moment` ago. Without time for that, it is good only on the word of an upload that is
  /// under way or has just ended: a large one could never end otherwise.
  Verdict judge_for_upload(const SiteObject& object, bool may_hash, Duration moment);
  /// That upload's word lasts for so much longer, for the sake of its request's repeats.
  void end_upload(const SiteObject& object, Duration lasts);
  /// Whether a read that began after that time has found it good.
  bool was_read_after(const SiteObject& object, Instant time) const;

  /// A pointer with a flaw counts as missing. It stays, since its object may be restored.
  enum class Flaw : uint8_t { none, absent, bad, unreadable };
  Flaw flaw_of(const Digest& digest) const { return finding_of(digest).flaw; }
  /// When the pointer is replaced or removed.
  void forget(const Digest& digest);

 private:
  struct Finding {
    Nonce nonce{};
    Flaw flaw = Flaw::none;
    std::optional<size_t> good_version;  ///< Hashed, to save memory.
    Instant read_at = Instant::min();
    Instant sent_at = Instant::min();  ///< When an upload that hasn't ended saw its bytes.
    Instant vouched_until = Instant::min();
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
