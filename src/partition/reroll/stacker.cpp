#include "partition/reroll/stacker.h"

#include "graph/validate.h"
#include "partition/common/structure.h"
#include "partition/reroll/batching.h"

namespace loomsplit::partition {

NodeId Stacker::add(const Consumer& reader, Op op, Operands operands, Attrs attrs) {
  const auto id = static_cast<NodeId>(graph_.nodes.size());
  if (is_movement(op)) {
    const BlockKey& key = reader.block;
    const auto [known, is_new] = views_.try_emplace(
        {op, operands, attrs, reader.region, reader.rank, key.stage.hops, key.stage.after, key.can_wait, key.is_data},
        id);
    if (!is_new) return known->second;
  }
  Node node{.op = op, .rank = reader.rank, .region = reader.region, .source = reader.source};
  node.type = infer_type(graph_, op, operands, attrs);
  node.operands = std::move(operands);
  node.attrs = std::move(attrs);
  graph_.nodes.push_back(std::move(node));
  return graph_.regions[reader.region].nodes.emplace_back(id);
}

NodeId Stacker::reshape(const Consumer& reader, NodeId value, const Shape& shape) {
  return graph_[value].type.shape == shape ? value : add(reader, Op::reshape, {value}, shape);
}

/// Another worker's rows are cut out at their home, so that only they are sent.
NodeId Stacker::rows(const Consumer& reader, const Row& first, int64_t count) {
  const NodeId stack = stacks_[first.batch][first.is_final ? 1 : 0];
  const Node& node = graph_[stack];
  if (count == node.type.shape[0]) return stack;
  Box box = Box::whole(node.type.shape);
  box.set(0, first.index, first.index + count);
  const Consumer home{node.region, node.rank, node.source};
  return add(node.rank == reader.rank ? reader : home, Op::slice, {stack}, slice_attrs(box));
}

NodeId Stacker::load(NodeId first, int64_t count) {
  const auto [known, is_new] = loads_.try_emplace({first, count}, graph_.nodes.size());
  if (is_new) {
    Node node = graph_[first];
    node.type.shape = stacked(node.type.shape, count);
    graph_.nodes.push_back(std::move(node));
    graph_.regions[kRootRegion].nodes.push_back(known->second);
  }
  return known->second;
}

NodeId Stacker::single(const Consumer& reader, NodeId value) {
  const Row row = batches_.row_of(value);
  if (!row.is_batched()) return value;
  const Shape shape = graph_[value].type.shape;
  const NodeId part = rows(reader, row, 1);
  const Node& node = graph_[part];
  return reshape(node.rank == reader.rank ? reader : Consumer{node.region, node.rank, node.source}, part, shape);
}

NodeId Stacker::stack(const Consumer& reader, const BatchRun& run) {
  const Shape shape = stacked(graph_[run.first].type.shape, run.count);
  if (run.repeats) return add(reader, Op::broadcast, {single(reader, run.first)}, shape);
  if (const Row row = batches_.row_of(run.first); row.is_batched()) return rows(reader, row, run.count);
  return run.count == 1 ? reshape(reader, run.first, shape) : load(run.first, run.count);
}

NodeId Stacker::stack(const Consumer& reader, std::span<const NodeId> values) {
  Operands parts;
  for (const BatchRun& run : batches_.runs_of(values)) parts.push_back(stack(reader, run));
  return parts.size() == 1 ? parts[0] : add(reader, Op::concatenate, std::move(parts), {0});
}

}  // namespace loomsplit::partition
