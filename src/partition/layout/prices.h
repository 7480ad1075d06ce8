// Rough times, in nanoseconds, by which layouts are compared.
#pragma once

#include <cmath>
#include <mutex>

#include "partition/layout/sites.h"
#include "partition/target.h"

namespace loomsplit::partition {

/// A layout without its cuts.
struct Split {
  struct Axis {
    size_t factor = 0;
    uint32_t parts = 1;
    uint32_t stride = 1;
    uint32_t laps = 1;

    bool operator==(const Axis&) const = default;
  };

  absl::InlinedVector<Axis, 2> axes;  ///< By ascending factor. None for an operation that stays whole.

  const Axis* find(size_t factor) const;
  bool operator==(const Split&) const = default;
};

class Prices {
 public:
  /// All that dividing costs, as opposed to the work itself, is multiplied by `overhead`.
  Prices(const Graph& graph, const Sites& sites, const Target& target, double overhead);

  /// Of all executions of a site, its halos and sums included.
  double of_site(SiteId id, const Split& split) const;
  /// Of moving a value from the layout that it is made in to the one that it is read in.
  double of_edge(const Edge& edge, const Split& from, const Split& to) const;
  double of_all(const std::vector<Split>& splits) const;
  /// What a site's pieces beyond a few add to the time of compiling, which in a wide plan can outlast their work.
  double of_width(const Split& split) const;
  bool is_wide(uint32_t pieces) const { return pieces > few_workers_; }
  /// Of the largest array that a site makes or reads, one piece's share.
  double piece_bytes(SiteId id, const Split& split) const;
  /// Those that share a port. It is 1 on a single machine.
  uint32_t workers_a_machine() const { return neighbours_; }

 private:
  uint32_t machines_along(const Split::Axis* axis) const;
  uint32_t machines_of(const Split& split) const;
  int64_t granule_of(const Site& site, const Split::Axis& axis) const;
  double share_of(const Site& site, const Split::Axis& axis) const;
  double work(const Site& site, const Split& split) const;
  double unevenness(const Site& site, const Split& split, const Split::Axis& across) const;
  Halo halo_by_indices(const Site& site, uint32_t parts) const;
  double halos(const Site& site, const Split& split) const;
  double combining(const Site& site, const Split& split) const;
  double storing(const Site& site, const Split& split) const;
  double crowding(const Site& site, const Split& split) const;

  const Graph& graph_;
  const Sites& sites_;
  double overhead_, machines_;
  double hop_, message_, byte_, compiling_;
  double near_hop_, near_byte_, memory_byte_;
  uint32_t few_workers_, team_, neighbours_ = 1;
  std::vector<uint32_t> slices_;  ///< How many read each site.
  std::vector<bool> is_ring_;     ///< By dimension: its ends are neighbours.
  double cache_bytes_;            ///< Of a team's cores.
  double roomy_bytes_ = HUGE_VAL;
  mutable std::mutex counting_;
};

}  // namespace loomsplit::partition
