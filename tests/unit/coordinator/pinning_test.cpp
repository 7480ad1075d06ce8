#include "coordinator/service/pinning.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "base/codec.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {
namespace {

namespace errand = protocol::errand;

TEST(Pinning, TellsOfACopysFirstChunksBeforeItsLastAreStored) {
  const net::Credentials credentials{"secret"};
  std::atomic<uint64_t> told_bytes = 0, shares = 0;
  const net::RpcServer desk({.address = {"127.0.0.1", 0}, .credentials = credentials}, [&](ByteView request) {
    const auto task = codec::decode<protocol::FileErrand>(request).task;
    if (const auto* tiles = std::get_if<errand::HashTiles>(&task))
      return codec::encode(errand::HashTiles::Answer{std::vector<files::TileHash>(tiles->end - tiles->first)});
    const auto* copy = std::get_if<errand::Copy>(&task);
    if (copy == nullptr) return codec::encode(std::monostate());
    ++shares;
    EXPECT_EQ(told_bytes, copy->begin);
    const uint64_t chunks = (copy->end - copy->begin) / store::kMaxChunkBytes;
    return codec::encode(protocol::SealedBlob{{std::vector(chunks, store::ChunkRef{.bytes = store::kMaxChunkBytes})}});
  });
  const Type type{DType::int64, {int64_t{1} << 24}};
  std::vector<FileToPin> files{{{{"/x.npy"}, files::Tiling::of(type, {1})}, /*copies=*/true}};
  PinProgress progress;
  pin({.credentials = credentials, .desks = {{desk.address()}}}, files, {}, progress,
      [&](const files::Reference&, const store::ChunkRef& chunk) { told_bytes += chunk.bytes; });
  EXPECT_GT(shares, 1);
  EXPECT_EQ(told_bytes, type.bytes());
}

TEST(Pinning, ACopyWhoseTilesSpanTheFirstAxisHoldsFewOfItsTasksAtOnce) {
  const auto peak_mebibytes = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss >> 10;
  };
  const net::Credentials credentials{"secret"};
  const net::RpcServer desk({.address = {"127.0.0.1", 0}, .credentials = credentials}, [&](ByteView request) {
    const auto task = codec::decode<protocol::FileErrand>(request).task;
    if (const auto* tiles = std::get_if<errand::HashTiles>(&task))
      return codec::encode(errand::HashTiles::Answer{std::vector<files::TileHash>(tiles->end - tiles->first)});
    require(!std::holds_alternative<errand::Copy>(task), "copying has begun");
    return codec::encode(std::monostate());
  });
  // Each of its 2,000 tasks has 28,000 hashes, which makes 900 MiB.
  const Type type{DType::float64, {8760, 1000, 1000}};
  std::vector<FileToPin> files{{{{"/u.zarr"}, files::Tiling::of(type, {8760, 6, 6})}, /*copies=*/true}};
  PinProgress progress;
  const auto before = peak_mebibytes();
  EXPECT_THAT([&] { pin({.credentials = credentials, .desks = {{desk.address()}}}, files, {}, progress); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("copying has begun")));
  EXPECT_LT(peak_mebibytes() - before, 500);
}

}  // namespace
}  // namespace loomsplit::coordinator
