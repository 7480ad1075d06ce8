#include "partition/halos/price.h"

#include <algorithm>
#include <limits>
#include <set>

#include "partition/common/hardware.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::halos {
namespace {

/// With all the iterations of a window in flight, mirrors and what they are made from stay below this share.
constexpr double kShareOfMemory = 0.25;
/// Beyond this, a worker's mirrors are at most half its own state. Repeating whole large arrays is bound by memory,
/// which the price of work leaves out.
constexpr int64_t kSmallMirrorBytes = 256 << 10;

/// When each value would be there if only hops took time.
class Hops {
 public:
  Hops(const Copies& copies, const Participants& participants, const Hardware& hardware)
      : copies_(copies),
        survey_(copies.survey()),
        graph_(survey_.graph()),
        participants_(participants),
        hardware_(hardware),
        ready_(survey_.size()),
        first_copy_(survey_.size()) {}

  /// Of an iteration, once the loop is under way.
  double nanoseconds() {
    const Loop& loop = survey_.loop();
    number_copies(loop);
    double go = 0;
    iterate(loop, go);
    const double first = latest_;
    for (int more = 0; more < 2; ++more) iterate(loop, go);
    return (latest_ - first) / 2;
  }

  double ready(NodeId value) const { return ready_[survey_.index_of(value)]; }

 private:
  using Updates = std::vector<std::pair<size_t, double>>;

  void number_copies(const Loop& loop) {
    for (const RegionId region : {loop.condition, loop.body}) {
      for (const NodeId id : graph_.regions[region].nodes) {
        first_copy_[survey_.index_of(id)] = ready_.size();
        ready_.resize(ready_.size() + copies_.of(id).size());
        if (survey_.trips_of(id) > 0) number_copies(loop_at(graph_, id));
      }
    }
  }

  size_t place_of(NodeId value, Rank rank) const {
    const auto copies = copies_.of(value);
    return first_copy_[survey_.index_of(value)] + (std::ranges::find(copies, rank, &Copy::rank) - copies.begin());
  }

  double arrival(const Copy::Input& input, Rank rank) const {
    if (input.is_copy) return ready_[place_of(input.value, rank)];
    if (!survey_.covers(input.value)) return 0;
    const Node& value = graph_[input.value];
    return ready(input.value) +
           hardware_.passage(value.rank, rank, static_cast<double>(input.elements * size_of(value.type.dtype)))
               .flight();
  }

  /// `which` is 0 for the next values, and 1 for the initial ones.
  void carry(const Loop& loop, size_t which) {
    Updates updates;
    for (const NodeId param : loop.params) {
      updates.emplace_back(survey_.index_of(param), arrival({sources_of(graph_, param)[which]}, graph_[param].rank));
      for (const Copy& mirror : copies_.of(param)) {
        if (which >= mirror.inputs.size()) continue;
        updates.emplace_back(place_of(param, mirror.rank), arrival(mirror.inputs[which], mirror.rank));
      }
    }
    for (const auto& [place, time] : updates) set(place, time);
  }

  void set(size_t place, double time) { latest_ = std::max(latest_, ready_[place] = time); }

  void iterate(const Loop& loop, double& go) {
    const Rank leader = participants_.leaders[loop_id_of(graph_[loop.node])];
    visit(loop.condition, [](Rank /*rank*/) { return 0.0; });
    go = std::max(go, arrival({predicate_of(graph_, loop)}, leader));
    visit(loop.body, [&, go](Rank rank) { return go + hardware_.passage(leader, rank, 0).latency; });
    carry(loop, 0);
  }

  double operands_arrive(const Entry& entry) const {
    double time = 0;
    for (size_t read = entry.first_own; read < entry.end_own; ++read) {
      time = std::max(time, ready_[survey_.own_reads()[read]]);
    }
    for (size_t read = entry.first_crossing; read < entry.end_crossing; ++read) {
      time = std::max(time, arrival(copies_.input_for(read), entry.rank));
    }
    return time;
  }

  void visit(RegionId region, const auto& opening) {
    for (const NodeId id : graph_.regions[region].nodes) {
      const Entry& entry = survey_.entry_of(id);
      if (entry.op == Op::param || entry.op == Op::emit) continue;
      double time = latest_;  // Any other loop or branch is taken to wait for everything.
      if (entry.trips > 0) {
        run_short_loop(id);
      } else if (entry.op == Op::result) {
        const NodeId owner = graph_[id].operands[0];
        time = ready(survey_.trips_of(owner) > 0 ? sources_of(graph_, id).front() : owner);
      } else if (has_kernel(entry.op)) {
        time = std::max(opening(entry.rank), operands_arrive(entry));
      }
      set(survey_.index_of(id), time);
      for (const Copy& copy : copies_.of(id)) {
        time = opening(copy.rank);
        for (const Copy::Input& input : copy.inputs) time = std::max(time, arrival(input, copy.rank));
        set(place_of(id, copy.rank), time);
      }
    }
  }

  void run_short_loop(NodeId id) {
    const Loop& loop = loop_at(graph_, id);
    carry(loop, 1);
    double go = latest_;
    for (uint32_t trip = 0; trip < survey_.trips_of(id); ++trip) iterate(loop, go);
  }

  const Copies& copies_;
  const Survey& survey_;
  const Graph& graph_;
  const Participants& participants_;
  const Hardware& hardware_;
  std::vector<double> ready_;  ///< The surveyed nodes', and then their copies'.
  std::vector<size_t> first_copy_;
  double latest_ = 0;
};

/// What sending and receiving take from each worker and each machine's port.
class Traffic {
 public:
  explicit Traffic(const Hardware& hardware)
      : hardware_(hardware), of_worker_(hardware.workers()), of_resource_(2 * hardware.workers()) {}

  /// Boxes that leave at the same moment share a packet.
  void add(Rank from, Rank to, double moment, int64_t bytes, double times) {
    const bool is_new = packets_.emplace(from, to, moment).second;
    const Hardware::Passage full = hardware_.passage(from, to, static_cast<double>(bytes));
    const Hardware::Passage paid = is_new ? Hardware::Passage() : hardware_.passage(from, to, 0);
    for (const Rank end : {from, to}) {
      of_worker_[end] += times * (full.at_each_end - paid.at_each_end);
      of_resource_[hardware_.core_of(end)] += times * (full.at_each_end - paid.at_each_end);
    }
    of_resource_[hardware_.port_of(from)] += times * (full.at_port - paid.at_port);
  }

  /// Of an iteration that also waits for so long. Workers that share a core or a port fill each other's waits.
  double beside(double waiting) const {
    return std::max(waiting + std::ranges::max(of_worker_), std::ranges::max(of_resource_));
  }

 private:
  const Hardware& hardware_;
  std::vector<double> of_worker_, of_resource_;
  std::set<std::tuple<Rank, Rank, double>> packets_;
};

int64_t bytes_of(const Node& node, const Box& box) { return Type{node.type.dtype, box.size}.bytes(); }

bool fits_in_memory(const Copies& copies, const Target& target) {
  const Graph& graph = copies.survey().graph();
  const Loop& loop = copies.survey().loop();
  std::vector<int64_t> bytes(target.machines.size()), own(bytes.size());
  for (const NodeId param : loop.params) {
    own[graph[param].rank] += graph[param].type.bytes();
    for (const Copy& mirror : copies.of(param)) bytes[mirror.rank] += bytes_of(graph[param], mirror.box);
  }
  for (size_t rank = 0; rank < bytes.size(); ++rank) {
    if (bytes[rank] > kSmallMirrorBytes + own[rank] / 2) return false;
  }
  for (const auto& [receipt, boxes] : copies.receipts()) {
    for (const Box& box : boxes) bytes[receipt.second] += bytes_of(graph[receipt.first], box);
  }
  return static_cast<double>(std::ranges::max(bytes)) * loop.window <=
         kShareOfMemory * static_cast<double>(target.memory_bytes);
}

/// Returns what an iteration waits for refreshes, on average.
double add_refreshes(const Copies& copies, const Participants& participants, const Hardware& hardware,
                     Traffic& traffic) {
  constexpr double kAtRefresh = -1, kAtEntry = -2, kAlone = -3;  // Moments at which no other value leaves.
  const Graph& graph = copies.survey().graph();
  const Loop& loop = copies.survey().loop();
  const double a_period = 1.0 / copies.policy().period, an_instance = 1 / copies.survey().trips();
  double waiting = 0;
  for (const NodeId param : loop.params) {
    for (const Copy& mirror : copies.of(param)) {
      const int64_t bytes = bytes_of(graph[param], mirror.box);
      const Rank supplier = mirror.supplier.value_or(graph[param].rank);
      traffic.add(supplier, mirror.rank, kAtRefresh, bytes, a_period);
      traffic.add(graph[param].rank, mirror.rank, kAtEntry, bytes, an_instance);
      waiting = std::max(waiting, hardware.passage(supplier, mirror.rank, static_cast<double>(bytes)).flight());
    }
  }
  // Control has no data left to ride on. A decision and a report cross each link twice in a window, and at the end.
  const std::vector<Rank> members = ranks_in(participants.of_loop[loop_id_of(graph[loop.node])]);
  for (size_t index = 1; index < members.size(); ++index) {
    traffic.add(members[index - 1], members[index], kAlone, 0, 4.0 / loop.window + an_instance);
  }
  return a_period * waiting;
}

}  // namespace

double price(const Copies& copies, const Participants& participants, const Target& target) {
  if (!copies.empty() && !fits_in_memory(copies, target)) return std::numeric_limits<double>::infinity();
  const Survey& survey = copies.survey();
  const Graph& graph = survey.graph();
  const Hardware hardware(target);
  Hops hops(copies, participants, hardware);
  double waiting = hops.nanoseconds();

  Traffic traffic(hardware);
  for (const auto& [receipt, boxes] : copies.receipts()) {
    const auto [value, reader] = receipt;
    if (!survey.covers(value)) continue;
    // Sums have no routes yet. Their home would seem the busiest worker, and hide all that a policy changes.
    if (!survey.is_field(value) && participants.reads_remotely(reader, value)) continue;
    for (const Box& box : boxes) {
      traffic.add(graph[value].rank, reader, hops.ready(value), bytes_of(graph[value], box), survey.repeats_of(value));
    }
  }
  if (copies.decays(survey.loop())) waiting += add_refreshes(copies, participants, hardware, traffic);
  return traffic.beside(waiting) + copies.nanoseconds();
}

}  // namespace loomsplit::partition::halos
