#include "partition/common/trips.h"

#include <gmock/gmock.h>

#include <functional>

#include "graph/builder.h"
#include "graph/prune.h"

namespace loomsplit::partition {
namespace {

/// A loop that carries a counter, a flag and an array.
class Counting : public GraphBuilder {
 public:
  using Part = std::function<NodeId(Counting&)>;

  Counting(const Part& start, const Part& test, const Part& advance, const Part& next_flag = {}) {
    unknown = input("n", {DType::int64, {}});
    const Values state = begin_loop({start(*this), scalar(false), input("x", {DType::float64, {64}})});
    std::tie(k, flag, x) = std::tuple(state[0], state[1], state[2]);
    begin_body(test(*this));
    output("x", end_loop({advance(*this), next_flag ? next_flag(*this) : flag, op(Op::sin, {x})})[2]);
    graph_ = prune(finish());
  }

  NodeId with(Op how, NodeId value, int64_t number) { return op(how, {value, scalar(number)}); }
  NodeId converged() { return op(Op::less, {op(Op::sum, {x}, {0}), scalar(0.5)}); }

  double expected() const { return expected_trips(graph_, graph_.loops[0]); }
  std::optional<int64_t> exact() const { return exact_trips(graph_, graph_.loops[0], 8); }

  NodeId k = 0, flag = 0, x = 0, unknown = 0;

 private:
  Graph graph_;
};

template <class T>
Counting::Part from(T start) {
  return [=](Counting& b) { return b.scalar(start); };
}
template <class T>
Counting::Part k_and(Op op, T number) {
  return [=](Counting& b) { return b.op(op, {b.k, b.scalar(number)}); };
}

const Counting::Part kZero = from(int64_t{0}), kIncrement = k_and(Op::add, int64_t{1});

TEST(Trips, DoNotDependOnTheCountersSpelling) {
  for (const int64_t n : {5, 1'000'000}) {
    const auto reversed = [](Counting& b) { return b.op(Op::add, {b.scalar(int64_t{1}), b.k}); };
    const auto negated = [&](Counting& b) { return b.op(Op::bit_not, {b.with(Op::greater_equal, b.k, n)}); };
    const auto shifted = [&](Counting& b) { return b.with(Op::less_equal, b.with(Op::add, b.k, 1), n); };
    const std::vector<std::array<Counting::Part, 3>> spellings = {
        {kZero, k_and(Op::less, n), kIncrement},
        {kZero, k_and(Op::less_equal, n - 1), reversed},
        {kZero, k_and(Op::not_equal, n), kIncrement},
        {kZero, negated, kIncrement},
        {kZero, shifted, kIncrement},
        {kZero, k_and(Op::less, 3 * n - 2), k_and(Op::add, int64_t{3})},
        {from(n), k_and(Op::greater, int64_t{0}), k_and(Op::sub, int64_t{1})},
        {from(0.0), k_and(Op::less, static_cast<double>(n) / 4), k_and(Op::add, 0.25)},
    };
    for (const auto& [start, test, advance] : spellings) {
      const Counting loop(start, test, advance);
      EXPECT_EQ(loop.expected(), n);
      EXPECT_EQ(loop.exact(), n <= 8 ? std::optional(n) : std::nullopt);
    }
  }
}

TEST(Trips, OfAnUnevenCounterAreFoundByRunningIt) {
  const Counting halving(from(int64_t{100}), k_and(Op::greater, int64_t{1}), k_and(Op::floor_div, int64_t{2}));
  EXPECT_EQ(halving.expected(), 6);
  EXPECT_EQ(halving.exact(), 6);
}

TEST(Trips, AreExactOnlyAsTheKernelsCount) {
  const Counting wrapping(from(int32_t{INT32_MAX - 3}), k_and(Op::less_equal, int32_t{INT32_MAX}), k_and(Op::add, 1));
  EXPECT_EQ(wrapping.exact(), std::nullopt);
}

TEST(Trips, AreBoundedByALimitBesideATestOfTheData) {
  const auto done = [](Counting& b) { return b.op(Op::bit_or, {b.converged(), b.with(Op::greater_equal, b.k, 7)}); };
  const Counting tested(
      kZero, [&](Counting& b) { return b.op(Op::bit_not, {done(b)}); }, kIncrement);
  EXPECT_EQ(tested.expected(), 7);
  EXPECT_EQ(tested.exact(), std::nullopt);
  const Counting flagged(
      kZero, [](Counting& b) { return b.op(Op::bit_not, {b.flag}); }, kIncrement, done);
  EXPECT_EQ(flagged.expected(), 8);
}

TEST(Trips, CountFromAnUnknownStart) {
  const auto test = [](Counting& b) { return b.op(Op::less, {b.k, b.with(Op::add, b.unknown, 4)}); };
  EXPECT_EQ(Counting([](Counting& b) { return b.unknown; }, test, kIncrement).expected(), 4);
}

TEST(Repeats, MultiplyThroughANest) {
  GraphBuilder b;
  const auto count = [&](int64_t trips, NodeId x, const std::function<NodeId(NodeId)>& body) {
    const auto state = b.begin_loop({x, b.scalar(int64_t{0})});
    b.begin_body(b.op(Op::less, {state[1], b.scalar(trips)}));
    return b.end_loop({body(state[0]), b.op(Op::add, {state[1], b.scalar(int64_t{1})})})[0];
  };
  const auto sine = [&](NodeId x) { return b.op(Op::sin, {x}); };
  const NodeId nest = count(2, b.input("x", {DType::float64, {}}), [&](NodeId x) { return count(3, x, sine); });
  b.output("x", count(9000, nest, sine));
  const Graph graph = prune(b.finish());
  const Repeats repeats(graph);
  std::vector<double> times;
  for (const Loop& loop : graph.loops) times.push_back(repeats.of(loop.body));
  EXPECT_THAT(times, ::testing::UnorderedElementsAre(2, 6, 9000));
}

}  // namespace
}  // namespace loomsplit::partition
