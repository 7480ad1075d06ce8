#include "worker/compute_loop.h"

#include <algorithm>

namespace loomsplit::worker {
namespace {

using namespace std::chrono_literals;

/// Packets that this worker must relay wait for the end of a slice.
constexpr Duration kSlice = 100us;
/// How far an attempt may fall behind the others by waiting, and so how long it may then run ahead of them.
constexpr Duration kMaxCredit = 2ms;

}  // namespace

void ComputeLoop::run(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { interrupt(); });
  while (true) {
    vitals_.beat();
    if (interrupted_.load(std::memory_order_relaxed)) {
      run_posted();
      if (stop.stop_requested()) break;
    }
    const Instant now = Clock::now();
    const Instant deadline = tidy(now);
    if (Share* share = next_share()) {
      run_slice(*share, now);
      if (next_share() != nullptr) mesh_.poll();
    } else if (shares_.empty()) {
      mesh_.sleep(deadline - now);
    } else {
      waiter_.wait(now, deadline, interrupted_);
    }
  }
  shares_.clear();
}

void ComputeLoop::adopt(std::shared_ptr<Attempt> attempt) {
  post([this, attempt = std::move(attempt)] {
    shares_.push_back({attempt});
    attempt->start();
  });
}

void ComputeLoop::checkpoint_settled(std::shared_ptr<Attempt> attempt, LoopId loop) {
  post([this, attempt = std::move(attempt), loop] {
    if (std::ranges::count(shares_, attempt, &Share::attempt) > 0) attempt->checkpoint_settled(loop);
  });
}

void ComputeLoop::interrupt() {
  interrupted_ = true;
  mesh_.wake();
}

void ComputeLoop::post(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(job));
  }
  interrupt();
}

void ComputeLoop::run_posted() {
  interrupted_.exchange(false);
  std::vector<std::function<void()>> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(posted_);
  }
  for (const auto& job : jobs) job();
}

/// Drops the attempts that have stopped, and lets the others report. Returns when it is next due.
Instant ComputeLoop::tidy(Instant now) {
  std::erase_if(shares_, [](const Share& share) { return !share.attempt->running(); });
  waiter_.take_seat(widest_seat());
  Instant due = now + Vitals::kMaxSleep;
  for (Share& share : shares_) {
    if (now >= share.next_report || share.attempt->throttled()) share.next_report = now + share.attempt->report();
    due = std::min(due, share.next_report);
  }
  return due;
}

transport::Seat ComputeLoop::widest_seat() const {
  transport::Seat widest;
  for (const Share& share : shares_) {
    if (share.attempt->seat().count > widest.count) widest = share.attempt->seat();
  }
  return widest;
}

ComputeLoop::Share* ComputeLoop::next_share() {
  Share* next = nullptr;
  for (Share& share : shares_) {
    if (share.attempt->ready() && (next == nullptr || share.used < next->used)) next = &share;
  }
  return next;
}

void ComputeLoop::run_slice(Share& share, Instant now) {
  vitals_.set_computing(true);
  share.attempt->effort().resume(now);
  share.attempt->run(kSlice);
  const Instant end = Clock::now();
  share.attempt->effort().pause(end);
  vitals_.set_computing(false);
  if (shares_.size() == 1) return;
  share.used = std::max(share.used, front_ - kMaxCredit);
  front_ = std::max(front_, share.used);
  share.used += end - now;
}

}  // namespace loomsplit::worker
