// The inner loop of bench/whole's `fem_newton` by hand, as a limit: Jacobi CG, whose product gathers each triangle's
// corners, multiplies by its 3 x 3 matrix and adds the result back. A thread owns a range of nodes, and has its own
// copy of each triangle that touches one, so nothing is atomic.
//   g++ -std=c++20 -O3 -march=native -fopenmp assembly.cpp -o assembly && OMP_PROC_BIND=true ./assembly 450 ITERATIONS
// An iteration moves 84 bytes a triangle, and about 14 words a node.
#include <omp.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <vector>

namespace {

struct Mesh {
  std::vector<std::array<int, 3>> corners;
  std::vector<std::array<double, 9>> matrices;
};

/// Numbered with locality but no pattern.
Mesh make_mesh(int side) {
  std::mt19937 random;
  const auto uniform = [&] { return std::uniform_real_distribution<>()(random); };
  std::vector<std::pair<double, int>> keys;
  for (int node = 0; node < side * side; ++node) keys.emplace_back(node + 500 * uniform(), node);
  std::ranges::sort(keys);
  std::vector<int> number(keys.size());
  for (int place = 0; const auto& [key, node] : keys) number[node] = place++;
  Mesh mesh;
  for (int node = 0; node < side * (side - 1); ++node) {
    if (node % side == side - 1) continue;
    const int a = number[node], b = number[node + side], c = number[node + side + 1], d = number[node + 1];
    const bool flips = uniform() < 0.5;
    mesh.corners.insert(mesh.corners.end(), {{a, b, flips ? d : c}, {flips ? b : a, c, d}});
  }
  for (size_t count = mesh.corners.size(); count > 0; --count) {
    const double u = uniform(), v = uniform(), w = uniform();
    mesh.matrices.push_back({u + v, -u, -v, -u, u + w, -w, -v, -w, v + w});
  }
  return mesh;
}

Mesh part_of(const Mesh& mesh, int first, int end) {
  Mesh part;
  for (size_t index = 0; index < mesh.corners.size(); ++index) {
    if (std::ranges::none_of(mesh.corners[index], [&](int node) { return node >= first && node < end; })) continue;
    part.corners.push_back(mesh.corners[index]);
    part.matrices.push_back(mesh.matrices[index]);
  }
  return part;
}

/// It also adds to nodes of other threads, which the caller ignores.
void add_product(const Mesh& mesh, const double* __restrict p, double* __restrict q) {
  for (size_t index = 0; index < mesh.corners.size(); ++index) {
    const auto [a, b, c] = mesh.corners[index];
    const std::array<double, 9>& k = mesh.matrices[index];
    q[a] += k[0] * p[a] + k[1] * p[b] + k[2] * p[c];
    q[b] += k[3] * p[a] + k[4] * p[b] + k[5] * p[c];
    q[c] += k[6] * p[a] + k[7] * p[b] + k[8] * p[c];
  }
}

double all_sum(std::vector<double>& parts, double own) {
  parts[omp_get_thread_num()] = own;
#pragma omp barrier
  return std::accumulate(parts.begin(), parts.end(), 0.0);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return std::fprintf(stderr, "Give the side and the number of iterations.\n"), 2;
  const int side = std::atoi(argv[1]), iterations = std::atoi(argv[2]), threads = omp_get_max_threads();
  const int64_t n = int64_t{side} * side;
  const Mesh mesh = make_mesh(side);
  std::vector<double> x(n), r(n), react(n, 1e-5), diagonal(n, 6), p(n), curvatures(threads), sizes(threads);
  std::ranges::generate(r, std::minstd_rand());
  double seconds = 0, reduction = 0;
#pragma omp parallel
  {
    const int first = n * omp_get_thread_num() / threads, end = n * (omp_get_thread_num() + 1) / threads;
    const Mesh own = part_of(mesh, first, end);
    std::vector<double> q(n);
    double part = 0;
    for (int i = first; i < end; ++i) part += r[i] * (p[i] = r[i] / diagonal[i]);
    const double initial = all_sum(sizes, part), start = omp_get_wtime();
    double rz = initial;
    for (int iteration = 0; iteration < iterations; ++iteration) {
      for (int i = first; i < end; ++i) q[i] = react[i] * p[i];
      add_product(own, p.data(), q.data());
      part = 0;
#pragma omp simd reduction(+ : part)
      for (int i = first; i < end; ++i) part += p[i] * q[i];
      const double alpha = rz / all_sum(curvatures, part);
      part = 0;
#pragma omp simd reduction(+ : part)
      for (int i = first; i < end; ++i) {
        r[i] -= alpha * q[i];
        part += r[i] * (q[i] = r[i] / diagonal[i]);
      }
      const double next = all_sum(sizes, part), beta = next / rz;
      rz = next;
      for (int i = first; i < end; ++i) {
        x[i] += alpha * p[i];
        p[i] = q[i] + beta * p[i];
      }
#pragma omp barrier
    }
#pragma omp master
    seconds = omp_get_wtime() - start, reduction = rz / initial;
  }
  std::printf("assembly by hand on %d threads: %.3f s; r.z fell by %.3g\n", threads, seconds, reduction);
}
