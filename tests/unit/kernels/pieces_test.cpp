// However a reduction or a product is cut, its pieces give the bits of the whole.
#include <gtest/gtest.h>

#include "graph/box.h"
#include "graph/rounding_rest.h"
#include "graph/sum_order.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::kernels {
namespace {

using testing::Array;

class Pieces : public ::testing::Test {
 protected:
  /// On any instruction set.
  Array compute(Op op, const std::vector<Array>& arrays, const Attrs& attrs = {}) {
    return testing::run(random_.pick(supported_isas()), op, arrays, attrs);
  }

  /// Some have corner cases, some terms of all sizes, and some mostly zeros of both signs.
  Array floats(DType dtype, const Shape& shape) {
    Array x{{dtype, shape}, random_.array({dtype, shape})};
    if (random_.one_in(2)) return x;
    const int64_t spread = random_.pick({0, 20, 60, dtype == DType::float64 ? 500 : 60});
    const int64_t middle = random_.pick({0, 0, dtype == DType::float64 ? -1030 : -130});
    const int64_t rarity = random_.pick({1, 50, 3000});
    with_type(dtype, [&]<class T>() {
      for (T& value : std::span(reinterpret_cast<T*>(x.data.data()), x.type.elements())) {
        const double size = random_.one_in(rarity) ? random_.between(1, 1LL << 53) * 0x1p-53 : 0;
        value = std::ldexp(random_.one_in(2) ? size : -size, middle + random_.between(-spread, spread));
      }
    });
    return x;
  }

  Array slice(const Array& x, size_t axis, int64_t from, int64_t to) {
    Box box = Box::whole(x.type.shape);
    box.set(axis, from, to);
    Attrs attrs;
    for (size_t i = 0; i < box.rank(); ++i) attrs.insert(attrs.end(), {box.start[i], 1, box.size[i]});
    return compute(Op::slice, {x}, attrs);
  }

  /// A multiple of `step`, often near an end.
  int64_t cut_in(int64_t extent, int64_t step) {
    const int64_t last = (extent - 1) / step;
    return step * random_.pick({std::min<int64_t>(1, last), last, random_.between(0, last)});
  }

  /// Cuts along kept and summed axes alike.
  Array accumulate(const Array& x, const Shape& leaf, const Attrs& axes, const Attrs& attrs, int depth) {
    if (depth == 0 || x.type.elements() == 0) return compute(Op::partial_sum, {x}, attrs);
    const int64_t axis = random_.between(0, leaf.size() - 1), extent = x.type.shape[axis];
    const int64_t cut = cut_in(extent, leaf[axis]);
    const Array a = accumulate(slice(x, axis, 0, cut), leaf, axes, attrs, depth - 1);
    const Array b = accumulate(slice(x, axis, cut, extent), leaf, axes, attrs, depth - 1);
    if (std::ranges::count(axes, axis) == 0) return compute(Op::concatenate, {a, b}, {result_axis(axes, axis)});
    return random_.one_in(2) ? compute(Op::merge_sums, {a, b}) : compute(Op::merge_sums, {b, a});
  }

  static int64_t result_axis(const Attrs& axes, int64_t kept) {
    return kept - (std::ranges::lower_bound(axes, kept) - axes.begin());
  }

  std::pair<Array, Attrs> random_reduction() {
    for (;;) {
      Shape shape(random_.between(1, 4));
      Attrs axes;
      for (size_t axis = 0; axis < shape.size(); ++axis) {
        shape[axis] = random_.between(1, random_.pick({1, 4, 4, 40, 150, 1500, 9000}));
        if (!random_.one_in(3)) axes.push_back(axis);
      }
      const int64_t elements = Type{.shape = shape}.elements();
      if (!axes.empty() && elements > 1000 && elements < 40'000) return {floats(random_float(), shape), axes};
    }
  }

  DType random_float() { return random_.pick({DType::float64, DType::float32}); }

  testing::Random random_{1};
};

TEST_F(Pieces, OfASumGiveItsBits) {
  for (int trial = 0; trial < 500;) {
    const auto [x, axes] = random_reduction();
    const auto leaf = leaf_of_sum(x.type.shape, axes);
    if (!leaf) continue;
    const Array sums = accumulate(x, *leaf, axes, partial_sum_attrs(x.type.shape, axes), 3);
    ASSERT_TRUE(compute(Op::round_sum, {sums}, {static_cast<int64_t>(x.type.dtype)}) == compute(Op::sum, {x}, axes))
        << "trial " << trial << ", " << to_string(x.type);
    ++trial;
  }
}

TEST_F(Pieces, OfKeptAxesArePlainSums) {
  for (int trial = 0; trial < 300;) {
    const auto [x, axes] = random_reduction();
    const int64_t axis = random_.between(0, x.type.shape.size() - 1), extent = x.type.shape[axis];
    const int64_t least = axis > axes[0] ? 2 : 1;
    if (std::ranges::count(axes, axis) > 0 || extent < least) continue;
    const int64_t size = random_.pick({least, random_.between(least, extent)}), from = extent - size;
    ASSERT_TRUE(compute(Op::sum, {slice(x, axis, from, extent)}, axes) ==
                slice(compute(Op::sum, {x}, axes), result_axis(axes, axis), from, extent))
        << "trial " << trial << ", " << to_string(x.type);
    ++trial;
  }
}

TEST_F(Pieces, OfAnExtremeCanBeStacked) {
  for (int trial = 0; trial < 300; ++trial) {
    const auto [x, axes] = random_reduction();
    const Op op = random_.pick({Op::max, Op::min});
    const int64_t axis = random_.pick(axes), extent = x.type.shape[axis], cut = cut_in(extent, 1);
    if (cut == 0) continue;
    std::vector<Array> parts = {compute(op, {slice(x, axis, cut, extent)}, axes),
                                compute(op, {slice(x, axis, 0, cut)}, axes)};
    for (Array& part : parts) part.type.shape.insert(part.type.shape.begin(), 1);
    ASSERT_TRUE(compute(op, {compute(Op::concatenate, parts, {0})}, {0}) == compute(op, {x}, axes)) << trial;
  }
}

TEST_F(Pieces, OfAProductGiveItsBits) {
  for (int trial = 0; trial < 60; ++trial) {
    const DType dtype = random_float();
    const int64_t m = random_.between(1, random_.pick({3, 3, 20, 80})), k = random_.between(2049, 3500);
    const int64_t n = random_.between(1, random_.pick({1, 3, 20, 150}));
    const Array a = floats(dtype, {random_.between(1, 2), m, k}), b = floats(dtype, {k, n});
    const Array whole = compute(Op::matmul, {a, b});
    const int64_t row = cut_in(m, 1), column = cut_in(n, 1);
    const Array rows = slice(a, 1, row, m), columns = slice(b, 1, column, n);
    const Array expected = slice(slice(whole, 1, row, m), 2, column, n);
    const int64_t leaf = leaf_of_product(a.type.shape, b.type.shape).value_or(k);
    std::vector<Array> parts;
    for (int64_t end = k, first = 0; end > 0; end = first) {
      first = cut_in(end, leaf) % end;
      parts.push_back(compute(Op::partial_matmul, {slice(rows, 2, first, end), slice(columns, 0, first, end)},
                              partial_matmul_attrs(a.type.shape, b.type.shape)));
    }
    ASSERT_TRUE(compute(Op::round_sum, {compute(Op::merge_sums, parts)}, {static_cast<int64_t>(dtype)}) == expected)
        << "trial " << trial;
    ASSERT_TRUE((n > 1 && n - column == 1) || compute(Op::matmul, {rows, columns}) == expected) << "trial " << trial;
  }
}

template <class T>
Array leaves_far_apart(testing::Random& random, DType dtype, int64_t leaves, int64_t columns) {
  using Limits = std::numeric_limits<T>;
  const int64_t spread = random.pick({3, 19, 24, 31, 54, 120});
  const int64_t top = random.pick({0, 17, Limits::max_exponent - 3, Limits::min_exponent + 10});
  std::vector<T> values(leaves * kLeafLength * columns);
  for (int64_t at = 0; at < leaves * columns; ++at) {
    values[at / columns * kLeafLength * columns + at % columns] =
        std::ldexp(random.between(-3, 3) * (1 + random.between(0, 1) * Limits::epsilon()),
                   top - random.pick<int64_t>({0, spread, random.between(0, spread)}));
  }
  return {{dtype, {leaves * kLeafLength, columns}},
          {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)}};
}

TEST_F(Pieces, RoundAsAWholeProductDoesHoweverItsLeavesDiffer) {
  for (int trial = 0; trial < 80; ++trial) {
    const DType dtype = random_float();
    const Attrs to_dtype{static_cast<int64_t>(dtype)};
    const Array b =
        (dtype == DType::float32 ? leaves_far_apart<float> : leaves_far_apart<double>)(random_, dtype, 5, 61);
    const Array a = compute(Op::cast, {{{DType::boolean, {1, 5 * kLeafLength}}, Bytes(5 * kLeafLength, 1)}}, to_dtype);
    const Array want = compute(Op::round_sum, {compute(Op::partial_matmul, {a, b}, {0})}, to_dtype);
    for (const Isa isa : supported_isas()) ASSERT_TRUE(testing::run(isa, Op::matmul, {a, b}) == want) << trial;
  }
}

TEST_F(Pieces, TellWhatRoundingLeavesOut) {
  const auto rest_of = [&](std::initializer_list<double> leaves) {
    const Array terms{{DType::float64, {std::ssize(leaves)}},
                      {reinterpret_cast<const char*>(leaves.begin()), 8 * leaves.size()}};
    const Array sums = compute(Op::partial_sum, {terms}, SumLeaves{.axes = {0}}.attrs());
    double rest = 1;
    std::ranges::copy(compute(Op::round_sum, {sums}, rounding_rest_attrs()).data, reinterpret_cast<char*>(&rest));
    return rest;
  };
  for (const int exponent : {-900, -31, 0, 7, 29, 1000}) {
    const double unit = std::ldexp(1, exponent);
    EXPECT_EQ(rest_of({unit, 0x1.8p-60 * unit}), 0x1.8p-60 * unit);
    EXPECT_EQ(rest_of({-3 * unit, 0x1p-70 * unit, unit}), 0x1p-70 * unit);
    EXPECT_EQ(rest_of({unit, 0x1.8p-53 * unit}), -0x1p-54 * unit);
    EXPECT_EQ(rest_of({unit, -unit}), 0);
  }
  EXPECT_EQ(rest_of({0x1p1023, 0x1p1023}), 0);
  EXPECT_EQ(rest_of({NAN, 1}), 0);
}

TEST(Leaves, LetGridsBeCutBetweenAnyRows) {
  EXPECT_EQ(leaf_of_sum({2048, 50}, {0}), std::nullopt);
  EXPECT_EQ(leaf_of_sum({100, 100, 100}, {0, 1, 2}), Shape({1, 1, 100}));
  EXPECT_EQ(leaf_of_sum({4096, 4096}, {0, 1}), Shape({1, 512}));
  EXPECT_EQ(leaf_of_sum({50, 50, 50, 3}, {0, 1, 2, 3}), Shape({1, 1, 50, 3}));
  EXPECT_EQ(leaf_of_sum({100'000, 3}, {0, 1}), Shape({64, 3}));
  EXPECT_EQ(leaf_of_sum({100'000, 3}, {0}), Shape({32, 1}));
}

}  // namespace
}  // namespace loomsplit::kernels
