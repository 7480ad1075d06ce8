#include "formats/format.h"

#include <numeric>

#include "files/tiling.h"
#include "kernels/strided_copy.h"

namespace loomsplit::formats {
namespace {

void copy_strided(DType dtype, const Box& from_box, const Shape& from_strides, const char* from, const Box& to_box,
                  char* to) {
  const Box common = intersection(from_box, to_box);
  const Shape to_strides = kernels::dense_strides(to_box.size, size_of(dtype));
  for (size_t axis = 0; axis < common.rank(); ++axis) {
    from += (common.start[axis] - from_box.start[axis]) * from_strides[axis];
    to += (common.start[axis] - to_box.start[axis]) * to_strides[axis];
  }
  kernels::StridedCopy(dtype, common.size, to_strides, from_strides)(to, from);
}

}  // namespace

uint64_t unpacked_bytes(DType dtype, const Shape& chunk) {
  constexpr int64_t kTooMany = files::kMaxGrainBytes + 1;
  int64_t bytes = size_of(dtype);
  for (const int64_t extent : chunk) bytes = std::min(bytes * std::min(extent, kTooMany), kTooMany);
  return bytes;
}

void expect_to_unpack(uint64_t bytes) {
  require(bytes <= files::kMaxGrainBytes, "its chunks have over {} GiB each", files::kMaxGrainBytes >> 30);
}

Shape Laid::row_major(size_t rank) {
  Shape order(rank);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Shape Laid::column_major(size_t rank) {
  const Shape order = row_major(rank);
  return {order.rbegin(), order.rend()};
}

void copy_common(DType dtype, const Laid& from_box, const char* from, const Box& to_box, char* to) {
  Shape strides(from_box.order.size());
  int64_t stride = size_of(dtype);
  for (auto axis = from_box.order.rbegin(); axis != from_box.order.rend(); ++axis)
    strides[*axis] = std::exchange(stride, stride * from_box.box.size[*axis]);
  copy_strided(dtype, from_box.box, strides, from, to_box, to);
}

void fill_common(DType dtype, const Box& from_box, const char* element, const Box& to_box, char* to) {
  copy_strided(dtype, from_box, Shape(from_box.rank()), element, to_box, to);
}

}  // namespace loomsplit::formats
