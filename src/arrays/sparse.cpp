#include "arrays/sparse.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/error.h"
#include "kernels/scalar.h"

namespace loomsplit::arrays {
namespace {

using kernels::with_type;

/// A dense copy larger than this is more likely a mistake than a wish, unless its shape was asked for.
constexpr int64_t kMaxUnaskedBytes = int64_t{1} << 30;

template <class T>
std::span<const T> elements_of(const Array& array) {
  return {reinterpret_cast<const T*>(array.data.data()), array.data.size() / sizeof(T)};
}

template <class T>
Array vector_of(DType dtype, const std::vector<T>& values) {
  return {{dtype, {std::ssize(values)}},
          Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T))};
}

template <class T>
Sparse compress_as(const Entries& entries) {
  std::vector<int64_t> ends(entries.rows + 1);
  for (const int64_t row : entries.row) ++ends[row + 1];
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  using Entry = std::pair<int64_t, T>;
  std::vector<Entry> by_row(entries.row.size());
  const auto values = elements_of<T>(entries.data);
  for (size_t i = 0; i < by_row.size(); ++i) by_row[ends[entries.row[i]]++] = {entries.column[i], values[i]};

  Sparse matrix{entries.rows, entries.columns, {0}};
  std::vector<T> data;
  data.reserve(by_row.size());
  matrix.indices.reserve(by_row.size());
  for (int64_t r = 0; r < entries.rows; ++r) {
    const std::span<Entry> row(by_row.begin() + (r == 0 ? 0 : ends[r - 1]), by_row.begin() + ends[r]);
    if (!std::ranges::is_sorted(row, {}, &Entry::first)) std::ranges::stable_sort(row, {}, &Entry::first);
    for (size_t i = 0; i < row.size(); ++i) {
      if (i > 0 && row[i].first == row[i - 1].first) {
        data.back() = kernels::scalar::add(data.back(), row[i].second);
      } else {
        matrix.indices.push_back(row[i].first);
        data.push_back(row[i].second);
      }
    }
    matrix.indptr.push_back(std::ssize(data));
  }
  matrix.data = vector_of(entries.data.type.dtype, data);
  return matrix;
}

const Array& member(const Arrays& arrays, const std::string& name) {
  const auto found = arrays.find(name);
  require(found != arrays.end() && found->second.type.shape.size() == 1, "its matrix has no vector `{}`", name);
  return found->second;
}

/// Each is from 0 to `greatest`.
std::vector<int64_t> integers(const Arrays& arrays, const std::string& name, int64_t count, int64_t greatest) {
  const Array& array = member(arrays, name);
  std::vector<int64_t> values;
  const auto assign = [&](auto elements) { values.assign(elements.begin(), elements.end()); };
  if (array.type.dtype == DType::int64) assign(elements_of<int64_t>(array));
  if (array.type.dtype == DType::int32) assign(elements_of<int32_t>(array));
  require(std::ssize(values) == count && std::ranges::all_of(values, [&](auto x) { return x >= 0 && x <= greatest; }),
          "its `{}` must be {} integers from 0 to {}", name, count, greatest);
  return values;
}

}  // namespace

void validate_matrix_size(int64_t rows, int64_t columns) {
  require(std::min(rows, columns) >= 0 && std::max(rows, columns) <= INT32_MAX, "a size of {} by {} is out of range",
          rows, columns);
}

Sparse compress(const Entries& entries) {
  return with_type(entries.data.type.dtype, [&]<class T>() { return compress_as<T>(entries); });
}

Sparse from_scipy(std::string_view format, const Arrays& arrays) {
  require(format == "csr" || format == "csc" || format == "coo", "its matrix has the format {}; save it as CSR",
          excerpt(format));
  const std::vector<int64_t> size = integers(arrays, "shape", 2, INT32_MAX);
  const Array& data = member(arrays, "data");
  const int64_t count = data.type.elements(), rows = size[0], columns = size[1];
  if (format == "coo") {
    return compress(
        {rows, columns, integers(arrays, "row", count, rows - 1), integers(arrays, "col", count, columns - 1), data});
  }
  const bool by_rows = format == "csr";
  std::vector<int64_t> indptr = integers(arrays, "indptr", size[!by_rows] + 1, count);
  std::vector<int64_t> indices = integers(arrays, "indices", count, size[by_rows] - 1);
  require(std::ranges::is_sorted(indptr) && indptr.front() == 0 && indptr.back() == count,
          "its `indptr` must rise from 0 to {}", count);
  if (by_rows) return {rows, columns, std::move(indptr), std::move(indices), data};
  Entries entries{rows, columns, std::move(indices), {}, data};
  for (int64_t column = 0; column < columns; ++column) entries.column.resize(indptr[column + 1], column);
  return compress(entries);
}

Sparse without_zeros(const Array& dense) {
  require(dense.type.shape.size() == 2, "a matrix is needed, but it holds {}", to_string(dense.type));
  Sparse matrix{dense.type.shape[0], dense.type.shape[1], {0}};
  with_type(dense.type.dtype, [&]<class T>() {
    std::vector<T> data;
    const T* next = elements_of<T>(dense).data();
    for (int64_t row = 0; row < matrix.rows; ++row) {
      for (int64_t column = 0; column < matrix.columns; ++column, ++next) {
        if (*next == 0) continue;
        matrix.indices.push_back(column);
        data.push_back(*next);
      }
      matrix.indptr.push_back(std::ssize(data));
    }
    matrix.data = vector_of(dense.type.dtype, data);
  });
  return matrix;
}

Array to_dense(const Sparse& matrix, const Wanted& wanted) {
  const std::optional<Shape> shape = fitting_shape(matrix.rows, matrix.columns, wanted);
  if (!shape) {
    fail(ErrorKind::invalid, "its matrix is {} by {}, but the shape must be [{}]", matrix.rows, matrix.columns,
         fmt::join(*wanted.shape, ","));
  }
  Array dense{{matrix.data.type.dtype, *shape}};
  validate(dense.type);
  require(wanted.shape || dense.type.bytes() <= kMaxUnaskedBytes,
          "as a dense array its matrix would take {} MiB; read it as sparse inputs, or give the shape",
          dense.type.bytes() >> 20);
  dense.data.resize(dense.type.bytes());
  with_type(dense.type.dtype, [&]<class T>() {
    const auto values = elements_of<T>(matrix.data);
    for (int64_t row = 0; row < matrix.rows; ++row) {
      for (int64_t i = matrix.indptr[row]; i < matrix.indptr[row + 1]; ++i) {
        T& element = reinterpret_cast<T*>(dense.data.data())[row * matrix.columns + matrix.indices[i]];
        element = element == 0 ? values[i] : kernels::scalar::add(element, values[i]);
      }
    }
  });
  return dense;
}

Array index_array(const std::vector<int64_t>& values, std::optional<DType> dtype, int64_t bound) {
  if (dtype == DType::int64 || bound > INT32_MAX) return vector_of(DType::int64, values);
  return vector_of(DType::int32, std::vector<int32_t>(values.begin(), values.end()));
}

}  // namespace loomsplit::arrays
