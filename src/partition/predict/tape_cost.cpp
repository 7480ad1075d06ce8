#include "partition/predict/tape_cost.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "graph/sum_order.h"
#include "partition/common/cost.h"
#include "partition/predict/sharing.h"
#include "partition/target.h"
#include "tape/element_times.h"
#include "tape/sweeps.h"
#include "tape/tiling.h"

namespace loomsplit::partition {
namespace {

using tape::Instruction;
using tape::Location;

constexpr double kStartingAFusedRow = 1.5;

double following(const Type& indices, const Type& table) {
  const double far = std::max(0.0, 1 - MachineSpeed{}.core_cache_bytes / static_cast<double>(table.bytes() + 1));
  return static_cast<double>(indices.elements()) * std::lerp(kNearIndex, kFarIndex, far);
}

/// A product of slots reads one row of its tables for each index, so a strip of it reads little of them.
double most_picked_bytes(const kernels::Signature& call, size_t operand) {
  if (call.op != Op::picked_slots || operand + 2 < call.operands.size()) return HUGE_VAL;
  const Type &indices = call.operands.rbegin()[2], &table = call.operands[operand];
  const int64_t row_bytes = table.bytes() / std::max<int64_t>(table.shape[0], 1);
  return static_cast<double>(indices.elements()) * static_cast<double>(row_bytes);
}

class Meter {
 public:
  Meter(const tape::Tape& tape, size_t inputs, uint32_t team) : tape_(tape), team_(team) {
    cost_.read_bytes.resize(inputs);
  }

  TapeCost run() && {
    std::span<const Location> rest = tape_.arguments;
    const tape::Statement* first_of_loop = nullptr;
    for (const tape::Statement& statement : tape_.statements) {
      if (!statement.continues_loop) share(std::exchange(first_of_loop, &statement));
      bytes_to_tile_ += tiling_.each > 1 ? bytes_to_tile(tape_, statement) : 0;
      arguments_ = rest.first(statement.arguments);
      rest = rest.subspan(statement.arguments);
      if (statement.kind == tape::Statement::Kind::call) {
        swept_.clear();
        add_call(tape_.calls[statement.target].signature);
      } else if (statement.kind == tape::Statement::Kind::strips) {
        swept_.clear();
        add_strips(tape_.inner[statement.target], tape_.rows[*statement.rows]);
      } else if (statement.kind == tape::Statement::Kind::pipeline) {
        swept_.clear();
        add_pipeline(tape_.pipelines[statement.target]);
      } else {
        add_formula(tape_.formulas[statement.target], statement.rows ? &tape_.rows[*statement.rows] : nullptr);
      }
    }
    share(first_of_loop);
    return std::move(cost_);
  }

 private:
  Sharing sharing_for(const tape::Statement& statement) const {
    if (statement.kind == tape::Statement::Kind::formula || statement.kind == tape::Statement::Kind::pipeline)
      return {ways_of_loop_};
    return statement.kind == tape::Statement::Kind::call
               ? sharing_of(tape_.calls[statement.target], team_)
               : sharing_of_strips(tape_.inner[statement.target], tape_.rows[*statement.rows], team_);
  }

  /// Deals out what has been counted since this statement began.
  void share(const tape::Statement* first) {
    if (first == nullptr) return;
    const Effort effort{cost_.nanoseconds - dealt_.nanoseconds, cost_.bytes - dealt_.bytes};
    dealt_ = {cost_.nanoseconds, cost_.bytes};
    double hands = hands_for(effort.nanoseconds, team_);
    const Sharing sharing = hands > 1 ? sharing_for(*first) : Sharing{};
    ways_of_loop_ = 1;
    hands = std::min(hands, sharing.ways);
    cost_.longest.nanoseconds += effort.nanoseconds * sharing.cost / hands + sharing.nanoseconds;
    cost_.longest.bytes += effort.bytes * sharing.cost / hands;
    if (tiling_.each_of(std::exchange(bytes_to_tile_, 0), team_) > 1 && hands == team_) {
      cost_.in_tiles.nanoseconds += effort.nanoseconds / hands;
      cost_.in_tiles.bytes += effort.bytes / hands;
    }
    cost_.hands = std::max(cost_.hands, static_cast<uint32_t>(hands));
    cost_.shared += hands > 1 ? 1 : 0;
    cost_.meetings += std::exchange(was_shared_, hands > 1) && hands == 1 ? 1 : 0;
  }

  void touch(const Location& where, double bytes) {
    cost_.bytes += bytes;
    if (where.base < Location::kFirstBuffer) return;
    const size_t buffer = where.base - Location::kFirstBuffer, inputs = cost_.read_bytes.size();
    if (buffer < inputs) {
      cost_.read_bytes[buffer] = std::max(cost_.read_bytes[buffer], bytes);
    } else if (!tape_.overwrites.at(buffer - inputs)) {
      double& written = written_[buffer - inputs];
      cost_.written_bytes += std::max(0.0, bytes - written);
      cost_.bytes += std::max(0.0, bytes - written) / 2;  // A line is fetched before it is first written.
      written = std::max(written, bytes);
    }
  }

  void add_call(const kernels::Signature& call) {
    if (call.op == Op::reshape && arguments_[0].base == arguments_[1].base &&
        arguments_[0].offset == arguments_[1].offset)
      return;
    const auto operand = [&](size_t index) -> const Type& { return call.operands[index]; };
    const auto result_bytes = static_cast<double>(call.result.bytes());
    const bool updates = call.op == Op::dynamic_update_slice || is_scatter(call.op);
    const bool picks = call.op == Op::slice || call.op == Op::dynamic_slice || call.op == Op::take ||
                       call.op == Op::pick || call.op == Op::take_along_axis;
    if (call.op == Op::take || call.op == Op::pick || call.op == Op::take_along_axis || is_scatter(call.op))
      cost_.nanoseconds += following(operand(1), operand(0));
    if (updates) {
      // The array is mostly changed where it lies.
      const Type& update = operand(is_scatter(call.op) ? 2 : 1);
      cost_.nanoseconds += estimate_nanoseconds(is_scatter(call.op) ? call.op : Op::slice, update, operand, 1);
      cost_.bytes += 2 * static_cast<double>(update.bytes());
      return;
    }
    cost_.nanoseconds += estimate_nanoseconds(call.op, call.result, operand, call.operands.size());
    if (call.op == Op::make_room || call.op == Op::unpack_rows || call.op == Op::pack_rows ||
        call.op == Op::pack_listed)
      return;                                     // They touch only what travels.
    if (call.op == Op::boundary_product) return;  // Its bytes count with the interior's.
    touch(arguments_[0], result_bytes);
    for (size_t index = 0; index < call.operands.size(); ++index) {
      const bool is_partly_used = call.op == Op::interior_product && index == 0;
      const double bytes = static_cast<double>(operand(index).bytes()) * (is_partly_used ? 0.25 : 1);
      touch(arguments_[index + 1], std::min(bytes, picks ? result_bytes : most_picked_bytes(call, index)));
    }
  }

  /// What passes between a strip's statements stays in the cache.
  void add_strips(const tape::Tape& inner, const tape::Rows& strips) {
    const TapeCost one = cost_of(inner, inner.first_output - Location::kFirstBuffer);
    const auto count = static_cast<double>(strips.counts.back());
    cost_.nanoseconds += count * one.nanoseconds;
    for (size_t index = 0; index < arguments_.size(); ++index) {
      const auto advance = static_cast<double>(strips.strides[index].back());
      const bool is_whole_input = advance == 0 && index < one.read_bytes.size();
      touch(arguments_[index], count * (is_whole_input ? one.read_bytes[index] : advance));
    }
  }

  void add_pipeline(const tape::Pipeline& pipeline) {
    for (const tape::Pipeline::Step& step : pipeline.steps) {
      double points = 1;
      for (size_t axis = 0; axis < step.begin.size(); ++axis)
        points *= static_cast<double>(step.end[axis] - step.begin[axis]);
      cost_.nanoseconds += points * tape::nanoseconds_a_column(step.formula);
    }
    for (size_t index = 0; const tape::Pipeline::Array& array : pipeline.arrays)
      touch(arguments_[index++], static_cast<double>(array.bytes));
    ways_of_loop_ = static_cast<double>(pipeline.tiles());
  }

  /// Over all the rows, of which those that lie at one place count once.
  static double distinct_rows(const tape::Rows* rows, size_t argument) {
    double count = 1;
    for (size_t axis = 0; rows != nullptr && axis < rows->counts.size(); ++axis) {
      if (rows->strides[argument][axis] != 0) count *= static_cast<double>(rows->counts[axis]);
    }
    return count;
  }

  void add_formula(const tape::Formula& formula, const tape::Rows* rows) {
    const double an_element = tape::nanoseconds_a_column(formula);
    // A stencil reads one array at several offsets, and memory delivers it once.
    std::vector<Location> streams;
    const auto stream = [&](size_t argument, int64_t columns, DType dtype) {
      const double bytes = distinct_rows(rows, argument) * static_cast<double>(columns * size_of(dtype));
      const Location& where = arguments_[argument];
      const auto overlaps = [&](const Location& other) {
        return other.base == where.base &&
               std::abs(static_cast<double>(other.offset) - static_cast<double>(where.offset)) < bytes / 2;
      };
      if (std::ranges::any_of(streams, overlaps)) return;
      streams.push_back(where);
      if (rows != nullptr && bytes >= tape::kLargeArrayBytes) {
        const auto earlier = std::ranges::find_if(swept_, overlaps, &std::pair<Location, double>::first);
        // That may have been a thin rim of the same array.
        if (earlier != swept_.end())
          cost_.bytes -= std::min(bytes, std::exchange(earlier->second, std::max(earlier->second, bytes)));
        if (earlier == swept_.end()) swept_.emplace_back(where, bytes);
      }
      touch(where, bytes);
    };
    for (const Instruction& instruction : formula.instructions) {
      if (instruction.op == Instruction::kLoad) {
        for (size_t index = instruction.operands[0]; index < instruction.operands[1]; ++index) {
          const tape::Segment& segment = formula.segments[index];
          if (!segment.is_repeated()) stream(segment.argument, segment.end - segment.begin, instruction.out);
        }
      }
      if (instruction.store != Instruction::kNone) stream(instruction.store, formula.length, instruction.out);
    }
    const int64_t leaves = formula.length / std::max<int64_t>(formula.leaf, kLeafMultiple);
    ways_of_loop_ = std::max(
        ways_of_loop_, static_cast<double>(std::max(leaves, rows == nullptr ? 1 : std::ranges::max(rows->counts))));
    const double count = rows == nullptr ? 1 : static_cast<double>(rows->counts[0] * rows->counts[1] * rows->counts[2]);
    cost_.nanoseconds +=
        kStartingACall + count * (kStartingAFusedRow + an_element * static_cast<double>(formula.length));
  }

  const tape::Tape& tape_;
  uint32_t team_;
  tape::Tiling tiling_ = tape::Tiling::of(tape_, team_);
  int64_t bytes_to_tile_ = 0;  ///< Of the loop in hand.
  Effort dealt_;
  double ways_of_loop_ = 1;  ///< The longest axis of its boxes, where columns count by leaves.
  bool was_shared_ = false;
  std::span<const Location> arguments_;  ///< Of the statement in hand.
  /// Large loops that follow one another take turns, and share so many bytes of each of these in the cache.
  std::vector<std::pair<Location, double>> swept_;
  TapeCost cost_;
  std::vector<double> written_ = std::vector<double>(tape_.overwrites.size());  ///< By output.
};

}  // namespace

TapeCost cost_of(const tape::Tape& tape, size_t inputs, uint32_t team) { return Meter(tape, inputs, team).run(); }

}  // namespace loomsplit::partition
