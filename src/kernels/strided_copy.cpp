#include "kernels/strided_copy.h"

#include <algorithm>
#include <cstring>

#include "graph/elements.h"

namespace loomsplit::kernels {
namespace {

using Axis = Walk<2>::Axis;

void copy_nothing(char*, const char*, const Axis&, const Axis&) {}

void copy_runs(char* to, const char* from, const Axis& rows, const Axis& columns) {
  for (int64_t r = 0; r < rows.extent; ++r) {
    std::memcpy(to + r * rows.strides[0], from + r * rows.strides[1], columns.extent * columns.strides[0]);
  }
}

template <class T>
void fill_runs(char* to, const char* from, const Axis& rows, const Axis& columns) {
  for (int64_t r = 0; r < rows.extent; ++r) {
    const T value = *reinterpret_cast<const T*>(from + r * rows.strides[1]);
    std::fill_n(reinterpret_cast<T*>(to + r * rows.strides[0]), columns.extent, value);
  }
}

template <class T>
void copy_elements(char* to, const char* from, const Axis& rows_in, const Axis& columns_in) {
  const Axis rows = rows_in, columns = columns_in;
  for (int64_t r = 0; r < rows.extent; ++r, to += rows.strides[0], from += rows.strides[1]) {
#pragma GCC unroll 4
    for (int64_t c = 0; c < columns.extent; ++c) {
      std::memcpy(to + c * columns.strides[0], from + c * columns.strides[1], sizeof(T));
    }
  }
}

/// For a transposition: a tile writes whole cache lines, and reads a few long runs.
template <class T>
void copy_tiles(char* to, const char* from, const Axis& rows, const Axis& columns) {
  constexpr int64_t kRows = 256, kColumns = 64 / sizeof(T);
  for (int64_t r = 0; r < rows.extent; r += kRows) {
    for (int64_t c = 0; c < columns.extent; c += kColumns) {
      copy_elements<T>(
          to + r * rows.strides[0] + c * columns.strides[0], from + r * rows.strides[1] + c * columns.strides[1],
          {std::min(kRows, rows.extent - r), rows.strides}, {std::min(kColumns, columns.extent - c), columns.strides});
    }
  }
}

}  // namespace

StridedCopy::StridedCopy(DType dtype, std::span<const int64_t> shape, const Shape& to_strides,
                         const Shape& from_strides)
    : walk_(shape, {to_strides, from_strides}), columns_(walk_.take_innermost()) {
  const int64_t item = size_of(dtype);
  const auto axes = walk_.axes();
  const auto dense_source = std::ranges::find(axes, item, [](const Axis& axis) { return axis.strides[1]; });
  const bool transposes = dense_source != axes.end() && columns_.strides[1] > item;
  rows_ = transposes ? walk_.take(dense_source - axes.begin()) : walk_.take_innermost();
  copy_plane_ = with_width(dtype, [&]<class T>() {
    if (std::ranges::count(shape, 0) > 0) return copy_nothing;
    if (transposes) return copy_tiles<T>;
    if (columns_.strides[0] == item && columns_.strides[1] == 0) return fill_runs<T>;
    return columns_.strides[0] == item && columns_.strides[1] == item ? copy_runs : copy_elements<T>;
  });
}

}  // namespace loomsplit::kernels
