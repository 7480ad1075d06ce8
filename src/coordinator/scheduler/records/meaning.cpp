// This file is part of its own hash. Change it when a fix shows that earlier builds may have computed wrong states.
// Those up to 0.4.0 could, in the scatter-adds of teams of over 128.
#include "coordinator/scheduler/records/meaning.h"

#include <algorithm>

#include "base/codec.h"
#include "coordinator/scheduler/records/compiled.h"
#include "partition/simplify/groups.h"
#include "reference/release.h"
#include "source_hash.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

/// A group's state is whatever the compiler found to cross its end, so only the whole graph says what it is.
Bytes describe_groups(const Graph& grouped) {
  std::vector<int64_t> words;
  const auto add = [&](const auto& list) {
    words.push_back(std::ssize(list));
    words.insert(words.end(), list.begin(), list.end());
  };
  for (const Node& node : grouped.nodes) {
    words.insert(words.end(), {static_cast<int64_t>(node.op), static_cast<int64_t>(node.type.dtype)});
    add(node.type.shape);
    add(node.operands);
    add(node.attrs);
  }
  for (const Region& region : grouped.regions) {
    add(region.nodes);
    add(region.results);
  }
  return codec::encode(words);
}

}  // namespace

Meaning Meaning::in_this_build(const store::Digest& names) {
  const auto hash_in = [](const std::string& release) { return release.substr(release.find('+') + 1); };
  return {hash_in(reference::this_release()), hash_in(kVersionAndSourceHash), names};
}

std::string_view Meaning::difference_from(const Meaning& earlier) const {
  if (arithmetic != earlier.arithmetic) return "may round differently";
  if (readers != earlier.readers) return "may read checkpoints differently";
  return names != earlier.names ? "compiles the graph's loops or logs differently" : "";
}

store::Digest digest_names(const Graph& graph, const Graph& planned, const CompiledPlan& plan) {
  const size_t loops = plan.saved_loops();
  Bytes text = loops > plan.users_loops() ? describe_groups(partition::group_loops(graph).value_or(graph)) : Bytes();
  for (LoopId loop = 0; loop < loops; ++loop)
    text += codec::encode(std::pair(plan.names.loops[loop], plan.layout.loops[loop].parent));
  std::vector<std::pair<LoopId, uint32_t>> carried;
  for (const RankPlan& rank : plan.ranks) {
    for (const auto& [loop, parts] : rank.state) {
      for (const StatePart& part : parts) {
        if (loop >= loops || part.box.empty()) continue;
        carried.emplace_back(loop, part.position);
        for (const uint32_t position : part.later_positions) carried.emplace_back(loop, position);
      }
    }
  }
  std::ranges::sort(carried);
  carried.erase(std::ranges::unique(carried).begin(), carried.end());
  text += codec::encode(carried);
  std::map<std::pair<LogStream, uint32_t>, std::string> logged;
  for (const auto& [node, entry] : plan.logged) {
    logged[{entry.stream, entry.turn}] = fmt::format("{} {} {}", planned.strings[entry.stream.first],
                                                     to_string(entry.type), planned.strings[planned[node].source]);
  }
  return store::digest_of(text + codec::encode(logged));
}

}  // namespace loomsplit::coordinator
