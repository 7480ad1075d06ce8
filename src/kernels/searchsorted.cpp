// Bisection with no branch. Several searches take their steps together, so that none waits for its own loads.
#include <algorithm>

#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

constexpr int kTogether = 8;

template <int kCount, class T>
void bisect(int64_t* out, const T* sorted, int64_t size, const T* values, auto comes_before) {
  int64_t first[kCount] = {};
  for (int64_t left = size; left > 1; left -= left / 2) {
    const int64_t half = left / 2;
#pragma GCC unroll 8
    for (int i = 0; i < kCount; ++i) first[i] += half & -int64_t{comes_before(sorted[first[i] + half - 1], values[i])};
  }
  for (int i = 0; i < kCount; ++i) out[i] = first[i] + comes_before(sorted[first[i]], values[i]);
}

template <class T, bool kCountsEquals>
void search(int64_t* out, const T* sorted, int64_t size, const T* values, int64_t count) {
  if (size == 0) return std::fill(out, out + count, 0);
  const auto comes_before = [](T element, T value) { return kCountsEquals ? element <= value : element < value; };
  int64_t i = 0;
  for (; i + kTogether <= count; i += kTogether) bisect<kTogether>(out + i, sorted, size, values + i, comes_before);
  for (; i < count; ++i) bisect<1>(out + i, sorted, size, values + i, comes_before);
  for (i = 0; i < count && std::is_floating_point_v<T>; ++i) {
    if (values[i] != values[i])
      bisect<1>(out + i, sorted, size, values + i, [](T element, T) { return kCountsEquals || element == element; });
  }
}

}  // namespace

KernelPtr make_searchsorted(const Signature& signature) {
  const int64_t size = signature.operands[0].elements(), count = signature.result.elements();
  return with_type(signature.operands[0].dtype, [&]<class T>() {
    const auto find = signature.attrs[0] != 0 ? search<T, true> : search<T, false>;
    return kernel_from([=](void* result, Operands in, void*) {
      find(static_cast<int64_t*>(result), static_cast<const T*>(in[0]), size, static_cast<const T*>(in[1]), count);
    });
  });
}

}  // namespace loomsplit::kernels
