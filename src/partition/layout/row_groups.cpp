#include "partition/layout/row_groups.h"

#include <algorithm>
#include <array>
#include <vector>

#include "graph/attributes.h"
#include "graph/reorder.h"
#include "kernels/kernel.h"
#include "partition/common/scales.h"
#include "partition/common/structure.h"

namespace loomsplit::partition {
namespace {

constexpr int64_t kMostElements = 1 << 16;

using Integers = std::vector<int64_t>;
/// The least and the greatest value of each element, from 0 to `INT32_MAX`. On those nothing overflows, and most
/// operations rise or fall with each operand. So their own kernels give their bounds.
using Bounds = std::array<Integers, 2>;
using Found = std::optional<Bounds>;

Integers integers_of(kernels::Signature signature, std::span<const ByteView> operands) {
  if (signature.op != Op::less) signature.result.dtype = DType::int64;
  const Bytes data = kernels::evaluate(signature, operands);
  if (signature.result.dtype == DType::boolean) return {data.begin(), data.end()};
  Integers values(signature.result.elements());
  std::ranges::copy(data, reinterpret_cast<char*>(values.data()));
  return values;
}

class Finder {
 public:
  explicit Finder(const Graph& graph) : graph_(graph) {}

  Found of(NodeId value) {
    const Type& type = graph_[value].type;
    const bool is_whole = is_index(type.dtype) || type.dtype == DType::boolean;
    if (!is_whole || type.elements() == 0 || type.elements() > kMostElements || ++traced_ > kMostTraced)
      return std::nullopt;
    Found found = derive(value);
    if (found && (std::ranges::min((*found)[0]) < 0 || std::ranges::max((*found)[1]) > INT32_MAX)) found.reset();
    return found;
  }

 private:
  Found derive(NodeId id) {
    const Node& node = graph_[id];
    const auto between = [&](int64_t least, int64_t greatest) {
      return Bounds{Integers(node.type.elements(), least), Integers(node.type.elements(), greatest)};
    };
    switch (node.op) {
      case Op::constant: {
        const Integers values =
            integers_of({Op::cast, {static_cast<int64_t>(DType::int64)}, {node.type}, {DType::int64, node.type.shape}},
                        std::array{constant_bytes(graph_, node)});
        return Bounds{values, values};
      }
      case Op::top_k:
        return between(0, graph_[node.operands[0]].type.shape.back() - 1);
      case Op::argmax:
      case Op::argmin:
      case Op::argsort:
        return between(0, graph_[node.operands[0]].type.shape[axis_of(node)] - 1);
      case Op::take:
      case Op::take_along_axis: {
        const Found table = of(node.operands[0]);
        return table ? between(std::ranges::min((*table)[0]), std::ranges::max((*table)[1])) : table;
      }
      case Op::mod: {
        const Found divisor = of(node.operands[1]);
        return divisor ? between(0, std::max<int64_t>(std::ranges::max((*divisor)[1]) - 1, 0)) : divisor;
      }
      case Op::cast:
        return node.type.dtype == DType::boolean ? std::nullopt : of(node.operands[0]);
      case Op::where: {
        const Found condition = of(node.operands[0]);
        return condition && (*condition)[0] == (*condition)[1] ? monotonic(id) : std::nullopt;
      }
      case Op::less:
        return monotonic(id, 0);
      case Op::floor_div: {
        const Found divisor = of(node.operands[1]);
        return divisor && std::ranges::min((*divisor)[0]) > 0 ? monotonic(id, 1) : std::nullopt;
      }
      case Op::sub:
        return monotonic(id, 1);
      case Op::add:
      case Op::mul:
      case Op::minimum:
      case Op::maximum:
        return monotonic(id);
      default:
        return is_movement(node.op) ? monotonic(id) : std::nullopt;
    }
  }

  Found monotonic(NodeId id, std::optional<size_t> falls_with = std::nullopt) {
    kernels::Signature signature = kernels::signature_of(graph_, id);
    std::vector<Bounds> operands;
    for (const NodeId operand : graph_[id].operands) {
      Found found = of(operand);
      if (!found) return found;
      if (operands.size() == falls_with) std::ranges::reverse(*found);
      signature.operands[operands.size()].dtype = DType::int64;
      operands.push_back(std::move(*found));
    }
    const bool selects = signature.op == Op::where;
    const Bytes condition = selects ? Bytes(operands[0][0].begin(), operands[0][0].end()) : Bytes();
    if (selects) signature.operands[0].dtype = DType::boolean;
    Bounds bounds;
    for (const size_t side : {0, 1}) {
      std::vector<ByteView> data;
      data.reserve(operands.size());
      for (const Bounds& operand : operands)
        data.emplace_back(reinterpret_cast<const char*>(operand[side].data()), operand[side].size() * sizeof(int64_t));
      if (selects) data[0] = condition;
      bounds[side] = integers_of(signature, data);
    }
    return bounds;
  }

  const Graph& graph_;
  size_t traced_ = 0;
};

}  // namespace

std::optional<int64_t> size_of_own_groups(const Graph& graph, NodeId indices) {
  const Found bounds = Finder(graph).of(indices);
  if (!bounds || (*bounds)[0] == (*bounds)[1]) return std::nullopt;
  const int64_t count = std::ssize((*bounds)[0]);
  for (int64_t size = 1; size <= std::min(count, kMostReorderedRows); ++size) {
    bool stays = count % size == 0;
    for (int64_t row = 0; stays && row < count; ++row)
      stays = (*bounds)[0][row] / size == row / size && (*bounds)[1][row] / size == row / size;
    if (stays) return size;
  }
  return std::nullopt;
}

}  // namespace loomsplit::partition
