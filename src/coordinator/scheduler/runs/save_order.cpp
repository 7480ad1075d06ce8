#include "coordinator/scheduler/runs/save_order.h"

#include "protocol/sealed_blobs.h"

namespace loomsplit::coordinator {

std::vector<store::ChunkRef> SaveOrder::add(const protocol::LoggedValue& piece) {
  const auto& [last, box, count] = plan_->saved_pieces.at(piece.node);
  if (whole_.has(last, piece.path)) {
    whole_.add({last, piece.path});  // A repeat only moves the marks.
    return {};
  }
  const Type& type = plan_->logged.at(last).type;
  store::Blob blob = protocol::blob_of(piece);
  require(std::cmp_equal(blob.bytes(), box.elements() * size_of(type.dtype)), "a saved piece has the wrong size");
  const auto partial = partial_.try_emplace({last, piece.path}).first;
  partial->second[piece.node] = {box, std::move(blob)};
  if (partial->second.size() < count) return {};

  std::vector<StoredTile> tiles;
  std::vector<store::ChunkRef> chunks;
  for (auto& [node, tile] : partial->second) {
    coordinator::append_chunks(tile.blob, chunks);
    tiles.push_back(std::move(tile));
  }
  partial_.erase(partial);
  whole_.add({last, piece.path, to_stored(tiles)});
  return chunks;
}

protocol::LogMarks SaveOrder::take_marks() {
  protocol::LogMarks marks = whole_.take_marks();
  if (marks.empty()) return marks;
  for (const auto& [node, piece] : plan_->saved_pieces) {
    if (const auto mark = marks.find(piece.last); mark != marks.end()) marks.emplace(node, mark->second);
  }
  return marks;
}

void SaveOrder::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  whole_.for_each_held([&](const LogEntry& entry) { append_tile_chunks(entry.data, chunks); });
  for (const auto& [place, tiles] : partial_) {
    for (const auto& [node, tile] : tiles) coordinator::append_chunks(tile.blob, chunks);
  }
}

}  // namespace loomsplit::coordinator
