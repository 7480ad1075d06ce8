#include "transport/ring.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "transport/frame.h"
#include "transport/shared_stream.h"

namespace loomsplit::transport {
namespace {

Bytes noise(size_t size) {
  std::mt19937 random(size);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST(Ring, CarriesWritesOfAllSizesBetweenThreadsOverManyLaps) {
  const auto ring = std::make_unique<Ring>();
  const Bytes sent = noise(40 * Ring::kBytes);
  const std::jthread writing([&] {
    RingWriter writer(*ring);
    std::mt19937 random(1);
    for (ByteView rest = sent; !rest.empty();) {
      const ByteView part = rest.substr(0, random() % (2 << random() % 19));
      rest.remove_prefix(part.size());
      Gather bytes{part.substr(0, part.size() / 3), part.substr(part.size() / 3)};
      while (bytes.size() > 0) {
        if (!writer.write(bytes)) std::this_thread::yield();
      }
    }
  });
  RingReader reader(*ring);
  Bytes received;
  while (received.size() < sent.size()) {
    reader.read([&](ByteView bytes) { received += bytes; });
    std::this_thread::yield();
  }
  EXPECT_TRUE(received == sent);
  EXPECT_FALSE(reader.has_input());
}

TEST(SharedStream, ReturnsThePagesThatWereReadAndKeepsThoseThatWereNot) {
  const Descriptor memory = SharedStream::make_memory();
  SharedStream writer(Descriptor(), memory, true), reader(Descriptor(), memory, false);
  const auto held_bytes = [&] {
    struct stat status {};
    fstat(memory.get(), &status);
    return static_cast<size_t>(status.st_blocks) * 512;
  };
  const Bytes sent = noise(40 * Ring::kBytes);
  Bytes received;
  std::mt19937 random(1);
  for (ByteView rest = sent; !rest.empty();) {
    Gather bytes{.body = rest.substr(0, random() % (2 << random() % 19))};
    const size_t offered = bytes.size();
    writer.write(bytes);
    rest.remove_prefix(offered - bytes.size());
    writer.return_memory();
    if (rest.empty() || random() % 2 == 0) reader.read_ring([&](ByteView piece) { received += piece; });
  }
  EXPECT_TRUE(received == sent);

  Gather lap{.body = sent};
  writer.write(lap);
  EXPECT_GT(held_bytes(), Ring::kBytes / 2);
  reader.read_ring([](ByteView) {});
  writer.return_memory();
  EXPECT_LE(held_bytes(), Ring::kStep + size_t{6} * getpagesize());
}

TEST(Ring, ShowsNothingOfAnUnfinishedWrite) {
  const auto ring = std::make_unique<Ring>();
  noise(1000).copy(ring->payload_at(0), 1000);
  EXPECT_FALSE(RingReader(*ring).has_input());
}

TEST(Ring, RefusesALengthBeyondItsEnd) {
  const auto ring = std::make_unique<Ring>();
  ring->length_at(0) = Ring::kBytes;
  EXPECT_THROW(RingReader(*ring).read([](ByteView) {}), Error);
}

TEST(FrameParser, FindsTheSameFramesHoweverTheBytesAreCut) {
  const std::vector<Bytes> bodies = {"", "a", noise(23), noise(24), noise(100'000), "", noise(300)};
  Bytes stream;
  for (const Bytes& body : bodies) stream.append(bytes_of(FrameHeader{.bytes = body.size()})).append(body);
  for (const size_t step : {1, 7, 24, 25, 4096, 1'000'000}) {
    FrameParser parser;
    std::vector<Bytes> found;
    for (size_t at = 0; at < stream.size(); at += step) {
      parser.feed(ByteView(stream).substr(at, step), [&](const auto&, ByteView body) { found.emplace_back(body); });
    }
    EXPECT_TRUE(found == bodies) << step;
    EXPECT_FALSE(parser.mid_frame());
  }
}

TEST(FrameParser, RefusesMalformedHeaders) {
  for (const FrameHeader& header : {FrameHeader{.kind = FrameKind{9}}, FrameHeader{.bytes = ~uint64_t{0}}}) {
    EXPECT_THROW(FrameParser().feed(bytes_of(header), [](const auto&, ByteView) {}), Error);
  }
}

}  // namespace
}  // namespace loomsplit::transport
