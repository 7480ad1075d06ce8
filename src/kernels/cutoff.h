// Stops a thread in the middle of a kernel or a generated loop.
//
// Those allocate nothing, take no lock and write only to memory that they were handed. So a signal handler can jump out
// of any of them at any instruction, and none has to poll. Throwing does allocate: kernels do it through `fail_run`.
#pragma once

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "base/error.h"

namespace loomsplit::kernels {

/// Says which work is no longer wanted, by its position in the program. It serves one `Watch` at a time.
class Cutoff {
 public:
  /// The position of work that only `abandon` stops.
  static constexpr uint32_t kAlwaysWanted = 0;
  static constexpr uint32_t kNoLimit = UINT32_MAX;
  static constexpr uint32_t kLastPiece = UINT32_MAX;

  /// These two are for any thread. A limit holds until the next, and `abandon` for good.
  void set_limit(uint32_t first_unwanted);
  void abandon();
  /// Whether a map has got nearer to its end since the last call. See `note_rows_done`.
  bool take_progress() { return has_progress_.exchange(false, std::memory_order_relaxed); }

  /// A thread must have called this before it helps under another's `Watch`.
  static void admit_this_thread();

  /// While it lives, the thread that made it is told of changes, and so are its helpers. All of them may call `run`.
  class Watch {
   public:
    explicit Watch(Cutoff& cutoff, std::span<const pthread_t> helpers = {});
    Watch(const Watch&) = delete;
    ~Watch();

    /// Returns false if `work` wasn't begun, or was left half done, since it is unwanted.
    bool run(uint32_t position, absl::FunctionRef<void()> work, uint32_t piece = 0) const;
    /// Within this watch, nothing after that piece of the work at that position is wanted.
    void stop_after(uint32_t position, uint32_t piece) const;
    bool stops(uint32_t position, uint32_t piece) const;
    void note_progress() const;

   private:
    Cutoff& cutoff_;
    mutable std::atomic<uint64_t> last_wanted_ = UINT64_MAX;
  };

 private:
  void alert();
  static void on_signal(int signal);

  std::atomic<uint32_t> limit_ = kNoLimit;
  std::atomic<bool> abandoned_ = false;
  std::atomic<bool> has_progress_ = false;
  std::mutex mutex_;
  std::optional<pthread_t> watcher_;
  std::span<const pthread_t> helpers_;
};

/// The work that this thread is doing under a `Cutoff`, if any, can't be stopped from here on.
void shield_from_cutoff();

/// This thread enters (1) or leaves (-1) a loop of a map.
void count_open_loops(int change);
/// Rows of a map have ended, or have left a loop. That is progress unless it is inside another loop than their own,
/// which could repeat it for ever.
void note_rows_done(int own_loops = 0);

/// How a kernel fails the run.
template <class... Args>
[[noreturn]] void fail_run(fmt::format_string<Args...> cause, Args&&... args) {
  shield_from_cutoff();
  fail(ErrorKind::run_failed, cause, std::forward<Args>(args)...);
}

}  // namespace loomsplit::kernels
