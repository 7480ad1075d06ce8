#include "worker/shelf.h"

#include <gmock/gmock.h>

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
