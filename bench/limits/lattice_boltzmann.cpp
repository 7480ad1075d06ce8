// The steps of bench/whole's `lattice_boltzmann` by hand, as a limit: one pass, which collides and streams.
//   g++ -std=c++20 -O3 -march=native -fopenmp lattice_boltzmann.cpp -o lbm && OMP_PROC_BIND=true ./lbm 660 250
// A step moves 27 words a cell: 9 read, and 9 fetched and then written.
#include <omp.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <vector>

namespace {

constexpr int kDirections = 9;
constexpr int kX[] = {0, 1, 0, -1, 0, 1, -1, -1, 1}, kY[] = {0, 0, 1, 0, -1, 1, 1, -1, -1};
constexpr int kOpposite[] = {0, 3, 4, 1, 2, 7, 8, 5, 6};
constexpr double kWeight[] = {4. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 9, 1. / 36, 1. / 36, 1. / 36, 1. / 36};
constexpr double kOmega = 1.2, kForce = 1e-5;

using Rows = std::array<double*, kDirections>;

/// `landing(y, dy)` is the column that a population moves to.
inline void update(const Rows& from, const Rows& to, const uint8_t* solid, int first, int end, auto landing) {
#pragma GCC ivdep
  for (int y = first; y < end; ++y) {
    double f[kDirections], rho = 0;
#pragma GCC unroll 9
    for (int q = 0; q < kDirections; ++q) rho += f[q] = from[q][y];
    const double scale = 1 / rho;
    const double ux = (f[1] - f[3] + f[5] - f[6] - f[7] + f[8]) * scale;
    const double uy = (f[2] - f[4] + f[5] + f[6] - f[7] - f[8]) * scale;
    const double rest = 1 - 1.5 * (ux * ux + uy * uy), wall = solid[y];
#pragma GCC unroll 9
    for (int q = 0; q < kDirections; ++q) {
      const double cu = 3 * (kX[q] * ux + kY[q] * uy), balanced = kWeight[q] * rho * (rest + cu + 0.5 * cu * cu);
      const double relaxed = f[q] - kOmega * (f[q] - balanced) + 3 * kForce * kWeight[q] * kX[q];
      to[q][landing(y, kY[q])] = relaxed + wall * (f[kOpposite[q]] - relaxed);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return std::fprintf(stderr, "Give the side and the number of steps.\n"), 2;
  const int64_t n = std::atoi(argv[1]), steps = std::atoi(argv[2]);
  std::vector<uint8_t> solid(n * n);
  std::mt19937 random;
  for (uint8_t& cell : solid) cell = random() % 100 < 15;
  std::vector<double> grids[2];
  for (const double weight : kWeight) grids[0].insert(grids[0].end(), n * n, weight);
  grids[1] = grids[0];

  const double start = omp_get_wtime();
#pragma omp parallel
  for (int64_t step = 0; step < steps; ++step) {
#pragma omp for schedule(static)
    for (int64_t x = 0; x < n; ++x) {
      Rows from, to;
      for (int q = 0; q < kDirections; ++q) {
        from[q] = &grids[step % 2][(q * n + x) * n];
        to[q] = &grids[1 - step % 2][(q * n + (x + kX[q] + n) % n) * n];
      }
      const auto around = [n](int y, int dy) { return (y + dy + n) % n; };
      update(from, to, &solid[x * n], 0, 1, around);
      update(from, to, &solid[x * n], 1, n - 1, [](int y, int dy) { return y + dy; });
      update(from, to, &solid[x * n], n - 1, n, around);
    }
  }
  const double seconds = omp_get_wtime() - start;
  const double mass = std::accumulate(grids[steps % 2].begin(), grids[steps % 2].end(), 0.0);
  std::printf("lattice_boltzmann by hand on %d threads: %.3f s; mean density %.9f\n", omp_get_max_threads(), seconds,
              mass / static_cast<double>(n * n));
}
