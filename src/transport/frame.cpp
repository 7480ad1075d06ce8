#include "transport/frame.h"

#include "base/error.h"

namespace loomsplit::transport {
namespace {

constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 40;
/// Small frames share a chunk of the backlog up to this size.
constexpr size_t kSharedChunkBytes = 64 << 10;

FrameHeader read_header(ByteView bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  require(header.kind >= FrameKind::packet && header.kind <= FrameKind::nudge && header.bytes <= kMaxBodyBytes,
          "the peer sent a malformed frame");
  return header;
}

/// A header alone earns at most 16 MiB. The buffer then grows in steps that end on the frame's size, so that the last
/// step copies only a sixteenth of it.
size_t room_for(size_t frame_bytes, size_t arrived) {
  constexpr size_t kGrowth = 16;
  constexpr size_t kLeast = 1 << 20;
  while (frame_bytes / kGrowth > std::max(arrived, kLeast)) frame_bytes /= kGrowth;
  return frame_bytes;
}

/// Moves bytes over until `to` has `size`. Returns whether it has.
bool fill(Bytes& to, size_t size, ByteView& from) {
  const size_t count = std::min(from.size(), size - std::min(size, to.size()));
  to.append(from.substr(0, count));
  from.remove_prefix(count);
  return to.size() >= size;
}

}  // namespace

void FrameParser::feed(ByteView bytes, FrameSink sink) {
  if (mid_frame()) complete_partial(bytes, sink);
  while (bytes.size() >= sizeof(FrameHeader)) {
    const FrameHeader header = read_header(bytes);
    if (bytes.size() - sizeof header < header.bytes) break;
    sink(header, bytes.substr(sizeof header, header.bytes));
    bytes.remove_prefix(sizeof header + header.bytes);
  }
  if (!bytes.empty()) complete_partial(bytes, sink);
}

void FrameParser::complete_partial(ByteView& bytes, FrameSink sink) {
  if (!fill(partial_, sizeof(FrameHeader), bytes)) return;
  const FrameHeader header = read_header(partial_);
  partial_.reserve(room_for(sizeof header + header.bytes, partial_.size() + bytes.size()));
  if (!fill(partial_, sizeof header + header.bytes, bytes)) return;
  sink(header, ByteView(partial_).substr(sizeof header));
  partial_.clear();
}

void FrameParser::release() {
  if (!mid_frame()) partial_.shrink_to_fit();
}

void Backlog::append(const Gather& bytes) {
  if (chunks_.empty() || chunks_.back().size() + bytes.size() > kSharedChunkBytes) {
    chunks_.emplace_back().reserve(bytes.size());
  }
  chunks_.back().append(bytes.head).append(bytes.body);
}

bool Backlog::flush(ByteStream& stream) {
  bool moved = false;
  while (!chunks_.empty()) {
    Gather rest{.body = ByteView(chunks_.front()).substr(sent_)};
    const size_t before = rest.size();
    stream.write(rest);
    moved |= rest.size() < before;
    sent_ += before - rest.size();
    if (rest.size() > 0) break;
    chunks_.pop_front();
    sent_ = 0;
  }
  return moved;
}

}  // namespace loomsplit::transport
