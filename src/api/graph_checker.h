#pragma once

#include "base/lru_cache.h"
#include "coordinator/coordinator.h"
#include "graph/graph.h"

namespace loomsplit::api {

/// Validates stored graph files, each only once while it is in use.
class GraphChecker {
 public:
  explicit GraphChecker(coordinator::Coordinator& owner);

  /// Throws `invalid` unless the file is a valid graph that takes exactly these inputs.
  void check(const store::Blob& file, const coordinator::NamedArrays& inputs, const std::string& user);
  /// Whether checking it needs no compiler.
  bool knows(const store::Blob& file) { return known_.find(file.chunks) != nullptr; }

 private:
  std::shared_ptr<const Graph> inputs_of(const std::string& user, const store::Blob& file);

  coordinator::Coordinator& owner_;
  LruCache<std::vector<store::ChunkRef>, Graph> known_;  ///< Only the graphs' inputs are kept.
};

}  // namespace loomsplit::api
