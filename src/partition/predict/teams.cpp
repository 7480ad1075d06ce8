#include "partition/predict/teams.h"

#include <future>

#include "base/rounding.h"
#include "partition/candidates.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"

namespace loomsplit::partition {
namespace {

/// So many cores mostly share a cache. Teams are larger only on one machine, or where there would be too many.
constexpr uint32_t kCloseTeam = 8, kMostCloseTeams = 256;
/// A plan for separate workers that takes no longer than this to compile is made beside the team's.
constexpr double kShortCompile = 0.25;
/// For each doubling of a team, its work may take this share longer than predicted, as rows change cores.
constexpr double kDoubtADoubling = 0.12;
/// The plan of one team has read no indices, and a sparse product may bring every core the whole vector.
constexpr double kDoubtOfUnseenPatterns = 1;
/// Out of the cache, cores get unequal bandwidth. Separate workers wait for the slowest, and tiles save this share.
constexpr double kSavedByTiles = 0.15;

bool are_few(const Target& workers) { return workers.machines.size() <= workers.few_workers; }

/// For separate workers, as if every array were divided.
double seconds_to_compile(const Graph& graph, const Target& workers) {
  if (!are_few(workers) || workers.machine_count() > 1) return HUGE_VAL;
  const size_t divided = std::ranges::count_if(graph.nodes, [](const Node& node) {
    return node.pin == kUnpinned && has_kernel(node.op) && node.type.elements() >= kFewElements;
  });
  return 1e-9 * kDoubt * kCompilingANode * static_cast<double>(graph.nodes.size() + divided * workers.machines.size());
}

/// No plan knows the pattern of such a matrix, so each rank gets its own copy of all that it is multiplied by.
bool computes_patterns(const Graph& graph) { return std::ranges::any_of(graph.nodes, has_slots, &Node::op); }

/// Where each entry names whole lines, a member fetches no more than a separate worker would be sent.
bool gathers_parts_of_lines(const Node& node) {
  constexpr int64_t kLineBytes = 64;
  const bool is_wide =
      node.op == Op::spmv && node.type.shape.size() == 2 && node.type.shape[1] * size_of(node.type.dtype) >= kLineBytes;
  return (node.op == Op::spmv || node.op == Op::spmv_transposed) && !is_wide;
}

/// Of the work. Each member reads the same columns of such weights every time, so few rows change cores.
double share_of_layers(const Graph& graph) {
  const Repeats repeats(graph);
  double all = 0, layers = 0;
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    all += repeats.work(id);
    if (node.op != Op::matmul && node.op != Op::lean_matmul) return;
    const Node &rows = graph[node.operands[0]], &weights = graph[node.operands[1]];
    if (is_ambient(weights) && weights.type.elements() >= rows.type.elements()) layers += repeats.work(id);
  });
  return layers / std::max(all, 1.0);
}

double doubt_of_one_team(const Graph& graph, const plan::Plan& plan) {
  if (computes_patterns(graph)) return 0;
  if (std::ranges::any_of(graph.nodes, gathers_parts_of_lines)) return kDoubtOfUnseenPatterns;
  return kDoubtADoubling * (1 - share_of_layers(plan.graph));
}

/// Tiles' rows lose nothing by changing cores, but their patterns are as unseen.
double doubted_seconds(const Graph& graph, const plan::Plan& plan, const Prediction& time) {
  const double doubt = time.ranks == 1 ? doubt_of_one_team(graph, plan) : kDoubtADoubling;
  const double doubted = time.busiest * doubt - time.in_tiles * std::min(doubt, kDoubtADoubling);
  return time.executing - kSavedByTiles * time.in_tiles +
         doubted * std::log2(std::max(1.0, 1.0 * time.workers / time.ranks));
}

/// Trips are guesses, so no gain is worth a longer wait for a second plan.
double most_seconds_to_compile(const Target& workers) {
  return std::sqrt(static_cast<double>(workers.machines.size())) / 12;
}

/// The size of the plan's own teams, if no smaller one is worth a try.
uint32_t second_team(const Target& workers, const plan::Plan& plan, const Prediction& time) {
  if (are_few(workers) && workers.use_every_worker && time.workers < workers.machines.size()) return 1;
  const double gain = time.unshared - (kCloseEnough - 1) * time.total();
  const double compiling = 1e-9 * kCompilingANode * static_cast<double>(plan.graph.nodes.size());
  uint32_t team = plan.largest_team();
  // An exchange among all has a connection and messages for each pair. Those cost far more than predicted.
  const auto exchanges = [](const auto& worker) { return !worker.circles.empty(); };
  if (!are_few(workers) && workers.machine_count() > 1 && std::ranges::any_of(plan.workers, exchanges)) return team;
  if (workers.machine_count() > 1 && computes_patterns(plan.graph)) return team;
  if (are_few(workers) || !time.divides_arrays) return gain > std::min(compiling, time.total() / 3) ? 1 : team;
  double growth = std::min(gain, most_seconds_to_compile(workers)) / (kCostOfWidth / kDoubt * compiling);
  while (team > 1 && plan.largest_team() <= growth * divide_up(team, 2U)) team = divide_up(team, 2U);
  return team;
}

}  // namespace

uint32_t largest_team(const Target& workers) {
  if (workers.team) return *workers.team;
  // Members wait for each other within a block, so each needs a core.
  if (are_few(workers) && workers.workers_on(0) > workers.speed_of(0).cores) return 1;
  const uint32_t least = std::bit_ceil(divide_up<uint32_t>(workers.machines.size(), kMostCloseTeams));
  return workers.machine_count() == 1 ? kLargestTeam : std::clamp(least, kCloseTeam, kLargestTeam);
}

plan::Plan with_best_teams(const Graph& graph, const Target& workers, absl::FunctionRef<plan::Plan(uint32_t)> compile,
                           std::optional<PlacementOption>& runner_up) {
  if (workers.team || largest_team(workers) == 1 || workers.machines.size() == workers.machine_count())
    return compile(largest_team(workers));
  const double compiling = seconds_to_compile(graph, workers);
  std::future<plan::Plan> separate;
  // Separate workers would each copy what one team shares, and their plan takes ten times as long to compile.
  const bool prefers_team = workers.machine_count() == 1 && computes_patterns(graph);
  if (compiling < kShortCompile && !prefers_team) separate = std::async(std::launch::async, compile, 1);
  plan::Plan first = compile(largest_team(workers));
  Target unasked = workers;
  unasked.use_every_worker = false;  // So members with no work aren't counted.
  const Prediction time = predict(first, unasked);
  if (prefers_team && time.memory_bytes <= workers.memory_bytes && time.workers == workers.machines.size())
    return first;
  const bool is_cheap = separate.valid() || compiling < (kCloseEnough - 1) * time.total();
  const uint32_t team = is_cheap ? 1 : second_team(workers, first, time);
  if (team == first.largest_team()) return first;
  plan::Plan second = separate.valid() ? separate.get() : compile(team);
  const auto merit = [&](const plan::Plan& plan, const Prediction& one) {
    const uint32_t used = workers.use_every_worker && are_few(workers) ? one.workers : 0;
    // If neither fits, the refusal should name the least memory that would do.
    const uint64_t lacking = one.memory_bytes - std::min(one.memory_bytes, workers.memory_bytes);
    return std::tuple(-static_cast<double>(lacking), used, -doubted_seconds(graph, plan, one));
  };
  Prediction other = predict(second, unasked);
  if (!(merit(second, other) < merit(first, time))) {
    std::swap(first, second);
    other = time;
  }
  runner_up = {.workers = static_cast<uint32_t>(workers.machines.size()),
               .machines = workers.machine_count(),
               .prediction = other,
               .fits = other.memory_bytes <= workers.memory_bytes,
               .team = second.largest_team()};
  return first;
}

}  // namespace loomsplit::partition
