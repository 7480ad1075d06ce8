// The workspace holds the rings, a formula's pointers, a tile's tables, and then the interpreter's workspace.
#include "tape/pipeline_program.h"

#include <map>
#include <ranges>

#include "base/error.h"
#include "tape/columns.h"
#include "tape/memory.h"

namespace loomsplit::tape {
namespace {

constexpr int64_t kFewestWovenColumns = 16;

/// Along an axis as it would be if it didn't wrap.
struct Range {
  int64_t begin = INT64_MIN, end = INT64_MAX;

  bool is_empty() const { return begin >= end; }
  Range operator&(const Range& other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  Range operator+(int64_t by) const { return {begin + by, end + by}; }
  Range before(const Range& other) const { return *this & Range{.end = other.begin}; }
  Range after(const Range& other) const { return *this & Range{.begin = other.end}; }
  bool operator==(const Range&) const = default;
};

uint64_t pointer_bytes(const Pipeline& pipeline) {
  size_t count = 0;
  for (const Pipeline::Step& step : pipeline.steps) count += step.arguments.size();
  return cache_lines_of(count * sizeof(char*));
}

/// Visits the points of the step's box that a tile and its rim have, and how far round the axis those lie from it.
void for_each_range(const Pipeline& pipeline, const Pipeline::Step& step, size_t axis, int64_t tile, auto visit) {
  const Pipeline::Axis& along = pipeline.axes[axis];
  const int64_t begin = along.first(tile) - step.before[axis], end = along.first(tile + 1) + step.after[axis];
  const int64_t laps = along.wraps ? divide_up(std::max(step.before[axis], step.after[axis]), along.extent) : 0;
  for (int64_t lap = -laps * along.extent; lap <= laps * along.extent; lap += along.extent) {
    const Range range = Range{begin, end} & (Range{step.begin[axis], step.end[axis]} + lap);
    if (!range.is_empty()) visit(range, lap);
  }
}

size_t most_ranges(const Pipeline& pipeline, const Pipeline::Step& step, size_t axis) {
  size_t most = 1;
  for (int64_t tile = 0; pipeline.axes[axis].wraps && tile < pipeline.axes[axis].tiles; ++tile) {
    size_t count = 0;
    for_each_range(pipeline, step, axis, tile, [&](const Range& /*range*/, int64_t /*lap*/) { ++count; });
    most = std::max(most, count);
  }
  return most;
}

/// The ranges that aren't round the axis.
Range own_range(const Pipeline& pipeline, const Pipeline::Step& step, size_t axis, int64_t tile) {
  Range own{0, 0};
  for_each_range(pipeline, step, axis, tile, [&](const Range& range, int64_t lap) { own = lap == 0 ? range : own; });
  return own;
}

/// Of the reads of an array, the one that is furthest ahead fetches its next plane.
FarArguments far_arguments_of(const Pipeline& pipeline, const Pipeline::Step& step) {
  const auto is_behind = [&](uint32_t array) {
    return std::ranges::any_of(pipeline.steps, [&](const Pipeline::Step& other) {
      return other.after[kPlanes] > step.after[kPlanes] &&
             other.end[kPlanes] - other.begin[kPlanes] > pipeline.axes[kPlanes].extent / 2 &&
             std::ranges::any_of(other.arguments, [&](const Pipeline::Argument& argument) {
               return argument.ring_planes == 0 && argument.array == array;
             });
    });
  };
  FarArguments far;
  std::map<uint32_t, uint16_t> foremost;
  for_each_run(step.formula, [&](const Run& run) {
    const Pipeline::Argument& argument = step.arguments[run.argument];
    if (argument.ring_planes > 0 || run.step != 1 || run.argument == step.formula.totals) return;
    if (run.writes && !pipeline.arrays[argument.array].is_updated) far.bypassing.push_back(run.argument);
    if (run.writes || 2 * run.count < step.formula.length || is_behind(argument.array)) return;
    uint16_t& first = foremost.try_emplace(argument.array, run.argument).first->second;
    if (argument.offset > step.arguments[first].offset) first = run.argument;
  });
  std::ranges::sort(far.bypassing);
  for (const auto& [array, index] : foremost) {
    const int64_t ahead = step.arguments[index].strides[pipeline.axes[kPlanes].extent > 1 ? kPlanes : kRows];
    if (ahead > 0 && ahead <= FarArguments::kFurthestAhead) far.fetched[index] = static_cast<int32_t>(ahead);
  }
  return far;
}

/// With rims along two axes, weaves lose as often as they gain: journal/weaves.md.
bool may_weave(const Pipeline& pipeline) {
  return pipeline.axes[kPlanes].extent == 1 || pipeline.axes[kRows].extent == 1;
}

template <class T>
void append(std::span<T>& table, size_t room, const T& entry) {
  ensure(table.size() < room, "a tile's table is full");
  table = {table.data(), table.size() + 1};
  std::construct_at(&table.back(), entry);
}

}  // namespace

PipelineProgram::Tables::Tables(const Pipeline& pipeline, const Weaver& weaver) {
  const auto patches = [&](const Pipeline::Step& step) {
    return most_ranges(pipeline, step, kPlanes) * most_ranges(pipeline, step, kRows);
  };
  const auto add = [&](const Pipeline::Step& step, size_t count) {
    jobs += count, pointers += count * step.arguments.size();
  };
  for (const Pipeline::Step& step : pipeline.steps) add(step, most_ranges(pipeline, step, kColumns) * patches(step));
  if (!may_weave(pipeline)) return;
  // A strand may also have columns on either side of its weave, and four patches around it.
  for (const Weaver::Group& group : weaver.groups()) {
    for (const uint32_t strand : group.strands) add(pipeline.steps[strand], 2 * patches(pipeline.steps[strand]) + 4);
  }
}

uint64_t PipelineProgram::Tables::bytes() const {
  return cache_lines_of(jobs * sizeof(Job) + pointers * (sizeof(Pointer) + sizeof(PerRowAxis)));
}

/// Makes each column of tiles its formulas.
class PipelineProgram::Cutter {
 public:
  struct Formulas {
    std::vector<Formula> formulas;
    std::vector<FarArguments> far;

    uint32_t add(Formula formula, const FarArguments& own) {
      uint32_t index = 0;
      while (index < far.size() && (formulas[index] != formula || far[index] != own)) ++index;
      if (index == far.size()) formulas.push_back(std::move(formula)), far.push_back(own);
      return index;
    }
  };

  Cutter(const Pipeline& pipeline, const Weaver& weaver, int64_t cache_bytes) : pipeline_(pipeline), weaver_(weaver) {
    int64_t bytes_read = 0;
    for (const Pipeline::Array& array : pipeline.arrays) bytes_read += array.is_written ? 0 : array.bytes;
    for (const Pipeline::Step& step : pipeline.steps) {
      far_.push_back(far_arguments_of(pipeline, step));
      if (bytes_read < cache_bytes) far_.back().bypassing.clear();
    }
  }

  Column cut(int64_t tile, bool weaves) {
    Column column;
    uint32_t step = 0;
    for (const Weaver::Group& group : weaver_.groups()) {
      const std::optional<Range> common = weaves ? common_columns(group, tile) : std::nullopt;
      if (!common) continue;
      for (; step < group.first; ++step) add_parts(column, step, tile);
      const auto first_part = static_cast<uint32_t>(column.parts.size());
      for (; step < group.end; ++step)
        add_parts(column, step, tile, *common, std::ranges::binary_search(group.strands, step));
      column.weaves.push_back({first_part, static_cast<uint32_t>(column.parts.size()),
                               add_weave(group, std::span(column.parts).subspan(first_part))});
    }
    for (; step < pipeline_.steps.size(); ++step) add_parts(column, step, tile);
    return column;
  }

  Formulas plain, woven;

 private:
  /// No leaf of a sum may be cut.
  std::optional<Range> common_columns(const Weaver::Group& group, int64_t tile) const {
    const auto columns = [&](uint32_t step) { return own_range(pipeline_, pipeline_.steps[step], kColumns, tile); };
    Range common;
    for (const uint32_t step : group.strands) common = common & columns(step);
    const auto is_cut = [&](uint32_t step) {
      return pipeline_.steps[step].formula.reduces() && columns(step) != common;
    };
    if (common.end - common.begin < kFewestWovenColumns || std::ranges::any_of(group.strands, is_cut)) return {};
    return common;
  }

  void add_parts(Column& column, uint32_t index, int64_t tile, const Range& common = {0, 0}, bool is_strand = false) {
    const Pipeline::Step& step = pipeline_.steps[index];
    for_each_range(pipeline_, step, kColumns, tile, [&](const Range& all, int64_t lap) {
      const auto add = [&](const Range& range, Part::Place place) {
        if (range.is_empty()) return;
        Part& part = column.parts.emplace_back(Part{.step = index, .place = place});
        const int64_t start = step.begin[kColumns] + lap, in_tile = start - pipeline_.axes[kColumns].first(tile);
        for (const Pipeline::Argument& argument : step.arguments)
          part.offsets.push_back(argument.offset +
                                 (argument.ring_planes > 0 ? in_tile * argument.strides[kColumns] : 0));
        const auto skip = [&](uint16_t argument, int64_t bytes) { part.offsets[argument] += bytes; };
        part.formula = plain.add(columns_of(step.formula, range.begin - start, range.end - start, skip), far_[index]);
      };
      if (!is_strand || lap != 0) return add(all, (all & common).is_empty() ? Part::Place::apart : Part::Place::across);
      add(all.before(common), Part::Place::apart);
      add(common, Part::Place::woven);
      add(all.after(common), Part::Place::apart);
    });
  }

  uint32_t add_weave(const Weaver::Group& group, std::span<const Part> parts) {
    std::vector<uint32_t> formulas;
    for (const Part& part : parts) {
      if (part.place == Part::Place::woven) formulas.push_back(part.formula);
    }
    const auto [known, is_new] = weaves_.try_emplace({group.first, formulas});
    if (!is_new) return known->second;
    std::vector<Weaver::Woven> strands;
    for (const uint32_t index : formulas) strands.push_back({plain.formulas[index], plain.far[index]});
    auto [formula, far] = weaver_.weave(group, strands);
    return known->second = woven.add(std::move(formula), far);
  }

  const Pipeline& pipeline_;
  const Weaver& weaver_;
  std::vector<FarArguments> far_;  ///< By step.
  std::map<std::pair<uint32_t, std::vector<uint32_t>>, uint32_t> weaves_;
};

/// Lists a tile's jobs.
class PipelineProgram::Dealer {
 public:
  Dealer(const PipelineProgram& program, char* const* arguments, char* rings)
      : program_(program), pipeline_(*program.pipeline_), arguments_(arguments), rings_(rings) {
    const auto& axes = pipeline_.axes;
    const int64_t number = *reinterpret_cast<const int64_t*>(arguments[0]), of_rows = number / axes[kColumns].tiles;
    place_ = {of_rows / axes[kRows].tiles, of_rows % axes[kRows].tiles, number % axes[kColumns].tiles};
    tile_.end = axes[kPlanes].first(place_[kPlanes] + 1);
    auto* jobs = reinterpret_cast<Job*>(rings + pipeline_.ring_bytes + program.pointer_bytes_);
    auto* pointers = reinterpret_cast<Pointer*>(jobs + program.tables_.jobs);
    tile_.jobs = {jobs, 0}, tile_.pointers = {pointers, 0};
    tile_.strides = {reinterpret_cast<PerRowAxis*>(pointers + program.tables_.pointers), 0};
  }

  Tile deal() && {
    const Column& column = program_.columns_[place_[kColumns]];
    const std::span parts = column.parts;
    uint32_t next = 0;
    for (const Weave& weave : column.weaves) {
      const MachineCode::Function function = program_.woven_code_.function(weave.formula);
      const std::span own = parts.first(weave.end_part).subspan(weave.first_part);
      const Patch woven = function == nullptr ? kNothing : woven_patch(own);
      if (woven.is_empty()) continue;
      for (; next < weave.end_part; ++next) add_jobs(parts[next], next < weave.first_part ? kNothing : woven);
      Job job{function, 0, static_cast<uint32_t>(tile_.pointers.size())};
      for (const Part& part : own) {
        if (part.place == Part::Place::woven) add_pointers(part, woven, {});
      }
      add_job(job, woven);
    }
    for (; next < parts.size(); ++next) add_jobs(parts[next], kNothing);
    return tile_;
  }

 private:
  struct Patch {
    Range times, rows;

    bool is_empty() const { return times.is_empty() || rows.is_empty(); }
    Patch operator&(const Patch& other) const { return {times & other.times, rows & other.rows}; }
  };
  static constexpr Patch kNothing{{0, 0}, {0, 0}};

  void for_each_patch(const Part& part, auto visit) const {
    const Pipeline::Step& step = pipeline_.steps[part.step];
    for_each_range(pipeline_, step, kPlanes, place_[kPlanes], [&](const Range& planes, int64_t plane_lap) {
      for_each_range(pipeline_, step, kRows, place_[kRows], [&](const Range& rows, int64_t row_lap) {
        visit(Patch{planes + -program_.weaver_.lead_of(part.step), rows}, Point{plane_lap, row_lap});
      });
    });
  }

  /// Where all the strands are at work, and no other step of their group is.
  Patch woven_patch(std::span<const Part> parts) const {
    Patch common;
    for (const Part& part : parts) {
      if (part.place != Part::Place::woven) continue;
      const auto own = [&](size_t axis) {
        return own_range(pipeline_, pipeline_.steps[part.step], axis, place_[axis]);
      };
      common = common & Patch{own(kPlanes) + -program_.weaver_.lead_of(part.step), own(kRows)};
    }
    for (const Part& part : parts) {
      if (part.place != Part::Place::across) continue;
      for_each_patch(part, [&](const Patch& other, const Point& /*laps*/) {
        if ((common & other).is_empty()) return;
        const auto size = [](const Patch& patch) {
          return patch.is_empty() ? 0 : (patch.times.end - patch.times.begin) * (patch.rows.end - patch.rows.begin);
        };
        common = std::ranges::max(around(common, common & other), {}, size);
      });
    }
    return common;
  }

  /// What is left of the patch without the hole, which lies within it.
  static std::array<Patch, 4> around(const Patch& patch, const Patch& hole) {
    return {{{patch.times.before(hole.times), patch.rows},
             {patch.times.after(hole.times), patch.rows},
             {hole.times, patch.rows.before(hole.rows)},
             {hole.times, patch.rows.after(hole.rows)}}};
  }

  void add_jobs(const Part& part, const Patch& woven) {
    for_each_patch(part, [&](const Patch& all, const Point& laps) {
      const auto add = [&](const Patch& patch) {
        if (patch.is_empty()) return;
        const Job job{program_.code_.function(part.formula), part.formula,
                      static_cast<uint32_t>(tile_.pointers.size())};
        add_pointers(part, patch, laps);
        add_job(job, patch);
      };
      if (part.place != Part::Place::woven || (all & woven).is_empty()) return add(all);
      std::ranges::for_each(around(all, woven), add);
    });
  }

  /// It takes the pointers that have been added since its first.
  void add_job(Job job, const Patch& patch) {
    job.pointers = tile_.pointers.size() - job.first_pointer;
    job.begin = patch.times.begin, job.end = patch.times.end, job.rows = patch.rows.end - patch.rows.begin;
    tile_.begin = std::min(tile_.begin, job.begin);
    append(tile_.jobs, program_.tables_.jobs, job);
  }

  void add_pointers(const Part& part, const Patch& patch, const Point& laps) {
    const Pipeline::Step& step = pipeline_.steps[part.step];
    const int64_t plane = patch.times.begin + program_.weaver_.lead_of(part.step);
    for (size_t k = 0; const auto& [array, offset, strides, ring_planes, shift] : step.arguments) {
      const int64_t first_row =
          ring_planes > 0 ? pipeline_.axes[kRows].first(place_[kRows]) : step.begin[kRows] + laps[kRows];
      const int64_t bytes = part.offsets[k++] + (patch.rows.begin - first_row) * strides[kRows];
      Pointer pointer{(ring_planes > 0 ? rings_ : arguments_[array]) + bytes, strides[kPlanes],
                      plane - laps[kPlanes] - step.begin[kPlanes]};
      if (ring_planes > 0) {
        pointer.plane = ((plane + shift) % ring_planes + ring_planes) % ring_planes;
        pointer.planes = ring_planes;
      }
      append(tile_.pointers, program_.tables_.pointers, pointer);
      append(tile_.strides, program_.tables_.pointers, {0, 0, strides[kRows]});
    }
  }

  const PipelineProgram& program_;
  const Pipeline& pipeline_;
  char* const* arguments_;
  char* rings_;
  Point place_{};  ///< Among the tiles.
  Tile tile_;
};

uint64_t PipelineProgram::workspace_bytes(const Pipeline& pipeline) {
  size_t most = 0;
  for (const Pipeline::Step& step : pipeline.steps) most = std::max(most, Interpreter::workspace_bytes(step.formula));
  return pipeline.ring_bytes + pointer_bytes(pipeline) + Tables(pipeline, Weaver(pipeline)).bytes() + most;
}

PipelineProgram::PipelineProgram(const Pipeline& pipeline, kernels::Isa isa, bool generates_code, int64_t cache_bytes)
    : pipeline_(&pipeline), weaver_(pipeline), pointer_bytes_(pointer_bytes(pipeline)), tables_(pipeline, weaver_) {
  const kernels::Isa generated = generates_code ? isa : kernels::Isa::baseline;
  const bool weaves = generated == kernels::Isa::avx512 && may_weave(pipeline);  // AVX2 has too few registers.
  Cutter cutter(pipeline, weaver_, cache_bytes);
  for (int64_t tile = 0; tile < pipeline.axes[kColumns].tiles; ++tile) columns_.push_back(cutter.cut(tile, weaves));
  code_ = MachineCode(cutter.plain.formulas, cutter.plain.far, generated);
  woven_code_ = MachineCode(cutter.woven.formulas, cutter.woven.far, generated);
  formulas_ = std::move(cutter.plain.formulas);
  for (const Formula& formula : formulas_) interpreters_.emplace_back(formula, isa);
}

PipelineProgram::Tile PipelineProgram::prepare(char* const* arguments, char* workspace) const {
  return Dealer(*this, arguments, workspace).deal();
}

void PipelineProgram::run(Tile& tile, char* workspace) const {
  auto** arguments = reinterpret_cast<char**>(workspace + pipeline_->ring_bytes);
  char* const of_interpreters = workspace + pipeline_->ring_bytes + pointer_bytes_ + tables_.bytes();
  for (int64_t time = tile.begin; time < tile.end; ++time) {
    for (const Job& job : tile.jobs) {
      if (time < job.begin || time >= job.end) continue;
      for (uint32_t k = 0; k < job.pointers; ++k) {
        auto& [first, stride, plane, planes] = tile.pointers[job.first_pointer + k];
        arguments[k] = first + plane * stride;
        if (++plane == planes) plane = 0;
      }
      const PerRowAxis* strides = &tile.strides[job.first_pointer];
      if (job.function != nullptr) {
        job.function(arguments, strides, job.rows);
      } else {
        interpreters_[job.formula].run(arguments, strides, job.rows, of_interpreters);
      }
    }
  }
}

}  // namespace loomsplit::tape
