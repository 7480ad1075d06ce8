#include <gtest/gtest.h>

#include "graph/block_factors.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::kernels {
namespace {

template <class T>
Bytes bytes_of(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

Bytes run(Op op, const std::vector<Type>& types, const std::vector<Bytes>& operands, const Attrs& attrs = {}) {
  std::vector<const Type*> pointers;
  for (const Type& type : types) pointers.push_back(&type);
  return testing::run_kernel({op, attrs, types, infer_type(op, pointers, attrs)}, operands, best_isa());
}

/// A checkpoint may hold these arrays, so their layout is a stored format.
TEST(BlockSweeps, ListEachTriangleInTheOrderOfASolve) {
  const Bytes starts = bytes_of<int32_t>({0, 3, 5, 8}), columns = bytes_of<int32_t>({1, 0, 2, 7, 0, 1, 0, 1});
  const Bytes pattern = run(Op::block_pattern, {{DType::int32, {1, 4}}, {DType::int32, {1, 8}}}, {starts, columns});
  const Bytes bounds = bytes_of<int32_t>({0, 0, 1, 3, 3, 3, 5}), lines = bytes_of<int32_t>({0, 0, 1, 2, 1, 0, 0, 0});
  const Bytes places = bytes_of<int32_t>({4, -1, 3, -1, 0, 2, 1, 2});
  EXPECT_EQ(pattern, bounds + lines + places + /* turns */ bytes_of<uint8_t>({0, 1, 2, 0, 1, 2, 0, 0}));
  const std::vector<Type> types{{DType::int32, {1, 25}}, {DType::float64, {1, 8}}, {DType::float64, {1, 3}}};
  const Bytes data = bytes_of<double>({2, 9, 4, 9, 1, 3, 2, 5}), diagonal = bytes_of<double>({2, 3, 8});
  EXPECT_EQ(run(Op::block_factors, types, {pattern, data, diagonal}, {1}),
            bytes_of<double>({0.5, 0.5, 0.25, /* entries */ 0.5, 1, 3, 4, 2, 0, 0, 0}));
}

TEST(BlockSweeps, StayWithinTheirArraysWhateverThoseHold) {
  testing::Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const BlockSize size{random.between(1, 30), random.between(0, 40)};
    const Type starts{DType::int32, {2, size.rows + 1}}, columns{DType::int32, {2, size.room}};
    const Type words{DType::int32, {2, size.pattern_words()}}, data{DType::float64, {2, size.room}};
    const Type rows{DType::float64, {2, size.rows}}, factors{DType::float64, {2, size.factor_elements()}};
    Bytes pattern = run(Op::block_pattern, {starts, columns}, {random.array(starts), random.array(columns)});
    const bool is_damaged = random.one_in(2);
    if (is_damaged) pattern[random.between(0, std::ssize(pattern) - 1)] = static_cast<char>(random.between(0, 255));
    const Bytes ones = bytes_of(std::vector<double>(rows.elements(), 1)), zeros(data.bytes(), '\0');
    const Bytes identity = run(Op::block_factors, {words, data, rows}, {pattern, zeros, ones}, {1});
    const Bytes x = run(Op::block_solve, {words, factors, rows}, {pattern, identity, ones});
    ASSERT_TRUE(is_damaged || x == ones);
    run(Op::block_solve, {words, factors, rows}, {random.array(words), random.array(factors), ones});
  }
}

}  // namespace
}  // namespace loomsplit::kernels
