#pragma once

#include <functional>
#include <string_view>

#include "partition/common/pass_checker.h"

namespace loomsplit::partition {

/// Sees the graph after each pass, before it is checked.
using PassWatcher = std::function<void(std::string_view pass, const Graph& graph)>;

/// Rewrites a copy of a graph, and checks it after each pass. An internal error names the pass. A large graph is
/// checked only at the end.
class PassRunner {
 public:
  PassRunner(const Graph& source, size_t workers, PassWatcher watcher = {});
  /// Goes on from a graph that another has placed.
  PassRunner(const Graph& source, Graph placed, size_t workers);

  /// Calls `pass(graph, arguments...)`.
  void run(std::string_view name, const auto& pass, const auto&... arguments) {
    run_and_check(name, [&] { pass(graph_, arguments...); });
  }
  /// The passes from here on must leave every node placed.
  void require_ranks() { checker_.require_ranks(); }

  Graph finish() &&;

 private:
  void run_and_check(std::string_view name, const std::function<void()>& pass);
  void check(std::string_view suspect);

  Graph graph_;
  PassChecker checker_;
  PassWatcher watcher_;
};

}  // namespace loomsplit::partition
