#include "tape/team_order.h"

#include <gtest/gtest.h>

#include "graph/attributes.h"
#include "graph/box.h"
#include "graph/builder.h"
#include "graph/map_form.h"
#include "tape/program.h"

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

/// One thread, which always tries the last member first.
struct Backwards final : Team {
  uint32_t size() const override { return kMembers; }
  char* claim(size_t bytes, bool /*is_long*/) override { return bytes <= memory.size() ? memory.data() : nullptr; }
  void release() override {}
  std::span<const pthread_t> threads() const override { return {}; }
  void run_tiles(TileOrder& /*order*/, TilePool::Work /*work*/) override { FAIL() << "a map has no tiles"; }
  void run(absl::FunctionRef<Step(uint32_t)> step) override {
    for (uint32_t member = kMembers - 1; finished.size() < kMembers; member = (member + kMembers - 1) % kMembers) {
      if (std::ranges::count(finished, member) == 0 && step(member) == Step::last) finished.push_back(member);
    }
  }

  std::vector<uint32_t> finished;
  alignas(64) std::array<char, 1 << 20> memory;
};

TEST_F(TeamOrder, BeginsTheRowsOfAMapInOrder) {
  constexpr int64_t kRows = 1024;
  GraphBuilder body, builder;
  body.output("y", body.op(Op::neg, {body.input("x", {DType::float64, {}})}));
  const NodeId x = builder.input("x", {DType::float64, {kRows}});
  const NodeId y = builder.op(Op::map, {x}, MapForm::attrs_for(body.finish(), 1, kRows));
  const Tape tape = lower(builder.finish(), {{y}, {x}, {y}, {false}});
  const auto team = std::make_shared<Backwards>();
  std::vector<double> in(kRows, 1), out(kRows);
  alignas(64) std::array<char, 1 << 16> scratch;
  ASSERT_LE(tape.scratch_bytes, scratch.size());
  const std::array buffers{reinterpret_cast<char*>(in.data()), reinterpret_cast<char*>(out.data())};
  Program(tape, {.team = team, .least_shared_work = 1}).run(buffers.data(), scratch.data());
  EXPECT_EQ(team->finished, std::vector<uint32_t>({0, 1, 2, 3}));
  EXPECT_EQ(out, std::vector<double>(kRows, -1));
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
