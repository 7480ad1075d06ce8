// The product of two matrices in slots, whose pattern is found on the way.
#include <bit>
#include <cmath>

#include "kernels/slot_rows.h"

namespace loomsplit::kernels {
namespace {

/// The sums for one row's distinct columns, in the order in which those came.
class RowSums {
 public:
  static size_t bytes_for(int64_t most, int64_t block) {
    return most * (block * sizeof(double) + sizeof(Sum) + sizeof(Rank)) + cells_for(most) * sizeof(Cell);
  }

  RowSums(void* workspace, int64_t most, int64_t block)
      : blocks_(static_cast<double*>(workspace)),
        ranks_(reinterpret_cast<Rank*>(blocks_ + most * block)),
        sums_(reinterpret_cast<Sum*>(ranks_ + most)),
        cells_(reinterpret_cast<Cell*>(sums_ + most)),
        mask_(cells_for(most) - 1),
        shift_(std::countl_zero(mask_)) {
    std::fill_n(cells_, cells_for(most), Cell{});
  }

  /// A new one is zero. Whether it is new can't be foreseen, so nothing branches on that for a block of one.
  [[gnu::always_inline]] double* block_of(int32_t column, int64_t block) {
    uint32_t at = static_cast<uint32_t>(column) * 0x9E3779B1U >> shift_;
    while (std::min<uint32_t>(cells_[at].column ^ column, ~cells_[at].column) != 0) [[unlikely]] at = (at + 1) & mask_;
    const uint32_t is_new = cells_[at].column != column, place = cells_[at].place + (count_ & -is_new);
    if (block == 1 || is_new) std::fill_n(blocks_ + count_ * block, block, 0.0);
    cells_[at] = {column, place};
    sums_[place] = {column, at};
    count_ += is_new;
    return blocks_ + place * block;
  }

  /// Writes the row's entries, and forgets them. Blocks of zeros are left out.
  [[gnu::always_inline]] void finish(double* __restrict out, int64_t slots, int64_t block) {
    const Rank least = count_ > slots ? least_kept(slots, block) : Rank{0, -1};
    double* const first = out + 1;
    const double* const end = out + slots * (1 + block);
    for (uint32_t place = 0; place < count_; ++place) {
      const double* const sum = blocks_ + place * block;
      const Rank rank = rank_of(place, block);
      cells_[sums_[place].cell] = {};
      if (place > 0 && (rank.weight == 0 || rank < least)) {
        for (int64_t k = 0; k < block; ++k) first[k] += sum[k];
        continue;
      }
      *out++ = rank.column;
      for (int64_t k = 0; k < block; ++k) *out++ = sum[k];
    }
    for (; out < end; out += 1 + block) *out = -1, std::fill_n(out + 1, block, 0.0);
    count_ = 0;
  }

 private:
  struct Cell {
    int32_t column = -1;
    uint32_t place = 0;
  };
  struct Sum {
    int32_t column;
    uint32_t cell;
  };
  struct Rank {
    double weight;
    int64_t column;
    auto operator<=>(const Rank&) const = default;
  };

  static size_t cells_for(int64_t most) { return std::max<size_t>(std::bit_ceil<size_t>(most + most / 2), 1024); }

  [[gnu::always_inline]] Rank rank_of(uint32_t place, int64_t block) const {
    double weight = 0;
    for (int64_t k = 0; k < block; ++k) weight += std::abs(blocks_[place * block + k]);
    return {std::isnan(weight) ? HUGE_VAL : weight, sums_[place].column};
  }

  Rank least_kept(int64_t slots, int64_t block) {
    if (slots == 1) return {HUGE_VAL, INT64_MAX};
    for (uint32_t place = 1; place < count_; ++place) ranks_[place] = rank_of(place, block);
    Rank* const least = ranks_ + count_ - (slots - 1);
    std::nth_element(ranks_ + 1, least, ranks_ + count_);
    return *least;
  }

  double* blocks_;
  Rank* ranks_;
  Sum* sums_;
  Cell* cells_;
  uint32_t mask_;
  int shift_;
  uint32_t count_ = 0;
};

/// The letters are those of `Op::merge_rows`.
struct Form {
  int64_t rows, p, u, q, v, r, slots;

  static Form of(const Signature& signature) {
    const Shape a = signature.operands[1].shape, b = unpicked(signature).operands.back().shape;
    return {a[0], a[1], a[2], a[3], b[2], (b[3] - 1) / a[3], signature.result.shape[1]};
  }
  /// The first column, those of the terms, and the place that the next would get.
  int64_t most() const { return u * v + 2; }
};

template <bool kIsScalar, int64_t kR>
void merge(const Form& form, double* out, Operands in, const SlotRows<double>::Reader b, void* workspace) {
  const int64_t p = kIsScalar ? 1 : form.p, q = kIsScalar ? 1 : form.q, r = kR > 0 ? kR : form.r;
  const int64_t u = form.u, slots = form.slots, entry = 1 + q * r, length = form.v * entry;
  const auto* a = static_cast<const double*>(in[1]);
  RowSums sums(workspace, form.most(), p * r);
  for (int64_t row = 0; row < form.rows; ++row, a += p * u * q, out += slots * (1 + p * r)) {
    for (int64_t k = 0, next = row + 1 < form.rows ? used_slots(in[0], row + 1, u) : 0; k < next; ++k)
      prefetch_all(b.at((row + 1) * u + k, length), std::min<int64_t>(length, 16));
    sums.block_of(std::max(static_cast<const int32_t*>(in[2])[row], 0), p * r);
    for (int64_t k = 0, count = used_slots(in[0], row, u); k < count; ++k) {
      const double* term = b.at(row * u + k, length);
      for (const double* const end = term + length; term < end && *term >= 0 && *term <= INT32_MAX; term += entry) {
        double* __restrict const sum = sums.block_of(static_cast<int32_t>(*term), p * r);
        for (int64_t i = 0; i < p; ++i) {
          for (int64_t j = 0; j < q; ++j) {
            const double factor = a[(i * u + k) * q + j];
            for (int64_t c = 0; c < r; ++c) sum[i * r + c] += factor * term[1 + j * r + c];
          }
        }
      }
    }
    sums.finish(out, slots, p * r);
  }
}

}  // namespace

size_t merge_rows_workspace(const Signature& signature) {
  const Form form = Form::of(signature);
  return RowSums::bytes_for(form.most(), form.p * form.r);
}

KernelPtr make_merge_rows(const Signature& signature) {
  const Form form = Form::of(signature);
  const auto run = form.p * form.q * form.r == 1 ? merge<true, 1>
                   : form.r == 3                 ? merge<false, 3>
                   : form.r == 6                 ? merge<false, 6>
                                                 : merge<false, 0>;
  return kernel_from([=, b = SlotRows<double>(signature)](void* result, Operands in, void* workspace) {
    run(form, static_cast<double*>(result), in, b.in(in), workspace);
  });
}

}  // namespace loomsplit::kernels
