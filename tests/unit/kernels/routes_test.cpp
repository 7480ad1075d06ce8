#include <gtest/gtest.h>

#include <random>

#include "graph/bundles.h"
#include "kernels/kernel.h"

namespace loomsplit::kernels {
namespace {

using Numbers = std::vector<int64_t>;

struct Value {
  Type type;
  Bytes data;
};

Value apply(Op op, const std::vector<Value>& operands, const Attrs& attrs) {
  Signature signature{op, attrs};
  std::vector<const Type*> types;
  std::vector<ByteView> data;
  for (const Value& operand : operands) {
    signature.operands.push_back(*types.emplace_back(&operand.type));
    data.emplace_back(operand.data);
  }
  signature.result = infer_type(op, types, attrs);
  return {signature.result, evaluate(signature, data)};
}

Value integers(const Numbers& numbers) {
  return {{DType::int64, {std::ssize(numbers)}},
          Bytes(reinterpret_cast<const char*>(numbers.data()), 8 * numbers.size())};
}

Value as(DType dtype, const Value& value) { return apply(Op::cast, {value}, {static_cast<int64_t>(dtype)}); }

Numbers numbers_in(const Value& value, int64_t first, int64_t count) {
  Numbers numbers(count);
  as(DType::int64, value).data.copy(reinterpret_cast<char*>(numbers.data()), 8 * count, 8 * first);
  return numbers;
}

class Routes : public testing::TestWithParam<DType> {
 protected:
  RouteForm form_{.dtype = GetParam(), .owners = 3, .own = 1, .room = 6, .entries = 6, .most_rows = 20};
  const Value cuts_ = integers({0, 10, 30, 40});

  Value route_after(const Value& earlier, const Numbers& indices) {
    ++form_.earlier;
    return apply(Op::route_rows, {integers(indices), cuts_, earlier}, form_.attrs(form_.length()));
  }
};

TEST_P(Routes, ListEachRowOnceUntilTheyRunOutOfRoom) {
  const Value first = apply(Op::route_rows, {integers({35, 3, 12, -5, 3, 4}), cuts_}, form_.attrs(form_.length()));
  EXPECT_EQ(numbers_in(first, 0, 3), (Numbers{3, 4, 5}));
  EXPECT_EQ(numbers_in(first, 6, 10), (Numbers{22, 20, 2, 22, 20, 21, 0, 2, 2, 3}));
  const Value second = route_after(first, {4, 35, 36, 10, 3, 29});
  EXPECT_EQ(numbers_in(second, 6, 10), (Numbers{21, 22, 23, 0, 20, 19, 3, 3, 3, 4}));
  const Value third = route_after(second, {0, 1, 2, 36, 36, 11});
  EXPECT_EQ(numbers_in(third, 6, 10), (Numbers{20, 21, 22, 23, 23, 1, 0, 3, 3, 4}));
}

TEST_P(Routes, KeepEachOwnersTermsInOrder) {
  const Value route = apply(Op::route_terms, {integers({35, 3, 12, -5, 11, 4}), cuts_}, form_.attrs(form_.length()));
  EXPECT_EQ(numbers_in(route, 0, 16), (Numbers{3, 4, 2, 1, 5, 5, 1, 5, 2, 4, 0, 3, 0, 2, 4, 6}));
}

// As after a failure. The sanitizers see any stray access.
TEST_P(Routes, AndBundlesMayHoldAnything) {
  std::mt19937_64 random(1);
  const auto noise = [&](int64_t count) {
    Numbers numbers(count);
    for (int64_t& number : numbers) number = static_cast<int64_t>(random() % 8 == 0 ? random() : random() % 9 * 8);
    return integers(numbers);
  };
  const Value table = integers(Numbers(20, 7));
  const TermRound round{form_, 3, 1, false, Op::scatter_max, {1}};
  for (int trial = 0; trial < 2000; ++trial) {
    const Value route = as(form_.dtype, noise(form_.length()));
    apply(Op::pack_counts, {route}, form_.attrs(bundle_words(3, 48)));
    apply(Op::pack_calls, {noise(15), noise(1)}, CallForm{3, 1, 5, trial % 2 == 0}.attrs());
    apply(Op::pack_listed, {route, noise(15), noise(6)}, form_.attrs(bundle_words(3, 40)));
    apply(Op::pack_rows, {table, noise(15)}, {bundle_words(3, 40), static_cast<int64_t>(form_.dtype), 3, 0});
    apply(Op::unpack_rows, {noise(6), noise(15), route, noise(15)}, form_.attrs(0));
    const Value raised = apply(Op::apply_terms, {table, noise(15), noise(6), route, noise(15)}, round.attrs());
    ASSERT_GE(std::ranges::min(numbers_in(raised, 0, 20)), 7);
    TermRound apart = round;
    apart.terms = trial % 2 == 0 ? TermRound::Terms::apart : TermRound::Terms::end_to_end;
    const Value again = apply(Op::apply_terms, {table, noise(15), noise(6), route, noise(15), noise(9)}, apart.attrs());
    ASSERT_GE(std::ranges::min(numbers_in(again, 0, 20)), 7);
  }
}

INSTANTIATE_TEST_SUITE_P(EitherWidth, Routes, testing::Values(DType::int32, DType::int64));

}  // namespace
}  // namespace loomsplit::kernels
