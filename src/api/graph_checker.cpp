#include "api/graph_checker.h"

#include <absl/cleanup/cleanup.h>

#include "graph/validate.h"

namespace loomsplit::api {
namespace {

constexpr size_t kCachedItems = 200'000;  ///< Graphs, their chunks and their inputs each count as one.
constexpr std::chrono::seconds kLoaderWait{10};

Graph only_inputs(const Graph& graph) {
  Graph rest;
  for (const NamedValue& input : graph.inputs) {
    rest.inputs.push_back({input.name, static_cast<NodeId>(rest.nodes.size())});
    rest.nodes.push_back(graph[input.node]);
    rest.nodes.back().source = 0;
  }
  return rest;
}

}  // namespace

GraphChecker::GraphChecker(coordinator::Coordinator& owner) : owner_(owner), known_(kCachedItems) {}

std::shared_ptr<const Graph> GraphChecker::inputs_of(const store::Blob& file) {
  if (auto known = known_.find(file.chunks)) return known;
  if (!loaders_.try_acquire_for(kLoaderWait)) fail(ErrorKind::unavailable, "too many new graphs are being checked");
  const absl::Cleanup release = [this] { loaders_.release(); };
  if (auto known = known_.find(file.chunks)) return known;
  const Graph graph = owner_.open_graph(file);
  return known_.insert(file.chunks, std::make_shared<Graph>(only_inputs(graph)),
                       1 + file.chunks.size() + graph.inputs.size());
}

void GraphChecker::check(const store::Blob& file, const coordinator::NamedArrays& inputs) {
  std::map<std::string, Type> types;
  for (const auto& [name, array] : inputs) types.emplace(name, array.type);
  check_inputs(*inputs_of(file), types);
}

}  // namespace loomsplit::api
