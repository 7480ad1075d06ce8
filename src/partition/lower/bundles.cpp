#include "partition/lower/bundles.h"

#include <map>

#include "graph/bundles.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// Most exchanges are among the same workers, so each keeps one list for all of those.
class Circles {
 public:
  explicit Circles(std::vector<LoweredWorker>& workers) : workers_(workers) {}

  using Known = std::map<plan::Circle, absl::flat_hash_map<Rank, uint32_t>>;

  Known::value_type& find(const plan::Circle& circle) { return *known_.try_emplace(circle).first; }
  uint32_t number_of(Known::value_type& circle, Rank rank) {
    std::vector<plan::Circle>& own = workers_[rank].plan.circles;
    const auto [entry, added] = circle.second.try_emplace(rank, own.size());
    if (added) own.push_back(circle.first);
    return entry->second;
  }

 private:
  std::vector<LoweredWorker>& workers_;
  Known known_;
};

}  // namespace

void add_bundles(const Graph& graph, std::vector<LoweredWorker>& workers) {
  std::map<NodeId, std::vector<NodeId>> exchanges;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op == Op::receive) exchanges[graph[id].operands[0]].push_back(id);
  });
  Circles circles(workers);
  std::vector<uint32_t> numbers(graph.loops.size() + 1);
  for (const auto& [exchange, received] : exchanges) {
    const Operands& sent = graph[exchange].operands;
    plan::Circle senders, receivers;
    for (const NodeId id : sent) senders.push_back(graph[id].rank);
    for (const NodeId id : received) {
      const size_t part = Receipt::of(graph[id]).part;
      receivers.resize(std::max(receivers.size(), part + 1), kUnplaced);
      receivers[part] = graph[id].rank;
    }
    const plan::FrameId frame = frame_of_region(graph, graph[exchange].region);
    plan::Bundle bundle{.exchange = numbers[frame]++, .is_invited = graph[received[0]].operands.size() > 1};
    const Surveying surveying = Surveying::of(graph[exchange]);
    const auto mark = [&](std::span<const NodeId> values, Circles::Known::value_type& others) {
      if (surveying.role != Surveying::Role::none) {
        const bool was_surveyed = bundle.is_received != (surveying.role == Surveying::Role::back);
        bundle.partnering = {2 * surveying.survey + (was_surveyed ? 1 : 0), surveying.role == Surveying::Role::survey,
                             static_cast<uint32_t>(std::min(senders.size(), receivers.size()))};
      }
      for (bundle.part = 0; const NodeId id : values) {
        LoweredWorker& worker = workers[graph[id].rank];
        bundle.circle = circles.number_of(others, worker.plan.rank);
        if (bundle.is_received) bundle.part = Receipt::of(graph[id]).part;
        worker.frame(frame).slots[worker.slot_of.at(id)].bundle = bundle;
        ++bundle.part;
      }
    };
    mark(sent, circles.find(receivers));
    bundle.is_received = true;
    mark(received, circles.find(senders));
  }
}

}  // namespace loomsplit::partition
