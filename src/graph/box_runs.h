#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "graph/box.h"

namespace loomsplit {

/// What two boxes of one array have in common, as equally long runs of bytes that are unbroken in both. Each box is
/// held dense and row-major.
class BoxRuns {
 public:
  BoxRuns(const Box& from, const Box& to, int64_t element_bytes);

  uint64_t count() const { return count_; }
  uint64_t run_bytes() const { return run_bytes_; }
  /// Where a run starts in `from`. Later runs start later.
  uint64_t start_of(uint64_t run) const { return locate(run).from; }
  /// The first run that has a byte at or after `offset` in `from`, or `count()`.
  uint64_t first_after(uint64_t offset) const;

  /// Copies all that lies in `window`, which holds the bytes of `from` from `offset` on.
  void copy(ByteView window, uint64_t offset, char* to) const;

 private:
  struct Offsets {
    uint64_t from = 0;
    uint64_t to = 0;
  };
  struct Axis {
    uint64_t extent = 0;
    Offsets stride;
  };

  Offsets locate(uint64_t run) const;

  absl::InlinedVector<Axis, 3> axes_;  ///< Those that runs don't span, innermost first.
  Offsets origin_;
  uint64_t run_bytes_;
  uint64_t count_ = 1;
};

/// A box that starts with the first element of a larger array, and so isn't one range of its bytes.
struct Cutout {
  Shape outer;
  Shape size;

  BoxRuns runs(DType dtype) const { return {Box::whole(outer), Box::whole(size), size_of(dtype)}; }
  /// From its first byte to its last.
  uint64_t reach(DType dtype) const {
    const BoxRuns all = runs(dtype);
    return all.start_of(all.count() - 1) + all.run_bytes();
  }
  void serialize(auto& archive) { archive(outer, size); }
};

/// The elements of `box`, out of all those of an array.
Bytes cut_box(const Type& type, ByteView array, const Box& box);

}  // namespace loomsplit
