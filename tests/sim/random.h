#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <vector>

namespace loomsplit::sim {

/// Avoids the standard distributions, whose results differ between libraries: a seed must replay anywhere.
/// For the same reason, never draw twice among the arguments of one call, unless they are in braces.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  /// Both ends are included.
  int64_t between(int64_t low, int64_t high) { return low + static_cast<int64_t>(engine_() % (high - low + 1)); }
  size_t below(size_t count) { return engine_() % count; }
  double fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }

  template <class T>
  T among(std::initializer_list<T> items) {
    return items.begin()[below(items.size())];
  }
  template <class T>
  T among(const std::vector<T>& items) {
    return items[below(items.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace loomsplit::sim
