#include "tape/team_order.h"

#include <gtest/gtest.h>

#include "graph/attributes.h"
#include "graph/box.h"
#include "graph/builder.h"

namespace loomsplit::tape {
namespace {

constexpr uint32_t kMembers = 4;
constexpr int64_t kRowsEach = 64, kColumns = 128, kRowBytes = kColumns * sizeof(double);

/// A field is made, and then each row takes the one above it. So a member needs its upper neighbour's last row.
class TeamOrder : public ::testing::Test {
 protected:
  TeamOrder() {
    constexpr int64_t kRows = kMembers * kRowsEach;
    GraphBuilder builder;
    Block block{.inputs = {builder.input("x", {DType::float64, {kRows, kColumns}})}, .disposable = {false}};
    const auto op = [&](Op kind, Operands operands, Attrs attrs = {}) {
      return block.ops.emplace_back(builder.op(kind, std::move(operands), std::move(attrs)));
    };
    const NodeId field = op(Op::sin, {block.inputs[0]});
    const auto first_rows = [&](int64_t count) {
      return op(Op::slice, {field}, slice_attrs(Box{{0, 0}, {count, kColumns}}));
    };
    block.outputs = {field, op(Op::sub, {field, op(Op::concatenate, {first_rows(1), first_rows(kRows - 1)}, {0})})};
    cut_ = cut_for_team(lower(builder.finish(), block), kMembers, 1);
  }

  Route route_of(uint32_t member) const {
    const std::vector<Turn> turns = plan_round(cut_.tape, 32 * kRowBytes, /*backwards=*/false);
    return plan_routes(cut_, {turns, {static_cast<int32_t>(turns.size())}}, kMembers)[member];
  }

  /// For each fetch of the field: whom its leg waits for, its row, and whether that is to be written.
  using Fetches = std::vector<std::tuple<uint32_t, int64_t, bool>>;
  Fetches fetches_of(uint32_t member) const {
    Fetches fetches;
    for (const Leg& leg : route_of(member).legs) {
      for (const auto& [buffer, begin, end, writes] : leg.fetches) {
        EXPECT_EQ(buffer, cut_.tape.first_output);
        EXPECT_EQ(end - begin, kRowBytes);
        fetches.emplace_back(leg.waits.at(0).member, begin / kRowBytes, writes);
      }
    }
    return fetches;
  }

  TeamTape cut_;
};

TEST_F(TeamOrder, AHaloIsFetchedOnceItIsWritten) {
  EXPECT_EQ(fetches_of(0), Fetches());
  EXPECT_EQ(fetches_of(2), Fetches({{1, 2 * kRowsEach - 1, false}}));
}

TEST_F(TeamOrder, InALoopItsOwnerTakesItBackOnceItIsRead) {
  cut_.predicate = 0;
  EXPECT_EQ(fetches_of(0), Fetches({{1, kRowsEach - 1, true}}));
}

TEST_F(TeamOrder, RowsThatNeedTheNeighboursLastOnesComeLast) {
  const Route route = route_of(2);
  ASSERT_EQ(route.legs.back().waits.size(), 1);
  EXPECT_EQ(route.legs.end()[-2].end + 1, route.turns.size());
  EXPECT_EQ(route.turns.back().first, 0);
}

}  // namespace
}  // namespace loomsplit::tape
