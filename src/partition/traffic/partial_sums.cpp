#include "partition/traffic/partial_sums.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <span>

#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// A term from further out comes once for many executions, so its home has no part in the sum.
Rank holder_of(const Graph& graph, const Node& sum, NodeId term) {
  const Node& node = graph[term];
  const bool is_own_param = node.op == Op::param && graph.loops[loop_id_of(node)].body == sum.region;
  return !is_ambient(node) && (node.region == sum.region || is_own_param) ? node.rank : sum.rank;
}

/// The sum of the terms from `begin` to `end`. For `add_n` that is a whole subtree of its tree of pairs.
struct Partial {
  size_t begin = 0;
  size_t end = 0;
  NodeId value = 0;
  Rank holder = 0;

  size_t size() const { return end - begin; }
};
using Partials = std::vector<Partial>;

class Adder {
 public:
  Adder(Graph& graph, Editor& editor, NodeId id)
      : graph_(graph), editor_(editor), id_(id), sum_(graph[id]), combiner_(combiner_of(sum_)) {}

  std::vector<NodeId> run(const SumRoute& route, const Target& target) {
    std::vector<Partials> at_hubs = gather(route, target);
    for (size_t stride = 1; stride < at_hubs.size(); stride *= route.radix) at_hubs = exchange(at_hubs, route, stride);
    std::vector<NodeId> totals(route.hub_of.size());
    for (size_t hub = 0; hub < at_hubs.size(); ++hub) {
      const Partial& total = at_hubs[hub].front();
      const Rank rank = route.hubs[hub];
      const bool is_in_place = graph_[total.value].rank == rank && graph_[total.value].region == sum_.region;
      totals[rank] = is_in_place ? total.value : insert({total.value}, rank);
    }
    for (size_t rank = 0; rank < totals.size(); ++rank) totals[rank] = totals[route.hub_of[rank]];
    return totals;
  }

 private:
  std::vector<Partials> gather(const SumRoute& route, const Target& target) {
    std::vector<Partials> held(target.machines.size());
    std::vector<RankSet> served(held.size());
    for (size_t term = 0; term < sum_.operands.size(); ++term) {
      const Rank holder = holder_of(graph_, sum_, sum_.operands[term]);
      held[holder].push_back({term, term + 1, sum_.operands[term], holder});
      served[route.hub_of[holder]].set(holder);
    }
    std::vector<Partials> at_hubs;
    for (const Rank hub : route.hubs) {
      const Tree tree = span(target, hub, served[hub], sum_.type.bytes());
      for (const auto [parent, child] : tree | std::views::reverse) {
        std::ranges::copy(merge(std::move(held[child]), child), std::back_inserter(held[parent]));
      }
      at_hubs.push_back(merge(std::move(held[hub]), hub));
    }
    return at_hubs;
  }

  std::vector<Partials> exchange(const std::vector<Partials>& at_hubs, const SumRoute& route, size_t stride) {
    std::vector<Partials> after;
    for (size_t hub = 0; hub < at_hubs.size(); ++hub) {
      Partials heard;
      for (const size_t source : route.sources_of(hub, stride))
        std::ranges::copy(at_hubs[source], std::back_inserter(heard));
      after.push_back(merge(std::move(heard), route.hubs[hub]));
    }
    return after;
  }

  bool can_join(const Partial& left, const Partial& right) const {
    if (combiner_ != Op::add_n) return true;
    const size_t half = left.size();
    return std::has_single_bit(half) && left.begin % (2 * half) == 0 && right.begin == left.end &&
           right.end == std::min(left.end + half, sum_.operands.size());
  }

  /// Adds up all that can be on this worker.
  Partials merge(Partials parts, Rank rank) {
    std::ranges::sort(parts, {}, &Partial::begin);
    Partials merged;
    for (const Partial& part : parts) {
      merged.push_back(part);
      for (; merged.size() > 1 && can_join(merged.end()[-2], merged.back()); merged.pop_back()) {
        merged.end()[-2].end = merged.back().end;
      }
    }
    auto first = parts.begin();
    for (Partial& whole : merged) {
      const auto last = std::ranges::find(first, parts.end(), whole.end, &Partial::end) + 1;
      const bool is_relayed = whole.holder != rank && sum_.type.bytes() <= kSmallBytes;
      if (last - first > 1 || is_relayed) whole = {whole.begin, whole.end, add({first, last}, rank), rank};
      first = last;
    }
    return merged;
  }

  /// Adding neighbours level by level is the same as splitting at the largest power of two.
  NodeId add(std::span<const Partial> parts, Rank rank) {
    const size_t size = parts.front().size();
    const auto is_as_large = [&](const Partial& part) { return part.size() == size; };
    const bool is_one_level =
        std::ranges::all_of(parts.first(parts.size() - 1), is_as_large) && parts.back().size() <= size;
    Operands operands;
    if (combiner_ != Op::add_n || is_one_level) {
      for (const Partial& part : parts) operands.push_back(part.value);
    } else {
      const size_t middle = parts.front().begin + std::bit_floor(parts.back().end - parts.front().begin - 1);
      const size_t left = std::ranges::find(parts, middle, &Partial::begin) - parts.begin();
      for (const auto half : {parts.first(left), parts.subspan(left)}) {
        operands.push_back(half.size() == 1 ? half[0].value : add(half, rank));
      }
    }
    return insert(std::move(operands), rank);
  }

  /// Sums become the plain operation, which tapes can fuse.
  NodeId insert(Operands operands, Rank rank) {
    Node node{.op = combiner_, .rank = rank, .source = sum_.source, .type = sum_.type, .operands = std::move(operands)};
    if (is_reduction(combiner_)) std::tie(node.op, node.attrs) = std::tie(sum_.op, sum_.attrs);
    return editor_.insert_before(id_, std::move(node));
  }

  Graph& graph_;
  Editor& editor_;
  NodeId id_;
  const Node sum_;
  Op combiner_;
};

}  // namespace

RankSet holders_of_terms(const Graph& graph, const Node& sum) {
  RankSet holders;
  for (const NodeId term : sum.operands) holders.set(holder_of(graph, sum, term));
  return holders.set(sum.rank);
}

std::vector<NodeId> add_along_route(Graph& graph, Editor& editor, NodeId all_reduce, const SumRoute& route,
                                    const Target& target) {
  return Adder(graph, editor, all_reduce).run(route, target);
}

}  // namespace loomsplit::partition
