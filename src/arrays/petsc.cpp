#include "arrays/petsc.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "base/error.h"

namespace loomsplit::arrays {
namespace {

// Each object starts with the number of its class.
constexpr int64_t kVector = 1211214, kMatrix = 1211216, kFirstClass = 1211211, kLastClass = 1211299;
constexpr int64_t kDense = -1;  // In place of the number of entries.

/// Big-endian, as all of the file is.
int64_t integer_at(std::string_view bytes, size_t width) {
  uint64_t value = 0;
  for (const char byte : bytes.substr(0, width)) value = value << 8 | static_cast<unsigned char>(byte);
  return width == 4 ? static_cast<int32_t>(value) : static_cast<int64_t>(value);
}

/// In bytes. It goes by how PETSc was built.
size_t integer_width(std::string_view bytes) { return integer_at(bytes, 4) == 0 ? 8 : 4; }

Array integer_vector(const std::vector<int64_t>& values) {
  return {{DType::int64, {std::ssize(values)}},
          Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(int64_t))};
}

class Parser {
 public:
  explicit Parser(std::string_view bytes) : rest_(bytes), width_(integer_width(bytes)) {}

  std::variant<Array, Sparse> parse() {
    if (integers(1)[0] == kVector) return numbers(integers(1)[0]);
    const std::vector<int64_t> header = integers(3);
    const int64_t rows = header[0], columns = header[1], count = header[2];
    validate_matrix_size(rows, columns);
    if (count == kDense) {
      Array matrix = numbers(rows * columns);
      matrix.type.shape = {rows, columns};
      return matrix;
    }
    std::vector<int64_t> starts = integers(rows);
    require(std::ranges::all_of(starts, [&](int64_t length) { return length >= 0 && length <= columns; }),
            "a row of its PETSc matrix has an impossible length");
    starts.insert(starts.begin(), 0);
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    require(starts.back() == count, "its PETSc matrix declares {} entries, but its rows have {}", count, starts.back());
    Arrays parts;
    parts["shape"] = integer_vector({rows, columns});
    parts["indptr"] = integer_vector(starts);
    parts["indices"] = integer_vector(integers(count));
    parts["data"] = numbers(count);
    return from_scipy("csr", parts);
  }

 private:
  bool has_room(int64_t count, size_t size) const {
    return count >= 0 && static_cast<size_t>(count) <= rest_.size() / size;
  }

  std::vector<int64_t> integers(int64_t count) {
    require(has_room(count, width_), "it is a PETSc binary file that ends early");
    std::vector<int64_t> values(count);
    for (int64_t& value : values) {
      value = integer_at(rest_, width_);
      rest_.remove_prefix(width_);
    }
    return values;
  }

  /// The file doesn't name their type. It is the one after which the file ends, or another object starts.
  DType dtype_of(int64_t count) const {
    for (const DType dtype : {DType::float64, DType::complex128, DType::float32}) {
      if (!has_room(count, size_of(dtype))) continue;
      const std::string_view after = rest_.substr(count * size_of(dtype));
      const int64_t next = integer_at(after, width_);
      if (after.empty() || (next >= kFirstClass && next <= kLastClass)) return dtype;
    }
    fail(ErrorKind::invalid,
         "it is a PETSc binary file, but {} bytes are not {} float64, complex128 or float32 numbers", rest_.size(),
         count);
  }

  Array numbers(int64_t count) const {
    const DType dtype = dtype_of(count);
    Array array{{dtype, {count}}, Bytes(rest_.substr(0, count * size_of(dtype)))};
    const size_t part = size_of(dtype) / (is_complex(dtype) ? 2 : 1);
    for (size_t at = 0; at < array.data.size(); at += part) std::ranges::reverse(std::span(&array.data[at], part));
    return array;
  }

  std::string_view rest_;
  size_t width_;
};

}  // namespace

bool is_petsc_binary(std::string_view bytes) {
  const int64_t first = integer_at(bytes, integer_width(bytes));
  return first == kMatrix || first == kVector;
}

std::variant<Array, Sparse> parse_petsc_binary(std::string_view bytes) { return Parser(bytes).parse(); }

}  // namespace loomsplit::arrays
