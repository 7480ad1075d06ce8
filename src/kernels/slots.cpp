// The rows of a product of sparse matrices, in a fixed number of slots: see journal/multigrid.md.
#include <algorithm>
#include <bit>
#include <cmath>

#include "graph/limits.h"
#include "kernels/families.h"
#include "kernels/indices.h"

namespace loomsplit::kernels {
namespace {

struct Column {
  double weight;
  int32_t index;
  uint32_t cell;
};

/// The distinct columns of one row, in the order in which they came.
class ColumnSet {
 public:
  static size_t cells_for(int64_t most) { return std::max<size_t>(std::bit_ceil<size_t>(2 * most), 1024); }
  static size_t bytes_for(int64_t most) { return most * sizeof(Column) + cells_for(most) * sizeof(int32_t); }

  ColumnSet(void* workspace, int64_t most)
      : columns_(static_cast<Column*>(workspace)),
        cells_(reinterpret_cast<int32_t*>(columns_ + most)),
        mask_(cells_for(most) - 1),
        shift_(std::countl_zero(mask_)) {
    std::fill_n(cells_, cells_for(most), kEmpty);
  }

  /// Its place, or a negative number.
  int32_t find(int32_t index) const { return cells_[cell_of(index)]; }

  /// A new one starts with this weight.
  Column& at(int32_t index, double weight = 0) {
    const uint32_t cell = cell_of(index);
    if (cells_[cell] == kEmpty) columns_[cells_[cell] = count_++] = {weight, index, cell};
    return columns_[cells_[cell]];
  }

  std::span<Column> all() const { return {columns_, columns_ + count_}; }

  void clear() {
    for (const Column& column : all()) cells_[column.cell] = kEmpty;
    count_ = 0;
  }

 private:
  static constexpr int32_t kEmpty = -1;

  uint32_t cell_of(int32_t index) const {
    uint32_t cell = static_cast<uint32_t>(index) * 0x9E3779B1U >> shift_;
    while (cells_[cell] != kEmpty && columns_[cells_[cell]].index != index) cell = (cell + 1) & mask_;
    return cell;
  }

  Column* columns_;
  int32_t* cells_;
  uint32_t mask_;
  int shift_;
  int32_t count_ = 0;
};

KernelPtr make_heaviest_columns(const Signature& signature) {
  const int64_t rows = signature.result.shape[0], terms = signature.operands[0].shape[1],
                slots = signature.result.shape[2];
  return kernel_from([=](void* result, Operands in, void* workspace) {
    const auto* columns = static_cast<const int32_t*>(in[0]);
    const auto* weights = static_cast<const double*>(in[1]);
    auto* out = static_cast<double*>(result);
    ColumnSet set(workspace, terms);
    for (int64_t row = 0; row < rows; ++row, columns += terms, weights += terms, out += 2 * slots, set.clear()) {
      set.at(columns[0]);
      for (int64_t k = 0; k < terms; ++k) {
        if (weights[k] != 0) set.at(columns[k]).weight += std::isnan(weights[k]) ? HUGE_VAL : std::abs(weights[k]);
      }
      const std::span<Column> found = set.all();
      const int64_t kept = std::min(slots, std::ssize(found));
      if (kept < std::ssize(found)) {
        std::partial_sort(found.begin() + 1, found.begin() + kept, found.end(), [](const Column& a, const Column& b) {
          return a.weight != b.weight ? a.weight > b.weight : a.index < b.index;
        });
      }
      for (int64_t k = 0; k < kept; ++k) out[k] = found[k].index, out[slots + k] = found[k].weight;
      for (int64_t k = kept; k < slots; ++k) out[k] = columns[0], out[slots + k] = 0;
    }
  });
}

KernelPtr make_find_slots(const Signature& signature) {
  const Shape& shape = signature.result.shape;
  return kernel_from([rows = shape[0], lists = shape[1], length = shape[2], slots = signature.operands[0].shape[1]](
                         void* result, Operands in, void* workspace) {
    const auto *table = static_cast<const int32_t*>(in[0]), *columns = static_cast<const int32_t*>(in[1]);
    auto* __restrict out = static_cast<uint8_t*>(result);
    std::fill_n(out, rows * lists * length, limits::kMaxSlots);
    ColumnSet set(workspace, slots);
    for (int64_t row = 0; row < rows; ++row, table += slots, set.clear()) {
      for (int64_t slot = 0; slot < slots; ++slot) set.at(table[slot], static_cast<double>(slot));
      for (int64_t list = 0; list < lists; ++list, columns += length, out += length) {
        for (int64_t k = 0; k < length && (k == 0 || columns[k] != columns[0]); ++k)
          out[k] = static_cast<uint8_t>(set.all()[std::max(set.find(columns[k]), 0)].weight);
      }
    }
  });
}

/// The letters are those of `Op::slot_product`.
class SlotProduct {
 public:
  explicit SlotProduct(const Signature& signature)
      : a_(signature.operands[1].shape),
        slots_(signature.result.shape[2]),
        r_(signature.result.shape[3]),
        v_(signature.operands.back().shape.rbegin()[1]),
        picks_(signature.op == Op::picked_slot_product),
        second_(signature.operands.size() - (picks_ ? 3 : 1)) {
    if (picks_) own_ = signature.operands[second_ + 1].shape[0], all_ = own_ + signature.operands.back().shape[0];
  }

  void operator()(void* result, Operands in, void*) const {
    auto* out = static_cast<double*>(result);
    const bool is_scalar = a_[1] == 1 && a_[3] == 1 && r_ == 1;
    if (second_ == 3) return is_scalar ? run<true, true>(out, in) : run<false, true>(out, in);
    is_scalar ? run<true, false>(out, in) : run<false, false>(out, in);
  }

 private:
  // The processor doesn't see a stream in long rows that end early.
  static constexpr int64_t kMostWithoutGaps = 8, kRowsAhead = 8;

  template <class T>
  [[gnu::always_inline]] static void prefetch(const T* first, int64_t count) {
    for (int64_t k = 0; k < count; k += 64 / sizeof(T)) __builtin_prefetch(first + k);
  }

  template <bool kIsScalar, bool kHasSlots>
  [[gnu::noinline]] void run(double* __restrict out, Operands in) const {
    const int64_t rows = a_[0], u = a_[2], v = v_, slots = slots_, own = own_, last = all_ - 1;
    const int64_t p = kIsScalar ? 1 : a_[1], q = kIsScalar ? 1 : a_[3], r = kIsScalar ? 1 : r_;
    const auto* a = static_cast<const double*>(in[1]);
    const auto* places = static_cast<const uint8_t*>(in[2]);
    const auto* indices = picks_ ? static_cast<const int32_t*>(in[second_]) : nullptr;
    const auto *first = static_cast<const double*>(in[second_ + (picks_ ? 1 : 0)]),
               *more = static_cast<const double*>(in[second_ + (picks_ ? 2 : 0)]);
    // An index is only wrong in a run that has already failed.
    const auto blocks_at = [=](int64_t entry, int64_t size) {
      if (indices == nullptr) return first + entry * size;
      if (static_cast<uint64_t>(indices[entry]) < static_cast<uint64_t>(own)) return first + indices[entry] * size;
      const int64_t index = std::clamp<int64_t>(from_either_end(indices[entry], own), 0, last);
      return index < own ? first + index * size : more + (index - own) * size;
    };
    const auto count_of = [=, counts = static_cast<const int32_t*>(in[0])](int64_t row) {
      return std::min<int64_t>(counts[row], u);
    };
    for (int64_t row = 0; row < rows; ++row) {
      const int64_t count = count_of(row);
      if (u > kMostWithoutGaps && row + kRowsAhead < rows) {
        const int64_t entry = (row + kRowsAhead) * u, ahead = count_of(row + kRowsAhead);
        prefetch(a + kRowsAhead * p * u * q, ahead * q);
        if (indices != nullptr) prefetch(indices + entry, ahead);
        if (kHasSlots) {
          prefetch(places + entry * v, ahead * v);
          for (int64_t k = 0, next = count_of(row + 2); k < next; ++k)
            prefetch(blocks_at((row + 2) * u + k, q * v * r), std::min<int64_t>(q * v * r, 16));
        }
      }
      for (int64_t i = 0; i < p; ++i, out += slots * r, a += u * q) {
        if (!kHasSlots && r == 1) {
          double sum = 0;
          for (int64_t k = 0; k < count; ++k) {
            const double* b = blocks_at(row * u + k, q);
            for (int64_t j = 0; j < q; ++j) sum += a[k * q + j] * b[j];
          }
          *out = sum;
          continue;
        }
        std::fill_n(out, slots * r, 0.0);
        for (int64_t k = 0; k < count; ++k) {
          const double* b = blocks_at(row * u + k, q * v * r);
          for (int64_t term = 0; term < v; ++term) {
            const int64_t slot = kHasSlots ? places[(row * u + k) * v + term] : 0;
            if (slot >= slots) break;
            for (int64_t j = 0; j < q; ++j) {
              for (int64_t c = 0; c < r; ++c) out[slot * r + c] += a[k * q + j] * b[(j * v + term) * r + c];
            }
          }
        }
      }
    }
  }

  Shape a_;
  int64_t slots_, r_, v_;
  bool picks_;
  size_t second_;  ///< The operand that is `b`, or its indices.
  int64_t own_ = 0, all_ = 0;
};

}  // namespace

size_t slots_workspace(const Signature& signature) {
  const bool hashes = signature.op == Op::heaviest_columns || signature.op == Op::find_slots;
  return hashes ? ColumnSet::bytes_for(signature.operands[0].shape[1]) : 0;
}

KernelPtr make_slots(const Signature& signature) {
  if (signature.op == Op::heaviest_columns) return make_heaviest_columns(signature);
  return signature.op == Op::find_slots ? make_find_slots(signature) : kernel_from(SlotProduct(signature));
}

}  // namespace loomsplit::kernels
