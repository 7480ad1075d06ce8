#include "partition/lower/leaps.h"

#include <set>

#include "partition/common/failures.h"
#include "partition/common/structure.h"
#include "tape/effort.h"
#include "tape/leaps.h"

namespace loomsplit::partition {
namespace {

using plan::TaskKind;

/// Any number of iterations takes few of these.
constexpr std::array kRounds{2, 3, 5, 8, 12};
/// Of a round, beside the next shorter leap's.
constexpr double kMostEffort = 0.92;
constexpr size_t kMostOperations = 400;
/// Every plan has room for a leap's scratch, so it may hold rings and leaves of sums, but no large array.
constexpr uint64_t kMostExtraScratch = 8 << 20;

/// The body's block, if the loop has nothing else but a block that makes only its predicate.
const plan::Task* only_block(const Graph& graph, const plan::Frame& frame) {
  const Loop& loop = graph.loops[plan::loop_of(frame.id)];
  const plan::Task* body = nullptr;
  for (const plan::Task& task : frame.tasks) {
    if (task.kind == TaskKind::decide || task.kind == TaskKind::carry) continue;
    if (task.kind != TaskKind::compute || (task.scope == plan::kBodyScope && std::exchange(body, &task) != nullptr))
      return nullptr;
  }
  size_t operations = 0;
  for (const RegionId region : {loop.condition, loop.body}) {
    for (const NodeId id : graph.regions[region].nodes) {
      const Node& node = graph[id];
      const auto is_of_condition = [&](NodeId operand) {
        return graph[operand].region == loop.condition && has_kernel(graph[operand].op);
      };
      if (++operations > kMostOperations || node.op == Op::map || may_fail(graph, node) ||
          (region == loop.body && std::ranges::any_of(node.operands, is_of_condition)) ||
          (node.op == Op::param && is_of_condition(sources_of(graph, id).front())))
        return nullptr;
    }
  }
  return loop.is_rounds || loop.is_group ? nullptr : body;
}

}  // namespace

void add_leaps(const Graph& graph, std::span<const NodeId> captures, const tape::Thresholds& thresholds,
               plan::Frame& frame, std::vector<tape::Tape>& tapes) {
  const auto is_far = [&](const plan::Carried& carried) {
    return static_cast<int64_t>(frame.slots[carried.param].bytes) >= thresholds.far_bytes;
  };
  const plan::Task* body = std::ranges::any_of(frame.carried, is_far) ? only_block(graph, frame) : nullptr;
  if (body == nullptr) return;
  tape::PlainLoop loop{.predicate = predicate_of(graph, graph.loops[plan::loop_of(frame.id)])};
  plan::Task task{.scope = plan::kBodyScope};
  std::map<NodeId, plan::SlotId> changed;
  for (const plan::Carried& carried : frame.carried) {
    const NodeId param = loop.inputs.emplace_back(frame.slots[carried.param].value);
    task.inputs.push_back({carried.param});
    if (const NodeId source = sources_of(graph, param).front(); source != param)
      loop.sources[param] = source, changed[param] = carried.param;
  }
  for (uint32_t index = 0; index < captures.size(); ++index)
    loop.inputs.push_back(captures[index]), task.inputs.push_back({index, true});
  plan::Task lookahead = task;
  for (const auto& [param, slot] : changed) task.outputs.push_back(slot);
  if (!lower_lookahead(graph, loop, kRounds.back())) return;

  double effort = effort_of(tapes[body->target], thresholds);
  for (const int rounds : kRounds) {
    std::optional<tape::Tape> tape = lower_leap(graph, loop, rounds, thresholds);
    if (!tape || tape->scratch_bytes > tapes[body->target].scratch_bytes + kMostExtraScratch) break;
    const double of_a_round = effort_of(*tape, thresholds) / rounds;
    if (of_a_round > kMostEffort * std::exchange(effort, of_a_round)) break;
    task.target = tapes.size();
    task.nanoseconds = std::min<uint64_t>(uint64_t{body->nanoseconds} * rounds, UINT32_MAX);
    tapes.push_back(std::move(*tape));
    frame.leaps.choices.insert(frame.leaps.choices.begin(), {static_cast<uint32_t>(rounds), task});
  }
  if (frame.leaps.choices.empty()) return;
  lookahead.target = tapes.size();
  tapes.push_back(lower_lookahead(graph, loop, static_cast<int>(frame.leaps.choices[0].rounds)).value());
  frame.leaps.lookahead = std::move(lookahead);
}

/// A leap holds every param, and a second buffer for each that changes. The body holds the params that it reads, and
/// the outputs that replace none.
std::vector<uint64_t> buffers_for_leaps(const plan::Frame& frame, const std::vector<tape::Tape>& tapes) {
  if (frame.leaps.choices.empty()) return {};
  const plan::Task& body = *std::ranges::find_if(frame.tasks, [](const plan::Task& task) {
    return task.kind == TaskKind::compute && task.scope == plan::kBodyScope;
  });
  std::multiset<uint64_t> buffers;
  for (const plan::SlotId slot : frame.leaps.choices[0].task.outputs) buffers.insert(frame.slots[slot].bytes);
  for (const plan::Carried& carried : frame.carried) {
    const auto is_it = [&](plan::Operand input) { return !input.captured && input.index == carried.param; };
    if (std::ranges::none_of(body.inputs, is_it)) buffers.insert(frame.slots[carried.param].bytes);
  }
  for (size_t output = 0; output < body.outputs.size(); ++output) {
    if (!tapes[body.target].overwrites[output]) buffers.extract(frame.slots[body.outputs[output]].bytes);
  }
  return {buffers.begin(), buffers.end()};
}

}  // namespace loomsplit::partition
