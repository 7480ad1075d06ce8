// The main job's inner loop by hand, from a standing start, with each choice of threads, pages and order.
//   g++ -O3 -march=native -ffp-contract=off -std=c++20 -pthread resident_limits.cpp && ./a.out
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>
using V = double __attribute__((vector_size(32), aligned(8)));
V& at(double* p) { return *reinterpret_cast<V*>(p); }
constexpr int C = 128, N = 2048;
struct Way { const char* name; int threads = 32, stride = 1, huge = 0, stagger = 0, chunk = 16, work = 1, meets = 1, order = 0, group = 0; };
struct alignas(128) Line { std::atomic<long> n; double v; } first[2][64], second[2][64], halo[64];
double now() { return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
void gather(Line* l, int count, long n) {
  for (bool all = false; !all;) { all = true; for (int t = 0; t < count; ++t) all &= l[t].n.load(std::memory_order_acquire) >= n; if (!all) _mm_pause(); }
}
double sum(int i, auto term) {
  V s[4] = {};
  for (int j = i * C; j < (i + 1) * C; j += 16) for (int k = 0; k < 4; ++k) s[k] += term(j + 4 * k);
  const V t = (s[0] + s[2]) + (s[1] + s[3]);
  return (t[0] + t[2]) + (t[1] + t[3]);
}
std::pair<double, double> run(Way w) {
  const size_t span = 4 << 20;
  char* map = (char*)mmap(0, 6 * span, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *base = map + -(size_t)map % (2 << 20);
  madvise(map, 6 * span, w.huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  double* A[5];
  for (int a = 0; a < 5; ++a) A[a] = (double*)(base + a * (span + w.stagger) + 4096);
  for (auto* l : {first[0], first[1], second[0], second[1], halo}) for (int t = 0; t < 64; ++t) l[t].n = 0;
  std::barrier together(w.threads);
  std::vector<double> marks(5133);
  std::vector<std::jthread> team;
  for (int me = 0; me < w.threads; ++me) team.emplace_back([&, me, w] {
    cpu_set_t core{}; CPU_SET(me * w.stride, &core); sched_setaffinity(0, sizeof core, &core);
    double *x = A[0], *r = A[1], *p = A[2], *q = A[3], *d = A[4], total = 0;
    const int rows = N / w.threads, top = me * rows, end = top + rows;
    for (double* a : A) std::fill(a + top * C, a + end * C, a == d ? 4001.0 : 1.0);
    long n = 0;
    const auto post = [&] { ++n; if (w.meets) first[n & 1][me].v = total, first[n & 1][me].n.store(n, std::memory_order_release); };
    const auto meet = [&] {
      if (!w.meets) return;
      if (!w.group) return gather(first[n & 1], w.threads, n);
      if (me % w.group == 0) gather(first[n & 1] + me, w.group, n), second[n & 1][me / w.group].n.store(n, std::memory_order_release);
      gather(second[n & 1], w.threads / w.group, n);
    };
    const auto grow = [&](int a, int b) { if (w.work) for (int j = a * C; j < b * C; j += 4) at(x + j) += 1e-9 * at(p + j); };
    const auto advance = [&](int a, int b) {
      if (!w.work) return;
      if (w.order >= 2) for (int j = a * C; j < b * C; j += 4) at(p + j) = at(r + j) + .5 * at(p + j);
      else if (w.order == 1) { grow(a, b); for (int j = a * C; j < b * C; j += 4) at(p + j) = at(r + j) + .5 * at(p + j); }
      else for (int j = a * C; j < b * C; j += 4) { const V v = at(p + j), u = at(r + j); at(x + j) += 1e-9 * v, at(p + j) = u + .5 * v; }
    };
    const auto stencil = [&](int a, int b) {
      for (int i = a; i < b && w.work; ++i) total += sum(i, [=](int j) {
        const V c = at(p + j), v = at(d + j) * c - 1e3 * (at(p + j - 1) + at(p + j + 1) + at(p + j - C) + at(p + j + C));
        at(q + j) = v; return c * v; });
    };
    const auto chunks = [&](int from, int to, bool back, auto each) {
      const int count = (to - from + w.chunk - 1) / w.chunk;
      for (int k = 0; k < count; ++k) { const int a = from + (back ? count - 1 - k : k) * w.chunk; each(a, std::min(to, a + w.chunk)); }
    };
    together.arrive_and_wait();
    for (int k = 0; k < 5132; ++k) {
      if (me == 0) marks[k] = now();
      const bool back = w.order == 3 ? false : k & 1;
      advance(top, top + 1), advance(end - 1, end), halo[me].n.store(k + 1, std::memory_order_release);
      chunks(top + 1, end - 1, back, [&](int a, int b) { advance(a, b); back ? stencil(a + 1, std::min(b + 1, end - 1)) : stencil(std::max(a - 1, top + 1), b - 1); });
      back ? stencil(top + 1, top + 2) : stencil(end - 2, end - 1);
      if (w.meets) gather(halo + std::max(me - 1, 0), std::min(me + 2, w.threads) - std::max(me - 1, 0), k + 1);
      stencil(top, top + 1), stencil(end - 1, end), post(), meet();
      chunks(top, end, !back, [&](int a, int b) {
        for (int i = a; i < b && w.work; ++i) total += sum(i, [=](int j) { const V v = at(r + j) -= 1e-9 * at(q + j); return v * v; }); });
      post();
      if (w.order >= 2) chunks(top, end, true, grow);
      meet();
    }
    if (me == 0) marks[5132] = now();
  });
  team.clear(), munmap(map, 6 * span);
  const double all = (marks[5132] - marks[0]) / 5132;
  for (int k = 0; k < 5132; ++k) marks[k] = marks[k + 1] - marks[k];
  std::sort(marks.begin(), marks.end() - 1);
  return {all, marks[2566]};
}
int main() {
  const std::vector<Way> ways{{"plain"}, {.name = "16 even", .threads = 16, .stride = 2}, {.name = "16 first", .threads = 16}, {.name = "huge", .huge = 1},
    {.name = "stagger", .stagger = 832}, {.name = "huge+stagger", .huge = 1, .stagger = 832}, {.name = "huge+far", .huge = 1, .stagger = 13120},
    {.name = "chunk2", .chunk = 2}, {.name = "chunk4", .chunk = 4}, {.name = "meet only", .work = 0}, {.name = "meet only g2", .work = 0, .group = 2}, {.name = "meet only g8", .work = 0, .group = 8},
    {.name = "g8", .group = 8}, {.name = "work only", .meets = 0}, {.name = "x apart", .order = 1}, {.name = "x in wait", .order = 2}, {.name = "x in wait fwd", .order = 3}};
  std::vector<std::vector<double>> means(ways.size()), medians(means);
  for (int turn = 0; turn < 7; ++turn)
    for (size_t i = 0; i < ways.size(); ++i) { const auto [a, b] = run(ways[i]); means[i].push_back(a), medians[i].push_back(b); }
  for (size_t i = 0; i < ways.size(); ++i) std::ranges::sort(means[i]), std::ranges::sort(medians[i]), printf("%s %.1f/%.1f; ", ways[i].name, means[i][3], medians[i][3]);
  puts("");
}
