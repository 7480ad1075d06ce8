#include "tape/interpreter.h"

#include <algorithm>
#include <cstring>

#include "graph/elements.h"

// The workspace holds a tile for each register, then where each register's value really is, then a leaf to sum.
namespace loomsplit::tape {
namespace {

constexpr int64_t kTileLength = 512;

/// The extra line spreads the registers over the sets of the cache.
int64_t tile_bytes(const Formula& formula) { return kTileLength * formula.widest_item() + 64; }

size_t leaf_offset(const Formula& formula, int64_t tile_bytes) {
  return formula.registers * (tile_bytes + sizeof(char*));
}

/// The steps are in elements.
void copy(DType dtype, char* to, int64_t to_step, const char* from, int64_t from_step, int64_t count) {
  if (to_step == 1 && from_step == 1) return void(std::memmove(to, from, count * size_of(dtype)));
  with_width(dtype, [&]<class T>() {
    T* out = reinterpret_cast<T*>(to);
    const T* in = reinterpret_cast<const T*>(from);
    if (to_step == 1 && from_step == 0) return void(std::fill_n(out, count, T{*in}));
    for (int64_t i = 0; i < count; ++i) out[i * to_step] = in[i * from_step];
  });
}

}  // namespace

/// Some whole rows, or columns `begin` to `end` of one.
struct Interpreter::Tile {
  char* const* arguments;
  const PerRowAxis* strides;
  int64_t first_row, rows, begin, end;

  int64_t columns() const { return end - begin; }
  int64_t stride(uint16_t argument) const { return strides == nullptr ? 0 : strides[argument].back(); }
  char* at(uint16_t argument, int64_t row = 0) const {
    return arguments[argument] + (first_row + row) * stride(argument);
  }

  bool is_one_run(uint16_t argument, int64_t step, DType dtype) const {
    return (step == 1 || columns() == 1) && (rows == 1 || stride(argument) == columns() * size_of(dtype));
  }

  /// Gives where the tile's elements are. They are gathered in `spare` only if no argument has them in one run.
  const char* load(const Segment* segment, DType dtype, char* spare) const {
    const int64_t item = size_of(dtype);
    while (segment->end <= begin) ++segment;
    for (int64_t column = begin; column < end; column = segment++->end) {
      const int64_t count = std::min(end, segment->end) - column;
      const char* from = at(segment->argument) + (column - segment->begin) * segment->step * item;
      if (count == columns() && is_one_run(segment->argument, segment->step, dtype)) return from;
      for (int64_t row = 0; row < rows; ++row) {
        copy(dtype, spare + (row * columns() + column - begin) * item, 1, from + row * stride(segment->argument),
             segment->step, count);
      }
    }
    return spare;
  }

  char* destination(const Instruction& step, int64_t row = 0) const {
    return at(step.store, row) + begin * step.store_step * size_of(step.out);
  }
  void store(const Instruction& step, const char* value) const {
    for (int64_t row = 0; row < rows; ++row)
      copy(step.out, destination(step, row), step.store_step, value + row * columns() * size_of(step.out), 1,
           columns());
  }

  void compute(const Instruction& step, kernels::MapLoop loop, char* out, const char* const* values) const {
    const auto operand = [&](size_t k, int64_t row) -> const char* {
      if (k == step.uniform) return at(step.operands[k], row);
      return k < step.arity ? values[step.operands[k]] + row * columns() * size_of(step.dtype_of(k)) : nullptr;
    };
    if (rows == 1 || step.uniform == Instruction::kNone || stride(step.operands[step.uniform]) == 0) {
      return loop(out, operand(0, 0), operand(1, 0), operand(2, 0), rows * columns());
    }
    for (int64_t row = 0; row < rows; ++row) {
      loop(out + row * columns() * size_of(step.out), operand(0, row), operand(1, row), operand(2, row), columns());
    }
  }
};

size_t Interpreter::workspace_bytes(const Formula& formula) {
  return leaf_offset(formula, tile_bytes(formula)) + (formula.leaf > kTileLength ? formula.leaf * sizeof(double) : 0);
}

Interpreter::Interpreter(const Formula& formula, kernels::Isa isa)
    : formula_(&formula),
      tile_bytes_(tile_bytes(formula)),
      rows_in_tile_(formula.has_leaves() ? 0 : kTileLength / formula.length) {
  const kernels::Loops& loops = kernels::loops_for(isa);
  if (formula.reduces()) reduce_ = loops.reduce(formula.reduction, formula.instructions.back().out);
  loops_.reserve(formula.instructions.size());
  for (const Instruction& step : formula.instructions) {
    loops_.push_back(has_kernel(step.op) ? kernels::map_loop(loops, step.op, step.in, step.out, step.repeated())
                                         : nullptr);
  }
}

/// Gives where the last result is.
const char* Interpreter::run_tile(const Tile& tile, char* workspace) const {
  const auto** values = reinterpret_cast<const char**>(workspace + formula_->registers * tile_bytes_);
  const kernels::MapLoop* loop = loops_.data();
  const char* value = nullptr;
  for (const Instruction& step : formula_->instructions) {
    const bool stores = step.store != Instruction::kNone;
    const bool is_direct = stores && tile.is_one_run(step.store, step.store_step, step.out);
    if (step.op == Instruction::kStore) {
      value = values[step.operands[0]];
    } else {
      char* out = is_direct ? tile.destination(step) : workspace + step.result * tile_bytes_;
      value = step.op == Instruction::kLoad ? tile.load(&formula_->segments[step.operands[0]], step.out, out) : out;
      if (step.op != Instruction::kLoad) tile.compute(step, *loop, out, values);
      values[step.result] = value;
    }
    if (stores && !(is_direct && value == tile.destination(step))) tile.store(step, value);
    ++loop;
  }
  return value;
}

void Interpreter::run_long_row(Tile tile, char* workspace) const {
  const int64_t length = formula_->length, item = size_of(formula_->instructions.back().out);
  const int64_t leaf = formula_->reduces() ? formula_->leaf : length;
  char* gathered = workspace + leaf_offset(*formula_, tile_bytes_);
  for (int64_t first = 0; first < length; first += leaf) {
    const int64_t end = std::min(first + leaf, length);
    const bool gathers = formula_->reduces() && end - first > kTileLength;
    const char* terms = nullptr;
    for (tile.begin = first; tile.begin < end; tile.begin = tile.end) {
      tile.end = std::min(tile.begin + kTileLength, end);
      terms = run_tile(tile, workspace);
      if (gathers) std::memcpy(gathered + (tile.begin - first) * item, terms, tile.columns() * item);
    }
    if (formula_->reduces())
      reduce_(tile.at(formula_->totals) + first / leaf * item, gathers ? gathered : terms, 1, end - first);
  }
}

void Interpreter::run(char* const* arguments, const PerRowAxis* strides, int64_t rows, char* workspace) const {
  const bool has_totals_apart =
      formula_->reduces() && rows > 1 && strides[formula_->totals].back() != size_of(formula_->instructions.back().out);
  for (Tile tile{arguments, strides, 0, 1, 0, formula_->length}; tile.first_row < rows; tile.first_row += tile.rows) {
    if (rows_in_tile_ == 0 || has_totals_apart) {
      run_long_row(tile, workspace);
      continue;
    }
    tile.rows = std::min(rows_in_tile_, rows - tile.first_row);
    const char* terms = run_tile(tile, workspace);
    if (formula_->reduces()) reduce_(tile.at(formula_->totals), terms, tile.rows, tile.columns());
  }
}

}  // namespace loomsplit::tape
