#include "coordinator/service/graph_loader.h"

#include <utility>

#include "graph/file.h"

namespace loomsplit::coordinator {

void GraphLoader::offer(const store::Blob& file, Graph graph) {
  std::optional<Offer> other = Offer{file, std::move(graph)};
  const std::lock_guard lock(mutex_);
  offer_.swap(other);
}

Graph GraphLoader::load(const store::Blob& file) {
  std::unique_lock lock(mutex_);
  if (offer_ && offer_->file == file) return std::move(std::exchange(offer_, std::nullopt)->graph);
  lock.unlock();
  return load_graph(store_.read(file));
}

}  // namespace loomsplit::coordinator
