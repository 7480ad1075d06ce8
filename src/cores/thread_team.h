#pragma once

#include <atomic>
#include <cstdlib>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "cores/roster.h"
#include "cores/tenant.h"
#include "tape/team.h"

namespace loomsplit::cores {

/// The caller's thread is the first of those that take the members' steps. The others poll for a moment after a block,
/// and then sleep.
///
/// Nobody waits long for a thread that isn't running. If it stopped between steps, the `Roster` deals its members out.
/// If it lost its core within a step, a waiting thread lends it one to finish the step on.
class ThreadTeam final : public tape::Team {
 public:
  explicit ThreadTeam(uint32_t size, uint32_t most_threads = UINT32_MAX);
  ~ThreadTeam() override;

  uint32_t size() const override { return seats_.size(); }
  char* claim(size_t bytes, bool is_long) override;
  void release() override;
  void shed_memory() override;
  void run(absl::FunctionRef<Step(uint32_t)> step) override;
  void run_tiles(tape::TileOrder& order, tape::TilePool::Work work) override;
  std::span<const pthread_t> threads() const override { return handles_; }

  /// Idle threads then sleep soon, to leave the network their cores.
  void set_awaits_network(bool awaits) {
    if (awaits_network_ != awaits) awaits_network_ = awaits;
  }
  /// One thread in so many works, and the others leave their cores to other teams.
  void set_stride(uint32_t stride);
  /// No block is to come soon, so the threads sleep at once.
  void rest() { call_.last_wanted = call_.number.load(); }
  /// Binds each thread to the core of its first member, or with no `homes` to all the `cores`. The caller's thread is
  /// left as it is: wherever among those cores it is, the thread that lives there trades places with it.
  void settle(const std::vector<int>& homes, const std::vector<int>& cores);

 private:
  static constexpr uint32_t kNobody = UINT32_MAX;

  struct alignas(128) Call {
    std::atomic<uint32_t> number = 0, last_wanted = 0;  ///< Blocks in tiles have none.
    std::atomic<uint32_t> sleepers = 0, bell = 0;
    std::optional<absl::FunctionRef<Step(uint32_t)>> step;
    std::atomic<bool> is_dismissal = false;
  };
  /// A member's.
  struct alignas(128) Seat {
    std::atomic<uint32_t> finished = 0;                   ///< Its latest call.
    alignas(128) std::atomic<uint32_t> holder = kNobody;  ///< The thread that is taking its steps.
  };
  /// A thread's.
  struct alignas(128) Hand {
    std::atomic<uint32_t> member = kNobody;  ///< Whose steps it is taking.
    Tenant tenant;
    Roster::View view;
  };

  void seat_caller();
  void wake_sleepers();
  void sleep(uint32_t thread, Instant now, uint32_t number);
  void dismiss();
  void serve(uint32_t thread);
  Duration longest_poll(uint32_t thread) const;
  void work(uint32_t thread, auto is_over);
  bool take_a_break(uint32_t thread, Instant now, Duration waited);
  bool find_work(uint32_t thread, bool is_eager);
  bool help_others(uint32_t thread);
  bool take_steps(uint32_t thread, uint32_t member, int looks);
  void work_on_tiles(uint32_t thread);
  bool take_tile(uint32_t thread);
  void look_after_next(uint32_t thread, Instant now);
  void spread_out(uint32_t thread);
  bool make_room_for_caller();
  void seek_quiet_core(Instant now);
  void send_home(uint32_t thread, int core);

  const Instant origin_;  ///< Of shifts.
  Call call_;
  std::vector<Seat> seats_;
  std::vector<Hand> hands_;
  std::vector<pthread_t> handles_;
  std::vector<std::jthread> threads_;
  std::atomic<bool> awaits_network_ = false;
  std::atomic<uint32_t> stride_ = 1;
  Roster roster_;
  tape::TilePool tiles_;
  alignas(128) std::atomic<bool> is_claimed_ = false, is_in_block_ = false;
  std::atomic<int32_t> long_claims_ = 0;              ///< That wait.
  std::atomic<Instant> long_since_ = Instant::max();  ///< If a long block has it.
  std::mutex memory_mutex_;
  std::unique_ptr<char, decltype(&std::free)> memory_{nullptr, std::free};
  size_t memory_bytes_ = 0;
  std::atomic<size_t> claimed_bytes_ = 0;

  std::mutex homes_mutex_;
  std::vector<int> homes_;  ///< By thread, if they are bound.
  uint32_t displaced_ = 0;  ///< The thread whose home the caller has.
};

}  // namespace loomsplit::cores
