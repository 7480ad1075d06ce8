#include "partition/forecast/price.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "graph/sum_order.h"
#include "partition/common/cost.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/traffic/sum_route.h"

namespace loomsplit::partition::forecast {
namespace {

/// A forecast must promise to save this share of an iteration.
constexpr double kLeastGain = 0.1;
/// Where no trip to memory is saved, the added sums make the passes this many times as long.
constexpr double kSlowdown = 1.4;
/// Long reads against a short burst; and a core's part in the one pass, where tiles have rims along two axes. The
/// figures are in journal/weaves.md.
constexpr double kSlowdownOfAStream = 1.4, kSlowdownInDepth = 1.5;
/// A large processor has several shared caches, of which a machine's speeds tell of one.
constexpr double kFarBeyond = 4;
/// Only every other iteration can be saved while arrays lag, so a cancel may wait this much longer.
constexpr double kLongestLag = 2e8;
/// A sum waits for whichever machine was held up since the last one. With each doubling of the machines that is this
/// share of a pass later, up to a few of a host's time slices: see journal/where-the-time-goes.md.
constexpr double kLateInADoubling = 0.1, kLongestDelay = 2e7;
/// The new body has so many nodes for each of the old one's.
constexpr double kGrowth = 4;

/// What one worker does in a part of an iteration.
struct Pass {
  std::set<NodeId> read, written;
  double nanoseconds = 0;  ///< Of arithmetic, on one core.
  bool fuses = true;
};

Pass operator+(Pass one, const Pass& other) {
  one.read.insert(other.read.begin(), other.read.end());
  one.written.insert(other.written.begin(), other.written.end());
  return {one.read, one.written, one.nanoseconds + other.nanoseconds, one.fuses && other.fuses};
}

/// A value that one part writes and another reads counts as the param that it becomes.
class PassCounter {
 public:
  PassCounter(const Survey& survey, const Schedule& schedule, Rank rank) : survey_(survey), rank_(rank) {
    for (const NodeId param : survey.loop().params) params_[survey.next_of(param)] = param;
    for (const NodeId id : schedule.head) count(id, id < survey.graph().nodes.size() ? head : coefficients);
    for (const NodeId id : survey.body().nodes) {
      const Role role = survey.role_of(id);
      if (schedule.head.contains(id) || role.kind == Kind::late) continue;
      count(id, role.is(Kind::field, 2) ? tail : middle);
    }
    for (const NodeId id : schedule.from_middle) write(id, middle);
    for (const NodeId id : schedule.from_tail) write(id, tail);
    for (const NodeId id : schedule.passed) {
      passed += survey[id].rank == rank ? bytes_of(id) : 0;
      has_depth |=
          std::ranges::count_if(survey[id].type.shape, [](int64_t extent) { return extent > kLeastSaving; }) > 2;
    }
  }

  double bytes_of(NodeId id) const { return static_cast<double>(survey_[id].type.bytes()); }
  double bytes_of(const Pass& pass) const {
    double bytes = 0;
    for (const auto* arrays : {&pass.read, &pass.written}) {
      for (const NodeId array : *arrays) bytes += bytes_of(array);
    }
    return bytes;
  }

  Pass head, coefficients, middle, tail;
  double passed = 0;       ///< The bytes of the head's fields that the middle reads.
  bool has_depth = false;  ///< One of those has three long axes.

 private:
  NodeId name_of(NodeId id) const { return params_.contains(id) ? params_.at(id) : id; }

  void write(NodeId id, Pass& pass) const {
    if (survey_[id].rank == rank_ && survey_.role_of(id).is_array) pass.written.insert(name_of(id));
  }

  void count(NodeId id, Pass& pass) const {
    const Node& node = survey_[id];
    const bool is_sum = survey_.is_sum(id);
    if (node.rank != rank_ || (survey_.role_of(id).kind != Kind::field && !is_sum)) return;
    int64_t elements = node.type.elements();
    for (const NodeId operand : node.operands) {
      const Role role = survey_.role_of(operand);
      if (role.is_array && !role.is_in_body()) pass.read.insert(operand);
      if (&pass == &tail && role.is(Kind::field, 1)) pass.read.insert(name_of(operand));
      if (is_sum) elements = survey_[operand].type.elements();
    }
    if (is_view(node)) return;
    pass.fuses &= is_elementwise(node.op) || is_sum || elements < kFewElements;
    pass.nanoseconds +=
        fused_nanoseconds(is_elementwise(node.op) ? node.op : Op::add, node.type.dtype) * static_cast<double>(elements);
  }

  const Survey& survey_;
  Rank rank_;
  absl::flat_hash_map<NodeId, NodeId> params_;  ///< By their next values.
};

/// The rounding errors of many leaves mostly cancel. Those of sums that are rounded and then added up do so only
/// slowly. The figures are in journal/forecast-sums.md.
double expected_misses(const Survey& survey, const Schedule& schedule) {
  double leaves = 0, totals = 0;
  for (const NodeId id : survey.body().nodes) {
    if (!survey.role_of(id).is(Kind::total, 2) || !survey.is_sum(id)) continue;
    const Type& terms = survey[survey[id].operands[0]].type;
    const int64_t row = std::clamp<int64_t>(terms.shape.empty() ? 1 : terms.shape.back(), 32, kLeafLength);
    leaves += static_cast<double>(terms.elements()) / static_cast<double>(row);
  }
  for (const NodeId total : schedule.foretold) totals += static_cast<double>(survey[total].type.elements());
  const bool has_tree =
      schedule.guess_travels || totals > static_cast<double>(kMostNeighbours * schedule.guesses.size());
  return std::min(1.0, (has_tree ? 0.2 : 0.03) + 2 / std::sqrt(leaves));
}

std::vector<double> state_bytes(const Graph& graph, const Loop& loop, size_t workers) {
  std::vector<double> bytes(workers);
  for (const NodeId param : loop.params) bytes[graph[param].rank] += static_cast<double>(graph[param].type.bytes());
  return bytes;
}

Rank fullest(const std::vector<double>& bytes) { return std::ranges::max_element(bytes) - bytes.begin(); }

}  // namespace

/// Whether so much state on each worker of a machine is well beyond its caches.
bool Pricer::is_far(Rank rank, double bytes) const {
  const uint32_t machine = target_.machines[rank];
  const MachineSpeed speed = target_.speed_of(machine);
  const double ranks = target_.workers_on(machine);
  const double caches = speed.shared_cache_bytes + speed.core_cache_bytes * ranks * target_.team_of(rank);
  return bytes * ranks >= kFarBeyond * caches;
}

/// Until all have a total, and until all have heard what the leader makes of it. Without a forecast, the tail hides
/// the difference.
std::pair<double, double> Pricer::waits_for_a_sum(const std::vector<double>& state) const {
  RankSet holders;
  std::set<uint32_t> machines;
  for (Rank rank = 0; rank < state.size(); ++rank) {
    if (state[rank] > 0) holders.set(rank), machines.insert(target_.machines[rank]);
  }
  if (machines.size() < 2) return {0, 0};
  const SumRoute route = choose_sum_route(target_, fullest(state), holders, holders, 8 * kAccumulatorWords, 2);
  double hops = route.hubs.size() < machines.size() ? 2 : 0;
  for (size_t joined = 1; joined < route.hubs.size(); joined *= route.radix) ++hops;
  const Hardware::Passage passage = hardware_.furthest(0);
  const double hop = passage.flight() + 2 * passage.at_each_end;
  return {hops * hop, (hops + (route.hubs.size() > 1 ? 1 : 0)) * hop};
}

bool Pricer::may_pay(const Loop& loop) const {
  if (loop.is_rounds || loop.is_group) return false;
  const std::vector<double> bytes = state_bytes(graph_, loop, hardware_.workers());
  if (is_far(fullest(bytes), bytes[fullest(bytes)])) return true;
  return target_.machine_count() > 1 && std::ranges::any_of(graph_.regions[loop.body].nodes,
                                                            [&](NodeId id) { return graph_[id].op == Op::round_sum; });
}

std::optional<double> Pricer::gain(const Survey& survey, Schedule& schedule, bool is_final) const {
  const std::vector<double> state = state_bytes(graph_, survey.loop(), hardware_.workers());
  const Rank rank = fullest(state);
  const PassCounter parts(survey, schedule, rank);
  const auto& [head, middle, tail] = std::tie(parts.head, parts.middle, parts.tail);
  const Pass whole = head + parts.coefficients + middle + tail;
  const bool saves_bytes = whole.fuses && !(is_final && schedule.has_exchange_within) && is_far(rank, state[rank]);
  const MachineSpeed machine = target_.speed_of(target_.machines[rank]);
  const double byte_of_a_core = kSlowdownOfAStream / machine.core_bytes_a_ns / hardware_.team_of(rank);
  const double byte_of_the_bus =
      kSlowdownOfAStream * target_.workers_on(target_.machines[rank]) / machine.machine_bytes_a_ns;
  const double byte = saves_bytes ? std::max(byte_of_a_core, byte_of_the_bus)
                                  : hardware_.byte_times(state)[rank] / hardware_.team_of(rank);
  const double speed = hardware_.arithmetic_of(rank) * hardware_.team_of(rank);
  const auto time_of = [&](const Pass& pass, double more_bytes = 0) {
    return std::hypot(pass.nanoseconds / speed, byte * (parts.bytes_of(pass) + more_bytes));
  };

  const double storing = time_of(head, parts.passed) + time_of(middle, parts.passed);
  double before = time_of(tail) + (head.fuses ? std::min(storing, time_of(head) + time_of(head + middle)) : storing);
  // A few cores can't fill the bus, and then a core's arithmetic holds up its own reads.
  const auto one_pass = [&](const Pass& pass, double more_bytes) {
    const double by_turns = (parts.bytes_of(pass) + more_bytes) * byte_of_a_core + pass.nanoseconds / speed;
    return std::max(time_of(pass, more_bytes), by_turns * (parts.has_depth ? kSlowdownInDepth : 1));
  };
  schedule.stores_fields = !saves_bytes || one_pass(whole, 2 * parts.passed) < one_pass(whole + head, 0);
  if (!schedule.stores_fields && before < kLongestLag)
    schedule.lag = Lag::of(survey, schedule.head, schedule.from_tail);
  double unmoved = 0;  // In every other iteration.
  if (schedule.lag) {
    for (const NodeId param : schedule.lag->lagging | std::views::values)
      unmoved += parts.bytes_of(param) * (schedule.head.contains(param) ? 1 : 2);
  }
  double after = kSlowdown * before;
  if (saves_bytes)
    after = schedule.stores_fields ? one_pass(whole, 2 * parts.passed) : one_pass(whole + head, -unmoved / 2);
  const Pass redone = tail + head + parts.coefficients;
  const double stored_again = schedule.stores_fields ? parts.passed : 0;
  double again = saves_bytes ? one_pass(redone, stored_again) : time_of(redone, stored_again);
  schedule.misses = expected_misses(survey, schedule);

  auto [sum, decided_sum] = waits_for_a_sum(state);
  const double doublings = sum > 0 ? std::log2(target_.machine_count()) : 0;
  for (double* wait : {&sum, &decided_sum}) *wait += kLateInADoubling * doublings * std::min(before / 2, kLongestDelay);
  before += 2 * sum;
  after += decided_sum + (schedule.guess_travels ? sum : 0);
  again += decided_sum;
  // Each instance runs the head once more than it did.
  const double compiling = is_final ? kGrowth * kCompilingANode * static_cast<double>(survey.body().nodes.size()) : 0;
  after += again * (schedule.misses + 1 / expected_trips(graph_, survey.loop())) +
           compiling / Repeats(graph_).of(survey.loop().body);
  return after < (1 - kLeastGain) * before ? std::optional(before - after) : std::nullopt;
}

}  // namespace loomsplit::partition::forecast
