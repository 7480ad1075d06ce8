#include "partition/common/pass_runner.h"

#include "base/error.h"

namespace loomsplit::partition {
namespace {

/// Checking after every pass would be a sixth of the time that a larger graph takes.
constexpr size_t kMostNodesCheckedOften = 50'000;

}  // namespace

PassRunner::PassRunner(const Graph& source, size_t workers, PassWatcher watcher)
    : checker_(source, graph_, workers), watcher_(std::move(watcher)) {
  // The passes add nodes, and moving all of them to a larger buffer would cost as much as several passes.
  graph_.nodes.reserve(source.nodes.size() + source.nodes.size() / 4);
  graph_ = source;
}

PassRunner::PassRunner(const Graph& source, Graph placed, size_t workers)
    : graph_(std::move(placed)), checker_(source, graph_, workers) {
  require_ranks();
}

void PassRunner::run_and_check(std::string_view name, const std::function<void()>& pass) {
  try {
    pass();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::internal) throw;
    fail(ErrorKind::internal, "the pass '{}' failed: {}", name, error.what());
  }
  if (watcher_) watcher_(name, graph_);
  if (graph_.nodes.size() <= kMostNodesCheckedOften) check(fmt::format("the pass '{}'", name));
}

Graph PassRunner::finish() && {
  if (graph_.nodes.size() > kMostNodesCheckedOften) check("a pass");
  return std::move(graph_);
}

void PassRunner::check(std::string_view suspect) {
  try {
    checker_.check();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    fail(ErrorKind::internal, "{} left a broken graph: {}", suspect, error.what());
  }
}

}  // namespace loomsplit::partition
