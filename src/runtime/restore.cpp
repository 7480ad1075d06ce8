#include "runtime/restore.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "runtime/buffer_pool.h"

namespace loomsplit::runtime {
namespace {

void check_piece(const SavedPiece& piece, size_t rank, int64_t element_bytes) {
  require(piece.box.rank() == rank && piece.box.start.size() == rank, "a checkpoint's piece has the wrong rank");
  validate(Type{DType::boolean, piece.box.size});
  require(std::ranges::all_of(piece.box.start, [](int64_t start) { return start >= 0 && start < INT64_MAX / 2; }) &&
              std::cmp_equal(piece.box.elements() * element_bytes, piece.bytes),
          "a checkpoint's piece doesn't fit its box");
}

}  // namespace

std::vector<BoxCopy> prepare_resume(const plan::WorkerPlan& plan, std::span<const std::vector<SavedPiece>> saved,
                                    Resume& resume) {
  const auto frame = std::ranges::find(plan.frames, plan::frame_of(resume.name.loop), &plan::Frame::id);
  if (frame == plan.frames.end()) return {};
  std::map<uint32_t, std::vector<std::pair<uint32_t, const SavedPiece*>>> by_position;
  for (uint32_t source = 0; source < saved.size(); ++source) {
    for (const SavedPiece& piece : saved[source]) by_position[piece.position].emplace_back(source, &piece);
  }

  std::vector<BoxCopy> copies;
  resume.carried.reserve(frame->carried.size());
  for (const plan::Carried& carried : frame->carried) {
    const Box& box = carried.part.box;
    const uint64_t bytes = frame->slots[carried.param].bytes;
    char* const value = resume.carried.emplace_back(Resume::Value{allocate_aligned(bytes), bytes}).data.get();
    if (carried.part.rows == 0) std::fill_n(value, bytes, '\0');
    if (bytes == 0 || carried.part.rows == 0) continue;
    const uint64_t row_bytes = bytes / carried.part.rows;
    const int64_t element_bytes = static_cast<int64_t>(row_bytes) / box.elements();
    for (uint32_t row = 0; row < carried.part.rows; ++row) {
      const uint32_t position = carried.part.row(row).position;
      uint64_t covered = 0;  // The saved boxes are disjoint.
      for (const auto& [source, piece] : by_position[position]) {
        check_piece(*piece, box.rank(), element_bytes);
        const BoxRuns runs(piece->box, box, element_bytes);
        covered += runs.count() * runs.run_bytes();
        if (runs.count() > 0) copies.push_back({source, piece->offset, runs, value + row * row_bytes});
      }
      if (covered != row_bytes)
        fail(ErrorKind::not_found, "the checkpoint lacks part of value {} of the loop's state", position);
    }
  }
  return copies;
}

}  // namespace loomsplit::runtime
