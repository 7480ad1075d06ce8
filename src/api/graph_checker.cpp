#include "api/graph_checker.h"

#include "graph/validate.h"

namespace loomsplit::api {
namespace {

constexpr size_t kCachedItems = 200'000;  ///< Graphs, their chunks and their inputs each count as one.

}  // namespace

GraphChecker::GraphChecker(coordinator::Coordinator& owner) : owner_(owner), known_(kCachedItems) {}

std::shared_ptr<const Graph> GraphChecker::inputs_of(const std::string& user, const store::Blob& file) {
  if (auto known = known_.find(file.chunks)) return known;
  const auto graph = std::make_shared<Graph>();
  for (auto& [name, type] : owner_.compilers().ask(coordinator::compiler::Check{file}, user)) {
    graph->inputs.push_back({std::move(name), static_cast<NodeId>(graph->nodes.size())});
    Node& input = graph->nodes.emplace_back();
    input.op = Op::input;
    input.type = std::move(type);
  }
  return known_.insert(file.chunks, graph, 1 + file.chunks.size() + graph->inputs.size());
}

void GraphChecker::check(const store::Blob& file, const coordinator::NamedArrays& inputs, const std::string& user) {
  std::map<std::string, Type> types;
  for (const auto& [name, array] : inputs) types.emplace(name, array.type);
  check_inputs(*inputs_of(user, file), types);
}

}  // namespace loomsplit::api
