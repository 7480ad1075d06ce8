// Three orders for long sums, in the same hand-fused loops: the old tree, binned leaves, and every term binned.
// See ../long-sums.md. From the repository's root, on a processor with AVX-512:
//   g++ -std=c++20 -O3 -march=native -mprefer-vector-width=512 -ffp-contract=off -Isrc
//   journal/alternatives/binned_terms.cpp
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <random>
#include <vector>

#include "kernels/simd/binning.h"
#include "kernels/simd/reduce.h"

using namespace loomsplit;
using namespace loomsplit::kernels;

// Each order sums `term(i)`, which gives a vector and may store others. Lengths are multiples of 2,048.

template <int64_t kLeaf>
int64_t sum_leaves(double* sums, int64_t n, auto term) {
  for (int64_t first = 0; first < n; first += kLeaf) {
    Doubles low{}, high{};
    for (int64_t i = first; i < first + kLeaf; i += 16) low += term(i), high += term(i + 8);
    sums[first / kLeaf] = fold<double>(low + high, kAdd<double>);
  }
  return n / kLeaf;
}

double leaf_sums[1 << 15];

struct Tree {
  static double sum(int64_t n, auto term) { return sum_row(leaf_sums, sum_leaves<2048>(leaf_sums, n, term)); }
};

struct Leaves {
  static double sum(int64_t n, auto term) {
    Accumulator sum{};
    bin_columns<double>(&sum, leaf_sums, sum_leaves<512>(leaf_sums, n, term), 1);
    return rounded<double>(sum);
  }
};

/// One pass, which guesses that the bins of the last chunk still serve, and bins the chunk again if they don't. The
/// rounders are scaled in place of the terms, which would need another path near overflow. Half of the subtractions
/// are multiply-adds by -1, which give the same bits and use the idle multipliers.
/// With three bins only the time means anything: it stands for a format with wider digits and carries.
template <int kBins>
struct Terms {
  static double sum(int64_t n, auto term) {
    constexpr int64_t kChunk = 2048;
    alignas(64) double kept[kChunk];
    static uint64_t guess = 0;
    Accumulator sum{};
    for (int64_t first = 0; first < n; first += kChunk) {
      double rounders[4];
      for (int b = 0; b < 4; ++b) rounders[b] = LaneBins::rounder(b) / scale_for(guess);
      Words bins[4] = {};
      __m512d most[2] = {}, minus_one = splat(-1.0);
      asm("" : "+v"(minus_one));
      for (int64_t i = 0; i < kChunk; i += 16) {
        for (int half = 0; half < 2; ++half) {
          Doubles x = term(first + i + 8 * half);
          store(kept + i + 8 * half, x);
          most[half] = _mm512_range_pd(most[half], x, 11);
          for (int b = 3; b >= 4 - kBins; --b) {
            const Doubles shifted = x + rounders[b];
            bins[b] += (Words)shifted;
            x = _mm512_fmadd_pd(shifted - rounders[b], minus_one, x);
          }
        }
      }
      const double greatest = _mm512_reduce_max_pd(_mm512_max_pd(most[0], most[1]));
      const uint64_t place = std::max(sum.place, place_for(std::bit_cast<int64_t>(greatest)));
      Accumulator chunk{guess, {}};
      for (int b = 4 - kBins; b < 4; ++b) {
        chunk.bins[b] = fold<uint64_t>(bins[b], kAdd<uint64_t>) - kChunk * std::bit_cast<uint64_t>(rounders[b]);
      }
      merge(sum, place == guess ? chunk : binned(kept, kChunk));
      guess = sum.place % Accumulator::kPlusInfinity;
    }
    return rounded<double>(sum);
  }
};

double* noise(int64_t n) {
  static std::mt19937 random;
  double* x = static_cast<double*>(std::aligned_alloc(64, 8 * (n + 8192))) + 4096;
  std::generate_n(x - 4096, n + 8192, [] { return 1 + random() * 0x1p-32; });
  return x;
}

struct Problem {
  int64_t n, width = n > 1 << 20 ? 2048 : 128;
  double *x = noise(n), *r = noise(n), *p = noise(n), *q = noise(n), *entries = noise(5 * n);
  std::vector<int32_t> starts, columns;

  explicit Problem(int64_t size) : n(size), starts(n + 1) {
    for (int64_t row = 0; row < n; starts[++row] = columns.size()) {
      for (const int64_t column : {row - width, row - 1, row, row + 1, row + width}) {
        if (column >= 0 && column < n) columns.push_back(column);
      }
    }
  }

  template <class Order>
  static double dot(const double* a, const double* b, int64_t n) {
    return Order::sum(n, [=](int64_t i) { return load(a + i) * load(b + i); });
  }
  template <class Order>
  double update(double alpha) {
    return Order::sum(n, [=, x = x, r = r, p = p, q = q](int64_t i) {
      store(x + i, load(x + i) + alpha * load(p + i));
      const Doubles next = load(r + i) - alpha * load(q + i);
      store(r + i, next);
      return next * next;
    });
  }
  template <class Order>
  double finish_iteration(double curvature) {
    const double beta = 1e-30 * update<Order>(1e-30 * curvature);
    for (int64_t i = 0; i < n; ++i) p[i] = r[i] + beta * p[i];
    return beta;
  }
  template <class Order>
  double stencil_cg() {
    return finish_iteration<Order>(Order::sum(n, [p = p, q = q, w = width](int64_t i) {
      const Doubles product = 5 * load(p + i) - (load(p + i - 1) + load(p + i + 1) + load(p + i - w) + load(p + i + w));
      store(q + i, product);
      return product * load(p + i);
    }));
  }
  [[gnu::noinline]] void multiply() {
    for (int64_t row = 0; row < n; ++row) {
      double sum = 0;
      for (int64_t i = starts[row]; i < starts[row + 1]; ++i) {
        sum += entries[i] * p[columns[i]];
        asm("" : "+v"(sum));  // Vectorising rows this short would slow them.
      }
      q[row] = sum;
    }
  }
  template <class Order>
  double sparse_cg() {
    multiply();
    return finish_iteration<Order>(dot<Order>(p, q, n));
  }
  template <class Order>
  double matrix_vector() {
    for (int64_t row = 0; row < n / 4096; ++row) q[row] = dot<Order>(entries + row * 4096, p, 4096);
    return q[0];
  }
};

/// The orders take turns, so that they meet the same load. Prints the best nanoseconds for each element.
void compare(const char* name, int64_t n, auto work) {
  using Clock = std::chrono::steady_clock;
  double best[4] = {1e9, 1e9, 1e9, 1e9};
  const int64_t repeats = std::max<int64_t>(1, (1 << 18) / n);
  const auto time = [&](int index, auto order) {
    const auto start = Clock::now();
    for (int64_t i = 0; i < repeats; ++i) asm volatile("" : : "v"(work(order)) : "memory");
    best[index] = std::min(best[index], 1.0 * (Clock::now() - start).count() / repeats / n);
  };
  for (const auto end = Clock::now() + std::chrono::seconds(1); Clock::now() < end;) {
    time(0, Tree{}), time(1, Leaves{}), time(2, Terms<4>{}), time(3, Terms<3>{});
  }
  std::printf("%-14s %8ld %7.3f %7.3f %7.3f %7.3f\n", name, n, best[0], best[1], best[2], best[3]);
}

int main() {
  std::printf("%-14s %8s %7s %7s %7s %7s\n", "", "n", "tree", "leaves", "terms", "3 bins");
  for (const int64_t n : {1 << 13, 1 << 23}) {
    Problem a(n);
    const auto every_term = [&] { return Terms<4>::sum(n, [&](int64_t i) { return load(a.x + i); }); };
    const double before = every_term();
    std::shuffle(a.x, a.x + n, std::mt19937{});
    if (every_term() != before) return std::puts("a permutation changed the sum");
    compare("dot", n, [&]<class Order>(Order) { return a.dot<Order>(a.p, a.q, n); });
    compare("update", n, [&]<class Order>(Order) { return a.update<Order>(1e-30); });
    compare("stencil CG", n, [&]<class Order>(Order) { return a.stencil_cg<Order>(); });
    compare("sparse CG", n, [&]<class Order>(Order) { return a.sparse_cg<Order>(); });
    compare("matrix-vector", n, [&]<class Order>(Order) { return a.matrix_vector<Order>(); });
  }
}
