#include "coordinator/scheduler/records/run_profile.h"

#include <algorithm>
#include <ranges>

#include "coordinator/scheduler/records/compiled.h"

namespace loomsplit::coordinator {
namespace {

/// Users know neither groups nor rounds, so those count as the frame around them. So does one that the plan lacks.
plan::FrameId users_frame(const CompiledPlan& plan, plan::FrameId frame) {
  if (frame > plan.loops.size()) return plan::kRootFrame;
  while (frame > plan.users_loops()) frame = plan.layout.loops[plan::loop_of(frame)].parent;
  return frame;
}

using ByFrame = std::vector<runtime::Spent>;

double busy(const runtime::Spent& spent) { return spent.computing + spent.checkpoints; }

runtime::Spent total_of(const ByFrame& frames) {
  runtime::Spent total;
  for (const runtime::Spent& spent : frames) total.add(spent);
  return total;
}

/// The user's loops, by frame.
struct LoopTree {
  explicit LoopTree(const CompiledPlan& plan) : parents(plan.users_loops() + 1) {
    std::vector<std::vector<plan::FrameId>> children(parents.size());
    for (plan::FrameId frame = 1; frame < parents.size(); ++frame) {
      parents[frame] = users_frame(plan, plan.layout.loops[plan::loop_of(frame)].parent);
      children[parents[frame]].push_back(frame);
    }
    inner = children[plan::kRootFrame];
    for (size_t next = 0; next < inner.size(); ++next) {
      const std::vector<plan::FrameId>& more = children[inner[next]];
      inner.insert(inner.end(), more.begin(), more.end());
    }
  }

  ByFrame with_inner_loops(ByFrame frames) const {
    for (const plan::FrameId frame : std::views::reverse(inner)) frames[parents[frame]].add(frames[frame]);
    return frames;
  }

  std::vector<plan::FrameId> parents;
  std::vector<plan::FrameId> inner;  ///< All but the root, each after its parent.
};

/// A loop lasts at least as long as any rank is busy in it. A rank with little or no part in it waits outside, which
/// would make the loop look short.
void move_waits_into_loops(const LoopTree& tree, std::vector<ByFrame>& ranks) {
  std::vector<double> least(tree.parents.size());
  for (const ByFrame& rank : ranks) {
    const ByFrame whole = tree.with_inner_loops(rank);
    for (const plan::FrameId frame : tree.inner) least[frame] = std::max(least[frame], busy(whole[frame]));
  }
  for (ByFrame& rank : ranks) {
    const ByFrame whole = tree.with_inner_loops(rank);
    const auto lack_of = [&](plan::FrameId frame) { return std::max(least[frame] - whole[frame].total(), 0.0); };
    std::vector<double> lacks_within(least.size());
    for (const plan::FrameId frame : tree.inner) lacks_within[tree.parents[frame]] += lack_of(frame);
    for (const plan::FrameId frame : tree.inner) {
      if (lack_of(frame) == 0) continue;
      double &lacks = lacks_within[tree.parents[frame]], &outside = rank[tree.parents[frame]].waiting;
      const double moved = std::min(lack_of(frame), outside * lack_of(frame) / std::max(lacks, lack_of(frame)));
      lacks -= lack_of(frame);
      outside = std::max(outside - moved, 0.0);
      rank[frame].waiting += moved;
    }
  }
}

void keep_costliest_lines(RunProfile& profile) {
  if (profile.lines.size() <= runtime::Profile::kMostLines) return;
  std::vector<std::pair<decltype(profile.lines)::key_type, double>> lines(profile.lines.begin(), profile.lines.end());
  std::ranges::stable_sort(lines, std::greater(), [](const auto& line) { return line.second; });
  profile.lines = {lines.begin(), lines.begin() + runtime::Profile::kMostLines};
}

/// Waits can't tell whom they were for, since sums and decisions are relayed. But whoever is waited for waits least.
void find_waited_for(const std::map<std::string, double>& busiest, RunProfile& profile) {
  if (busiest.size() < 2) return;
  std::vector<double> all;
  for (const auto& [machine, seconds] : busiest) all.push_back(seconds);
  std::ranges::sort(all);
  const double median = all[(all.size() - 2) / 2];
  for (const auto& [machine, seconds] : busiest) profile.machines[machine].waited_for = std::max(seconds - median, 0.0);
}

}  // namespace

void RunProfile::add(const RunProfile& later) {
  std::map<std::string_view, const Loop*> unmatched;
  for (const Loop& loop : later.loops) unmatched[loop.name] = &loop;
  for (Loop& loop : loops) {
    if (const auto match = unmatched.extract(loop.name)) loop.spent.add(match.mapped()->spent);
  }
  std::ranges::copy_if(later.loops, std::back_inserter(loops),
                       [&](const Loop& loop) { return unmatched.contains(loop.name); });
  for (const auto& [place, seconds] : later.lines) lines[place] += seconds;
  keep_costliest_lines(*this);
  for (const auto& [name, machine] : later.machines) {
    machines[name].spent.add(machine.spent);
    machines[name].waited_for += machine.waited_for;
  }
}

RunProfile combine_profiles(const CompiledPlan& plan, std::vector<RankProfile> ranks) {
  std::erase_if(ranks, [](const RankProfile& rank) { return rank.profile->frames.empty() && !rank.has_finished; });
  if (ranks.empty()) return {};
  const LoopTree tree(plan);
  std::vector<ByFrame> times;
  double longest = 0, workers = 0;
  std::map<std::string, double> workers_of;
  for (const RankProfile& rank : ranks) {
    ByFrame& frames = times.emplace_back(tree.parents.size());
    for (const auto& [frame, spent] : rank.profile->frames) frames[users_frame(plan, frame)].add(spent);
    longest = std::max(longest, total_of(frames).total());
    workers += rank.workers;
    workers_of[rank.machine] += rank.workers;
  }
  // Ranks tell at different moments. One that has finished has been idle since, and the others have gone on as before.
  std::map<std::pair<plan::FrameId, uint32_t>, double> lines;
  for (size_t index = 0; const RankProfile& rank : ranks) {
    ByFrame& frames = times[index++];
    const double told = total_of(frames).total(), stretch = rank.has_finished || told <= 0 ? 1 : longest / told;
    for (runtime::Spent& spent : frames) spent.add(spent, stretch - 1);
    if (rank.has_finished) frames[plan::kRootFrame].waiting += longest - told;
    for (const auto& [frame, source, seconds] : rank.profile->lines)
      lines[{users_frame(plan, frame), source}] += stretch * seconds * rank.workers / workers;
  }
  move_waits_into_loops(tree, times);

  RunProfile all{.loops = std::vector<RunProfile::Loop>(tree.parents.size())};
  for (const plan::FrameId frame : tree.inner)
    all.loops[frame] = {plan.names.loops[plan::loop_of(frame)], all.loops[tree.parents[frame]].name};
  std::map<std::string, double> busiest;
  for (size_t index = 0; const RankProfile& rank : ranks) {
    const ByFrame& frames = times[index++];
    for (size_t frame = 0; frame < frames.size(); ++frame)
      all.loops[frame].spent.add(frames[frame], rank.workers / workers);
    all.machines[rank.machine].spent.add(total_of(frames), rank.workers / workers_of[rank.machine]);
    busiest[rank.machine] = std::max(busiest[rank.machine], busy(total_of(frames)));
  }
  for (const auto& [place, seconds] : lines) {
    const auto [frame, source] = place;
    if (source < plan.names.strings.size()) all.lines[{all.loops[frame].name, plan.names.strings[source]}] += seconds;
  }
  keep_costliest_lines(all);
  find_waited_for(busiest, all);
  return all;
}

}  // namespace loomsplit::coordinator
