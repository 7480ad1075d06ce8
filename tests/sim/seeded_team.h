#pragma once

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <numeric>

#include "base/error.h"
#include "sim/random.h"
#include "tape/team.h"

namespace loomsplit::sim {

/// Members take turns on one thread. Each goes on for a random while, often as far as it can, which shows a missing
/// wait. Its memory starts as garbage, and is on no worker's account.
class SeededTeam final : public tape::Team {
 public:
  static constexpr uint32_t kLargest = 16;

  SeededTeam(uint32_t size, uint64_t seed) : size_(size), random_(seed), tiles_(size) {}

  uint32_t size() const override { return size_; }
  std::span<const pthread_t> threads() const override { return {}; }
  int64_t blocks() const { return blocks_; }
  int64_t stolen_tiles() const { return stolen_tiles_; }

  char* claim(size_t bytes, bool /*is_long*/) override {
    memory_.reset(static_cast<char*>(std::aligned_alloc(64, bytes)));
    std::fill_n(memory_.get(), bytes, 0x5b);
    return memory_.get();
  }
  void release() override { memory_.reset(); }

  void run(absl::FunctionRef<Step(uint32_t)> step) override {
    ++blocks_;
    std::array<uint32_t, kLargest> busy{};
    std::iota(busy.begin(), busy.end(), 0);
    const double goes_on = random_.among({0.0, 0.7, 1.0});
    for (size_t left = size_, refusals = 0; left > 0;) {
      uint32_t& member = busy[random_.below(left)];
      Step result = step(member);
      refusals = result == Step::blocked ? refusals + 1 : 0;
      ensure(refusals < 10'000, "the members of a team wait for one another");
      while (result == Step::taken && random_.chance(goes_on)) result = step(member);
      if (result == Step::last) member = busy[--left];
    }
  }

  /// Some members never come, and others may hold a tile for long.
  void run_tiles(tape::TileOrder& order, tape::TilePool::Work work) override {
    ++blocks_;
    std::array<std::optional<uint32_t>, kLargest> held;
    const uint32_t first = random_.below(size_), present = random_.between(1, size_);
    const double goes_on = random_.among({0.0, 0.7, 0.98});
    tiles_.open(order, work);
    for (uint32_t member = first; !tiles_.is_done();) {
      if (!random_.chance(goes_on)) member = (first + random_.below(present)) % size_;
      std::optional<uint32_t>& tile = held[member];
      if (tile) {
        tiles_.do_leg(*tile, member);
        if (!tiles_.end_leg(*tile, /*may_keep=*/random_.chance(0.7)).keeps_tile) tile.reset();
      } else if ((tile = tiles_.take(member))) {
        stolen_tiles_ += *tile / order.each != member ? 1 : 0;
      } else {
        ensure(std::ranges::any_of(held, &std::optional<uint32_t>::has_value), "the tiles wait for one another");
      }
    }
  }

 private:
  uint32_t size_;
  Random random_;
  tape::TilePool tiles_;
  int64_t blocks_ = 0, stolen_tiles_ = 0;
  std::unique_ptr<char, decltype(&std::free)> memory_{nullptr, std::free};
};

}  // namespace loomsplit::sim
