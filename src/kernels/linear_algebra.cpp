// Dense factorisations and triangular solves. Each halves its matrix until that is small, so that most of the work is
// in products. The halves follow from the size alone, and each right side is on its own.
#include <limits>

#include "graph/attributes.h"
#include "kernels/dense.h"

namespace loomsplit::kernels {
namespace {

/// Up to here, each element has its products subtracted one at a time.
constexpr int64_t kSmall = 16;
/// So many right sides stay in the cache, and a team's members take them in multiples of the second.
constexpr int64_t kSidesAtOnce = 192, kSharedSides = 8;

int64_t first_half(int64_t size) { return round_up(size / 2, kSmall); }

template <class T>
struct Factorizer : Products<T> {
  using Products<T>::numerics, Products<T>::subtract;

  /// In place.
  void solve(Matrix<const T> a, Matrix<T> x, bool lower, bool unit_diagonal) const {
    const int64_t n = x.rows;
    if (n > kSmall) {
      const int64_t half = first_half(n), early = lower ? 0 : n - half, late = lower ? half : 0;
      const Matrix<T> known = x.part(early, 0, half, x.columns), rest = x.part(late, 0, n - half, x.columns);
      solve(a.from(early, early), known, lower, unit_diagonal);
      subtract(rest, a.part(late, early, n - half, half), known);
      return solve(a.from(late, late), rest, lower, unit_diagonal);
    }
    for (int64_t step = 0; step < n; ++step) {
      const int64_t i = lower ? step : n - 1 - step, first = lower ? 0 : i + 1;
      numerics.subtract_rows(x[i], x.columns, a[i] + first, step, x[first], x.stride);
      const T diagonal = a[i][i];
      for (T& element : std::span(x[i], unit_diagonal ? 0 : x.columns)) element /= diagonal;
    }
  }

  /// From the upper triangle, where it also builds the factor's transpose. False unless the matrix is definite.
  bool cholesky(Matrix<T> a) const {
    const int64_t n = a.rows;
    if (n > kSmall) {
      const int64_t half = first_half(n);
      const Matrix<T> right = a.part(0, half, half, n - half), below = a.part(half, 0, n - half, half);
      if (!cholesky(a.part(0, 0, half, half))) return false;
      solve(a, right, true, false);
      below.copy_transposed(right);
      subtract(a.from(half, half), below, right, true);
      return cholesky(a.from(half, half));
    }
    for (int64_t i = 0; i < n; ++i) {
      numerics.subtract_rows(a[i] + i, n - i, a[i], i, a[0] + i, a.stride);
      if (!(a[i][i] > 0)) return false;
      const T root = a[i][i] = std::sqrt(a[i][i]);
      for (int64_t j = i + 1; j < n; ++j) a[j][i] = a[i][j] /= root;
    }
    return true;
  }

  /// Of the columns from `first` to `end`. It swaps whole rows.
  void lu(Matrix<T> a, int64_t first, int64_t end) const {
    if (end - first <= kSmall) {
      for (int64_t k = first; k < end; ++k) eliminate(a, k, end);
      return;
    }
    const int64_t half = first_half(end - first), middle = first + half;
    const Matrix<T> right = a.part(first, middle, half, end - middle);
    lu(a, first, middle);
    solve(a.from(first, first), right, true, true);
    subtract(a.part(middle, middle, a.rows - middle, end - middle), a.part(middle, first, a.rows - middle, half),
             right);
    lu(a, middle, end);
  }

  /// Eliminates column `k`, but updates only the columns before `end`. The first greatest magnitude is the pivot.
  static void eliminate(Matrix<T> a, int64_t k, int64_t end) {
    T *top = a[k], *best = top;
    for (int64_t i = k + 1; i < a.rows; ++i) {
      if (std::abs(a[i][k]) > std::abs(best[k])) best = a[i];
    }
    if (best != top) std::swap_ranges(top, top + a.columns, best);
    for (int64_t i = k + 1; i < a.rows; ++i) {
      T* __restrict row = a[i];
      const T factor = top[k] != 0 ? row[k] /= top[k] : row[k];
      for (int64_t j = k + 1; j < end; ++j) row[j] -= factor * top[j];
    }
  }
};

template <class T>
void factor_lu(const Factorizer<T>& factorizer, Matrix<T> out, Matrix<const T> a) {
  for (int64_t i = 0; i < a.rows; ++i) *std::copy_n(a[i], a.columns, out[i]) = static_cast<T>(i);
  factorizer.lu(out, 0, a.columns);
}

template <class T>
void factor_cholesky(const Factorizer<T>& factorizer, Matrix<T> out, Matrix<const T> a) {
  out.copy_transposed(a);
  const bool is_definite = factorizer.cholesky(out);
  for (int64_t i = 0; i < a.rows; ++i) {
    if (!is_definite) std::fill_n(out[i], i + 1, std::numeric_limits<T>::quiet_NaN());
    std::fill_n(out[i] + i + 1, a.rows - i - 1, T{0});
  }
}

int64_t longest_side(const Signature& signature) {
  return std::max(signature.result.shape.back(), signature.result.shape.rbegin()[1]);
}

template <class T>
KernelPtr make_typed(const Signature& signature, Isa isa, Portion portion) {
  const int64_t rows = signature.result.shape.rbegin()[1], columns = signature.result.shape.back();
  const int64_t n = signature.operands[0].shape.back(), batch = signature.result.elements() / (rows * columns);
  const auto for_each_matrix = [&](auto work) {
    return kernel_from(
        [=, products = Products<T>(isa, longest_side(signature))](void* result, Operands in, void* workspace) {
          const Factorizer<T> factorizer{products.in(workspace)};
          for (int64_t i = 0; i < batch; ++i) {
            work(factorizer, Matrix<T>{static_cast<T*>(result) + i * rows * columns, rows, columns, columns},
                 Matrix<const T>{static_cast<const T*>(in[0]) + i * rows * n, rows, n, n}, in, i);
          }
        });
  };
  if (signature.op != Op::solve_triangular) {
    const auto factor = signature.op == Op::cholesky ? factor_cholesky<T> : factor_lu<T>;
    return for_each_matrix([=](const auto& factorizer, auto out, auto a, auto...) { factor(factorizer, out, a); });
  }
  const int64_t groups = divide_up(columns, kSharedSides), begin = portion.first_of(groups) * kSharedSides,
                end = std::min(columns, portion.end_of(groups) * kSharedSides);
  return for_each_matrix([=, triangle = triangle_of(signature)](const Factorizer<T>& factorizer, Matrix<T> out,
                                                                Matrix<const T> a, Operands in, int64_t index) {
    const Matrix<const T> sides{static_cast<const T*>(in[1]) + index * n * columns, n, columns, columns};
    for (int64_t first = begin; first < end; first += kSidesAtOnce) {
      const Matrix<T> x = out.part(0, first, n, std::min(kSidesAtOnce, end - first));
      x.copy(sides.from(0, first));
      factorizer.solve(a, x, triangle.lower, triangle.unit_diagonal);
    }
  });
}

}  // namespace

size_t linear_algebra_workspace(const Signature& signature) {
  if (signature.operands[0].shape.back() <= kSmall) return 0;
  const bool is_double = signature.result.dtype == DType::float64;
  return (is_double ? Products<double>::workspace_bytes : Products<float>::workspace_bytes)(longest_side(signature));
}

/// A batch is better shared in strips.
bool can_share_sides(const Signature& signature) {
  const int64_t n = signature.operands[0].shape.back();
  return signature.operands[0].elements() == n * n && signature.result.shape.back() > kSharedSides;
}

KernelPtr make_linear_algebra(const Signature& signature, Isa isa, Portion portion) {
  return with_float_type(signature, [&]<class T>() { return make_typed<T>(signature, isa, portion); });
}

}  // namespace loomsplit::kernels
