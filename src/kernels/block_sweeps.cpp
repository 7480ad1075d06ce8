// Block Gauss-Seidel and ILU(0): see graph/block_factors.h. A graph file may give any operands, so each number in a
// pattern is checked where it is used.
#include <algorithm>
#include <limits>

#include "graph/block_factors.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

constexpr int32_t kNowhere = -1;

/// One block's pattern.
template <class Word>
struct Triangles {
  Triangles(Word* patterns, BlockSize size, int64_t block)
      : rows(static_cast<int32_t>(size.rows)),
        room(static_cast<int32_t>(size.room)),
        bounds(patterns + block * size.pattern_words()),
        columns(bounds + 2 * size.rows + 1),
        places(columns + size.room) {}

  int32_t row_of(int32_t line) const { return line < rows ? line : upper_line(line); }
  int32_t upper_line(int32_t row) const { return 2 * rows - 1 - row; }
  bool holds(int32_t line, int32_t column) const {
    return line < rows ? column >= 0 && column < line : column > row_of(line) && column < rows;
  }

  bool is_sound() const {
    const std::span all(bounds, columns);
    if (all.front() != 0 || all.back() > room || !std::ranges::is_sorted(all)) return false;
    for (int32_t line = 0; line < 2 * rows; ++line) {
      const auto fits = [&](int32_t column) { return holds(line, column); };
      if (!std::all_of(columns + bounds[line], columns + bounds[line + 1], fits)) return false;
    }
    return std::all_of(places, places + room, [&](int32_t place) { return place >= kNowhere && place < room; });
  }

  int32_t rows, room;
  Word *bounds, *columns, *places;
};

/// `starts` must rise.
void fill_line(const Triangles<int32_t>& out, int32_t line, const int32_t* starts, const int32_t* columns) {
  const int32_t row = out.row_of(line);
  const auto is_sooner = [lower = line < out.rows](int32_t a, int32_t b) { return lower ? a < b : a > b; };
  int32_t *const first = out.columns + out.bounds[line], *end = first;
  for (int32_t entry = starts[row]; entry < starts[row + 1]; ++entry) {
    if (out.holds(line, columns[entry])) *end++ = columns[entry];
  }
  std::sort(first, end, is_sooner);
  end = std::unique(first, end);
  for (int32_t entry = starts[row]; entry < starts[row + 1]; ++entry) {
    if (!out.holds(line, columns[entry])) continue;
    out.places[entry] = static_cast<int32_t>(std::lower_bound(first, end, columns[entry], is_sooner) - out.columns);
  }
  out.bounds[line + 1] = static_cast<int32_t>(end - out.columns);
}

void fill_pattern(const Triangles<int32_t>& out, const int32_t* given, const int32_t* columns, int32_t* starts) {
  for (int32_t row = 0; row <= out.rows; ++row)
    starts[row] = std::clamp(given[row], row > 0 ? starts[row - 1] : 0, out.room);
  std::fill_n(out.places, out.room, kNowhere);
  out.bounds[0] = 0;
  for (int32_t line = 0; line < 2 * out.rows; ++line) fill_line(out, line, starts, columns);
  std::fill(out.columns + out.bounds[2 * out.rows], out.places, 0);
}

template <class T>
struct Elimination {
  Triangles<const int32_t> pattern;
  T* pivots;
  int32_t* slots;  ///< For each column, where the row at hand has it. It counts from `pivots`.

  void for_each_in(int32_t line, auto visit) const {
    for (int32_t at = pattern.bounds[line]; at < pattern.bounds[line + 1]; ++at) {
      visit(pattern.columns[at], pattern.rows + at);
    }
  }

  void mark(int32_t row, bool is_at_hand) const {
    const auto note = [&](int32_t column, int32_t slot) { slots[column] = is_at_hand ? slot : kNowhere; };
    for_each_in(row, note);
    note(row, row);
    for_each_in(pattern.upper_line(row), note);
  }

  void run(const T* data, const T* diagonal, bool updates) const {
    T* const entries = std::copy_n(diagonal, pattern.rows, pivots);
    std::fill_n(entries, pattern.room, T{0});
    for (int32_t entry = 0; entry < pattern.room; ++entry) {
      if (pattern.places[entry] != kNowhere) entries[pattern.places[entry]] += data[entry];
    }
    std::fill_n(slots, pattern.rows, kNowhere);
    for (int32_t row = 0; row < pattern.rows; ++row) {
      if (updates) mark(row, true);
      for_each_in(row, [&](int32_t earlier, int32_t slot) {
        const T multiplier = pivots[slot] *= pivots[earlier];
        if (!updates) return;
        for_each_in(pattern.upper_line(earlier), [&](int32_t column, int32_t above) {
          if (slots[column] != kNowhere) pivots[slots[column]] -= multiplier * pivots[above];
        });
      });
      if (updates) mark(row, false);
      pivots[row] = 1 / pivots[row];
    }
  }
};

/// A row moves 12 bytes for each entry and 48 more. Its nearest neighbour comes last, since only that is waited for.
template <class T>
void substitute(T* x, const Triangles<const int32_t>& pattern, const T* pivots, const T* b, auto width) {
  const T* const entries = pivots + pattern.rows;
  const auto* columns = reinterpret_cast<const uint32_t*>(pattern.columns);
  const auto* bound = reinterpret_cast<const uint32_t*>(pattern.bounds);
  const uint64_t rows = pattern.rows, room = pattern.room;
  uint64_t first = 0, latest_row = rows;
  T latest = 0;  // In a stencil each row waits for the one before, and reading that back would be much of its time.
  const auto solve_row = [&](uint64_t row, const T* from, uint64_t first_known, uint64_t known, auto finish) {
    const uint64_t end = std::min<uint64_t>(*++bound, room);
    for (uint64_t side = 0; side < width; ++side) {
      T rest = from[row * width + side];
      const bool ends_with_latest = width == 1 && first < end && columns[end - 1] == latest_row;
      for (uint64_t at = first; at < end - ends_with_latest; ++at) {
        if (columns[at] - first_known < known) [[likely]] {
          rest -= entries[at] * x[columns[at] * width + side];
        }
      }
      if (ends_with_latest) rest -= entries[end - 1] * latest;
      x[row * width + side] = latest = finish(rest);
    }
    first = end, latest_row = row;
  };
  for (uint64_t row = 0; row < rows; ++row) solve_row(row, b, 0, row, [](T rest) { return rest; });
  for (uint64_t row = rows; row-- > 0;) {
    solve_row(row, x, row + 1, rows - row - 1, [&](T rest) { return rest * pivots[row]; });
  }
}

const int32_t* words(const void* operand) { return static_cast<const int32_t*>(operand); }

template <class T>
KernelPtr make_factors(const Signature& signature) {
  const int64_t blocks = signature.result.shape[0];
  const BlockSize size{signature.operands[2].shape[1], signature.operands[1].shape[1]};
  return kernel_from([=, updates = updates_entries(signature)](void* result, Operands in, void* workspace) {
    for (int64_t block = 0; block < blocks; ++block) {
      const Elimination<T> elimination{{words(in[0]), size, block},
                                       static_cast<T*>(result) + block * size.factor_elements(),
                                       static_cast<int32_t*>(workspace)};
      if (elimination.pattern.is_sound()) {
        elimination.run(static_cast<const T*>(in[1]) + block * size.room,
                        static_cast<const T*>(in[2]) + block * size.rows, updates);
      } else {
        std::fill_n(elimination.pivots, size.factor_elements(), std::numeric_limits<T>::quiet_NaN());
      }
    }
  });
}

template <class T>
KernelPtr make_solve(const Signature& signature) {
  const AroundAxis shape = around_axis(signature.result.shape, 1);
  const BlockSize size{shape.length, signature.operands[1].shape[1] - shape.length};
  const auto with_width = [&](auto width) {
    return kernel_from([=](void* result, Operands in, void*) {
      for (int64_t block = 0; block < shape.outer; ++block) {
        const int64_t before = block * shape.length * shape.inner;
        substitute(static_cast<T*>(result) + before, {words(in[0]), size, block},
                   static_cast<const T*>(in[1]) + block * size.factor_elements(), static_cast<const T*>(in[2]) + before,
                   width);
      }
    });
  };
  return shape.inner == 1 ? with_width(std::integral_constant<uint64_t, 1>{})
                          : with_width(static_cast<uint64_t>(shape.inner));
}

KernelPtr make_pattern(const Signature& signature) {
  const int64_t blocks = signature.result.shape[0];
  const BlockSize size{signature.operands[0].shape[1] - 1, signature.operands[1].shape[1]};
  return kernel_from([=](void* result, Operands in, void* workspace) {
    for (int64_t block = 0; block < blocks; ++block) {
      fill_pattern({static_cast<int32_t*>(result), size, block}, words(in[0]) + block * (size.rows + 1),
                   words(in[1]) + block * size.room, static_cast<int32_t*>(workspace));
    }
  });
}

}  // namespace

size_t block_sweep_workspace(const Signature& signature) {
  return sizeof(int32_t) * signature.operands[signature.op == Op::block_pattern ? 0 : 2].shape[1];
}

KernelPtr make_block_sweep(const Signature& signature) {
  if (signature.op == Op::block_pattern) return make_pattern(signature);
  return with_float_type(signature, [&]<class T>() {
    return signature.op == Op::block_factors ? make_factors<T>(signature) : make_solve<T>(signature);
  });
}

}  // namespace loomsplit::kernels
