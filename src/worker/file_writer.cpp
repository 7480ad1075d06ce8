#include "worker/file_writer.h"

#include "base/parallel.h"
#include "files/outputs.h"
#include "protocol/build.h"
#include "worker/input_reader.h"

namespace loomsplit::worker {
namespace {

files::BlockChecksums checksums_of(std::span<const files::Range> ranges, uint64_t array_bytes, size_t cores,
                                   const std::atomic<bool>& abandoned) {
  const uint64_t block_bytes = files::block_bytes_for(array_bytes);
  std::vector<files::Range> parts;
  for (auto [offset, rest] : ranges) {
    while (!rest.empty()) {
      parts.push_back({offset, rest.substr(0, block_bytes - offset % block_bytes)});
      offset += parts.back().bytes.size();
      rest.remove_prefix(parts.back().bytes.size());
    }
  }
  std::vector<files::Checksum> sums(parts.size());
  parallel_for(parts.size(), cores, [&](size_t index) {
    stop_if(abandoned);
    sums[index] = files::Checksum::of(parts[index].offset, parts[index].bytes);
  });
  files::BlockChecksums blocks;
  for (size_t index = 0; index < parts.size(); ++index) blocks[parts[index].offset / block_bytes] += sums[index];
  return blocks;
}

}  // namespace

std::map<uint32_t, files::BlockChecksums> write_files(const files::Machine& machine, const files::WorkerFiles& files,
                                                      uint32_t attempt, const plan::WorkerPlan& plan,
                                                      std::span<ByteView> values, const std::atomic<bool>& abandoned) {
  std::map<uint32_t, std::vector<files::Range>> by_array;
  for (size_t index = 0; index < plan.outputs.size(); ++index) {
    const plan::ArrayRange& range = plan.outputs[index];
    if (range.bytes > 0 && files.outputs.contains(range.array))
      by_array[range.array].push_back({range.offset, std::exchange(values[index], {})});
  }
  std::map<uint32_t, files::BlockChecksums> checksums;
  for (auto& [array, ranges] : by_array) {
    std::ranges::sort(ranges, {}, &files::Range::offset);
    files::Output(machine, files.access, files.outputs.at(array), plan.team)
        .write(attempt, protocol::this_build(), ranges, [&] { stop_if(abandoned); });
    checksums[array] = checksums_of(ranges, files.outputs.at(array).type.bytes(), plan.team, abandoned);
  }
  return checksums;
}

}  // namespace loomsplit::worker
