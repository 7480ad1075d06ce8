#include "partition/traffic/bulk_links.h"

#include "partition/common/hardware.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {

std::map<plan::FrameId, BulkLinks> BulkLinks::find(const Graph& graph, const Participants& participants,
                                                   const Target& target) {
  std::map<plan::FrameId, BulkLinks> found;
  if (target.machine_count() == 1) return found;
  const Hardware hardware(target);
  std::map<std::tuple<plan::FrameId, uint32_t, uint32_t>, int64_t> bytes;
  for (const auto& [value, readers] : participants.remote_readers) {
    const Node& node = graph[value];
    const plan::FrameId frame = frame_of_region(graph, node.region);
    // Sums and broadcasts have yet to get their routes.
    if (frame == plan::kRootFrame || node.type.bytes() <= kSmallBytes || readers.count() > kMostNeighbours) continue;
    for (const Rank reader : ranks_in(readers))
      bytes[{frame, target.machines[node.rank], target.machines[reader]}] += node.type.bytes();
  }
  std::map<std::pair<plan::FrameId, uint32_t>, double> hops;
  for (const auto& [link, count] : bytes) {
    const auto [frame, from, to] = link;
    const Hardware::Passage passage = hardware.furthest(static_cast<double>(count));
    if (from == to || !hardware.is_bulk(count)) continue;
    BulkLinks& links = found[frame];
    links.pairs_.emplace(from, to);
    links.hops_ = std::max(links.hops_, hops[{frame, from}] += passage.at_port / passage.latency);
  }
  return found;
}

}  // namespace loomsplit::partition
