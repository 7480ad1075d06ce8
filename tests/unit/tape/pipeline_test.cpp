#include <gmock/gmock.h>

#include <numeric>

#include "base/codec.h"
#include "graph/attributes.h"
#include "graph/box.h"
#include "graph/builder.h"
#include "sim/seeded_team.h"
#include "tape/listing.h"
#include "tape/pipeline_program.h"
#include "unit/tape/random_block.h"
#include "unit/tape/unfused.h"

namespace loomsplit::tape {
namespace {

class Stencils {
 public:
  NodeId input(const Type& type, bool is_disposable = true) {
    block.disposable.push_back(is_disposable);
    return block.inputs.emplace_back(builder_.input(fmt::format("x{}", block.inputs.size()), type));
  }
  NodeId op(Op op, Operands operands, Attrs attrs = {}) {
    return block.ops.emplace_back(builder_.op(op, std::move(operands), std::move(attrs)));
  }
  NodeId index(int64_t value) { return builder_.scalar(value); }
  Type type(NodeId x) const { return builder_.type_of(x); }

  NodeId part(NodeId x, size_t axis, int64_t first, int64_t count) {
    Box box = Box::whole(type(x).shape);
    box.start[axis] = first, box.size[axis] = count;
    return op(Op::slice, {x}, slice_attrs(box));
  }
  NodeId padded(NodeId x, size_t axis, int64_t before, int64_t after) {
    Attrs widths(2 * type(x).shape.size());
    widths[2 * axis] = before, widths[2 * axis + 1] = after;
    return op(Op::pad, {x, input({type(x).dtype, {}})}, widths);
  }
  NodeId shifted(NodeId x, size_t axis, int64_t by) {
    return part(padded(x, axis, std::abs(by), std::abs(by)), axis, std::abs(by) + by, type(x).shape[axis]);
  }
  NodeId around(NodeId x) {
    NodeId sum = x;
    for (size_t axis = 0; axis < type(x).shape.size(); ++axis)
      sum = op(Op::add, {op(Op::add, {sum, shifted(x, axis, -1)}), shifted(x, axis, 1)});
    return sum;
  }
  NodeId reduced(Op reduction, NodeId x, size_t first_axis = 0) {
    Attrs axes(type(x).shape.size() - first_axis);
    std::iota(axes.begin(), axes.end(), first_axis);
    return op(reduction, {x}, axes);
  }

  Graph finish() {
    builder_.output("last", block.ops.back());
    return builder_.finish();
  }

  Block block;

 private:
  GraphBuilder builder_;
};

/// Chains of stencils with every kind of border, and sums and edges of their results.
class RandomStencils : public Stencils {
 public:
  explicit RandomStencils(testing::Random& random) : random_(random) {
    const int64_t rank = random.pick({1, 2, 2, 2, 3, 3});
    grid_.dtype = random.pick({DType::float64, DType::float64, DType::float32});
    if (rank == 3) grid_.shape.push_back(random.between(3, 14));
    if (rank > 1) grid_.shape.push_back(random.between(3, rank == 3 ? 14 : 40));
    grid_.shape.push_back(random.one_in(4) ? random.pick({128, 1024, 1536})
                                           : random.between(36, rank == 3 ? 300 : 2300));
    for (int64_t count = random.between(1, 3); count > 0; --count) grids_.push_back(input(grid_, !random.one_in(4)));
    for (int64_t count = random.between(2, 9); count > 0; --count) {
      grids_.push_back(next_grid());
      if (random.one_in(4) || count == 1) block.outputs.push_back(grids_.back());
      if (random.one_in(3)) block.outputs.push_back(random.one_in(3) ? edge() : total());
    }
  }

 private:
  NodeId recent() { return grids_.end()[-random_.between(1, random_.one_in(3) ? std::ssize(grids_) : 1)]; }
  size_t any_axis() { return random_.between(0, std::ssize(grid_.shape) - 1); }
  NodeId combined(NodeId x, NodeId y) { return op(random_.pick({Op::add, Op::sub, Op::mul, Op::maximum}), {x, y}); }
  NodeId joined(Operands parts, size_t axis) {
    return op(Op::concatenate, std::move(parts), {static_cast<int64_t>(axis)});
  }

  NodeId neighbours(NodeId x) {
    const size_t axis = any_axis();
    const int64_t extent = grid_.shape[axis], by = random_.between(1, 2);
    const int64_t seam = random_.one_in(2) ? by : extent - by;
    switch (random_.between(0, 3)) {
      case 0:
        return joined({part(x, axis, seam, extent - seam), part(x, axis, 0, seam)}, axis);
      case 1: {
        const NodeId rest = part(x, axis, by, extent - by);
        return joined({rest, op(Op::neg, {part(recent(), axis, extent - by, by)})}, axis);
      }
      default:
        return shifted(x, axis, random_.one_in(2) ? by : -by);
    }
  }

  /// Smaller by two along some axes.
  NodeId interior(Box& box) {
    Box other = box = Box::whole(grid_.shape);
    for (int count = 0; count < 2; ++count) {
      const size_t axis = any_axis();
      box.start[axis] = 1, other.start[axis] = random_.between(0, 2);
      box.size[axis] = other.size[axis] = grid_.shape[axis] - 2;
    }
    return combined(op(Op::slice, {recent()}, slice_attrs(box)), op(Op::slice, {recent()}, slice_attrs(other)));
  }

  NodeId next_grid() {
    Box box;
    switch (random_.between(0, 11)) {
      case 0:
        return combined(recent(), totals_.empty() ? input({grid_.dtype, {}}) : totals_.back());
      case 1: {
        Type line = grid_;
        line.shape[any_axis()] = 1;
        return combined(recent(), input(line));
      }
      case 2: {
        NodeId x = interior(box);
        for (size_t axis = 0; axis < box.start.size(); ++axis) x = box.start[axis] > 0 ? padded(x, axis, 1, 1) : x;
        return x;
      }
      case 3:
      case 4: {
        const NodeId x = interior(box);
        Operands operands{recent(), x};
        for (const int64_t start : box.start) operands.push_back(index(start));
        return op(Op::dynamic_update_slice, operands);
      }
      case 5:
        return around(recent());
      case 6:
        return op(Op::tanh, {combined(recent(), grids_.front())});
      default:
        return combined(combined(neighbours(recent()), neighbours(recent())), recent());
    }
  }

  NodeId edge() {
    const size_t axis = random_.one_in(3) ? any_axis() : 0;
    const int64_t count = random_.between(1, 2);
    return op(Op::abs, {part(recent(), axis, random_.one_in(2) ? 0 : grid_.shape[axis] - count, count)});
  }

  NodeId total() {
    Box box;
    const NodeId terms = random_.one_in(4)   ? recent()
                         : random_.one_in(4) ? interior(box)
                                             : combined(recent(), recent());
    if (random_.one_in(3)) return reduced(Op::sum, terms, grid_.shape.size() - 1);
    return totals_.emplace_back(reduced(random_.one_in(4) ? Op::max : Op::sum, terms));
  }

  testing::Random& random_;
  Type grid_;
  std::vector<NodeId> grids_, totals_;
};

Thresholds any_thresholds(testing::Random& random) {
  return {.members = random.pick({1, 2, 5, 40}), .far_bytes = 1, .ring_bytes = random.pick({1, 2000, 20'000, 1 << 20})};
}

void expect_values_on_any_engine(const Graph& graph, const Block& block, const Tape& tape, int seed) {
  testing::Random random(seed);
  const std::vector<Bytes> values = run_unfused(graph, block, random);
  for (const kernels::Isa isa : kernels::supported_isas())
    expect_values(graph, block, tape, {.isa = isa, .cache_bytes = random.pick<int64_t>({0, INT64_MAX})}, values,
                  random);
  const Engine in_a_team{.team = std::make_shared<sim::SeededTeam>(random.pick({2, 3, 4, 7, 16}), seed),
                         .least_shared_work = random.pick({1, 1000}),
                         .tile_bytes = random.pick<int64_t>({8, 100, kTileBytes})};
  expect_values(graph, block, tape, in_a_team, values, random);
}

int seeds(int usually) {
  const char* wanted = std::getenv("LOOMSPLIT_TEST_BLOCKS");
  return wanted != nullptr ? std::stoi(wanted) : usually;
}

TEST(Pipelines, RandomStencilsKeepTheKernelsBits) {
  std::array<int, 3> cut{}, wrapped{};
  for (int seed = 0; seed < seeds(150) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    testing::Random random(seed);
    RandomStencils stencils(random);
    const Graph graph = stencils.finish();
    const std::optional<Tape> tape = lower_in_pipelines(Listing(graph, stencils.block), any_thresholds(random));
    if (!tape) continue;
    expect_values_on_any_engine(graph, stencils.block, codec::decode<Tape>(codec::encode(*tape)), seed);
    for (size_t axis = 0; const Pipeline::Axis& along : tape->pipelines[0].axes)
      cut[axis] += along.tiles > 1 ? 1 : 0, wrapped[axis++] += along.wraps ? 1 : 0;
  }
  EXPECT_THAT(cut, ::testing::Each(::testing::Gt(15)));
  EXPECT_THAT(wrapped, ::testing::Each(::testing::Gt(3)));
}

TEST(Pipelines, RandomBlocksKeepTheKernelsBits) {
  int piped = 0;
  for (int seed = 0; seed < seeds(600) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    testing::Random random(seed);
    const auto [graph, block] = testing::RandomBlock(random).finish();
    const std::optional<Tape> tape = lower_in_pipelines(Listing(graph, block), any_thresholds(random));
    if (tape) ++piped, expect_values_on_any_engine(graph, block, *tape, seed);
  }
  EXPECT_GT(piped, 40);
}

TEST(Pipelines, APlacementsLoopStoresItsOtherResults) {
  const Type grid{DType::float64, {20, 64}};
  Stencils s;
  const NodeId x = s.around(s.input(grid));
  const NodeId sum = s.op(Op::add, {s.part(x, 0, 0, 19), s.part(x, 0, 1, 19)});
  const NodeId placed = s.op(Op::dynamic_update_slice, {x, s.op(Op::neg, {sum}), s.index(0), s.index(0)});
  s.block.outputs = {placed, s.op(Op::transpose, {sum}, {1, 0})};
  const Graph graph = s.finish();
  const Tape tape = lower_in_pipelines(Listing(graph, s.block), {.far_bytes = 1}).value();
  expect_values_on_any_engine(graph, s.block, tape, 1);
}

/// The one pass of conjugate gradient.
void add_two_products(Stencils& s, const Type& grid, Op reduction = Op::sum) {
  const NodeId x = s.input(grid), r = s.input(grid), p = s.input(grid), step = s.input({grid.dtype, {}});
  const auto moved = [&](NodeId from, NodeId along) { return s.op(Op::add, {from, s.op(Op::mul, {step, along})}); };
  const NodeId new_r = moved(r, s.around(p)), new_x = moved(x, p), new_p = moved(new_r, p), q = s.around(new_p);
  s.block.outputs = {new_x, new_r, new_p};
  for (const auto& [a, b] : {std::pair(new_r, new_r), {new_p, q}, {new_r, q}, {q, q}})
    s.block.outputs.push_back(s.reduced(reduction, s.op(Op::mul, {a, b})));
}

TEST(Pipelines, TwoProductsAndTheirSumsAreOnePassThatStoresOnlyResults) {
  const Type grid{DType::float64, {2048, 16384}};
  Stencils s;
  add_two_products(s, grid);
  const Tape tape = lower(s.finish(), s.block, {.members = 32, .far_bytes = 16 << 20});

  ASSERT_EQ(tape.pipelines.size(), 1);
  EXPECT_LT(tape.scratch_bytes, grid.bytes() / 50);
  EXPECT_GE(tape.pipelines[0].tiles(), 64);
  // Others read the rims of the old r and p.
  EXPECT_THAT(std::span(tape.overwrites).first(3), ::testing::ElementsAre(0, std::nullopt, std::nullopt));
}

/// Of the rows that the first tile's jobs do, the share that is done by woven ones.
double woven_share(const Pipeline& pipeline, kernels::Isa isa) {
  int64_t number = 0;
  std::vector<char> memory(std::ranges::max(pipeline.arrays, {}, &Pipeline::Array::bytes).bytes +
                           PipelineProgram::workspace_bytes(pipeline));
  std::vector<char*> arguments(pipeline.arrays.size(), memory.data());
  arguments[0] = reinterpret_cast<char*>(&number);
  size_t of_a_step = 0;
  for (const Pipeline::Step& step : pipeline.steps) of_a_step = std::max(of_a_step, step.arguments.size());
  double woven = 0, all = 0;
  for (const auto& job : PipelineProgram(pipeline, isa, true, 0).prepare(arguments.data(), memory.data()).jobs) {
    const auto work = static_cast<double>((job.end - job.begin) * job.rows * job.pointers);
    all += work;
    woven += job.pointers > of_a_step ? work : 0;
  }
  return woven / all;
}

TEST(Weaves, TwoProductsAndTheirSumsAreOneLoopWithTheKernelsBits) {
  for (int seed = 0; const Shape& shape : {Shape{40, 2100}, {24, 30, 77}}) {
    for (const auto& [dtype, reduction] :
         {std::pair(DType::float64, Op::sum), {DType::float32, Op::sum}, {DType::float64, Op::max}}) {
      SCOPED_TRACE(++seed);
      Stencils s;
      add_two_products(s, {dtype, shape}, reduction);
      const Graph graph = s.finish();
      for (const int64_t ring_bytes : {20'000, 1 << 24}) {
        const Tape tape =
            lower_in_pipelines(Listing(graph, s.block), {.far_bytes = 1, .ring_bytes = ring_bytes}).value();
        expect_values_on_any_engine(graph, s.block, tape, seed);
        for (const kernels::Isa isa : kernels::supported_isas()) {
          if (isa != kernels::Isa::avx512 || shape.size() > 2 || tape.pipelines[0].tiles() > 1) continue;
          EXPECT_GT(woven_share(tape.pipelines[0], isa), 0.5);
        }
      }
    }
  }
}

TEST(Weaves, HoldMoreTotalsThanTheRegistersDo) {
  Stencils s;
  NodeId x = s.around(s.input({DType::float64, {40, 1100}}));
  for (int power = 0; power < 7; ++power) s.block.outputs.push_back(s.reduced(Op::sum, x = s.op(Op::mul, {x, x})));
  const Graph graph = s.finish();
  const Tape tape = lower_in_pipelines(Listing(graph, s.block), {.far_bytes = 1}).value();
  EXPECT_EQ(Weaver(tape.pipelines[0]).groups().at(0).strands.size(), 7);
  expect_values_on_any_engine(graph, s.block, tape, 1);
}

TEST(Weaves, EndWhereAStepNeedsItsNeighboursLatestResults) {
  for (const bool has_corners : {false, true}) {
    Stencils s;
    const NodeId x = s.around(s.input({DType::float64, {40, 600}})), below = s.shifted(x, 0, 1);
    s.block.outputs = {s.op(Op::add, {s.shifted(x, 0, -1), has_corners ? s.shifted(below, 1, 1) : below})};
    const Graph graph = s.finish();
    const Tape tape = lower_in_pipelines(Listing(graph, s.block), {.far_bytes = 1, .ring_bytes = 20'000}).value();
    EXPECT_EQ(Weaver(tape.pipelines[0]).groups().size(), has_corners ? 0 : 1);
    expect_values_on_any_engine(graph, s.block, tape, 1);
  }
}

TEST(Pipelines, RimsAreNotRepeatedWhereArithmeticTakesTheTime) {
  for (const Op op : {Op::neg, Op::erf}) {
    Stencils s;
    NodeId x = s.input({DType::float64, {320, 320, 320}});
    for (int sweep = 0; sweep < 3; ++sweep) x = s.op(op, {s.around(x)});
    s.block.outputs = {x};
    EXPECT_EQ(lower(s.finish(), s.block, {.members = 32, .far_bytes = 16 << 20}).pipelines.size(),
              op == Op::neg ? 1 : 0);
  }
}

TEST(Pipelines, AVeryLongChainIsSeveralPipelines) {
  Stencils s;
  NodeId x = s.input({DType::float64, {4096, 4096}});
  for (int sweep = 0; sweep < 150; ++sweep) x = s.around(x);
  s.block.outputs = {x};
  const Tape tape = lower(s.finish(), s.block, {.members = 4, .far_bytes = 16 << 20});
  EXPECT_GT(tape.pipelines.size(), 5);
  EXPECT_LT(tape.statements.size(), 20);
}

TEST(Pipelines, LoopsThatWouldSaveNothingStayAsTheyAre) {
  const Type grid{DType::float64, {2048, 16384}};
  Stencils s;
  const NodeId r = s.op(Op::add, {s.input(grid), s.input(grid)});
  s.block.outputs = {r, s.op(Op::mul, {s.input(grid), s.around(r)})};
  const Tape tape = lower(s.finish(), s.block, {.members = 32, .far_bytes = 16 << 20});
  EXPECT_TRUE(tape.pipelines.empty());
}

}  // namespace
}  // namespace loomsplit::tape
