// What does a sum among the cores of one machine cost, by how the cache lines travel?
//   g++ -std=c++20 -O2 -pthread local_sums.cpp -o local_sums && ./local_sums THREADS
#include <immintrin.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>
using Clock = std::chrono::steady_clock;
struct alignas(128) Line {
  std::atomic<long> round;
};
constexpr int kDepth = 64;
Line posts[64][kDepth], pairs[64][64][kDepth];
int n;
bool fence;
void put(Line* ring, long r) {
  ring[r % kDepth].round.store(r, std::memory_order_release);
  if (fence) std::atomic_thread_fence(std::memory_order_seq_cst);
}
bool has(Line* ring, long r) { return ring[r % kDepth].round.load(std::memory_order_acquire) == r; }
void await(int first, int end, int step, int me, auto ring, long r) {
  for (bool all = false; !all; _mm_pause()) {
    all = true;
    for (int t = first; t < end; t += step)
      if (t != me) all &= has(ring(t), r);
    if (all) break;
  }
}
void ping_pong(int me, long r, int other) {
  if (me == 0)
    put(pairs[0][other], r), await(
                                 other, other + 1, 1, me, [&](int t) { return pairs[t][0]; }, r);
  if (me == other)
    await(
        0, 1, 1, me, [&](int t) { return pairs[t][me]; }, r),
        put(pairs[me][0], r);
}
void all_read(int me, long r, int) {
  put(posts[me], r);
  await(
      0, n, 1, me, [&](int t) { return posts[t]; }, r);
}
void butterfly(int me, long r, int radix) {
  for (int stride = 1; stride < n; stride *= radix) {
    const int base = me - me / stride % radix * stride, end = std::min(n, base + radix * stride);
    for (int t = base; t < end; t += stride)
      if (t != me) put(pairs[me][t], r);
    await(
        base, end, stride, me, [&](int t) { return pairs[t][me]; }, r);
  }
}
void tree(int me, long r, int radix) {
  int stride = 1;
  const auto from = [&](int t) { return pairs[t][me]; };
  for (; stride < n && me % (stride * radix) == 0; stride *= radix)
    await(me, std::min(n, me + stride * radix), stride, me, from, r);
  if (const int parent = me - me % (stride * radix); me != 0)
    put(pairs[me][parent], r), await(parent, parent + 1, 1, me, from, r);
  for (stride /= radix; stride >= 1; stride /= radix)
    for (int t = me + stride; t < std::min(n, me + stride * radix); t += stride) put(pairs[me][t], r);
}
void gather_and_post(int me, long r, int) {
  if (me == 0)
    return await(
               0, n, 1, 0, [&](int t) { return pairs[t][0]; }, r),
           put(posts[0], r);
  put(pairs[me][0], r), await(
                            0, 1, 1, me, [&](int t) { return posts[t]; }, r);
}
int main(int, char** argv) {
  n = atoi(argv[1]);
  struct Route {
    const char* name;
    void (*run)(int, long, int);
    int radix;
  };
  long rounds = 0;
  for (const bool fenced : {false, true})
    for (const Route route : {Route{"ping-pong", ping_pong, 1},
                              {"ping-pong", ping_pong, n - 1},
                              {"all read", all_read, 0},
                              {"gather, post", gather_and_post, 0},
                              {"butterfly", butterfly, n},
                              {"butterfly", butterfly, 8},
                              {"butterfly", butterfly, 4},
                              {"butterfly", butterfly, 2},
                              {"tree", tree, n},
                              {"tree", tree, 8},
                              {"tree", tree, 4}}) {
      fence = fenced;
      std::vector<double> times;
      std::vector<std::jthread> team;
      for (int me = 0; me < n; ++me)
        team.emplace_back([&, me] {
          cpu_set_t core;
          CPU_ZERO(&core);
          CPU_SET(me, &core);
          sched_setaffinity(0, sizeof core, &core);
          for (long batch = 0, r = rounds; batch < 100; ++batch) {
            const auto start = Clock::now();
            for (int k = 0; k < 50; ++k) route.run(me, ++r, route.radix);
            if (me == 0) times.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start).count() / 50);
          }
        });
      team.clear();
      rounds += 5000;
      std::ranges::sort(times);
      printf("%-12s %2d %s %.2f us\n", route.name, route.radix, fenced ? "fenced" : "", times[50]);
    }
}
