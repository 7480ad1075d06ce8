#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace loomsplit {

/// The numbers are stored in graph files.
enum class DType : uint8_t { float64, float32, int64, int32, boolean };

constexpr int64_t size_of(DType dtype) {
  if (dtype == DType::boolean) return 1;
  return dtype == DType::float64 || dtype == DType::int64 ? 8 : 4;
}

constexpr bool is_float(DType dtype) { return dtype == DType::float64 || dtype == DType::float32; }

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
/// Also checks that `data` is an array of that type.
void validate(const Type& type, ByteView data);

}  // namespace loomsplit
