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
  void note_good(const SiteObject& object, const std::string& version);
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
  };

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
