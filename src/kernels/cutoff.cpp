#include "kernels/cutoff.h"

#include <absl/cleanup/cleanup.h>

#include <csetjmp>
#include <csignal>

namespace loomsplit::kernels {
namespace {

/// Nothing else here uses it, and debuggers pass it on silently.
constexpr int kSignal = SIGURG;

struct Stoppable {
  const Cutoff::Watch* watch;
  uint32_t position, piece;
  int open_loops = 0;
  sigjmp_buf exit;
};

thread_local std::atomic<Stoppable*> current = nullptr;

uint64_t place_of(uint32_t position, uint32_t piece) { return uint64_t{position} << 32 | piece; }

/// A thread has the mask of whatever started it, and so on back through other programs.
int unblock_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kSignal);
  return pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

/// Only this thread's own signal handler reads it.
void set_current(Stoppable* work) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  current.store(work, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

void Cutoff::set_limit(uint32_t first_unwanted) {
  if (limit_.exchange(first_unwanted) > first_unwanted) alert();
}

void Cutoff::abandon() {
  abandoned_ = true;
  alert();
}

void Cutoff::alert() {
  const std::lock_guard lock(mutex_);
  if (!watcher_) return;
  struct sigaction action {};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART | SA_NODEFER;  // With the mask unchanged, the jump has none to restore.
  sigaction(kSignal, &action, nullptr);
  pthread_kill(*watcher_, kSignal);
  for (const pthread_t helper : helpers_) pthread_kill(helper, kSignal);
}

void Cutoff::on_signal(int /*signal*/) {
  Stoppable* work = current.load(std::memory_order_relaxed);
  if (work != nullptr && work->watch->stops(work->position, work->piece)) siglongjmp(work->exit, 1);
}

void Cutoff::admit_this_thread() { [[maybe_unused]] thread_local const int kUnblocked = unblock_signal(); }

Cutoff::Watch::Watch(Cutoff& cutoff, std::span<const pthread_t> helpers) : cutoff_(cutoff) {
  admit_this_thread();
  const std::lock_guard lock(cutoff_.mutex_);
  cutoff_.watcher_ = pthread_self();
  cutoff_.helpers_ = helpers;
}

Cutoff::Watch::~Watch() {
  const std::lock_guard lock(cutoff_.mutex_);
  cutoff_.watcher_.reset();
}

bool Cutoff::Watch::run(uint32_t position, absl::FunctionRef<void()> work, uint32_t piece) const {
  Stoppable stoppable;
  stoppable.watch = this;
  stoppable.position = position;
  stoppable.piece = piece;
  const absl::Cleanup shield = shield_from_cutoff;
  if (sigsetjmp(stoppable.exit, 0) != 0) return false;
  set_current(&stoppable);
  if (stops(position, piece)) return false;
  work();
  return true;
}

void Cutoff::Watch::stop_after(uint32_t position, uint32_t piece) const {
  const uint64_t place = place_of(position, piece);
  for (uint64_t last = last_wanted_; last > place;) {
    if (last_wanted_.compare_exchange_weak(last, place)) return cutoff_.alert();
  }
}

bool Cutoff::Watch::stops(uint32_t position, uint32_t piece) const {
  return cutoff_.abandoned_ || position >= cutoff_.limit_ || place_of(position, piece) > last_wanted_;
}

/// A team's threads share the line, so it is seldom written.
void Cutoff::Watch::note_progress() const {
  if (!cutoff_.has_progress_.load(std::memory_order_relaxed))
    cutoff_.has_progress_.store(true, std::memory_order_relaxed);
}

void shield_from_cutoff() { set_current(nullptr); }

void count_open_loops(int change) {
  if (Stoppable* work = current.load(std::memory_order_relaxed)) work->open_loops += change;
}

void note_rows_done(int own_loops) {
  const Stoppable* work = current.load(std::memory_order_relaxed);
  if (work != nullptr && work->open_loops == own_loops) work->watch->note_progress();
}

}  // namespace loomsplit::kernels
