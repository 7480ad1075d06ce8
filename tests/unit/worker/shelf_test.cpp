#include "worker/shelf.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace loomsplit::worker
