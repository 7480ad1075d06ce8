// Stockham's transform. Each lane of a vector has a line of its own, so the width changes no bit.
#pragma once

#include "kernels/numerics.h"
#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

template <class T>
struct Wave {
  Vector<T> real, imag;

  Wave operator+(const Wave& other) const { return {real + other.real, imag + other.imag}; }
  Wave operator-(const Wave& other) const { return {real - other.real, imag - other.imag}; }
  Wave operator*(T factor) const { return {real * factor, imag * factor}; }
  Wave conjugate() const { return {real, -imag}; }
  Wave times_minus_i() const { return {imag, -real}; }
  Wave swapped() const { return {imag, real}; }
};

/// Where the lines of one vector lie, in an array whose lines have `length` elements.
template <class T>
class LineGroup {
 public:
  LineGroup(const FourierLines<T>& lines, int64_t first, int64_t length)
      : step_(lines.inner), count_(lesser(kWidth<T>, lines.end - first)) {
    int64_t outer = first / step_, inner = first % step_;
    for (int lane = 0; lane < kWidth<T>; ++lane) {
      starts_[lane] = outer * length * step_ + inner;
      if (lane + 1 < count_ && ++inner == step_) inner = 0, ++outer;
    }
    is_dense_ = count_ == kWidth<T> && starts_[kWidth<T> - 1] - starts_[0] == kWidth<T> - 1;
  }

  Vector<T> read(const T* array, int64_t index) const {
    const T* at = array + index * step_;
    if (is_dense_) {
      __builtin_prefetch(at + starts_[0] + kAhead, 0, 2);
      return load(at + starts_[0]);
    }
    Vector<T> lanes{};
#pragma GCC unroll 16
    for (int lane = 0; lane < kWidth<T>; ++lane) lanes[lane] = at[starts_[lane]];
    return lanes;
  }

  /// Spare lanes repeat the last line.
  void write(T* array, int64_t index, Vector<T> lanes) const {
    T* at = array + index * step_;
    if (is_dense_) {
      __builtin_prefetch(at + starts_[0] + kAhead, 0, 2);
      return store(at + starts_[0], lanes);
    }
#pragma GCC unroll 16
    for (int lane = 0; lane < kWidth<T>; ++lane) at[starts_[lane]] = lanes[lane];
  }

 private:
  static constexpr int64_t kAhead = 192 / sizeof(T);

  int64_t step_, count_, starts_[kWidth<T>];
  bool is_dense_;
};

template <class T>
class Transformer {
 public:
  explicit Transformer(const FourierLines<T>& lines)
      : lines_(lines), n_(lines.length), x_(static_cast<Wave<T>*>(lines.workspace)), y_(x_ + n_ + 1) {}

  void complex(int64_t first) {
    const LineGroup<T> group(lines_, first, n_);
    read_all(group, x_, n_);
    transform(n_);
    write_all(group, x_, n_);
  }

  /// An even length is taken as half as many complex numbers.
  void from_real(int64_t first) {
    const int64_t half = n_ / 2;
    const LineGroup<T> from(lines_, first, n_), to(lines_, first, half + 1);
    if (n_ % 2 == 1) {
      for (int64_t j = 0; j < n_; ++j) x_[j] = {from.read(lines_.real, j), Vector<T>{}};
      transform(n_);
      return write_all(to, x_, half + 1);
    }
    for (int64_t j = 0; j < half; ++j) x_[j] = {from.read(lines_.real, 2 * j), from.read(lines_.real, 2 * j + 1)};
    transform(half);
    y_[0] = {x_[0].real + x_[0].imag, Vector<T>{}};
    y_[half] = {x_[0].real - x_[0].imag, Vector<T>{}};
    for (int64_t k = 1; k < half; ++k) {
      const Wave<T> own = x_[k] * T{0.5}, mirror = x_[half - k].conjugate() * T{0.5};
      y_[k] = own + mirror + turned((own - mirror).times_minus_i(), k);
    }
    write_all(to, y_, half + 1);
  }

  /// Swapping the parts before and after a transform makes it the inverse.
  void to_real(int64_t first) {
    const int64_t half = n_ / 2;
    const LineGroup<T> from(lines_, first, half + 1), to(lines_, first, n_);
    read_all(from, y_, half + 1);
    if (n_ % 2 == 1) {
      x_[0] = {Vector<T>{}, y_[0].real};
      for (int64_t k = 1; k <= half; ++k) x_[k] = y_[k].swapped(), x_[n_ - k] = y_[k].conjugate().swapped();
      transform(n_);
      for (int64_t j = 0; j < n_; ++j) to.write(lines_.to_real, j, x_[j].imag);
      return;
    }
    x_[0] = {y_[0].real - y_[half].real, y_[0].real + y_[half].real};
    for (int64_t k = 1; k < half; ++k) {
      const Wave<T> own = y_[k].swapped(), mirror = y_[half - k].conjugate().swapped();
      x_[k] = own + mirror + turned((own - mirror).times_minus_i(), k);
    }
    transform(half);
    for (int64_t j = 0; j < half; ++j) {
      to.write(lines_.to_real, 2 * j, x_[j].imag);
      to.write(lines_.to_real, 2 * j + 1, x_[j].real);
    }
  }

 private:
  void read_all(const LineGroup<T>& group, Wave<T>* to, int64_t count) const {
    for (int64_t j = 0; j < count; ++j) to[j] = {group.read(lines_.real, j), group.read(lines_.imag, j)};
  }

  void write_all(const LineGroup<T>& group, const Wave<T>* from, int64_t count) const {
    for (int64_t j = 0; j < count; ++j) group.write(lines_.to_real, j, from[j].real);
    for (int64_t j = 0; j < count; ++j) group.write(lines_.to_imag, j, from[j].imag);
  }

  /// Times `exp(-2 pi i k / n)`.
  Wave<T> turned(const Wave<T>& x, int64_t k) const {
    const T cosine = lines_.cosines[k], sine = lines_.sines[k];
    return {x.real * cosine + x.imag * sine, x.imag * cosine - x.real * sine};
  }

  /// `butterfly(first element, distance between them, put)` gives each of its results to `put`, with its number.
  [[gnu::always_inline]] void pass(int64_t length, int64_t done, int64_t radix, auto butterfly) {
    const int64_t apart = length / radix, root = n_ / length;
    Wave<T>*from = x_, *to = y_;
    for (int64_t q = 0; q < done; ++q)
      butterfly(from + q, apart, [&](int64_t k, const Wave<T>& x) { to[q + k * done] = x; });
    for (int64_t j = done; j < apart; j += done) {
      for (int64_t q = 0; q < done; ++q) {
        butterfly(from + j + q, apart, [&](int64_t k, const Wave<T>& x) {
          to[radix * j + q + k * done] = k == 0 ? x : turned(x, root * j * k);
        });
      }
    }
    x_ = to, y_ = from;
  }

  /// Opposite elements share their cosines and sines. It overwrites its elements.
  [[gnu::always_inline]] void odd_pass(int64_t length, int64_t done, int64_t radix) {
    const int64_t root = n_ / radix;
    pass(length, done, radix, [&](Wave<T>* x, int64_t apart, auto put) {
      Wave<T> total = x[0];
      for (int64_t i = 1; 2 * i < radix; ++i) {
        const Wave<T> low = x[i * apart], high = x[(radix - i) * apart];
        total = total + (x[i * apart] = low + high);
        x[(radix - i) * apart] = (low - high).times_minus_i();
      }
      put(0, total);
      for (int64_t k = 1; 2 * k < radix; ++k) {
        Wave<T> even = x[0], odd{};
        for (int64_t i = 1, angle = k; 2 * i < radix; ++i, angle += angle + k < radix ? k : k - radix) {
          even = even + x[i * apart] * lines_.cosines[angle * root];
          odd = odd + x[(radix - i) * apart] * lines_.sines[angle * root];
        }
        put(k, even + odd), put(radix - k, even - odd);
      }
    });
  }

  [[gnu::flatten, gnu::noinline]] void transform(int64_t length) {
    int64_t done = 1;
    for (; length / done % 4 == 0; done *= 4) {
      pass(length, done, 4, [](const Wave<T>* x, int64_t apart, auto put) {
        const Wave<T> a = x[0] + x[2 * apart], b = x[0] - x[2 * apart];
        const Wave<T> c = x[apart] + x[3 * apart], d = (x[apart] - x[3 * apart]).times_minus_i();
        put(0, a + c), put(1, b + d), put(2, a - c), put(3, b - d);
      });
    }
    if (length / done % 2 == 0) {
      pass(length, done, 2, [](const Wave<T>* x, int64_t apart, auto put) {
        const Wave<T> a = x[0], b = x[apart];
        put(0, a + b), put(1, a - b);
      });
      done *= 2;
    }
    for (; length / done % 3 == 0; done *= 3) odd_pass(length, done, 3);
    for (; length / done % 5 == 0; done *= 5) odd_pass(length, done, 5);
    for (int64_t radix = 7; done < length; radix += 2) {
      for (; length / done % radix == 0; done *= radix) odd_pass(length, done, radix);
    }
  }

  const FourierLines<T> lines_;
  const int64_t n_;
  Wave<T>*x_, *y_;
};

template <class T>
void transform_lines(const FourierLines<T>& lines) {
  static_assert(2 * sizeof(Wave<T>) <= kFourierWorkspaceBytes);
  Transformer<T> transformer(lines);
  for (int64_t first = lines.first; first < lines.end; first += kWidth<T>) {
    if (lines.imag == nullptr) {
      transformer.from_real(first);
    } else if (lines.to_imag == nullptr) {
      transformer.to_real(first);
    } else {
      transformer.complex(first);
    }
  }
}

}  // namespace
}  // namespace loomsplit::kernels
