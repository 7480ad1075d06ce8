#pragma once

#include <mutex>
#include <optional>

#include "graph/graph.h"
#include "store/client.h"

namespace loomsplit::coordinator {

/// Opens graph files in the store. Their large constants stay there. Thread-safe.
class GraphLoader {
 public:
  explicit GraphLoader(store::Client& store) : store_(store) {}

  /// For a submission, which can't wait for the checksum of a very large file. The scheduler wants a new graph a
  /// moment later, so this can `keep` the latest for it.
  Graph check(const store::Blob& file, bool keep);
  /// Checks everything.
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
