// The elementwise loops that change a dtype. With `where`, they are all that the storage dtypes have.
#pragma once

#include "kernels/simd/vector.h"

namespace loomsplit::kernels {
namespace {

template <class To, class From, To (*kConvert)(From)>
void convert(void* result, const void* a, const void*, const void*, int64_t length) {
  To* out = static_cast<To*>(result);
  const From* x = static_cast<const From*>(a);
  int64_t i = 0;
  if constexpr (std::is_same_v<From, Float16> && Float<To>) {
    for (; i + kWidth<To> <= length; i += kWidth<To>) store(out + i, load_as<To>(x + i));
  }
#ifdef __F16C__
  for (; std::is_same_v<From, float> && std::is_same_v<To, Float16> && i + 8 <= length; i += 8)
    _mm_storeu_si128((__m128i*)(out + i), _mm256_cvtps_ph(_mm256_loadu_ps((const float*)(x + i)), 0));
#endif
  LOOMSPLIT_INDEPENDENT
  for (; i < length; ++i) out[i] = kConvert(x[i]);
}

template <class T, int kPart>
void take_part(void* result, const void* a, const void*, const void*, int64_t length) {
  for (int64_t i = 0; i < length; ++i) static_cast<T*>(result)[i] = static_cast<const T*>(a)[2 * i + kPart];
}

template <class T, unsigned kRepeated>
void join_parts(void* result, const void* a, const void* b, const void*, int64_t length) {
  T* out = static_cast<T*>(result);
  const Operand<T, kRepeated, 0> real(a);
  const Operand<T, kRepeated, 1> imaginary(b);
  for (int64_t i = 0; i < length; ++i) out[2 * i] = real[i], out[2 * i + 1] = imaginary[i];
}

template <class To, class From>
MapLoop conversion(Op op, unsigned repeated) {
  if constexpr (Complex<From> && Float<To>) {
    return op == Op::real ? take_part<To, 0> : take_part<To, 1>;
  } else if constexpr (Complex<To> && Float<From>) {
    return repeated == 0 ? join_parts<From, 0> : repeated == 1 ? join_parts<From, 1> : join_parts<From, 2>;
  } else if constexpr (Complex<To> || Complex<From>) {
    return nullptr;
  } else {
    if constexpr (sizeof(To) == sizeof(From) && std::is_integral_v<To> != std::is_integral_v<From>) {
      if (op == Op::bitcast) return convert<To, From, scalar::bitcast<To, From>>;
    }
    return convert<To, From, scalar::cast<To, From>>;
  }
}

inline MapLoop find_conversion(Op op, DType in, DType out, unsigned repeated) {
  return with_element(in, [&]<class From>() {
    return with_element(out, [&]<class To>() { return conversion<To, From>(op, repeated); });
  });
}

}  // namespace
}  // namespace loomsplit::kernels
