#include "coordinator/scheduler/checkpoints/exposure.h"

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

bool lead_to(const std::set<CheckpointName>& names, const CheckpointName& name) {
  Path outer;
  for (const LoopIteration& step : name.path) {
    if (step.iteration > 0 && !names.contains({step.loop, outer, step.iteration})) return false;
    outer.push_back(step);
  }
  return true;
}

using Spans = std::map<CheckpointName, Span>;

Spans spans_of(const RunDetail& detail, Least least, const Weakened& left_out = {}) {
  Spans spans;
  for (const CheckpointName& name : listed(detail, least)) {
    if (left_out.contains(name)) continue;
    if (const auto span = detail.exposure.spans.find(name); span != detail.exposure.spans.end()) spans.insert(*span);
  }
  return spans;
}

Duration last_saved(const Spans& spans, const CompiledPlan& plan, LoopId loop) {
  Duration last = Duration::min();
  for (const auto& [name, span] : spans) {
    if (plan.are_nested(name.loop, loop)) last = std::max(last, span.to);
  }
  return last;
}

/// The time up to which every loop under way has been saved.
Duration all_saved_until(const Spans& covering, Duration age, const UnderWay& under_way) {
  for (const auto& [loop, since] : under_way.since) {
    if (under_way.goes_on(loop)) age = std::min(age, std::max(since, last_saved(covering, *under_way.plan, loop)));
  }
  return age;
}

Duration uncovered(const Spans& covering, Duration age, const UnderWay& under_way = {}) {
  const Duration end = all_saved_until(covering, age, under_way);
  std::vector<Span> spans;
  for (const auto& [name, span] : covering) spans.push_back(span);
  spans.push_back({end, end});
  std::ranges::sort(spans, {}, &Span::from);
  Duration gaps = age - end, reached{};
  for (const auto& [from, to] : spans) {
    gaps += std::max(std::min(from, end) - reached, Duration{});
    reached = std::max(reached, to);
  }
  return gaps;
}

/// Earlier attempts' work, until the loop that it was resumed in is durable that far.
double only_in_memory(const RunDetail& detail) {
  const auto is_durable = [&](const CheckpointName& name) { return covers(detail.checkpoints, name); };
  return std::ranges::all_of(detail.exposure.inherited, is_durable) ? 0 : detail.exposure.inherited_seconds;
}

/// A checkpoint that is unsaved puts at risk only what was done since one before it that isn't.
double unsaved_earlier_work(const RunDetail& detail, const Weakened& unsaved) {
  const double all = detail.exposure.inherited_seconds;
  double seconds = 0;
  for (const CheckpointName& name : detail.exposure.inherited) {
    if (!unsaved.contains(name)) continue;
    const auto own = std::ranges::find(detail.quick_checkpoints, name, &QuickCheckpoint::name);
    if (own == detail.quick_checkpoints.end()) return all;
    double since_older = all;
    for (const QuickCheckpoint& older : detail.quick_checkpoints) {
      if (same_instance(name, older.name) && supersedes(name, older.name) && !unsaved.contains(older.name))
        since_older = std::min(since_older, std::max(0.0, own->executed - older.executed));
    }
    seconds += since_older;
  }
  return std::min(seconds, all);
}

bool loses_earlier_work(const RunDetail& detail) {
  return std::ranges::any_of(detail.exposure.inherited, [&](const CheckpointName& inherited) {
    const auto holds_it = [&](const QuickCheckpoint& quick) {
      return quick.name == inherited || (quick.counts && supersedes(quick.name, inherited));
    };
    return !covers(detail.checkpoints, inherited) && std::ranges::none_of(detail.quick_checkpoints, holds_it);
  });
}

}  // namespace

void begin_exposure(RunDetail& detail, uint32_t attempt) {
  Exposure& exposure = detail.exposure;
  if (std::exchange(exposure.attempt, attempt) == attempt) return;
  exposure.spans.clear();
  exposure.inherited.clear();
  for (const QuickCheckpoint& quick : detail.quick_checkpoints) exposure.inherited.push_back(quick.name);
}

void note_span(RunDetail& detail, const CheckpointName& name, Span span, const std::set<CheckpointName>& in_transfer) {
  std::erase_if(detail.exposure.spans, [&, names = listed(detail, Least::taken)](const auto& entry) {
    return !names.contains(entry.first) && !in_transfer.contains(entry.first);
  });
  detail.exposure.spans[name] = span;
}

double end_exposure(RunDetail& detail, Duration age, const UnderWay& under_way) {
  const double redone = to_seconds(uncovered(spans_of(detail, Least::taken), age, under_way));
  detail.exposure.earlier_seconds = only_in_memory(detail);
  detail.exposure.inherited_seconds =
      to_seconds(uncovered(spans_of(detail, Least::durable), age, under_way)) + only_in_memory(detail) - redone;
  return redone;
}

double skipped_seconds(const RunDetail& detail) {
  Duration last{};
  for (const auto& [name, span] : detail.exposure.spans) last = std::max(last, span.to);
  return to_seconds(last - uncovered(spans_of(detail, Least::taken), last)) +
         (loses_earlier_work(detail) ? 0 : detail.exposure.earlier_seconds);
}

WorkAtRisk work_at_risk(const RunDetail& detail, Duration age, const Unsaved& unsaved, const UnderWay& under_way) {
  const auto seconds = [&](Least least, const Weakened& left_out) {
    return to_seconds(uncovered(spans_of(detail, least, left_out), age, under_way)) +
           unsaved_earlier_work(detail, left_out);
  };
  return {seconds(Least::quick, unsaved.any), seconds(Least::durable, unsaved.durable)};
}

Duration longest_unstored(const RunDetail& detail, Duration age, const UnderWay& under_way) {
  return age - all_saved_until(spans_of(detail, Least::durable), age, under_way);
}

bool is_saved_since(const RunDetail& detail, Duration age, const UnderWay& under_way) {
  Spans fresh = spans_of(detail, Least::quick);
  std::erase_if(fresh, [&, names = listed(detail, Least::quick)](const auto& entry) {
    return entry.second.to < age || !lead_to(names, entry.first);
  });
  const auto is_saved = [&](const auto& loop) {
    return !under_way.goes_on(loop.first) || last_saved(fresh, *under_way.plan, loop.first) >= age;
  };
  return under_way.since.empty() ? !fresh.empty() : std::ranges::all_of(under_way.since, is_saved);
}

Duration redone_after(const RunDetail& detail, const CheckpointLedger::Gathered& next) {
  Spans spans = spans_of(detail, Least::taken);
  spans[next.name] = next.span;
  return uncovered(spans, next.span.to);
}

bool is_reached_directly(const RunDetail& detail, const CheckpointName& name) {
  return lead_to(listed(detail, Least::taken), name);
}

std::vector<CheckpointName> all_reached_directly(const RunDetail& detail) {
  const std::set<CheckpointName> names = listed(detail, Least::taken);
  std::vector<CheckpointName> reached;
  std::ranges::copy_if(names, std::back_inserter(reached), [&](const auto& name) { return lead_to(names, name); });
  return reached;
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

std::optional<LoopId> unsaved_loop(const RunDetail& detail, const CheckpointName& next, Duration age,
                                   const UnderWay& under_way) {
  for (const auto& [loop, since] : under_way.since) {
    if (!under_way.goes_on(loop) || under_way.plan->are_nested(next.loop, loop)) continue;
    if (last_saved(detail.exposure.spans, *under_way.plan, loop) < age) return loop;
  }
  return std::nullopt;
}

bool UnderWay::has_another_beside(LoopId loop) const {
  return std::ranges::any_of(since, [&](const auto& other) { return !plan->are_nested(other.first, loop); });
}

}  // namespace loomsplit::coordinator
