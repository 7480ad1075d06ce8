#include "coordinator/scheduler/exposure.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

using protocol::Span;
using runtime::CheckpointName;

enum class Least : uint8_t { taken, quick, durable };

std::set<CheckpointName> listed(const RunDetail& detail, Least least) {
  std::set<CheckpointName> names;
  for (const Checkpoint& durable : detail.checkpoints) names.insert(durable.name);
  for (const QuickCheckpoint& quick : detail.quick_checkpoints) {
    if (least <= (quick.counts ? Least::quick : Least::taken)) names.insert(quick.name);
  }
  return names;
}

Duration uncovered(const RunDetail& detail, Least least, Duration age, std::vector<Span> spans = {},
                   const std::set<CheckpointName>& left_out = {}) {
  for (const CheckpointName& name : listed(detail, least)) {
    if (left_out.contains(name) && std::ranges::count(detail.checkpoints, name, &Checkpoint::name) == 0) continue;
    if (const auto span = detail.exposure.spans.find(name); span != detail.exposure.spans.end())
      spans.push_back(span->second);
  }
  spans.push_back({age, age});
  std::ranges::sort(spans, {}, &Span::from);
  Duration gaps{}, reached{};
  for (const auto& [from, to] : spans) {
    gaps += std::max(std::min(from, age) - reached, Duration{});
    reached = std::max(reached, to);
  }
  return gaps;
}

/// Earlier attempts' work, until the loop that it was resumed in is durable that far.
double only_in_memory(const RunDetail& detail) {
  const auto is_durable = [&](const CheckpointName& name) { return covers(detail.checkpoints, name); };
  return std::ranges::all_of(detail.exposure.inherited, is_durable) ? 0 : detail.exposure.inherited_seconds;
}

}  // namespace

void begin_exposure(RunDetail& detail, uint32_t attempt) {
  Exposure& exposure = detail.exposure;
  if (std::exchange(exposure.attempt, attempt) == attempt) return;
  exposure.spans.clear();
  exposure.inherited.clear();
  for (const QuickCheckpoint& quick : detail.quick_checkpoints) exposure.inherited.push_back(quick.name);
}

void note_span(RunDetail& detail, const CheckpointName& name, Span span) {
  std::erase_if(detail.exposure.spans,
                [names = listed(detail, Least::taken)](const auto& entry) { return !names.contains(entry.first); });
  detail.exposure.spans[name] = span;
}

double end_exposure(RunDetail& detail, Duration age) {
  const double redone = to_seconds(uncovered(detail, Least::taken, age));
  detail.exposure.inherited_seconds = work_at_risk(detail, age).durable - redone;
  return redone;
}

Duration skipped_time(const RunDetail& detail) {
  Duration last{};
  for (const auto& [name, span] : detail.exposure.spans) last = std::max(last, span.to);
  return last - uncovered(detail, Least::taken, last);
}

WorkAtRisk work_at_risk(const RunDetail& detail, Duration age, const Weakened& weakened) {
  const bool loses_earlier_work = std::ranges::any_of(detail.exposure.inherited, [&](const CheckpointName& inherited) {
    const auto holds_it = [&](const QuickCheckpoint& quick) {
      return !weakened.contains(quick.name) &&
             (quick.name == inherited || (quick.counts && supersedes(quick.name, inherited)));
    };
    return !covers(detail.checkpoints, inherited) && std::ranges::none_of(detail.quick_checkpoints, holds_it);
  });
  return {to_seconds(uncovered(detail, Least::quick, age, {}, weakened)) +
              (loses_earlier_work ? only_in_memory(detail) : 0),
          to_seconds(uncovered(detail, Least::durable, age)) + only_in_memory(detail)};
}

Duration redone_after(const RunDetail& detail, const CheckpointLedger::Gathered& next) {
  return uncovered(detail, Least::taken, next.span.to, {next.span});
}

bool is_reached_directly(const RunDetail& detail, const CheckpointName& name) {
  const std::set<CheckpointName> names = listed(detail, Least::taken);
  Path outer;
  for (const LoopIteration& step : name.path) {
    if (step.iteration > 0 && !names.contains({step.loop, outer, step.iteration})) return false;
    outer.push_back(step);
  }
  return true;
}

// An outer loop's next iteration is often decided before the present one's work, so its checkpoint comes one late.
bool is_reached_by_jumps(const RunDetail& detail, const CheckpointLedger::Gathered& next, Duration slack) {
  const std::set<CheckpointName> names = listed(detail, Least::taken);
  Path outer;
  for (const LoopIteration& step : next.name.path) {
    for (int64_t start = step.iteration; start > 0 && !names.contains({step.loop, outer, start}); --start) {
      Path before = outer;
      before.push_back({step.loop, start - 1});
      if (std::ranges::count(names, before, &CheckpointName::path) == 0) return false;
    }
    outer.push_back(step);
  }
  Duration set_up = next.span.from;
  for (const auto& [name, span] : detail.exposure.spans) {
    if (names.contains(name)) set_up = std::min(set_up, span.from);
  }
  return redone_after(detail, next) - set_up <= slack;
}

std::set<LoopId> loops_saved_since(const RunDetail& detail, const CompiledPlan& plan, Duration age) {
  std::set<LoopId> loops;
  for (const auto& [name, span] : detail.exposure.spans) {
    if (span.to >= age) loops.insert(plan.outermost_loop(name));
  }
  return loops;
}

}  // namespace loomsplit::coordinator
