#include "partition/simplify/constants.h"

#include <vector>

#include "base/error.h"
#include "base/float_environment.h"
#include "kernels/kernel.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

struct alignas(64) Line {
  std::array<char, 64> bytes;
};

std::vector<Line> aligned(size_t bytes) { return std::vector<Line>(bytes / sizeof(Line) + 1); }

}  // namespace

std::optional<Bytes> evaluate(const Graph& graph, NodeId operation) {
  const Node& node = graph[operation];
  const auto is_known = [&](NodeId id) {
    return graph[id].op == Op::constant && graph[id].type.bytes() <= kSmallBytes;
  };
  if (node.op == Op::map) return std::nullopt;  // It may never end.
  if (node.op == Op::check || node.type.bytes() > kTinyBytes || !std::ranges::all_of(node.operands, is_known)) {
    return std::nullopt;
  }
  std::vector<std::vector<Line>> copies;
  std::vector<const void*> operands;
  for (const NodeId operand : node.operands) {
    const Node& constant = graph[operand];
    const Bytes data = graph.constants[array_of(constant)].read(load_offset(constant), constant.type.bytes());
    char* copy = reinterpret_cast<char*>(copies.emplace_back(aligned(data.size())).data());
    data.copy(copy, data.size());
    operands.push_back(copy);
  }
  const kernels::Signature signature = kernels::signature_of(graph, operation);
  std::vector<Line> result = aligned(node.type.bytes());
  const StandardFloatEnvironment environment;
  try {
    kernels::make_kernel(signature)->run(result.data(), operands.data(), aligned(workspace_bytes(signature)).data());
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::run_failed) throw;
    return std::nullopt;
  }
  return Bytes(reinterpret_cast<const char*>(result.data()), node.type.bytes());
}

}  // namespace loomsplit::partition
