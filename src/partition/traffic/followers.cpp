#include "partition/traffic/followers.h"

#include <algorithm>
#include <ranges>

#include "partition/common/cost.h"
#include "partition/common/failures.h"
#include "partition/common/outline.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr size_t kMostFollowers = 4096;

}  // namespace

Followers::Followers(Graph& graph, Editor& editor, const Participants& participants)
    : graph_(graph), copier_(graph, editor), is_follower_(graph.nodes.size()) {
  auto outlining = meanwhile(graph, [&] { return Outline(graph); });
  const std::vector<Stage> stages = find_stages(graph, participants);
  const Outline outline = outlining.get();
  const auto is_follower = [&](NodeId value) { return is_follower_[value] != 0; };
  const auto is_concerned = [&](NodeId id) {
    if (outline[id].op == Op::param) return std::ranges::any_of(sources_of(graph, id), is_follower);
    return outline[id].op == Op::all_reduce || std::ranges::any_of(outline.operands(id), is_follower);
  };
  // A second pass goes round the loops, from a next value to its param.
  for (int pass = 0; pass < 2; ++pass) {
    for (const NodeId id : outline.order()) {
      if (!is_concerned(id)) continue;
      consider(id, stages);
      is_follower_[id] = followers_.contains(id) ? 1 : 0;
    }
  }
  std::ranges::copy_if(outline.order(), std::back_inserter(readers_), is_concerned);
  for (const auto& [value, readers] : participants.remote_readers) {
    if (const auto found = followers_.find(value); found != followers_.end()) found->second.readers = readers;
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (const NodeId id : readers_ | std::views::reverse) pass_readers_back(id);
  }
}

void Followers::consider(NodeId id, const std::vector<Stage>& stages) {
  const Node& node = graph_[id];
  const bool is_candidate = (has_kernel(node.op) && !is_part_of_exchange(node.op)) || node.op == Op::param;
  if (!is_candidate || (followers_.empty() && node.op != Op::all_reduce)) return;
  const plan::FrameId frame = frame_of_region(graph_, node.region);
  if (frame == plan::kRootFrame || node.type.bytes() > kMediumBytes) return;
  if (node.op == Op::all_reduce) {
    followers_.try_emplace(id, Follower{id});
    return;
  }
  const auto is_inside = [&](NodeId value) { return frame_of_region(graph_, graph_[value].region) == frame; };
  const auto follows = [&](NodeId value) {
    return graph_[value].rank == node.rank && followers_.contains(value) && is_inside(value);
  };
  const auto can_be_had = [&](NodeId value) {
    if (follows(value)) return true;
    if (!is_inside(value)) return graph_[value].type.bytes() <= kMediumBytes;
    return graph_[value].type.bytes() <= kTinyBytes && stages[value].hops < stages[id].hops;
  };
  const Operands operands = node.op == Op::param ? Operands{sources_of(graph_, id).front()} : node.operands;
  const auto* const leading = std::ranges::find_if(operands, follows);
  if (leading == operands.end() || !std::ranges::all_of(operands, can_be_had)) return;
  if (may_fail(graph_, node) || estimate_nanoseconds(graph_, id) > kHandingOver) return;
  if (followers_.size() < kMostFollowers) followers_.try_emplace(id, Follower{followers_.at(*leading).all_reduce});
}

void Followers::pass_readers_back(NodeId id) {
  const auto reader = followers_.find(id);
  const Node& node = graph_[id];
  if (reader == followers_.end() || node.op == Op::all_reduce) return;
  for (const NodeId value : node.op == Op::param ? Operands{sources_of(graph_, id).front()} : node.operands) {
    const auto read = followers_.find(value);
    if (read != followers_.end()) read->second.readers |= reader->second.readers;
  }
}

RankSet Followers::readers_of(NodeId all_reduce) const {
  const auto found = followers_.find(all_reduce);
  return found == followers_.end() ? RankSet() : found->second.readers;
}

void Followers::add_totals(NodeId all_reduce, SumRoute route, std::vector<NodeId> totals) {
  routed_[all_reduce] = {std::move(route), std::move(totals)};
}

void Followers::copy_to_hubs() {
  if (std::ranges::none_of(routed_, [](const auto& sum) { return sum.second.route.hubs.size() > 1; })) return;
  std::ranges::copy_if(readers_, std::back_inserter(unfinished_), [&](NodeId id) { return !followers_.contains(id); });
  while (!unfinished_.empty()) {
    const NodeId reader = unfinished_.back();
    unfinished_.pop_back();
    if (graph_[reader].op != Op::all_reduce) read_nearby(reader);
  }
}

void Followers::read_nearby(NodeId reader) {
  const Rank rank = graph_[reader].rank;
  if (graph_[reader].op == Op::param) {
    const Loop& loop = graph_.loops[loop_id_of(graph_[reader])];
    const size_t position = position_of(graph_[reader]);
    const auto sources = sources_of(graph_, reader);
    const NodeId next = near(rank, sources.front()), initial = near(rank, sources.back());
    copier_.carry(reader, next);
    graph_[loop.node].operands[position] = initial;
  } else if (is_work(graph_[reader])) {
    for (size_t operand = 0; operand < graph_[reader].operands.size(); ++operand) {
      const NodeId value = near(rank, graph_[reader].operands[operand]);
      graph_[reader].operands[operand] = value;
    }
  }
}

NodeId Followers::near(Rank rank, NodeId value) {
  const auto follower = followers_.find(value);
  if (follower == followers_.end()) return value;
  const auto& [route, totals] = routed_.at(follower->second.all_reduce);
  const Rank hub = route.hub_of[rank];
  if (graph_[value].op == Op::all_reduce) return totals[hub];
  if (hub == graph_[value].rank) return value;
  const auto [copy, is_new] = copies_.try_emplace({value, hub});
  if (is_new) copy->second = unfinished_.emplace_back(add_copy(value, hub));
  return copy->second;
}

/// It reads what the original does, until `read_nearby`.
NodeId Followers::add_copy(NodeId original, Rank hub) {
  if (graph_[original].op != Op::param)
    return copier_.repeat(copier_.before(original, hub), original, graph_[original].operands);
  const auto sources = sources_of(graph_, original);
  const NodeId mirror = copier_.mirror(original, Box::whole(graph_[original].type.shape), hub, sources.back());
  copier_.carry(mirror, sources.front());
  return mirror;
}

}  // namespace loomsplit::partition
