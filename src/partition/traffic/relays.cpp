#include "partition/traffic/relays.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "partition/common/editor.h"
#include "partition/common/hardware.h"
#include "partition/common/relay.h"
#include "partition/common/scales.h"
#include "partition/common/stages.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

/// A relay waits for all that it passes on, and then for its own core. A slight saving isn't worth that.
constexpr size_t kLeastReduction = 2;

struct Read {
  NodeId value = 0;
  Rank reader = 0;
};

/// The workers that hold a value in turn, after its home and before its reader. Two in a row may be the same.
using Way = absl::InlinedVector<Rank, 3>;

enum class Scheme : uint8_t { direct, by_machine, by_grid };

/// The reads across machines of the values that leave at one stage of a region.
class Exchange {
 public:
  Exchange(const Graph& graph, const Target& target, const Hardware& hardware, std::vector<Read> reads)
      : graph_(graph), target_(target), hardware_(hardware), reads_(std::move(reads)) {
    std::map<uint32_t, Rank> heads;
    for (const auto [value, reader] : reads_) {
      for (const Rank rank : {static_cast<Rank>(graph[value].rank), reader}) {
        Rank& head = heads.try_emplace(target.machines[rank], rank).first->second;
        head = std::min(head, rank);
        has_company_ |= head != rank;
      }
    }
    for (const auto& [machine, head] : heads) {
      place_of_[machine] = heads_.size();
      heads_.push_back(head);
    }
    row_ = std::ceil(std::sqrt(heads_.size()));
  }

  const std::vector<Read>& reads() const { return reads_; }

  Scheme quickest() const {
    const Cost direct = cost_of(Scheme::direct);
    std::pair best(direct.nanoseconds, Scheme::direct);
    for (const Scheme scheme : {Scheme::by_machine, Scheme::by_grid}) {
      const Cost cost = cost_of(scheme);
      if (kLeastReduction * cost.packets <= direct.packets) best = std::min(best, {cost.nanoseconds, scheme});
    }
    return best.second;
  }

  Way way_of(const Read& read, Scheme scheme) const {
    if (scheme == Scheme::direct) return {};
    const size_t from = place_of(graph_[read.value].rank), to = place_of(read.reader);
    Way way;
    if (has_company_) way.push_back(heads_[from]);
    // The last row may be short.
    if (scheme == Scheme::by_grid) way.push_back(heads_[std::min(from - from % row_ + to % row_, heads_.size() - 1)]);
    if (has_company_) way.push_back(heads_[to]);
    return way;
  }

 private:
  struct Cost {
    double nanoseconds = 0;
    size_t packets = 0;  ///< Between machines.
  };

  size_t place_of(Rank rank) const { return place_of_.at(target_.machines[rank]); }

  Cost cost_of(Scheme scheme) const {
    std::vector<std::map<std::pair<Rank, Rank>, double>> legs;  // The bytes of each packet.
    absl::flat_hash_set<std::tuple<NodeId, size_t, Rank>> held;
    for (const Read& read : reads_) {
      Way way = way_of(read, scheme);
      way.push_back(read.reader);
      legs.resize(way.size());
      Rank from = graph_[read.value].rank;
      for (size_t leg = 0; leg < way.size(); from = way[leg++]) {
        if (held.emplace(read.value, leg, way[leg]).second)
          legs[leg][{from, way[leg]}] += static_cast<double>(graph_[read.value].type.bytes());
      }
    }
    Cost cost;
    for (const auto& packets : legs) {
      std::vector<double> loads(2 * hardware_.workers());
      double latency = 0;
      for (const auto& [ends, bytes] : packets) {
        const Hardware::Passage passage = hardware_.passage(ends.first, ends.second, bytes);
        for (const Rank end : {ends.first, ends.second}) {
          loads[hardware_.core_of(end)] += passage.at_each_end;
          loads[hardware_.port_of(end)] += passage.at_port;
        }
        const bool is_far = target_.machines[ends.first] != target_.machines[ends.second];
        latency = std::max(latency, is_far ? 1000 * target_.between_machines.latency_us : passage.latency);
        cost.packets += is_far ? 1 : 0;
      }
      const auto ports = loads.begin() + std::ssize(loads) / 2;
      cost.nanoseconds += latency + *std::max_element(loads.begin(), ports) + *std::max_element(ports, loads.end());
    }
    return cost;
  }

  const Graph& graph_;
  const Target& target_;
  const Hardware& hardware_;
  std::vector<Read> reads_;
  std::vector<Rank> heads_;  ///< One for each machine, row by row.
  absl::flat_hash_map<uint32_t, size_t> place_of_;
  size_t row_ = 1;
  bool has_company_ = false;  ///< Some machine has two workers in the exchange.
};

using Ways = absl::flat_hash_map<NodeId, std::vector<std::pair<Rank, Way>>>;

Ways choose_ways(const Graph& graph, const Target& target) {
  const Participants participants = find_participants(graph);
  const std::vector<Stage> stages = find_stages(graph, participants);
  std::map<std::pair<RegionId, Stage>, std::vector<Read>> exchanges;
  for_each_node(graph, [&](NodeId id) {
    const Node& node = graph[id];
    const auto readers = participants.remote_readers.find(id);
    if (readers == participants.remote_readers.end() || frame_of_region(graph, node.region) == plan::kRootFrame) return;
    if (node.type.bytes() > kMediumBytes) return;
    for (const Rank reader : ranks_in(readers->second)) {
      if (target.machines[reader] != target.machines[node.rank])
        exchanges[{node.region, stages[id]}].push_back({id, reader});
    }
  });
  const Hardware hardware(target);
  Ways ways;
  for (auto& [moment, reads] : exchanges) {
    const Exchange exchange(graph, target, hardware, std::move(reads));
    const Scheme scheme = exchange.quickest();
    if (scheme == Scheme::direct) continue;
    for (const Read& read : exchange.reads()) ways[read.value].emplace_back(read.reader, exchange.way_of(read, scheme));
  }
  return ways;
}

/// By value and reader.
using Copies = absl::flat_hash_map<std::pair<NodeId, Rank>, NodeId>;

Copies add_relays(Graph& graph, Editor& editor, const Ways& ways) {
  Copies last_copies;
  absl::flat_hash_map<std::pair<NodeId, Rank>, NodeId> relays;
  for (RegionId region = 0; region < graph.regions.size(); ++region) {
    const std::vector<NodeId>& nodes = graph.regions[region].nodes;
    for (auto place = nodes.begin(); place != nodes.end(); ++place) {
      if (!ways.contains(*place)) continue;
      const auto next = std::find_if(
          place + 1, nodes.end(), [&](NodeId id) { return graph[id].op != Op::param && graph[id].op != Op::result; });
      for (const auto& [reader, way] : ways.at(*place)) {
        NodeId value = *place;
        for (const Rank rank : way) {
          const auto [relay, is_new] = relays.try_emplace({value, rank});
          if (is_new) {
            Node node = relay_of(graph, value, rank);
            relay->second = next == nodes.end() ? editor.append(region, node) : editor.insert_before(*next, node);
          }
          value = relay->second;
        }
        last_copies[{*place, reader}] = value;
      }
    }
  }
  return last_copies;
}

}  // namespace

void relay_exchanges(Graph& graph, const Target& target) {
  if (target.machine_count() == 1) return;
  Editor editor(graph);
  const Copies copies = add_relays(graph, editor, choose_ways(graph, target));
  if (copies.empty()) return;
  for_each_node(graph, [&](NodeId id) {
    for (NodeId* value : reads_of(graph, id)) {
      if (const auto copy = copies.find({*value, graph[id].rank}); copy != copies.end()) *value = copy->second;
    }
  });
  editor.finish();
}

}  // namespace loomsplit::partition
