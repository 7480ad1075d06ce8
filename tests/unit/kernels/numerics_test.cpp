// Factorisations, transforms, searches and rows of slots: their memory, and their bits on every processor and team.
#include <gtest/gtest.h>

#include "graph/builder.h"
#include "graph/file.h"
#include "graph/limits.h"
#include "graph/map_form.h"
#include "kernels/share.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::testing {
namespace {

class Numerics : public ::testing::TestWithParam<int> {
 protected:
  void expect_one_result(Op op, const std::vector<Type>& types, const Attrs& attrs = {}) {
    SCOPED_TRACE(fmt::format("{} of {}", name_of(op), to_string(types.back())));
    std::vector<Array> operands;
    for (const Type& type : types) operands.push_back({type, random_.array(type)});
    if (op == Op::cholesky) {
      const Array turned = run(kernels::best_isa(), Op::transpose, operands, {0, 2, 1});
      operands = {run(kernels::best_isa(), Op::matmul, {operands[0], turned})};
    }
    const Array want = run(kernels::Isa::baseline, op, operands, attrs);
    for (const kernels::Isa isa : kernels::supported_isas()) EXPECT_TRUE(run(isa, op, operands, attrs) == want);

    kernels::Share share{.whole = {op, attrs, types, want.type}, .members = random_.pick({2U, 3U, 13U})};
    if (!can_share_rows(share.whole) || want.data.empty()) return;
    const GuardedBuffer result(garbage(want.type.bytes())), workspace(garbage(workspace_bytes(share.whole), 64));
    const std::array<const void*, 2> pointers{operands[0].data.data(), operands.back().data.data()};
    for (; share.member < share.members; ++share.member)
      make_kernel(share, kernels::best_isa())->run(result.data(), pointers.data(), workspace.data());
    EXPECT_TRUE(canonical(want.type.dtype, result.bytes()) == want.data) << "in a team";
  }

  int64_t size() { return random_.between(1, random_.pick({4, 30, 90})); }
  Type floats(const Shape& shape) const { return {GetParam() % 2 == 0 ? DType::float64 : DType::float32, shape}; }

  Random random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(Numerics, Factorisations) {
  const int64_t batch = random_.between(1, 2), n = size(), rows = size();
  for (const Op op : {Op::lu, Op::eigh, Op::svd}) expect_one_result(op, {floats({batch, n, n})});
  expect_one_result(Op::cholesky, {floats({batch, n, 2 * n})});
  expect_one_result(Op::lu_panel, {floats({batch, n + rows, n - 1})});
  expect_one_result(Op::qr, {floats({batch, rows, n - 1})}, {random_.between(0, rows)});
  expect_one_result(Op::solve_triangular, {floats({batch, n, n}), floats({batch, n, 3 * size() - 2})},
                    {random_.between(0, 1), random_.between(0, 1)});
}

TEST_P(Numerics, Transforms) {
  Shape shape{random_.between(1, 9), size(), random_.between(1, 20)};
  const int64_t axis = random_.between(0, 2), length = shape[axis];
  expect_one_result(Op::fft, {floats(shape), floats(shape)}, {axis});
  expect_one_result(Op::rfft, {floats(shape)}, {axis});
  shape[axis] = length / 2 + 1;
  expect_one_result(Op::irfft, {floats(shape), floats(shape)}, {axis, length});
}

TEST_P(Numerics, SearchesAndSlots) {
  expect_one_result(Op::searchsorted, {floats({size() - 1}), floats({size()})}, {random_.between(0, 1)});
  const int64_t rows = size(), u = size(), v = random_.between(1, 5), block = random_.pick({1, 3}), slots = size();
  expect_one_result(Op::heaviest_columns, {{DType::int32, {rows, u}}, {DType::float64, {rows, u}}}, {slots});
  expect_one_result(Op::find_slots, {{DType::int32, {rows, slots}}, {DType::int32, {rows, u, v}}});
  const Type a{DType::float64, {rows, block, u, block}}, b{DType::float64, {rows, u, block, v, block}};
  const Type counts{DType::int32, {rows}}, table{DType::float64, {size(), block, 1, v}};
  expect_one_result(Op::slot_product, {counts, a, {DType::uint8, {rows, u, v}}, b}, {slots});
  const Type indices{DType::int32, {rows, u}}, entries{DType::float64, {size(), v, 1 + block * block}};
  const auto number = [](Op op) { return static_cast<int64_t>(op); };
  expect_one_result(Op::picked_slots, {counts, a, indices, table, table}, {1, number(Op::slot_product)});
  expect_one_result(Op::picked_slots, {counts, a, counts, indices, entries, entries}, {slots, number(Op::merge_rows)});
  const Type own{DType::float64, {rows, u, 1 + block * block}};
  expect_one_result(Op::picked_slots, {counts, own, indices, entries, entries}, {block, number(Op::mean_with_mirrors)});
  expect_one_result(Op::strongest_link, {counts, {DType::uint8, {rows, u}}, indices});
}

INSTANTIATE_TEST_SUITE_P(Seeds, Numerics, ::testing::Range(0, 24));

/// Negates an array of that many axes, by as many maps.
Graph nested_maps(int depth) {
  GraphBuilder builder;
  const NodeId x = builder.input("x", {DType::float64, Shape(depth, 2)});
  builder.output("y", depth == 0 ? builder.op(Op::neg, {x})
                                 : builder.op(Op::map, {x}, MapForm::attrs_for(nested_maps(depth - 1), 1, 2)));
  return builder.finish();
}

TEST(MapForm, TrustsNoAttribute) {
  const Graph graph = load_graph(save_graph(nested_maps(limits::kMaxMapDepth)));
  EXPECT_THROW(nested_maps(limits::kMaxMapDepth + 1), Error);
  const std::array operands{&graph[0].type};
  for (size_t k = 0; k < graph[1].attrs.size(); ++k) {
    Attrs spoiled = graph[1].attrs;
    spoiled[k] = ~spoiled[k];
    EXPECT_THROW(infer_type(Op::map, operands, spoiled), Error) << k;
    EXPECT_THROW(infer_type(Op::map, operands, {spoiled.begin(), spoiled.begin() + k}), Error) << k;
  }
  const Type other{DType::float32, graph[0].type.shape};
  EXPECT_THROW(infer_type(Op::map, std::array{&other}, graph[1].attrs), Error);
}

}  // namespace
}  // namespace loomsplit::testing
