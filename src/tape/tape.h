// A block's operations as a flat list of kernel calls over planned memory.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "graph/graph.h"
#include "kernels/kernel.h"

namespace loomsplit::tape {

/// A straight-line run of operations that have kernels. An operand that is in neither `ops` nor `inputs` is a
/// constant, which the tape embeds.
struct Block {
  std::vector<NodeId> ops;  ///< Each after its operands.
  std::vector<NodeId> inputs;
  std::vector<NodeId> outputs;   ///< Among `ops`.
  std::vector<bool> disposable;  ///< For each input: nothing is expected to read it after this block.
};

enum class Space : uint8_t { buffer, scratch, constant };

/// Where a value lies while the tape runs.
struct Location {
  Space space = Space::buffer;
  uint64_t at = 0;  ///< An index in the block's buffers or the tape's constants, or an offset in the scratch.

  void serialize(auto& archive) { archive(space, at); }
};

struct Call {
  NodeId node = 0;
  kernels::Signature signature;
  std::vector<Location> operands;
  Location result;
  uint64_t workspace = 0;  ///< An offset in the scratch.

  void serialize(auto& archive) { archive(node, signature, operands, result, workspace); }
};

/// Plain data: the partitioner makes it, and a worker turns it into a `Program`.
struct Tape {
  std::vector<Call> calls;
  std::vector<std::vector<uint64_t>> constants;  ///< In words, for their alignment.
  uint64_t scratch_bytes = 0;

  /// For each output, a disposable input of the same size whose buffer it may take. No input is named twice.
  /// The tape is right both if the two are one buffer and if they are apart.
  std::vector<std::optional<uint32_t>> overwrites;

  void serialize(auto& archive) { archive(calls, constants, scratch_bytes, overwrites); }
};

/// Takes time in proportion to the block, not the graph. Safe to call from several threads.
Tape lower(const Graph& graph, const Block& block);

}  // namespace loomsplit::tape
