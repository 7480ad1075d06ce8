#include "partition/traffic/early_halos.h"

#include <algorithm>
#include <map>

#include "partition/common/copier.h"
#include "partition/common/cost.h"
#include "partition/common/stages.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kLeastPassBytes = 256 << 10;
/// The pass has at least this many times the halo's elements.
constexpr int64_t kLeastRatio = 16;
constexpr size_t kMostOperations = 8;

/// The operations of a slice's own stage that lead to it, each after its operands. None unless all are elementwise.
std::vector<NodeId> pass_behind(const Graph& graph, const std::vector<Stage>& stages, NodeId slice) {
  const Node& whole = graph[graph[slice].operands[0]];
  std::vector<NodeId> pass;
  size_t visits = 0;
  const auto trace = [&](NodeId id, const auto& trace_operand) -> bool {
    const Node& node = graph[id];
    if (node.type.elements() == 1 || std::ranges::count(pass, id) > 0) return true;
    if (node.type.shape != whole.type.shape || !(is_ambient(node) || node.rank == graph[slice].rank)) return false;
    if (is_ambient(node) || node.region != graph[slice].region || stages[id] < stages[slice]) return true;
    if (!is_elementwise(node.op) || !is_light(node.op) || !can_copy(graph, node) || ++visits > kMostOperations)
      return false;
    const auto is_traced = [&](NodeId operand) { return trace_operand(operand, trace_operand); };
    if (!std::ranges::all_of(node.operands, is_traced)) return false;
    pass.push_back(id);
    return true;
  };
  return trace(graph[slice].operands[0], trace) ? pass : std::vector<NodeId>();
}

}  // namespace

void compute_halos_first(Graph& graph, const Target& target) {
  const Participants participants = find_participants(graph);
  std::map<NodeId, std::vector<NodeId>> passes;
  for (const auto& [value, readers] : participants.remote_readers) {
    const NodeId halo = graph[value].op == Op::reshape ? graph[value].operands[0] : value;
    if (graph[halo].op != Op::slice || graph[halo].region == kRootRegion || !box_of_slice(graph[halo])) continue;
    const Type& whole = graph[graph[halo].operands[0]].type;
    // On one machine a hop is nothing beside a pass over memory, and cutting boxes out of the pass's operands would
    // keep them from being recomputed.
    const bool is_out_of_cache = static_cast<double>(whole.bytes()) >= target.speed_of(0).core_cache_bytes;
    if (is_out_of_cache && target.machine_count() == 1) continue;
    if (whole.bytes() >= kLeastPassBytes && whole.bytes() >= kLeastRatio * graph[halo].type.bytes()) passes[halo];
  }
  if (passes.empty()) return;
  const std::vector<Stage> stages = find_stages(graph, participants);
  Editor editor(graph);
  Copier copier(graph, editor);
  for (auto& [halo, pass] : passes) pass = pass_behind(graph, stages, halo);
  for (const auto& [halo, pass] : passes) {
    if (pass.empty()) continue;
    const auto is_in_pass = [&](NodeId id) { return std::ranges::count(pass, id) > 0; };
    const Box box = *box_of_slice(graph[halo]);
    editor.replace(halo, copier.make(copier.before(halo, graph[halo].rank), pass.back(), box, is_in_pass));
  }
  editor.finish();
}

}  // namespace loomsplit::partition
