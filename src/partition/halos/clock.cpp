#include "partition/halos/clock.h"

#include <algorithm>

#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::halos {

HopClock::HopClock(const Copies& copies, const Participants& participants, const Hardware& hardware, bool waits_for_go)
    : copies_(copies),
      survey_(copies.survey()),
      graph_(survey_.graph()),
      participants_(participants),
      hardware_(hardware),
      waits_for_go_(waits_for_go),
      ready_(survey_.size()),
      first_copy_(survey_.size()) {
  number_copies(survey_.loop());
  if (!survey_.alternates_with_sums()) return;
  for (const auto& [receipt, boxes] : copies.receipts()) {
    const auto [value, reader] = receipt;
    const Node& node = graph_[value];
    if (!survey_.covers(value) || !survey_.is_field(value) || !is_far(node.rank, reader)) continue;
    const auto readers = participants.remote_readers.find(value);
    if (readers != participants.remote_readers.end() && readers->second.count() > kMostNeighbours) continue;
    for (const Box& box : boxes)
      leaving_bytes_[departure_of(value)] += static_cast<double>(box.elements() * size_of(node.type.dtype));
  }
}

std::pair<Hardware::Resource, uint32_t> HopClock::departure_of(NodeId field) const {
  const Node& node = graph_[field];
  return {hardware_.port_of(node.rank), node.op == Op::param ? survey_.last_epoch() : survey_.role_of(field).epoch};
}

double HopClock::iterate() {
  carry(survey_.loop(), 0);
  run_once(survey_.loop(), go_);
  return latest_;
}

void HopClock::number_copies(const Loop& loop) {
  for (const RegionId region : {loop.condition, loop.body}) {
    for (const NodeId id : graph_.regions[region].nodes) {
      first_copy_[survey_.index_of(id)] = ready_.size();
      ready_.resize(ready_.size() + copies_.of(id).size());
      if (survey_.trips_of(id) > 0) number_copies(loop_at(graph_, id));
    }
  }
}

size_t HopClock::place_of(NodeId value, Rank rank) const {
  const auto copies = copies_.of(value);
  return first_copy_[survey_.index_of(value)] + (std::ranges::find(copies, rank, &Copy::rank) - copies.begin());
}

double HopClock::arrival(const Copy::Input& input, Rank rank) const {
  if (input.is_copy) return ready_[place_of(input.value, rank)];
  if (!survey_.covers(input.value)) return 0;
  const Node& value = graph_[input.value];
  auto bytes = static_cast<double>(input.elements * size_of(value.type.dtype));
  if (!leaving_bytes_.empty() && survey_.is_field(input.value) && is_far(value.rank, rank)) {
    // The next sum waits for the slowest machine's halos: journal/sums-beside-halos.md.
    constexpr double kSlowestPort = 2;
    const auto all = leaving_bytes_.find(departure_of(input.value));
    if (all != leaving_bytes_.end()) bytes = std::max(bytes, kSlowestPort * all->second);
  }
  return ready(input.value) + hardware_.passage(value.rank, rank, bytes).flight();
}

double HopClock::operands_arrive(const SurveyedNode& entry) const {
  double time = 0;
  for (size_t read = entry.first_own; read < entry.end_own; ++read) {
    time = std::max(time, ready_[survey_.own_reads()[read]]);
  }
  for (size_t read = entry.first_crossing; read < entry.end_crossing; ++read) {
    time = std::max(time, arrival(copies_.input_for(read), entry.rank));
  }
  return time;
}

void HopClock::set(size_t place, double time) { latest_ = std::max(latest_, ready_[place] = time); }

void HopClock::carry(const Loop& loop, size_t which) {
  std::vector<std::pair<size_t, double>> updates;
  for (const NodeId param : loop.params) {
    updates.emplace_back(survey_.index_of(param), arrival({sources_of(graph_, param)[which]}, graph_[param].rank));
    for (const Copy& mirror : copies_.of(param)) {
      if (which >= mirror.inputs.size()) continue;
      updates.emplace_back(place_of(param, mirror.rank), arrival(mirror.inputs[which], mirror.rank));
    }
  }
  for (const auto& [place, time] : updates) set(place, time);
}

void HopClock::run_once(const Loop& loop, double& go) {
  const Rank leader = participants_.leaders[loop_id_of(graph_[loop.node])];
  visit(loop.condition, leader, std::nullopt);
  go = std::max(go, arrival({predicate_of(graph_, loop)}, leader));
  visit(loop.body, leader, waits_for_go_ ? std::optional(go) : std::nullopt);
}

void HopClock::run_short_loop(NodeId id) {
  const Loop& loop = loop_at(graph_, id);
  carry(loop, 1);
  double go = latest_;
  for (uint32_t trip = 0; trip < survey_.trips_of(id); ++trip) {
    run_once(loop, go);
    carry(loop, 0);
  }
}

void HopClock::visit(RegionId region, Rank leader, std::optional<double> go) {
  std::vector<double> opening(hardware_.workers());
  for (Rank rank = 0; go && rank < opening.size(); ++rank)
    opening[rank] = *go + hardware_.passage(leader, rank, 0).flight();
  for (const NodeId id : graph_.regions[region].nodes) {
    const SurveyedNode& entry = survey_.entry_of(id);
    if (entry.op == Op::param || entry.op == Op::emit) continue;
    double time = latest_;  // Any other loop or branch is taken to wait for everything.
    if (entry.trips > 0) {
      run_short_loop(id);
    } else if (entry.op == Op::result) {
      const NodeId owner = graph_[id].operands[0];
      time = ready(survey_.trips_of(owner) > 0 ? sources_of(graph_, id).front() : owner);
    } else if (has_kernel(entry.op)) {
      time = std::max(opening[entry.rank], operands_arrive(entry));
    }
    set(survey_.index_of(id), time);
    for (const Copy& copy : copies_.of(id)) {
      time = opening[copy.rank];
      for (const Copy::Input& input : copy.inputs) time = std::max(time, arrival(input, copy.rank));
      set(place_of(id, copy.rank), time);
    }
  }
}

}  // namespace loomsplit::partition::halos
