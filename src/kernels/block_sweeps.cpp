// Block Gauss-Seidel and ILU(0): see graph/block_factors.h. A graph file may give any operands, so each number in a
// pattern is checked where it is used.
#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/rounding.h"
#include "graph/block_factors.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

constexpr int32_t kNowhere = -1;

/// As multiples of the diagonal. A definite matrix needs no more than its longest row has entries.
constexpr float kLeastShift = 1.0F / 256, kGreatestShift = 1024;

/// One block's pattern.
template <class Word>
struct Triangles {
  using Byte = std::conditional_t<std::is_const_v<Word>, const uint8_t, uint8_t>;

  Triangles(Word* patterns, BlockSize size, int64_t block)
      : rows(static_cast<int32_t>(size.rows)),
        room(static_cast<int32_t>(size.room)),
        bounds(patterns + block * size.pattern_words()),
        columns(bounds + 2 * size.rows + 1),
        places(columns + size.room),
        turns(reinterpret_cast<Byte*>(places + size.room)) {}

  /// A sweep's steps count the rows in its direction. It is its own inverse.
  int32_t row_at(bool upper, int32_t step) const { return upper ? rows - 1 - step : step; }
  /// Negative, or past the end, if the pattern is unsound.
  int32_t row_of(int32_t line) const {
    const bool upper = line >= rows;
    return row_at(upper, (line - (upper ? rows : 0)) / kRowsOfAWindow * kRowsOfAWindow + turns[line]);
  }
  bool holds(bool upper, int32_t row, int32_t column) const {
    return upper ? column > row && column < rows : column >= 0 && column < row;
  }

  int32_t rows, room;
  Word *bounds, *columns, *places;
  Byte* turns;
};

class PatternWriter {
 public:
  PatternWriter(Triangles<int32_t> out, const int32_t* starts, const int32_t* columns, int32_t* workspace)
      : out_(out), starts_(workspace), columns_(columns) {
    for (int32_t row = 0; row <= out.rows; ++row) {
      workspace[row] = std::clamp(starts[row], row > 0 ? workspace[row - 1] : 0, out.room);
    }
  }

  void run() const {
    std::fill_n(out_.places, out_.room, kNowhere);
    std::fill_n(out_.turns, round_up(2 * int64_t{out_.rows}, 4), 0);
    for (const bool upper : {false, true}) {
      for (int32_t first = 0; first < out_.rows; first += kRowsOfAWindow) order_window(upper, first);
    }
    out_.bounds[0] = 0;
    for (int32_t line = 0; line < 2 * out_.rows; ++line) fill_line(line);
    std::fill(out_.columns + out_.bounds[2 * out_.rows], out_.places, 0);
  }

 private:
  void for_each_in(bool upper, int32_t row, auto visit) const {
    for (int32_t entry = starts_[row]; entry < starts_[row + 1]; ++entry) {
      if (out_.holds(upper, row, columns_[entry])) visit(entry, columns_[entry]);
    }
  }

  /// Where rows differ in length, as in a mesh, the processor mispredicts the end of each. So those that don't wait for
  /// one another are sorted by length. Rows that are alike keep their order, in which memory is read quickest.
  void order_window(bool upper, int32_t first) const {
    const int32_t count = std::min(kRowsOfAWindow, out_.rows - first);
    std::array<std::pair<int32_t, int32_t>, kRowsOfAWindow> depth_and_length{};
    int32_t changes = 0;
    for (int32_t turn = 0; turn < count; ++turn) {
      auto& key = depth_and_length[turn];
      for_each_in(upper, out_.row_at(upper, first + turn), [&](int32_t, int32_t column) {
        const int32_t earlier = out_.row_at(upper, column) - first;
        if (earlier >= 0) key.first = std::max(key.first, depth_and_length[earlier].first + 1);
        ++key.second;
      });
      changes += static_cast<int32_t>(turn > 0 && key.second != depth_and_length[turn - 1].second);
    }
    const std::span turns(out_.turns + (upper ? out_.rows : 0) + first, count);
    std::iota(turns.begin(), turns.end(), 0);
    if (4 * changes > count) {
      std::ranges::sort(turns, {}, [&](uint8_t turn) { return std::pair(depth_and_length[turn], turn); });
    }
  }

  void fill_line(int32_t line) const {
    const bool upper = line >= out_.rows;
    const auto is_sooner = [upper](int32_t a, int32_t b) { return upper ? a > b : a < b; };
    int32_t *const first = out_.columns + out_.bounds[line], *end = first;
    for_each_in(upper, out_.row_of(line), [&](int32_t, int32_t column) { *end++ = column; });
    if (upper) std::reverse(first, end);
    if (!std::is_sorted(first, end, is_sooner)) std::sort(first, end, is_sooner);
    end = std::unique(first, end);
    for_each_in(upper, out_.row_of(line), [&](int32_t entry, int32_t column) {
      out_.places[entry] = static_cast<int32_t>(std::lower_bound(first, end, column, is_sooner) - out_.columns);
    });
    out_.bounds[line + 1] = static_cast<int32_t>(end - out_.columns);
  }

  Triangles<int32_t> out_;
  const int32_t *starts_, *columns_;
};

template <class T>
struct Elimination {
  Triangles<const int32_t> pattern;
  T* pivots;
  int32_t* slots;  ///< For each column, where the row at hand has it. It counts from `pivots`.
  int32_t* upper_lines = slots + pattern.rows;  ///< Of each row.

  /// Returns whether the pattern is sound.
  bool find_upper_lines() const {
    const std::span bounds(pattern.bounds, pattern.columns);
    if (bounds.front() != 0 || bounds.back() > pattern.room || !std::ranges::is_sorted(bounds)) return false;
    std::fill_n(slots, 2 * pattern.rows, kNowhere);
    for (int32_t line = 0; line < 2 * pattern.rows; ++line) {
      const bool upper = line >= pattern.rows;
      const int32_t row = pattern.row_of(line);
      const auto fits = [&](int32_t column) { return pattern.holds(upper, row, column); };
      if (row < 0 || row >= pattern.rows || (upper && std::exchange(upper_lines[row], line) != kNowhere)) return false;
      if (!std::all_of(pattern.columns + bounds[line], pattern.columns + bounds[line + 1], fits)) return false;
    }
    const auto is_place = [&](int32_t place) { return place >= kNowhere && place < pattern.room; };
    return std::all_of(pattern.places, pattern.places + pattern.room, is_place);
  }

  void for_each_in(int32_t line, auto visit) const {
    for (int32_t at = pattern.bounds[line]; at < pattern.bounds[line + 1]; ++at) {
      visit(pattern.columns[at], pattern.rows + at);
    }
  }

  void mark(int32_t line, int32_t row, bool is_at_hand) const {
    const auto note = [&](int32_t column, int32_t slot) { slots[column] = is_at_hand ? slot : kNowhere; };
    for_each_in(line, note);
    note(row, row);
    for_each_in(upper_lines[row], note);
  }

  void run(const T* data, const T* diagonal, Factorization kind) const {
    factor(data, diagonal, 1, kind != Factorization::gauss_seidel);
    if (kind != Factorization::definite_ilu) return;
    // Manteuffel's shift. Dropping the fill can turn a definite matrix's pivots, but not once its diagonal dominates.
    // The first shift that serves can leave tiny pivots, so it takes the next.
    bool served_before = true;
    for (T shift = kLeastShift; shift <= kGreatestShift; shift *= 2) {
      const bool serves = keeps_signs(diagonal);
      if (std::exchange(served_before, serves) && serves) return;
      factor(data, diagonal, 1 + shift, true);
    }
  }

  bool keeps_signs(const T* diagonal) const {
    const auto agree = [](T entry, T inverse) { return entry == 0 || (entry * inverse > 0 && std::isfinite(inverse)); };
    return std::equal(diagonal, diagonal + pattern.rows, pivots, agree);
  }

  void factor(const T* data, const T* diagonal, T scale, bool updates) const {
    T* const entries = std::transform(diagonal, diagonal + pattern.rows, pivots, [=](T x) { return scale * x; });
    std::fill_n(entries, pattern.room, T{0});
    for (int32_t entry = 0; entry < pattern.room; ++entry) {
      if (pattern.places[entry] != kNowhere) entries[pattern.places[entry]] += data[entry];
    }
    for (int32_t line = 0; line < pattern.rows; ++line) {
      const int32_t row = pattern.row_of(line);
      if (updates) mark(line, row, true);
      for_each_in(line, [&](int32_t earlier, int32_t slot) {
        const T multiplier = pivots[slot] *= pivots[earlier];
        if (!updates) return;
        for_each_in(upper_lines[earlier], [&](int32_t column, int32_t above) {
          if (slots[column] != kNowhere) pivots[slots[column]] -= multiplier * pivots[above];
        });
      });
      if (updates) mark(line, row, false);
      pivots[row] = 1 / pivots[row];
    }
  }
};

/// One of the two sweeps. Together they move 12 bytes for each entry and 50 for each row.
template <bool kUpper, class T>
void sweep(T* x, const Triangles<const int32_t>& pattern, const T* pivots, const T* b, auto width) {
  const uint64_t rows = pattern.rows, room = pattern.room;
  const T* const entries = pivots + rows;
  const auto* columns = reinterpret_cast<const uint32_t*>(pattern.columns);
  const auto* bounds = reinterpret_cast<const uint32_t*>(pattern.bounds) + (kUpper ? rows : 0);
  const uint8_t* turns = pattern.turns + (kUpper ? rows : 0);
  uint64_t first = bounds[0], latest_row = rows;
  T latest = 0;  // In a stencil each row waits for the one before, and reading that back would take most of its time.
  for (uint64_t window = 0; window < rows; window += kRowsOfAWindow) {
    const uint64_t window_end = std::min(rows, window + kRowsOfAWindow), written = kUpper ? rows : window_end;
    if (!kUpper) std::copy(b + window * width, b + window_end * width, x + window * width);
    for (uint64_t line = window; line < window_end; ++line) {
      const uint64_t step = std::min(window + turns[line], window_end - 1), row = kUpper ? rows - 1 - step : step;
      const uint64_t end = std::min<uint64_t>(bounds[line + 1], room);
      for (uint64_t side = 0; side < width; ++side) {
        T rest = x[row * width + side];
        const auto subtract = [&](uint64_t at) {
          if (columns[at] < written) [[likely]] {
            rest -= entries[at] * x[columns[at] * width + side];
          }
        };
        uint64_t at = first;
        for (; at + 2 < end; at += 2) subtract(at), subtract(at + 1);
        if (at + 1 < end) subtract(at++);
        if (at < end) width == 1 && columns[at] == latest_row ? void(rest -= entries[at] * latest) : subtract(at);
        x[row * width + side] = latest = kUpper ? rest * pivots[row] : rest;
      }
      first = end, latest_row = row;
    }
  }
}

const int32_t* words(const void* operand) { return static_cast<const int32_t*>(operand); }

template <class T>
KernelPtr make_factors(const Signature& signature) {
  const int64_t blocks = signature.result.shape[0];
  const BlockSize size{signature.operands[2].shape[1], signature.operands[1].shape[1]};
  return kernel_from([=, kind = factorization_of(signature)](void* result, Operands in, void* workspace) {
    for (int64_t block = 0; block < blocks; ++block) {
      const Elimination<T> elimination{{words(in[0]), size, block},
                                       static_cast<T*>(result) + block * size.factor_elements(),
                                       static_cast<int32_t*>(workspace)};
      if (elimination.find_upper_lines()) {
        elimination.run(static_cast<const T*>(in[1]) + block * size.room,
                        static_cast<const T*>(in[2]) + block * size.rows, kind);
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
        const T* factors = static_cast<const T*>(in[1]) + block * size.factor_elements();
        const T* b = static_cast<const T*>(in[2]) + before;
        sweep<false>(static_cast<T*>(result) + before, {words(in[0]), size, block}, factors, b, width);
        sweep<true>(static_cast<T*>(result) + before, {words(in[0]), size, block}, factors, b, width);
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
      const PatternWriter writer({static_cast<int32_t*>(result), size, block}, words(in[0]) + block * (size.rows + 1),
                                 words(in[1]) + block * size.room, static_cast<int32_t*>(workspace));
      writer.run();
    }
  });
}

}  // namespace

size_t block_sweep_workspace(const Signature& signature) {
  return 2 * sizeof(int32_t) * signature.operands[signature.op == Op::block_pattern ? 0 : 2].shape[1];
}

KernelPtr make_block_sweep(const Signature& signature) {
  if (signature.op == Op::block_pattern) return make_pattern(signature);
  return with_float_type(signature, [&]<class T>() {
    return signature.op == Op::block_factors ? make_factors<T>(signature) : make_solve<T>(signature);
  });
}

}  // namespace loomsplit::kernels
