// Products of sparse matrices, as they are given or packed.
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/packed_pattern.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

[[noreturn]] void wrong_extent(int64_t row, int64_t first, int64_t end, int64_t entries) {
  fail_run("indptr gives row {} the entries {} to {}, which is out of range for {} entries", row, first, end, entries);
}

/// Some columns of one row of a sparse product. Their count is fixed, so that their sums stay in registers.
template <int64_t kCount, class T, class Index>
void multiply_row(T* out, std::span<const Index> indices, const T* data, const T* x, int64_t height, int64_t width) {
  std::array<T, kCount> sums{};
  for (const Index index : indices) {
    const T *row = x + checked(index, height) * width, entry = *data++;
    for (int64_t i = 0; i < kCount; ++i) sums[i] = scalar::add(sums[i], scalar::mul(entry, row[i]));
  }
  std::ranges::copy(sums, out);
}

template <class T, class Index, bool kIsVector = true>
KernelPtr make_typed_spmv(const Signature& signature) {
  const AroundAxis shape = around_axis(signature.operands[3].shape, 0);
  if (kIsVector && shape.inner != 1) return make_typed_spmv<T, Index, false>(signature);
  const int64_t rows = signature.result.shape[0], entries = signature.operands[1].elements();
  return kernel_from([=](void* result, Operands in, void*) {
    const auto *starts = static_cast<const Index*>(in[0]), *indices = static_cast<const Index*>(in[1]);
    const T *data = static_cast<const T*>(in[2]), *x = static_cast<const T*>(in[3]);
    const int64_t height = shape.length, width = kIsVector ? 1 : shape.inner;
    for (int64_t row = 0; row < rows; ++row) {
      const int64_t first = starts[row], end = starts[row + 1];
      if (first < 0 || end < first || end > entries) wrong_extent(row, first, end, entries);
      const std::span<const Index> named(indices + first, indices + end);
      T* out = static_cast<T*>(result) + row * width;
      int64_t done = 0;
      for (; done + 16 <= width; done += 16) multiply_row<16>(out + done, named, data + first, x + done, height, width);
      for (; done + 4 <= width; done += 4) multiply_row<4>(out + done, named, data + first, x + done, height, width);
      for (; done < width; ++done) multiply_row<1>(out + done, named, data + first, x + done, height, width);
      if (width == 0) std::ranges::for_each(named, [&](Index index) { checked(index, height); });
    }
  });
}

void report(const PackedHeader::Fault& fault, int64_t entries) {
  const auto first = std::bit_cast<int64_t>(fault.first), end = std::bit_cast<int64_t>(fault.end);
  if (fault.kind == PackedHeader::Fault::extent) wrong_extent(fault.row, first, end, entries);
  if (fault.kind == PackedHeader::Fault::index) out_of_range(first, end);
}

const PackedHeader& header_of(const void* pattern) { return *static_cast<const PackedHeader*>(pattern); }

std::span<const Slice> interior_of(const void* pattern) {
  return {reinterpret_cast<const Slice*>(&header_of(pattern) + 1),
          static_cast<size_t>(header_of(pattern).interior_slices)};
}

std::span<const Slice> boundary_of(const void* pattern) {
  const std::span<const Slice> interior = interior_of(pattern);
  return {interior.data() + interior.size(), static_cast<size_t>(header_of(pattern).boundary_slices)};
}

PackedProduct product_of(void* out, int64_t rows, const void* pattern, const void* entries,
                         std::span<const Slice> slices) {
  return {out, rows, static_cast<const int32_t*>(pattern), slices.data(), std::ssize(slices), entries, {}, 0, 0};
}

uintptr_t base_of(const void* part, int64_t bytes_before) { return reinterpret_cast<uintptr_t>(part) - bytes_before; }

}  // namespace

KernelPtr make_spmv(const Signature& signature) {
  return with_type(signature.result.dtype, [&]<class T>() {
    return signature.operands[0].dtype == DType::int32 ? make_typed_spmv<T, int32_t>(signature)
                                                       : make_typed_spmv<T, int64_t>(signature);
  });
}

KernelPtr make_interior_product(const Signature& signature, const Loops& loops) {
  const SlicesLoop multiply = loops.slices(signature.result.dtype, true);
  const int64_t rows = signature.result.elements(), entries = signature.operands[1].elements();
  const int64_t item = size_of(signature.result.dtype), own_begin = first_own_column(signature);
  return kernel_from([=](void* result, Operands in, void*) {
    report(header_of(in[0]).fault, entries);
    PackedProduct product = product_of(result, rows, in[0], in[1], interior_of(in[0]));
    product.bases[1] = base_of(in[2], own_begin * item);
    multiply(product);
  });
}

KernelPtr make_boundary_product(const Signature& signature, const Loops& loops) {
  const SlicesLoop multiply = loops.slices(signature.result.dtype, false);
  const int64_t rows = signature.result.elements(), item = size_of(signature.result.dtype);
  const auto own_begin = static_cast<int32_t>(signature.operands[3].elements());
  const auto own_end = static_cast<int32_t>(own_begin + signature.operands[4].elements());
  return kernel_from([=](void* result, Operands in, void*) {
    if (result != in[0]) std::memcpy(result, in[0], rows * item);
    PackedProduct product = product_of(result, rows, in[1], in[2], boundary_of(in[1]));
    std::ranges::copy(std::array{base_of(in[3], 0), base_of(in[4], own_begin * item), base_of(in[5], own_end * item)},
                      product.bases);
    product.own_begin = own_begin, product.own_end = own_end;
    multiply(product);
  });
}

}  // namespace loomsplit::kernels
