#include "tape/tile_pool.h"

#include <algorithm>
#include <array>
#include <bit>

#include "kernels/share.h"

namespace loomsplit::tape {

/// A member's tiles are freed together, so that it doesn't go for others' while its own are on their way.
TilePool::Progress TilePool::set_free(std::span<const uint32_t> latches, std::optional<uint32_t> kept) {
  Progress progress;
  std::array<uint32_t, kernels::Share::kMostMembers> freed{};
  for (const uint32_t index : latches) {
    TileOrder::Latch& latch = order_->latches[index];
    if (latch.awaited > 0 && ++std::atomic_ref(latch.arrived) != latch.awaited) continue;
    for (const uint32_t tile : latch.tiles) {
      (tile == kept ? progress.keeps_tile : progress.freed_others) = true;
      if (tile != kept) freed[tile / order_->each] |= 1U << mirrored(tile % order_->each);
    }
  }
  for (size_t member = 0; member < free_.size(); ++member) {
    if (freed[member] != 0) free_[member].tiles |= freed[member];
  }
  return progress;
}

void TilePool::open(TileOrder& order, Work work) {
  order_ = &order;
  work_.emplace(work);
  uint32_t legs = 0;
  for (TileOrder::Tile& tile : order.tiles) tile.legs_done = 0, legs += tile.awaiting.size();
  for (TileOrder::Latch& latch : order.latches) latch.arrived = 0;
  legs_left_ = legs;
  set_free(std::array{0U}, std::nullopt);
}

bool TilePool::has_free() const {
  return std::ranges::any_of(free_, [](const Free& free) { return free.tiles != 0; });
}

std::optional<uint32_t> TilePool::take(uint32_t member) {
  while (true) {
    uint32_t owner = member, tiles = free_[member].tiles;
    for (size_t further = tiles == 0 ? 1 : free_.size(); further < free_.size(); ++further) {
      const uint32_t other = (member + further) % free_.size(), theirs = free_[other].tiles;
      if (std::popcount(theirs) > std::popcount(tiles)) owner = other, tiles = theirs;
    }
    if (tiles == 0) return std::nullopt;
    const uint32_t index = owner == member ? std::countr_zero(tiles) : std::bit_width(tiles) - 1, bit = 1U << index;
    if ((free_[owner].tiles.fetch_and(~bit) & bit) != 0) return owner * order_->each + mirrored(index);
  }
}

TilePool::Progress TilePool::end_leg(uint32_t tile, bool may_keep) {
  auto& [awaiting, legs_done] = order_->tiles[tile];
  const Progress progress = set_free(awaiting[legs_done++], may_keep ? std::optional(tile) : std::nullopt);
  --legs_left_;
  return progress;
}

}  // namespace loomsplit::tape
