// A block's operations as a flat list of kernel calls and fused loops over planned memory.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "graph/graph.h"
#include "kernels/share.h"
#include "tape/pipeline.h"

namespace loomsplit::tape {

/// A straight-line run of operations that have kernels. An operand that is in neither `ops` nor `inputs` is a
/// constant, which the tape embeds.
struct Block {
  std::vector<NodeId> ops;  ///< Each after its operands.
  std::vector<NodeId> inputs;
  std::vector<NodeId> outputs;   ///< Among `ops`.
  std::vector<bool> disposable;  ///< For each input: nothing is expected to read it after this block.
};

/// Where some bytes lie while the tape runs.
struct Location {
  static constexpr uint32_t kScratch = 0, kConstants = 1, kFirstBuffer = 2;

  uint32_t base = kScratch;
  uint64_t offset = 0;

  void serialize(auto& archive) { archive(base, offset); }
};

/// One operation by its kernel. The arguments are the result, then the operands.
struct KernelCall {
  NodeId node = 0;
  kernels::Signature signature;
  uint32_t order = 0;     ///< In the block. Calls that can fail come in that order.
  uint32_t position = 1;  ///< In the program.
  /// Only in a team's tape, which is never sent. The signature then just gives the arguments' sizes.
  std::shared_ptr<const kernels::Share> share;

  void serialize(auto& archive) { archive(node, signature, order, position); }
};

/// A number for each of the axes over which a formula is repeated, outermost first.
using PerRowAxis = std::array<int64_t, 3>;

/// A formula is applied to a box of rows. An inner tape's strips, or a pipeline's tiles, lie along the last axis.
struct Rows {
  PerRowAxis counts{};
  std::vector<PerRowAxis> strides;  ///< For each argument, in bytes.

  void serialize(auto& archive) { archive(counts, strides); }
};

struct Statement {
  enum class Kind : uint8_t { call, formula, strips, pipeline };

  Kind kind = Kind::call;
  uint32_t target = 0;           ///< An index in `Tape::calls`, `formulas`, `inner` or `pipelines`.
  uint32_t arguments = 0;        ///< How many of `Tape::arguments` it takes, after those of the statements before.
  std::optional<uint32_t> rows;  ///< An index in `Tape::rows`, if there is more than one row.
  bool continues_loop = false;   ///< It does more of the fused loop or the strips of the statement before.
  float from = 0, to = 1;        ///< The part of that loop's outermost axis which it covers.

  void serialize(auto& archive) { archive(kind, target, arguments, rows, continues_loop, from, to); }
};

/// Plain data, the same for every processor: the partitioner makes it, and a worker turns it into a `Program`.
struct Tape {
  std::vector<Statement> statements;
  std::vector<Location> arguments;
  std::vector<KernelCall> calls;
  std::vector<Formula> formulas;  ///< Alike statements share one.
  std::vector<Tape> inner;  ///< The arguments of its statement are the buffers of each, and the workspace its scratch.
  std::vector<Pipeline> pipelines;
  std::vector<Rows> rows;
  std::vector<uint64_t> constants;  ///< In words, for their alignment.

  /// The scratch opens with the running statement's pointers. Its workspace follows at this offset, and then the
  /// values.
  uint64_t workspace = 0;
  uint64_t scratch_bytes = 0;

  /// For each output, a disposable input of the same size whose buffer it may take. No input is named twice.
  /// The tape is right both if the two are one buffer and if they are apart.
  std::vector<std::optional<uint32_t>> overwrites;
  uint32_t first_output = 0;  ///< As a `Location::base`.

  /// Large loops start from their last rows, which the block before has left in the cache.
  bool runs_backwards = false;

  void serialize(auto& archive) {
    archive(statements, arguments, calls, formulas, inner, pipelines, rows, constants, workspace, scratch_bytes,
            overwrites, first_output, runs_backwards);
  }
};

/// Visits the calls of inner tapes too, in the order of the statements.
template <class SomeTape>
void for_each_call(SomeTape& tape, auto visit) {
  for (const Statement& statement : tape.statements) {
    if (statement.kind == Statement::Kind::call) visit(tape.calls[statement.target]);
    if (statement.kind == Statement::Kind::strips) for_each_call(tape.inner[statement.target], visit);
  }
}

/// An array this large is out of a core's cache by the time that another loop comes to it.
constexpr int64_t kLargeArrayBytes = 256 << 10;

/// From which sizes on `lower` rewrites a block. Every choice gives the same bits.
struct Thresholds {
  int64_t unrolled_domain = 512;  ///< See short_axes.h.
  int64_t large_bytes = kLargeArrayBytes;
  int64_t strip_bytes = 64 << 10;  ///< Of the widest array: see strips.h.
  int64_t members = 1;             ///< Of the team that is likely to share the strips.
  int64_t far_bytes = INT64_MAX;   ///< Loops over arrays of this size may be pipelines: see pipeline.h.
  int64_t ring_bytes = 1 << 20;    ///< What a pipeline's tile should keep in the cache at most.
  double bytes_a_nanosecond = 5;   ///< That each core gets from memory.

  bool has_pipelines() const { return far_bytes != INT64_MAX; }
};

/// Takes time in proportion to the block, not the graph. Safe to call from several threads.
Tape lower(const Graph& graph, const Block& block, const Thresholds& thresholds = {});
class Listing;
Tape lower(const Listing& listing, const Thresholds& thresholds = {});
/// Whether they pay or not. Nothing if there are none.
std::optional<Tape> lower_in_pipelines(const Listing& listing, const Thresholds& thresholds);
/// One call as a tape of about so many strips, if it can be cut. Its inputs are the operands.
std::optional<Tape> lower_in_strips(const KernelCall& call, int64_t count);

/// Makes the scratch just large enough for any statement's pointers and workspace.
void reserve_workspace(Tape& tape);
uint64_t workspace_bytes(const Tape& tape, const Statement& statement);

}  // namespace loomsplit::tape
