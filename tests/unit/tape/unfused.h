// Holds a tape to the bits of its operations' own kernels.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "graph/text.h"
#include "tape/program.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::tape {

/// Every value of the graph, each from its own kernel.
inline std::vector<Bytes> run_unfused(const Graph& graph, const Block& block, testing::Random& random) {
  std::vector<Bytes> values(graph.nodes.size());
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph[id].op == Op::constant) values[id] = graph.constants[graph[id].attrs[0]].bytes();
  }
  for (const NodeId input : block.inputs) values[input] = random.array(graph[input].type);
  for (const NodeId op : block.ops) {
    std::vector<Bytes> operands;
    for (const NodeId operand : graph[op].operands) operands.push_back(values[operand]);
    values[op] = testing::run_kernel(kernels::signature_of(graph, op), operands, kernels::best_isa());
  }
  return values;
}

inline void expect_values(const Graph& graph, const Block& block, const Tape& tape, const Engine& engine,
                          const std::vector<Bytes>& values, testing::Random& random) {
  std::deque<testing::GuardedBuffer> memory;
  std::vector<char*> buffers;
  std::vector<bool> overwritten(block.inputs.size());
  for (const NodeId input : block.inputs)
    buffers.push_back(memory.emplace_back(values[input], !random.one_in(3)).data());
  for (size_t k = 0; k < block.outputs.size(); ++k) {
    if (const auto input = tape.overwrites[k]; input && !random.one_in(4)) {
      ASSERT_TRUE(block.disposable[*input] && !overwritten[*input]);
      ASSERT_EQ(values[block.inputs[*input]].size(), values[block.outputs[k]].size());
      overwritten[*input] = true;
      buffers.push_back(buffers[*input]);
    } else {
      buffers.push_back(memory.emplace_back(testing::garbage(values[block.outputs[k]].size())).data());
    }
  }
  Program(tape, engine).run(buffers.data(), memory.emplace_back(testing::garbage(tape.scratch_bytes, 64)).data());
  for (size_t k = 0; k < buffers.size(); ++k) {
    const bool is_input = k < block.inputs.size();
    if (is_input && overwritten[k]) continue;
    const NodeId node = is_input ? block.inputs[k] : block.outputs[k - block.inputs.size()];
    const Bytes found(buffers[k], values[node].size());
    ASSERT_TRUE((is_input ? found : testing::canonical(graph[node].type.dtype, found)) == values[node])
        << "value " << node << ", set " << static_cast<int>(engine.isa) << ", code " << engine.generates_code << "\n"
        << to_string(graph);
  }
}

}  // namespace loomsplit::tape
