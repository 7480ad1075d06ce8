#include "worker/shelf.h"

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/passes.h"
#include "unit/worker/mock_host.h"
#include "worker/copy.h"

namespace loomsplit::worker {
namespace {

using protocol::CopySpread;

TEST(Shelf, EndsAWriteOnceItsCopyIsDroppedOrALaterTryBegins) {
  testing::NiceMock<MockHost> host;
  InputCache memory(1 << 20);
  Shelf shelf(host, {}, {});
  const protocol::CopyId id{{1, 1}};
  shelf.add_taken(id, std::make_shared<CheckpointCopy>(memory, 8));
  std::function<void()> meanwhile;
  ON_CALL(host, put_checkpoint).WillByDefault([&](ByteView, store::Claim, const std::function<void()>& before_chunk) {
    if (meanwhile) std::exchange(meanwhile, {})();
    before_chunk();
    return store::Blob{};
  });
  meanwhile = [&] { EXPECT_EQ(shelf.spread({id, 2}).outcome, CopySpread::Outcome::done); };
  EXPECT_EQ(shelf.spread({id, 1}).outcome, CopySpread::Outcome::failed);
  meanwhile = [&] { shelf.drop(id); };
  EXPECT_EQ(shelf.spread({id, 3}).outcome, CopySpread::Outcome::failed);
}

/// One value of 64 bytes, which a saved box begins with.
class Restart : public testing::Test {
 protected:
  Restart() {
    std::iota(state.begin(), state.end(), '0');
    plan::Frame& frame = plan.frames.emplace_back(plan::Frame{.id = plan::frame_of(0)});
    frame.slots.push_back({.bytes = 64});
    frame.carried.push_back({.param = 0, .part = {.box = {{0}, {64}}}});
    ON_CALL(host, allocate).WillByDefault([this](uint64_t bytes) {
      return allocated = std::make_shared<CheckpointCopy>(memory, bytes);
    });
    ON_CALL(host, call_shelf).WillByDefault([this](const auto&, const net::BulkRequest& request, const auto&) {
      state.copy(request.reply.data(), request.reply.size(), std::accumulate(reads.begin(), reads.end(), size_t{0}));
      reads.push_back(request.reply.size());
      return Duration();
    });
  }

  runtime::Resume::Value resume(int64_t saved) {
    const auto bytes = static_cast<uint64_t>(saved);
    protocol::HeldPieces held{.copy = id};
    held.bytes = bytes;
    held.shelves.emplace_back();
    held.pieces.push_back({.box = {{0}, {saved}}, .bytes = bytes});
    const runtime::Resume::Value value = shelf.resume(plan, {.held = {held}}, false).carried.at(0);
    EXPECT_EQ(ByteView(value.data.get(), value.bytes), ByteView(state).substr(0, 64));
    return value;
  }

  Bytes state = Bytes(72, '\0');
  plan::WorkerPlan plan;
  testing::NiceMock<MockHost> host;
  InputCache memory{1 << 20};
  Shelf shelf{host, {}, {.shelf_read_bytes = 2}};
  const protocol::CopyId id{{1, 1}};
  std::shared_ptr<CheckpointCopy> allocated;
  std::vector<size_t> reads;
};

TEST_F(Restart, UsesItsOwnCopyWhereItLiesThoughThatIsDropped) {
  state.copy(host.allocate(64)->span().data(), 64);
  const char* const place = allocated->view().data();
  shelf.add_taken(id, std::move(allocated));
  const runtime::Resume::Value value = resume(64);
  shelf.drop(id);
  EXPECT_EQ(static_cast<const void*>(value.data.get()), place);
  EXPECT_EQ(value.data[63], state[63]);
}

TEST_F(Restart, FetchesAWholeCopyIntoACheckpointsMemoryInReadsThatGrow) {
  const runtime::Resume::Value value = resume(64);
  EXPECT_EQ(static_cast<const void*>(value.data.get()), allocated->view().data());
  EXPECT_THAT(reads, testing::ElementsAre(2, 4, 8, 16, 16, 16, 2));
}

TEST_F(Restart, TakesOnlyItsPartOfALargerCopyAndInSmallReadsOnASlowLink) {
  Instant now;
  ON_CALL(host, now).WillByDefault([&] { return now += std::chrono::seconds(1); });
  resume(72);
  EXPECT_EQ(allocated, nullptr);
  EXPECT_EQ(reads, std::vector<size_t>(32, 2));
}

/// A write that was sent, and that arrives when the test says so.
struct LateWrite final : net::BulkCall {
  explicit LateWrite(const net::BulkRequest& request) : sent_head(request.head), sent(request.payload) {}

  ByteView head() const override { return sent_head; }
  uint64_t payload_bytes() const override { return sent.size(); }
  void receive(std::span<char> payload, const net::StillWanted& /*check*/) override {
    if (midway) midway();
    sent.copy(payload.data(), payload.size());
  }
  void reply(ByteView /*bytes*/, const net::StillWanted& /*check*/) override {}

  Bytes sent_head, sent;
  std::function<void()> midway;
};

class ArrivingCopy : public testing::Test {
 protected:
  static constexpr ByteView kState = "0123456789abcdef";

  ArrivingCopy() {
    ON_CALL(host, allocate).WillByDefault([this](uint64_t bytes) {
      return std::make_shared<CheckpointCopy>(memory, bytes);
    });
  }

  std::vector<LateWrite> writes_of(uint64_t bytes_each) {
    std::vector<LateWrite> writes;
    ON_CALL(host, call_shelf).WillByDefault([&](const auto&, const net::BulkRequest& request, const auto&) {
      writes.emplace_back(request);
      return Duration();
    });
    const std::shared_ptr<CheckpointCopy> copy = host.allocate(kState.size());
    kState.copy(copy->span().data(), kState.size());
    Shelf sender(host, {}, {.shelf_write_bytes = bytes_each});
    sender.add_taken(id, copy);
    sender.spread({.copy = id, .partner = pass_to(protocol::Hello{}, protocol::ShelfUse::write, id)});
    return writes;
  }

  /// Empty unless the copy counts.
  Bytes held() {
    Bytes stored;
    ON_CALL(host, put_checkpoint).WillByDefault([&](ByteView bytes, store::Claim, const auto&) {
      stored = bytes;
      return store::Blob{};
    });
    shelf.spread({id, 1});
    return stored;
  }

  testing::NiceMock<MockHost> host;
  InputCache memory{1 << 20};
  Shelf shelf{host, {}, {}};
  const protocol::CopyId id{{1, 1}};
};

TEST_F(ArrivingCopy, CountsOnlyOnceEveryByteHasComeInAnyOrder) {
  std::vector<LateWrite> writes = writes_of(4), overlapping = writes_of(6);
  for (const size_t index : {0, 3, 1}) shelf.serve(writes.at(index));
  EXPECT_THROW(shelf.serve(overlapping.at(1)), Error);
  writes.at(2).midway = [&] { EXPECT_EQ(held(), ""); };
  shelf.serve(writes.at(2));
  EXPECT_EQ(held(), kState);
}

TEST_F(ArrivingCopy, NeverCountsAWriteThatBrokeOff) {
  std::vector<LateWrite> writes = writes_of(8);
  shelf.serve(writes.at(0));
  writes.at(1).midway = [] { fail(ErrorKind::unavailable, "it hung up"); };
  EXPECT_THROW(shelf.serve(writes.at(1)), Error);
  EXPECT_EQ(held(), "");
}

TEST_F(ArrivingCopy, DoesNotCountAWriteOfAnEarlierTry) {
  std::vector<LateWrite> writes = writes_of(8), again = writes;
  shelf.serve(writes.at(0));
  writes.at(1).midway = [&] {
    shelf.drop(id);
    shelf.serve(again.at(0));
  };
  EXPECT_THROW(shelf.serve(writes.at(1)), Error);
  EXPECT_EQ(held(), "");
  shelf.serve(again.at(1));
  EXPECT_EQ(held(), kState);
}

}  // namespace
}  // namespace loomsplit::worker
