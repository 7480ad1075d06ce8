#pragma once

#include <cstdint>
#include <vector>

#include "store/blob.h"

namespace loomsplit::store {

/// The `bytes` of an array from `from` on. They start `skip` bytes into `blob`, which has only the chunks they touch.
struct Excerpt {
  Blob blob;
  uint64_t skip = 0;
  uint64_t from = 0;
  uint64_t bytes = 0;

  static Excerpt whole(const Blob& blob) { return {.blob = blob, .bytes = blob.bytes()}; }
  bool operator==(const Excerpt&) const = default;
  void serialize(auto& archive) { archive(blob, skip, from, bytes); }
};

/// Cuts excerpts from one blob, which must outlive it.
class BlobIndex {
 public:
  explicit BlobIndex(const Blob& blob);

  /// Of an array that starts at `origin` in the blob. Throws `invalid` if the blob is too short.
  Excerpt excerpt(uint64_t from, uint64_t bytes, uint64_t origin = 0) const;

 private:
  const Blob& blob_;
  std::vector<uint64_t> starts_;  ///< Of each chunk, and then the end.
};

}  // namespace loomsplit::store
