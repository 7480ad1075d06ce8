#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/codec.h"
#include "sim/seeded_team.h"
#include "tape/program.h"
#include "tape/team_tape.h"
#include "tape/x86_generator.h"
#include "unit/tape/random_block.h"
#include "unit/tape/unfused.h"

namespace loomsplit::tape {
namespace {

using ::testing::ElementsAre;
using testing::GuardedBuffer;

TEST(Fusion, RandomBlocksKeepTheKernelsBits) {
  const char* wanted = std::getenv("LOOMSPLIT_TEST_BLOCKS");
  for (int seed = 0; seed < (wanted ? std::stoi(wanted) : 800) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    testing::Random random(seed);
    const auto [graph, block] = testing::RandomBlock(random).finish();
    const std::vector<Bytes> values = run_unfused(graph, block, random);
    auto tape = codec::decode<Tape>(codec::encode(lower(graph, block)));
    for (const kernels::Isa isa : kernels::supported_isas()) expect_values(graph, block, tape, {isa}, values, random);
    expect_values(graph, block, tape, {.generates_code = false}, values, random);
    // With turns this short, small arrays are swept as large ones are.
    tape.runs_backwards = random.one_in(2);
    expect_values(graph, block, tape, {.turn_bytes = random.pick({16, 100, 1000})}, values, random);
    // Likewise they are unrolled and cut into strips.
    const Thresholds low{random.pick({2, 8, 40, 10'000}), random.pick({1, 500}), random.pick({16, 100, 1000})};
    tape = codec::decode<Tape>(codec::encode(lower(graph, block, low)));
    for (const kernels::Isa isa : kernels::supported_isas()) expect_values(graph, block, tape, {isa}, values, random);
    // And all are far beyond the caches.
    tape = lower(graph, block);
    for (const kernels::Isa isa : kernels::supported_isas())
      expect_values(graph, block, tape, {.isa = isa, .cache_bytes = 0}, values, random);
  }
}

TEST(Fusion, RandomBlocksKeepTheirBitsInATeam) {
  const char* wanted = std::getenv("LOOMSPLIT_TEST_BLOCKS");
  const int seeds = wanted ? std::stoi(wanted) : 600;
  int64_t shared = 0, tiled = 0;
  for (int seed = 0; seed < seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    testing::Random random(seed);
    const auto [graph, block] = testing::RandomBlock(random).finish();
    const std::vector<Bytes> values = run_unfused(graph, block, random);
    const Thresholds low{random.pick({2, 8, 40, 10'000}), random.pick({1, 500}), random.pick({16, 100, 1000})};
    for (const Thresholds& thresholds : {Thresholds{}, low}) {
      Tape tape = lower(graph, block, thresholds);
      tape.runs_backwards = random.one_in(2);
      const auto team = std::make_shared<sim::SeededTeam>(random.pick({2, 3, 4, 7, 16}), seed);
      const Engine engine{.generates_code = !random.one_in(4),
                          .turn_bytes = random.pick({100, 1000, 30'000}),
                          .team = team,
                          .least_shared_work = random.pick({1, 1000}),
                          .tile_bytes = random.pick<int64_t>({8, 100, kTileBytes})};
      expect_values(graph, block, tape, engine, values, random);
      shared += team->blocks();
      tiled += team->stolen_tiles() > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(shared, seeds);
  EXPECT_GT(tiled, seeds / 4);
}

class Lowered : public ::testing::Test {
 protected:
  NodeId input(const Shape& shape, DType dtype = DType::float64) {
    block_.disposable.push_back(true);
    return block_.inputs.emplace_back(builder_.input(fmt::format("x{}", block_.inputs.size()), {dtype, shape}));
  }
  NodeId op(Op op, Operands operands, const Attrs& attrs = {}) {
    return block_.ops.emplace_back(builder_.op(op, operands, attrs));
  }

  Tape finish(const std::vector<NodeId>& outputs) {
    block_.outputs = outputs;
    builder_.output("first", outputs[0]);
    graph_ = builder_.finish();
    return lower(graph_, block_);
  }

  void expect_right(const Tape& tape, int64_t cache_bytes = INT64_MAX) {
    testing::Random random(1);
    const std::vector<Bytes> values = run_unfused(graph_, block_, random);
    for (const kernels::Isa isa : kernels::supported_isas())
      expect_values(graph_, block_, tape, {.isa = isa, .cache_bytes = cache_bytes}, values, random);
  }

  GraphBuilder builder_;
  Block block_;
  Graph graph_;
};

TEST_F(Lowered, AlikeStencilsAreOneStepEachAndShareTheirCode) {
  std::vector<NodeId> sums;
  for (int row = 0; row < 5; ++row) {
    const NodeId x = input({128}), wide = op(Op::pad, {x, builder_.scalar(0.0)}, {1, 1});
    const NodeId around = op(Op::add, {op(Op::slice, {wide}, {0, 1, 128}), op(Op::slice, {wide}, {2, 1, 128})});
    sums.push_back(op(Op::sum, {op(Op::mul, {x, around})}, {0}));
  }
  const Tape tape = finish(sums);
  EXPECT_EQ(tape.statements.size(), 5);
  ASSERT_EQ(tape.formulas.size(), 1);
  for (const kernels::Isa isa : kernels::supported_isas()) {
    EXPECT_EQ(MachineCode(tape, isa, INT64_MAX).function(0) != nullptr, isa != kernels::Isa::baseline);
  }
  const Program program(tape);
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) EXPECT_THAT(line, ::testing::Not(::testing::HasSubstr(" rwx")));
}

TEST_F(Lowered, UpdatesThatShareAnOperandAreOneLoopInPlace) {
  const NodeId x = input({1000}), p = input({1000}), r = input({1000}), scale = input({});
  block_.disposable[2] = false;
  const NodeId new_x = op(Op::add, {x, op(Op::mul, {scale, p})}), new_p = op(Op::add, {r, op(Op::mul, {p, scale})});
  const Tape tape = finish({new_x, new_p});
  EXPECT_EQ(tape.statements.size(), 1);
  EXPECT_THAT(tape.overwrites, ElementsAre(0, 1));
  expect_right(tape);
}

TEST_F(Lowered, AStencilRunsJustBehindTheLoopThatFeedsIt) {
  constexpr int64_t kRows = 512, kColumns = 256;
  NodeId x = input({kRows, kColumns});
  for (int sweep = 0; sweep < 4; ++sweep) {
    const NodeId tall = op(Op::pad, {x, builder_.scalar(0.0)}, {1, 1, 0, 0});
    x = op(Op::add, {op(Op::slice, {tall}, {0, 1, kRows, 0, 1, kColumns}),
                     op(Op::slice, {tall}, {2, 1, kRows, 0, 1, kColumns})});
  }
  Tape tape = finish({x});
  for (const bool backwards : {false, true}) {
    tape.runs_backwards = backwards;
    // Each sweep has three steps: the first row, the middle and the last row.
    std::array<int64_t, 4> rows_done{};
    for (const Turn& turn : plan_turns(tape, Engine().turn_bytes)) {
      rows_done.at(turn.statement / 3) += turn.count;
      EXPECT_LE(rows_done[0] - rows_done[3], kRows / 4);
    }
    expect_right(tape);
  }
}

TEST_F(Lowered, OnlyAnOutermostAxisIsCutIntoTiles) {
  constexpr uint32_t kMembers = 4;
  constexpr int64_t kColumns = 4'000'000;
  const auto smoothed = [&](int64_t rows) {
    const NodeId x = input({rows, kColumns + 1});
    return op(Op::add,
              {op(Op::slice, {x}, {0, 1, rows, 0, 1, kColumns}), op(Op::slice, {x}, {0, 1, rows, 1, 1, kColumns})});
  };
  const Tape tape = finish({smoothed(1), smoothed(5)});
  const TeamTape cut = cut_for_team(tape, kMembers, 1, Tiling::of(tape, kMembers));
  const auto has_rows = [](const Statement& piece) { return piece.rows.has_value(); };
  EXPECT_EQ(std::ranges::count_if(cut.tape.statements, has_rows), kMembers);
  EXPECT_EQ(cut.tape.statements.size(), kMembers + kMembers * Tiling::kMostEach);
}

TEST_F(Lowered, OnlyFarStoresThatNoLoopNearbyReadsBypassTheCaches) {
  constexpr int64_t kPoints = 100'000, kBytes = 8 * kPoints;
  const auto smoothed = [&](NodeId x, int64_t count) {
    return op(Op::add, {op(Op::slice, {x}, {0, 1, count}), op(Op::slice, {x}, {1, 1, count})});
  };
  const NodeId updated = op(Op::neg, {input({kPoints + 5})});
  const NodeId reread = smoothed(input({kPoints + 2}), kPoints + 1), fresh = smoothed(reread, kPoints);
  const Tape tape = finish({updated, reread, fresh});
  ASSERT_EQ(tape.formulas.size(), 3);

  const std::vector<FarArguments> far = find_far_arguments(tape, 2 * kBytes);
  for (size_t index = 0; const Formula& formula : tape.formulas) {
    EXPECT_EQ(far[index].bypassing.size(), formula.length == kPoints ? 1 : 0);
    EXPECT_EQ(far[index].fetched.size(), 1);
    const Bytes code = generate_x86(formula, far[index++], kernels::best_isa());
    constexpr ByteView kFenceAndClearing = "\x0f\xae\xf8\xc5\xf8\x77";
    EXPECT_EQ(code.find(kFenceAndClearing) != Bytes::npos, formula.length == kPoints && !code.empty());
  }
  for (const FarArguments& near : find_far_arguments(tape, 4 * kBytes))
    EXPECT_TRUE(near.bypassing.empty() && near.fetched.empty());
  expect_right(tape, 0);
}

TEST_F(Lowered, StoresBypassTheCachesAtAnyAlignment) {
  constexpr int64_t kRows = 17;
  std::vector<NodeId> outputs;
  for (const DType dtype : {DType::float64, DType::float32}) {
    for (const int64_t columns : {272, 2048, 2049, 2055, 2064, 2095, 2175, 2177}) {
      const NodeId x = input({kRows, columns + 1}, dtype);
      const NodeId left = op(Op::slice, {x}, {0, 1, kRows, 0, 1, columns});
      const NodeId right = op(Op::slice, {x}, {0, 1, kRows, 1, 1, columns});
      const NodeId sum = op(Op::add, {left, right}), product = op(Op::mul, {sum, right});
      const NodeId framed = op(Op::pad, {op(Op::sub, {left, right}), input({}, dtype)}, {0, 0, 1, 2});
      outputs.insert(outputs.end(), {sum, product, op(Op::sum, {product}, {1}), framed});
    }
  }
  const Tape tape = finish(outputs);
  size_t bypassing = 0;
  for (const FarArguments& far : find_far_arguments(tape, 0)) bypassing += far.bypassing.size();
  EXPECT_GE(bypassing, 32);
  expect_right(tape, 0);
}

TEST_F(Lowered, AFluxIsComputedOnBothSidesOfAPointAndNeverStored) {
  constexpr int64_t kPoints = 100'000;
  const auto difference = [&](NodeId x, int64_t count) {
    return op(Op::sub, {op(Op::slice, {x}, {1, 1, count}), op(Op::slice, {x}, {0, 1, count})});
  };
  const NodeId flux = op(Op::mul, {input({kPoints + 1}), difference(input({kPoints + 2}), kPoints + 1)});
  const Tape tape = finish({difference(flux, kPoints)});
  EXPECT_EQ(tape.statements.size(), 1);
  expect_right(tape);
}

TEST_F(Lowered, APartialSumStoresNoTerms) {
  std::vector<NodeId> sums;
  for (const Shape& piece : {Shape{1, 1, 100'000}, {10, 100, 100}, {1, 64 * 500, 3}}) {
    const NodeId terms = op(Op::mul, {input(piece), input(piece)});
    sums.push_back(op(Op::partial_sum, {terms}, partial_sum_attrs({100, piece[1], piece[2]}, {0, 1, 2})));
  }
  const Tape tape = finish(sums);
  EXPECT_EQ(std::ranges::count_if(tape.formulas, &Formula::reduces), 3);
  expect_right(tape);
}

TEST_F(Lowered, AnAddNOfVectorsJoinsItsLoop) {
  const NodeId x = input({1000});
  const NodeId total = op(Op::add_n, {op(Op::neg, {x}), input({1000}), x, input({1000}), input({1000})});
  const Tape tape = finish({op(Op::sum, {total}, {0})});
  EXPECT_EQ(tape.statements.size(), 1);
  expect_right(tape);
}

TEST_F(Lowered, AChainOfUpdatesStaysInItsInput) {
  const NodeId zero = builder_.scalar(int64_t{0});
  NodeId x = input({100'000});
  for (int i = 0; i < 3; ++i) x = op(Op::dynamic_update_slice, {op(Op::neg, {x}), input({2}), zero});
  const Tape tape = finish({x});
  EXPECT_THAT(tape.overwrites, ElementsAre(0));
  EXPECT_LT(tape.scratch_bytes, 10'000);
  expect_right(tape);
}

TEST_F(Lowered, LongChainsAndManyLiveValuesStillRun) {
  std::vector<NodeId> chain = {input({77})};
  for (int i = 0; i < 2500; ++i)
    chain.push_back(op(i % 2 ? Op::add : Op::maximum, {chain.back(), builder_.scalar(i * 0.1)}));
  NodeId total = chain.back();
  for (int i = 1; i < 50; ++i) total = op(Op::sub, {total, chain[chain.size() - i]});
  expect_right(finish({total}));
}

TEST_F(Lowered, ManyShiftsDoNotMultiplyTheSteps) {
  const NodeId x = input({24, 24, 24, 2});
  NodeId total = x;
  for (int64_t by = 1; by < 20; ++by) {
    const NodeId padded = op(Op::pad, {x, builder_.scalar(1.0)}, {by, 0, by, 0, by, 0, 0, 0});
    total = op(Op::add, {total, op(Op::slice, {padded}, {0, 1, 24, 0, 1, 24, 0, 1, 24, 0, 1, 2})});
  }
  const Tape tape = finish({total});
  EXPECT_LT(tape.statements.size(), 200);
  expect_right(tape);
}

TEST_F(Lowered, AWideStencilPadsOnce) {
  NodeId total = input({30, 30});
  const NodeId padded = op(Op::pad, {total, builder_.scalar(0.0)}, {3, 3, 3, 3});
  for (int64_t i = 0; i < 49; ++i) total = op(Op::add, {total, op(Op::slice, {padded}, {i / 7, 1, 30, i % 7, 1, 30})});
  const Tape tape = finish({total});
  EXPECT_EQ(tape.statements.size(), 4);
  expect_right(tape);
}

TEST_F(Lowered, MasksCastsAndStridesGetMachineCode) {
  const NodeId mask = input({1000}, DType::boolean), count = input({1000}, DType::int32);
  const NodeId odd = op(Op::slice, {input({2000})}, {1999, -2, 1000});
  const NodeId chosen = op(Op::where, {mask, odd, op(Op::cast, {op(Op::mul, {count, count})}, {int(DType::float64)})});
  const Tape tape = finish({op(Op::less, {chosen, odd})});
  ASSERT_EQ(tape.statements.size(), 1);
  for (const kernels::Isa isa : kernels::supported_isas()) {
    EXPECT_EQ(MachineCode(tape, isa, INT64_MAX).function(0) != nullptr, isa != kernels::Isa::baseline);
  }
  expect_right(tape);
}

TEST_F(Lowered, WorkOnRandomFloatsIsNotHeldToTheLanesOfTheirBits) {
  const NodeId bits = op(Op::threefry, {input({}, DType::int64), input({1000}, DType::int64)});
  const NodeId high = op(Op::shift_right, {bits, builder_.scalar(int64_t{60})});
  const Tape tape = finish({op(Op::exp, {op(Op::cast, {high}, {int(DType::float32)})})});
  ASSERT_EQ(tape.formulas.size(), 2);
  EXPECT_EQ(tape.formulas[1].widest_item(), 4);
  expect_right(tape);
}

TEST_F(Lowered, ABatchOfTinyProductsIsOneLoopAlongTheBatch) {
  const NodeId x = input({5000, 3, 1}), y = op(Op::matmul, {input({5000, 3, 3}), x});
  const NodeId length = op(Op::sqrt, {op(Op::sum, {op(Op::mul, {y, y})}, {1})});
  const Tape tape = finish({op(Op::div, {y, op(Op::reshape, {length}, {5000, 1, 1})})});
  ASSERT_EQ(tape.statements.size(), 1);
  EXPECT_EQ(tape.formulas[0].length, 5000);
  EXPECT_THAT(tape.overwrites, ElementsAre(0));
  expect_right(tape);
}

TEST_F(Lowered, ACollisionAlongALeadingAxisIsOneLoopInPlace) {
  const NodeId f = input({9, 30, 40}), density = op(Op::sum, {f}, {0});
  const NodeId flux = op(Op::matmul, {input({9, 9}), op(Op::reshape, {f}, {9, 1200})});
  const Tape tape = finish({op(Op::sub, {f, op(Op::div, {op(Op::reshape, {flux}, {9, 30, 40}), density})})});
  EXPECT_EQ(tape.statements.size(), 1);
  EXPECT_THAT(tape.overwrites, ElementsAre(0));
  expect_right(tape);
}

TEST_F(Lowered, AStencilWritesItsInteriorAndItsGreatestChangeWithNoTemporary) {
  const NodeId u = input({100, 100}), v = input({100, 100}), one = builder_.scalar(int64_t{1});
  const auto at = [&](NodeId x, int64_t row) { return op(Op::slice, {x}, {row, 1, 98, 1, 1, 98}); };
  const NodeId new_u = op(Op::dynamic_update_slice, {u, op(Op::add, {at(u, 0), at(u, 2)}), one, one});
  const NodeId new_v = op(Op::dynamic_update_slice, {v, op(Op::add, {at(v, 1), at(new_u, 0)}), one, one});
  const Tape tape = finish({new_u, new_v, op(Op::max, {op(Op::sub, {at(new_u, 0), at(new_v, 2)})}, {0, 1})});
  EXPECT_LT(tape.scratch_bytes, 20'000);
  EXPECT_THAT(tape.overwrites, ElementsAre(std::nullopt, 1, std::nullopt));
  expect_right(tape);
}

TEST_F(Lowered, RowsPassBetweenKernelsInStrips) {
  const NodeId scores = op(Op::matmul, {input({3000, 40}), input({40, 100})});
  const NodeId best = op(Op::slice, {op(Op::sort, {op(Op::neg, {scores})}, {1})}, {0, 1, 3000, 0, 1, 50});
  const Tape tape = finish({op(Op::sum, {best}, {0, 1}), op(Op::max, {scores}, {0}), op(Op::argmin, {scores}, {1})});
  EXPECT_LT(tape.scratch_bytes, 3000 * 100 * sizeof(double) / 4);
  expect_right(tape);
}

TEST_F(Lowered, AGradientReadsItsMatrixOnce) {
  const NodeId samples = input({9000, 20}), scores = op(Op::tanh, {op(Op::matmul, {samples, input({20, 1})})});
  const Tape tape = finish({op(Op::matmul, {op(Op::reshape, {scores}, {1, 9000}), samples})});
  EXPECT_EQ(std::ranges::count(tape.calls, Op::matmul, [](const KernelCall& call) { return call.signature.op; }), 0);
  expect_right(tape);
}

/// A step of Gram-Schmidt. The last strip has 1, 3 or many columns, or is like the others.
class WideMatrix : public Lowered, public ::testing::WithParamInterface<std::tuple<int64_t, DType>> {};

TEST_P(WideMatrix, IsReadOnceForAllItsProducts) {
  const auto [columns, dtype] = GetParam();
  constexpr int64_t kRows = 32;
  const NodeId basis = op(Op::slice, {input({kRows + 2, columns}, dtype)}, {1, 1, kRows, 0, 1, columns});
  const NodeId rest = op(Op::sub, {input({1, columns}, dtype), op(Op::matmul, {input({1, kRows}, dtype), basis})});
  const NodeId column = op(Op::reshape, {rest}, {columns, 1});
  const Tape tape = finish({rest, op(Op::matmul, {basis, column}), op(Op::partial_matmul, {basis, column}, {1})});
  ASSERT_FALSE(tape.inner.empty());
  EXPECT_EQ(
      std::ranges::count_if(tape.calls, [](const KernelCall& call) { return call.signature.result.elements() > 200; }),
      0);
  EXPECT_EQ(
      std::ranges::count(tape.inner[0].calls, Op::merge_sums, [](const KernelCall& call) { return call.signature.op; }),
      2);
  expect_right(tape);
}

INSTANTIATE_TEST_SUITE_P(Fusion, WideMatrix,
                         ::testing::Combine(::testing::Values(16'384, 16'385, 16'387, 17'000),
                                            ::testing::Values(DType::float32, DType::float64)));

TEST_F(Lowered, ATallyStoresNoTerms) {
  const NodeId x = input({100'000}), counts = input({100'000}, DType::int64);
  const NodeId places = op(Op::bit_and, {counts, builder_.scalar(int64_t{15})});
  const Tape tape = finish({op(Op::tally, {op(Op::mul, {x, x}), places}, {16, kLeafLength, 0})});
  EXPECT_LT(tape.scratch_bytes, 100'000 * sizeof(double) / 4);
  expect_right(tape);
}

TEST_F(Lowered, AChainKeepsFewArraysWaiting) {
  NodeId total = input({40'000});
  for (int i = 0; i < 60; ++i) total = op(Op::add, {total, op(Op::cumsum, {input({40'000})}, {0})});
  block_.disposable.assign(block_.inputs.size(), false);
  EXPECT_LT(finish({total}).scratch_bytes, 20 * 40'000 * 8);
}

TEST_F(Lowered, InStripsTheFirstOperationToFailCountsAndEarlierValuesAreRight) {
  constexpr int64_t kCount = 100'000;
  const NodeId first = input({kCount}, DType::int64), second = input({kCount}, DType::int64), table = input({4});
  const NodeId negated = op(Op::neg, {first}), taken = op(Op::take, {table, negated}, {0});
  const Tape tape = finish({negated, op(Op::scatter_add, {table, second, taken}, {1})});
  ASSERT_FALSE(tape.inner.empty());
  std::vector<int64_t> late(kCount, 1), early(kCount), four(4), out(kCount), sums(4);
  late[kCount / 2] = 7;
  late[kCount - 1] = early[0] = 9;
  const auto bytes = [](std::vector<int64_t>& words) { return reinterpret_cast<char*>(words.data()); };
  char* const buffers[] = {bytes(late), bytes(early), bytes(four), bytes(out), bytes(sums)};
  try {
    Program(tape).run(buffers, GuardedBuffer(testing::garbage(tape.scratch_bytes, 64)).data());
    FAIL();
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.node, taken);
    EXPECT_EQ(failure.cause, "index -7 is out of range for an axis of size 4");
  }
  EXPECT_TRUE(std::ranges::equal(out, late, {}, std::negate{}));
}

TEST_F(Lowered, StripsFollowALongAxisThroughTransposesAndProducts) {
  const NodeId points = input({20'100, 1, 12});
  const NodeId offsets = op(Op::sub, {points, input({10, 12})}), by_kind = op(Op::transpose, {offsets}, {1, 0, 2});
  const NodeId turned = op(Op::transpose, {op(Op::matmul, {by_kind, input({10, 12, 12})})}, {1, 0, 2});
  const NodeId weighted = op(Op::transpose, {op(Op::mul, {turned, offsets})}, {1, 2, 0});
  const Tape tape = finish({op(Op::matmul, {weighted, by_kind})});
  EXPECT_LT(tape.scratch_bytes, graph_[offsets].type.bytes() / 4);
  expect_right(tape);
}

TEST_F(Lowered, NoStripOfAProductHasASingleColumn) {
  const NodeId columns = op(Op::transpose, {op(Op::abs, {input({64 * 400 + 1, 128})})}, {1, 0});
  expect_right(finish({op(Op::transpose, {op(Op::matmul, {input({40, 128}), columns})}, {1, 0})}));
}

TEST_F(Lowered, ATransposedArrayThatLeavesTheBlockIsMadeWhole) {
  const NodeId x = op(Op::abs, {op(Op::sort, {input({20'100, 9})}, {1})}), turned = op(Op::transpose, {x}, {1, 0});
  expect_right(finish({op(Op::matmul, {turned, x}), op(Op::neg, {turned})}));
}

TEST_F(Lowered, AFailureNamesItsOperation) {
  const NodeId index = op(Op::add, {input({}, DType::int64), builder_.scalar(int64_t{5})});
  const NodeId taken = op(Op::take, {input({3}), index}, {0});
  const Tape tape = finish({op(Op::neg, {taken})});
  const GuardedBuffer zeros(Bytes(24, 0)), scratch(testing::garbage(tape.scratch_bytes, 64));
  char* const buffers[] = {zeros.data(), zeros.data(), zeros.data()};
  try {
    Program(tape).run(buffers, scratch.data());
    FAIL();
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.node, taken);
    EXPECT_EQ(failure.cause, "index 5 is out of range for an axis of size 3");
  }
}

}  // namespace
}  // namespace loomsplit::tape
