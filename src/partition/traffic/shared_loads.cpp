#include "partition/traffic/shared_loads.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "partition/common/editor.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kLeastSavedBytes = 1 << 20;

/// The ranges of one input or constant that one worker's operations read.
struct Loads {
  struct Read {
    NodeId reader = 0;
    size_t operand = 0;
  };

  std::vector<Read> reads;
  absl::flat_hash_set<NodeId> ranges;
  int64_t bytes = 0;
  int64_t begin = INT64_MAX;
  int64_t end = 0;

  void add(const Graph& graph, Read read) {
    reads.push_back(read);
    const NodeId id = graph[read.reader].operands[read.operand];
    if (!ranges.insert(id).second) return;
    const Node& range = graph[id];
    bytes += range.type.bytes();
    begin = std::min(begin, load_offset(range));
    end = std::max(end, load_offset(range) + range.type.bytes());
  }

  bool are_worth_sharing() const {
    const int64_t saved = bytes - (end - begin);
    return saved > std::max(end - begin, kLeastSavedBytes);
  }
};

/// Each read gets a slice of its own, which then joins its reader's block and is never stored.
void share(Graph& graph, Editor& editor, const Loads& loads) {
  Node all = graph[graph[loads.reads[0].reader].operands[loads.reads[0].operand]];
  const int64_t element = size_of(all.type.dtype);
  all.type.shape = {(loads.end - loads.begin) / element};
  all.attrs = load_attrs(array_of(all), loads.begin);
  const NodeId shared = editor.prepend(kRootRegion, std::move(all));

  for (const auto [reader, operand] : loads.reads) {
    const Node range = graph[graph[reader].operands[operand]];
    Node cut{.op = Op::slice,
             .rank = graph[reader].rank,
             .source = graph[reader].source,
             .type{range.type.dtype, {range.type.elements()}},
             .operands{shared},
             .attrs{(load_offset(range) - loads.begin) / element, 1, range.type.elements()}};
    NodeId value = editor.insert_before(reader, cut);
    if (cut.type != range.type) {
      cut.op = Op::reshape;
      cut.type = range.type;
      cut.operands = {value};
      cut.attrs.assign(range.type.shape.begin(), range.type.shape.end());
      value = editor.insert_before(reader, cut);
    }
    graph[reader].operands[operand] = value;
  }
}

}  // namespace

void share_loads(Graph& graph) {
  std::map<std::tuple<Rank, Op, int64_t>, Loads> by_worker_and_array;
  for_each_node(graph, [&](NodeId id) {
    const Node& reader = graph[id];
    if (!has_kernel(reader.op)) return;
    for (size_t operand = 0; operand < reader.operands.size(); ++operand) {
      const Node& range = graph[reader.operands[operand]];
      if (!is_ambient(range) || is_embedded(range) || range.type.bytes() == 0 || cutout_of(range)) continue;
      by_worker_and_array[{reader.rank, range.op, array_of(range)}].add(graph, {id, operand});
    }
  });
  Editor editor(graph);
  for (const auto& [key, loads] : by_worker_and_array) {
    if (loads.are_worth_sharing()) share(graph, editor, loads);
  }
  editor.finish();
}

}  // namespace loomsplit::partition
