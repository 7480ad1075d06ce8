#include "worker/loader.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "runtime/buffer_pool.h"
#include "worker/input_reader.h"

namespace loomsplit::worker {
namespace {

constexpr size_t kPlanCacheBytes = 32 << 20;
/// Charged for each cached plan, so that tiny ones can't pile up.
constexpr size_t kPlanOverheadBytes = 64 << 10;
/// A gap this small is cheaper to read than to skip, and adds little to the planned memory.
constexpr uint64_t kMaxGapBytes = 1024;

InputCache::Key key_of(const store::Excerpt& array, const Extent& extent, const plan::ArrayRange& first) {
  require(extent.offset >= array.from && extent.offset + extent.bytes <= array.from + array.bytes,
          "an input is shorter than the plan expects");
  store::Excerpt part = store::BlobIndex(array.blob).excerpt(extent.offset - array.from, extent.bytes, array.skip);
  if (!first.cutout) return {std::move(part.blob.chunks), part.skip, part.bytes, {}};
  std::vector<int64_t> form(first.cutout->outer.begin(), first.cutout->outer.end());
  form.insert(form.end(), first.cutout->size.begin(), first.cutout->size.end());
  form.push_back(size_of(first.dtype));
  return {std::move(part.blob.chunks), part.skip, first.bytes, std::move(form)};
}

/// All together, since cutouts of one array share chunks.
void load_cutouts(const plan::WorkerPlan& plan, const std::map<uint32_t, store::Excerpt>& arrays,
                  std::span<const Extent> extents, InputCache::Lease& lease, InputReader& reader) {
  std::vector<store::Blob> sources;
  std::map<uint32_t, uint32_t> source_of;
  std::vector<runtime::BoxCopy> copies;
  std::map<size_t, runtime::AlignedBytes> buffers;
  for (size_t index = 0; index < extents.size(); ++index) {
    const plan::ArrayRange& range = plan.inputs[extents[index].ranges[0]];
    if (!range.cutout || lease.data(index) != nullptr) continue;
    const store::Excerpt& array = arrays.at(range.array);
    const auto [source, added] = source_of.try_emplace(range.array, sources.size());
    if (added) sources.push_back(array.blob);
    buffers[index] = runtime::allocate_aligned(range.bytes);
    copies.push_back({source->second, array.skip + range.offset - array.from, range.cutout->runs(range.dtype),
                      buffers[index].get()});
  }
  read_boxes(copies, sources, [&](const store::ChunkRef& chunk, uint64_t offset, std::span<char> out) {
    reader.read({&chunk, 1}, offset, out);
  });
  for (auto& [index, buffer] : buffers) lease.fill(index, std::move(buffer));
}

}  // namespace

std::vector<Extent> merge_ranges(std::span<const plan::ArrayRange> ranges) {
  std::vector<size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return std::pair(ranges[index].array, ranges[index].offset); });
  std::vector<Extent> extents;
  for (const size_t index : order) {
    const plan::ArrayRange& range = ranges[index];
    if (range.bytes == 0 || range.cutout) continue;
    if (extents.empty() || extents.back().array != range.array ||
        extents.back().offset + extents.back().bytes + kMaxGapBytes < range.offset) {
      extents.push_back({range.array, range.offset});
    }
    Extent& extent = extents.back();
    extent.bytes = std::max(extent.bytes, range.offset + range.bytes - extent.offset);
    extent.ranges.push_back(index);
  }
  for (const size_t index : order) {
    const plan::ArrayRange& range = ranges[index];
    if (range.cutout) extents.push_back({range.array, range.offset, range.end() - range.offset, {index}});
  }
  return extents;
}

Loader::Loader(store::Client& store, InputCache& cache) : store_(store), cache_(cache), plans_(kPlanCacheBytes) {}

std::shared_ptr<const runtime::LinkedPlan> Loader::plan(const protocol::StartAttempt& order) {
  auto linked = plans_.find(order.plan_key);
  if (linked || (order.plan.empty() && !order.stored_plan)) return linked;
  Bytes fetched(order.stored_plan ? order.stored_plan->bytes : 0, '\0');
  if (order.stored_plan) store_.read(order.stored_plan->blob, order.stored_plan->skip, fetched);
  const Bytes& encoded = order.stored_plan ? fetched : order.plan;
  linked = runtime::link(plan::decode_worker_plan(encoded));
  return plans_.insert(order.plan_key, linked, encoded.size() + kPlanOverheadBytes);
}

Inputs Loader::inputs(const plan::WorkerPlan& plan, const std::map<uint32_t, store::Excerpt>& arrays,
                      const std::atomic<bool>& abandoned) {
  const std::vector<Extent> extents = merge_ranges(plan.inputs);
  std::vector<InputCache::Key> keys;
  for (const Extent& extent : extents) {
    require(arrays.contains(extent.array), "the plan reads input {}, which is missing", extent.array);
    keys.push_back(key_of(arrays.at(extent.array), extent, plan.inputs[extent.ranges[0]]));
  }
  auto lease = std::make_unique<InputCache::Lease>(cache_, plan.memory.total(), std::move(keys));
  InputReader reader(store_, abandoned);
  load_cutouts(plan, arrays, extents, *lease, reader);
  std::vector<size_t> misses;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (lease->data(index) == nullptr) misses.push_back(index);
  }
  parallel_for(misses.size(), kStoreCallsAtOnce, [&](size_t miss) {
    const auto& [chunks, offset, bytes, form] = lease->key(misses[miss]);
    runtime::AlignedBytes buffer = runtime::allocate_aligned(bytes);
    reader.read(chunks, offset, {buffer.get(), bytes});
    lease->fill(misses[miss], std::move(buffer));
  });
  std::vector<ByteView> views(plan.inputs.size(), "");
  for (size_t position = 0; position < extents.size(); ++position) {
    for (const size_t index : extents[position].ranges) {
      const plan::ArrayRange& range = plan.inputs[index];
      views[index] = {lease->data(position) + (range.offset - extents[position].offset), range.bytes};
    }
  }
  return {std::move(views), std::move(lease)};
}

runtime::Resume Loader::resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point) {
  runtime::Resume resume{point.name};
  std::vector<store::Blob> blobs;
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  for (const protocol::SavedPieces& part : point.parts) {
    blobs.push_back(part.blob);
    pieces.push_back(part.pieces);
  }
  read_boxes(
      runtime::prepare_resume(plan, pieces, resume), blobs,
      [&](const store::ChunkRef& chunk, uint64_t offset, std::span<char> out) { store_.read({{chunk}}, offset, out); });
  return resume;
}

}  // namespace loomsplit::worker
