// A C++ type for the elements of every dtype. Arithmetic needs only those of `with_type`.
#pragma once

#include <complex>
#include <cstdint>

#include "graph/type.h"

namespace loomsplit {

using Float16 = _Float16;
/// `uint8_t` is taken by `Bool`.
using UInt8 = char8_t;

/// The upper half of a float. Always inlined, since the kernels compile it for several instruction sets.
struct BFloat16 {
  BFloat16() = default;
  [[gnu::always_inline]] explicit BFloat16(float x) {
    const auto wide = __builtin_bit_cast(uint32_t, x);
    bits = __builtin_isnan(x) ? 0x7fc0 : (wide + 0x7fff + (wide >> 16 & 1)) >> 16;
  }
  [[gnu::always_inline]] explicit operator float() const { return __builtin_bit_cast(float, uint32_t{bits} << 16); }

  uint16_t bits;
};

template <class T>
concept Half = std::is_same_v<T, Float16> || std::is_same_v<T, BFloat16>;
template <class T>
concept Complex = std::is_same_v<T, std::complex<typename T::value_type>>;

/// As `with_type`, for any dtype.
template <class F>
auto with_element(DType dtype, F f) {
  switch (dtype) {
    case DType::float16:
      return f.template operator()<Float16>();
    case DType::bfloat16:
      return f.template operator()<BFloat16>();
    case DType::int16:
      return f.template operator()<int16_t>();
    case DType::int8:
      return f.template operator()<int8_t>();
    case DType::uint64:
      return f.template operator()<uint64_t>();
    case DType::uint32:
      return f.template operator()<uint32_t>();
    case DType::uint16:
      return f.template operator()<uint16_t>();
    case DType::uint8:
      return f.template operator()<UInt8>();
    case DType::complex128:
      return f.template operator()<std::complex<double>>();
    case DType::complex64:
      return f.template operator()<std::complex<float>>();
    default:
      return with_type(dtype, f);
  }
}

struct TwoWords {
  uint64_t first, second;
};

/// For code that only moves elements: calls `f.operator()<T>()` with a plain type of the dtype's size.
template <class F>
auto with_width(DType dtype, F f) {
  switch (size_of(dtype)) {
    case 1:
      return f.template operator()<uint8_t>();
    case 2:
      return f.template operator()<uint16_t>();
    case 4:
      return f.template operator()<uint32_t>();
    case 8:
      return f.template operator()<uint64_t>();
    default:
      return f.template operator()<TwoWords>();
  }
}

}  // namespace loomsplit
