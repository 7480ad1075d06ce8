#include "partition/halos/price.h"

#include <algorithm>
#include <limits>
#include <set>

#include "partition/common/structure.h"

namespace loomsplit::partition::halos {
namespace {

/// With all the iterations of a window in flight, mirrors and what they are made from stay below this share.
constexpr double kShareOfMemory = 0.25;
/// Beyond this, a worker's mirrors are at most half its own state. Repeating whole large arrays is bound by memory,
/// which the price of work leaves out.
constexpr int64_t kSmallMirrorBytes = 256 << 10;

const LinkCost& link_between(const Target& target, Rank one, Rank other) {
  return target.machines[one] == target.machines[other] ? target.within_machine : target.between_machines;
}

double hop(const Target& target, Rank from, Rank to, int64_t bytes) {
  const LinkCost& link = link_between(target, from, to);
  return from == to ? 0 : link.latency_us + link.byte_ns * static_cast<double>(bytes) / 1000;
}

/// When each value would be there if only hops took time.
class Hops {
 public:
  Hops(const Copies& copies, const Participants& participants, const Target& target)
      : copies_(copies),
        survey_(copies.survey()),
        graph_(survey_.graph()),
        participants_(participants),
        target_(target),
        ready_(survey_.size()),
        first_copy_(survey_.size()) {}

  /// Of an iteration, once the loop is under way.
  double microseconds() {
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
    return ready(input.value) + hop(target_, value.rank, rank, input.elements * size_of(value.type.dtype));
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
    visit(loop.body, [&, go](Rank rank) { return go + hop(target_, leader, rank, 0); });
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
  const Target& target_;
  std::vector<double> ready_;  ///< The surveyed nodes', and then their copies'.
  std::vector<size_t> first_copy_;
  double latest_ = 0;
};

/// What each worker spends on sending and receiving.
class Traffic {
 public:
  explicit Traffic(const Target& target) : target_(target), microseconds_(target.machines.size()) {}

  /// Boxes that leave at the same moment share a message.
  void add(Rank from, Rank to, double moment, int64_t bytes, double times) {
    const LinkCost& link = link_between(target_, from, to);
    const double message = messages_.emplace(from, to, moment).second ? link.message_us : 0;
    for (const Rank end : {from, to}) {
      microseconds_[end] += times * (message + link.byte_ns * static_cast<double>(bytes) / 2000);
    }
  }

  double busiest() const { return std::ranges::max(microseconds_); }

 private:
  const Target& target_;
  std::vector<double> microseconds_;
  std::set<std::tuple<Rank, Rank, double>> messages_;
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

}  // namespace

double price(const Copies& copies, const Participants& participants, const Target& target) {
  if (!copies.empty() && !fits_in_memory(copies, target)) return std::numeric_limits<double>::infinity();
  const Survey& survey = copies.survey();
  const Graph& graph = survey.graph();
  Hops hops(copies, participants, target);
  const double waiting = hops.microseconds();

  Traffic traffic(target);
  for (const auto& [receipt, boxes] : copies.receipts()) {
    const auto [value, reader] = receipt;
    if (!survey.covers(value)) continue;
    // Sums have no routes yet. Their home would seem the busiest worker, and hide all that a policy changes.
    if (!survey.is_field(value) && participants.reads_remotely(reader, value)) continue;
    for (const Box& box : boxes) {
      traffic.add(graph[value].rank, reader, hops.ready(value), bytes_of(graph[value], box), survey.repeats_of(value));
    }
  }
  double refreshing = 0;
  if (copies.decays(survey.loop())) {
    const double share = 1.0 / copies.policy().period;
    for (const NodeId param : survey.loop().params) {
      for (const Copy& mirror : copies.of(param)) {
        const int64_t bytes = bytes_of(graph[param], mirror.box);
        traffic.add(graph[param].rank, mirror.rank, -1, bytes, share);
        refreshing = std::max(refreshing, share * hop(target, graph[param].rank, mirror.rank, bytes));
      }
    }
  }
  return waiting + refreshing + traffic.busiest() + copies.microseconds();
}

}  // namespace loomsplit::partition::halos
