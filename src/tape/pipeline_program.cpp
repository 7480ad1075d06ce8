// The workspace holds the rings, then a formula's pointers, and then the interpreter's workspace.
#include "tape/pipeline_program.h"

#include <map>

#include "tape/columns.h"
#include "tape/memory.h"

namespace loomsplit::tape {
namespace {

uint64_t pointer_bytes(const Pipeline& pipeline) {
  size_t most = 0;
  for (const Pipeline::Step& step : pipeline.steps) most = std::max(most, step.arguments.size());
  return cache_lines_of(most * sizeof(char*));
}

/// Visits the points of the step's box that a tile and its rim have, and how far round the axis those lie from it.
void for_each_range(const Pipeline& pipeline, const Pipeline::Step& step, size_t axis, int64_t tile, auto visit) {
  const Pipeline::Axis& along = pipeline.axes[axis];
  const int64_t begin = along.first(tile) - step.before[axis], end = along.first(tile + 1) + step.after[axis];
  const int64_t laps = along.wraps ? divide_up(std::max(step.before[axis], step.after[axis]), along.extent) : 0;
  for (int64_t lap = -laps * along.extent; lap <= laps * along.extent; lap += along.extent) {
    const int64_t from = std::max(begin - lap, step.begin[axis]), to = std::min(end - lap, step.end[axis]);
    if (from < to) visit(from, to, lap);
  }
}

/// Of the reads of an array, the one that is furthest ahead fetches its next plane.
FarArguments far_arguments_of(const Pipeline& pipeline, const Pipeline::Step& step) {
  const auto is_behind = [&](uint32_t array) {
    return std::ranges::any_of(pipeline.steps, [&](const Pipeline::Step& other) {
      return other.after[kPlanes] > step.after[kPlanes] &&
             other.end[kPlanes] - other.begin[kPlanes] > pipeline.axes[kPlanes].extent / 2 &&
             std::ranges::count(other.arguments, array, &Pipeline::Argument::array) > 0;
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

}  // namespace

uint64_t PipelineProgram::workspace_bytes(const Pipeline& pipeline) {
  size_t most = 0;
  for (const Pipeline::Step& step : pipeline.steps) most = std::max(most, Interpreter::workspace_bytes(step.formula));
  return pipeline.ring_bytes + pointer_bytes(pipeline) + most;
}

PipelineProgram::PipelineProgram(const Pipeline& pipeline, kernels::Isa isa, bool generates_code, int64_t cache_bytes)
    : pipeline_(&pipeline), pointer_bytes_(pointer_bytes(pipeline)) {
  const std::vector<FarArguments> far = cut_columns(cache_bytes);
  code_ = MachineCode(formulas_, far, generates_code ? isa : kernels::Isa::baseline);
  for (const Formula& formula : formulas_) interpreters_.emplace_back(formula, isa);
}

std::vector<FarArguments> PipelineProgram::cut_columns(int64_t cache_bytes) {
  int64_t bytes_read = 0;
  for (const Pipeline::Array& array : pipeline_->arrays) bytes_read += array.is_written ? 0 : array.bytes;
  std::vector<FarArguments> far;
  const Pipeline::Axis& along = pipeline_->axes[kColumns];
  columns_.resize(along.tiles);
  for (uint32_t index = 0; index < pipeline_->steps.size(); ++index) {
    const Pipeline::Step& step = pipeline_->steps[index];
    FarArguments own = far_arguments_of(*pipeline_, step);
    if (bytes_read < cache_bytes) own.bypassing.clear();
    for (int64_t tile = 0; tile < along.tiles; ++tile) {
      for_each_range(*pipeline_, step, kColumns, tile, [&](int64_t from, int64_t to, int64_t lap) {
        Part& part = columns_[tile].emplace_back(Part{index});
        const int64_t start = step.begin[kColumns], in_tile = start + lap - along.first(tile);
        for (const Pipeline::Argument& argument : step.arguments)
          part.offsets.push_back(argument.offset +
                                 (argument.ring_planes > 0 ? in_tile * argument.strides[kColumns] : 0));
        Formula formula = columns_of(step.formula, from - start, to - start,
                                     [&](uint16_t argument, int64_t bytes) { part.offsets[argument] += bytes; });
        while (part.formula < far.size() && (formulas_[part.formula] != formula || far[part.formula] != own))
          ++part.formula;
        if (part.formula == far.size()) formulas_.push_back(std::move(formula)), far.push_back(own);
      });
    }
  }
  return far;
}

PipelineProgram::Tile PipelineProgram::prepare(char* const* arguments, char* workspace) const {
  const auto& axes = pipeline_->axes;
  const int64_t number = *reinterpret_cast<const int64_t*>(arguments[0]), of_rows = number / axes[kColumns].tiles;
  const int64_t plane = of_rows / axes[kRows].tiles, row = of_rows % axes[kRows].tiles;
  const Point corner{axes[kPlanes].first(plane), axes[kRows].first(row)};
  Tile tile{.end = axes[kPlanes].first(plane + 1)};
  for (const Part& part : columns_[number % axes[kColumns].tiles]) {
    const Pipeline::Step& step = pipeline_->steps[part.step];
    for_each_range(*pipeline_, step, kPlanes, plane, [&](int64_t front, int64_t back, int64_t plane_lap) {
      for_each_range(*pipeline_, step, kRows, row, [&](int64_t top, int64_t bottom, int64_t row_lap) {
        add_job(tile, part, corner, {front, top}, {back, bottom}, {plane_lap, row_lap}, arguments, workspace);
      });
    });
  }
  return tile;
}

void PipelineProgram::add_job(Tile& tile, const Part& part, const Point& corner, const Point& begin, const Point& end,
                              const Point& laps, char* const* arguments, char* rings) const {
  const Pipeline::Step& step = pipeline_->steps[part.step];
  const int64_t delay = laps[kPlanes] - step.after[kPlanes];
  tile.jobs.push_back({part.formula, static_cast<uint32_t>(tile.pointers.size()),
                       static_cast<uint32_t>(step.arguments.size()), begin[kPlanes] + delay, end[kPlanes] + delay,
                       end[kRows] - begin[kRows]});
  tile.begin = std::min(tile.begin, tile.jobs.back().begin);
  for (size_t k = 0; const auto& [array, offset, strides, ring_planes, shift] : step.arguments) {
    const int64_t row = begin[kRows] + (ring_planes > 0 ? laps[kRows] - corner[kRows] : -step.begin[kRows]);
    Pointer pointer{(ring_planes > 0 ? rings : arguments[array]) + (part.offsets[k++] + row * strides[kRows]),
                    strides[kPlanes], begin[kPlanes] - step.begin[kPlanes]};
    if (ring_planes > 0) {
      pointer.plane = ((begin[kPlanes] + laps[kPlanes] + shift) % ring_planes + ring_planes) % ring_planes;
      pointer.planes = ring_planes;
    }
    tile.pointers.push_back(pointer);
    tile.strides.push_back({0, 0, strides[kRows]});
  }
}

void PipelineProgram::run(Tile& tile, char* workspace) const {
  auto** arguments = reinterpret_cast<char**>(workspace + pipeline_->ring_bytes);
  for (int64_t time = tile.begin; time < tile.end; ++time) {
    for (const Job& job : tile.jobs) {
      if (time < job.begin || time >= job.end) continue;
      for (uint32_t k = 0; k < job.pointers; ++k) {
        auto& [first, stride, plane, planes] = tile.pointers[job.first_pointer + k];
        arguments[k] = first + plane * stride;
        if (++plane == planes) plane = 0;
      }
      const PerRowAxis* strides = &tile.strides[job.first_pointer];
      if (const MachineCode::Function function = code_.function(job.formula)) {
        function(arguments, strides, job.rows);
      } else {
        interpreters_[job.formula].run(arguments, strides, job.rows,
                                       workspace + pipeline_->ring_bytes + pointer_bytes_);
      }
    }
  }
}

}  // namespace loomsplit::tape
