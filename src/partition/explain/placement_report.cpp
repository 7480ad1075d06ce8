#include "partition/placement_report.h"

#include <algorithm>
#include <map>

#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr size_t kMostGathers = 32;

std::vector<GatherNote> note_gathers(const plan::Plan& plan) {
  const Graph& graph = plan.graph;
  std::map<std::tuple<uint32_t, Op, plan::FrameId, bool>, uint64_t> bytes;
  for (const plan::Gather& gather : plan.gathers) {
    const Node& reader = graph[gather.reader];
    bytes[{reader.source, reader.op, frame_of_region(graph, reader.region), gather.by_every_piece}] += gather.bytes;
  }
  std::vector<GatherNote> notes;
  for (const auto& [where, total] : bytes) {
    const auto [source, op, frame, by_every_piece] = where;
    notes.push_back({graph.strings[source], std::string(name_of(op)),
                     frame == plan::kRootFrame ? "" : graph.loops[plan::loop_of(frame)].name, total, by_every_piece});
  }
  std::ranges::stable_sort(notes, std::greater{},
                           [](const GatherNote& note) { return std::pair(!note.loop.empty(), note.bytes); });
  notes.resize(std::min(notes.size(), kMostGathers));
  return notes;
}

PlacementOption option_of(const Candidate& candidate) {
  return {candidate.width(), candidate.target.machine_count(), candidate.prediction, candidate.compiled,
          candidate.fits()};
}

}  // namespace

void PlacementReport::add_alternatives(std::span<const Candidate> candidates) {
  for (const Candidate& candidate : candidates) {
    if (candidate.width() != chosen.workers) alternatives.push_back(option_of(candidate));
  }
}

PlacementReport report_placement(const plan::Plan& plan, const Target& target) {
  return {.chosen = option_of({target, predict(plan, target), /*compiled=*/true}),
          .requested = target.use_every_worker,
          .gathers = note_gathers(plan)};
}

}  // namespace loomsplit::partition
