#include "graph/map_form.h"

#include <absl/cleanup/cleanup.h>

#include <bit>
#include <cstring>

#include "base/error.h"
#include "base/rounding.h"
#include "graph/attributes.h"
#include "graph/file.h"
#include "graph/limits.h"

namespace loomsplit {
namespace {

constexpr int64_t kHeadWords = 3, kMostLanes = 2048;
/// The lanes' values should stay in a core's cache, and few rows should still go to many cores.
constexpr int64_t kBytesOfAllLanes = 1 << 20, kFewestPieces = 256;

/// Of the values that differ from call to call. The nodes are in program order.
double bytes_of_a_lane(const Graph& body, size_t mapped) {
  std::vector<bool> differs;
  double bytes = 1;
  for (const Node& node : body.nodes) {
    differs.push_back(node.op == Op::param || node.op == Op::result ||
                      (node.op == Op::input && array_of(node) < mapped) ||
                      std::ranges::any_of(node.operands, [&](NodeId operand) -> bool { return differs[operand]; }));
    if (differs.back()) bytes += static_cast<double>(node.type.bytes());
  }
  return bytes;
}

}  // namespace

MapForm::MapForm(std::span<const int64_t> attrs) {
  const int64_t words = std::ssize(attrs) - kHeadWords;
  require(words > 0 && attrs[2] <= 8 * words && attrs[2] > 8 * (words - 1), "its body has the wrong size");
  require(std::ssize(attrs) <= kMostWords, "its body has too many operations");
  require(attrs[0] > 0 && attrs[1] > 0 && attrs[1] <= kMostLanes, "it can't map {} arrays in {} lanes", attrs[0],
          attrs[1]);
  mapped = attrs[0], lanes = attrs[1];
  file_ = {reinterpret_cast<const char*>(&attrs[kHeadWords]), static_cast<size_t>(attrs[2])};
}

Graph MapForm::body() const {
  // Loading checks the body's own maps.
  thread_local int depth = 0;
  const absl::Cleanup leave = [] { --depth; };
  require(++depth <= limits::kMaxMapDepth, "at most {} maps may lie inside one another", limits::kMaxMapDepth);
  Graph body = load_graph(file_);
  require(body.outputs.size() == 1, "its body needs exactly one output");
  int64_t bytes = 0;
  for (const Node& node : body.nodes) {
    require(node.op != Op::emit, "its body can't log or save");
    require((bytes += node.type.bytes()) <= limits::kMaxArrayBytes, "its body's arrays are too large");
  }
  return body;
}

Attrs MapForm::attrs_for(const Graph& body, size_t mapped, int64_t rows) {
  const auto cached = static_cast<int64_t>(kBytesOfAllLanes / bytes_of_a_lane(body, mapped));
  const uint64_t lanes = std::clamp<int64_t>(std::min(cached, rows / kFewestPieces), 1, kMostLanes);
  const Bytes file = save_graph(body);
  Attrs attrs{static_cast<int64_t>(mapped), static_cast<int64_t>(std::bit_floor(lanes)), std::ssize(file)};
  attrs.resize(kHeadWords + divide_up<int64_t>(std::ssize(file), 8));
  std::memcpy(&attrs[kHeadWords], file.data(), file.size());
  return attrs;
}

}  // namespace loomsplit
