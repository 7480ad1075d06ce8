#include "partition/lower/control.h"

#include <algorithm>
#include <map>
#include <set>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

using plan::Rank;

/// Riding on data, control moves one edge an iteration. So a chain of edges must be short beside the window.
constexpr uint32_t kWindowAChainEdge = 10;
constexpr uint32_t kLongestChain = 3;

/// For each worker, those that it has an edge to.
using Edges = std::vector<RankSet>;

Edges reversed(const Edges& edges) {
  Edges result(edges.size());
  for (size_t from = 0; from < edges.size(); ++from) {
    for (const Rank to : ranks_in(edges[from])) result[to].set(from);
  }
  return result;
}

/// The sends that a frame makes in every iteration.
Edges steady_sends(plan::FrameId frame, const RankSet& members, std::vector<LoweredWorker>& workers) {
  Edges edges(workers.size());
  for (const Rank rank : ranks_in(members)) {
    for (const plan::Slot& slot : workers[rank].frame(frame).slots) {
      if (slot.scope > plan::kBodyScope) continue;
      for (const plan::Send& send : slot.sends) edges[rank].set(send.peer);
    }
  }
  return edges;
}

/// Reaches out from `hub` to the nearest of `free`.
Tree chains_from(Rank hub, const Edges& edges, RankSet free, uint32_t length) {
  Tree tree;
  free.reset(hub);
  for (std::vector<Rank> rim{hub}; length > 0; --length) {
    for (const Rank from : std::exchange(rim, {})) {
      for (const Rank to : ranks_in(edges[from] & free)) {
        free.reset(to);
        tree.push_back({from, to});
        rim.push_back(to);
      }
    }
  }
  return tree;
}

/// Covers the members with short chains of `edges` around a few hubs. Only the links among hubs need messages.
Tree hubs_and_chains(const Target& target, Rank leader, RankSet free, const Edges& edges, uint32_t length) {
  const Edges back = reversed(edges);
  RankSet hubs;
  Tree chains;
  for (Rank hub = leader;;) {
    hubs.set(hub);
    free.reset(hub);
    for (const Hop hop : chains_from(hub, edges, free, length)) {
      free.reset(hop.to);
      chains.push_back(hop);
    }
    if (free.none()) break;
    hub = ranks_in(free).front();
    const auto reach = [&](Rank candidate) { return chains_from(candidate, edges, free, length).size(); };
    for (const Hop hop : chains_from(hub, back, free, length)) {
      if (reach(hop.to) > reach(hub)) hub = hop.to;
    }
  }
  Tree tree = span(target, leader, hubs, 0);
  tree.insert(tree.end(), chains.begin(), chains.end());
  return tree;
}

/// The sizes of what a frame sends and receives. Large values take narrower trees than control would by itself.
std::set<uint64_t> message_sizes(const plan::Frame& frame) {
  std::set<uint64_t> sizes{0};
  for (const plan::Slot& slot : frame.slots) {
    if (slot.sender || !slot.sends.empty()) sizes.insert(slot.bytes);
  }
  return sizes;
}

/// The tree of the loop's own sums and broadcasts, unless it has none and there is time to go by way of its data.
Tree control_tree(const Target& target, Rank leader, const RankSet& members, const Edges& edges,
                  const std::set<uint64_t>& sizes, uint32_t chain) {
  const auto with_data = [&](const Tree& tree) {
    return std::ranges::count_if(tree, [&](Hop hop) { return edges[hop.from][hop.to]; });
  };
  std::vector<Tree> trees;
  trees.reserve(sizes.size());
  for (const uint64_t bytes : sizes) trees.push_back(span(target, leader, members, static_cast<int64_t>(bytes)));
  const Tree& best = *std::ranges::max_element(trees, {}, with_data);
  if (2 * with_data(best) >= std::ssize(best)) return best;
  return chain == 0 ? trees.front() : hubs_and_chains(target, leader, members, edges, chain);
}

plan::ControlLink link_to(const plan::Frame& frame, Rank peer) {
  for (plan::TaskId id = 0; id < frame.tasks.size(); ++id) {
    if (frame.tasks[id].scope != plan::kBodyScope) continue;
    for (const plan::SlotId output : frame.tasks[id].outputs) {
      if (std::ranges::count(frame.slots[output].sends, peer, &plan::Send::peer) > 0) return {peer, id};
    }
  }
  return {peer};
}

}  // namespace

void add_control(const Graph& graph, const Participants& participants, const Blocks& blocks, const Target& target,
                 std::vector<LoweredWorker>& workers) {
  // An outer loop's `go` starts its inner loop, so the two decisions can share a packet if they share a tree.
  std::map<plan::FrameId, Tree> inner_trees;
  for_each_node(graph, [&](NodeId node) {
    if (graph[node].op != Op::loop) return;
    const auto loop = loop_id_of(graph[node]);
    const plan::FrameId id = plan::frame_of(loop);
    const Rank leader = participants.leaders[loop];
    const RankSet& members = participants.of_loop[loop];
    const uint32_t chain =
        blocks.counted[loop] ? std::min(graph.loops[loop].window / kWindowAChainEdge, kLongestChain) : 0;
    const std::set<uint64_t> sizes = message_sizes(workers[leader].frame(id));
    const Edges sends = steady_sends(id, members, workers);

    const Tree down =
        inner_trees.contains(id) ? inner_trees[id] : control_tree(target, leader, members, sends, sizes, chain);
    for (const auto [parent, child] : down) {
      plan::Frame& frame = workers[parent].frame(id);
      frame.control.decisions_to.push_back(link_to(frame, child));
      workers[child].frame(id).control.decisions_from = parent;
    }
    for (const auto [parent, child] : control_tree(target, leader, members, reversed(sends), sizes, chain)) {
      plan::Frame& frame = workers[child].frame(id);
      frame.control.progress_to = link_to(frame, parent);
      workers[parent].frame(id).control.progress_from.push_back(child);
    }

    const plan::FrameId outer = frame_of_region(graph, graph[node].region);
    if (outer != plan::kRootFrame && participants.leaders[plan::loop_of(outer)] == leader &&
        participants.of_loop[plan::loop_of(outer)] == members) {
      inner_trees.try_emplace(outer, down);
    }
  });
}

}  // namespace loomsplit::partition
