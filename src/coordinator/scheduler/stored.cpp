#include "coordinator/scheduler/stored.h"

#include <cereal/types/set.hpp>

#include "base/codec.h"

namespace loomsplit::coordinator {
namespace {

constexpr uint8_t kFormatVersion = 1;

}  // namespace

template <class T>
Bytes to_stored(const T& value) {
  return static_cast<char>(kFormatVersion) + codec::encode(value);
}

template <class T>
T from_stored(ByteView bytes) {
  require(!bytes.empty(), "a stored record is empty");
  const auto version = static_cast<uint8_t>(bytes.front());
  require(version == kFormatVersion, "a stored record has format {}, and this Loomsplit reads format {}: upgrade it",
          version, kFormatVersion);
  return codec::decode<T>(bytes.substr(1));
}

template Bytes to_stored(const RunRecord&);
template Bytes to_stored(const ClusterRecord&);
template Bytes to_stored(const RunDetail&);
template Bytes to_stored(const std::vector<LogEntry>&);
template RunRecord from_stored(ByteView);
template ClusterRecord from_stored(ByteView);
template RunDetail from_stored(ByteView);
template std::vector<LogEntry> from_stored(ByteView);

void append_chunks(const store::Blob& blob, std::vector<store::ChunkRef>& chunks) {
  chunks.insert(chunks.end(), blob.chunks.begin(), blob.chunks.end());
}

void append_chunks(const RunDetail& detail, bool may_execute, std::vector<store::ChunkRef>& chunks) {
  for (const LogSegment& segment : detail.log.segments) append_chunks(segment.blob, chunks);
  for (const auto& [name, array] : detail.outputs) append_chunks(array.blob, chunks);
  append_chunks(detail.timeline, chunks);
  if (!may_execute) return;
  append_chunks(detail.submission.graph, chunks);
  for (const auto& [name, array] : detail.submission.inputs) append_chunks(array.blob, chunks);
  for (const Checkpoint& checkpoint : detail.checkpoints) {
    for (const protocol::SavedPieces& part : checkpoint.parts) append_chunks(part.blob, chunks);
  }
}

}  // namespace loomsplit::coordinator
