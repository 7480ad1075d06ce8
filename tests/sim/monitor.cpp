#include "sim/monitor.h"

#include <algorithm>

#include "graph/text.h"

namespace loomsplit::sim {
namespace {

namespace wire = runtime::wire;

template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace

Monitor::Monitor(const plan::Plan& plan, const Truth& truth)
    : plan_(plan), truth_(truth), parents_(truth.instances.size()) {
  for (LoopId loop = 0; loop < parents_.size(); ++loop) {
    for (const Instance& instance : truth.instances[loop]) {
      parents_[loop].push_back(step_at(instance.path));
      sites_[{parents_[loop].back(), loop}] = {.instance = &instance, .released = instance.first};
    }
  }
}

Monitor::StepId Monitor::step_of(StepId parent, LoopId loop, int64_t iteration) {
  const auto [found, fresh] = step_ids_.emplace(std::tuple(parent, loop, iteration), steps_.size());
  if (fresh) steps_.push_back({.loop = loop, .held = std::vector<Span>(plan_.workers.size())});
  return found->second;
}

Monitor::StepId Monitor::step_at(const Path& path) {
  StepId step = kRootStep;
  for (const auto& [loop, iteration] : path) step = step_of(step, loop, iteration);
  return step;
}

std::optional<Monitor::StepId> Monitor::parent_of(plan::FrameId frame, uint64_t ordinal) const {
  if (frame == plan::kRootFrame) return std::nullopt;
  const std::vector<StepId>& parents = parents_.at(plan::loop_of(frame));
  if (ordinal < parents.size()) return parents[ordinal];
  expect(truth_.fault.has_value(), "agreement: frame {} has no instance {}", frame, ordinal);
  return std::nullopt;
}

const plan::Frame& Monitor::frame_of(plan::Rank rank, plan::FrameId frame) const {
  const auto& frames = plan_.workers[rank].frames;
  const auto found = std::ranges::find(frames, frame, &plan::Frame::id);
  expect(found != frames.end(), "agreement: worker {} takes no part in frame {}", rank, frame);
  return *found;
}

void Monitor::release(StepId parent, LoopId loop, int64_t below) {
  Site& site = sites_[{parent, loop}];
  if (!site.instance) return;
  expect(below <= site.instance->trips, "agreement: loop {} goes on to {} iterations where it should end after {}",
         loop, below, site.instance->trips);
  for (; site.released < below; ++site.released) steps_[step_of(parent, loop, site.released)].flight.from = now_;
}

void Monitor::saw_value(plan::Rank to, const wire::Value& value) {
  const bool is_unread = value.kind == wire::Kind::posted_value &&
                         std::ranges::count(frame_of(to, value.frame).slots, value.slot, &plan::Slot::post) == 0;
  if (is_unread) return;
  const auto parent = parent_of(value.frame, value.instance);
  if (parent) steps_[step_of(*parent, plan::loop_of(value.frame), value.iteration)].held[to].include(now_);
}

void Monitor::saw_decision(const wire::Decision& decision) {
  const auto parent = parent_of(decision.frame, decision.instance);
  if (!parent) return;
  const LoopId loop = plan::loop_of(decision.frame);
  release(*parent, loop, decision.released);
  const int64_t trips = truth_.instances[loop][decision.instance].trips;
  expect(!decision.closed || decision.released == trips, "agreement: loop {} ends after {} iterations, not {}", loop,
         decision.released, trips);
}

void Monitor::sent(plan::Rank to, ByteView packet) {
  ++now_;
  wire::parse(packet, Overloaded{[&](const wire::Value& value, ByteView) { saw_value(to, value); },
                                 [&](const wire::Decision& decision) { saw_decision(decision); },
                                 [](const wire::Progress&) {}});
}

void Monitor::delivered(plan::Rank to, ByteView packet) {
  ++now_;
  wire::parse(packet,
              Overloaded{[&](const wire::Value& value, ByteView) { saw_value(to, value); }, [](const auto&) {}});
}

void Monitor::block_started(plan::Rank rank, plan::FrameId frame, plan::TaskId task, const Path& path) {
  ++now_;
  const auto check = [&](bool ok, std::string_view rule, std::string_view problem) {
    if (ok) return;
    expect(false, "{}: worker {} runs task {} at '{}' {}", rule, rank, task, describe(plan_.graph, path), problem);
  };
  const bool in_body = frame_of(rank, frame).tasks.at(task).scope == plan::kBodyScope;
  StepId step = kRootStep;
  for (const LoopIteration& level : path) {
    const auto [loop, iteration] = level;
    Site& site = sites_[{step, loop}];
    check(site.instance ? iteration >= site.instance->first : truth_.fault.has_value(), "once", "which should not run");
    const auto promise = site.promised.find(rank);
    check(promise == site.promised.end() || iteration >= promise->second, "checkpoint", "after vouching for it");
    release(step, loop, iteration + (in_body && &level == &path.back()));
    step = step_of(step, loop, iteration);
    steps_[step].flight.until = now_;
    steps_[step].held[rank].include(now_);
  }
  check(ran_.emplace(rank, step, task).second, "once", "again");
}

void Monitor::checkpoint_reached(plan::Rank rank, const runtime::CheckpointName& name) {
  Site& site = sites_[{step_at(name.path), name.loop}];
  expect(site.instance ? name.iteration <= site.instance->trips : truth_.fault.has_value(),
         "checkpoint: loop {} never reaches iteration {} at '{}'", name.loop, name.iteration,
         describe(plan_.graph, name.path));
  site.promised[rank] = std::max(site.promised[rank], name.iteration);
}

int64_t Monitor::most_at_once(const std::vector<Span>& spans) {
  std::vector<std::pair<Moment, int>> changes;
  for (const auto& [from, until] : spans) {
    if (from <= until) changes.insert(changes.end(), {{from, 1}, {until + 1, -1}});
  }
  std::ranges::sort(changes);
  int64_t open = 0, most = 0;
  for (const auto& [moment, change] : changes) most = std::max(most, open += change);
  return most;
}

void Monitor::check_bounds(Coverage& coverage) const {
  std::vector<std::vector<const Step*>> by_loop(plan_.loops.size());
  for (size_t id = kRootStep + 1; id < steps_.size(); ++id) by_loop[steps_[id].loop].push_back(&steps_[id]);
  for (LoopId loop = 0; loop < by_loop.size(); ++loop) {
    const auto most = [&](auto span_of) {
      std::vector<Span> spans;
      for (const Step* step : by_loop[loop]) spans.push_back(span_of(*step));
      return most_at_once(spans);
    };
    const plan::LoopSummary& summary = plan_.loops[loop];
    const int64_t window = summary.window, flying = most([](const Step&step) { return step.flight; });
    expect(flying <= window && window <= plan_.graph.loops[loop].window,
           "window: loop {} has {} iterations in flight, with a window of {}", loop, flying, window);
    coverage.note(Feature::window_full, flying == window && window > 1 && summary.participants.size() > 1);
    coverage.note(Feature::wide_window_full, flying == window && window >= 32);
    for (const plan::Rank rank : summary.participants) {
      const int64_t held = most([&](const Step& step) { return step.held[rank]; });
      const int64_t bound = frame_of(rank, plan::frame_of(loop)).max_steps;
      expect(held <= bound, "tags: worker {} holds or is sent {} steps of loop {}, over {}", rank, held, loop, bound);
      coverage.note(Feature::over_window_plus_one, held > window + 1);
    }
  }
}

void Monitor::check_all_blocks_ran() const {
  const auto check_step = [&](plan::Rank rank, const plan::Frame& frame, StepId step, bool has_body) {
    for (plan::TaskId id = 0; id < frame.tasks.size(); ++id) {
      const plan::Task& task = frame.tasks[id];
      const bool due = task.scope == plan::kOpeningScope || (has_body && task.scope == plan::kBodyScope);
      expect(task.kind != plan::TaskKind::compute || !due || ran_.contains(std::tuple(rank, step, id)),
             "once: worker {} misses a run of task {} in frame {}", rank, id, frame.id);
    }
  };
  for (const plan::WorkerPlan& worker : plan_.workers) check_step(worker.rank, worker.frames[0], kRootStep, false);
  for (const auto& [place, site] : sites_) {
    const auto [parent, loop] = place;
    for (int64_t iteration = site.instance->first; iteration <= site.instance->trips; ++iteration) {
      const auto found = step_ids_.find(std::tuple(parent, loop, iteration));
      const StepId step = found == step_ids_.end() ? steps_.size() : found->second;
      for (const plan::Rank rank : plan_.loops[loop].participants) {
        check_step(rank, frame_of(rank, plan::frame_of(loop)), step, iteration < site.instance->trips);
      }
    }
  }
}

}  // namespace loomsplit::sim
