// The values that a run gives before its result: logged ones, saved ones, and loops' states.
#include <fmt/ranges.h>

#include "coordinator/service/documents.h"
#include "coordinator/service/front.h"

namespace loomsplit::coordinator {
namespace {

/// The oldest first, and the run's current one last.
std::vector<Emitted> by_build(RunDetail detail) {
  std::vector<Emitted> all = *detail.earlier_builds;
  all.push_back({std::move(detail.build), std::move(detail.log), std::move(detail.saved)});
  return all;
}

std::vector<std::string> builds_of(const std::vector<Emitted>& all) {
  std::vector<std::string> builds;
  for (const Emitted& one : all) {
    if (!one.build.empty() && std::ranges::count(builds, one.build) == 0) builds.push_back(one.build);
  }
  return builds;
}

/// The latest of those that have come furthest. After a downgrade, one build can have had two turns.
Emitted& longest(std::vector<Emitted>& all, Log Emitted::*log, const std::optional<std::string>& build) {
  Emitted* found = nullptr;
  for (Emitted& one : all) {
    if (one.build == build.value_or(one.build) && (!found || (one.*log).size() >= (found->*log).size())) found = &one;
  }
  if (found) return *found;
  fail(ErrorKind::not_found, "the run has no values of the build '{:.256}'; its builds are [{}]", build.value_or(""),
       fmt::join(builds_of(all), ", "));
}

Emitted& holder_of(std::vector<Emitted>& all, uint64_t index) {
  return *std::find_if(all.begin(), all.end() - 1, [&](const Emitted& one) { return index < one.saved.entries; });
}

}  // namespace

LogPage Front::logged(const Caller& caller, RunId run, uint64_t from, Duration wait,
                      const std::optional<std::string>& build) {
  if (build) {
    std::vector<Emitted> all = by_build(read_detail(store_, router_.call(caller, call::Watch{run}).record.detail));
    if (Emitted& chosen = longest(all, &Emitted::log, build); &chosen != &all.back()) {
      const uint64_t first = std::max(from, chosen.log.dropped()), end = chosen.log.entries;
      LogPage page{.truncated = chosen.log.truncated, .end = end};
      page.entries = read_log(store_, std::move(chosen.log), first);
      page.next = first + page.entries.size();
      page.complete = page.next >= end;
      return page;
    }
  }
  // One who follows the log is told of its end only once the run is put away.
  const auto follow = [&](uint64_t logged) {
    return router_.call(caller, call::Watch{run, capped(wait), logged, /*awaits_checkpoint=*/true});
  };
  RunView view = follow(from);
  const auto has_no_news = [&] { return view.record.logged <= from && !view.at_rest; };
  // A run can end a moment before its last values are stored. A caller who doesn't wait stops at an empty page.
  const auto would_mislead = [&] {
    return wait <= Duration{} && has_ended(view.record.state) && has_no_news() && view.unstored == Unstored::values;
  };
  if (would_mislead()) view = router_.call(caller, call::Watch{run, kSettlingTime, from});
  if (would_mislead())
    fail(ErrorKind::unavailable, "run {} has ended, but the end of its log has yet to be stored", run);
  LogPage page{.next = from, .end = view.record.logged};
  // A caller who doesn't wait stops at this page, so it must say whether the log was cut.
  if (has_no_news() && wait > Duration{}) return page;
  Log log = read_detail(store_, view.record.detail).log;
  require(from == 0 || from > log.dropped(), "an upgrade has started the log of run {} afresh: read it again from 0",
          run);
  const uint64_t first = std::max(from, log.dropped());
  page.truncated = log.truncated;
  page.entries = read_log(store_, std::move(log), first);
  if (!page.entries.empty()) page.next = first + page.entries.size();
  page.complete = view.at_rest && first + page.entries.size() >= view.record.logged;
  if (page.entries.empty() && !view.at_rest) follow(first);
  return page;
}

std::vector<LogSample> Front::log_samples(const Caller& caller, RunId run) {
  RunDetail detail = read_detail(store_, settled_view(caller, run).record.detail);
  std::vector<LogSample> samples;
  for (auto& [stream, kept] : detail.log_samples.streams) std::ranges::move(kept.samples, std::back_inserter(samples));
  return samples;
}

/// A run can end a moment before its last values are stored. If the store refuses them, what it has is given.
RunView Front::settled_view(const Caller& caller, RunId run, bool awaits_checkpoint) {
  constexpr double kSecondsForACheckpoint = 15;  // Clients try for longer.
  RunView view = router_.call(caller, call::Watch{run});
  const auto is_settling = [&] {
    if (!has_ended(view.record.state) || view.unstored == Unstored::nothing) return false;
    return view.unstored == Unstored::values ||
           (awaits_checkpoint && std::abs(view.date - view.record.ended_at) < kSecondsForACheckpoint);
  };
  if (is_settling()) view = router_.call(caller, call::Watch{run, kSettlingTime, UINT64_MAX, awaits_checkpoint});
  if (is_settling()) fail(ErrorKind::unavailable, "run {} has ended, but its last values have yet to be stored", run);
  return view;
}

SavedPage Front::saved(const Caller& caller, RunId run, uint64_t from, const std::optional<std::string>& build) {
  const RunRecord record = settled_view(caller, run).record;
  std::vector<Emitted> all = by_build(read_detail(store_, record.detail));
  Emitted& chosen = from > 0                        ? holder_of(all, from - 1)
                    : build || record.may_execute() ? longest(all, &Emitted::saved, build)
                                                    : all.back();
  SavedPage page{.build = chosen.build, .builds = builds_of(all)};
  from = std::max(from, chosen.saved.dropped());
  for (LogEntry& entry : read_log(store_, std::move(chosen.saved), from)) {
    page.values.push_back({from++, std::move(entry.name), std::move(entry.path), {entry.type, tiles_in(entry.data)}});
  }
  return page;
}

TiledArray Front::saved_value(const Caller& caller, RunId run, uint64_t index) {
  std::vector<Emitted> all = by_build(read_detail(store_, settled_view(caller, run).record.detail));
  Log& log = holder_of(all, index).saved;
  if (index < log.dropped() || index >= log.entries) fail(ErrorKind::not_found, "there is no saved value {}", index);
  const LogEntry entry = read_log(store_, std::move(log), index).at(0);
  return {entry.type, tiles_in(entry.data)};
}

std::vector<LoopState> Front::states(const Caller& caller, RunId run, const std::optional<std::string>& loop) {
  const RunView view = settled_view(caller, run, /*awaits_checkpoint=*/true);
  const RunRecord& record = view.record;
  const RunDetail detail = read_detail(store_, record.detail);
  std::string_view reason;
  if (!record.may_execute() && !detail.keeps_state) {
    reason = record.state == RunState::succeeded ? "it has succeeded, and keeps only its outputs"
                                                 : "it failed before its first checkpoint";
  } else if (!detail.checkpoints.empty() &&
             !Meaning::in_this_build(detail.meaning.names).difference_from(detail.meaning).empty()) {
    reason = "another build of Loomsplit wrote its checkpoints";
  } else if (detail.checkpoints.empty() && view.unstored == Unstored::checkpoint) {
    reason = "its checkpoint is still being saved, so ask again later";
  } else if (detail.checkpoints.empty() && !detail.quick_checkpoints.empty()) {
    reason = std::ranges::all_of(detail.quick_checkpoints, &QuickCheckpoint::is_given_up)
                 ? "its checkpoint was given up"
                 : "the store has yet to take a checkpoint of it";
  }
  if (reason.empty()) {
    const RunDetail needed{.submission = detail.submission, .checkpoints = detail.checkpoints};
    return compilers_.ask(compiler::ListStates{detail.submission->graph, to_stored(needed), loop}, caller.user);
  }
  if (loop) fail(ErrorKind::not_found, "run {} has no state to give: {}", run, reason);
  return {};
}

}  // namespace loomsplit::coordinator
