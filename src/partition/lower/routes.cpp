#include "partition/lower/routes.h"

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// Where every worker has a few readers, as in a stencil, relaying would add hops and save nobody a message.
constexpr size_t kMostDirectReaders = 8;

Tree route(const Node& value, const RankSet& readers, const Target& target) {
  const Rank home = value.rank;
  if (readers.count() > kMostDirectReaders) return span(target, home, readers, value.type.bytes());
  Tree star;
  for (const plan::Rank reader : ranks_in(readers)) star.push_back({home, reader});
  return star;
}

}  // namespace

void add_routes(const Graph& graph, const Participants& participants, const Target& target,
                std::vector<LoweredWorker>& workers) {
  for (const auto& [value, readers] : participants.remote_readers) {
    const plan::FrameId frame = frame_of_region(graph, graph[value].region);
    for (const auto [from, to] : route(graph[value], readers, target)) {
      const plan::SlotId arrival = workers[to].slot_of.at(value);
      workers[to].frame(frame).slots[arrival].sender = from;
      workers[from].frame(frame).slots[workers[from].slot_of.at(value)].sends.push_back({to, arrival});
    }
  }
}

}  // namespace loomsplit::partition
