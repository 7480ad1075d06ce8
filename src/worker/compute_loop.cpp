#include "worker/compute_loop.h"

#include <algorithm>

#include "base/ticks.h"

namespace loomsplit::worker {
namespace {

using cores::kBatch;

/// Giving this much back to the system takes milliseconds, which other attempts shouldn't wait for.
constexpr uint64_t kSlowToFreeBytes = 64 << 20;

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
    if (const Attempts::Choice choice = queue_.choose(now); choice.share != nullptr) {
      if (run_batch(choice, now)) mesh_.poll();
    } else if (queue_.shares().empty() || std::ranges::any_of(queue_.shares(), &Attempt::in_long_block, &Share::job)) {
      mesh_.sleep(std::min(deadline, choice.look_again) - now);  // Polling would take the core from a long block.
    } else {
      waiter_.wait(now, std::min(deadline, choice.look_again), interrupted_);
    }
  }
  queue_.shares().clear();
}

void ComputeLoop::adopt(std::shared_ptr<Attempt> attempt) {
  post([this, attempt = std::move(attempt)] {
    queue_.add(attempt);
    attempt->start();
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
  for (Share& share : queue_.shares()) {
    if (share.job->running()) continue;
    std::shared_ptr<Attempt> stopped = std::move(share.job);
    if (stopped->memory_bytes() >= kSlowToFreeBytes) background_.submit([stopped = std::move(stopped)] {});
  }
  std::erase_if(queue_.shares(), [](const Share& share) { return share.job == nullptr; });
  Instant due = next_tick(now, Vitals::kMaxSleep);
  cores::LocalRank widest;
  for (Share& share : queue_.shares()) {
    if (now >= share.next_report) share.next_report = now + share.job->report();
    due = std::min(due, share.next_report);
    // Where the network sets the pace, a worker that is bound to a core can't make way for the network's own threads.
    const bool may_bind = !share.job->spans_machines() && (share.job->team() == 1 || !teams_.share_cores());
    if (may_bind) widest = std::max(widest, share.job->local_rank());
  }
  waiter_.set_rank(widest);
  // Sums pass through the first worker of each machine, so each of its wake-ups would lengthen every hop.
  const auto may_sleep = [](const auto& attempt) {
    return attempt->spans_machines() && attempt->local_rank().index > 0;
  };
  waiter_.leave_core_to_network(std::ranges::all_of(queue_.shares(), may_sleep, &Share::job));
  return due;
}

/// Runs the chosen attempt. While several with quick slices are ready, they run one after another, and their packets
/// share system calls. Returns whether any is still ready.
bool ComputeLoop::run_batch(Attempts::Choice choice, Instant start) {
  const auto is_quick = [](const Share& share) { return share.longest_slice < kBatch; };
  const bool batching = choice.others_ready && !mesh_.uses_only_rings() && is_quick(*choice.share);
  if (batching) mesh_.begin_batch();
  Instant now = start;
  do {
    now = run_slice(*choice.share, now);
    choice = queue_.choose(now);
  } while (batching && choice.share != nullptr && is_quick(*choice.share) && now - start < kBatch);
  if (batching) mesh_.end_batch();
  return choice.share != nullptr;
}

/// Returns when it ended.
Instant ComputeLoop::run_slice(Share& share, Instant start) {
  vitals_.set_computing(true);
  vitals_.work_for(&share.job->is_over());
  if (share.job->team() > 1)
    teams_.seat(share.job->team(), share.job->local_rank(), share.job->spans_machines(), scoreboard_, start);
  if (!share.job->in_long_block()) share.job->effort().resume(start);
  const auto is_one_team = [](const auto& job) {
    return job->team() > 1 && job->team() == job->local_rank().count && !job->spans_machines();
  };
  const bool is_undisturbed = std::ranges::all_of(queue_.shares(), is_one_team, &Share::job);
  share.job->run(is_undisturbed ? cores::kSliceOfALoneTeam : cores::kSlice);
  if (share.job->team() > 1 && !share.job->running()) teams_.rest(share.job->team(), scoreboard_);
  const Instant end = Clock::now();
  if (!share.job->in_long_block()) share.job->effort().pause(end);
  vitals_.work_for(nullptr);
  vitals_.set_computing(false);
  queue_.ran(share, start, end);
  return end;
}

}  // namespace loomsplit::worker
