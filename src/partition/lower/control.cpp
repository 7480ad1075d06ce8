#include "partition/lower/control.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <set>

#include "partition/common/forecast_branches.h"
#include "partition/common/hardware.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/lower/routes.h"

namespace loomsplit::partition {
namespace {

using plan::Rank;

/// Riding on data, control moves one edge an iteration. So a chain of edges must be short beside the window.
constexpr uint32_t kWindowAChainEdge = 10;
constexpr uint32_t kLongestChain = 3;
/// In edges: to another hub, to one of its machines, and down that machine's tree.
constexpr uint32_t kLongestSum = 5;
/// A hop at the start is nothing to a longer loop.
constexpr int64_t kMostForeseenTrips = 256;

/// For each worker, those that it has an edge to.
using Edges = std::vector<RankSet>;

Edges reversed(const Edges& edges) {
  Edges result(edges.size());
  for (size_t from = 0; from < edges.size(); ++from) {
    for (const Rank to : ranks_in(edges[from])) result[to].set(from);
  }
  return result;
}

/// Whether control may ride with a value of so many bytes.
using Riding = absl::FunctionRef<bool(uint64_t)>;

/// The task of the body that takes a forecast's branch, if the loop has one.
std::optional<plan::TaskId> branch_task(const Graph& graph, const plan::Frame& frame, ForecastBranch::Kind kind) {
  for (plan::TaskId id = 0; id < frame.tasks.size() && !frame.branches.empty(); ++id) {
    const plan::Task& task = frame.tasks[id];
    if (task.kind != plan::TaskKind::branch || task.scope != plan::kBodyScope) continue;
    const std::optional<ForecastBranch> branch = ForecastBranch::of(graph[frame.branches[task.target].node]);
    if (branch && branch->kind == kind) return id;
  }
  return std::nullopt;
}

/// The arm that has a forecast's sums and halos, and is nearly always taken. With no forecast, it is the body.
plan::ScopeId usual_scope(const Graph& graph, const plan::Frame& frame) {
  const std::optional<plan::TaskId> task = branch_task(graph, frame, ForecastBranch::Kind::trusting);
  return task ? frame.branches[frame.tasks[*task].target].arms[1] : plan::kBodyScope;
}

/// The sends that a frame makes in every iteration, or nearly.
Edges steady_sends(const Graph& graph, plan::FrameId frame, const RankSet& members, std::vector<LoweredWorker>& workers,
                   Riding may_ride) {
  Edges edges(workers.size());
  for (const Rank rank : ranks_in(members)) {
    const plan::ScopeId usual = usual_scope(graph, workers[rank].frame(frame));
    for (const plan::Slot& slot : workers[rank].frame(frame).slots) {
      if ((slot.scope > plan::kBodyScope && slot.scope != usual) || slot.post || !may_ride(slot.bytes)) continue;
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

/// The shortest ways from the leader, if they reach all the members.
std::optional<Tree> reaching_all(Rank leader, const Edges& edges, const RankSet& members) {
  Tree tree = chains_from(leader, edges, members, kLongestSum);
  return tree.size() + 1 == members.count() ? std::optional(std::move(tree)) : std::nullopt;
}

/// The sizes of what a frame sends and receives. Large values take narrower trees than control would by itself.
std::set<uint64_t> message_sizes(const plan::Frame& frame) {
  std::set<uint64_t> sizes{0};
  for (const plan::Slot& slot : frame.slots) {
    if (slot.sender || !slot.sends.empty()) sizes.insert(slot.bytes);
  }
  return sizes;
}

/// The tree by which word from the leader spreads soonest on the packets of the condition, if those reach everyone.
std::optional<Tree> early_tree(plan::FrameId frame, Rank leader, const RankSet& members, const Blocks& blocks,
                               std::vector<LoweredWorker>& workers, Riding may_ride) {
  struct Packet {
    Hop hop;
    bool is_relay = false;
  };
  std::map<uint32_t, std::vector<Packet>> by_hops;
  for (const Rank rank : ranks_in(members)) {
    for (const plan::Slot& slot : workers[rank].frame(frame).slots) {
      if (slot.scope != plan::kOpeningScope || !may_ride(slot.bytes)) continue;
      for (const plan::Send& send : slot.sends) {
        by_hops[blocks.keys[slot.value].stage.hops].push_back({{rank, send.peer}, slot.sender.has_value()});
      }
    }
  }
  Tree tree;
  RankSet told = RankSet().set(leader);
  for (const auto& [hops, packets] : by_hops) {
    const RankSet told_before = told;
    for (size_t edges = SIZE_MAX; std::exchange(edges, tree.size()) != tree.size();) {
      for (const auto [hop, is_relay] : packets) {
        if (told[hop.to] || !(is_relay ? told : told_before)[hop.from]) continue;
        told.set(hop.to);
        tree.push_back(hop);
      }
    }
  }
  return told == members ? std::optional(tree) : std::nullopt;
}

/// The tree of the loop's own sums and broadcasts, unless it has none and there is time to go by way of its data.
Tree control_tree(const Target& target, Rank leader, const RankSet& members, const Edges& edges,
                  const std::set<uint64_t>& sizes, uint32_t chain, const std::optional<Tree>& also) {
  const auto with_data = [&](const Tree& tree) {
    return std::ranges::count_if(tree, [&](Hop hop) { return edges[hop.from][hop.to]; });
  };
  std::vector<Tree> trees;
  trees.reserve(sizes.size());
  for (const uint64_t bytes : sizes) trees.push_back(span(target, leader, members, static_cast<int64_t>(bytes)));
  if (also) trees.push_back(*also);
  const Tree& best = *std::ranges::max_element(trees, {}, with_data);
  if (2 * with_data(best) >= std::ssize(best)) return best;
  return chain == 0 ? trees.front() : hubs_and_chains(target, leader, members, edges, chain);
}

/// A counted loop's decisions run ahead, so they have nothing to gain from an early carrier.
plan::ControlLink link_to(const plan::Frame& frame, Rank peer, bool counted) {
  plan::ControlLink link{peer};
  const auto goes_to_peer = [&](plan::SlotId slot) {
    return !frame.slots[slot].post && std::ranges::count(frame.slots[slot].sends, peer, &plan::Send::peer) > 0;
  };
  for (plan::TaskId id = 0; id < frame.tasks.size() && !link.carrier; ++id) {
    const plan::Task& task = frame.tasks[id];
    if (task.scope > plan::kBodyScope || std::ranges::none_of(task.outputs, goes_to_peer)) continue;
    if (task.scope == plan::kBodyScope) link.carrier = id;
    if (task.scope == plan::kOpeningScope && !counted) link.early_carrier = id;
  }
  // A total that becomes the next step's state leaves as soon as both it and the `go` are there.
  if (counted || !link.carrier || frame.tasks[*link.carrier].kind != plan::TaskKind::carry) return link;
  const plan::Operand next = frame.tasks[*link.carrier].inputs[0];
  for (plan::TaskId id = link.early_carrier.value_or(0); !next.captured && id < *link.carrier; ++id) {
    const plan::Task& task = frame.tasks[id];
    if (task.scope == plan::kOpeningScope && std::ranges::count(task.outputs, next.index) > 0) link.early_carrier = id;
  }
  return link;
}

/// Whether it posts a value in every iteration.
bool posts_steadily(const plan::Frame& frame) {
  return std::ranges::any_of(
      frame.slots, [](const plan::Slot& slot) { return slot.post && !slot.sender && slot.scope <= plan::kBodyScope; });
}

/// An inner loop with the same leader and participants.
struct InnerLoop {
  plan::FrameId frame = 0;
  Tree decisions;
};

/// The task that enters it, if every iteration does.
std::optional<plan::TaskId> entry_of(const plan::Frame& frame, const InnerLoop& inner) {
  const auto entry = std::ranges::find_if(frame.tasks, [&](const plan::Task& task) {
    return task.kind == plan::TaskKind::enter && task.target == inner.frame && task.scope == plan::kBodyScope;
  });
  return entry == frame.tasks.end() ? std::nullopt : std::optional<plan::TaskId>(entry - frame.tasks.begin());
}

}  // namespace

void add_control(const Graph& graph, const Participants& participants, const Blocks& blocks, const Target& target,
                 std::vector<LoweredWorker>& workers) {
  // An outer loop's `go` starts its inner loop, so the two decisions can share a packet if they share a tree.
  std::map<plan::FrameId, InnerLoop> inner_loops;
  const Hardware hardware(target);
  for_each_node(graph, [&](NodeId node) {
    if (graph[node].op != Op::loop) return;
    const auto loop = loop_id_of(graph[node]);
    const plan::FrameId id = plan::frame_of(loop);
    const Rank leader = participants.leaders[loop];
    const RankSet& members = participants.of_loop[loop];
    const bool counted = blocks.counted[loop];
    const uint32_t chain = counted ? std::min(graph.loops[loop].window / kWindowAChainEdge, kLongestChain) : 0;
    const std::set<uint64_t> sizes = message_sizes(workers[leader].frame(id));
    const Edges sends = steady_sends(graph, id, members, workers, [](uint64_t) { return true; });
    // Sums keep off the links that halos fill, and control follows them.
    const auto is_light = [&](uint64_t bytes) { return !hardware.is_bulk(static_cast<int64_t>(bytes)); };
    const Edges light = steady_sends(graph, id, members, workers, is_light);
    const std::optional<Tree> light_down = light == sends ? std::nullopt : reaching_all(leader, light, members);
    const std::optional<Tree> light_up = light_down ? reaching_all(leader, reversed(light), members) : std::nullopt;
    const auto may_ride = [&](uint64_t bytes) { return !light_down || is_light(bytes); };
    const bool posts = posts_in(loop, participants, target);
    const bool all_post = std::ranges::all_of(ranks_in(members), [&](Rank rank) {
      return posts && (rank == leader || posts_steadily(workers[rank].frame(id)));
    });
    for (const Rank rank : ranks_in(members))
      workers[rank].frame(id).control = {.posts_decisions = posts, .posts_progress = all_post};
    const std::optional<Tree> early =
        counted || posts ? std::nullopt : early_tree(id, leader, members, blocks, workers, may_ride);

    const InnerLoop* inner = !early && inner_loops.contains(id) ? &inner_loops[id] : nullptr;
    const Tree down = posts        ? star(leader, members)
                      : early      ? *early
                      : inner      ? inner->decisions
                      : light_down ? *light_down
                                   : control_tree(target, leader, members, sends, sizes, chain, {});
    for (const auto [parent, child] : down) {
      plan::Frame& frame = workers[parent].frame(id);
      plan::ControlLink& link = frame.control.decisions_to.emplace_back(link_to(frame, child, counted));
      if (inner && !counted) link.carrier = entry_of(frame, *inner);
      workers[child].frame(id).control.decisions_from = parent;
    }
    const Tree up = all_post   ? down
                    : light_up ? *light_up
                               : control_tree(target, leader, members, reversed(sends), sizes, chain, early);
    for (const auto [parent, child] : up) {
      plan::Frame& frame = workers[child].frame(id);
      frame.control.progress_to = all_post ? plan::ControlLink{parent} : link_to(frame, parent, counted);
      // A forecast's terms leave from an arm, which may be left out. By the branch that follows, they have gone.
      if (std::optional<plan::TaskId>& carrier = frame.control.progress_to->carrier; !carrier && sends[child][parent])
        carrier = branch_task(graph, frame, ForecastBranch::Kind::right);
      workers[parent].frame(id).control.progress_from.push_back(child);
    }

    // Word that an iteration has ended comes with the data of the next one, for which the predicate waits anyway.
    if (!counted && members.count() > 1) workers[leader].frame(id).control.least_in_flight = 2;

    const plan::FrameId outer = frame_of_region(graph, graph[node].region);
    const bool is_foreseeable = counted && !graph.loops[loop].is_group;  // A group's exit may wait for its work.
    if (is_foreseeable && outer != plan::kRootFrame && graph.loops[plan::loop_of(outer)].body == graph[node].region) {
      const std::optional<int64_t> trips = exact_trips(graph, graph.loops[loop], kMostForeseenTrips);
      for (const Rank rank : ranks_in(members)) workers[rank].frame(id).control.trips = trips;
    }
    if (outer != plan::kRootFrame && participants.leaders[plan::loop_of(outer)] == leader &&
        participants.of_loop[plan::loop_of(outer)] == members) {
      inner_loops.try_emplace(outer, InnerLoop{id, down});
    }
  });
}

}  // namespace loomsplit::partition
