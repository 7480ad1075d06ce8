// `qr`, `eigh` and `svd`: see journal/dense-factors.md.
#include <limits>

#include "kernels/tridiagonal.h"

namespace loomsplit::kernels {
namespace {

/// Of Jacobi's method. Convergence is quadratic, and takes about ten.
constexpr int kMostSweeps = 60;
/// Jacobi's method is slow, but keeps the digits of small values beside great ones. So it serves up to this size, and
/// where the rows' scales differ by more than this.
constexpr int64_t kMostForJacobi = 24;
constexpr double kMostSpread = 0x1p16;

/// Both are transposed, so that a column lies in one run. `r` starts as the matrix.
template <class T>
void factor_qr(Matrix<T> q, Matrix<T> r, Reflection<T>* reflections, const Numerics<T>& numerics) {
  const int64_t length = r.columns, steps = std::min(r.rows, length);
  const auto reflect = [&](T* column, int64_t k) { reflections[k].apply(column + k, r[k] + k, length - k, numerics); };
  for (int64_t first = 0; first < steps; first += kReflectionsAtOnce) {
    const int64_t end = std::min(steps, first + kReflectionsAtOnce);
    for (int64_t j = first; j < r.rows; ++j) {
      for (int64_t k = first; k < std::min(j, end); ++k) reflect(r[j], k);
      if (j < end) reflections[j] = Reflection<T>::clearing(r[j] + j, length - j, 0, numerics);
    }
  }
  q.make_identity();
  for (int64_t end = steps; end > 0; end -= kReflectionsAtOnce) {
    const int64_t first = std::max<int64_t>(0, end - kReflectionsAtOnce);
    for (int64_t j = first; j < q.rows; ++j) {
      for (int64_t k = std::min(j + 1, end); k-- > first;) reflect(q[j], k);
    }
  }
  for (int64_t k = 0; k < steps; ++k) {
    std::fill(r[k] + k, r[k] + length, T{0});
    r[k][k] = reflections[k].image;
  }
}

template <class T>
KernelPtr make_qr(const Signature& signature, Isa isa) {
  const AroundAxis a = around_axis(signature.operands[0].shape, std::ssize(signature.result.shape) - 2);
  const int64_t rows = a.length, columns = a.inner, width = signature.result.shape.back();
  return kernel_from([=, &numerics = numerics_for<T>(isa)](void* result, Operands in, void* workspace) {
    const Matrix<T> both{static_cast<T*>(workspace), width, rows, rows}, r = both.from(width - columns, 0);
    for (int64_t index = 0; index < a.outer; ++index) {
      r.copy_transposed({static_cast<const T*>(in[0]) + index * rows * columns, rows, columns, columns});
      factor_qr(both.part(0, 0, width - columns, rows), r, reinterpret_cast<Reflection<T>*>(both[width]), numerics);
      Matrix<T>{static_cast<T*>(result) + index * rows * width, rows, width, width}.copy_transposed(both);
    }
  });
}

/// The smaller one that makes a symmetric matrix of two rows diagonal.
template <class T>
struct Rotation {
  Rotation(T first, T between, T second) {
    const T half = (second - first) / 2, unit = std::max(std::abs(half), std::abs(between));
    const T x = half / unit, y = between / unit, length = std::sqrt(x * x + y * y);
    tangent = y / (x < 0 ? x - length : x + length);
    cosine = 1 / std::sqrt(1 + tangent * tangent);
  }

  /// Of a matrix whose greatest element is about 1.
  static bool is_needless(T first, T between, T second) {
    constexpr T kEpsilon = std::numeric_limits<T>::epsilon();
    const T least = kEpsilon * std::sqrt(std::abs(first)) * std::sqrt(std::abs(second));
    return std::abs(between) <= std::max(least, std::numeric_limits<T>::min() / kEpsilon);
  }

  T tangent, cosine;
};

/// Rotates `work` until it is diagonal or its rows are orthogonal, and the rows of `vectors` with it.
template <class T>
struct Jacobi {
  const Numerics<T>& numerics;
  Matrix<T> work, vectors;
  int64_t n = work.rows;

  T& value(int64_t row) const { return vectors[row][n]; }

  void rotate(const Rotation<T>& rotation, int64_t p, int64_t q) const {
    const T sine = rotation.tangent * rotation.cosine, half_tangent = sine / (1 + rotation.cosine);
    for (const Matrix<T>& rows : {work, vectors}) numerics.rotate(rows[p], rows[q], n, sine, half_tangent);
  }

  bool clear_element(int64_t p, int64_t q) const {
    const T first = work[p][p], between = work[p][q], second = work[q][q];
    if (Rotation<T>::is_needless(first, between, second)) return false;
    const Rotation<T> rotation(first, between, second);
    rotate(rotation, p, q);
    work[p][p] = first - rotation.tangent * between;
    work[q][q] = second + rotation.tangent * between;
    work[p][q] = work[q][p] = 0;
    for (int64_t i = 0; i < n; ++i) work[i][p] = work[p][i], work[i][q] = work[q][i];
    return true;
  }

  /// Until the end, a row's value is its squared length.
  void measure(int64_t row) const { value(row) = numerics.dot(work[row], work[row], n); }

  bool separate_rows(int64_t p, int64_t q) const {
    const T between = numerics.dot(work[p], work[q], n);
    if (Rotation<T>::is_needless(value(p), between / 2, value(q))) return false;  // The sum has its own error.
    rotate({value(p), between, value(q)}, p, q);
    measure(p), measure(q);
    return true;
  }

  void run(bool is_symmetric) const {
    for (int64_t i = 0; i < n && !is_symmetric; ++i) measure(i);
    bool moved = true;
    for (int sweep = 0; sweep < kMostSweeps && std::exchange(moved, false); ++sweep) {
      for (int64_t p = 0; p < n; ++p) {
        for (int64_t q = p + 1; q < n; ++q) moved |= is_symmetric ? clear_element(p, q) : separate_rows(p, q);
      }
    }
    for (int64_t i = 0; i < n; ++i) value(i) = is_symmetric ? work[i][i] : std::sqrt(value(i));
  }

  void sort(bool rising) const {
    for (int64_t i = 0; i < n; ++i) {
      int64_t best = i;
      for (int64_t j = i + 1; j < n; ++j) best = (rising ? value(j) < value(best) : value(j) > value(best)) ? j : best;
      if (best != i) std::swap_ranges(vectors[i], vectors[i] + n + 1, vectors[best]);
    }
  }
};

/// `eigh` or `svd`. The workspace has the matrix, and for a large one what `Tridiagonal` and the products need.
template <class T>
class Spectrum {
 public:
  Spectrum(const Signature& signature, Isa isa)
      : n_(signature.operands[0].shape.back()), is_symmetric_(signature.op == Op::eigh), products_(isa, n_) {}

  int64_t workspace_bytes() const {
    if (n_ <= kMostForJacobi) return square_bytes();
    const int64_t bytes = square_bytes() + Tridiagonal<T>::workspace_bytes(n_);
    return is_symmetric_ ? bytes : bytes + square_bytes() + Products<T>::workspace_bytes(n_);
  }

  void operator()(T* out, const T* in, void* workspace) const {
    const Jacobi<T> jacobi{products_.numerics, square_at(workspace), {out, n_, n_, n_ + 1}};
    const Matrix<T> work = jacobi.work;
    work.copy_transposed({in, n_, n_, n_});
    for (int64_t i = 0; i < n_ && is_symmetric_; ++i) std::copy_n(in + i * n_, i, work[i]);
    const T greatest = greatest_magnitude(work.data, n_ * n_), unit = unit_for(greatest);
    if (!std::isfinite(greatest)) return std::fill(out, out + n_ * (n_ + 1), std::numeric_limits<T>::quiet_NaN());
    for (T& x : std::span(work.data, n_ * n_)) x /= unit;
    if (n_ <= kMostForJacobi || is_graded(work)) {
      jacobi.vectors.make_identity();
      jacobi.run(is_symmetric_);
    } else if (is_symmetric_) {
      diagonalize(work, jacobi, bytes(workspace) + square_bytes());
    } else {
      separate(jacobi, bytes(workspace) + square_bytes());
    }
    for (int64_t i = 0; i < n_; ++i) jacobi.value(i) *= unit;
    jacobi.sort(is_symmetric_);
  }

 private:
  int64_t square_bytes() const { return round_up<int64_t>(n_ * n_ * sizeof(T), 64); }
  Matrix<T> square_at(void* memory) const { return {static_cast<T*>(memory), n_, n_, n_}; }

  bool is_graded(Matrix<T> work) const {
    for (int64_t i = 0; i < n_; ++i) {
      const T size = greatest_magnitude(work[i], n_);
      if (size > 0 && size * kMostSpread < 1) return true;
    }
    return false;
  }

  void diagonalize(Matrix<T> symmetric, const Jacobi<T>& into, char* workspace) const {
    Tridiagonal<T> tridiagonal(products_.numerics, n_, workspace);
    tridiagonal.run(symmetric);
    into.vectors.copy(tridiagonal.vectors());
    for (int64_t i = 0; i < n_; ++i) into.value(i) = tridiagonal.value(i);
  }

  /// The eigenvectors of the Gram matrix make the rows nearly orthogonal. Rotations then win back the digits that
  /// squaring has lost.
  void separate(const Jacobi<T>& jacobi, char* workspace) const {
    char* const rest = workspace + Tridiagonal<T>::workspace_bytes(n_);
    const Matrix<T> square = square_at(rest);
    const Products<T> products = products_.in(rest + square_bytes());
    jacobi.vectors.copy_transposed(jacobi.work);
    products.multiply(square, jacobi.work, jacobi.vectors);
    diagonalize(square, jacobi, workspace);
    jacobi.sort(false);
    products.multiply(square, jacobi.vectors, jacobi.work);
    Jacobi<T>{jacobi.numerics, square, jacobi.vectors}.run(false);
  }

  int64_t n_;
  bool is_symmetric_;
  Products<T> products_;
};

template <class T>
KernelPtr make_spectrum(const Signature& signature, Isa isa) {
  const int64_t n = signature.operands[0].shape.back(), batch = signature.operands[0].elements() / (n * n);
  return kernel_from([=, spectrum = Spectrum<T>(signature, isa)](void* result, Operands in, void* workspace) {
    for (int64_t i = 0; i < batch; ++i)
      spectrum(static_cast<T*>(result) + i * n * (n + 1), static_cast<const T*>(in[0]) + i * n * n, workspace);
  });
}

}  // namespace

size_t orthogonal_workspace(const Signature& signature) {
  const Type& result = signature.result;
  if (signature.op == Op::qr) return (result.shape.rbegin()[1] + 2) * result.shape.back() * size_of(result.dtype);
  return result.dtype == DType::float64 ? Spectrum<double>(signature, Isa::baseline).workspace_bytes()
                                        : Spectrum<float>(signature, Isa::baseline).workspace_bytes();
}

KernelPtr make_orthogonal(const Signature& signature, Isa isa) {
  return with_float_type(
      signature, [&]<class T>() { return (signature.op == Op::qr ? make_qr<T> : make_spectrum<T>)(signature, isa); });
}

}  // namespace loomsplit::kernels
