// Random arrays, and memory that faults when it is overrun.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstring>
#include <random>

#include "base/error.h"
#include "kernels/kernel.h"
#include "kernels/scalar.h"

namespace loomsplit::testing {

constexpr DType kDTypes[] = {DType::float64, DType::float32, DType::int64, DType::int32, DType::boolean};
static_assert(is_for_storage(DType{std::size(kDTypes)}));

/// Bytes that touch an inaccessible page at one end.
class GuardedBuffer {
 public:
  explicit GuardedBuffer(ByteView bytes, bool guard_end = true) : size_(bytes.size()) {
    const size_t page = getpagesize(), usable = (size_ / page + 1) * page;
    mapped_ = usable + 2 * page;
    base_ = static_cast<char*>(mmap(nullptr, mapped_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    ensure(base_ != MAP_FAILED && mprotect(base_ + page, usable, PROT_READ | PROT_WRITE) == 0, "out of memory");
    data_ = base_ + page + (guard_end ? usable - size_ : 0);
    bytes.copy(data_, size_);
  }
  GuardedBuffer(const GuardedBuffer&) = delete;
  ~GuardedBuffer() { munmap(base_, mapped_); }

  char* data() const { return data_; }
  Bytes bytes() const { return {data_, size_}; }

 private:
  size_t size_, mapped_;
  char *base_, *data_;
};

/// Stands for memory that holds nothing yet.
inline Bytes garbage(size_t size, size_t alignment = 1) {
  return Bytes((size + alignment - 1) / alignment * alignment, '\x5b');
}

inline Bytes canonical(DType dtype, Bytes bytes) {
  kernels::canonicalize_nans(dtype, bytes.data(), bytes.size() / size_of(dtype));
  return bytes;
}

inline Bytes run_kernel(const kernels::Signature& signature, const std::vector<Bytes>& operands, kernels::Isa isa) {
  std::vector<std::unique_ptr<GuardedBuffer>> buffers;
  std::vector<const void*> pointers;
  for (const Bytes& operand : operands) pointers.push_back(buffers.emplace_back(new GuardedBuffer(operand))->data());
  const GuardedBuffer result(garbage(signature.result.bytes())), workspace(garbage(workspace_bytes(signature), 64));
  make_kernel(signature, isa)->run(result.data(), pointers.data(), workspace.data());
  return canonical(signature.result.dtype, result.bytes());
}

struct Array {
  Type type;
  Bytes data;

  bool operator==(const Array&) const = default;
};

inline Array run(kernels::Isa isa, Op op, const std::vector<Array>& operands, const Attrs& attrs = {}) {
  kernels::Signature signature{op, attrs};
  std::vector<const Type*> types;
  std::vector<Bytes> data;
  for (const Array& operand : operands) {
    signature.operands.push_back(operand.type), types.push_back(&operand.type), data.push_back(operand.data);
  }
  signature.result = infer_type(op, types, attrs);
  return {signature.result, run_kernel(signature, data, isa)};
}

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  int64_t between(int64_t least, int64_t greatest) { return least + engine_() % (greatest - least + 1); }
  bool one_in(int64_t cases) { return between(1, cases) == 1; }
  auto pick(const auto& items) { return std::data(items)[between(0, std::size(items) - 1)]; }
  template <class T>
  T pick(std::initializer_list<T> items) {
    return items.begin()[between(0, items.size() - 1)];
  }

  DType any_dtype() { return static_cast<DType>(between(0, kDTypeCount - 1)); }

  /// Those of a storage dtype have any bits.
  Bytes array(const Type& type) {
    if (is_for_storage(type.dtype)) {
      Bytes bits(type.bytes(), '\0');
      for (char& byte : bits) byte = static_cast<char>(one_in(4) ? pick({0, 0x7c, 0x7f, 0x80, 0xff}) : engine_());
      return bits;
    }
    const int64_t corner_odds = pick<int64_t>({3, 100, 1'000'000, 1'000'000});
    return with_type(type.dtype, [&]<class T>() {
      std::vector<T> values(type.elements());
      for (T& value : values) value = one_in(corner_odds) ? corner<T>() : ordinary<T>();
      return Bytes(reinterpret_cast<const char*>(values.data()), type.bytes());
    });
  }

 private:
  template <class T>
  T ordinary() {
    if constexpr (kernels::Float<T>) return std::ldexp(between(-(1LL << 53), 1LL << 53), between(-56, -49));
    return kernels::Boolean<T> ? between(0, 1) : between(-50, 50);
  }

  template <class T>
  T corner() {
    using Limits = std::numeric_limits<T>;
    if constexpr (kernels::Float<T>) {
      const T anywhere = std::ldexp(ordinary<T>(), between(Limits::min_exponent, Limits::max_exponent));
      const T size = pick<T>({0, 1, 2, 0.5, 0x1p31, 0x1p63, T(709.7827), T(88.72), Limits::max(), Limits::denorm_min(),
                              Limits::infinity(), Limits::quiet_NaN(), anywhere, anywhere, anywhere});
      return one_in(2) ? size : -size;
    }
    return kernels::Boolean<T> ? 0 : pick<T>({0, 1, T(-1), Limits::min(), Limits::max(), T(engine_())});
  }

  std::mt19937_64 engine_;
};

}  // namespace loomsplit::testing
