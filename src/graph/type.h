#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace loomsplit {

/// The numbers are stored in graph files. Code that tells dtypes apart uses `with_type`, or a switch with no default,
/// so that a new one fails to compile wherever it isn't handled.
enum class DType : uint8_t { float64, float32, int64, int32, boolean };

enum class DTypeKind : uint8_t { none, floating, integer, boolean };

/// `none` for a number that names no dtype.
constexpr DTypeKind kind_of(DType dtype) {
  switch (dtype) {
    case DType::float64:
    case DType::float32:
      return DTypeKind::floating;
    case DType::int64:
    case DType::int32:
      return DTypeKind::integer;
    case DType::boolean:
      return DTypeKind::boolean;
  }
  return DTypeKind::none;
}

constexpr bool is_float(DType dtype) { return kind_of(dtype) == DTypeKind::floating; }

constexpr size_t kDTypeCount = [] {
  uint8_t count = 0;
  while (kind_of(DType{count}) != DTypeKind::none) ++count;
  return count;
}();

/// Throws `ErrorKind::invalid`.
[[noreturn]] void no_such_dtype(int64_t number);

/// A boolean element.
using Bool = uint8_t;

/// Calls `f.operator()<T>()` with the dtype's C++ type.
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
  }
  no_such_dtype(static_cast<int64_t>(dtype));
}

constexpr int64_t size_of(DType dtype) {
  return with_type(dtype, []<class T>() { return int64_t{sizeof(T)}; });
}

/// NumPy's name: "float64", "bool".
std::string_view name_of(DType dtype);
DType parse_dtype(std::string_view name);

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
