#include <algorithm>

#include "kernels/families.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

struct Run {
  int64_t first, number;
};

template <class From, class To>
KernelPtr make_typed(const Signature& signature) {
  const auto count = signature.result.elements(), rows = signature.operands[1].shape[0];
  return kernel_from([=](void* result, Operands in, void*) {
    const Run *const begin = static_cast<const Run*>(in[1]), *const last = begin + rows - 1, *run = begin;
    for (int64_t i = 0; i < count; ++i) {
      const int64_t index = static_cast<const From*>(in[0])[i];
      if (index < run->first || (run < last && index >= run[1].first)) {
        run = std::ranges::upper_bound(begin + 1, last + 1, index, {}, &Run::first) - 1;
      }
      static_cast<To*>(result)[i] = static_cast<To>(scalar::add(scalar::sub(index, run->first), run->number));
    }
  });
}

}  // namespace

KernelPtr make_renumber(const Signature& signature) {
  const auto from = [&]<class From>(From) {
    return signature.result.dtype == DType::int32 ? make_typed<From, int32_t>(signature)
                                                  : make_typed<From, int64_t>(signature);
  };
  return signature.operands[0].dtype == DType::int32 ? from(int32_t{}) : from(int64_t{});
}

}  // namespace loomsplit::kernels
