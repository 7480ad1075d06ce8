#include "worker/loader.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "runtime/buffer_pool.h"

namespace loomsplit::worker {
namespace {

constexpr size_t kPlanCacheBytes = 32 << 20;
constexpr uint64_t kMaxInputCacheBytes = 64 << 20;
/// Charged for each entry of a cache, so that tiny ones can't pile up.
constexpr size_t kPlanOverheadBytes = 64 << 10;
constexpr size_t kExtentOverheadBytes = 512;
/// A gap this small is cheaper to read than to skip, and adds little to the planned memory.
constexpr uint64_t kMaxGapBytes = 1024;

/// The chunks that the extent touches. Makes `offset` count from the first of them.
store::Blob narrow(const store::Blob& array, uint64_t& offset, uint64_t bytes) {
  auto chunk = array.chunks.begin();
  for (; chunk != array.chunks.end() && chunk->bytes <= offset; ++chunk) offset -= chunk->bytes;
  store::Blob touched;
  for (uint64_t covered = 0; covered < offset + bytes; covered += chunk++->bytes) {
    require(chunk != array.chunks.end(), "an input is shorter than the plan expects");
    touched.chunks.push_back(*chunk);
  }
  return touched;
}

}  // namespace

std::vector<Extent> merge_ranges(std::span<const plan::ArrayRange> ranges) {
  std::vector<size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return std::pair(ranges[index].array, ranges[index].offset); });
  std::vector<Extent> extents;
  for (const size_t index : order) {
    const plan::ArrayRange& range = ranges[index];
    if (range.bytes == 0) continue;
    if (extents.empty() || extents.back().array != range.array ||
        extents.back().offset + extents.back().bytes + kMaxGapBytes < range.offset) {
      extents.push_back({range.array, range.offset});
    }
    Extent& extent = extents.back();
    extent.bytes = std::max(extent.bytes, range.offset + range.bytes - extent.offset);
    extent.ranges.push_back(index);
  }
  return extents;
}

Loader::Loader(store::Client& store, uint64_t memory_bytes)
    : store_(store), plans_(kPlanCacheBytes), extents_(std::min(kMaxInputCacheBytes, memory_bytes / 32)) {}

std::shared_ptr<const runtime::LinkedPlan> Loader::plan(const protocol::StartAttempt& order) {
  auto linked = plans_.find(order.plan_key);
  if (!linked && !order.plan.empty()) {
    linked = runtime::link(plan::decode_worker_plan(order.plan));
    plans_.insert(order.plan_key, linked, order.plan.size() + kPlanOverheadBytes);
  }
  return linked;
}

Inputs Loader::inputs(const plan::WorkerPlan& plan, std::span<const store::Blob> arrays) {
  const std::vector<Extent> extents = merge_ranges(plan.inputs);
  Inputs inputs{std::vector<ByteView>(plan.inputs.size(), ""), {}};
  std::vector<std::pair<ExtentKey, std::shared_ptr<char[]>>> misses;
  for (const Extent& extent : extents) {
    require(extent.array < arrays.size(), "the plan reads input {}, of {}", extent.array, arrays.size());
    uint64_t offset = extent.offset;
    store::Blob touched = narrow(arrays[extent.array], offset, extent.bytes);
    ExtentKey key(std::move(touched.chunks), offset, extent.bytes);
    std::shared_ptr<const char[]> buffer = extents_.find(key);
    if (!buffer) buffer = misses.emplace_back(std::move(key), runtime::allocate_aligned(extent.bytes)).second;
    for (const size_t index : extent.ranges) {
      const plan::ArrayRange& range = plan.inputs[index];
      inputs.views[index] = {buffer.get() + (range.offset - extent.offset), range.bytes};
    }
    inputs.buffers.push_back(std::move(buffer));
  }
  parallel_for(misses.size(), kStoreCallsAtOnce, [&](size_t index) {
    const auto& [key, buffer] = misses[index];
    const auto& [chunks, offset, bytes] = key;
    store_.read({chunks}, offset, {buffer.get(), bytes});
    extents_.insert(key, buffer, bytes + kExtentOverheadBytes);
  });
  return inputs;
}

runtime::Resume Loader::resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point) {
  runtime::Resume resume{point.name};
  const auto frame = std::ranges::find(plan.frames, plan::frame_of(point.name.loop), &plan::Frame::id);
  if (frame == plan.frames.end()) return resume;
  std::set<uint32_t> missing;
  for (const plan::Carried& carried : frame->carried) missing.insert(carried.piece);

  // The pieces that a worker needs mostly lie side by side in one part, so they are read like an input's ranges.
  std::vector<plan::ArrayRange> ranges;
  std::vector<Bytes*> pieces;
  for (uint32_t part = 0; part < point.parts.size(); ++part) {
    for (const protocol::PieceRange& range : point.parts[part].pieces) {
      if (missing.erase(range.piece) == 0) continue;
      ranges.push_back({.array = part, .offset = range.offset, .bytes = range.bytes});
      pieces.push_back(&resume.pieces[range.piece]);
    }
  }
  if (!missing.empty()) fail(ErrorKind::not_found, "the checkpoint has no piece {}", *missing.begin());
  const std::vector<Extent> extents = merge_ranges(ranges);
  parallel_for(extents.size(), kStoreCallsAtOnce, [&](size_t position) {
    const Extent& extent = extents[position];
    Bytes bytes(extent.bytes, '\0');
    store_.read(point.parts[extent.array].blob, extent.offset, bytes);
    if (extent.ranges.size() == 1) return pieces[extent.ranges[0]]->swap(bytes);
    for (const size_t index : extent.ranges) {
      *pieces[index] = bytes.substr(ranges[index].offset - extent.offset, ranges[index].bytes);
    }
  });
  return resume;
}

}  // namespace loomsplit::worker
