// A checkpoint holds boxes of a loop's state. The attempt that resumes from it may cut that state in another way.
#pragma once

#include <span>
#include <vector>

#include "graph/box_runs.h"
#include "runtime/executor.h"

namespace loomsplit::runtime {

/// A box of one value of a loop's state, and where it lies among the bytes that one worker saved.
struct SavedPiece {
  uint32_t position = 0;
  Box box;
  uint64_t offset = 0;
  uint64_t bytes = 0;

  bool overlaps(const Box& other) const { return box.rank() == other.rank() && !intersection(box, other).empty(); }
  void serialize(auto& archive) { archive(position, box, offset, bytes); }
};

/// Runs to copy out of a box that starts at `offset` in one of several strings of bytes.
struct BoxCopy {
  uint32_t source = 0;
  uint64_t offset = 0;
  BoxRuns runs;
  char* to = nullptr;
};

/// Makes room in `resume` for what the worker carries in that loop, and returns the copies that fill it. `saved` has
/// the pieces of each source. Throws `ErrorKind::not_found` unless they cover all that is carried.
std::vector<BoxCopy> prepare_resume(const plan::WorkerPlan& plan, std::span<const std::vector<SavedPiece>> saved,
                                    Resume& resume);

}  // namespace loomsplit::runtime
