// What a graph means: one thread runs it in program order. It shares only the graph and the kernels with the cluster.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "graph/graph.h"

namespace loomsplit::reference {

struct Array {
  Type type;
  Bytes data;

  bool operator==(const Array&) const = default;
};

using Arrays = std::map<std::string, Array>;

/// Sees a run as it happens. Condition i and body i of a loop both have iteration i in their path, so the condition
/// that ends the loop has the trip count there.
class Observer {
 public:
  virtual ~Observer() = default;

  /// Before each kernel, `emit`, loop and branch.
  virtual void on_node(NodeId /*node*/, const Path& /*path*/) {}
  /// A kernel's result needs a buffer of its own, since it can't overwrite an operand.
  virtual void on_new_buffer(NodeId /*node*/) {}
  /// `path` is where the loop was entered, without the loop itself.
  virtual void on_loop_exit(LoopId /*loop*/, const Path& /*path*/, int64_t /*trips*/) {}
  /// The value has canonical NaNs, and the type of the node's operand.
  virtual void on_emit(NodeId /*node*/, const Path& /*path*/, ByteView /*value*/) {}
};

struct Options {
  Observer* observer = nullptr;
  /// Called between operations, typically every few milliseconds. Throw from it to stop the run.
  std::function<void()> poll;
};

/// Runs every node of a valid graph, so `prune` it first. Throws `ErrorKind::invalid` for wrong inputs, and
/// `ErrorKind::run_failed` if an operation fails.
Arrays run_local(const Graph& graph, const Arrays& inputs, const Options& options = {});

}  // namespace loomsplit::reference
