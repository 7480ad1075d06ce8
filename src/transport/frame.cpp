#include "transport/frame.h"

#include <utility>

#include "base/error.h"

namespace loomsplit::transport {
namespace {

constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 40;
/// Small frames share a chunk of the backlog up to this size.
constexpr size_t kSharedChunkBytes = 64 << 10;
constexpr char kFollows = '+', kBrokenOff = '-';

FrameHeader read_header(ByteView bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  require(header.kind >= FrameKind::packet && header.kind <= FrameKind::withdrawn && header.bytes <= kMaxBodyBytes,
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

std::vector<Bytes> cut_into_pieces(AttemptKey key, ByteView packet) {
  const FrameHeader header = FrameHeader::of(key, FrameKind::packet, packet.size());
  std::vector<Bytes> pieces;
  for (size_t at = 0; at < packet.size(); at += kPieceBytes) {
    const ByteView head = at == 0 ? bytes_of(header) : bytes_of(kFollows), part = packet.substr(at, kPieceBytes);
    pieces.emplace_back().reserve(head.size() + part.size());
    pieces.back().append(head).append(part);
  }
  return pieces;
}

void FrameParser::feed(ByteView bytes, FrameSink sink) {
  while (!bytes.empty()) {
    if (!mid_frame() && bytes.size() >= sizeof(FrameHeader)) {
      const FrameHeader header = read_header(bytes);
      if (header.bytes <= std::min(kPieceBytes, bytes.size() - sizeof header)) {
        sink(header, bytes.substr(sizeof header, header.bytes));
        bytes.remove_prefix(sizeof header + header.bytes);
        continue;
      }
    }
    complete_partial(bytes, sink);
  }
}

void FrameParser::complete_partial(ByteView& bytes, FrameSink sink) {
  if (!fill(partial_, sizeof(FrameHeader), bytes)) return;
  const FrameHeader header = read_header(partial_);
  if (header.bytes > kPieceBytes) return complete_long(header, bytes, sink);
  partial_.reserve(sizeof header + header.bytes);
  if (!fill(partial_, sizeof header + header.bytes, bytes)) return;
  sink(header, ByteView(partial_).substr(sizeof header));
  partial_.clear();
}

void FrameParser::complete_long(const FrameHeader& header, ByteView& bytes, FrameSink sink) {
  long_body_.reserve(room_for(header.bytes, long_body_.size() + bytes.size()));
  if (!fill(long_body_, std::min(piece_end_, header.bytes), bytes)) return;
  if (long_body_.size() == header.bytes) {
    sink(header, long_body_);
  } else {
    if (bytes.empty()) return;
    const char next = bytes.front();
    bytes.remove_prefix(1);
    require(next == kFollows || next == kBrokenOff, "the peer sent a malformed frame");
    piece_end_ += kPieceBytes;
    if (next == kFollows) return;
  }
  partial_.clear();
  std::exchange(long_body_, {});  // Assignment would keep the buffer.
  piece_end_ = kPieceBytes;
}

Bytes FrameParser::keep(ByteView body) {
  return body.data() == long_body_.data() ? std::move(long_body_) : Bytes(body);
}

void FrameParser::release() {
  if (!mid_frame()) partial_.shrink_to_fit();
}

void Backlog::append(const Gather& bytes, AttemptKey key) {
  if (chunks_.empty() || chunks_.back().key != key || chunks_.back().bytes.size() + bytes.size() > kSharedChunkBytes) {
    chunks_.push_back({.key = key});
    chunks_.back().bytes.reserve(bytes.size());
  }
  chunks_.back().bytes.append(bytes.head).append(bytes.body);
}

void Backlog::append(std::vector<Bytes> pieces, AttemptKey key) {
  for (size_t index = 0; index < pieces.size(); ++index) chunks_.push_back({std::move(pieces[index]), key, index > 0});
}

void Backlog::withdraw(AttemptKey key) {
  if (chunks_.size() < 2 || key == AttemptKey()) return;
  if (Chunk& next = chunks_[1]; next.key == key && next.is_further_piece) std::exchange(next, {.bytes = {kBrokenOff}});
  const auto is_withdrawn = [key](const Chunk& chunk) { return chunk.key == key; };
  chunks_.erase(std::remove_if(chunks_.begin() + 1, chunks_.end(), is_withdrawn), chunks_.end());
}

bool Backlog::flush(ByteStream& stream) {
  size_t moved = 0;
  while (!chunks_.empty() && moved < kPieceBytes) {
    Gather rest{.body = ByteView(chunks_.front().bytes).substr(sent_)};
    const size_t before = rest.size();
    stream.write(rest);
    moved += before - rest.size();
    sent_ += before - rest.size();
    if (rest.size() > 0) break;
    chunks_.pop_front();
    sent_ = 0;
  }
  return moved > 0;
}

}  // namespace loomsplit::transport
