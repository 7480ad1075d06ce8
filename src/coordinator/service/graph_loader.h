#pragma once

#include <mutex>
#include <optional>

#include "graph/graph.h"
#include "store/client.h"

namespace loomsplit::coordinator {

/// A new graph is loaded to check its submission, and the scheduler wants it a moment later. This keeps the latest
/// for it. Thread-safe.
class GraphLoader {
 public:
  explicit GraphLoader(store::Client& store) : store_(store) {}

  /// `graph` must be what `load_graph` made of the file.
  void offer(const store::Blob& file, Graph graph);
  Graph load(const store::Blob& file);

 private:
  struct Offer {
    store::Blob file;
    Graph graph;
  };

  store::Client& store_;
  std::mutex mutex_;
  std::optional<Offer> offer_;
};

}  // namespace loomsplit::coordinator
