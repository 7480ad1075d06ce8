#include "protocol/save_queue.h"

#include "protocol/sealed_blobs.h"

namespace loomsplit::protocol {
namespace {

/// Each piece is a write to the store however small it is, so only so many may wait.
constexpr uint64_t kLeastPieceBytes = SaveQueue::kFullBytes / 64;

}  // namespace

bool SaveQueue::add(LoggedValue piece) {
  const std::lock_guard lock(mutex_);
  const uint64_t bytes = std::max<uint64_t>(piece.data.size(), kLeastPieceBytes);
  push({std::move(piece), bytes});
  return entries_.size() == 1;
}

void SaveQueue::tell(ToScheduler message) {
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) return send_(std::move(message));
  Entry entry{.bytes = logged_bytes(message)};
  entry.content.emplace<ToScheduler>(std::move(message));
  push(std::move(entry));
}

void SaveQueue::push(Entry entry) {
  bytes_ += entries_.emplace_back(std::move(entry)).bytes;
  update_fullness();
}

bool SaveQueue::store_next(const Put& put) {
  std::unique_lock lock(mutex_);
  std::vector<ByteView> pieces;
  uint64_t bytes = 0;
  for (auto entry = entries_.begin(); entry != entries_.end() && bytes < kFullBytes; bytes += entry++->bytes) {
    if (const auto* piece = std::get_if<LoggedValue>(&entry->content)) pieces.emplace_back(piece->data);
  }
  lock.unlock();
  const std::vector<store::Blob> blobs = put(pieces);
  lock.lock();
  for (auto blob = blobs.begin(); !entries_.empty(); entries_.pop_front()) {
    if (const auto* piece = std::get_if<LoggedValue>(&entries_.front().content)) {
      if (blob == blobs.end()) break;
      send_(Logged{attempt_, {stored_piece(piece->node, piece->path, *blob++)}});
    } else {
      send_(std::get<ToScheduler>(std::move(entries_.front().content)));
    }
    bytes_ -= entries_.front().bytes;
  }
  update_fullness();
  return !entries_.empty();
}

bool SaveQueue::is_empty() const {
  const std::lock_guard lock(mutex_);
  return entries_.empty();
}

}  // namespace loomsplit::protocol
