#include "graph/lean_matmul.h"

#include <gtest/gtest.h>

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
    const auto [m, k, n] = std::tuple(sizes[0], sizes[1], sizes[2]);
    const LeanProduct form{
        random.one_in(3),     n == 1,
        random.one_in(2),     random.pick({LeanProduct::first, LeanProduct::second, LeanProduct::neither}),
        random.between(0, 3), random.between(-2, 2)};
    const auto matrix = [&](const Shape& shape) { return Array{{dtype, shape}, random.array({dtype, shape})}; };
    std::vector<Array> operands = {matrix(form.is_transposed ? Shape{k, m} : Shape{m, k}), matrix({k, n})};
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
    const Array want = form.is_partial ? run(plain, Op::partial_matmul, {a, operands[1]}, {form.has_runs})
                                       : run(plain, Op::matmul, {a, operands[1]});
    for (const kernels::Isa isa : kernels::supported_isas())
      ASSERT_TRUE(run(isa, Op::lean_matmul, given, form.attrs()).data == want.data);
  }
}

}  // namespace
}  // namespace loomsplit::testing
