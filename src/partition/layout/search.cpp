#include "partition/layout/search.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/parallel.h"
#include "partition/common/scales.h"
#include "partition/layout/min_cut.h"

namespace loomsplit::partition {
namespace {

/// Among so few, slabs are thick enough that it never pays to leave some out.
constexpr uint32_t kMostWorkersAllUsed = 32;

constexpr size_t kSitesAThread = 1000, kMostThreads = 8;

struct GridAxis {
  DimensionId dimension = 0;
  uint32_t parts = 1;
  uint32_t stride = 1;
  double lap = HUGE_VAL;  ///< Its length.
};

using Grid = absl::InlinedVector<GridAxis, 2>;
using Offers = std::map<SiteId, Split>;

/// With each run of neighbouring parts along its longest axis as one, at the first of their workers. What goes from the
/// one grid to the other then stays among neighbours.
std::optional<Grid> coarser(Grid grid) {
  GridAxis& longest = *std::ranges::max_element(grid, {}, &GridAxis::parts);
  for (uint32_t run = 2; run < longest.parts; ++run) {
    if (longest.parts % run != 0) continue;
    longest.parts /= run, longest.stride *= run;
    return grid;
  }
  return std::nullopt;
}

/// The most machines, up to so many, that make a rectangle which isn't far from a square.
uint32_t that_tile_well(uint32_t machines) {
  for (auto side = static_cast<uint32_t>(std::sqrt(machines)); 2 * side * side >= machines; --side) {
    if (machines % side == 0) return machines;
  }
  return that_tile_well(machines - 1);
}

class Search {
 public:
  Search(const Sites& sites, const Prices& prices, const std::vector<bool>& free)
      : sites_(sites), prices_(prices), free_(free), splits_(sites.sites.size()) {
    for (SiteId site = 0; site < splits_.size(); ++site) work_.push_back(free[site] ? prices.of_site(site, {}) : 0);
  }

  std::vector<Split> run(uint32_t pieces) && {
    const std::vector<Grid> grids = list_grids(pieces);
    const Offers slabs = slabs_in_order(grids);
    Offers whole;
    for (SiteId site = 0; site < splits_.size(); ++site) whole.emplace_hint(whole.end(), site, Split{});
    const std::vector<bool> was_taken = make_moves(grids.size() + 2, [&](size_t move) {
      return move < grids.size() ? offers_of(grids[move]) : move == grids.size() ? slabs : whole;
    });
    if (prices_.is_wide(pieces) && !grids.empty()) narrow(grids, was_taken);
    return std::move(splits_);
  }

 private:
  /// Small arrays take fewer workers, as far as none of their pieces grows past those of the largest, or has more
  /// rows than those of the heaviest work. So what is cut like that work stays beside it.
  void narrow(const std::vector<Grid>& grids, const std::vector<bool>& was_taken) {
    width_counts_ = true;
    const SiteId heaviest = std::ranges::max_element(work_) - work_.begin();
    const double most_rows = kMostImbalance * rows_a_piece(heaviest, splits_[heaviest]);
    double largest = 0;
    for (SiteId site = 0; site < splits_.size(); ++site) {
      if (!splits_[site].axes.empty()) largest = std::max(largest, prices_.piece_bytes(site, splits_[site]));
    }
    for (size_t index = 0; index < grids.size(); ++index) {
      for (std::optional grid = coarser(grids[index]); grid && was_taken[index]; grid = coarser(*grid)) {
        Offers offers = offers_of(*grid);
        std::erase_if(offers, [&](const auto& offer) {
          return 2 * prices_.piece_bytes(offer.first, offer.second) > largest ||
                 rows_a_piece(offer.first, offer.second) > most_rows;
        });
        take(weigh(std::move(offers)));
      }
    }
  }

  double rows_a_piece(SiteId site, const Split& split) const {
    double rows = 1;
    for (const Split::Axis& axis : split.axes)
      rows *= static_cast<double>(sites_.sites[site].factors[axis.factor].extent) / axis.parts;
    return rows;
  }

  double price_of(SiteId site, const Split& split) const {
    return prices_.of_site(site, split) + (width_counts_ ? prices_.of_width(split) : 0);
  }

  std::vector<Grid> list_grids(uint32_t pieces) const {
    std::vector<std::pair<double, DimensionId>> heaviest;
    for (DimensionId id = 0; id < sites_.dimensions.size(); ++id) {
      double work = 0;
      for (const Dimension::Member& member : sites_.dimensions[id].members) work += work_[member.site];
      if (work > 0) heaviest.emplace_back(-work, id);
    }
    std::ranges::sort(heaviest);
    std::vector<Grid> grids;
    for (const auto& [work, id] : heaviest) {
      grids.push_back({{id, pieces, 1}});
      for (const double lap : sites_.dimensions[id].laps) grids.push_back({{id, pieces, 1, lap}});
    }
    heaviest.resize(std::min<size_t>(heaviest.size(), kMostTried));  // Only these are also tried in pairs.
    if (heaviest.empty()) return grids;
    const uint32_t workers = prices_.workers_a_machine();
    const auto add_tiles = [&](uint32_t count) {
      for (auto outer = heaviest.begin(); outer != heaviest.end(); ++outer) {
        for (auto inner = outer + 1; inner != heaviest.end(); ++inner) {
          if (2 * shared_work(outer->second, inner->second) < -outer->first) continue;
          for (uint32_t parts = 2; parts < count; ++parts) {
            // A machine whose workers straddle two rows of tiles has many more neighbours.
            if (count % parts == 0 && std::max(parts, workers) % std::min(parts, workers) == 0)
              grids.push_back({{outer->second, count / parts, parts}, {inner->second, parts, 1}});
          }
        }
      }
      add_tiles_by_machine(long_axes_beside(heaviest[0].second), count, grids);
    };
    add_tiles(pieces);
    // Tiles on 60 machines send far less than slabs on 61.
    const uint32_t fewer = that_tile_well(std::max(pieces / workers, 1U)) * workers;
    if ((pieces > kMostWorkersAllUsed || prices_.is_wide(pieces)) && fewer < pieces && kMostImbalance * fewer >= pieces)
      add_tiles(fewer);
    return grids;
  }

  /// The first three of a dimension's largest array.
  std::vector<DimensionId> long_axes_beside(DimensionId dimension) const {
    const auto& members = sites_.dimensions[dimension].members;
    const Site& site =
        sites_.sites[std::ranges::max(members, {}, [&](auto member) { return work_[member.site]; }).site];
    std::vector<DimensionId> axes;
    for (size_t factor = 0; factor < site.factors.size() && axes.size() < 3; ++factor) {
      if (site.factors[factor].divisible && site.factors[factor].extent > kMostLaps)
        axes.push_back(site.dimensions[factor]);
    }
    return axes;
  }

  /// Each machine has a tile, and its workers have slabs of that.
  void add_tiles_by_machine(const std::vector<DimensionId>& axes, uint32_t pieces, std::vector<Grid>& grids) const {
    const uint32_t workers = prices_.workers_a_machine(), machines = pieces / workers;
    if (pieces % workers != 0) return;
    for (uint32_t second = 1; second <= machines && axes.size() >= 2; ++second) {
      for (uint32_t third = 1; third <= (axes.size() >= 3 ? second : 1); ++third) {
        const uint32_t across = second * third, first = pieces / across;
        if (across == 1 || machines % across != 0 || 2 * machines < across * second) continue;
        Grid& grid = grids.emplace_back(Grid{{axes[0], first, 1}, {axes[1], second, first}});
        if (third > 1) grid.push_back({axes[2], third, first * second});
      }
    }
  }

  double shared_work(DimensionId one, DimensionId other) const {
    double work = 0;
    for (const Dimension::Member& member : sites_.dimensions[one].members) {
      if (std::ranges::count(sites_.sites[member.site].dimensions, other) > 0) work += work_[member.site];
    }
    return work;
  }

  Offers offers_of(const Grid& grid) const {
    Offers offers;
    for (const auto& [dimension, parts, stride, lap] : grid) {
      for (const auto [site, factor] : sites_.dimensions[dimension].members) {
        if (!free_[site]) continue;
        auto& axes = offers[site].axes;
        const double laps = std::round(sites_.sites[site].length_of(factor) / lap);
        axes.push_back({factor, parts, stride, laps >= 1 && laps <= kMostLaps ? static_cast<uint32_t>(laps) : 1});
        std::ranges::sort(axes, {}, &Split::Axis::factor);
      }
    }
    return offers;
  }

  /// Each site in turn takes the slabs that are cheapest, given those of its operands. Where arrays are transposed,
  /// dividing one dimension pays only if the next is divided too, which no grid offers.
  Offers slabs_in_order(const std::vector<Grid>& grids) const {
    std::vector<std::vector<Split>> options(splits_.size());
    for (const Grid& grid : grids) {
      if (grid.size() > 1 || grid[0].lap != HUGE_VAL) continue;
      for (auto& [site, split] : offers_of(grid)) options[site].push_back(std::move(split));
    }
    Offers chosen;
    const auto choose = [&](SiteId site) {
      const auto price = [&](const Split& split) {
        double total = prices_.of_site(site, split);
        for (const uint32_t index : sites_.sites[site].edges) {
          const auto from = chosen.find(sites_.edges[index].from);
          if (from != chosen.end()) total += prices_.of_edge(sites_.edges[index], from->second, split);
        }
        return total;
      };
      if (!options[site].empty() && !chosen.contains(site))
        chosen.emplace(site, std::ranges::min(options[site], {}, price));
    };
    for (SiteId site = 0; site < splits_.size(); ++site) {
      choose(site);
      for (const uint32_t index : sites_.sites[site].edges) {
        if (sites_.sites[sites_.edges[index].to].is_hub) choose(sites_.edges[index].to);
      }
    }
    return chosen;
  }

  /// The offers that are taken.
  Offers weigh(Offers offers) const {
    std::erase_if(offers, [&](const auto& offer) { return offer.second == splits_[offer.first]; });
    if (offers.empty()) return offers;
    const std::vector<bool> taken = choices_of(offers).solve();
    size_t choice = 0;
    std::erase_if(offers, [&](const auto&) { return !taken[choice++]; });
    return price_around(offers, offers) < price_around(offers, {}) * (1 - 1e-9) ? offers : Offers();
  }

  /// Returns whether there were any.
  bool take(const Offers& taken) {
    for (const auto& [site, split] : taken) splits_[site] = split;
    return !taken.empty();
  }

  /// Makes the moves in turn, until a whole round gains nothing. Most gain nothing, so several are weighed at once.
  /// Returns for each whether it was taken.
  std::vector<bool> make_moves(size_t count, const auto& offers_for) {
    std::vector<bool> was_taken(count);
    const size_t threads = std::min(threads_for(splits_.size(), kSitesAThread), kMostThreads);
    for (size_t next = 0, end = count; next < end;) {
      std::vector<Offers> taken(std::min(threads, end - next));
      parallel_for(taken.size(), threads,
                   [&](size_t ahead) { taken[ahead] = weigh(offers_for((next + ahead) % count)); });
      for (const Offers& offers : taken) {
        const size_t move = next++;
        if (!take(offers)) continue;
        was_taken[move % count] = true;
        end = std::min(next + count, kMostRounds * count);
        break;
      }
    }
    return was_taken;
  }

  BinaryChoices choices_of(const Offers& offers) const {
    BinaryChoices choices(offers.size());
    struct Offered {
      size_t choice = 0;
      const Split* split = nullptr;
    };
    absl::flat_hash_map<SiteId, Offered> offered(offers.size());
    for (const auto& [site, split] : offers) offered.emplace(site, Offered{offered.size(), &split});
    for (const auto& [site, split] : offers) {
      const size_t choice = offered.at(site).choice;
      choices.add_cost_of_yes(choice, price_of(site, split) - price_of(site, splits_[site]));
      for (const uint32_t index : sites_.sites[site].edges) {
        const Edge& edge = sites_.edges[index];
        const auto price = [&](bool from_takes, bool to_takes) {
          return prices_.of_edge(edge, from_takes ? *offered.at(edge.from).split : splits_[edge.from],
                                 to_takes ? *offered.at(edge.to).split : splits_[edge.to]);
        };
        if (!offered.contains(edge.from) || !offered.contains(edge.to)) {
          choices.add_cost_of_yes(choice, price(site == edge.from, site == edge.to) - price(false, false));
        } else if (site == edge.from) {
          choices.add_costs(choice, offered.at(edge.to).choice,
                            {{{price(false, false), price(false, true)}, {price(true, false), price(true, true)}}});
        }
      }
    }
    return choices;
  }

  /// Of some sites and all their edges, as they are split now but for some `changes`.
  double price_around(const Offers& some, const Offers& changes) const {
    const auto split_of = [&](SiteId site) -> const Split& {
      const auto changed = changes.find(site);
      return changed != changes.end() ? changed->second : splits_[site];
    };
    double price = 0;
    for (const auto& [site, unused] : some) {
      price += price_of(site, split_of(site));
      for (const uint32_t index : sites_.sites[site].edges) {
        const Edge& edge = sites_.edges[index];
        if (site == edge.from || !some.contains(edge.from)) {
          price += prices_.of_edge(edge, split_of(edge.from), split_of(edge.to));
        }
      }
    }
    return price;
  }

  const Sites& sites_;
  const Prices& prices_;
  const std::vector<bool>& free_;
  std::vector<Split> splits_;
  std::vector<double> work_;  ///< Of each free site, if it stays whole.
  bool width_counts_ = false;
};

}  // namespace

std::vector<Split> search_splits(const Sites& sites, const Prices& prices, const std::vector<bool>& free,
                                 uint32_t pieces) {
  return Search(sites, prices, free).run(pieces);
}

}  // namespace loomsplit::partition
