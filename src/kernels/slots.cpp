// Sparse matrices whose rows have a fixed number of slots: see journal/multigrid.md. Only the graph files of releases
// up to 0.4.1 hold `heaviest_columns` and `find_slots`.
#include <algorithm>
#include <bit>
#include <cmath>

#include "graph/limits.h"
#include "kernels/slot_rows.h"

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

KernelPtr make_mean_with_mirrors(const Signature& signature) {
  const Shape shape = unpicked(signature).operands.back().shape;
  return kernel_from([rows = shape[0], u = shape[1], v = shape[2], entry = shape[3], p = signature.result.shape[1],
                      all = SlotRows<double>(signature)](void* result, Operands in, void*) {
    const auto b = all.in(in);
    const auto* own = static_cast<const double*>(in[1]);
    auto* __restrict out = static_cast<double*>(result);
    std::fill_n(out, rows * p * u * p, 0.0);
    for (int64_t row = 0; row < rows; ++row, own += u * entry, out += p * u * p) {
      for (int64_t k = 0, count = used_slots(in[0], row, u); k < count; ++k) {
        const double *mirror = b.at(row * u + k, v * entry), *const end = mirror + v * entry;
        while (mirror < end && *mirror >= 0 && *mirror != *own) mirror += entry;
        if (mirror == end || *mirror != *own) continue;
        for (int64_t i = 0; i < p; ++i) {
          for (int64_t j = 0; j < p; ++j)
            out[(i * u + k) * p + j] = (own[k * entry + 1 + i * p + j] + mirror[1 + j * p + i]) / 2;
        }
      }
    }
  });
}

KernelPtr make_strongest_link(const Signature& signature) {
  const Shape& shape = signature.operands[1].shape;
  return kernel_from(
      [rows = shape[0], u = shape[1], all = SlotRows<int32_t>(signature)](void* result, Operands in, void*) {
        const auto b = all.in(in);
        const auto* const pulls = static_cast<const uint8_t*>(in[1]);
        auto* __restrict const out = static_cast<int32_t*>(result);
        for (int64_t row = 0; row < rows; ++row) {
          // A number that isn't positive makes the whole key negative.
          int64_t best = 0;
#pragma GCC unroll 4
          for (int64_t slot = row * u, end = slot + used_slots(in[0], row, u); slot < end; ++slot)
            best = std::max(best, int64_t{pulls[slot]} << 32 | (int64_t{*b.at(slot, 1)} - 1));
          out[row] = static_cast<int32_t>(best + 1) & -int32_t{best >> 32 != 0};
        }
      });
}

}  // namespace

size_t slots_workspace(const Signature& signature) {
  const Op op = unpicked(signature).op;
  if (op == Op::merge_rows) return merge_rows_workspace(signature);
  return op == Op::heaviest_columns || op == Op::find_slots ? ColumnSet::bytes_for(signature.operands[0].shape[1]) : 0;
}

KernelPtr make_slots(const Signature& signature) {
  switch (unpicked(signature).op) {
    case Op::heaviest_columns:
      return make_heaviest_columns(signature);
    case Op::find_slots:
      return make_find_slots(signature);
    case Op::merge_rows:
      return make_merge_rows(signature);
    case Op::mean_with_mirrors:
      return make_mean_with_mirrors(signature);
    case Op::strongest_link:
      return make_strongest_link(signature);
    default:
      return make_slot_product(signature);
  }
}

}  // namespace loomsplit::kernels
