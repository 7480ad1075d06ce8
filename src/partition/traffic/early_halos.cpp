#include "partition/traffic/early_halos.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "partition/common/copier.h"
#include "partition/common/cost.h"
#include "partition/common/hardware.h"
#include "partition/common/scales.h"
#include "partition/common/stages.h"
#include "partition/common/structure.h"
#include "partition/common/trips.h"
#include "partition/traffic/bulk_links.h"

namespace loomsplit::partition {
namespace {

class Hastener {
 public:
  Hastener(Graph& graph, const Target& target)
      : graph_(graph), target_(target), hardware_(target), participants_(find_participants(graph)) {}

  void run() {
    std::vector<Edge> edges = find_edges();
    derive_heaviest(edges);
    std::erase_if(edges, [](const Edge& edge) { return !edge.derivation; });
    if (edges.empty()) return;
    Editor editor(graph_);
    Copier copier(graph_, editor);
    for (const auto& [whole, reader, halos, box, derivation] : edges) {
      const Copier::Place place = copier.before(derivation->value(), graph_[whole].rank);
      const NodeId early = copier.make(place, *derivation);
      for (const auto& [halo, own] : halos) {
        NodeId part = own == box ? early : copier.add(place, Op::slice, {early}, slice_attrs(own.within(box)));
        if (whole != derivation->value()) {
          // A halo of the state becomes state of its own, which the iteration before works out.
          const Copier::Place entry = copier.before(loop_at(graph_, whole).node, place.rank);
          const NodeId initial = copier.add(entry, Op::slice, {sources_of(graph_, whole).back()}, slice_attrs(own));
          const NodeId mirror = copier.mirror(whole, own, place.rank, initial);
          copier.carry(mirror, std::exchange(part, mirror));
        }
        editor.replace(halo, part);
      }
    }
    editor.finish();
  }

 private:
  /// The halos of one array for one worker, and the box around them.
  struct Edge {
    NodeId whole = 0;
    Rank reader = 0;
    std::vector<std::pair<NodeId, Box>> halos;
    Box box;
    std::optional<Derivation> derivation;
  };

  double cache_of(Rank rank) const { return target_.speed_of(target_.machines[rank]).core_cache_bytes; }

  bool is_large(const Node& node) const { return 4 * static_cast<double>(node.type.bytes()) >= cache_of(node.rank); }

  std::vector<Edge> find_edges() const {
    std::map<std::tuple<NodeId, Rank, size_t>, Edge> edges;
    for_each_node(graph_, [&](NodeId id) {
      const auto readers = participants_.remote_readers.find(id);
      if (readers == participants_.remote_readers.end()) return;
      const NodeId halo = graph_[id].op == Op::reshape ? graph_[id].operands[0] : id;
      const Node& slice = graph_[halo];
      if (slice.op != Op::slice || slice.region == kRootRegion || slice.type.elements() == 0) return;
      const auto is_beside = [&](NodeId some) {
        return graph_[some].region == slice.region && graph_[some].rank == slice.rank;
      };
      const auto [array, box] = behind_slices(graph_, halo, Box::whole(slice.type.shape), is_beside);
      const Node& whole = graph_[array];
      if (whole.op == Op::param && part_of(whole).rows > 1) return;  // A stack has no mirrors.
      const bool is_state = whole.op == Op::param && is_directly_in(slice, loop_at(graph_, array));
      if (array == halo || (whole.region != slice.region && !is_state) || whole.rank != slice.rank || !is_large(whole))
        return;
      const Rank reader =
          std::ranges::max(ranks_in(readers->second), {}, [&](Rank rank) { return is_far(slice.rank, rank); });
      // In a ring of two, one reader has both sides.
      for (size_t side = 0;; ++side) {
        Edge& edge = edges.try_emplace({array, reader, side}, Edge{array, reader, {}, box}).first->second;
        const Box both = hull(edge.box, box);
        if (side == 0 && is_far(slice.rank, reader) &&
            both.elements() > kLeastSaving * (edge.box.elements() + box.elements()))
          continue;
        edge.halos.emplace_back(halo, box);
        edge.box = both;
        return;
      }
    });
    const auto values = edges | std::views::values;
    return {values.begin(), values.end()};
  }

  /// Each operation that is repeated takes about three nodes, and these bound the time that compiling them takes.
  void derive_heaviest(std::vector<Edge>& edges) {
    const Repeats repeats(graph_);
    std::vector<Edge*> heaviest_first;
    heaviest_first.reserve(edges.size());
    for (Edge& edge : edges) heaviest_first.push_back(&edge);
    std::ranges::stable_sort(heaviest_first, std::greater(), [&](const Edge* edge) {
      return repeats.of(graph_[edge->halos[0].first].region) * static_cast<double>(edge->box.elements());
    });
    double left = 3000 * std::sqrt(target_.machines.size());
    for (auto edge = heaviest_first.begin(); edge != heaviest_first.end() && left > 0; ++edge) {
      const std::optional<Derivation>& derivation = (*edge)->derivation = derive(**edge);
      left -= derivation ? static_cast<double>(derivation->boxes.size()) : 1;
    }
  }

  std::optional<Derivation> derive(const Edge& edge) {
    const Node& whole = graph_[edge.whole];
    const bool is_near = !is_far(whole.rank, edge.reader), is_state = whole.op == Op::param;
    // Within a machine a hop is nothing beside a pass over memory, and cutting boxes out of the pass's operands would
    // keep them from being recomputed.
    if (is_near && (is_state || static_cast<double>(whole.type.bytes()) >= cache_of(whole.rank))) return std::nullopt;
    const NodeId value = is_state ? sources_of(graph_, edge.whole).front() : edge.whole;
    const RegionId region = is_state ? loop_at(graph_, edge.whole).body : whole.region;
    if (stages_.empty()) find_waits();
    if (!is_near && has_time(edge)) return std::nullopt;
    const auto is_repeated = [&](NodeId id) {
      const Node& node = graph_[id];
      if (node.region != region || node.rank != whole.rank || node.type.elements() <= 1 || !can_copy(graph_, node))
        return false;
      if (is_near) return stages_[id] == stages_[value];
      // What waits for fewer messages is fused into the pass too, unless it has to be stored for a halo of its own.
      return follows_a_pass_[id] && stages_[id].after == stages_[value].after &&
             (far_hops_[id] == far_hops_[value] || !gives_halo_[id]);
    };
    std::optional<Derivation> derivation =
        Derivation::of(graph_, value, edge.box, is_repeated, is_near ? kShortChain : kMostTraced);
    if (!derivation) return std::nullopt;
    double pass = 0, share = 0;
    for (const auto& [id, box] : derivation->boxes) {
      if (is_near && (!is_elementwise(graph_[id].op) || !is_light(graph_[id].op))) return std::nullopt;
      const double nanoseconds = is_movement(graph_[id].op) ? 0 : estimate_nanoseconds(graph_, id);
      pass += nanoseconds;
      share += nanoseconds * static_cast<double>(box.elements()) / static_cast<double>(graph_[id].type.elements());
    }
    const double flight = is_near ? pass
                                  : hardware_
                                        .passage(whole.rank, edge.reader,
                                                 static_cast<double>(Type{whole.type.dtype, edge.box.size}.bytes()))
                                        .flight();
    return pass > 0 && share <= 2 * kEarlyShare * std::min(pass, flight * target_.team_of(whole.rank)) ? derivation
                                                                                                       : std::nullopt;
  }

  /// Whether its readers wait for a sum, for longer than the halos take. Working it out first would only delay that
  /// sum.
  bool has_time(const Edge& edge) const {
    const auto bulk = bulk_.find(frame_of_region(graph_, graph_[edge.whole].region));
    const auto can_wait = [&](NodeId halo) {
      const double spare = static_cast<double>(needed_by_[halo]) - far_hops_[halo] - 1;
      return spare >= std::max(1.0, bulk == bulk_.end() ? 0 : bulk->second.hops() / 2);
    };
    return graph_[edge.whole].op != Op::param && std::ranges::all_of(edge.halos | std::views::keys, can_wait);
  }

  bool is_far(Rank one, Rank other) const { return target_.machines[one] != target_.machines[other]; }

  void find_waits() {
    stages_ = find_stages(graph_, participants_);
    far_hops_.resize(graph_.nodes.size());
    gives_halo_.resize(graph_.nodes.size());
    follows_a_pass_.resize(graph_.nodes.size());
    needed_by_.resize(graph_.nodes.size(), kNone);
    bulk_ = BulkLinks::find(graph_, participants_, target_);
    std::vector<NodeId> order;
    for (const NodeId sent : participants_.remote_readers | std::views::keys)
      gives_halo_[graph_[sent].op == Op::slice ? graph_[sent].operands[0] : sent] = true;
    for_each_node(graph_, [&](NodeId id) {
      const Node& node = graph_[id];
      if (!has_kernel(node.op)) return;
      std::pair<uint32_t, bool> latest;
      for (const NodeId operand : node.operands) {
        if (is_ambient(graph_[operand]) || graph_[operand].region != node.region) continue;
        const bool comes_far = is_far(graph_[operand].rank, node.rank);
        latest = std::max(latest, {far_hops_[operand] + (comes_far ? 1 : 0), !comes_far && follows_a_pass_[operand]});
      }
      far_hops_[id] = latest.first;
      follows_a_pass_[id] = latest.second || is_large(node);
      order.push_back(id);
    });
    for (const NodeId id : order | std::views::reverse) {
      if (!is_movement(graph_[id].op) || needed_by_[id] == kNone) needed_by_[id] = far_hops_[id];
      for (const NodeId operand : graph_[id].operands)
        needed_by_[operand] = std::min(needed_by_[operand], needed_by_[id]);
    }
  }

  Graph& graph_;
  const Target& target_;
  const Hardware hardware_;
  const Participants participants_;
  std::vector<Stage> stages_;
  std::vector<bool> gives_halo_;
  std::vector<bool> follows_a_pass_;  ///< It is large, or waits for what is since the last message between machines.
  std::vector<uint32_t> far_hops_;    ///< The messages between machines, one after another, that a node waits for.
  std::vector<uint32_t> needed_by_;   ///< For what is only moved, the least of those among its readers.
  std::map<plan::FrameId, BulkLinks> bulk_;
};

}  // namespace

void compute_halos_first(Graph& graph, const Target& target) { Hastener(graph, target).run(); }

}  // namespace loomsplit::partition
