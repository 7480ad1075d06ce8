#include "partition/common/pass_runner.h"

#include "base/error.h"

namespace loomsplit::partition {

PassRunner::PassRunner(const Graph& source, size_t workers, PassWatcher watcher)
    : checker_(source, graph_, workers), watcher_(std::move(watcher)) {
  // The passes add nodes, and moving all of them to a larger buffer would cost as much as several passes.
  graph_.nodes.reserve(source.nodes.size() + source.nodes.size() / 4);
  graph_ = source;
}

void PassRunner::run_and_check(std::string_view name, const std::function<void()>& pass) {
  try {
    pass();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::internal) throw;
    fail(ErrorKind::internal, "the pass '{}' failed: {}", name, error.what());
  }
  if (watcher_) watcher_(name, graph_);
  try {
    checker_.check();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    fail(ErrorKind::internal, "the pass '{}' left a broken graph: {}", name, error.what());
  }
}

}  // namespace loomsplit::partition
