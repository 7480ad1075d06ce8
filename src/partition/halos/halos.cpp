#include "partition/halos/halos.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "base/parallel.h"
#include "partition/common/hardware.h"
#include "partition/common/outline.h"
#include "partition/common/structure.h"
#include "partition/halos/price.h"
#include "partition/halos/rewrite.h"

namespace loomsplit::partition {
namespace halos {
namespace {

constexpr uint32_t kDepths[] = {1, 2, 3, 4, 6, 8, 12, 16, 24, 32};

class Chooser {
 public:
  Chooser(const LoopSurvey& survey, const Participants& participants, const Target& target)
      : survey_(survey), participants_(participants), target_(target) {}

  Copies run(const ForecastGains& gains) && {
    consider_usual();
    const auto gain = gains.find(loop_id_of(survey_.graph()[survey_.loop().node]));
    if (gain != gains.end() && survey_.alternates_with_sums() && !broadcasts_a_field()) {
      least_ += gain->second / 2;  // The forecast may yet be dropped.
      consider({.within_machines = true, .sends_products = true});
    }
    return std::move(*best_);
  }

 private:
  void consider_usual() {
    consider({.depth = 0});
    const auto is_field = [&](const auto& receipt) { return survey_.is_field(receipt.first.first); };
    if (std::ranges::none_of(best_->receipts(), is_field)) return;
    const std::vector<uint32_t>& machines = target_.machines;
    const auto [first, last] = std::ranges::minmax(machines);
    if (first != last) consider_all(false);
    if (last - first + 1 == machines.size()) return;
    CopyPolicy alike = best_->policy();
    alike.within_machines = true;
    alike.depth == 0 || alike.period > 1 ? consider_all(true) : void(consider(alike));
  }

  /// Returns its price, if it has one.
  std::optional<double> consider(const CopyPolicy& policy) {
    Copies copies(survey_, participants_, target_, policy);
    if (!copies.find(least_)) return std::nullopt;
    if (best_ && copies.empty()) return unchanged_;
    const double time = price(copies, participants_, target_);
    if (!best_) unchanged_ = time;
    if (time < least_) {
      least_ = time;
      best_ = std::move(copies);
    }
    return time;
  }

  /// Tries deeper and deeper halos, until that stops gaining.
  void descend(std::span<const uint32_t> depths, uint32_t limit, const auto& price_at) {
    double previous = std::numeric_limits<double>::infinity();
    for (const uint32_t depth : depths) {
      const std::optional<double> time = depth <= limit ? price_at(depth) : std::nullopt;
      if (!time || *time >= std::exchange(previous, *time)) break;
    }
  }

  /// A band of sweeps sends a few dozen times the bytes of one, so sizes matter once that takes as long as a hop.
  void consider_by_size(bool within_machines) {
    const LinkCost& link = within_machines ? target_.within_machine : target_.between_machines;
    descend(std::array{64U, 32U, 16U}, UINT32_MAX, [&](uint32_t times) {
      const auto bytes = 2 * link.bytes_in_flight() / times;
      return consider({.within_machines = within_machines, .least_distinct_bytes = bytes, .mirrors = false});
    });
  }

  /// Each worker would then mirror a part of every other's state.
  bool broadcasts_a_field() const {
    return std::ranges::any_of(survey_.crossings(), [&](const Crossing& crossing) {
      const auto readers = participants_.remote_readers.find(crossing.value);
      return survey_.is_field(crossing.value) && readers != participants_.remote_readers.end() &&
             readers->second.count() > kMostNeighbours;
    });
  }

  /// Otherwise a halo is through in the time of the last sum before it.
  bool may_gain_from_products() const {
    const Hardware hardware(target_);
    return survey_.last_epoch() != 2 || std::ranges::any_of(survey_.crossings(), [&](const Crossing& crossing) {
             return survey_.is_field(crossing.value) &&
                    hardware.is_bulk(2 * survey_.graph()[crossing.value].type.bytes());
           });
  }

  void consider_all(bool within_machines) {
    // Mirrors can't keep up with a stencil that has no sum to hide behind. The body's exchanges can still be joined.
    const auto joined = [&](uint32_t depth) {
      const std::optional<double> time = consider({within_machines, depth});
      return time ? time : consider({.within_machines = within_machines, .depth = depth, .mirrors = false});
    };
    descend(kDepths, std::max(survey_.most_exchanges(), 1U) - 1, joined);
    joined(kNone);
    if (survey_.has_unlike_exchanges()) consider_by_size(within_machines);
    if (!within_machines && survey_.alternates_with_sums() && !broadcasts_a_field() && may_gain_from_products())
      consider({.sends_products = true});
    if (survey_.last_epoch() > 1 && survey_.most_exchanges() > 1 && survey_.most_exchanges() <= kShortChain) {
      for (uint32_t sum = 1; sum <= std::min(survey_.last_epoch(), kMostTried); ++sum) {
        consider({.within_machines = within_machines, .only_sum = sum});
      }
    }
    if (survey_.waits_for_a_sum()) return;
    // The leader releases half a window at a time, so a longer period would only wait for that.
    const auto refresh = [&](bool has_margin) {
      descend(std::span(kDepths).subspan(1), survey_.loop().window / 2, [&](uint32_t period) {
        const std::optional<double> time =
            consider({.within_machines = within_machines, .period = period, .margin = has_margin ? period / 2 : 0});
        return time < unchanged_ ? time : std::nullopt;
      });
    };
    refresh(false);
    if (target_.machine_count() > 1) refresh(true);
  }

  const LoopSurvey& survey_;
  const Participants& participants_;
  const Target& target_;
  std::optional<Copies> best_;
  double least_ = std::numeric_limits<double>::infinity();
  double unchanged_ = 0;
};

/// Copies refer to their survey.
struct Choice {
  std::optional<LoopSurvey> survey;
  std::optional<Copies> copies;
};

/// Rewriting a loop changes no node of another, except of its own short loops. So large ones can choose side by side.
std::map<LoopId, Choice> choose_for_large_loops(const Graph& graph, std::vector<LoopId> loops,
                                                const Participants& participants, const Target& target,
                                                const ForecastGains& gains) {
  constexpr size_t kMostLoops = 8;  // Each survey has an entry for every node of the graph.
  const auto size_of = [&](LoopId loop) { return graph.regions[graph.loops[loop].body].nodes.size(); };
  std::erase_if(loops, [&](LoopId loop) { return size_of(loop) < kNodesAThread; });
  std::ranges::stable_sort(loops, std::greater{}, size_of);
  loops.resize(std::min(loops.size(), kMostLoops));
  std::map<LoopId, Choice> choices;
  for (const LoopId loop : loops) choices.try_emplace(loop);
  parallel_for(loops.size(), loops.size(), [&](size_t index) {
    auto& [survey, copies] = choices.at(loops[index]);
    survey.emplace(graph).take(loops[index]);
    copies = Chooser(*survey, participants, target).run(gains);
  });
  return choices;
}

}  // namespace
}  // namespace halos

void deepen_halos(Graph& graph, const Target& target, const ForecastGains& gains) {
  auto listing = meanwhile(graph, [&] {
    std::vector<LoopId> inner_first;
    for_each_node(graph, [&](NodeId id) {
      if (graph[id].op == Op::loop) inner_first.push_back(loop_id_of(graph[id]));
    });
    return inner_first;
  });
  const Participants participants = find_participants(graph);
  std::vector<LoopId> loops = listing.get();
  std::erase_if(loops, [&](LoopId loop) {
    return (graph.loops[loop].is_rounds && graph.loops[loop].window == 1) || participants.of_loop[loop].count() < 2;
  });
  std::map<LoopId, halos::Choice> chosen = halos::choose_for_large_loops(graph, loops, participants, target, gains);
  halos::LoopSurvey survey(graph);
  const auto copies_for = [&](LoopId loop) {
    if (chosen.contains(loop)) return std::move(chosen[loop].copies).value();
    survey.take(loop);
    return halos::Chooser(survey, participants, target).run(gains);
  };
  Editor editor(graph);
  std::vector<bool> is_done(graph.loops.size());
  for (const LoopId loop : loops | std::views::reverse) {
    if (is_done[loop]) continue;
    const halos::Copies copies = copies_for(loop);
    if (copies.empty()) continue;
    for (const LoopId inner : halos::rewrite(graph, editor, copies)) is_done[inner] = true;
  }
  editor.finish();
}

}  // namespace loomsplit::partition
