#include "coordinator/scheduler/runs/loop_watch.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kLongestSuddenStep = std::chrono::seconds(5);
constexpr int kStepsAwaited = 3;

void note_work(LoopWatch::Loop& loop, Duration age) {
  loop.worked_at = age;
  loop.idle = {};
}

void note_move(LoopWatch::Loop& loop, Duration age) {
  if (age <= loop.moved_at) return;
  if (loop.since) loop.longest_step = std::max(loop.longest_step, age - loop.moved_at);
  loop.moved_at = age;
  note_work(loop, age);
}

}  // namespace

bool LoopWatch::Loop::stands() const { return idle > kLongestSuddenStep + kStepsAwaited * longest_step; }

void LoopWatch::update(const CompiledPlan& plan, const runtime::Stats& stats, Duration age, Duration from) {
  loops_.resize(plan.users_loops());
  const uint64_t known_tasks = std::exchange(tasks_at_update_, stats.tasks);
  for (size_t i = 0; i < std::min(stats.loops.size(), stats.latest_tasks.size()); ++i) {
    if (stats.latest_tasks[i] <= known_tasks || stats.loops[i].loop >= plan.layout.loops.size()) continue;
    for (plan::FrameId frame = plan::frame_of(stats.loops[i].loop); frame != plan::kRootFrame;
         frame = plan.users_parent(plan::loop_of(frame))) {
      if (plan::loop_of(frame) < loops_.size()) note_work(loops_[plan::loop_of(frame)], age);
    }
  }
  for (const runtime::LoopStats& now : stats.loops) {
    if (now.loop >= loops_.size()) continue;
    Loop& loop = loops_[now.loop];
    const bool has_left = std::exchange(loop.instances, now.instances) != now.instances;
    if (std::exchange(loop.iterations, now.iterations) == now.iterations && !has_left) continue;
    for (plan::FrameId frame = plan::frame_of(now.loop); frame != plan::kRootFrame;
         frame = plan.users_parent(plan::loop_of(frame)))
      note_move(loops_.at(plan::loop_of(frame)), age);
    loop.since = has_left ? std::nullopt : std::optional(loop.since.value_or(from));
  }
}

void LoopWatch::note_pulse(bool is_working, uint64_t tasks, Duration age) {
  const Duration last = std::exchange(age_, age);
  const bool is_idle = std::exchange(tasks_, tasks) == tasks && !is_working;
  const bool another_moved = std::ranges::any_of(loops_, [&](const Loop& loop) { return loop.moved_at > last; });
  for (Loop& loop : loops_) {
    if (is_idle) loop.idle += age - std::max(last, loop.worked_at);
    if (another_moved) loop.idle = age - loop.worked_at;
  }
}

}  // namespace loomsplit::coordinator
