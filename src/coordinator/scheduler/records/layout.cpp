#include "coordinator/scheduler/records/layout.h"

#include <algorithm>
#include <map>

namespace loomsplit::coordinator {
namespace {

void append_links(const plan::WorkerPlan& from, const plan::Frame& frame, std::vector<LinkTraffic>& links) {
  std::map<plan::Rank, uint64_t> sent;
  plan::for_each_send(from, frame, [&](plan::Rank to, uint64_t bytes) { sent[to] += bytes; });
  for (const auto& [to, bytes] : sent) links.push_back({frame.id, from.rank, to, bytes});
}

}  // namespace

RunLayout layout_of(const plan::Plan& plan) {
  RunLayout layout{.operations = std::vector<uint32_t>(plan.workers.size())};
  for (const Region& region : plan.graph.regions) {
    for (const NodeId id : region.nodes) {
      const Node& node = plan.graph[id];
      if (has_kernel(node.op) && node.rank != kUnplaced) ++layout.operations.at(node.rank);
    }
  }
  for (LoopId loop = 0; loop < plan.loops.size(); ++loop) {
    layout.loops.push_back({.name = plan.graph.loops[loop].name,
                            .leader = plan.loops[loop].leader,
                            .participants = static_cast<uint32_t>(plan.loops[loop].participants.size())});
  }
  for (const plan::WorkerPlan& worker : plan.workers) {
    for (const plan::Frame& frame : worker.frames) {
      if (frame.id != plan::kRootFrame) layout.loops.at(plan::loop_of(frame.id)).parent = frame.parent;
      append_links(worker, frame, layout.links);
    }
  }
  if (layout.links.size() > kMaxLinks) {
    layout.links_left_out = layout.links.size() - kMaxLinks;
    std::ranges::stable_sort(layout.links, std::greater(), &LinkTraffic::bytes);
    layout.links.resize(kMaxLinks);
    layout.links.shrink_to_fit();
  }
  return layout;
}

}  // namespace loomsplit::coordinator
