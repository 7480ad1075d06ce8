// The workloads of workloads.py, written by hand with MPI: the limit that a graph runtime can be held against.
//
//   mpicxx -std=c++20 -O3 -mavx2 -mfma -DOMPI_SKIP_MPICXX mpi_peer.cpp -o mpi_peer
//   mpirun -np RANKS mpi_peer tidewell|cg|nested|refine|barrier [devices=64] [limit=5000] [size=value ...]
//
// `devices` fixes the problem, as in workloads.py. It is folded onto the ranks, so every rank count solves the same
// one. The algorithms are unchanged: two reductions in each CG iteration, one exchange in each sweep.
// `expert=1` is for arrays far beyond the caches: it adds huge pages, prefetches, and stores that bypass the caches.
#include <immintrin.h>
#include <mpi.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace {

using Vec = double __attribute__((vector_size(32), aligned(8)));
using Size = std::map<std::string, double>;
constexpr int kWidth = 64;  // numbers on each device in nested and refine

int rank, ranks;
bool is_expert;

struct Result {
  long iterations = 0, outer = 0;
  double seconds = 0, checksum = 0;
};

Vec& vec(double* p) { return *reinterpret_cast<Vec*>(p); }

void require(bool ok, const char* message) {
  if (ok) return;
  if (rank == 0) std::fprintf(stderr, "mpi_peer: %s\n", message);
  MPI_Finalize();
  std::exit(2);
}

double uniform(uint64_t seed, uint64_t index) {
  uint64_t z = (index + 1 + (seed << 40)) * 0x9E3779B97F4A7C15;
  z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9;
  z = (z ^ (z >> 27)) * 0x94D049BB133111EB;
  return double((z ^ (z >> 31)) >> 11) * 0x1p-53;
}

double allSum(double x) {
  MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return x;
}

double syncedClock() {
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime();
}

// Sums term(j) over a row, on four independent accumulators.
class RowSum {
 public:
  template <class F>
  void add(int columns, F term) {
    for (int j = 0; j < columns; j += 16)
      for (int k = 0; k < 4; ++k) sums_[k] += term(j + 4 * k);
  }
  double total() const {
    Vec s = (sums_[0] + sums_[1]) + (sums_[2] + sums_[3]);
    return (s[0] + s[1]) + (s[2] + s[3]);
  }

 private:
  Vec sums_[4] = {};
};

// This rank's rows, zeroed and aligned, with ghost rows -1 and `rows`, and `gap` zeros between rows.
class Strip {
 public:
  Strip(int rows, int columns, int gap = 8) : rows(rows), columns(columns), stride_(columns + gap) {
    const size_t count = size_t(rows + 2) * stride_ + 16;
    store_.reserve(count);
    void* pages = store_.data();
    if (size_t bytes = count * sizeof(double); is_expert && std::align(4096, 4096, pages, bytes))
      madvise(pages, bytes, MADV_HUGEPAGE);
    store_.resize(count);
    base_ = store_.data() + (-reinterpret_cast<uintptr_t>(store_.data()) % 64) / 8 + 8 + stride_;
  }
  Strip(const Strip&) = delete;
  double* operator[](int i) const { return base_ + std::ptrdiff_t(i) * stride_; }
  void clear() { std::fill(store_.begin(), store_.end(), 0.0); }
  void fill(uint64_t seed, double scale = 1) {
    for (int i = 0; i < rows; ++i)
      for (int j = 0; j < columns; ++j) (*this)[i][j] = scale * uniform(seed, index(i, j));
  }
  double checksum() const {
    double sum = 0;
    for (int i = 0; i < rows; ++i)
      for (int j = 0; j < columns; ++j) sum += (*this)[i][j] * uniform(99, index(i, j));
    return allSum(sum);
  }
  const int rows, columns;

 private:
  uint64_t index(int i, int j) const { return (uint64_t(rank) * rows + i) * columns + j; }
  int stride_;
  std::vector<double> store_;
  double* base_;
};

// A nonblocking exchange with neighbours. Sends are MPI_Isend: unlike persistent ones, they can complete inline.
class Exchange {
 public:
  void shift(double* out, int to, double* in, int from, int count) {
    const int tag = pending_;
    MPI_Irecv(in, count, MPI_DOUBLE, from, tag, MPI_COMM_WORLD, &requests_[pending_++]);
    MPI_Isend(out, count, MPI_DOUBLE, to, tag, MPI_COMM_WORLD, &requests_[pending_++]);
  }
  void ghosts(const Strip& s, bool ring = false) {
    const int up = ring || rank > 0 ? (rank + ranks - 1) % ranks : MPI_PROC_NULL;
    const int down = ring || rank < ranks - 1 ? (rank + 1) % ranks : MPI_PROC_NULL;
    shift(s[0], up, s[s.rows], down, s.columns);
    shift(s[s.rows - 1], down, s[-1], up, s.columns);
  }
  void wait() { MPI_Waitall(std::exchange(pending_, 0), requests_.data(), MPI_STATUSES_IGNORE); }

 private:
  std::array<MPI_Request, 8> requests_;
  int pending_ = 0;
};

Vec around(double* above, double* row, double* below, int j) {
  return vec(row + j - 1) + vec(row + j + 1) + vec(above + j) + vec(below + j);
}

// Conjugate gradient in two passes over the strip. The ghost rows of r travel during the reduction of |r|^2, and
// each rank updates the ghost rows of p itself, so that no exchange lies on the critical path.
struct Solver {
  Solver(int rows, int columns) : x(rows, columns), r(rows, columns), p(rows, columns), q(rows, columns) {}

  // Solves (centre - off * neighbours) x = r, where `diagonal` gives the centre, or 4 if it is null.
  long solve(const Strip* diagonal, double off, double rr, double goal, long limit) {
    return is_expert ? solve<true>(diagonal, off, rr, goal, limit) : solve<false>(diagonal, off, rr, goal, limit);
  }

  template <bool kFar>
  long solve(const Strip* diagonal, double off, double rr, double goal, long limit) {
    constexpr auto load = [](double* row, int j) {
      if (kFar && j % 8 == 0) __builtin_prefetch(row + j + 256, 0, 2);
      return vec(row + j);
    };
    const int rows = r.rows, columns = r.columns;
    x.clear();
    if (rr <= goal) return 0;
    Exchange exchange;
    exchange.ghosts(r);
    exchange.wait();
    long k = 0;
    for (double beta = 0; rr > goal && k < limit; ++k) {
      RowSum pq, next;
      for (int i = -1; i <= rows; ++i) {
        double *pi = p[i], *ri = r[i];
        for (int j = 0; j < columns; j += 4) vec(pi + j) = load(ri, j) + beta * load(pi, j);
        if (i < 1) continue;
        double *above = p[i - 2], *row = p[i - 1], *qi = q[i - 1], *di = diagonal ? (*diagonal)[i - 1] : nullptr;
        pq.add(columns, [=](int j) {
          const Vec v = vec(row + j), sum = around(above, row, pi, j);
          const Vec product = di ? load(di, j) * v - off * sum : 4.0 * v - sum;
          kFar ? _mm256_stream_pd(qi + j, product) : void(vec(qi + j) = product);
          return v * product;
        });
      }
      const double alpha = rr / allSum(pq.total());
      auto update = [&](int i) {
        double *xi = x[i], *ri = r[i], *pi = p[i], *qi = q[i];
        next.add(columns, [=](int j) {
          vec(xi + j) = load(xi, j) + alpha * load(pi, j);
          const Vec v = vec(ri + j) = load(ri, j) - alpha * load(qi, j);
          return v * v;
        });
      };
      update(0);
      if (rows > 1) update(rows - 1);
      exchange.ghosts(r);
      for (int i = rows - 2; i > 0; --i) update(i);  // backwards: the last rows are still in cache
      const double rrNext = allSum(next.total());
      exchange.wait();
      beta = rrNext / rr;
      rr = rrNext;
    }
    return k;
  }

  Strip x, r, p, q;
};

Result tidewell(const Size& size) {
  const int n = size.at("devices") * size.at("rows"), rows = n / ranks, columns = size.at("columns");
  require(n % ranks == 0 && columns % 16 == 0, "the ranks must divide the rows, and 16 the columns");
  const double dt = size.at("dt"), converged = std::pow(size.at("newton_tol"), 2) * n * columns;
  Strip u(rows, columns), old(rows, columns), diagonal(rows, columns);
  Solver solver(rows, columns);
  Exchange exchange;
  u.fill(1);
  Result result;
  const double start = syncedClock();
  for (int step = 0; step < size.at("steps"); ++step) {
    for (int i = 0; i < rows; ++i) std::copy_n(u[i], columns, old[i]);
    double ff = INFINITY;
    for (int k = 0; ff > converged && k < size.at("newton_limit"); ++k, ++result.outer) {
      exchange.ghosts(u);
      exchange.wait();
      RowSum sum;
      for (int i = 0; i < rows; ++i)
        sum.add(columns, [&](int j) {
          const Vec v = vec(u[i] + j), cubic = dt * (v * v), centre = cubic + (1 + 4 * dt);
          const Vec f = vec(old[i] + j) - (centre * v - dt * around(u[i - 1], u[i], u[i + 1], j));
          vec(diagonal[i] + j) = centre + 2.0 * cubic;
          vec(solver.r[i] + j) = f;
          return f * f;
        });
      ff = allSum(sum.total());
      const double goal = ff > converged ? std::pow(size.at("cg_tol"), 2) * ff : ff;
      result.iterations += solver.solve(&diagonal, dt, ff, goal, size.at("limit"));
      for (int i = 0; i < rows; ++i)
        for (int j = 0; j < columns; j += 4) vec(u[i] + j) += vec(solver.x[i] + j);
    }
  }
  result.seconds = syncedClock() - start;
  result.checksum = u.checksum();
  return result;
}

Result cg(const Size& size) {
  const int n = size.at("n");
  require(n % ranks == 0 && n % 16 == 0, "the ranks and 16 must divide n");
  Solver solver(n / ranks, n);
  solver.r.fill(2);
  Result result;
  const double start = syncedClock();
  RowSum sum;
  for (int i = 0; i < n / ranks; ++i) sum.add(n, [&](int j) { return vec(solver.r[i] + j) * vec(solver.r[i] + j); });
  const double bb = allSum(sum.total());
  result.iterations = solver.solve(nullptr, 1, bb, std::pow(size.at("tol"), 2) * bb, size.at("limit"));
  result.seconds = syncedClock() - start;
  result.checksum = solver.x.checksum();
  return result;
}

Result nested(const Size& size) {
  const int devices = size.at("devices"), rows = devices / ranks, sweeps = size.at("sweeps");
  require(devices % ranks == 0, "the ranks must divide the devices");
  Strip first(rows, kWidth), second(rows, kWidth), old(rows, kWidth), source(rows, kWidth);
  Strip *x = &first, *y = &second;
  x->fill(3);
  source.fill(4, 1e-3);
  auto sweep = [&](int i) {
    double *above = (*x)[i - 1], *row = (*x)[i], *below = (*x)[i + 1], *out = (*y)[i], *b = source[i];
    for (int j = 0; j < kWidth; j += 4)
      vec(out + j) = 0.25 * (vec(above + j) + vec(below + j)) + 0.5 * vec(row + j) + vec(b + j);
  };
  Exchange exchange;
  Result result;
  const double start = syncedClock();
  for (double residual = INFINITY; residual > 1e-12 && result.outer < size.at("limit"); ++result.outer) {
    for (int i = 0; i < rows; ++i) std::copy_n((*x)[i], kWidth, old[i]);
    for (int s = 0; s < sweeps; ++s, ++result.iterations) {
      exchange.ghosts(*x, true);
      for (int i = 1; i < rows - 1; ++i) sweep(i);
      exchange.wait();
      sweep(0);
      if (rows > 1) sweep(rows - 1);
      std::swap(x, y);
    }
    RowSum sum;
    for (int i = 0; i < rows; ++i)
      sum.add(kWidth, [&](int j) {
        const Vec change = vec((*x)[i] + j) - vec(old[i] + j);
        return change * change;
      });
    residual = allSum(sum.total());
  }
  result.seconds = syncedClock() - start;
  result.checksum = x->checksum();
  return result;
}

std::pair<int, int> squarest(int n) {
  int down = std::sqrt(n);
  while (n % down) --down;
  return {down, n / down};
}

// Each rank holds an h x w tile of the torus, with a ghost cell on every side.
Result refine(const Size& size) {
  const auto [down, across] = squarest(size.at("devices"));
  const auto [tilesDown, tilesAcross] = squarest(ranks);
  require(down % tilesDown == 0 && across % tilesAcross == 0, "the ranks must tile the torus");
  const int h = down / tilesDown, w = across / tilesAcross, row = rank / tilesAcross, column = rank % tilesAcross;
  const int rounds = size.at("rounds");
  auto peer = [&](int di, int dj) {
    return (row + di + tilesDown) % tilesDown * tilesAcross + (column + dj + tilesAcross) % tilesAcross;
  };
  const int north = peer(-1, 0), south = peer(1, 0), west = peer(0, -1), east = peer(0, 1);
  auto index = [&](int i, int j) { return (uint64_t(row * h + i) * across + column * w) * kWidth + j; };
  const int line = w * kWidth;
  Strip first(h, line, 0), second(h, line, 0), bias(h, line, 0), sides(4, h * kWidth, 0);
  Strip *x = &first, *y = &second;
  for (int i = 0; i < h; ++i)
    for (int j = 0; j < line; ++j) first[i][j] = uniform(5, index(i, j)), bias[i][j] = 2 * uniform(6, index(i, j)) - 1;
  Exchange exchange;
  Result result;
  const double start = syncedClock();
  for (const long limit = size.at("limit"); result.iterations < limit; ++result.iterations) {
    for (int i = 0; i < h; ++i) {
      std::copy_n((*x)[i], kWidth, sides[0] + i * kWidth);
      std::copy_n((*x)[i] + line - kWidth, kWidth, sides[1] + i * kWidth);
    }
    exchange.shift((*x)[0], north, (*x)[h], south, line);
    exchange.shift((*x)[h - 1], south, (*x)[-1], north, line);
    exchange.shift(sides[0], west, sides[3], east, h * kWidth);
    exchange.shift(sides[1], east, sides[2], west, h * kWidth);
    exchange.wait();
    for (int i = 0; i < h; ++i)
      for (int j = 0; j < line; j += 32) {  // eight chains at a time, held in registers
        double* left = j < kWidth ? sides[2] + i * kWidth + j : (*x)[i] + j - kWidth;
        double* right = j >= line - kWidth ? sides[3] + i * kWidth + j % kWidth : (*x)[i] + j + kWidth;
        Vec v[8], target[8];
        for (int k = 0; k < 8; ++k) {
          const int at = j + 4 * k;
          const Vec sum = vec(left + 4 * k) + vec(right + 4 * k) + vec((*x)[i - 1] + at) + vec((*x)[i + 1] + at);
          target[k] = 0.25 * sum + vec(bias[i] + at);
          v[k] = vec((*x)[i] + at);
        }
        for (int r = 0; r < rounds; ++r)
          for (int k = 0; k < 8; ++k) v[k] += 4e-6 * (target[k] - v[k] * v[k] * v[k]);
        for (int k = 0; k < 8; ++k) vec((*y)[i] + j + 4 * k) = v[k];
      }
    std::swap(x, y);
  }
  result.seconds = syncedClock() - start;
  for (int i = 0; i < h; ++i)
    for (int j = 0; j < line; ++j) result.checksum += (*x)[i][j] * uniform(99, index(i, j));
  result.checksum = allSum(result.checksum);
  return result;
}

Result barrier(const Size& size) {
  Result result;
  double x = 0;
  const double start = syncedClock();
  for (const long limit = size.at("limit"); result.iterations < limit; ++result.iterations) x = allSum(x + 1) / ranks;
  result.seconds = syncedClock() - start;
  result.checksum = x * uniform(99, 0);
  return result;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const std::map<std::string, Result (*)(const Size&)> workloads = {
      {"tidewell", tidewell}, {"cg", cg}, {"nested", nested}, {"refine", refine}, {"barrier", barrier}};
  require(argc > 1 && workloads.contains(argv[1]),
          "usage: mpi_peer tidewell|cg|nested|refine|barrier [size=value ...]");
  Size size = {{"devices", 64}, {"limit", 5000},      {"rows", 32},         {"columns", 128}, {"steps", 4},
               {"dt", 1000},    {"newton_limit", 50}, {"newton_tol", 1e-9}, {"cg_tol", 1e-6}, {"n", 1024},
               {"tol", 1e-8},   {"sweeps", 50},       {"rounds", 124},      {"expert", 0}};
  for (int i = 2; i < argc; ++i) {
    const std::string word = argv[i], key = word.substr(0, word.find('='));
    require(key != word && size.contains(key), "unknown size");
    size[key] = std::atof(word.c_str() + key.size() + 1);
  }
  is_expert = size.at("expert") != 0;
  Size warmUp = size;  // opens the connections, which MPI makes on first use
  warmUp["limit"] = 3, warmUp["steps"] = warmUp["newton_limit"] = 1;
  workloads.at(argv[1])(warmUp);
  const Result r = workloads.at(argv[1])(size);
  if (rank == 0)
    std::printf(R"({"workload": "%s", "ranks": %d, "iterations": %ld, "outer": %ld, "checksum": %.17g, )"
                R"("seconds": %.6f, "per_second": %.1f})"
                "\n",
                argv[1], ranks, r.iterations, r.outer, r.checksum, r.seconds, r.iterations / r.seconds);
  MPI_Finalize();
}
