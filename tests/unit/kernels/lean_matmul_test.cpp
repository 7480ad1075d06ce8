#include "graph/lean_matmul.h"

#include <gtest/gtest.h>

#include "kernels/share.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::testing {
namespace {

TEST(LeanMatmul, HasTheBitsOfTheProductThatItStandsFor) {
  for (uint64_t seed = 0; seed < 700; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const DType dtype = random.pick({DType::float32, DType::float64});
    Shape sizes = {random.between(1, 40), random.between(1, 40), random.between(1, 20)};
    sizes[random.between(0, 2)] = random.pick<int64_t>({1, 70, 300, 1100, 4500});
    if (random.one_in(2)) sizes[random.pick({0, 2})] = 1;
    if (seed % 50 == 0) sizes = random.pick<Shape>({{17, 2100, 270}, {131, 530, 130}, {290, 70, 140}, {20, 520, 530}});
    const auto [m, k, n] = std::tuple(sizes[0], sizes[1], sizes[2]);
    LeanProduct form{random.one_in(3),     n == 1,
                     random.one_in(2),     random.pick({LeanProduct::first, LeanProduct::second, LeanProduct::neither}),
                     random.between(0, 3), random.between(-2, 2)};
    form.is_second_transposed = n > 1 && form.filling != LeanProduct::second && random.one_in(2);
    const auto matrix = [&](const Shape& shape) { return Array{{dtype, shape}, random.array({dtype, shape})}; };
    std::vector<Array> operands = {matrix(form.is_transposed ? Shape{k, m} : Shape{m, k}),
                                   matrix(form.is_second_transposed ? Shape{n, k} : Shape{k, n})};
    if (form.filling != LeanProduct::neither) {
      const int64_t rows = operands[form.filling].type.shape[0], counter = random.between(-1, rows + 1);
      const int64_t filled = std::clamp<int64_t>(std::max(form.least_rows, counter + form.rows_past_counter), 0, rows);
      Bytes& data = operands[form.filling].data;
      std::fill(data.begin() + std::ssize(data) / rows * filled, data.end(), 0);
      operands.push_back({{DType::int64, {}}, {reinterpret_cast<const char*>(&counter), sizeof counter}});
    }
    const kernels::Isa plain = kernels::Isa::baseline;
    std::vector<Array> given = operands;
    if (form.filling == LeanProduct::neither && !random.one_in(3)) {
      const DType stored = random.pick({DType::float16, DType::bfloat16, DType::int8});
      const int narrow = n > 1 && random.one_in(2);
      given[narrow] = run(plain, Op::cast, {operands[narrow]}, {static_cast<int64_t>(stored)});
      operands[narrow] = run(plain, Op::cast, {given[narrow]}, {static_cast<int64_t>(dtype)});
    }
    const Array a = form.is_transposed ? run(plain, Op::transpose, {operands[0]}, {1, 0}) : operands[0];
    if (form.is_second_transposed) operands[1] = run(plain, Op::transpose, {operands[1]}, {1, 0});
    const Array want = form.is_partial ? run(plain, Op::partial_matmul, {a, operands[1]}, {form.has_runs})
                                       : run(plain, Op::matmul, {a, operands[1]});
    for (const kernels::Isa isa : kernels::supported_isas())
      ASSERT_TRUE(run(isa, Op::lean_matmul, given, form.attrs()).data == want.data);
  }
}

TEST(LeanMatmul, QuantisedWeightsGiveTheBitsOfTheirWideProducts) {
  for (uint64_t seed = 0; seed < 240; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const kernels::Isa plain = kernels::Isa::baseline;
    const DType dtype = random.pick({DType::int32, DType::int32, DType::float32, DType::float32, DType::float64});
    Shape sizes = {random.pick({1, 2, 4, 7, 19}), random.between(1, 200), random.between(2, 70)};
    if (seed % 4 == 0) sizes = random.pick<Shape>({{3, 2200, 300}, {300, 70, 9}, {9, 2100, 270}, {1, 64, 1100}});
    const auto [m, k, n] = std::tuple(sizes[0], sizes[1], sizes[2]);
    const auto array = [&](const Type& type) { return Array{type, random.array(type)}; };
    const auto wide = [&](const Array& x) { return run(plain, Op::cast, {x}, {static_cast<int64_t>(dtype)}); };
    const LeanProduct form{.is_partial = is_float(dtype) && random.one_in(4),
                           .is_second_transposed = is_float(dtype) || !random.one_in(4)};
    const bool are_bytes = !is_float(dtype) && form.is_second_transposed;
    std::vector<Array> given = {array({are_bytes ? DType::int8 : dtype, {2, m, k}}),
                                array({DType::int8, form.is_second_transposed ? Shape{n, k} : Shape{k, n}})};
    for (Array& bytes : given) {
      if (are_bytes && random.one_in(4)) std::ranges::fill(bytes.data, random.pick<char>({'\x80', '\x7f'}));
    }
    Array second = wide(given[1]);
    if (is_float(dtype)) second = run(plain, Op::mul, {second, given.emplace_back(array({dtype, {n, 1}}))});
    if (form.is_second_transposed) second = run(plain, Op::transpose, {second}, {1, 0});
    const std::vector<Array> factors = {wide(given[0]), second};
    const Array want = form.is_partial ? run(plain, Op::partial_matmul, factors, {0}) : run(plain, Op::matmul, factors);
    for (const kernels::Isa isa : kernels::supported_isas())
      ASSERT_TRUE(run(isa, Op::lean_matmul, given, form.attrs()) == want);

    kernels::Share share{.whole = {Op::lean_matmul, form.attrs(), {}, want.type}, .members = 3};
    std::vector<const void*> operands;
    for (const Array& operand : given) {
      share.whole.operands.push_back(operand.type);
      operands.push_back(operand.data.data());
    }
    if (!can_share_rows(share.whole)) continue;
    const GuardedBuffer result(garbage(want.type.bytes())), workspace(garbage(workspace_bytes(share.whole), 64));
    for (; share.member < share.members; ++share.member)
      make_kernel(share, kernels::best_isa())->run(result.data(), operands.data(), workspace.data());
    ASSERT_TRUE(canonical(want.type.dtype, result.bytes()) == want.data);
  }
}

TEST(LeanMatmul, BatchesAndTheSharesOfATeamHaveTheBitsOfEachProduct) {
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const kernels::Isa isa = random.pick(kernels::supported_isas()), best = kernels::best_isa();
    int64_t m = random.between(256, 300), n = random.pick({1, 3, 18});
    if (random.one_in(2)) std::swap(m, n);
    const int64_t k = random.pick({3, 70, 70, 2100});
    const LeanProduct form{random.one_in(4),         n == 1, random.one_in(3), LeanProduct::neither, 0, 0,
                           n > 1 && random.one_in(2)};
    const int narrow = random.between(-1, n > 1);
    std::vector<Array> given, plain;
    for (const int side : {0, 1}) {
      const Type type{side == narrow ? DType::int8 : DType::float32,
                      {random.between(1, 2), random.pick({1, 2 - side}), side == 0 ? m : k, side == 0 ? k : n}};
      const Array array{type, random.array(type)};
      const bool turns = side == 0 ? form.is_transposed : form.is_second_transposed;
      given.push_back(turns ? run(best, Op::transpose, {array}, {0, 1, 3, 2}) : array);
      plain.push_back(run(best, Op::cast, {array}, {static_cast<int64_t>(DType::float32)}));
    }
    const Array got = run(isa, Op::lean_matmul, given, form.attrs());
    plain[1] = run(best, Op::broadcast, {plain[1]}, {got.type.shape[0], got.type.shape[1], k, n});
    ASSERT_TRUE(got ==
                (form.is_partial ? run(best, Op::partial_matmul, plain, {n == 1}) : run(best, Op::matmul, plain)));

    kernels::Share share{.whole = {Op::lean_matmul, form.attrs(), {given[0].type, given[1].type}, got.type},
                         .members = random.pick({2U, 3U, 13U})};
    ASSERT_TRUE(can_share_rows(share.whole));
    const GuardedBuffer result(garbage(got.type.bytes())), workspace(garbage(workspace_bytes(share.whole), 64));
    const std::array<const void*, 2> operands{given[0].data.data(), given[1].data.data()};
    for (; share.member < share.members; ++share.member)
      make_kernel(share, isa)->run(result.data(), operands.data(), workspace.data());
    ASSERT_TRUE(canonical(got.type.dtype, result.bytes()) == got.data);
  }
}

}  // namespace
}  // namespace loomsplit::testing
