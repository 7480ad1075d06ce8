#pragma once

#include "kernels/walk.h"

namespace loomsplit::kernels {

/// Copies a box of elements between two arrays that don't overlap. Strides are in bytes.
class StridedCopy {
 public:
  StridedCopy(DType dtype, std::span<const int64_t> shape, const Shape& to_strides, const Shape& from_strides);

  void operator()(void* to, const void* from) const {
    walk_.for_each([&](const auto& at) {
      copy_plane_(static_cast<char*>(to) + at[0], static_cast<const char*>(from) + at[1], rows_, columns_);
    });
  }

 private:
  using Axis = Walk<2>::Axis;

  Walk<2> walk_;
  Axis rows_, columns_;
  void (*copy_plane_)(char* to, const char* from, const Axis& rows, const Axis& columns);
};

}  // namespace loomsplit::kernels
