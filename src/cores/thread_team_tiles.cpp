// A block in tiles needs no thread but those that hold one, and at its end the caller's.
#include <immintrin.h>

#include <algorithm>

#include "base/rounding.h"
#include "cores/thread_team.h"
#include "cores/tuning.h"

namespace loomsplit::cores {

bool ThreadTeam::take_tile(uint32_t thread) {
  const uint32_t member = divide_up(thread * size(), hands_.size());
  Tenant& self = hands_[thread].tenant;
  const std::optional<uint32_t> tile = tiles_.take(member);
  for (bool holds = tile.has_value(); holds;) {
    tiles_.do_leg(*tile, member);
    const auto [keeps_tile, freed_others] = tiles_.end_leg(*tile, /*may_keep=*/!self.is_guest());
    if (freed_others) wake_sleepers();
    self.beat();
    holds = keeps_tile;
  }
  return tile.has_value();
}

/// The caller's thread counts as at work until it gives its core up. So if it loses that it is lent another, to keep.
void ThreadTeam::work_on_tiles(uint32_t thread) {
  constexpr int kPauses = 8;
  Tenant& self = hands_[thread].tenant;
  const auto off_work = [&](auto pause) {
    if (thread == 0 && self.end_work_here()) make_room_for_caller();
    pause();
    if (thread == 0) self.begin_work();
  };
  const uint32_t number = call_.number;
  for (Instant since = Instant::max(), next_look; !tiles_.is_done();) {
    self.beat();
    bool has_moved = false;
    if (thread == 0) {
      has_moved = take_tile(thread);
      if (self.is_guest()) off_work([] {});
    } else if (tiles_.has_free()) {
      self.begin_work();
      has_moved = take_tile(thread);
      self.end_work();
    }
    const Instant now = self.look(/*rested=*/true);  // Nobody waits for one that is away, so it needs no shifts.
    if (has_moved || since > now) since = now, next_look = now + kAbsence;
    const Duration waited = now - since;
    if (now >= next_look) {
      off_work([&] { look_after_next(thread, now); });
      next_look = Clock::now() + kAbsence;
    } else if (thread == 0) {
      if (waited > kLongestPoll) off_work([] { std::this_thread::sleep_for(kNapOfAMember); });
    } else if (waited > std::min(longest_poll(thread), kPollForATile)) {
      sleep(thread, now, number);
      spread_out(thread);
      return;
    } else if (self.offer_core(now, /*is_idle=*/waited > 2 * kLongestSpin)) {
      spread_out(thread);
    }
    for (int pauses = kPauses; pauses > 0 && !has_moved; --pauses) _mm_pause();
  }
}

void ThreadTeam::run_tiles(tape::TileOrder& order, tape::TilePool::Work work) {
  seat_caller();
  call_.last_wanted = call_.number - 1;
  tiles_.open(order, work);
  Tenant& self = hands_[0].tenant;
  self.begin_work();
  is_in_block_.store(true, std::memory_order_relaxed);
  wake_sleepers();
  work_on_tiles(0);
  is_in_block_.store(false, std::memory_order_relaxed);
  if (self.end_work_here()) make_room_for_caller();
}

}  // namespace loomsplit::cores
