#include "worker/loader.h"

#include <fcntl.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/codec.h"
#include "base/error.h"
#include "base/parallel.h"
#include "files/inputs.h"
#include "runtime/buffer_pool.h"
#include "tape/far_arrays.h"
#include "worker/input_reader.h"

namespace loomsplit::worker {
namespace {

/// The most that a plan grows when it is decoded and linked.
constexpr size_t kLinkedGrowth = 6;
/// Charged for each cached plan, so that tiny ones can't pile up.
constexpr size_t kPlanOverheadBytes = 64 << 10;
constexpr size_t kChunksAtOnce = 16;
/// A gap this small is cheaper to read than to skip, and adds little to the planned memory.
constexpr uint64_t kMaxGapBytes = 1024;

std::vector<int64_t> form_of(const plan::ArrayRange& range) {
  if (!range.cutout) return {};
  std::vector<int64_t> form(range.cutout->outer.begin(), range.cutout->outer.end());
  form.insert(form.end(), range.cutout->size.begin(), range.cutout->size.end());
  form.push_back(size_of(range.dtype));
  return form;
}

uint64_t kept_bytes(const Extent& extent, const plan::ArrayRange& first) {
  return first.cutout ? first.bytes : extent.bytes;
}

/// Only runs of one pinning share stretches: it takes a second read to show that the file was at rest during the first.
InputCache::Key key_of(const files::Manifest& file, const Extent& extent, const plan::ArrayRange& first) {
  const Bytes pinned = codec::encode(file.excerpt(extent.offset, extent.offset + extent.bytes));
  return {{{store::digest_of(pinned), /*like no stored chunk*/ 0}},
          extent.offset,
          kept_bytes(extent, first),
          form_of(first)};
}

InputCache::Key key_of(const store::Excerpt& array, const Extent& extent, const plan::ArrayRange& first) {
  require(extent.offset >= array.from && extent.offset + extent.bytes <= array.from + array.bytes,
          "an input is shorter than the plan expects");
  store::Excerpt part = store::BlobIndex(array.blob).excerpt(extent.offset - array.from, extent.bytes, array.skip);
  return {std::move(part.blob.chunks), part.skip, kept_bytes(extent, first), form_of(first)};
}

void load_files(const plan::WorkerPlan& plan, const files::Machine& machine, const files::WorkerFiles& files,
                std::span<const Extent> extents, InputCache::Lease& lease, const std::atomic<bool>& abandoned) {
  for (const auto& [array, manifest] : files.inputs) {
    std::vector<files::Piece> pieces;
    std::map<size_t, runtime::AlignedBytes> buffers;
    for (size_t index = 0; index < extents.size(); ++index) {
      const Extent& extent = extents[index];
      if (extent.array != array || lease.data(index) != nullptr) continue;
      const plan::ArrayRange& first = plan.inputs[extent.ranges[0]];
      char* const to = (buffers[index] = runtime::allocate_aligned(kept_bytes(extent, first))).get();
      pieces.push_back(first.cutout ? files::Piece{first.offset, first.cutout->runs(first.dtype), to}
                                    : files::Piece::range(extent.offset, {to, extent.bytes}));
    }
    if (pieces.empty()) continue;
    files::Reader reader(machine, files.access, manifest, [&] { stop_if(abandoned); });
    files::load(reader, manifest, pieces, plan.team);
    for (auto& [index, buffer] : buffers) lease.fill(index, std::move(buffer));
  }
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
  read_boxes(copies, sources, std::bind_front(&InputReader::read, &reader));
  for (auto& [index, buffer] : buffers) lease.fill(index, std::move(buffer));
}

/// All that the lease still lacks. Siblings that need the same arrays come to each chunk at about the same time.
void load_stretches(size_t count, InputCache::Lease& lease, InputReader& reader,
                    const std::shared_ptr<const Descriptor>& shared_chunks) {
  struct Part {
    store::ChunkRef chunk;
    store::StridedRange range;
    std::shared_ptr<char> to;
    bool may_map;
  };
  std::vector<Part> parts;
  std::map<size_t, std::shared_ptr<char[]>> buffers;
  for (size_t index = 0; index < count; ++index) {
    if (lease.data(index) != nullptr) continue;
    const auto& [chunks, offset, bytes, form] = lease.key(index);
    const bool may_map = *shared_chunks && bytes >= store::kMaxChunkBytes;
    buffers[index] = may_map ? SharedChunks::make_buffer(shared_chunks, bytes) : runtime::allocate_aligned(bytes);
    char* const buffer = buffers[index].get();
    for (uint64_t done = 0, skip = offset; const store::ChunkRef& chunk : chunks) {
      const auto size = static_cast<uint32_t>(std::min(bytes - done, chunk.bytes - skip));
      if (size > 0)
        parts.push_back(
            {chunk, {static_cast<uint32_t>(std::exchange(skip, 0)), size}, {buffers[index], buffer + done}, may_map});
      done += size;
    }
  }
  parallel_for(parts.size(), kChunksAtOnce, [&](size_t index) {
    const auto& [chunk, range, to, may_map] = parts[index];
    reader.read_to_keep(chunk, range, to, may_map);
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

Loader::Loader(store::Client& store, InputCache& cache, const Descriptor& shared_chunks, files::Machine machine,
               store::Relay* relay)
    : store_(store),
      relay_(relay),
      cache_(cache),
      machine_(std::move(machine)),
      shared_chunks_(std::make_shared<Descriptor>(fcntl(shared_chunks.get(), F_DUPFD_CLOEXEC, 0))) {
  SharedChunks::tidy(shared_chunks);  // This worker's last process may have left chunks there.
}

std::shared_ptr<const runtime::LinkedPlan> Loader::plan(const protocol::StartAttempt& order) {
  const store::Digest key = protocol::key_of_linked(order.plan_key, order.team);
  auto linked = cache_.plans().find(key);
  if (linked || (order.plan.empty() && !order.stored_plan)) return linked;
  Bytes fetched(order.stored_plan ? order.stored_plan->bytes : 0, '\0');
  if (order.stored_plan) store_.read(order.stored_plan->blob, order.stored_plan->skip, fetched);
  const Bytes& encoded = order.stored_plan ? fetched : order.plan;
  const tape::Engine engine{.cache_bytes = tape::cache_bytes_here(order.team, order.local_count),
                            .team = teams_.of(order.team)};
  linked = runtime::link(plan::decode_worker_plan(encoded), engine);
  return cache_.plans().insert(key, linked, kLinkedGrowth * encoded.size() + kPlanOverheadBytes);
}

LoadedInputs Loader::inputs(const plan::WorkerPlan& plan, const std::map<uint32_t, store::Excerpt>& arrays,
                            const std::atomic<bool>& abandoned, const files::WorkerFiles& files,
                            const std::function<void()>& has_room) {
  const std::vector<Extent> extents = merge_ranges(plan.inputs);
  std::vector<InputCache::Key> keys;
  for (const Extent& extent : extents) {
    const auto file = files.inputs.find(extent.array);
    const bool is_file = file != files.inputs.end();
    require(is_file || arrays.contains(extent.array), "the plan reads input {}, which is missing", extent.array);
    const plan::ArrayRange& first = plan.inputs[extent.ranges[0]];
    keys.push_back(is_file ? key_of(file->second, extent, first) : key_of(arrays.at(extent.array), extent, first));
  }
  auto lease = std::make_unique<InputCache::Lease>(cache_, plan.memory.total(), std::move(keys), plan.team);
  if (has_room) has_room();
  InputReader reader(store_, *shared_chunks_, abandoned, relay_);
  load_files(plan, machine_, files, extents, *lease, abandoned);
  load_cutouts(plan, arrays, extents, *lease, reader);
  load_stretches(extents.size(), *lease, reader, shared_chunks_);
  std::vector<ByteView> views(plan.inputs.size(), "");
  for (size_t position = 0; position < extents.size(); ++position) {
    for (const size_t index : extents[position].ranges) {
      const plan::ArrayRange& range = plan.inputs[index];
      views[index] = {lease->data(position) + (range.offset - extents[position].offset), range.bytes};
    }
  }
  return {std::move(views), std::move(lease)};
}

runtime::Resume Loader::resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                               const std::atomic<bool>& abandoned) {
  runtime::Resume resume{point.name};
  std::vector<store::Blob> blobs;
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  for (const protocol::SavedPieces& part : point.parts) {
    blobs.push_back(part.blob);
    pieces.push_back(part.pieces);
  }
  InputReader reader(store_, *shared_chunks_, abandoned);
  read_boxes(runtime::prepare_resume(plan, pieces, resume), blobs, std::bind_front(&InputReader::read, &reader));
  return resume;
}

}  // namespace loomsplit::worker
