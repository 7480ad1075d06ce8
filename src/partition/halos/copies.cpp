#include "partition/halos/copies.h"

#include <algorithm>

#include "partition/common/copier.h"
#include "partition/common/cost.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition::halos {
namespace {

/// Thin boxes make short loops, which are slower for each element, and each costs a call.
constexpr double kSlowdown = 2;
/// Compiling so many vanishes in the rest of a run's set-up. Each takes about three nodes.
constexpr double kFreeCopies = 500;
/// These bound the plan's size.
constexpr size_t kMostCopiesANode = 4;
constexpr size_t kSpareCopies = 30'000;

}  // namespace

Copies::Copies(const LoopSurvey& survey, const Participants& participants, const Target& target,
               const CopyPolicy& policy)
    : survey_(&survey),
      graph_(&survey.graph()),
      participants_(&participants),
      target_(&target),
      policy_(policy),
      copies_(survey.size()),
      crossings_(survey.crossings().size()),
      nanoseconds_(target.machines.size()) {
  for (uint32_t epoch = 0; policy.depth > 0 && epoch <= survey.last_epoch(); ++epoch) {
    // What comes before an epoch's first exchange goes with that one, which can then leave before the epoch starts.
    std::vector<uint32_t>& bands = bands_.emplace_back(1, 0);
    for (uint32_t level = 1; level < survey.exchanges_in(epoch); ++level) {
      const bool is_apart = level % policy.depth == 0 || survey.changes_size(epoch, level, policy.least_distinct_bytes);
      bands.push_back(bands.back() + (is_apart ? 1 : 0));
    }
  }
}

double Copies::nanoseconds() const {
  const double compiling = 3 * kCompilingANode * std::max(0.0, static_cast<double>(count_ * stands_for_) - kFreeCopies);
  return busiest_ + compiling / survey_->iterations();
}

bool Copies::decays(const Loop& loop) const {
  return std::ranges::any_of(loop.params, [&](NodeId param) {
    return std::ranges::any_of(of(param), [](const Copy& mirror) { return mirror.derived != mirror.box; });
  });
}

// What to copy.

Supplier Copies::behind_slices(NodeId value, Box box) const {
  const auto is_covered = [&](NodeId slice) { return survey_->covers(slice); };
  auto [array, part] = partition::behind_slices(*graph_, value, std::move(box), is_covered);
  return {array, std::move(part)};
}

bool Copies::may_copy(NodeId value, Rank rank) const {
  const Node& node = (*graph_)[value];
  if (policy_.depth == 0 || !survey_->covers(value) || node.rank == rank || node.type.elements() == 0) return false;
  if (!policy_.within_machines && target_->machines[node.rank] == target_->machines[rank]) return false;
  const bool enters_short_loops = policy_.depth == kNone;
  if (survey_->is_in_short_loop(value) && !enters_short_loops) return false;
  if (!survey_->is_field(value)) return !participants_->reads_remotely(rank, value) && is_at_hand(value, rank, 0);
  if (survey_->role_of(value).is_anchored || (policy_.sends_products && survey_->role_of(value).exchanges > 0))
    return false;
  // What is broadcast is no halo: its operands would be broadcast in its place.
  const auto readers = participants_->remote_readers.find(value);
  if (readers != participants_->remote_readers.end() && readers->second.count() > kMostNeighbours) return false;
  if (node.op == Op::param) return policy_.mirrors || survey_->is_in_short_loop(value);
  if (node.op == Op::result) return enters_short_loops && survey_->trips_of(node.operands[0]) > 0;
  return can_copy(*graph_, node);
}

/// Whether the worker can have it with no more messages in an iteration.
bool Copies::is_at_hand(NodeId scalar, Rank rank, int depth) const {
  const Node& node = (*graph_)[scalar];
  if (!survey_->covers(scalar) || node.rank == rank || participants_->reads_remotely(rank, scalar)) return true;
  return depth < int{kShortChain} && is_elementwise(node.op) && node.op != Op::add_n && can_copy(*graph_, node) &&
         std::ranges::all_of(node.operands, [&](NodeId operand) { return is_at_hand(operand, rank, depth + 1); });
}

bool Copies::is_sent_beside_a_sum(uint32_t after_epoch, uint32_t up_to_epoch) const {
  return policy_.only_sum ? after_epoch < *policy_.only_sum && *policy_.only_sum <= up_to_epoch
                          : after_epoch < up_to_epoch;
}

/// Whether the policy has an exchange between the two.
bool Copies::is_cut(NodeId reader, Rank rank, NodeId value) const {
  const Graph& graph = *graph_;
  const bool is_in_short_loop = survey_->is_in_short_loop(reader);
  if (is_in_short_loop && policy_.depth != kNone) return true;
  if (policy_.period > 1 || policy_.sends_products || survey_->is_in_short_loop(value) || !survey_->is_field(value))
    return false;
  // A worker that gathers an array would repeat the work of all the others.
  const bool gathers = graph[reader].op == Op::concatenate && graph[reader].operands.size() > kMostNeighbours + 1;
  if (gathers && graph[reader].type.bytes() > policy_.least_distinct_bytes) return true;
  const ExchangeRole &late = survey_->role_of(reader), &early = survey_->role_of(value);
  if (early.epoch == late.epoch) {
    const std::vector<uint32_t>& bands = bands_[late.epoch];
    const auto band_of = [&](const ExchangeRole& role) {
      return bands[std::min<size_t>(role.level, bands.size() - 1)];
    };
    if (band_of(early) != band_of(late)) return true;
  }
  if (graph[value].op != Op::param) return is_sent_beside_a_sum(early.epoch, late.epoch);
  const NodeId next = sources_of(graph, value).front();
  if (!survey_->covers(next)) return true;
  const uint32_t updated = survey_->role_of(next).epoch;
  // A copy of an update such as r - alpha * q keeps its own r.
  if (graph[reader].rank != rank && graph[reader].rank == graph[value].rank && updated == late.epoch) return false;
  return is_sent_beside_a_sum(0, late.epoch) || is_sent_beside_a_sum(updated, survey_->last_epoch());
}

Supplier Copies::source_for(NodeId reader, Rank rank, NodeId value, Box box) const {
  Supplier source = behind_slices(value, std::move(box));
  source.is_copy = !source.box.empty() && may_copy(source.value, rank) && !is_cut(reader, rank, source.value);
  return source;
}

Supplier Copies::source_of_next(NodeId param, Rank rank, const Box& box) const {
  Supplier source = behind_slices(sources_of(*graph_, param).front(), box);
  source.is_copy = may_copy(source.value, rank);
  return source;
}

// Following the reads. Each round adds the boxes that keep the mirrors right for one more iteration.

bool Copies::find(double budget) {
  budget_ = budget;
  // Most policies fail, and each worker's copies follow from its own reads. So a typical worker or the busiest can
  // tell.
  if (policy_.depth > 0 && survey_->size() > kNodesAThread && target_->machines.size() > 2 * kMostNeighbours) {
    std::vector<size_t> reads(target_->machines.size());
    for (const Crossing& crossing : survey_->crossings()) ++reads[survey_->entry_of(crossing.reader).rank];
    std::vector<Rank> ranks = ranks_in(RankSet::first(reads.size()));
    std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return reads[rank]; });
    const auto passes = [&](Rank rank, size_t stands_for) {
      Copies sampled = *this;
      sampled.sample_ = rank;
      sampled.stands_for_ = stands_for;
      return sampled.follow_reads();
    };
    const size_t readers = ranks.size() - std::ranges::count(reads, 0);
    if (!passes(ranks[ranks.size() / 2], readers) || !passes(ranks.back(), 1)) return false;
  }
  return follow_reads();
}

bool Copies::follow_reads() {
  const Loop& loop = survey_->loop();
  ask_for_crossings(loop);
  sweep(loop);
  const uint32_t rounds = policy_.period > 1 ? policy_.period + policy_.margin : kMostRounds;
  for (uint32_t round = 1; round < rounds && decays(loop) && is_affordable(); ++round) {
    for (const NodeId param : loop.params) {
      for (Copy& mirror : copies_[survey_->index_of(param)]) {
        if (round == policy_.margin) mirror.lasting = mirror.box;
      }
    }
    step_mirrors(loop);
    sweep(loop);
  }
  if (policy_.margin > 0 && is_affordable()) choose_suppliers(loop);
  return is_affordable() && (policy_.period > 1 || !decays(loop));
}

bool Copies::is_affordable() const {
  return !gave_up_ && nanoseconds() <= budget_ &&
         count_ * stands_for_ <= kSpareCopies + kMostCopiesANode * survey_->size();
}

Copy::Input Copies::ask(const Supplier& source, Rank rank) {
  const auto& [value, box, is_copy] = source;
  if (is_copy) {
    std::vector<Copy>& copies = copies_[survey_->index_of(value)];
    const auto known = std::ranges::find(copies, rank, &Copy::rank);
    if (known == copies.end()) {
      copies.push_back({rank, box});
      ++count_;
    } else {
      known->box = hull(known->box, box);
    }
  } else if (!is_ambient((*graph_)[value]) && (*graph_)[value].rank != rank) {
    receipts_[{value, rank}].add(box);
  }
  return {value, is_copy, box.elements()};
}

void Copies::ask_for_crossings(const Loop& loop) {
  for (size_t crossing = 0; crossing < crossings_.size(); ++crossing) {
    const auto [reader, value] = survey_->crossings()[crossing];
    const Node& node = (*graph_)[reader];
    if (node.rank != sample_.value_or(node.rank) || !is_directly_in(node, loop)) continue;
    Supplier source{value, Box::whole((*graph_)[value].type.shape)};
    if (node.region == loop.body) source = source_for(reader, node.rank, value, source.box);
    crossings_[crossing] = ask(source, node.rank);
  }
}

void Copies::sweep(const Loop& loop) {
  const std::span<const NodeId> nodes = graph_->regions[loop.body].nodes;
  for (size_t place = nodes.size(); place-- > 0;) {
    const NodeId id = nodes[place];
    if (survey_->trips_of(id) > 0) sweep_short_loop(id, nodes.subspan(place + 1));
    if (of(id).empty() || !has_kernel((*graph_)[id].op)) continue;
    gave_up_ |= !is_affordable();
    if (gave_up_) return;
    for (size_t index = 0; index < of(id).size(); ++index) derive(id, index);
  }
}

void Copies::derive(NodeId operation, size_t index) {
  const Node& node = (*graph_)[operation];
  Copy& copy = copies_[survey_->index_of(operation)][index];
  if (copy.derived == copy.box) return;
  copy.box = copyable_box(*graph_, node, copy.box);
  copy.derived = copy.box;
  copy.inputs.clear();
  const auto read = [&](NodeId value, const Box& box) {
    copy.inputs.push_back(ask(source_for(operation, copy.rank, value, box), copy.rank));
  };
  const Chain* chain = chain_of(operation);
  if (chain != nullptr) {
    for (const NodeId input : chain->inputs) read(input, (*graph_)[input].type.shape.empty() ? Box() : copy.box);
  } else {
    for (const auto& [value, box, integer] : recipe_for(*graph_, node, copy.box).ingredients) {
      if (!integer) read(value, box);
    }
  }
  const double share = static_cast<double>(copy.box.elements()) / static_cast<double>(node.type.elements());
  const double whole = chain != nullptr ? chain->nanoseconds : estimate_nanoseconds(*graph_, operation);
  const double once = kPassingAValue + kSlowdown * share * whole;
  charge(copy, once * survey_->repeats_of(operation));
}

void Copies::charge(Copy& copy, double nanoseconds) {
  nanoseconds_[copy.rank] += nanoseconds - std::exchange(copy.nanoseconds, nanoseconds);
  busiest_ = std::max(busiest_, nanoseconds_[copy.rank]);
}

/// One param's next value may be another param, whose mirror must not take two steps in one round.
void Copies::step_mirrors(const Loop& loop) {
  std::vector<std::pair<Supplier, Rank>> wanted;
  for (const NodeId param : loop.params) {
    for (Copy& mirror : copies_[survey_->index_of(param)]) {
      mirror.derived = mirror.box;
      const Supplier& next = wanted.emplace_back(source_of_next(param, mirror.rank, mirror.box), mirror.rank).first;
      mirror.inputs = {{next.value, next.is_copy, next.box.elements()}};
      charge(mirror, kStartingATask * survey_->repeats_of(param));
    }
  }
  for (const auto& [source, rank] : wanted) ask(source, rank);
}

/// Each worker takes what it can from the nearest supplier, and among those from the one that has most, and so on.
void Copies::choose_suppliers(const Loop& loop) {
  struct Need {
    Copy* mirror = nullptr;
    Rank home = 0;
    RankSet holders;
  };
  std::vector<std::vector<Need>> needs(target_->machines.size());
  for (const NodeId param : loop.params) {
    for (Copy& mirror : copies_[survey_->index_of(param)]) {
      Need& need = needs[mirror.rank].emplace_back(Need{&mirror, (*graph_)[param].rank});
      need.holders.set(need.home);
      for (const Copy& other : of(param)) {
        if (other.lasting && hull(*other.lasting, mirror.box) == other.lasting) need.holders.set(other.rank);
      }
    }
  }
  for (size_t rank = 0; rank < needs.size(); ++rank) {
    for (std::vector<Need>& left = needs[rank]; !left.empty();) {
      std::map<Rank, size_t> counts;
      for (const Need& need : left) {
        for (const Rank holder : ranks_in(need.holders)) ++counts[holder];
      }
      const Rank best = std::ranges::max_element(counts, {}, [&](const auto& held) {
                          const bool is_near = target_->machines[held.first] == target_->machines[rank];
                          return std::tuple(held.first == rank, is_near, held.second);
                        })->first;
      for (const Need& need : left) {
        if (need.holders[best] && best != need.home) need.mirror->supplier = best;
      }
      std::erase_if(left, [&](const Need& need) { return need.holders[best]; });
    }
  }
}

/// Its mirrors are deep enough to last all its iterations.
void Copies::sweep_short_loop(NodeId id, std::span<const NodeId> following) {
  const Loop& loop = loop_at(*graph_, id);
  for (const RegionId region : {loop.condition, loop.body}) {
    for (const NodeId inner : graph_->regions[region].nodes) {
      for (Copy& copy : std::exchange(copies_[survey_->index_of(inner)], {})) {
        charge(copy, 0);
        --count_;
      }
    }
  }
  for (const NodeId result : following) {
    if ((*graph_)[result].op != Op::result) break;
    const NodeId param = sources_of(*graph_, result).front();
    for (Copy& copy : copies_[survey_->index_of(result)]) copy.inputs = {ask({param, copy.box, true}, copy.rank)};
  }
  for (uint32_t trip = 0; trip < survey_->trips_of(id); ++trip) {
    step_mirrors(loop);
    if (trip == 0) ask_for_crossings(loop);
    sweep(loop);
  }
  for (const NodeId param : loop.params) {
    for (Copy& mirror : copies_[survey_->index_of(param)]) {
      const NodeId initial = sources_of(*graph_, param).back();
      if (!mirror.derived) mirror.inputs = {{param, true}};
      mirror.inputs.push_back(ask(source_for(param, mirror.rank, initial, mirror.box), mirror.rank));
    }
  }
}

}  // namespace loomsplit::partition::halos
