#include "tape/pipeline_draft.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "graph/sum_order.h"
#include "tape/effort.h"

namespace loomsplit::tape {
namespace {

using Draft = PipelineDraft;
using Axes = std::array<Pipeline::Axis, 3>;

/// Rims along a row are whole vectors.
constexpr int64_t kRimColumns = 8;
/// Each column of tiles has its own list of formulas.
constexpr int64_t kMostTilesAlong = 2048;
constexpr double kNanosecondsOfACall = 30;
/// Starting on a stretch of memory that doesn't follow the last costs as much as these bytes.
constexpr double kOfAStretch = 256;
/// Arithmetic takes this much longer each time that the bytes in use double, beyond those that fit the cache.
constexpr double kSlowdownOfADoubling = 0.6;
/// At the end a member waits for about this share of a tile, more than even shares would make it.
constexpr double kLastWait = 0.25;

struct Rim {
  Point before{}, after{};

  bool operator==(const Rim&) const = default;
};

/// Copies a row from its first argument to its second, or reduces it there as `like` does.
Formula passing_on(DType dtype, int64_t length, const Formula* like = nullptr) {
  Formula formula{.length = length, .registers = 1, .segments = {{0, length, length == 1 ? 0 : 1, 0}}};
  formula.instructions.push_back({.in = dtype, .out = dtype, .operands = {0, 1}});
  if (like == nullptr) formula.instructions[0].store = 1;
  if (like != nullptr) formula.leaf = like->leaf, formula.reduction = like->reduction, formula.totals = 1;
  return formula;
}

/// For one choice of the axis along which the tiles are swept.
class Finisher {
 public:
  Finisher(Draft draft, bool sweeps_rows, const MemoryPlanner& memory, const Thresholds& thresholds)
      : draft_(std::move(draft)), memory_(memory), thresholds_(thresholds), is_swapped_(sweeps_rows) {
    find_domain();
    if (sweeps_rows) for_each_point([](Point& point) { std::swap(point[kPlanes], point[kRows]); });
    find_rims();
    for (size_t loop = draft_.loops.size(); loop-- > 0; find_rims()) add_exits(loop);
    choose_tiles();
  }

  double effort() const { return effort_; }

  FinishedPipeline finish() && {
    for (const size_t axis : {kRows, kColumns}) {
      if (axes_[axis].tiles > 1) continue;
      for (Rim& rim : rims_) rim.before[axis] = rim.after[axis] = 0;
    }
    made_.pipeline.arrays.push_back({.bytes = sizeof(int64_t)});
    lay_out_rings();
    for (size_t loop = 0; loop < draft_.loops.size(); ++loop) {
      for (const Draft::Box& box : draft_.loops[loop].boxes) add_step(box, rims_[loop]);
    }
    for (const Draft::Loop& loop : draft_.loops) add_writes(loop);
    made_.pipeline.axes = axes_;
    made_.pipeline.effort = static_cast<int64_t>(effort_);
    return std::move(made_);
  }

 private:
  struct Ring {
    int64_t planes = 1, offset = 0;
    Point strides{};
  };
  /// An array in memory, and how far beyond a tile the loops go in it.
  struct Stream {
    double bytes = 0;
    Rim rim;
    int64_t least_ahead = INT64_MAX;
  };

  void for_each_use(auto visit) {
    for (size_t loop = 0; loop < draft_.loops.size(); ++loop) {
      for (Draft::Box& box : draft_.loops[loop].boxes) {
        for (Draft::Use& use : box.uses) visit(loop, box, use);
      }
    }
  }

  void for_each_point(auto visit) {
    visit(extents_);
    for (Draft::Array& array : draft_.arrays | std::views::values) visit(array.begin), visit(array.end);
    for (Draft::Loop& loop : draft_.loops) {
      for (Draft::Box& box : loop.boxes) visit(box.begin), visit(box.end);
    }
    for_each_use([&](size_t /*loop*/, const Draft::Box& /*box*/, Draft::Use& use) {
      visit(use.strides);
      if (use.shift) visit(*use.shift);
    });
  }

  /// It starts at 0.
  void find_domain() {
    for (size_t axis = 0; axis < extents_.size(); ++axis) {
      int64_t least = INT64_MAX;
      for (const Draft::Loop& loop : draft_.loops) {
        for (const Draft::Box& box : loop.boxes) least = std::min(least, box.begin[axis]);
      }
      const auto move = [&](auto& box) {
        box.begin[axis] -= least;
        extents_[axis] = std::max(extents_[axis], box.end[axis] -= least);
      };
      std::ranges::for_each(draft_.arrays | std::views::values, move);
      for (Draft::Loop& loop : draft_.loops) std::ranges::for_each(loop.boxes, move);
    }
  }

  /// The shorter way round.
  int64_t wrapped(int64_t shift, size_t axis) const {
    return 2 * std::abs(shift) <= extents_[axis] ? shift : shift + (shift > 0 ? -extents_[axis] : extents_[axis]);
  }

  bool is_in_a_ring(const Draft::Use& use) const { return use.shift && draft_.arrays.at(use.at.base).is_passed_on; }

  /// A sum's leaves count from its own first column, so its tiles are moved by as much.
  void find_rims() {
    rims_.assign(draft_.loops.size(), {});
    for (size_t loop = draft_.loops.size(); loop-- > 0;) {
      Rim& rim = rims_[loop];
      for (const Draft::Box& box : draft_.loops[loop].boxes) {
        if (box.formula.reduces() && rim == Rim{})
          rim.before[kColumns] = -box.begin[kColumns], rim.after[kColumns] = box.begin[kColumns];
        for (const Draft::Use& use : box.uses) {
          if (use.shift && !use.writes) widen(rims_[draft_.arrays.at(use.at.base).loop], rim, *use.shift);
        }
      }
    }
  }

  void widen(Rim& rim, const Rim& of_reader, const Point& shifts) {
    for (size_t axis = 0; axis < shifts.size(); ++axis) {
      const int64_t shift = wrapped(shifts[axis], axis), whole = axis == kColumns ? kRimColumns : 1;
      wraps_[axis] = wraps_[axis] || shift != shifts[axis];
      rim.before[axis] = round_up(std::max(rim.before[axis], of_reader.before[axis] - shift), whole);
      rim.after[axis] = round_up(std::max(rim.after[axis], of_reader.after[axis] + shift), whole);
    }
  }

  /// A loop that feeds others writes only to rings, and new loops take what is wanted from there to memory. So
  /// nothing is stored or summed in a rim. Without a rim, it may write to memory what it doesn't pass on.
  void add_exits(size_t loop) {
    const auto feeds_others = [&](const auto& array) { return array.second.loop == loop && array.second.is_passed_on; };
    if (std::ranges::none_of(draft_.arrays, feeds_others)) return;
    const bool has_rim = rims_[loop] != Rim{};
    if (has_rim && draft_.loops[loop].boxes[0].formula.reduces()) add_sums(loop);
    for (auto& [storage, array] : draft_.arrays) {
      if (array.loop != loop || !(array.is_passed_on |= has_rim) || !array.is_wanted) continue;
      const Extents& shape = memory_.shape(storage);
      const int64_t item = size_of(array.dtype);
      Point strides{shape[2] * shape[3] * item, shape[3] * item, item};
      if (is_swapped_) std::swap(strides[kPlanes], strides[kRows]);
      draft_.loops.push_back({{{passing_on(array.dtype, shape[3]),
                                array.begin,
                                array.end,
                                {{.at = {storage}, .shift = Point{}}, {{storage}, strides, true}}}},
                              {{.storage = storage}}});
    }
  }

  void add_sums(size_t loop) {
    Draft::Loop sums;
    for (Draft::Box& box : draft_.loops[loop].boxes) {
      Formula& formula = box.formula;
      Instruction& last = formula.instructions.back();
      const Draft::Use totals = box.uses[formula.totals];
      if (last.store == Instruction::kNone) {
        const StorageId terms = UINT32_MAX - loop;
        draft_.arrays[terms] = {.loop = loop, .dtype = last.out};
        box.uses[last.store = formula.totals] = {.at = {terms}, .writes = true, .shift = Point{}};
      } else {
        box.uses.pop_back();
      }
      const StorageId terms = box.uses[last.store].at.base;
      sums.boxes.push_back({passing_on(last.out, formula.length, &formula),
                            box.begin,
                            box.end,
                            {{.at = {terms}, .shift = Point{}}, totals}});
      sums.writes = {{.storage = totals.at.base}};
      formula.totals = Instruction::kNone;
      formula.leaf = 0;
    }
    std::erase_if(draft_.loops[loop].writes,
                  [&](const auto& write) { return write.storage == sums.writes[0].storage; });
    draft_.loops.push_back(std::move(sums));
  }

  void find_rings_and_streams() {
    for_each_use([&](size_t loop, const Draft::Box& box, const Draft::Use& use) {
      const Rim& rim = rims_[loop];
      if (is_in_a_ring(use)) {
        const int64_t ahead = rims_[draft_.arrays.at(use.at.base).loop].after[kPlanes] - rim.after[kPlanes];
        int64_t& planes = rings_[use.at.base].planes;
        planes = std::max(planes, ahead - wrapped((*use.shift)[kPlanes], kPlanes) + 1);
        return;
      }
      Stream& stream = streams_[use.at.base];
      double bytes = static_cast<double>(box.formula.widest_item());
      for (size_t axis = 0; axis < extents_.size(); ++axis) {
        bytes *= static_cast<double>(box.end[axis] - box.begin[axis]);
        stream.rim.before[axis] = std::max(stream.rim.before[axis], rim.before[axis]);
        stream.rim.after[axis] = std::max(stream.rim.after[axis], rim.after[axis]);
      }
      stream.bytes = std::min(stream.bytes + bytes, static_cast<double>(memory_.bytes(use.at.base)));
      stream.least_ahead = std::min(stream.least_ahead, rim.after[kPlanes]);
    });
  }

  static int64_t span_of(const Axes& axes, const Rim& rim, size_t axis) {
    const bool has_rim = axis == kPlanes || axes[axis].tiles > 1;
    return axes[axis].widest() + (has_rim ? rim.before[axis] + rim.after[axis] : 0);
  }

  /// How many times over the tiles and their rims cover the axis.
  static double cover_of(const Axes& axes, const Rim& rim, size_t axis) {
    return 1 + static_cast<double>((axes[axis].tiles - 1) * (rim.before[axis] + rim.after[axis])) /
                   static_cast<double>(axes[axis].extent);
  }

  double effort_with(const Axes& axes) const {
    const auto area_of = [&](const Rim& rim) {
      return static_cast<double>(span_of(axes, rim, kRows) * span_of(axes, rim, kColumns));
    };
    const auto points = static_cast<double>(extents_[kPlanes] * extents_[kRows] * extents_[kColumns]);
    const auto stretch =
        static_cast<double>(axes[kColumns].widest() * (axes[kColumns].tiles > 1 ? 1 : axes[kRows].widest()));
    double in_use = 0, traffic = 0, arithmetic = 0;
    for (const auto& [storage, ring] : rings_) {
      const Draft::Array& array = draft_.arrays.at(storage);
      in_use += area_of(rims_[array.loop]) * static_cast<double>(ring.planes * size_of(array.dtype));
    }
    for (const auto& [bytes, rim, least_ahead] : streams_ | std::views::values) {
      in_use += area_of(rim) * bytes / points * static_cast<double>(rim.after[kPlanes] - least_ahead + 2);
      traffic += bytes * cover_of(axes, rim, kPlanes) * cover_of(axes, rim, kRows) * cover_of(axes, rim, kColumns) *
                 (1 + kOfAStretch / sizeof(double) / stretch);
    }
    for (size_t loop = 0; loop < draft_.loops.size(); ++loop) {
      for (const Draft::Box& box : draft_.loops[loop].boxes) {
        const auto count = [&](size_t axis) { return static_cast<double>(box.end[axis] - box.begin[axis]); };
        const auto covered = [&](size_t axis) { return count(axis) * cover_of(axes, rims_[loop], axis); };
        const auto parts = [&](size_t axis) {
          return std::ceil(count(axis) / static_cast<double>(axes[axis].widest()));
        };
        arithmetic += covered(kPlanes) * parts(kColumns) *
                      (parts(kRows) * kNanosecondsOfACall +
                       nanoseconds_of(box.formula, covered(kRows), covered(kColumns) / parts(kColumns)));
      }
    }
    // Beyond a few doublings the rings are in no cache at all.
    const double excess = std::max(in_use / static_cast<double>(thresholds_.ring_bytes), 1.0);
    const double slowdown = 1 + kSlowdownOfADoubling * std::log2(excess) + std::max(excess - 4, 0.0);
    const double effort = traffic + arithmetic * slowdown * thresholds_.bytes_a_nanosecond;
    const int64_t tiles = axes[kPlanes].tiles * axes[kRows].tiles * axes[kColumns].tiles, members = thresholds_.members;
    const double longest = static_cast<double>(divide_up(tiles, members)) + (members > 1 ? kLastWait : 0);
    return effort * longest * static_cast<double>(members * axes[kPlanes].widest() * axes[kRows].widest()) *
           static_cast<double>(axes[kColumns].widest()) / points;
  }

  void choose_tiles() {
    find_rings_and_streams();
    Axes axes{{{extents_[kPlanes]}, {extents_[kRows]}, {.extent = extents_[kColumns], .granule = kLeafMultiple}}};
    for (const Draft::Loop& loop : draft_.loops) {
      int64_t& granule = axes[kColumns].granule;
      if (const Formula& formula = loop.boxes[0].formula; formula.reduces())
        granule = std::min(std::lcm(granule, formula.leaf), extents_[kColumns]);
    }
    const auto for_each_count = [&](size_t axis, auto visit) {
      const int64_t most = std::min(axes[axis].extent / axes[axis].granule, kMostTilesAlong);
      // Powers of two, and three times those.
      for (int64_t& tiles = axes[axis].tiles = 1; tiles <= std::max<int64_t>(most, 1);
           tiles += std::max<int64_t>(std::bit_floor<uint64_t>(tiles) / 2, 1))
        visit();
    };
    for_each_count(kColumns, [&] {
      for_each_count(kRows, [&] {
        for (const int64_t each : {0, 1, 2, 3, 4, 6, 8}) {
          const int64_t wanted = divide_up(each * thresholds_.members, axes[kRows].tiles * axes[kColumns].tiles);
          axes[kPlanes].tiles = std::clamp<int64_t>(wanted, 1, extents_[kPlanes]);
          if (const double effort = effort_with(axes); effort < effort_) effort_ = effort, axes_ = axes;
        }
      });
    });
    for (size_t axis = 0; axis < axes_.size(); ++axis)
      axes_[axis].wraps = wraps_[axis] && (axis == kPlanes || axes_[axis].tiles > 1);
  }

  /// An odd number of lines in a row spreads the rows over the sets of the cache.
  void lay_out_rings() {
    for (auto& [storage, ring] : rings_) {
      const Draft::Array& array = draft_.arrays.at(storage);
      const Rim& rim = rims_[array.loop];
      const int64_t item = size_of(array.dtype), row = cache_lines_of(span_of(axes_, rim, kColumns) * item) | 64;
      ring.strides = {span_of(axes_, rim, kRows) * row, row, item};
      ring.offset =
          std::exchange(made_.pipeline.ring_bytes, made_.pipeline.ring_bytes + ring.planes * ring.strides[kPlanes]) +
          rim.before[kRows] * row + rim.before[kColumns] * item;
    }
  }

  uint32_t array_for(StorageId storage) {
    const size_t index = std::ranges::find(made_.arrays, storage) - made_.arrays.begin();
    if (index == made_.arrays.size()) {
      made_.arrays.push_back(storage);
      made_.pipeline.arrays.push_back({static_cast<int64_t>(memory_.bytes(storage))});
    }
    return index + 1;
  }

  void add_step(const Draft::Box& box, const Rim& rim) {
    Pipeline::Step step{box.formula, box.begin, box.end, rim.before, rim.after};
    for (const Draft::Use& use : box.uses) {
      if (!is_in_a_ring(use)) {
        step.arguments.push_back({array_for(use.at.base), static_cast<int64_t>(use.at.offset), use.strides});
        continue;
      }
      const auto shift = [&](size_t axis) {
        return axes_[axis].wraps ? wrapped((*use.shift)[axis], axis) : (*use.shift)[axis];
      };
      const auto ring = rings_.find(use.at.base);
      const auto& [planes, offset, strides] = ring->second;
      step.arguments.push_back(
          {static_cast<uint32_t>(std::distance(rings_.begin(), ring)),
           offset + shift(kRows) * strides[kRows] + (shift(kColumns) + use.column) * strides[kColumns], strides, planes,
           shift(kPlanes)});
    }
    made_.pipeline.steps.push_back(std::move(step));
  }

  /// A loop that stores straight to memory has no rim, so it may replace an array that no other loop reads.
  void add_writes(const Draft::Loop& loop) {
    const auto goes_to_memory = [&](const MemoryPlanner::Write& write) {
      // A placement's border comes first, and stores none of the loop's other results.
      auto uses = loop.boxes | std::views::transform(&Draft::Box::uses) | std::views::join;
      return std::ranges::any_of(uses, [&](const Draft::Use& use) {
        return use.writes && use.at.base == write.storage && !is_in_a_ring(use);
      });
    };
    for (MemoryPlanner::Write write : loop.writes | std::views::filter(goes_to_memory)) {
      for_each_use([&](size_t other, const Draft::Box& /*box*/, const Draft::Use& use) {
        StorageIds& ids = write.overwritable;
        if (&draft_.loops[other] != &loop || use.shift)
          ids.erase(std::remove(ids.begin(), ids.end(), use.at.base), ids.end());
      });
      Pipeline::Array& array = made_.pipeline.arrays[array_for(write.storage)];
      array.is_written = true;
      array.is_updated =
          std::ranges::any_of(write.overwritable, [&](StorageId id) { return memory_.may_be_taken(id); });
      made_.writes.push_back(std::move(write));
    }
  }

  Draft draft_;
  const MemoryPlanner& memory_;
  const Thresholds& thresholds_;
  const bool is_swapped_;
  Point extents_{};
  std::array<bool, 3> wraps_{};
  std::vector<Rim> rims_;  ///< By loop.
  std::map<StorageId, Ring> rings_;
  std::map<StorageId, Stream> streams_;
  Axes axes_;
  double effort_ = HUGE_VAL;
  FinishedPipeline made_;
};

}  // namespace

FinishedPipeline finish_pipeline(PipelineDraft draft, const MemoryPlanner& memory, const Thresholds& thresholds) {
  Finisher by_planes(draft, false, memory, thresholds), by_rows(std::move(draft), true, memory, thresholds);
  return std::move(by_rows.effort() < by_planes.effort() ? by_rows : by_planes).finish();
}

}  // namespace loomsplit::tape
