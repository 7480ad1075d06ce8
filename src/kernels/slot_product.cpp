// The product of a matrix in slots and a vector, or columns, or a matrix whose terms have been given their slots.
#include <array>

#include "kernels/slot_rows.h"

namespace loomsplit::kernels {
namespace {

/// The letters are those of `Op::slot_product`.
struct Form {
  int64_t rows, p, u, q, v, r, slots;
  SlotRows<double> b;

  static Form of(const Signature& signature) {
    const Shape a = signature.operands[1].shape, b = unpicked(signature).operands.back().shape;
    return {a[0], a[1], a[2], a[3], b[3], b[4], signature.result.shape[2], SlotRows<double>(signature)};
  }

  /// The processor doesn't see a stream in long rows that end early.
  [[gnu::always_inline]] void look_ahead(Operands in, const int32_t* indices, int64_t row) const {
    constexpr int64_t kMostWithoutGaps = 8;
    row += p * q == 1 ? 8 : 2;
    if (u <= kMostWithoutGaps || row >= rows) return;
    const int64_t count = used_slots(in[0], row, u);
    for (int64_t i = 0; i < p; ++i) prefetch_all(static_cast<const double*>(in[1]) + (row * p + i) * u * q, count * q);
    if (indices != nullptr) prefetch_all(indices + row * u, count);
  }
};

/// So many rows of a block and columns of the result at once, from `b`'s column `first` on.
template <int64_t kP, int64_t kQ, int64_t kR>
[[gnu::always_inline]] inline void multiply_tile(double* __restrict out, const double* a,
                                                 const SlotRows<double>::Reader& b, int64_t slot, int64_t count,
                                                 int64_t u, int64_t given_q, int64_t r, int64_t first) {
  const int64_t q = kQ > 0 ? kQ : given_q;
  std::array<double, kP * kR> sums{};
  for (int64_t k = 0; k < count; ++k) {
    const double* const x = b.at(slot + k, q * r) + first;
    for (int64_t j = 0; j < q; ++j) {
      for (int64_t i = 0; i < kP; ++i) {
        for (int64_t c = 0; c < kR; ++c) sums[i * kR + c] += a[(i * u + k) * q + j] * x[j * r + c];
      }
    }
  }
  for (int64_t i = 0; i < kP; ++i) std::copy_n(sums.begin() + i * kR, kR, out + i * r + first);
}

template <int64_t kP, int64_t kQ>
KernelPtr make_for_a_vector(const Form& given) {
  return kernel_from([given](void* result, Operands in, void*) {
    constexpr int64_t kAtOnce = std::max<int64_t>(kP, 1);
    const Form form = given;
    const auto b = form.b.in(in);
    const int64_t p = kP > 0 ? kP : form.p, u = form.u;
    for (int64_t row = 0; row < form.rows; ++row) {
      form.look_ahead(in, b.indices, row);
      for (int64_t i = row * p; i < (row + 1) * p; i += kAtOnce) {
        multiply_tile<kAtOnce, kQ, 1>(static_cast<double*>(result) + i,
                                      static_cast<const double*>(in[1]) + i * u * form.q, b, row * u,
                                      used_slots(in[0], row, u), u, form.q, 1, 0);
      }
    }
  });
}

template <int64_t kQ>
KernelPtr make_for_columns(const Form& given) {
  return kernel_from([given](void* result, Operands in, void*) {
    const Form form = given;
    const auto b = form.b.in(in);
    const int64_t u = form.u, q = form.q, r = form.r;
    for (int64_t row = 0; row < form.rows; ++row) {
      form.look_ahead(in, b.indices, row);
      const int64_t count = used_slots(in[0], row, u);
      for (int64_t i = row * form.p; i < (row + 1) * form.p; ++i) {
        double* const out = static_cast<double*>(result) + i * r;
        const double* const a = static_cast<const double*>(in[1]) + i * u * q;
        int64_t c = 0;
        for (; c + 8 <= r; c += 8) multiply_tile<1, kQ, 8>(out, a, b, row * u, count, u, q, r, c);
        for (; c + 4 <= r; c += 4) multiply_tile<1, kQ, 4>(out, a, b, row * u, count, u, q, r, c);
        for (; c + 2 <= r; c += 2) multiply_tile<1, kQ, 2>(out, a, b, row * u, count, u, q, r, c);
        if (c < r) multiply_tile<1, kQ, 1>(out, a, b, row * u, count, u, q, r, c);
      }
    }
  });
}

KernelPtr make_for_given_slots(const Form& form) {
  return kernel_from([form](void* result, Operands in, void*) {
    const auto [rows, p, u, q, v, r, slots, all] = form;
    const auto* a = static_cast<const double*>(in[1]);
    const auto* const places = static_cast<const uint8_t*>(in[2]);
    const auto rows_of_b = all.in(in);
    auto* __restrict out = static_cast<double*>(result);
    std::fill_n(out, rows * p * slots * r, 0.0);
    for (int64_t row = 0; row < rows; ++row) {
      const int64_t end = row * u + used_slots(in[0], row, u);
      for (int64_t i = 0; i < p; ++i, out += slots * r, a += u * q) {
        for (int64_t entry = row * u, k = 0; entry < end; ++entry, ++k) {
          const double* const b = rows_of_b.at(entry, q * v * r);
          for (int64_t term = 0; term < v && places[entry * v + term] < slots; ++term) {
            double* const sums = out + places[entry * v + term] * r;
            for (int64_t j = 0; j < q; ++j) {
              for (int64_t c = 0; c < r; ++c) sums[c] += a[k * q + j] * b[(j * v + term) * r + c];
            }
          }
        }
      }
    }
  });
}

}  // namespace

KernelPtr make_slot_product(const Signature& signature) {
  const Form form = Form::of(signature);
  if (unpicked(signature).operands.size() == 4) return make_for_given_slots(form);
  if (form.r != 1) return with_side<1>(form.q, [&]<int64_t kQ>() { return make_for_columns<kQ>(form); });
  return with_side<1, 2, 3, 6>(form.p, [&]<int64_t kP>() {
    return with_side<1, 2, 3, 6>(form.q, [&]<int64_t kQ>() { return make_for_a_vector<kP, kQ>(form); });
  });
}

}  // namespace loomsplit::kernels
