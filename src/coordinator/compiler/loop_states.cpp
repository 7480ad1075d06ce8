#include "coordinator/compiler/loop_states.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "graph/attributes.h"
#include "graph/prune.h"
#include "store/excerpt.h"

namespace loomsplit::coordinator {
namespace {

/// By position in the pruned loop.
std::map<uint32_t, std::vector<StoredTile>> tiles_of(const Checkpoint& checkpoint) {
  std::map<uint32_t, std::vector<StoredTile>> tiles;
  for (const auto& [blob, pieces] : *checkpoint.parts) {
    const store::BlobIndex index(blob);
    for (const runtime::SavedPiece& piece : pieces) {
      if (piece.bytes == 0) continue;
      store::Excerpt excerpt = index.excerpt(piece.offset, piece.bytes);
      tiles[piece.position].push_back({piece.box, std::move(excerpt.blob), excerpt.skip});
    }
  }
  return tiles;
}

/// Nothing if the run computes it.
std::optional<CarriedValue> submitted_value(const Graph& graph, NodeId id, const Submission& submission) {
  while (graph[id].op == Op::shard) id = graph[id].operands[0];
  const Node& node = graph[id];
  const Box whole = Box::whole(node.type.shape);
  if (node.op == Op::input) {
    const std::string& name = graph.inputs[array_of(node)].name;
    if (const auto file = submission.files.inputs.find(name); file != submission.files.inputs.end())
      return CarriedValue{{node.type}, "it is the input in " + to_string(file->second.reference)};
    return CarriedValue{{node.type, {{whole, submission.inputs.at(name).blob}}}};
  }
  if (node.op != Op::constant) return std::nullopt;
  const Constant& constant = graph.constants[array_of(node)];
  if (const auto offset = constant.file_offset())
    return CarriedValue{{node.type, {{whole, submission.graph, *offset}}}};
  return CarriedValue{{.type = node.type, .data = Bytes(constant.bytes())}};
}

std::vector<CarriedValue> values_of(const Graph& graph, const Loop& loop, const std::vector<bool>& live,
                                    const Checkpoint& checkpoint, const Submission& submission) {
  std::map<uint32_t, std::vector<StoredTile>> tiles = tiles_of(checkpoint);
  std::vector<CarriedValue> values;
  for (uint32_t position = 0, kept = 0; position < loop.params.size(); ++position) {
    const NodeId param = loop.params[position];
    auto& [array, missing] = values.emplace_back(CarriedValue{{graph[param].type}});
    if (live[param]) array.tiles = std::move(tiles[kept++]);
    int64_t elements = 0;
    for (const StoredTile& tile : array.tiles) elements += tile.box.elements();
    if (elements == array.type.elements()) continue;
    ensure(elements == 0, "a checkpoint has only part of value {} of loop '{}'", position, loop.name);

    const bool is_passed_on = graph.regions[loop.body].results[position] == param;
    const NodeId initial = graph[loop.node].operands[position];
    if (auto value = is_passed_on ? submitted_value(graph, initial, submission) : std::nullopt) {
      values.back() = *std::move(value);
    } else {
      missing = live[param] ? "the loop never changes it, so checkpoints leave it out"
                            : "no output, check, log or save depends on it, so it isn't computed";
    }
  }
  return values;
}

[[noreturn]] void explain_absence(const Graph& written, const Graph& pruned, const std::string& loop) {
  if (std::ranges::count(written.loops, loop, &Loop::name) == 0) {
    fail(ErrorKind::not_found, "the graph has no loop '{:.256}'; it has [{}]", loop,
         fmt::join(written.loops | std::views::transform(&Loop::name) | std::views::take(20), ", "));
  }
  if (std::ranges::count(pruned.loops, loop, &Loop::name) == 0) {
    fail(ErrorKind::not_found, "loop '{}' isn't run, since no output, check, log or save depends on it", loop);
  }
  fail(ErrorKind::not_found,
       "loop '{}' has no durable checkpoint: it hasn't run for long enough, the store has yet to take one, "
       "`checkpoint_every` is 0, or a checkpoint "
       "of a loop around it, or of a row of loops, has taken its place",
       loop);
}

}  // namespace

std::vector<LoopState> loop_states(const Graph& written, const RunDetail& detail,
                                   const std::optional<std::string>& loop) {
  const Graph pruned = prune(written);
  const std::vector<bool> live = find_live_nodes(written);
  std::vector<Checkpoint> checkpoints = detail.checkpoints;
  std::ranges::sort(checkpoints, std::greater{}, &Checkpoint::name);
  const auto is_group = [&](LoopId id) { return id >= pruned.loops.size(); };
  std::vector<LoopState> states;
  bool has_doubts = false;
  for (const Checkpoint& checkpoint : checkpoints) {
    if (is_group(checkpoint.name.loop)) continue;
    const std::string& name = pruned.loops.at(checkpoint.name.loop).name;
    if (name != loop.value_or(name)) continue;
    has_doubts |= checkpoint.provenance.is_in_doubt;
    if (checkpoint.provenance.is_in_doubt) continue;
    const Loop& own = *std::ranges::find(written.loops, name, &Loop::name);
    LoopState& state = states.emplace_back(LoopState{.loop = name, .iteration = checkpoint.name.iteration});
    for (const auto& [outer, iteration] : checkpoint.name.path) {
      if (!is_group(outer)) state.path.emplace_back(pruned.loops.at(outer).name, iteration);
    }
    state.structure = own.structure;
    state.values = values_of(written, own, live, checkpoint, *detail.submission);
  }
  if (loop && states.empty() && has_doubts) {
    fail(ErrorKind::not_found,
         "loop '{}' has no state to give yet: it is ahead of earlier work that may fail, so the run may never reach it",
         *loop);
  }
  if (loop && states.empty()) explain_absence(written, pruned, *loop);
  return states;
}

}  // namespace loomsplit::coordinator
