// Dense factorisations and triangular solves. Each element has its products subtracted one at a time, in index order,
// so vectorising along a row changes no bit.
#include <algorithm>
#include <cmath>
#include <limits>

#include "graph/attributes.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

/// `row[j] -= factors[k] * others[k * stride + j]` for each `k` in turn. Four at a time save loads and stores.
template <class T>
void subtract_rows(T* __restrict row, int64_t length, const T* factors, int64_t count, const T* others,
                   int64_t stride) {
  int64_t k = 0;
  for (; k + 4 <= count; k += 4) {
    const T *a = others + k * stride, *b = a + stride, *c = b + stride, *d = c + stride;
    const T p = factors[k], q = factors[k + 1], r = factors[k + 2], s = factors[k + 3];
    for (int64_t j = 0; j < length; ++j) row[j] = row[j] - p * a[j] - q * b[j] - r * c[j] - s * d[j];
  }
  for (; k < count; ++k) {
    const T factor = factors[k], *other = others + k * stride;
    for (int64_t j = 0; j < length; ++j) row[j] -= factor * other[j];
  }
}

/// Eliminates column `k`, but updates only the columns before `end`. The first greatest magnitude is the pivot.
template <class T>
void eliminate(T* lu, int64_t n, int64_t k, int64_t end) {
  const int64_t stride = n + 1;
  T *top = lu + k * stride, *best = top;
  for (int64_t i = k + 1; i < n; ++i) {
    if (std::abs(lu[i * stride + k]) > std::abs(best[k])) best = lu + i * stride;
  }
  if (best != top) std::swap_ranges(top, top + stride, best);
  for (int64_t i = k + 1; i < n; ++i) {
    T* row = lu + i * stride;
    if (top[k] != 0) row[k] /= top[k];
    subtract_rows(row + k + 1, end - k - 1, row + k, 1, top + k + 1, stride);
  }
}

/// Works by panels of columns, so that the rest of the matrix passes through the cache once for each panel.
template <class T>
void factor_lu(T* lu, const T* a, int64_t n) {
  constexpr int64_t kPanel = 16;
  const int64_t stride = n + 1;
  for (int64_t i = 0; i < n; ++i) *std::copy_n(a + i * n, n, lu + i * stride) = static_cast<T>(i);
  for (int64_t first = 0; first < n; first += kPanel) {
    const int64_t end = std::min(n, first + kPanel);
    for (int64_t k = first; k < end; ++k) eliminate(lu, n, k, end);
    for (int64_t i = first + 1; i < n && end < n; ++i) {
      T* row = lu + i * stride;
      subtract_rows(row + end, n - end, row + first, std::min(i, end) - first, lu + first * stride + end, stride);
    }
  }
}

/// Builds the factor's transpose in the upper triangle as well, where its columns are rows.
template <class T>
void factor_cholesky(T* l, const T* a, int64_t n) {
  bool definite = true;
  for (int64_t i = 0; i < n && definite; ++i) {
    T* row = l + i * n;
    for (int64_t j = i; j < n; ++j) row[j] = a[j * n + i];
    subtract_rows(row + i, n - i, row, i, l + i, n);
    definite = row[i] > 0;
    const T root = row[i] = std::sqrt(row[i]);
    for (int64_t j = i + 1; j < n; ++j) l[j * n + i] = row[j] /= root;
  }
  for (int64_t i = 0; i < n; ++i) {
    if (!definite) std::fill_n(l + i * n, i + 1, std::numeric_limits<T>::quiet_NaN());
    std::fill_n(l + i * n + i + 1, n - i - 1, T{0});
  }
}

struct Triangle {
  int64_t n, columns;
  bool lower, unit_diagonal;

  template <class T>
  void solve(T* x, const T* a, const T* b) const {
    for (int64_t step = 0; step < n; ++step) {
      const int64_t i = lower ? step : n - 1 - step, first = lower ? 0 : i + 1;
      T* row = x + i * columns;
      std::copy_n(b + i * columns, columns, row);
      subtract_rows(row, columns, a + i * n + first, step, x + first * columns, columns);
      const T diagonal = a[i * n + i];
      for (int64_t j = 0; j < columns && !unit_diagonal; ++j) row[j] /= diagonal;
    }
  }
};

template <class T>
KernelPtr make_typed(const Signature& signature) {
  const int64_t n = signature.operands[0].shape.back(), columns = signature.result.shape.back();
  const int64_t batch = signature.result.elements() / (n * columns);
  if (signature.op == Op::solve_triangular) {
    const Triangle triangle{n, columns, triangle_of(signature).lower, triangle_of(signature).unit_diagonal};
    return kernel_from([=](void* result, Operands in, void*) {
      for (int64_t i = 0; i < batch; ++i) {
        triangle.solve(static_cast<T*>(result) + i * n * columns, static_cast<const T*>(in[0]) + i * n * n,
                       static_cast<const T*>(in[1]) + i * n * columns);
      }
    });
  }
  const auto factor = signature.op == Op::lu ? factor_lu<T> : factor_cholesky<T>;
  return kernel_from([=](void* result, Operands in, void*) {
    for (int64_t i = 0; i < batch; ++i) {
      factor(static_cast<T*>(result) + i * n * columns, static_cast<const T*>(in[0]) + i * n * n, n);
    }
  });
}

}  // namespace

KernelPtr make_linear_algebra(const Signature& signature) {
  return with_float_type(signature, [&]<class T>() { return make_typed<T>(signature); });
}

}  // namespace loomsplit::kernels
