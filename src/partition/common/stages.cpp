#include "partition/common/stages.h"

#include <algorithm>

#include "partition/common/cost.h"
#include "partition/common/relay.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "tape/maps.h"

namespace loomsplit::partition {
namespace {

/// A value with this many remote readers leaves before its own worker goes on with it.
constexpr size_t kBroadcastReaders = 3;
constexpr double kLongWorkNanoseconds = 5e8;

void raise(Stage& stage, Stage at_least) {
  stage = {std::max(stage.hops, at_least.hops), std::max(stage.after, at_least.after)};
}

class Stager {
 public:
  Stager(const Graph& graph, const Participants& participants, const EarlierReads& earlier_reads, Precedence precedence)
      : graph_(graph),
        precedence_(precedence),
        earlier_reads_(earlier_reads),
        stages_(graph.nodes.size()),
        read_within_(graph.regions.size()),
        broadcast_(graph.nodes.size()),
        halo_(graph.nodes.size()),
        gives_halo_(graph.nodes.size()) {
    for (const auto& [value, readers] : participants.remote_readers) {
      broadcast_[value] = has_kernel(graph[value].op) && readers.count() >= kBroadcastReaders;
      if (graph[value].op == Op::slice) halo_[value] = gives_halo_[graph[value].operands[0]] = true;
    }
  }

  std::vector<Stage> run() && {
    visit(kRootRegion);
    return std::move(stages_);
  }

 private:
  /// The logged values and loops of a region so far.
  struct Reports {
    struct Work {
      double nanoseconds = 0;  ///< Since `floor` was last raised.
      Stage floor;
    };

    void add(Stage stage) { raise(past_all, {stage.hops + 1, stage.after}); }

    Stage past_all;
    absl::flat_hash_map<Rank, Work> work;
  };

  void follow_reports(NodeId id, Reports& reports) {
    const Node& node = graph_[id];
    if (reports.past_all != Stage()) {
      Reports::Work& work = reports.work[node.rank];
      if (work.floor != reports.past_all && has_kernel(node.op)) work.nanoseconds += estimate_nanoseconds(graph_, id);
      if (work.nanoseconds >= kLongWorkNanoseconds) work = {.floor = reports.past_all};
      raise(stages_[id], work.floor);
    }
    if (node.op == Op::emit) reports.add(stages_[id]);
  }

  void visit(RegionId region) {
    absl::flat_hash_map<Rank, Stage> of_last_array;
    Reports reports;
    for (const NodeId id : graph_.regions[region].nodes) {
      const Node& node = graph_[id];
      if (is_work(node)) {
        for (const NodeId operand : node.operands) raise(stages_[id], stage_of_reader(node, operand));
        raise(stages_[id], after_earlier_reads(id));
        if (shifts_after_a_halo(id)) raise(stages_[id], {stages_[node.operands[0]].hops + 1});
        if (tape::may_not_end(node.op, node.attrs)) stages_[id] = {stages_[id].hops + 1, ++controls_};
        if (precedence_ == Precedence::arrays && !is_in_transit(node.op) && touches_an_array(graph_, node)) {
          raise(stages_[id], of_last_array[node.rank]);
          of_last_array[node.rank] = stages_[id];
        }
        if (precedence_ == Precedence::reports && !is_in_transit(node.op)) follow_reports(id, reports);
      } else if (is_control(node)) {
        visit_control(id);
        if (node.op == Op::loop) reports.add(stages_[id]);
      } else if (node.op == Op::result) {
        stages_[id] = stages_[node.operands[0]];
        ++stages_[id].hops;
      }
    }
  }

  Stage stage_of_reader(const Node& reader, NodeId operand) {
    const Node& value = graph_[operand];
    if (is_ambient(value)) return {};
    // A relay's own values wait for the others, to share their packets.
    const bool remote =
        is_in_transit(reader.op) ? reader.op == Op::receive : value.rank != reader.rank || is_relay(graph_, reader);
    const uint32_t hops = stages_[operand].hops + (remote || broadcast_[operand] ? 1 : 0);
    if (value.region == reader.region) return {hops, stages_[operand].after};
    note_read(operand);
    const auto owner_of = [&](const Node& node) { return graph_.regions[node.region].owner; };
    if (value.region != kRootRegion && owner_of(value) == owner_of(reader)) return {hops};  // A body, its condition.
    return {.hops =
                remote && frame_of_region(graph_, value.region) == frame_of_region(graph_, reader.region) ? 1U : 0U};
  }

  /// A worker that only gives halos, as at the head of an upwind stencil, would otherwise do all its sweeps in one
  /// block and send at the end. So would the next one then, and the workers would run one after another.
  bool shifts_after_a_halo(NodeId id) const {
    const Node& node = graph_[id];
    if (node.op != Op::slice || halo_[id] || !gives_halo_[node.operands[0]]) return false;
    const Node& whole = graph_[node.operands[0]];
    return has_kernel(whole.op) && whole.region == node.region &&
           node.type.bytes() >= std::max(kMediumBytes, whole.type.bytes() / 8);
  }

  Stage after_earlier_reads(NodeId update) const {
    Stage stage;
    for (const NodeId read : earlier_reads_.of(update)) {
      raise(stage, {stages_[read].hops + (is_control(graph_[read]) ? 1 : 0), stages_[read].after});
    }
    return stage;
  }

  void note_read(NodeId value) { raise(read_within_[graph_[value].region], stages_[value]); }

  void visit_control(NodeId id) {
    const Node& node = graph_[id];
    read_within_[node.region] = after_earlier_reads(id);
    for (const NodeId operand : node.operands) note_read(operand);
    for (const RegionId inner : regions_of(graph_, id)) {
      visit(inner);
      for (const NodeId result : graph_.regions[inner].results) note_read(result);
    }
    stages_[id] = {read_within_[node.region].hops + 1, ++controls_};
  }

  const Graph& graph_;
  Precedence precedence_;
  const EarlierReads& earlier_reads_;
  std::vector<Stage> stages_;
  /// For each region: the latest of its values that its current loop or branch reads.
  std::vector<Stage> read_within_;
  std::vector<bool> broadcast_, halo_, gives_halo_;
  uint32_t controls_ = 0;
};

}  // namespace

std::vector<Stage> find_stages(const Graph& graph, const Participants& participants, Precedence precedence) {
  return find_stages(graph, participants, EarlierReads(graph), precedence);
}

std::vector<Stage> find_stages(const Graph& graph, const Participants& participants, const EarlierReads& earlier_reads,
                               Precedence precedence) {
  return Stager(graph, participants, earlier_reads, precedence).run();
}

}  // namespace loomsplit::partition
