// First all nodes that look alike are put together. That joins too much, such as the updates of two different fields,
// so batches are then cut until those that feed one another match row for row.
#include "partition/reroll/alike.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <queue>
#include <ranges>
#include <tuple>

#include "partition/common/failures.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/reroll/batching.h"
#include "partition/reroll/gain.h"
#include "tape/sweeps.h"
#include "tape/tape.h"

namespace loomsplit::partition {
namespace {

constexpr NodeId kSeveral = kNone - 1;

class Matcher {
 public:
  Matcher(const Graph& graph, const Participants& participants, const Blocks& blocks)
      : graph_(graph),
        participants_(participants),
        blocks_(blocks),
        batches_(graph),
        sole_readers_(graph.nodes.size(), kNone),
        kinds_(graph.nodes.size()),
        barriers_(graph.nodes.size()) {}

  Batches run() && {
    find_sole_readers();
    sort_into_kinds();
    for (int round = 0; round < int{kMostRounds}; ++round) {
      const BatchId before = batches_.size();
      for (const BatchId batch : in_program_order()) cut_by_operands(batch);
      cut_backwards();
      if (batches_.size() == before) break;
    }
    return std::move(batches_);
  }

 private:
  using Label = uint64_t;

  bool share_a_block(NodeId one, NodeId other) const {
    const Node &a = graph_[one], &b = graph_[other];
    return has_kernel(a.op) && has_kernel(b.op) && a.region == b.region && a.rank == b.rank &&
           blocks_.keys[one] == blocks_.keys[other];
  }

  void find_sole_readers() {
    for_each_node(graph_, [&](NodeId id) {
      for (const NodeId operand : graph_[id].operands) {
        NodeId& reader = sole_readers_[operand];
        reader = (reader == kNone || reader == id) && !blocks_.escapes[operand] ? id : kSeveral;
      }
    });
  }

  /// Such an operation goes across the rows of a batch, not along them.
  bool joins_rows(NodeId id) const {
    const Operands& parts = graph_[id].operands;
    if (parts.size() < kFewestAlike) return false;
    const NodeId one = parts[parts.size() / 2 - 1], other = parts[parts.size() / 2];
    const bool are_own = sole_readers_[one] == id || graph_[one].type.elements() == 1;
    return are_own && kinds_[one] == kinds_[other];
  }

  bool can_batch(NodeId id) const {
    const Node& node = graph_[id];
    if (node.type.bytes() > tape::kLargeArrayBytes) return false;
    if (node.op != Op::param) return has_batched_form(graph_, node) && !joins_rows(id);
    // Another worker gets a param before the step's decision, and would get a row of one only after it.
    return node.type.elements() > 0 && !participants_.remote_readers.contains(id);
  }

  auto looks_of(NodeId id) const {
    const Node& node = graph_[id];
    const BlockKey key = node.op == Op::param ? BlockKey() : blocks_.keys[id];
    return std::tuple(node.op, node.rank, node.region, key.stage.hops, key.stage.after, key.can_wait, key.is_data,
                      barriers_[id], node.operands.size());
  }
  /// Within a block, operands must be of one kind. So the members of a kind are equally deep in it.
  NodeId kind_read(NodeId id, NodeId operand) const { return share_a_block(id, operand) ? kinds_[operand] : kNone; }

  struct SameKind {
    const Matcher* matcher;

    size_t operator()(NodeId id) const {
      const Node& node = matcher->graph_[id];
      size_t hash = absl::HashOf(matcher->looks_of(id), node.type);
      if (node.op != Op::param) hash = absl::HashOf(hash, node.attrs);
      for (const NodeId operand : node.operands) hash = absl::HashOf(hash, matcher->kind_read(id, operand));
      return hash;
    }
    bool operator()(NodeId one, NodeId other) const {
      const Graph& graph = matcher->graph_;
      const Node &a = graph[one], &b = graph[other];
      if (matcher->looks_of(one) != matcher->looks_of(other) || a.type != b.type) return false;
      if (a.op == Op::param) return part_of(a).box == part_of(b).box && part_of(a).mirror == part_of(b).mirror;
      return a.attrs == b.attrs && std::ranges::equal(a.operands, b.operands, [&](NodeId x, NodeId y) {
               return graph[x].type == graph[y].type && matcher->kind_read(one, x) == matcher->kind_read(other, y);
             });
    }
  };

  /// A kind is named by its first node.
  void sort_into_kinds() {
    absl::flat_hash_set<NodeId, SameKind, SameKind> firsts(0, SameKind{this}, SameKind{this});
    std::vector<uint32_t> counts(graph_.nodes.size());
    std::vector<NodeId> order;
    for_each_node(graph_, [&](NodeId id) {
      order.push_back(id);
      const Node& node = graph_[id];
      for (const NodeId operand : node.operands) {
        if (graph_[operand].region == node.region) barriers_[id] = std::max(barriers_[id], barriers_[operand]);
      }
      if (is_control(node) || may_fail(graph_, node)) barriers_[id] = order.size();
      kinds_[id] = can_batch(id) ? *firsts.insert(id).first : id;
      ++counts[kinds_[id]];
    });
    absl::flat_hash_map<NodeId, std::vector<NodeId>> members;
    places_.resize(graph_.nodes.size());
    for (uint32_t place = 0; const NodeId id : order) {
      places_[id] = place++;
      if (counts[kinds_[id]] >= kFewestAlike) members[kinds_[id]].push_back(id);
    }
    for (const NodeId id : order) {
      if (counts[id] < kFewestAlike) continue;
      // A stack of params takes its next values as they are made, however the state lists them.
      const auto place_of_next = [&](NodeId param) { return places_[sources_of(graph_, param).front()]; };
      if (graph_[id].op == Op::param) std::ranges::stable_sort(members[id], {}, place_of_next);
      batches_.add(std::move(members[id]));
    }
  }

  /// Params come last, after their next values.
  std::pair<bool, uint32_t> place_of(BatchId batch) const {
    const NodeId first = batches_.members(batch)[0];
    return {graph_[first].op == Op::param, places_[kinds_[first]]};
  }

  std::vector<BatchId> in_program_order() const {
    std::vector<BatchId> order;
    for (BatchId batch = 0; batch < batches_.size(); ++batch) {
      if (!batches_.members(batch).empty()) order.push_back(batch);
    }
    std::ranges::stable_sort(order, {}, [&](BatchId batch) { return place_of(batch); });
    return order;
  }

  /// Equal for values that can be in one run.
  Label label_of(NodeId value, bool is_repeated) const {
    const Row row = batches_.row_of(value);
    const Node& node = graph_[value];
    if (row.is_batched() && !is_repeated) return Label{row.batch} << 3 | (row.is_final ? 1 : 2);
    if (is_ambient(node) && !is_embedded(node) && !is_repeated)
      return Label{array_of(node)} << 3 | (node.op == Op::input ? 3 : 4);
    return Label{batches_.identity(value)} << 3;
  }

  /// Gives the batches that it makes, besides the one that keeps the name.
  std::vector<BatchId> cut(BatchId batch, std::span<const Label> labels) {
    if (std::ranges::count(labels, labels[0]) == std::ssize(labels)) return {};
    absl::flat_hash_map<Label, size_t> numbers;
    std::vector<std::vector<NodeId>> parts;
    for (size_t row = 0; row < labels.size(); ++row) {
      const size_t number = numbers.try_emplace(labels[row], numbers.size()).first->second;
      parts.resize(numbers.size());
      parts[number].push_back(batches_.members(batch)[row]);
    }
    batches_.replace(batch, std::move(parts[0]));
    std::vector<BatchId> made;
    for (std::vector<NodeId>& part : parts | std::views::drop(1)) {
      made.push_back(batches_.size());
      batches_.add(std::move(part));
    }
    return made;
  }

  /// With one source, a few odd rows, such as a stencil's edges, are read as pieces of a view.
  static bool has_several_sources(std::span<const Label> labels) {
    absl::flat_hash_map<Label, size_t> counts;
    return std::ranges::count_if(labels, [&](Label label) { return ++counts[label] == kFewestAlike; }) > 1;
  }

  /// A pass over memory can be put off or recomputed only if its arrays match, and one more step costs it nothing.
  /// Cutting a stencil, which reads parts of stacks, would go on row after row.
  bool reads_whole_large_stacks(std::span<const NodeId> values) const {
    if (graph_[values[0]].type.bytes() * std::ssize(values) < tape::kLargeArrayBytes) return false;
    const std::vector<BatchRun> runs = batches_.runs_of(values);
    return are_few(runs, values.size()) && std::ranges::all_of(runs, [&](const BatchRun& run) {
             const Row row = batches_.row_of(run.first);
             return run.count == (row.is_batched() ? batches_.members(row.batch).size() : 1);
           });
  }

  /// Whether the members would lose by reading this operand in pieces.
  bool needs_one_piece(NodeId member, size_t position) const {
    const Node& node = graph_[member];
    if (node.op == Op::param) return position == Batches::kNext;
    return share_a_block(member, node.operands[position]) || !reads_through_views(node.op);
  }

  void cut_by_operands(BatchId whole) {
    for (std::vector<BatchId> pending{whole}; !pending.empty();) {
      const BatchId batch = pending.back();
      pending.pop_back();
      for (size_t position = 0; position < batches_.arity(batch); ++position) {
        const std::vector<NodeId> values = batches_.operands(batch, position);
        std::vector<Label> labels;
        for (size_t k = 0; k < values.size(); ++k) {
          const auto repeats = [&](size_t other) { return other < values.size() && values[other] == values[k]; };
          labels.push_back(label_of(values[k], repeats(k - 1) || repeats(k + 1)));
        }
        if (std::ranges::count(labels, labels[0]) == std::ssize(labels)) continue;
        if (!needs_one_piece(batches_.members(batch)[0], position) && !has_several_sources(labels) &&
            !reads_whole_large_stacks(values))
          continue;
        std::ranges::copy(cut(batch, labels), std::back_inserter(pending));
      }
    }
  }

  void cut_backwards() {
    std::priority_queue<std::pair<std::pair<bool, uint32_t>, BatchId>> pending;
    for (BatchId known = 0;;) {
      for (; known < batches_.size(); ++known) {
        if (!batches_.members(known).empty()) pending.emplace(place_of(known), known);
      }
      if (pending.empty()) return;
      const BatchId batch = pending.top().second;
      pending.pop();
      cut_operands(batch);
    }
  }

  /// Cuts off what the batch reads of another, if it alone reads that or leaves much of the other unread. A batch
  /// that reads another twice is a stencil or a tree of sums, which no cut can match.
  void cut_operands(BatchId batch) {
    absl::InlinedVector<BatchId, 4> sources;
    std::vector<std::vector<NodeId>> operands;
    for (size_t position = 0; position < batches_.arity(batch); ++position) {
      const std::vector<NodeId>& values = operands.emplace_back(batches_.operands(batch, position));
      const BatchId source = batches_.row_of(values[values.size() / 2]).batch;
      const bool is_again = std::ranges::count(operands, values) > 1;
      sources.push_back(is_again ? kNone : source);
    }
    for (size_t position = 0; position < sources.size() && !batches_.members(batch).empty(); ++position) {
      const BatchId source = sources[position];
      if (source == kNone || source == batch || std::ranges::count(sources, source) > 1) continue;
      const std::span<const NodeId> members = batches_.members(batch);
      const bool is_next = graph_[members[0]].op == Op::param && position == Batches::kNext;
      std::vector<Label> is_read(batches_.members(source).size());
      bool is_sole_reader = true;
      for (size_t k = 0; k < members.size(); ++k) {
        const NodeId value = operands[position][k];
        if (batches_.row_of(value).batch == source) is_read[batches_.row_of(value).index] = 1;
        is_sole_reader &= sole_readers_[value] == members[k] && has_kernel(graph_[value].op);
      }
      const size_t read = std::ranges::count(is_read, 1), unread = is_read.size() - read;
      const bool leaves_much = unread >= kFewestAlike && 2 * unread >= read;
      if (read >= kFewestAlike && (is_next || is_sole_reader || leaves_much)) cut(source, is_read);
    }
  }

  const Graph& graph_;
  const Participants& participants_;
  const Blocks& blocks_;
  Batches batches_;
  std::vector<NodeId> sole_readers_;
  std::vector<NodeId> kinds_;
  /// For each node, the latest loop, branch or operation that can fail on which it depends within its region. A batch
  /// takes the place of its first member, which then moves none of those.
  std::vector<uint32_t> barriers_;
  std::vector<uint32_t> places_;  ///< In program order.
};

}  // namespace

Batches find_alike(const Graph& graph, const Participants& participants, const Blocks& blocks) {
  return Matcher(graph, participants, blocks).run();
}

}  // namespace loomsplit::partition
