#include "runtime/profiler.h"

#include <algorithm>

#include "tape/lines.h"

namespace loomsplit::runtime {
namespace {

/// What it costs to time a run, and each of its statements. That may take this share of the block's own time.
constexpr double kSecondsARun = 500e-9, kSecondsALap = 60e-9, kAffordable = 0.001;
constexpr double kLongestGap = 1e6;

}  // namespace

Profiler::Profiler(const plan::WorkerPlan& plan)
    : plan_(plan), frames_(std::ranges::max_element(plan.frames, {}, &plan::Frame::id)->id + 1) {
  countdowns_.assign(plan.tapes.size() + frames_.size(), 1);
  frame_of_.resize(countdowns_.size());
  for (const plan::Frame& frame : plan.frames) {
    frame_of_[stays(frame.id)] = frame.id;
    for (const plan::Task& task : frame.tasks) {
      if (task.kind == plan::TaskKind::compute) frame_of_[block(task)] = frame.id;
    }
    for (const plan::Leap& leap : frame.leaps.choices) frame_of_[block(leap.task)] = frame.id;
  }
}

void Profiler::time_statements(uint32_t members) {
  stopwatch_.emplace(members);
  long_stopwatch_.emplace(members);
}

/// Members also wait for each other, so their statements only divide the time.
void Profiler::Times::add(double more, const tape::Stopwatch::Times& statements) {
  seconds += more;
  Duration total{};
  for (const auto& [origin, time] : statements) total += time;
  if (total <= Duration::zero()) return;
  for (const auto& [origin, time] : statements) by_origin[origin] += more * to_seconds(time) / to_seconds(total);
}

void Profiler::record(Subject subject, Duration time) {
  const tape::Stopwatch::Reading reading = stopwatch_ ? stopwatch_->take() : tape::Stopwatch::Reading();
  Samples& samples = samples_[subject];
  samples.times.add(to_seconds(time) * samples.gap, reading.times);
  samples.runs += samples.gap;
  const double cost = kSecondsARun + kSecondsALap * static_cast<double>(reading.laps);
  // Gaps grow only with the runs so far, so that a first, cold one stands for few others.
  const double gap = std::min(
      {cost / std::max(kAffordable * to_seconds(time), cost / kLongestGap), static_cast<double>(samples.runs)});
  countdowns_[subject] = samples.gap =
      1 + static_cast<uint32_t>(gap / 2) + jitter_() % (static_cast<uint32_t>(gap) + 1);
}

void Profiler::end_long_block(Instant now) {
  const auto [subject, began] = *std::exchange(long_block_, std::nullopt);
  samples_[subject].of_long_runs.add(to_seconds(now - began),
                                     long_stopwatch_ ? long_stopwatch_->take().times : tape::Stopwatch::Times());
}

void Profiler::add_lines(Subject subject, const Times& times, double factor, Lines& lines) const {
  const plan::FrameId frame = frame_of_[subject];
  const auto add_those_of = [&](Subject tape) {
    for (const auto& [origin, seconds] : times.by_origin) {
      for (const tape::LineShare& line : tape::lines_of(plan_.tapes[tape], origin))
        lines[{frame, line.source}] += factor * seconds * line.share;
    }
  };
  if (subject != stays(frame)) return add_those_of(subject);
  for (const plan::Task& task : std::ranges::find(plan_.frames, frame, &plan::Frame::id)->tasks) {
    if (task.kind == plan::TaskKind::compute) add_those_of(block(task));
  }
}

Profile Profiler::profile(double busy, double elapsed, Instant now) const {
  std::vector<double> in_blocks(frames_.size());
  Lines lines;
  double timed = 0;
  const auto add = [&](Subject subject, const Times& times, double factor) {
    in_blocks[frame_of_[subject]] += factor * times.seconds;
    timed += factor * times.seconds;
    add_lines(subject, times, factor, lines);
  };
  for (const auto& [subject, samples] : samples_) {
    const uint32_t untimed = samples.gap - countdowns_[subject];
    if (samples.runs > 0) add(subject, samples.times, 1 + untimed / static_cast<double>(samples.runs));
    add(subject, samples.of_long_runs, 1);
  }
  if (long_block_) {
    Times so_far;
    so_far.add(to_seconds(now - long_block_->second),
               {{long_stopwatch_ ? long_stopwatch_->under_way() : tape::kNoOrigin, Duration(1)}});
    add(long_block_->first, so_far, 1);
  }

  double computing = busy, tasks = 0;
  for (const Frame& frame : frames_) {
    computing -= to_seconds(frame.checkpoints);
    tasks += static_cast<double>(frame.tasks);
  }
  computing = std::max(computing, 0.0);
  // Timed runs are a little slower than the others.
  const double scale = timed > computing ? computing / timed : 1, untimed = computing - scale * timed;
  const double waiting = std::max(elapsed - busy, 0.0);
  Profile profile;
  for (const plan::Frame& planned : plan_.frames) {
    const Frame& frame = frames_[planned.id];
    const double if_unknown = planned.id == plan::kRootFrame ? 1 : 0;
    const double of_tasks = tasks > 0 ? static_cast<double>(frame.tasks) / tasks : if_unknown;
    const double of_waits = waiting_ > Duration::zero() ? to_seconds(frame.waiting) / to_seconds(waiting_) : if_unknown;
    const Spent spent{scale * in_blocks[planned.id] + of_tasks * untimed, of_waits * waiting,
                      to_seconds(frame.checkpoints)};
    if (spent.total() > 0) profile.frames.push_back({planned.id, spent});
  }
  for (const auto& [place, seconds] : lines)
    profile.lines.push_back({place.first, place.second, static_cast<float>(scale * seconds)});
  std::ranges::stable_sort(profile.lines, std::greater(), &Profile::Line::seconds);
  profile.lines.resize(std::min(profile.lines.size(), Profile::kMostLines));
  return profile;
}

}  // namespace loomsplit::runtime
