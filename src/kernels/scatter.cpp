// Updates at computed places, applied one after another.
#include <algorithm>

#include "graph/attributes.h"
#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

/// A row shorter than this isn't worth a call of a vector loop.
constexpr int64_t kLongRow = 16;

template <class T>
T replace(T /*old*/, T update) {
  return update;
}

/// `combine_rows` does for a row what `kCombine` does for an element, or is null to copy.
template <class T, T (*kCombine)(T, T)>
KernelPtr make_combining(const Signature& signature, MapLoop combine_rows) {
  const std::span<const int64_t> shape = signature.result.shape;
  const int64_t rows = product(shape.first(indexed_axes(signature))),
                length = product(shape.subspan(indexed_axes(signature)));
  const std::optional<Band> band = band_of(signature);
  const int64_t first_row = band ? rows / shape[0] * band->first : 0;
  const int64_t all_rows = band ? rows / shape[0] * band->whole_extent : rows;
  return kernel_from([=, count = signature.operands[1].elements()](void* result, Operands in, void*) {
    T* out = static_cast<T*>(result);
    const T* updates = static_cast<const T*>(in[2]);
    if (result != in[0]) std::copy_n(static_cast<const T*>(in[0]), rows * length, out);
    for (const int64_t place : indices_at(in[1], count)) {
      const int64_t at = checked_from_either_end(place, all_rows) - first_row;
      const T* update = std::exchange(updates, updates + length);
      if (at < 0 || at >= rows) continue;
      T* row = out + at * length;
      if (length < kLongRow) {
        for (int64_t i = 0; i < length; ++i) row[i] = kCombine(row[i], update[i]);
      } else if (combine_rows != nullptr) {
        combine_rows(row, row, update, nullptr, length);
      } else {
        std::copy_n(update, length, row);
      }
    }
  });
}

}  // namespace

KernelPtr make_ravel_index(const Signature& signature) {
  return kernel_from([sizes = signature.attrs, count = signature.result.elements()](void* result, Operands in, void*) {
    auto* places = static_cast<int64_t*>(result);
    std::fill_n(places, count, 0);
    for (size_t axis = 0; axis < sizes.size(); ++axis) {
      const int64_t size = sizes[axis], *indices = static_cast<const int64_t*>(in[axis]);
      for (int64_t i = 0; i < count; ++i) places[i] = places[i] * size + checked_from_either_end(indices[i], size);
    }
  });
}

KernelPtr make_scatter(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  return with_type(dtype, [&]<class T>() {
    switch (signature.op) {
      case Op::scatter_add:
        return make_combining<T, scalar::add<T>>(signature, map_loop(loops, Op::add, dtype));
      case Op::scatter_mul:
        return make_combining<T, scalar::mul<T>>(signature, map_loop(loops, Op::mul, dtype));
      case Op::scatter_min:
        return make_combining<T, scalar::minimum<T>>(signature, map_loop(loops, Op::minimum, dtype));
      case Op::scatter_max:
        return make_combining<T, scalar::maximum<T>>(signature, map_loop(loops, Op::maximum, dtype));
      case Op::scatter:
        return make_combining<T, replace<T>>(signature, nullptr);
      default:
        no_kernel(signature.op);
    }
  });
}

}  // namespace loomsplit::kernels
