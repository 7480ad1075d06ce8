#include "partition/layout/prices.h"

#include <algorithm>
#include <cmath>

#include "base/rounding.h"
#include "graph/sum_order.h"
#include "partition/common/cost.h"
#include "partition/common/hardware.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"
#include "partition/common/tree.h"
#include "partition/layout/layout.h"

namespace loomsplit::partition {
namespace {

constexpr double kCompilingAPiece = 200;
constexpr double kStartingAPiece = 20;
/// A worker holds about this many large pieces.
constexpr double kArraysAtOnce = 16;
constexpr double kCrowdedByte = 1000;
/// Of its work, what a tile must gain over a slab.
constexpr double kTiling = 0.03;
/// A product makes its columns in panels of this many bytes, and a narrower piece takes as long.
constexpr int64_t kPanelBytes = 128;
/// A stencil's slices each count a halo, but wait for them together, and several sweeps share one deep halo.
constexpr double kHalosAHop = 12;

double pieces_of(const Split& split) {
  double pieces = 1;
  for (const Split::Axis& axis : split.axes) pieces *= axis.parts;
  return pieces;
}

/// Into how many a face is cut. A short axis leaves its further parts empty.
double pieces_across(const Site& site, const Split& split, const Split::Axis& across) {
  int64_t pieces = 1;
  for (const Split::Axis& axis : split.axes)
    pieces *= &axis == &across ? 1 : std::min<int64_t>(axis.parts, site.factors[axis.factor].extent);
  return static_cast<double>(pieces);
}

double parts_within(const Split::Axis& one, const Split::Axis& other) {
  if (one.parts * one.stride != other.parts * other.stride) return HUGE_VAL;
  return static_cast<double>(std::max(one.parts, other.parts)) / std::min(one.parts, other.parts);
}

Halo shifted(const Tie& tie, int64_t operand_extent, int64_t factor_extent, uint32_t parts) {
  const auto extent = static_cast<double>(operand_extent), first = static_cast<double>(tie.offset);
  const double span = static_cast<double>(factor_extent) * tie.scale;
  double shift = std::max(std::abs(first), std::abs(first + span - extent));
  // Whether whole laps line up depends on both splits: see `of_edge`.
  if (span > 0 && laps_between(extent, span) > 1) {
    const double lap = std::min(extent, span);
    shift = std::max(std::abs(std::remainder(first, lap)), std::abs(std::remainder(first + span - extent, lap)));
  }
  return {std::min({shift, std::ceil(std::max(extent, std::abs(span)) / parts), extent, std::abs(span)})};
}

/// Whether it joins the end of an array to its start.
bool is_roll(const Graph& graph, const Node& node) {
  if (node.op != Op::concatenate || node.operands.size() != 2) return false;
  const Node &end = graph[node.operands[0]], &start = graph[node.operands[1]];
  return end.op == Op::slice && start.op == Op::slice && end.operands[0] == start.operands[0] &&
         graph[end.operands[0]].type == node.type;
}

}  // namespace

const Split::Axis* Split::find(size_t factor) const {
  const auto found = std::ranges::find(axes, factor, &Axis::factor);
  return found == axes.end() ? nullptr : found;
}

Prices::Prices(const Graph& graph, const Sites& sites, const Target& target, double overhead)
    : graph_(graph),
      sites_(sites),
      overhead_(overhead),
      machines_(target.machine_count()),
      few_workers_(std::max(target.few_workers / target.team_of(0), target.few_workers / 8)),
      team_(target.team_of(0)),
      cache_bytes_(team_ * target.speed_of(0).core_cache_bytes) {
  const Hardware hardware(target);
  const Hardware::Passage empty = hardware.furthest(0), one_byte = hardware.furthest(1);
  hop_ = overhead * empty.latency;
  // A worker sends about as much as it receives. Its port works meanwhile.
  message_ = overhead * 2 * empty.at_each_end;
  byte_ = overhead * std::max(2 * (one_byte.at_each_end - empty.at_each_end), one_byte.at_port - empty.at_port);
  near_hop_ = overhead * 1000 * (target.within_machine.latency_us + target.within_machine.message_us);
  memory_byte_ = hardware.memory_byte(0);
  near_byte_ = overhead * target.within_machine.byte_ns;
  if (machines_ > 1) neighbours_ = target.workers_on(0);
  slices_.resize(sites.sites.size());
  for (const Edge& edge : sites.edges) slices_[edge.from] += graph[sites.sites[edge.to].node].op == Op::slice ? 1 : 0;
  is_ring_.resize(sites.dimensions.size());
  for (const Site& site : sites.sites) {
    if (!site.is_hub && is_roll(graph, graph[site.node])) is_ring_[site.dimensions[axis_of(graph[site.node])]] = true;
  }
  compiling_ = target.use_every_worker ? 0 : overhead * kCompilingAPiece;
  if (target.minimizes_memory()) roomy_bytes_ = static_cast<double>(target.memory_bytes) / kArraysAtOnce;
}

/// The parts of an axis that differ in their machine. On a single machine every worker counts as one.
uint32_t Prices::machines_along(const Split::Axis* axis) const {
  return axis == nullptr ? 1 : std::min(axis->parts, divide_up(axis->parts * axis->stride, neighbours_));
}

uint32_t Prices::machines_of(const Split& split) const {
  uint32_t machines = 1;
  for (const Split::Axis& axis : split.axes) machines *= machines_along(&axis);
  return machines;
}

int64_t Prices::granule_of(const Site& site, const Split::Axis& axis) const {
  return site.measures[axis.factor].granule_for(site.factors[axis.factor].extent, axis.parts * axis.laps);
}

/// The largest part of a factor, as a share of the whole.
double Prices::share_of(const Site& site, const Split::Axis& axis) const {
  const Factor& factor = site.factors[axis.factor];
  if (factor.in_turn && !factor.is_exact) return 1;
  const Node& node = graph_[site.node];
  if (is_indexed_update(node.op) && axis.factor < node.type.shape.size()) {
    // Unless its terms are divided too, one piece may have them all.
    const auto divides = [&](const std::optional<Tie>& tie) { return tie && tie->factor == axis.factor; };
    if (std::ranges::none_of(site.factors.operands[is_scatter(node.op) ? 2 : 1], divides)) return 1;
  }
  const bool looks_up = node.op == Op::take || node.op == Op::take_along_axis || node.op == Op::dynamic_slice;
  if (looks_up && axis.factor >= node.type.shape.size()) return 1;  // Each piece offers a whole result.
  const bool is_columns = node.op == Op::matmul && axis.factor + 1 == node.type.shape.size();
  const int64_t panel = is_columns ? kPanelBytes / size_of(node.type.dtype) : 1;
  const auto granule = static_cast<double>(std::max({factor.granule, factor.least, granule_of(site, axis), panel}));
  const auto extent = static_cast<double>(factor.extent);
  return std::min(1.0, std::ceil(extent / granule / axis.parts / axis.laps) * axis.laps * granule / extent);
}

double Prices::work(const Site& site, const Split& split) const {
  const Node& node = graph_[site.node];
  if (!has_kernel(node.op) || site.is_view) return 0;
  double share = 1;
  for (const Split::Axis& axis : split.axes) share *= share_of(site, axis);
  double time = share * estimate_nanoseconds(graph_, site.node);
  const double hands = hands_for(time, team_);
  time /= hands;
  // A team's members share their way to memory, which fused operations mostly take once between two of them.
  if (team_ > 1 && share * site.bytes > cache_bytes_) time = std::max(time, memory_byte_ * share * site.bytes / 2);
  for (size_t operand = 0; operand < node.operands.size(); ++operand) {
    const Type& type = graph_[node.operands[operand]].type;
    const Ties& ties = site.factors.operands[operand];
    auto bytes = static_cast<double>(type.bytes());
    for (size_t axis = 0; axis < ties.size(); ++axis) {
      const Split::Axis* divided = ties[axis] ? split.find(ties[axis]->factor) : nullptr;
      if (divided == nullptr) continue;
      bytes *= share_of(site, *divided);
      if (axis + 1 == ties.size() && operand == 0) {
        const Type& passed = is_indexed_update(node.op)      ? graph_[node.operands[is_scatter(node.op) ? 2 : 1]].type
                             : has_computed_indices(node.op) ? node.type
                                                             : type;
        const auto rows = static_cast<double>(passed.elements()) / static_cast<double>(type.shape[axis]);
        time += overhead_ * kStartingARow * rows * divided->parts / pieces_of(split) / hands;
      }
    }
    // A product reads all of an operand that isn't divided, however little of the arithmetic it does.
    if (node.op == Op::matmul) time += memory_byte_ * bytes;
  }
  // Tiles are loaded, stored and restored by way of slabs, so they have to gain something.
  if (split.axes.size() > 1) time *= 1 + overhead_ * kTiling;
  return time + (split.axes.empty() ? 0 : overhead_ * kStartingAPiece);
}

/// How much larger a tile's face is than an even share. Hundreds of workers may be more than its sides have leaves for.
double Prices::unevenness(const Site& site, const Split& split, const Split::Axis& across) const {
  double times = 1;
  for (const Split::Axis& axis : split.axes) {
    const int64_t extent = site.factors[axis.factor].extent;
    if (&axis != &across && pieces_of(split) > few_workers_)
      times *= static_cast<double>(round_up(extent, granule_of(site, axis) * axis.parts)) / static_cast<double>(extent);
  }
  return times;
}

/// Indices remember what has been counted of them, and the search asks from several threads.
Halo Prices::halo_by_indices(const Site& site, uint32_t parts) const {
  const std::lock_guard lock(counting_);
  return site.pattern->halo(parts);
}

/// Where a piece and the part of an operand that it reads don't line up.
double Prices::halos(const Site& site, const Split& split) const {
  double time = 0;
  for (const uint32_t index : site.edges) {
    const Edge& edge = sites_.edges[index];
    const Site& from = sites_.sites[edge.from];
    if (&sites_.sites[edge.to] != &site || from.loadable) continue;
    const Type& type = graph_[from.node].type;
    const Ties& ties = site.factors.operands[edge.operand];
    for (size_t axis = 0; axis < ties.size(); ++axis) {
      const Split::Axis* divided = ties[axis] ? split.find(ties[axis]->factor) : nullptr;
      if (divided == nullptr) continue;
      // A halo may be deeper than a worker's part, and still cross to another machine whole.
      const uint32_t apart = machines_along(divided) > 1 ? machines_along(divided) : divided->parts;
      Halo halo = ties[axis]->through == Tie::Through::nothing
                      ? shifted(*ties[axis], type.shape[axis], site.factors[divided->factor].extent, apart)
                  : ties[axis]->through == Tie::Through::targets ? halo_by_indices(site, divided->parts)
                                                                 : Halo{};
      const int64_t leaf = site.factors[divided->factor].granule;
      if (granule_of(site, *divided) % leaf != 0) halo.rows += static_cast<double>(leaf);
      if (halo.rows < 0.5) continue;
      const double row = static_cast<double>(type.bytes()) / static_cast<double>(type.shape[axis]);
      // However many slices a stencil has, one halo comes from each side.
      const double sharing = graph_[site.node].op == Op::slice ? std::max(1.0, slices_[edge.from] / 2.0) : 1;
      const double bytes = halo.rows * row / pieces_across(site, split, *divided) / sharing *
                           unevenness(site, split, *divided) * (split.axes.size() == 1 ? site.share_sent : 1);
      // Neighbours along an inner axis of the grid may share a machine. Along another, those beside them share a port.
      const bool is_near = machines_ > 1 && machines_along(divided) == 1;
      const bool has_two_sides = machines_along(divided) > 2 || is_ring_[site.dimensions[divided->factor]];
      const double beside = std::min<double>(std::min(divided->stride, neighbours_), pieces_of(split) / divided->parts);
      const double crossing = beside * divided->laps * (has_two_sides || machines_ == 1 ? 1 : 0.5);
      const double wait = site.pattern != nullptr ? halo.hops * hop_ : hop_ / kHalosAHop;
      time += edge.repeats *
              (is_near ? near_hop_ + near_byte_ * bytes : wait + halo.owners * message_ + byte_ * bytes * crossing);
    }
  }
  return time;
}

/// Partial results go up a tree, and what is made of them mostly comes down again. That hop isn't counted, since an
/// operation that gathers its terms would need it too.
double Prices::combining(const Site& site, const Split& split) const {
  const Node& node = graph_[site.node];
  const bool accumulates =
      (node.op == Op::sum || node.op == Op::matmul || node.op == Op::tally) && is_float(node.type.dtype);
  auto bytes = static_cast<double>(accumulates ? node.type.elements() * kAccumulatorWords * 8 : node.type.bytes());
  double parts = 1, machines = 1, tiles = 1;
  for (const Split::Axis& axis : split.axes) {
    if (site.factors[axis.factor].in_turn) {
      const int64_t rows = node.op == Op::cumsum ? site.factors[axis.factor].extent : 1;
      const double carried = site.bytes / static_cast<double>(rows) * axis.parts / pieces_of(split);
      const double fan = std::min<double>(axis.parts, totals_a_scan(static_cast<int64_t>(carried)));
      const double levels = fan < axis.parts ? std::ceil(std::log(axis.parts) / std::log(fan)) : 1;
      const double passing = site.factors[axis.factor].is_exact ? 2 * levels * (hop_ + fan * byte_ * carried)
                                                                : machines_ * (hop_ + byte_ * carried);
      return passing + axis.parts * message_;
    }
    if (axis.factor < node.type.shape.size()) {
      bytes *= share_of(site, axis);
      tiles *= axis.parts;
    } else {
      parts *= axis.parts;
      machines *= machines_along(&axis);
    }
  }
  if (parts == 1 || node.op == Op::check) return 0;
  // A machine's workers total a share each of a single tile.
  const double levels = std::log2(parts / machines);
  const double within = levels * near_hop_ + (tiles == 1 ? std::min(levels, 1.0) : levels) * near_byte_ * bytes;
  if (machines == 1) return 2 * within;
  // Machines total a slice each of a single tile. Otherwise all the tiles of a machine share its port.
  const double terms = tiles == 1 && machines_ > 1 ? 1 : std::log2(machines) * tiles * machines / machines_of(split);
  return hop_ + 2 * (within + std::log2(machines) * message_ + terms * byte_ * bytes);
}

/// Once a plan hasn't fitted, a piece that holds too much of an array costs more than any way of dividing it.
double Prices::crowding(const Site& site, const Split& split) const {
  if (roomy_bytes_ == HUGE_VAL || site.is_view) return 0;
  const auto excess = [&](NodeId value, const auto& factor_of) {
    const Type& type = graph_[value].type;
    auto bytes = static_cast<double>(type.bytes());
    for (size_t axis = 0; axis < type.shape.size(); ++axis) {
      const Split::Axis* divided = factor_of(axis);
      if (divided != nullptr) {
        const auto extent = static_cast<double>(type.shape[axis]);
        bytes *= std::ceil(extent / divided->parts) / extent;
      }
    }
    return std::max(bytes - roomy_bytes_, 0.0);
  };
  double bytes = excess(site.node, [&](size_t axis) { return split.find(axis); });
  const Node& node = graph_[site.node];
  for (size_t operand = 0; is_work(node) && node.op != Op::slice && operand < node.operands.size(); ++operand) {
    const Ties& ties = site.factors.operands[operand];
    bytes += excess(node.operands[operand],
                    [&](size_t axis) { return ties[axis] ? split.find(ties[axis]->factor) : nullptr; });
  }
  return kCrowdedByte * bytes;
}

/// An output that lies in short runs changes its layout before it is stored.
double Prices::storing(const Site& site, const Split& split) const {
  const Shape& shape = graph_[site.node].type.shape;
  double run = site.bytes, rows = 1;
  for (size_t axis = 0; axis < shape.size(); rows *= static_cast<double>(shape[axis++])) {
    if (const Split::Axis* divided = split.find(axis))
      run = rows == 1 ? site.bytes : site.bytes / rows / divided->parts;
  }
  return run < std::min<double>(site.bytes, kLeastStoredRun) ? byte_ * site.bytes * neighbours_ / pieces_of(split) : 0;
}

double Prices::of_site(SiteId id, const Split& split) const {
  const Site& site = sites_.sites[id];
  if (site.is_hub) return 0;
  double time = site.repeats * (work(site, split) + combining(site, split)) + halos(site, split);
  // A hint is followed unless that would double the time.
  for (size_t factor = 0; factor < site.factors.size(); ++factor) {
    const bool hinted = site.factors[factor].divisible && sites_.dimensions[site.dimensions[factor]].hinted;
    if (hinted && split.find(factor) == nullptr) time += site.repeats * work(site, split);
  }
  if (site.must_divide_weights) {
    auto bytes = static_cast<double>(graph_[graph_[site.node].operands[1]].type.bytes());
    for (const Split::Axis& axis : split.axes) bytes /= axis.factor + 2 >= site.factors.size() ? axis.parts : 1;
    time += site.repeats * kCrowdedByte * bytes;
  }
  if (site.is_output) time += storing(site, split);
  double pieces = split.axes.empty() ? 0 : pieces_of(split);
  for (const Split::Axis& axis : split.axes) pieces *= axis.laps;
  return time + site.repeats * crowding(site, split) + compiling_ * pieces;
}

double Prices::of_edge(const Edge& edge, const Split& from, const Split& to) const {
  const Site& maker = sites_.sites[edge.from];
  if (maker.loadable) return 0;
  const Ties& ties = sites_.sites[edge.to].factors.operands[edge.operand];
  // Each count is of workers, and then of machines.
  std::array<double, 2> owners{1, 1}, distinct_parts{1, 1},
      readers{pieces_of(to), static_cast<double>(machines_of(to))};
  bool lined_up = true, machines_line_up = true;
  double nested = 1;  // Parts of one side in a part of the other, if one only leaves out workers of the other's grid.
  double missed_laps = 0;
  for (size_t axis = 0; axis < ties.size(); ++axis) {
    const Split::Axis *made = from.find(axis), *read = ties[axis] ? to.find(ties[axis]->factor) : nullptr;
    // One row that is cut from a long axis or joined to one, as a ghost row is, concerns one part and is a halo.
    const int64_t made_rows = maker.factors[axis].extent;
    const int64_t read_rows = ties[axis] ? sites_.sites[edge.to].factors[ties[axis]->factor].extent : made_rows;
    if (std::min(made_rows, read_rows) == 1 && std::max(made_rows, read_rows) > kMostLaps) {
      if (read != nullptr) readers = {readers[0] / read->parts, readers[1] / machines_along(read)};
      continue;
    }
    if (made != nullptr) owners = {owners[0] * made->parts, owners[1] * machines_along(made)};
    if (read != nullptr) distinct_parts = {distinct_parts[0] * read->parts, distinct_parts[1] * machines_along(read)};
    machines_line_up &=
        machines_along(made) == machines_along(read) &&
        (machines_along(made) == 1 || std::max(made->stride, neighbours_) == std::max(read->stride, neighbours_));
    lined_up &= made && read ? made->parts == read->parts && made->stride == read->stride : made == read;
    nested *= made && read ? parts_within(*made, *read) : made == read ? 1 : HUGE_VAL;
    if (made != nullptr && read != nullptr && ties[axis]->through == Tie::Through::nothing) {
      const auto extent = static_cast<double>(maker.factors[axis].extent);
      const double span = static_cast<double>(sites_.sites[edge.to].factors[read->factor].extent) * ties[axis]->scale;
      const int64_t laps = span > 0 ? laps_between(extent, span) : 1;
      const auto [more, fewer] = extent > span ? std::pair(made->laps, read->laps) : std::pair(read->laps, made->laps);
      const bool is_sliver = kMostLaps * std::abs(span) < extent || kMostLaps * extent < std::abs(span);
      if (more != fewer * laps && !is_sliver) missed_laps += static_cast<double>(laps);
    }
  }
  if (lined_up && owners == readers)
    return edge.repeats * missed_laps * (hop_ / kHalosAHop + message_ + byte_ * edge.bytes / distinct_parts[0]);
  const auto busiest = [&](size_t level, bool is_broadcast) {
    const double copies = readers[level] / owners[level];
    return edge.bytes / distinct_parts[level] *
           std::max(1.0, is_broadcast ? std::min(copies, double{kMostNeighbours}) : copies);
  };
  const double among_all = std::max(readers[0], owners[0]);
  const double peers = lined_up                   ? std::min(readers[0] / owners[0], double{kMostNeighbours})
                       : among_all > few_workers_ ? std::min(nested * readers[0] / distinct_parts[0], among_all)
                                                  : among_all;
  const bool is_near = machines_ > 1 && machines_line_up && owners[1] == readers[1] && missed_laps == 0;
  // A small, whole value reaches a worker once for all its readers, as a mask does for the layers of a model.
  const bool is_for_many =
      from.axes.empty() && edge.bytes <= kMediumBytes && distinct_parts[0] == 1 && maker.readers > kMostNeighbours;
  const double sharing = is_for_many ? maker.readers : 1;
  return edge.repeats / sharing *
         (is_near ? near_hop_ * peers + near_byte_ * busiest(0, lined_up)
                  : hop_ + message_ * peers + byte_ * busiest(1, machines_line_up));
}

double Prices::of_width(const Split& split) const {
  return overhead_ * kCompilingANode * std::max(0.0, pieces_of(split) - few_workers_);
}

double Prices::piece_bytes(SiteId id, const Split& split) const {
  double bytes = sites_.sites[id].bytes;
  const Node& node = graph_[sites_.sites[id].node];
  for (const NodeId operand : node.operands) {
    if (!sites_.sites[id].is_hub && node.op != Op::slice)
      bytes = std::max(bytes, static_cast<double>(graph_[operand].type.bytes()));
  }
  return bytes / pieces_of(split);
}

double Prices::of_all(const std::vector<Split>& splits) const {
  double price = 0;
  for (SiteId site = 0; site < splits.size(); ++site) price += of_site(site, splits[site]);
  for (const Edge& edge : sites_.edges) price += of_edge(edge, splits[edge.from], splits[edge.to]);
  return price;
}

}  // namespace loomsplit::partition
