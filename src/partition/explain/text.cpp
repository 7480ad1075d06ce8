#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/rounding.h"
#include "partition/common/scales.h"
#include "partition/explain.h"

namespace loomsplit::partition {
namespace {

using plan::Rank;

constexpr size_t kMaxRanges = 9;  ///< In a list of ranks.
constexpr size_t kMaxRangesInCell = 3;
constexpr size_t kWidth = 100;

std::string size_text(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double size = bytes / 1024.0;
  const char* prefix = "KMGTPE";
  for (; size >= 1024; size /= 1024) ++prefix;
  return fmt::format("{:.1f} {}iB", size, *prefix);
}

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

/// Such as "0-3,7".
std::string ranks_text(std::vector<Rank> ranks, size_t max_ranges = kMaxRanges) {
  std::ranges::sort(ranks);
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    if (ranges.size() == max_ranges) return fmt::format("{} and {} more", fmt::join(ranges, ","), ranks.size() - first);
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(ranks[first]) : fmt::format("{}-{}", ranks[first], ranks[last]));
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

std::string in_quotes(const std::string& name) { return fmt::format("\"{}\"", absl::Utf8SafeCEscape(name)); }

/// A table with a row for each set of workers whose cells are the same.
class WorkerTable {
 public:
  explicit WorkerTable(std::vector<std::string> header) : rows_{{std::move(header), {}}} {}

  void add(Rank rank, std::vector<std::string> cells) {
    const auto [found, fresh] = row_numbers_.emplace(cells, rows_.size());
    if (fresh) rows_.push_back({std::move(cells), {}});
    rows_[found->second].ranks.push_back(rank);
  }

  std::string text() const {
    std::vector<std::vector<std::string>> lines;
    std::vector<size_t> widths(rows_[0].cells.size() + 1);
    for (const Row& row : rows_) {
      auto& line = lines.emplace_back(1, lines.empty() ? "workers" : ranks_text(row.ranks, kMaxRangesInCell));
      line.insert(line.end(), row.cells.begin(), row.cells.end());
      for (size_t k = 0; k < line.size(); ++k) widths[k] = std::max(widths[k], line[k].size());
    }
    std::string text;
    for (const auto& line : lines) {
      text += fmt::format("  {:<{}}", line[0], widths[0]);
      for (size_t k = 1; k < line.size(); ++k) text += fmt::format("  {:>{}}", line[k], widths[k]);
      text += '\n';
    }
    return text;
  }

  size_t size() const { return rows_.size() - 1; }

 private:
  struct Row {
    std::vector<std::string> cells;
    std::vector<Rank> ranks;
  };

  std::vector<Row> rows_;
  std::map<std::vector<std::string>, size_t> row_numbers_;
};

/// A row for each run of `group` neighbours, with the greatest of their figures.
WorkerTable placement_table(const std::vector<WorkerFigures>& workers, size_t group) {
  WorkerTable table(
      {"operations", "blocks", "peers", "memory", "inputs", "slots", "scratch", "messages", "checkpoints", "overhead"});
  constexpr size_t kCounts = 3;
  for (size_t first = 0; first < workers.size(); first += group) {
    const size_t end = std::min(first + group, workers.size());
    std::array<uint64_t, 10> most{};
    for (size_t rank = first; rank < end; ++rank) {
      const auto& [_, operations, blocks, peers, received, memory, team] = workers[rank];
      const std::array figures{operations,
                               blocks,
                               peers,
                               memory.total(),
                               memory.inputs,
                               memory.slots + memory.tables,
                               memory.scratch + memory.team,
                               memory.messages,
                               memory.checkpoints,
                               memory.overhead};
      for (size_t k = 0; k < most.size(); ++k) most[k] = std::max(most[k], figures[k]);
    }
    std::vector<std::string> cells;
    for (size_t k = 0; k < most.size(); ++k)
      cells.push_back(k < kCounts ? fmt::to_string(most[k]) : size_text(most[k]));
    for (size_t rank = first; rank < end; ++rank) table.add(rank, cells);
  }
  return table;
}

std::string placement_text(const std::vector<WorkerFigures>& workers) {
  const WorkerTable exact = placement_table(workers, 1);
  if (exact.size() <= kMostListed) return "Placement, for each worker\n" + exact.text();
  return "Placement, the most for one worker of each row\n" +
         placement_table(workers, divide_up(workers.size(), kMostListed)).text();
}

std::string workers_text(const plan::Plan& plan) {
  uint32_t workers = 0;
  for (const plan::WorkerPlan& rank : plan.workers) workers += rank.team;
  if (workers == plan.workers.size()) return counted(workers, "worker");
  return fmt::format("{} workers, in {} of {}{}. Below, a team counts as one worker.", workers,
                     counted(plan.workers.size(), "team"),
                     workers == plan.largest_team() * plan.workers.size() ? "" : "up to ", plan.largest_team());
}

std::string time_text(double seconds) {
  if (seconds >= 1) return fmt::format("{:.1f} s", seconds);
  return seconds >= 1e-3 ? fmt::format("{:.1f} ms", 1e3 * seconds) : fmt::format("{:.1f} us", 1e6 * seconds);
}

std::string prediction_text(const PlacementReport& placement) {
  if (placement.chosen.workers == 0) return "";
  const std::string& loop = placement.chosen.prediction.loop;
  std::string text =
      fmt::format("Predicted time of {}\n", loop.empty() ? "the run" : "an iteration of " + in_quotes(loop));
  std::vector<PlacementOption> options = placement.alternatives;
  options.push_back(placement.chosen);
  std::ranges::sort(options, {}, &PlacementOption::workers);
  for (const PlacementOption& option : options) {
    const std::string verdict = !option.fits      ? "needs more memory"
                                : option.compiled ? fmt::format("limited by {}", name_of(option.prediction.limit))
                                                  : "estimated";
    text += fmt::format(
        "  {:<28}{:>9}  {}{}\n", counted(option.workers, "worker") + " on " + counted(option.machines, "machine"),
        time_text(option.prediction.iteration), verdict, option.workers == placement.chosen.workers ? " (chosen)" : "");
  }
  return text + '\n';
}

std::string divided_text(const plan::Plan& plan) {
  if (plan.divided.empty()) return "";
  std::string text = "The largest divided arrays\n";
  for (const auto& [type, parts, source, count] : plan.divided) {
    text += fmt::format("  {} in {} parts, at {}{}\n", to_string(type), fmt::join(parts, " x "),
                        absl::Utf8SafeCEscape(plan.graph.strings[source]),
                        count > 1 ? fmt::format(", and {} alike", count - 1) : "");
  }
  return text + '\n';
}

std::string gathers_text(const std::vector<GatherNote>& gathers) {
  if (gathers.empty()) return "";
  std::string text = "Operations that need a divided array whole\n";
  for (const GatherNote& gather : gathers) {
    text += fmt::format("  {} at {} gathers {} on {} worker{}\n", gather.operation, absl::Utf8SafeCEscape(gather.line),
                        size_text(gather.bytes), gather.by_every_worker ? "every" : "one",
                        gather.loop.empty() ? "" : ", in each iteration of " + in_quotes(gather.loop));
  }
  return text + '\n';
}

std::string control_nodes(const ParticipantFigures& participant) {
  return fmt::format("{}, gate{}{}{}", participant.decisions_from ? "receive" : "decide",
                     participant.decisions_to.empty() ? "" : ", relay",
                     participant.progress_from.empty() ? "" : ", collect", participant.progress_to ? ", report" : "");
}

std::string tree_text(const LoopFigures& loop, std::vector<Rank> ParticipantFigures::*children,
                      std::string_view arrow) {
  std::string text, line;
  for (const ParticipantFigures& parent : loop.participants) {
    if ((parent.*children).empty()) continue;
    const std::string edges = fmt::format("    {} {} {}", parent.rank, arrow, ranks_text(parent.*children, SIZE_MAX));
    if (!line.empty() && line.size() + edges.size() > kWidth) text += std::exchange(line, "") + '\n';
    line += edges;
  }
  return text + line + '\n';
}

std::string data_text(const LoopFigures& loop) {
  if (loop.values_per_iteration == 0) return "no data between workers";
  return fmt::format("{} ({}) in at most {}", counted(loop.values_per_iteration, "value"),
                     size_text(loop.bytes_per_iteration), counted(loop.messages_per_iteration, "message"));
}

/// How the loop saves trips to memory.
std::string passes_text(const LoopFigures& loop) {
  std::string text;
  if (loop.forecasts_sums) text += "  its second sums are forecast, so an iteration mostly waits for only one\n";
  if (loop.pipelines > 0)
    text += fmt::format("  {}, in which large loops share a pass over memory\n", counted(loop.pipelines, "pipeline"));
  if (loop.longest_leap > 1) text += fmt::format("  up to {} iterations share a pass over memory\n", loop.longest_leap);
  return text;
}

std::string loop_text(const LoopFigures& loop) {
  std::vector<Rank> ranks;
  std::map<std::string, std::vector<Rank>> by_nodes;
  for (const ParticipantFigures& participant : loop.participants) {
    ranks.push_back(participant.rank);
    by_nodes[control_nodes(participant)].push_back(participant.rank);
  }
  std::string text =
      fmt::format("\nLoop {}{}\n", in_quotes(loop.name), loop.parent ? " in " + in_quotes(*loop.parent) : "");
  if (ranks.size() == 1) {
    return text + fmt::format("  on worker {} alone: {}, no messages\n", loop.leader, counted(loop.blocks, "block")) +
           passes_text(loop);
  }
  text += fmt::format("  leader {}, window {}, participants {}\n", loop.leader, loop.window, ranks_text(ranks));
  text += fmt::format("  each iteration: {}, {}\n", counted(loop.blocks, "block"), data_text(loop));
  if (loop.halo_period > 1) text += fmt::format("  halos are deep, and go once in {} iterations\n", loop.halo_period);
  text += passes_text(loop);
  text += fmt::format("  control: {}, of which {} may wait for data to ride on\n", counted(loop.control_edges, "edge"),
                      loop.control_edges_on_data);
  for (const auto& [nodes, holders] : by_nodes) text += fmt::format("    {:<38} on {}\n", nodes, ranks_text(holders));
  text += fmt::format("  decisions go down in {}:\n", counted(loop.decision_hops, "hop"));
  text += tree_text(loop, &ParticipantFigures::decisions_to, "->");
  text += fmt::format("  progress comes up in {}:\n", counted(loop.progress_hops, "hop"));
  return text + tree_text(loop, &ParticipantFigures::progress_from, "<-");
}

}  // namespace

std::string explain_text(const plan::Plan& plan, const PlacementReport& placement) {
  const Explanation figures = explain(plan);
  std::string text = fmt::format("{} and {} on {}\n", counted(figures.operations, "operation"),
                                 counted(figures.loops.size(), "loop"), workers_text(plan));
  text += fmt::format("Sent outside loops: {} ({})\n\n", counted(figures.values_outside_loops, "value"),
                      size_text(figures.bytes_outside_loops));
  text += prediction_text(placement) + divided_text(plan) + gathers_text(placement.gathers);
  text += placement_text(figures.workers);
  for (const LoopFigures& loop : figures.loops) text += loop_text(loop);
  return text;
}

}  // namespace loomsplit::partition
