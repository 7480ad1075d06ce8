// Targets that cut a stream of bytes into messages. The first byte says in how large pieces the rest arrives.
#include "base/error.h"
#include "fuzz/targets.h"
#include "net/framing.h"
#include "transport/frame.h"

namespace loomsplit::fuzz {
namespace {

using transport::FrameHeader;
using transport::FrameKind;

constexpr size_t kMaxMessageBytes = 1 << 16;

void in_pieces(ByteView& input, const auto& feed) {
  const size_t piece = take_byte(input) + 1;
  for (size_t at = 0; at < input.size(); at += piece) feed(input.substr(at, piece));
}

void parse_frames(ByteView input) {
  transport::FrameParser parser;
  Bytes again;
  in_pieces(input, [&](ByteView piece) {
    parser.feed(piece, [&](const FrameHeader& header, ByteView body) {
      again.append(transport::bytes_of(header)).append(body);
    });
  });
  ensure(parser.mid_frame() ? input.starts_with(again) : input == again, "the frames aren't those that were sent");
}

std::vector<Bytes> frame_seeds() {
  Bytes stream;
  for (const FrameKind kind : {FrameKind::packet, FrameKind::goodbye, FrameKind::ping, FrameKind::pong}) {
    const Bytes body(kind == FrameKind::goodbye ? 0 : 8, 'x');
    stream.append(transport::bytes_of(FrameHeader::of({7, 1}, kind, body.size()))).append(body);
  }
  return {'\0' + stream, '\x1c' + stream, '\xff' + stream};
}

Bytes drain(net::SendQueue& queue) {
  Bytes stream;
  for (; queue.bytes() > 0; queue.consume(queue.front().size())) stream += queue.front();
  return stream;
}

void parse_messages(ByteView input) {
  net::Inbox inbox;
  net::SendQueue again;
  in_pieces(input, [&](ByteView piece) {
    while (auto message = inbox.feed(piece, kMaxMessageBytes)) again.add(std::move(*message));
  });
  ensure(input.starts_with(drain(again)), "the messages aren't those that were sent");
}

std::vector<Bytes> message_seeds() {
  net::SendQueue queue;
  for (const size_t size : {5, 0, 300}) queue.add(Bytes(size, 'x'));
  const Bytes stream = drain(queue);
  return {'\0' + stream, '\x06' + stream, '\xff' + stream};
}

}  // namespace

const Target kFrames{"frames", parse_frames, frame_seeds};
const Target kMessages{"messages", parse_messages, message_seeds};

}  // namespace loomsplit::fuzz
