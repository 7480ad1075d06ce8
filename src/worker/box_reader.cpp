#include "worker/box_reader.h"

#include <algorithm>
#include <map>
#include <memory>

#include "base/error.h"
#include "base/parallel.h"

namespace loomsplit::worker {
namespace {

using runtime::BoxCopy;

/// A gap this short takes less time to read than another call does.
constexpr uint64_t kGapForACall = 64 << 10;
/// Or than it takes to name another range in the same call.
constexpr uint64_t kGapForARange = 16;

/// Of a source's bytes.
struct Stretch {
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// A chunk, and the copies that may have runs in it.
struct Visit {
  uint32_t source = 0;
  store::ChunkRef chunk;
  Stretch whole;
  std::vector<const BoxCopy*> copies;
};

/// `next` must not begin before the last of `stretches` does.
void extend(std::vector<Stretch>& stretches, Stretch next, uint64_t gap) {
  if (stretches.empty() || stretches.back().end + gap < next.begin) stretches.push_back(next);
  stretches.back().end = std::max(stretches.back().end, next.end);
}

std::vector<Stretch> wanted_by(const BoxCopy& copy, Stretch within, uint64_t gap) {
  std::vector<Stretch> stretches;
  const BoxRuns& runs = copy.runs;
  for (uint64_t run = runs.first_after(within.begin - std::min(within.begin, copy.offset)); run < runs.count(); ++run) {
    const uint64_t begin = copy.offset + runs.start_of(run);
    if (begin >= within.end) break;
    extend(stretches, {std::max(begin, within.begin), std::min(begin + runs.run_bytes(), within.end)}, gap);
  }
  return stretches;
}

std::vector<Stretch> wanted_in(const Visit& visit, uint64_t gap) {
  std::vector<Stretch> each;
  for (const BoxCopy* copy : visit.copies)
    std::ranges::copy(wanted_by(*copy, visit.whole, gap), std::back_inserter(each));
  std::ranges::sort(each, {}, &Stretch::begin);
  std::vector<Stretch> joined;
  for (const Stretch stretch : each) extend(joined, stretch, gap);
  return joined;
}

std::vector<Visit> list_visits(std::span<const BoxCopy> copies, std::span<const store::Blob> sources) {
  std::map<std::pair<uint32_t, uint64_t>, Visit> by_chunk;
  for (const BoxCopy& copy : copies) {
    if (copy.runs.count() == 0) continue;
    const uint64_t begin = copy.offset + copy.runs.start_of(0);
    const uint64_t end = copy.offset + copy.runs.start_of(copy.runs.count() - 1) + copy.runs.run_bytes();
    Stretch whole;
    for (const store::ChunkRef& chunk : sources[copy.source].chunks) {
      whole = {whole.end, whole.end + chunk.bytes};
      if (whole.end <= begin || whole.begin >= end || chunk.bytes == 0) continue;
      by_chunk.try_emplace({copy.source, whole.begin}, Visit{copy.source, chunk, whole})
          .first->second.copies.push_back(&copy);
    }
    require(begin < end && end <= whole.end, "a stored array is shorter than the plan expects");
  }
  std::vector<Visit> visits;
  visits.reserve(by_chunk.size());
  for (auto& [place, visit] : by_chunk) visits.push_back(std::move(visit));
  return visits;
}

/// Has `fill` put the wanted bytes of `stretch` in their places in a window, and copies them from there.
void copy_through(const Visit& visit, Stretch stretch, const auto& fill) {
  const auto [begin, end] = stretch;
  const auto window = std::make_unique_for_overwrite<char[]>(end - begin);
  fill(std::span(window.get(), end - begin));
  for (const BoxCopy* copy : visit.copies) {
    if (copy->offset >= end) continue;
    const uint64_t from = std::max(begin, copy->offset);
    copy->runs.copy({window.get() + (from - begin), end - from}, from - copy->offset, copy->to);
  }
}

std::vector<store::StridedRange> ranges_of(const Visit& visit) {
  std::vector<store::StridedRange> ranges;
  for (const auto [begin, end] : wanted_in(visit, kGapForARange))
    store::append_range(ranges, begin - visit.whole.begin, end - begin);
  // Only a whole chunk can be taken from a file or a sibling on this machine.
  if (store::bytes_in(ranges) > visit.chunk.bytes / 10 * 9) return {{0, static_cast<uint32_t>(visit.chunk.bytes)}};
  return ranges;
}

}  // namespace

void read_boxes(std::span<const BoxCopy> copies, std::span<const store::Blob> sources, const ChunkReader& read) {
  const std::vector<Visit> visits = list_visits(copies, sources);
  parallel_for(visits.size(), kStoreCallsAtOnce, [&](size_t index) {
    const Visit& visit = visits[index];
    const std::vector<store::StridedRange> ranges = ranges_of(visit);
    if (ranges.empty()) return;
    copy_through(visit, {visit.whole.begin + ranges.front().offset, visit.whole.begin + ranges.back().end()},
                 [&](std::span<char> window) { read(visit.chunk, ranges, window); });
  });
}

void read_boxes(std::span<const BoxCopy> copies, std::span<const uint64_t> sizes, size_t calls,
                const SourceReader& read) {
  std::vector<store::Blob> sources(sizes.size());
  for (size_t source = 0; source < sizes.size(); ++source) {
    for (uint64_t offset = 0; offset < sizes[source]; offset += store::kMaxChunkBytes) {
      sources[source].chunks.push_back({.bytes = std::min(store::kMaxChunkBytes, sizes[source] - offset)});
    }
  }
  const std::vector<Visit> visits = list_visits(copies, sources);
  parallel_for(visits.size(), calls, [&](size_t index) {
    const Visit& visit = visits[index];
    for (const Stretch stretch : wanted_in(visit, kGapForACall)) {
      copy_through(visit, stretch, [&](std::span<char> window) { read(visit.source, stretch.begin, window); });
    }
  });
}

}  // namespace loomsplit::worker
