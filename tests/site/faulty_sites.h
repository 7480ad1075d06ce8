#pragma once

#include <functional>
#include <memory>

#include "store/site/site.h"

namespace loomsplit::store {

/// A site's store whose calls fail whenever `fails` says so.
class FaultySite {
 public:
  using Fails = std::function<bool()>;
  virtual ~FaultySite() = default;

  virtual SiteOptions options() const = 0;
  /// Flips a bit in each object of the chunk.
  virtual void damage(const ChunkRef& chunk) = 0;
  /// The same, and if it can, without changing their versions.
  virtual void rot(const ChunkRef& chunk) { damage(chunk); }
  /// As a power cut may, it spoils all that wasn't confirmed as durable.
  virtual void drop_unsynced() = 0;
  virtual void remove_objects() = 0;
};

/// Only one at a time.
std::unique_ptr<FaultySite> faulty_folder(FaultySite::Fails fails);
/// A call that fails has taken effect, though not durably.
std::unique_ptr<FaultySite> faulty_bucket(FaultySite::Fails fails);
/// A call that fails has a bit of its body flipped on the way there, or is refused if it has no body.
std::unique_ptr<FaultySite> bucket_behind_a_bad_link(FaultySite::Fails fails);

}  // namespace loomsplit::store
