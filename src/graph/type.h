#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace loomsplit {

/// The numbers are stored in graph files. Kernels compute in the first five. The others are for storage: their values
/// are moved and converted, and tracing spells out their arithmetic in the first five.
enum class DType : uint8_t {
  // clang-format off
  float64, float32, int64, int32, boolean,
  float16, bfloat16, int16, int8, uint64, uint32, uint16, uint8, complex128, complex64,
  // clang-format on
};

enum class DTypeKind : uint8_t { floating, integer, unsigned_integer, boolean, complex };

struct DTypeTraits {
  std::string_view name;  ///< NumPy's.
  DTypeKind kind;
  uint8_t size;
  DType computed_as;  ///< A cast to it and back changes nothing. For a complex dtype, it is that of the parts.
};

constexpr auto kDTypeTraits = std::to_array<DTypeTraits>({
    {"float64", DTypeKind::floating, 8, DType::float64},
    {"float32", DTypeKind::floating, 4, DType::float32},
    {"int64", DTypeKind::integer, 8, DType::int64},
    {"int32", DTypeKind::integer, 4, DType::int32},
    {"bool", DTypeKind::boolean, 1, DType::boolean},
    {"float16", DTypeKind::floating, 2, DType::float32},
    {"bfloat16", DTypeKind::floating, 2, DType::float32},
    {"int16", DTypeKind::integer, 2, DType::int32},
    {"int8", DTypeKind::integer, 1, DType::int32},
    {"uint64", DTypeKind::unsigned_integer, 8, DType::int64},
    {"uint32", DTypeKind::unsigned_integer, 4, DType::int32},
    {"uint16", DTypeKind::unsigned_integer, 2, DType::int32},
    {"uint8", DTypeKind::unsigned_integer, 1, DType::int32},
    {"complex128", DTypeKind::complex, 16, DType::float64},
    {"complex64", DTypeKind::complex, 8, DType::float32},
});
constexpr size_t kDTypeCount = kDTypeTraits.size();

/// Throws `ErrorKind::invalid`.
[[noreturn]] void no_such_dtype(int64_t number);
/// Throws `ErrorKind::internal`.
[[noreturn]] void no_arithmetic(DType dtype);

constexpr const DTypeTraits& traits_of(DType dtype) {
  if (static_cast<size_t>(dtype) >= kDTypeCount) no_such_dtype(static_cast<int64_t>(dtype));
  return kDTypeTraits[static_cast<size_t>(dtype)];
}
constexpr std::string_view name_of(DType dtype) { return traits_of(dtype).name; }
constexpr DTypeKind kind_of(DType dtype) { return traits_of(dtype).kind; }
constexpr int64_t size_of(DType dtype) { return traits_of(dtype).size; }
constexpr DType computed_as(DType dtype) { return traits_of(dtype).computed_as; }
constexpr bool is_for_storage(DType dtype) { return dtype > DType::boolean; }
constexpr bool is_float(DType dtype) { return kind_of(dtype) == DTypeKind::floating; }
constexpr bool is_complex(DType dtype) { return kind_of(dtype) == DTypeKind::complex; }
constexpr bool is_index(DType dtype) { return dtype == DType::int64 || dtype == DType::int32; }
constexpr bool is_inexact(DType dtype) { return is_float(dtype) || is_complex(dtype); }

DType parse_dtype(std::string_view name);

/// A boolean element.
using Bool = uint8_t;

/// Calls `f.operator()<T>()` with the C++ type of a dtype that isn't for storage. See also elements.h.
template <class F>
constexpr auto with_type(DType dtype, F f) {
  switch (dtype) {
    case DType::float64:
      return f.template operator()<double>();
    case DType::float32:
      return f.template operator()<float>();
    case DType::int64:
      return f.template operator()<int64_t>();
    case DType::int32:
      return f.template operator()<int32_t>();
    case DType::boolean:
      return f.template operator()<Bool>();
    default:
      no_arithmetic(dtype);
  }
}

using Shape = absl::InlinedVector<int64_t, 4>;

/// Arrays are dense and row-major. A boolean is one byte, 0 or 1.
struct Type {
  DType dtype = DType::float64;
  Shape shape;

  int64_t elements() const {
    int64_t count = 1;
    for (const int64_t extent : shape) count *= extent;
    return count;
  }
  int64_t bytes() const { return elements() * size_of(dtype); }

  bool operator==(const Type&) const = default;
  void serialize(auto& archive) { archive(dtype, shape); }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Type& type) {
    return Hash::combine(std::move(hash), type.dtype, type.shape);
  }
};

/// Such as "float64[3,4]".
std::string to_string(const Type& type);

/// Throws `ErrorKind::invalid` unless the type is within the limits, so that `elements` and `bytes` can't overflow.
void validate(const Type& type);
void validate_size(const Type& type, uint64_t bytes);
/// Also checks that `data` is an array of that type.
void validate(const Type& type, ByteView data);

}  // namespace loomsplit
