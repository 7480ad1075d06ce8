#pragma once

#include <semaphore>

#include "base/lru_cache.h"
#include "coordinator/coordinator.h"
#include "graph/graph.h"

namespace loomsplit::api {

/// Validates stored graph files, each only once while it is in use.
class GraphChecker {
 public:
  explicit GraphChecker(coordinator::Coordinator& owner);

  /// Throws `invalid` unless the file is a valid graph that takes exactly these inputs.
  void check(const store::Blob& file, const coordinator::NamedArrays& inputs);

 private:
  std::shared_ptr<const Graph> inputs_of(const store::Blob& file);

  coordinator::Coordinator& owner_;
  LruCache<std::vector<store::ChunkRef>, Graph> known_;  ///< Only the graphs' inputs are kept.
  std::counting_semaphore<> loaders_{4};                 ///< Bounds the memory that whole graphs take.
};

}  // namespace loomsplit::api
