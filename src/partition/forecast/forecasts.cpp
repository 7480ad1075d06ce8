#include "partition/forecast/forecasts.h"

#include "partition/common/structure.h"
#include "partition/forecast/price.h"
#include "partition/forecast/rewrite.h"

namespace loomsplit::partition {
namespace {

/// Calls `visit(survey, schedule, gain)` for each loop that gains by a forecast.
void for_each_gaining_loop(const Graph& graph, const Target& target, bool is_final, const auto& visit) {
  if (target.minimizes_memory()) return;
  std::vector<LoopId> loops;
  for_each_node(graph, [&](NodeId id) {
    if (graph[id].op == Op::loop) loops.push_back(loop_id_of(graph[id]));
  });
  if (loops.empty()) return;
  const Target sustained = with_sustained_buses(target);
  const forecast::Pricer pricer(graph, sustained);
  for (const LoopId loop : loops) {
    if (!pricer.may_pay(graph.loops[loop])) continue;
    std::optional<forecast::Survey> survey = forecast::Survey::of(graph, loop);
    if (!survey) continue;
    std::optional<forecast::Schedule> schedule = forecast::Schedule::of(*survey);
    if (!schedule) continue;
    if (const std::optional<double> gain = pricer.gain(*survey, *schedule, is_final)) visit(*survey, *schedule, *gain);
  }
}

}  // namespace

Target with_sustained_buses(Target target) {
  constexpr double kOfAFewCores = 160, kOfACore = 8;
  for (MachineSpeed& speed : target.speeds)
    speed.machine_bytes_a_ns = std::min(speed.machine_bytes_a_ns, std::max(kOfAFewCores, kOfACore * speed.cores));
  return target;
}

std::optional<Graph> forecast_sums(Graph& graph, const Target& target) {
  std::optional<Graph> before;
  for_each_gaining_loop(graph, target, true, [&](forecast::Survey& survey, const forecast::Schedule& schedule, double) {
    if (!before) before = graph;
    forecast::rewrite(graph, survey, schedule);
  });
  return before;
}

std::map<LoopId, double> gains_of_forecasts(const Graph& graph, const Target& target) {
  std::map<LoopId, double> gains;
  for_each_gaining_loop(
      graph, target, false,
      [&](const forecast::Survey& survey, const forecast::Schedule&, double gain) { gains[survey.loop_id()] = gain; });
  return gains;
}

}  // namespace loomsplit::partition
