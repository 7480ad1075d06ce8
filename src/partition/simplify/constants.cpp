#include "partition/simplify/constants.h"

#include <cstring>
#include <vector>

#include "base/error.h"
#include "base/float_environment.h"
#include "graph/limits.h"
#include "kernels/kernel.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kMostOperandBytes = 1024;
constexpr int kMostDepth = 6;

struct alignas(64) Line {
  std::array<char, 64> bytes;
};

std::vector<Line> aligned(size_t bytes) { return std::vector<Line>(bytes / sizeof(Line) + 1); }

/// Within these bounds nothing here overflows, and no index is lost: no axis is longer.
std::optional<Progression> bounded(__int128_t start, __int128_t step, int64_t count) {
  const auto fits = [](__int128_t x) { return x >= -limits::kMaxArrayBytes && x <= limits::kMaxArrayBytes; };
  if (count == 1) step = 0;
  if (!fits(start) || !fits(start + step * (count - 1))) return std::nullopt;
  return Progression{static_cast<int64_t>(start), static_cast<int64_t>(step), count};
}

std::optional<Progression> scan(ByteView data, int64_t count) {
  const auto at = [&](int64_t index) {
    int64_t value = 0;
    std::memcpy(&value, data.data() + index * sizeof value, sizeof value);
    return value;
  };
  const auto found = bounded(at(0), count > 1 ? __int128_t{at(1)} - at(0) : 0, count);
  for (int64_t index = 2; found && index < count; ++index) {
    if (at(index) != found->at(index)) return std::nullopt;
  }
  return found;
}

std::optional<Progression> follow(const Graph& graph, NodeId value, int depth) {
  const Node& node = graph[value];
  const int64_t count = node.type.elements();
  if (count == 0 || depth > kMostDepth) return std::nullopt;
  if (node.op == Op::constant) return scan(constant_bytes(graph, node), count);
  if (node.op == Op::iota) return bounded(0, 1, count);
  if (node.op == Op::reshape) return follow(graph, node.operands[0], depth + 1);
  if (node.op != Op::add && node.op != Op::sub && node.op != Op::mul) return std::nullopt;

  const auto a = follow(graph, node.operands[0], depth + 1);
  const auto b = a ? follow(graph, node.operands[1], depth + 1) : std::nullopt;
  if (!a || !b || (a->count != 1 && a->count != count) || (b->count != 1 && b->count != count)) return std::nullopt;
  if (node.op == Op::add) return bounded(a->start + b->start, a->step + b->step, count);
  if (node.op == Op::sub) return bounded(a->start - b->start, a->step - b->step, count);
  if (a->step != 0 && b->step != 0) return std::nullopt;
  return bounded(__int128_t{a->start} * b->start, __int128_t{a->start} * b->step + __int128_t{a->step} * b->start,
                 count);
}

}  // namespace

std::optional<Bytes> evaluate(const Graph& graph, NodeId operation) {
  const Node& node = graph[operation];
  const auto is_known = [&](NodeId id) {
    return graph[id].op == Op::constant && graph[id].type.bytes() <= kMostOperandBytes;
  };
  if (node.op == Op::check || node.type.bytes() > kMostEmbeddedBytes || !std::ranges::all_of(node.operands, is_known)) {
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

std::optional<Progression> progression_in(const Graph& graph, NodeId value) { return follow(graph, value, 0); }

}  // namespace loomsplit::partition
