// A packed matrix gives the bits and the failures of `spmv`.
#include <gtest/gtest.h>

#include "graph/packed_matrix.h"
#include "kernels/packed_pattern.h"
#include "kernels/share.h"
#include "unit/kernels/arrays.h"

namespace loomsplit::testing {
namespace {

Array integers(const std::vector<int64_t>& values, DType dtype) {
  const Bytes data(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(int64_t));
  const Array wide{{DType::int64, {std::ssize(values)}}, data};
  return run(kernels::Isa::baseline, Op::cast, {wide}, {static_cast<int64_t>(dtype)});
}

/// NaNs keep what they can of their payloads.
Array floats(const std::vector<double>& values, DType dtype) {
  const std::vector<float> narrow(values.begin(), values.end());
  const void* data = dtype == DType::float32 ? static_cast<const void*>(narrow.data()) : values.data();
  return {{dtype, {std::ssize(values)}}, Bytes(static_cast<const char*>(data), values.size() * size_of(dtype))};
}

int32_t last_place(const Array& packed, int64_t rows) {
  std::vector<int32_t> places(slices_of(rows));
  std::memcpy(places.data(), packed.data.data() + sizeof(kernels::EntriesHeader), 4 * places.size());
  return std::ranges::max(places);
}

Array part(const Array& vector, int64_t begin, int64_t end) {
  const int64_t item = size_of(vector.type.dtype);
  return {{vector.type.dtype, {end - begin}}, vector.data.substr(begin * item, (end - begin) * item)};
}

struct Matrix {
  std::vector<int64_t> indptr, indices;
};

/// Stretches of rows on diagonals with holes, anywhere, or of very unequal lengths. Rows needn't be sorted.
Matrix random_matrix(Random& random, int64_t columns, int64_t most_diagonals) {
  Matrix matrix{.indices = std::vector<int64_t>(random.between(0, 2))};
  matrix.indptr = {std::ssize(matrix.indices)};
  for (int64_t stretch = random.between(1, 6); stretch > 0; --stretch) {
    std::vector<int64_t> offsets(random.between(0, most_diagonals));
    for (int64_t& offset : offsets) offset = random.between(-10, columns);
    if (!random.one_in(4)) std::ranges::sort(offsets);
    const int64_t kind = random.between(0, 3), holes = random.pick<int64_t>({2, 10, 1000});
    for (int64_t row = 0, rows = random.between(1, random.pick({40, 200})); row < rows; ++row) {
      for (const int64_t offset : offsets) {
        const int64_t column = kind < 2 ? offset + row : random.between(0, columns - 1);
        if (column >= 0 && column < columns && !random.one_in(holes)) matrix.indices.push_back(column);
      }
      for (int64_t more = kind == 3 && random.one_in(6) ? 15 * most_diagonals / 2 : 0; more > 0; --more) {
        matrix.indices.push_back(random.between(0, columns - 1));
      }
      matrix.indptr.push_back(std::ssize(matrix.indices));
    }
  }
  return matrix;
}

void spoil(Random& random, Matrix& matrix, int64_t columns) {
  std::vector<int64_t>& array = matrix.indices.empty() || random.one_in(2) ? matrix.indptr : matrix.indices;
  array[random.between(0, std::ssize(array) - 1)] = random.pick<int64_t>({-1, 0, columns, int64_t{1} << 40});
}

std::string outcome_of(auto multiply) {
  try {
    return multiply().data;
  } catch (const Error& error) {
    return error.what();
  }
}

/// The worker's own columns go from `begin` to `end`. Gives the packed entries.
Array expect_spmv(const Array& indptr, const Array& indices, const Array& data, const Array& x, int64_t begin,
                  int64_t end, bool is_bus_full = true) {
  const int64_t rows = indptr.type.elements() - 1, columns = x.type.elements();
  const kernels::Isa baseline = kernels::Isa::baseline;
  const std::string wanted = outcome_of([&] { return run(baseline, Op::spmv, {indptr, indices, data, x}); });
  const Array pattern = run(baseline, Op::pack_pattern, {indptr, indices}, PackedColumns{begin, end, columns}.attrs());
  Array entries = run(baseline, Op::pack_entries, {pattern, indptr, data}, {is_bus_full ? 1 : 0});
  const Array own = part(x, begin, end);
  for (const kernels::Isa isa : kernels::supported_isas()) {
    for (const uint32_t members : {1, 3}) {
      const std::string found = outcome_of([&] {
        const kernels::Signature whole{
            Op::interior_product, {rows, begin}, {pattern.type, entries.type, own.type}, {x.type.dtype, {rows}}};
        Array interior{whole.result, Bytes(whole.result.bytes(), '\1')};
        const std::array<const void*, 3> operands{pattern.data.data(), entries.data.data(), own.data.data()};
        for (uint32_t member = 0; member < members; ++member) {
          kernels::make_kernel({.whole = whole, .member = member, .members = members}, isa)
              ->run(interior.data.data(), operands.data(), nullptr);
        }
        return run(isa, Op::boundary_product,
                   {interior, pattern, entries, part(x, 0, begin), own, part(x, end, columns)});
      });
      EXPECT_TRUE(found == wanted) << "instruction set " << static_cast<int>(isa) << ", members " << members;
    }
  }
  return entries;
}

TEST(PackedMatrix, MultipliesAndFailsAsSpmvDoes) {
  for (uint64_t seed = 0; seed < 830; ++seed) {
    Random random(seed);
    const bool has_hubs = seed >= 800;
    const int64_t columns = random.one_in(has_hubs ? 3 : 30) ? 100'000 : random.between(1, 300);
    Matrix matrix = random_matrix(random, columns, has_hubs ? 1200 : 12);
    while (random.one_in(6)) spoil(random, matrix, columns);
    const DType index = random.pick({DType::int32, DType::int64}),
                dtype = random.pick({DType::float32, DType::float64});
    const Array indptr = integers(matrix.indptr, index), indices = integers(matrix.indices, index);
    const auto vector = [&](int64_t size) { return Array{{dtype, {size}}, random.array({dtype, {size}})}; };
    const Array data = vector(std::ssize(matrix.indices)), x = vector(columns);
    const int64_t begin = random.one_in(2) ? 0 : random.between(0, columns);
    const int64_t end = random.one_in(2) ? columns : random.between(begin, columns);

    SCOPED_TRACE(seed);
    expect_spmv(indptr, indices, data, x, begin, end);
  }
}

TEST(SparseProduct, WithColumnsChecksEveryIndex) {
  for (const DType index : {DType::int32, DType::int64}) {
    for (const int64_t rows : {0, 5}) {
      for (const int64_t last :
           {int64_t{-1}, int64_t{0}, int64_t{4}, int64_t{5}, int64_t{INT32_MIN}, int64_t{INT32_MAX}}) {
        const Array data{{DType::float32, {9}}, Bytes(36, 0)}, x{{DType::float32, {rows, 2}}, Bytes(8 * rows, 0)};
        const std::string found = outcome_of([&] {
          return run(kernels::best_isa(), Op::spmv,
                     {integers({0, 9}, index), integers({0, 1, 2, 3, 4, 0, 1, 2, last}, index), data, x});
        });
        EXPECT_EQ(found.find("out of range") == std::string::npos, last >= 0 && last < rows) << last;
      }
    }
  }
}

/// A symmetric pattern on a grid, with a block for each two neighbours. `value` gets a row and a column.
Matrix stencil(int64_t line, int64_t plane, int64_t nodes, int64_t block, std::vector<double>& data, auto value) {
  Matrix matrix{{0}};
  for (int64_t row = 0; row < nodes * block; ++row) {
    for (const int64_t offset :
         {-plane, -line - 1, -line, int64_t{-1}, int64_t{0}, int64_t{1}, line, line + 1, plane}) {
      const int64_t node = row / block, other = node + offset;
      if (other < 0 || other >= nodes || (std::abs(offset) == 1 && other / line != node / line)) continue;
      for (int64_t column = other * block; column < (other + 1) * block; ++column)
        matrix.indices.push_back(column), data.push_back(value(row, column));
    }
    matrix.indptr.push_back(std::ssize(matrix.indices));
  }
  return matrix;
}

TEST(PackedMatrix, SymmetryAndRepeatedValuesSaveMemoryAndChangeNoBit) {
  enum Values : uint8_t { symmetric, nearly_symmetric, half_symmetric, unsymmetric, constant, kinds };
  for (uint64_t seed = 0; seed < 8 * kinds; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto values = static_cast<Values>(seed % kinds);
    const bool has_wide_planes = seed / kinds == 0, is_whole = seed / kinds % 2 == 0, is_short = random.one_in(2);
    const int64_t block = has_wide_planes ? 3 : random.between(1, 3), line = random.between(5, 40);
    const int64_t nodes = has_wide_planes ? 15'001 : random.between(20'000, 30'000) / block / block;
    std::vector<double> entries;
    Matrix matrix = stencil(line, has_wide_planes ? 3001 : line * random.between(3, 9), nodes, block, entries,
                            [&](int64_t row, int64_t column) -> double {
                              if (values == constant) return row == column ? 9 : is_short ? -1 : -0.1;
                              if (values == unsymmetric || (values == nearly_symmetric && random.one_in(20'000)) ||
                                  (values == half_symmetric && row > nodes * block / 2 && column < row))
                                return random.pick({0.0, -0.0, 0.25, 3.0});
                              const auto mixed = static_cast<double>((row + 7) * (column + 7) % 10'007 - 5000);
                              return is_short ? mixed : mixed / 7;
                            });
    // Rows out of order, and with a column twice.
    for (int64_t changes = values == nearly_symmetric ? 12 : 0; changes > 0; --changes) {
      int64_t* const pair = &matrix.indices[random.between(0, std::ssize(entries) - 2)];
      random.one_in(2) ? std::swap(pair[0], pair[1]) : void(pair[0] = pair[1]);
    }
    const int64_t all = nodes * block, begin = is_whole ? 0 : random.between(1, 999), end = all - begin / 2;
    matrix.indptr = {matrix.indptr.begin() + begin, matrix.indptr.begin() + end + 1};
    const DType index = random.pick({DType::int32, DType::int64}),
                dtype = seed % 3 == 0 ? DType::float32 : DType::float64;
    std::vector<double> x(all);
    for (double& each : x) each = random.one_in(999) ? HUGE_VAL : static_cast<double>(random.between(-99, 99)) / 7;
    const Array packed = expect_spmv(integers(matrix.indptr, index), integers(matrix.indices, index),
                                     floats(entries, dtype), floats(x, dtype), begin, end);

    kernels::EntriesHeader header{};
    std::memcpy(&header, packed.data.data(), sizeof header);
    EXPECT_EQ(header.are_narrow, (is_short || values == unsymmetric) && dtype == DType::float64);
    if (is_whole || values != half_symmetric) {
      EXPECT_EQ(header.has_mirrors, values == symmetric || values == nearly_symmetric);
    }
    if (values == constant) {
      EXPECT_LT(last_place(packed, end - begin), std::ssize(entries) / 8);
    }
  }
}

/// Zeros of both signs, NaNs that differ, and numbers. Of those with an even `key`, a float can hold all but the NaNs.
double odd_value(uint64_t key, bool has_nans) {
  const uint64_t kind = key / 2 % 4001;
  if (kind == 0 && has_nans) return std::bit_cast<double>(uint64_t{0x7ff8} << 48 | (key % 999 + 1) << 29);
  if (kind % 8 == 1) return kind % 16 == 1 ? 0.0 : -0.0;
  return (static_cast<double>(kind) - 2000) / (key % 2 == 0 ? 1 : 7);
}

TEST(PackedMatrix, LongRowsThatNearlyRepeatOrMirrorKeepEveryBit) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const bool repeats = seed % 2 == 1, is_bus_full = seed % 8 < 6, has_nans = random.one_in(2);
    const int64_t block = random.between(6, 9), line = random.between(3, 9), all = block * random.between(500, 600);
    const int64_t scale = random.between(1, 2), period = block * random.between(1, 3);
    std::vector<double> entries;
    Matrix matrix =
        stencil(line, line * random.between(3, 5), all / block, block, entries, [&](int64_t row, int64_t column) {
          const int64_t key = repeats ? 17 * (row % period) + 3 * std::abs(column - row) : (row + 7) * (column + 7);
          return odd_value(scale * key, has_nans);
        });
    for (int64_t changes = random.between(0, 12); changes > 0; --changes) {
      const int64_t at = random.between(0, std::ssize(entries) - 2);
      // It is the sign of a zero or of a NaN that changes, unless none comes soon.
      const std::span next = std::span(entries).subspan(at).first(std::min<int64_t>(99, std::ssize(entries) - at));
      const auto odd = std::ranges::find_if(next, [](double entry) { return !(std::abs(entry) > 0); });
      double& entry = odd == next.end() || random.one_in(3) ? next[0] : *odd;
      entry = -entry;
      if (random.one_in(4)) matrix.indices[at] = matrix.indices[at + 1];
    }
    const bool is_whole = seed % 16 < 8;
    const int64_t first = is_whole ? 0 : random.between(0, 300), end = all - (is_whole ? 0 : random.between(0, 300));
    matrix.indptr = {matrix.indptr.begin() + first, matrix.indptr.begin() + end + 1};
    const int64_t own_begin = is_whole || random.one_in(2) ? first : random.between(0, 300);
    const DType index = random.pick({DType::int32, DType::int64}),
                dtype = random.pick({DType::float32, DType::float64});
    std::vector<double> x(all);
    for (double& each : x) each = random.one_in(999) ? HUGE_VAL : odd_value(random.between(0, 99'999), has_nans);
    const Array packed = expect_spmv(integers(matrix.indptr, index), integers(matrix.indices, index),
                                     floats(entries, dtype), floats(x, dtype), own_begin, end, is_bus_full);

    kernels::EntriesHeader header{};
    std::memcpy(&header, packed.data.data(), sizeof header);
    if (!is_whole) continue;
    EXPECT_EQ(header.has_mirrors, is_bus_full && !repeats);
    if (repeats) {
      EXPECT_LT(last_place(packed, all), std::ssize(entries) / 2);
    }
  }
}

}  // namespace
}  // namespace loomsplit::testing
