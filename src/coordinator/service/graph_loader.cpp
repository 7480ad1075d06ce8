#include "coordinator/service/graph_loader.h"

#include <utility>

#include "graph/file.h"

namespace loomsplit::coordinator {
namespace {

constexpr uint64_t kMostBytesCheckedAtOnce = uint64_t{256} << 20;

std::shared_ptr<const StoredFile> file_in(store::Client& store, const store::Blob& blob) {
  const auto read = [&store, blob](uint64_t offset, std::span<char> out) { store.read(blob, offset, out); };
  if (blob.chunks.size() > 1) return std::make_shared<StoredFile>(StoredFile{blob.bytes(), read});
  // Most files have one chunk, and then cost one round trip.
  return std::make_shared<StoredFile>(
      StoredFile{blob.bytes(), [bytes = store.read(blob)](uint64_t offset, std::span<char> out) {
                   bytes.copy(out.data(), out.size(), offset);
                 }});
}

Graph open_verified(const std::shared_ptr<const StoredFile>& file) {
  verify_graph_file(*file);
  return open_graph(file);
}

}  // namespace

Graph GraphLoader::check(const store::Blob& file, bool keep) {
  if (file.bytes() > kMostBytesCheckedAtOnce) return open_graph(file_in(store_, file));
  Graph graph = open_verified(file_in(store_, file));
  if (!keep) return graph;
  std::optional<Offer> other = Offer{file, graph};
  const std::lock_guard lock(mutex_);
  offer_.swap(other);
  return graph;
}

Graph GraphLoader::load(const store::Blob& file) {
  std::unique_lock lock(mutex_);
  if (offer_ && offer_->file == file) return std::move(std::exchange(offer_, std::nullopt)->graph);
  lock.unlock();
  return open_verified(file_in(store_, file));
}

}  // namespace loomsplit::coordinator
