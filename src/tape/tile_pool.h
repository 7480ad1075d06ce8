// Members take tiles as they become free, so none waits for a slower one, and none is needed that holds no tile.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace loomsplit::tape {

/// A tile's work is a few legs, each behind a latch. Those that wait for the same legs share one.
/// The counts belong to the pool that has it open.
struct TileOrder {
  struct Latch {
    uint32_t awaited = 0;  ///< So many legs, among them the one before in each of its tiles.
    std::vector<uint32_t> tiles;
    uint32_t arrived = 0;
  };
  struct Tile {
    std::vector<std::vector<uint32_t>> awaiting;  ///< By leg, the latches.
    uint32_t legs_done = 0;
  };

  uint32_t each = 1;  ///< A member's own tiles are so many consecutive ones.
  bool backwards = false;
  std::vector<Latch> latches;  ///< The first awaits nothing.
  std::vector<Tile> tiles;
};

/// It has no thread and no clock. It outlasts its blocks, and only a member that holds a tile looks at a block's order
/// or work. So a block can end while others stand still, wherever they stopped.
class TilePool {
 public:
  /// Does the tile's next leg, and doesn't throw.
  using Work = absl::FunctionRef<void(uint32_t tile, uint32_t member)>;
  struct Progress {
    bool keeps_tile = false;  ///< Its next leg can follow at once.
    bool freed_others = false;
  };

  explicit TilePool(uint32_t members) : free_(members) {}

  /// Once the block before is done.
  void open(TileOrder& order, Work work);
  bool is_done() const { return legs_left_ == 0; }

  bool has_free() const;
  /// Its own next tile, or else the last of the member that has most left.
  std::optional<uint32_t> take(uint32_t member);
  /// These two are for the member that holds the tile.
  void do_leg(uint32_t tile, uint32_t member) const { (*work_)(tile, member); }
  Progress end_leg(uint32_t tile, bool may_keep);

 private:
  /// A bit for each of a member's tiles whose next leg can begin, in the order in which it takes them.
  struct alignas(128) Free {
    std::atomic<uint32_t> tiles = 0;
  };

  uint32_t mirrored(uint32_t index) const { return order_->backwards ? order_->each - 1 - index : index; }
  Progress set_free(std::span<const uint32_t> latches, std::optional<uint32_t> kept);

  std::vector<Free> free_;
  TileOrder* order_ = nullptr;
  std::optional<Work> work_;
  alignas(128) std::atomic<uint32_t> legs_left_ = 0;
};

}  // namespace loomsplit::tape
