#include "cores/thread_team.h"

#include <absl/cleanup/cleanup.h>
#include <immintrin.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/ticks.h"
#include "cores/tuning.h"
#include "kernels/cutoff.h"

namespace loomsplit::cores {

ThreadTeam::ThreadTeam(uint32_t size, uint32_t most_threads)
    : origin_(next_tick(Clock::now(), kOfferEvery)),
      seats_(size),
      hands_(std::min(size, most_threads)),
      roster_(size, hands_.size()),
      tiles_(size) {
  for (Hand& hand : hands_) {  // The threads can't report a lack of memory.
    hand.view.members.reserve(size);
    hand.view.keepers.reserve(size);
  }
  absl::Cleanup on_failure = [this] { dismiss(); };
  for (uint32_t thread = 1; thread < hands_.size(); ++thread)
    handles_.push_back(threads_.emplace_back([this, thread] { serve(thread); }).native_handle());
  std::move(on_failure).Cancel();
}

ThreadTeam::~ThreadTeam() { dismiss(); }

void ThreadTeam::dismiss() {
  call_.is_dismissal = true;
  set_stride(1);
  ++call_.number;
  wake_sleepers();
  threads_.clear();
}

void ThreadTeam::set_stride(uint32_t stride) {
  if (stride_ == stride) return;
  stride_ = stride;
  stride_.notify_all();
}

char* ThreadTeam::claim(size_t bytes, bool is_long) {
  const auto take = [&] { return !is_claimed_.exchange(true, std::memory_order_acquire); };
  bool has_it = (is_long || long_claims_ == 0) && take();
  if (!has_it && is_long) {
    ++long_claims_;
    // A block that has had it for that long may keep it for hours.
    const Instant give_up = std::min(Clock::now(), long_since_.load()) + kWaitForATeam;
    for (; !has_it && Clock::now() < give_up; has_it = take()) std::this_thread::sleep_for(kNapOfAMember);
    --long_claims_;
  }
  if (!has_it) return nullptr;
  if (is_long) long_since_ = Clock::now();
  const std::lock_guard lock(memory_mutex_);
  claimed_bytes_ = bytes;
  if (!memory_ || bytes > memory_bytes_) {
    memory_.reset();
    memory_.reset(static_cast<char*>(std::aligned_alloc(64, memory_bytes_ = bytes)));
  }
  char* memory = memory_.get();
  if (memory == nullptr) release();
  return memory;
}

void ThreadTeam::release() {
  long_since_.store(Instant::max(), std::memory_order_relaxed);
  claimed_bytes_.store(0, std::memory_order_release);
  is_claimed_.store(false, std::memory_order_release);
}

void ThreadTeam::shed_memory() {
  const std::lock_guard lock(memory_mutex_);
  const size_t claimed = claimed_bytes_;
  if (claimed == 0) return memory_.reset();
  // Another attempt's block may go on for hours.
  const auto page = static_cast<size_t>(getpagesize());
  void* rest = memory_.get() + claimed;
  if (size_t bytes = memory_bytes_ - claimed; std::align(page, page, rest, bytes) != nullptr)
    madvise(rest, bytes - bytes % page, MADV_DONTNEED);
}

void ThreadTeam::wake_sleepers() {
  if (call_.sleepers == 0) return;
  ++call_.bell;
  call_.bell.notify_all();
}

/// Until a tile is free, or there is a call after the one with that `number`.
void ThreadTeam::sleep(uint32_t thread, Instant now, uint32_t number) {
  ++call_.sleepers;
  const uint32_t bell = call_.bell;
  if (call_.number == number && !tiles_.has_free()) hands_[thread].tenant.go_away(now, [&] { call_.bell.wait(bell); });
  --call_.sleepers;
}

/// Gives whether it took any. It looks so often at a member that is blocked.
bool ThreadTeam::take_steps(uint32_t thread, uint32_t member, int looks) {
  Seat& seat = seats_[member];
  auto& [held, self, view] = hands_[thread];
  uint32_t nobody = kNobody;
  if (seat.finished == call_.number || seat.holder != kNobody || !seat.holder.compare_exchange_strong(nobody, thread))
    return false;
  self.begin_work();
  held.store(member, std::memory_order_relaxed);
  const uint32_t number = call_.number;
  bool has_moved = false;
  for (int left = seat.finished == number || call_.is_dismissal ? 0 : looks; left > 0;) {
    self.beat();
    const Step step = (*call_.step)(member);
    if (step == Step::blocked) {
      if (--left > 0) _mm_pause();
      continue;
    }
    has_moved = true;
    if (step == Step::last) seat.finished.store(number, std::memory_order_release);
    left = step == Step::last || self.should_leave() || !roster_.is_current(view) ? 0 : looks;
  }
  held.store(kNobody, std::memory_order_relaxed);
  seat.holder.store(kNobody, std::memory_order_release);
  self.end_work();
  return has_moved;
}

bool ThreadTeam::find_work(uint32_t thread, bool is_eager) {
  constexpr int kLooksAClock = 32;
  Roster::View& view = hands_[thread].view;
  roster_.attend(thread, view);
  bool has_moved = false;
  for (const uint32_t member : view.members) {
    has_moved |= take_steps(thread, member, is_eager && view.members.size() == 1 ? kLooksAClock : 1);
    if (has_moved && !roster_.is_current(view)) break;
  }
  return has_moved;
}

/// Takes the steps of a member whose keeper is busy with another.
bool ThreadTeam::help_others(uint32_t thread) {
  for (uint32_t member = size(); member-- > 0;) {
    const uint32_t held = hands_[hands_[thread].view.keepers[member]].member;
    if (held != kNobody && held != member && take_steps(thread, member, 1)) return true;
  }
  return false;
}

/// It stops at the first that runs and waits, which does the same.
void ThreadTeam::look_after_next(uint32_t thread, Instant now) {
  for (uint32_t further = 1; further < hands_.size(); ++further) {
    const uint32_t other = (thread + further) % hands_.size();
    Tenant& tenant = hands_[other].tenant;
    if (tenant.time_away(now) < kAbsence && !tenant.has_stalled(now)) {
      if (!tenant.is_working()) return;
    } else if (tenant.is_working()) {
      return hands_[thread].tenant.go_away(now, [&] { tenant.finish_here([&] { return tiles_.has_free(); }); });
    } else {
      roster_.mark_absent(other);
    }
  }
}

/// The caller's thread has to be there when the block ends, and a virtual core that halts may come back late.
Duration ThreadTeam::longest_poll(uint32_t thread) const {
  return awaits_network_ && thread > 0 ? kPollBesideANetwork : kLongestPoll;
}

/// Gives whether it has slept, until it is wanted again.
bool ThreadTeam::take_a_break(uint32_t thread, Instant now, Duration waited) {
  Tenant& self = hands_[thread].tenant;
  const uint32_t number = call_.number;
  const auto has_finished = [&](uint32_t member) { return seats_[member].finished == number; };
  const bool is_weary = waited > longest_poll(thread);
  if (const uint32_t stride = stride_; stride > 1 && thread % stride != 0) {
    roster_.mark_absent(thread);
    self.leave_core(now, [&] { stride_.wait(stride); });
  } else if (thread > 0 && (is_weary || call_.last_wanted == number) &&
             std::ranges::all_of(hands_[thread].view.members, has_finished) && !call_.is_dismissal) {
    sleep(thread, now, number);
  } else if (const std::optional<Instant> next_shift = self.shifts().off_until(now)) {
    roster_.mark_absent(thread);
    self.go_away(now, [&] { std::this_thread::sleep_until(*next_shift); });
    if (thread == 0) seek_quiet_core(now);
  } else {
    return false;
  }
  return true;
}

void ThreadTeam::work(uint32_t thread, auto is_over) {
  Tenant& self = hands_[thread].tenant;
  constexpr int kPausesOfAnIdleThread = 24;
  Instant since = Instant::max();
  Duration patience{};
  bool has_slept = true;
  // There are no shifts beside a network's threads, which come and go, nor beside teams, which would sleep too.
  const auto look = [&] { return self.look(std::exchange(has_slept, false) || awaits_network_ || stride_ > 1); };
  while (!is_over()) {
    self.beat();
    if (!tiles_.is_done()) {
      work_on_tiles(thread);
      has_slept = true, since = Instant::max();
    }
    // In a longer wait it seldom holds its member, so others can take that if a host stops this thread.
    const bool is_eager = patience <= kAbsence, has_moved = find_work(thread, is_eager);
    const Instant now = look();
    if (has_moved || since > now) since = now, patience = kAbsence;
    const Duration waited = now - since;
    if (waited > patience) {
      patience = waited + std::min(patience / 2, kNapOfAMember);
      if (is_in_block_) look_after_next(thread, now);
      if (is_in_block_ && waited > kWaitToHelp && help_others(thread)) since = Instant::max();
    } else if (take_a_break(thread, now, waited)) {
      has_slept = true, since = Instant::max();
      spread_out(thread);
    } else if (waited > longest_poll(thread)) {
      has_slept = true;  // Nobody wakes a thread within a block, since that would cost every step a fence.
      self.go_away(now, [&] { std::this_thread::sleep_for(std::min(waited / 4, kNapOfAMember)); });
    } else if (self.offer_core(now, /*is_idle=*/waited > 2 * kLongestSpin)) {
      look();
      spread_out(thread);
    }
    for (int pauses = is_eager ? 1 : kPausesOfAnIdleThread; pauses > 0 && !has_moved; --pauses) _mm_pause();
  }
}

void ThreadTeam::seat_caller() {
  hands_[0].tenant.become(origin_);
  if (call_.sleepers > 0 || sched_getcpu() != hands_[0].tenant.last_core()) spread_out(0);
}

void ThreadTeam::run(absl::FunctionRef<Step(uint32_t)> step) {
  seat_caller();
  roster_.attend(0, hands_[0].view);
  call_.step.emplace(step);
  is_in_block_.store(true, std::memory_order_relaxed);
  const uint32_t number = ++call_.number;
  wake_sleepers();
  work(0, [&] {
    bool all = seats_[0].finished == number;
    for (const Seat& seat : std::span(seats_).first(all ? size() : 0)) all &= seat.finished == number;
    return all;
  });
  is_in_block_.store(false, std::memory_order_relaxed);
}

void ThreadTeam::serve(uint32_t thread) {
  kernels::Cutoff::admit_this_thread();
  hands_[thread].tenant.become(origin_);
  work(thread, [&] { return call_.is_dismissal.load(); });
}

}  // namespace loomsplit::cores
