// See packed_pattern.h.
#include <algorithm>
#include <bit>

#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/slice_extents.h"

namespace loomsplit::kernels {
namespace {

template <class Record>
const Record* records_of(const PackedHeader& header, const Slice& slice) {
  return reinterpret_cast<const Record*>(reinterpret_cast<const int32_t*>(&header) + slice.first_word);
}

std::span<const Slice> all_slices(const PackedHeader& header) {
  return {reinterpret_cast<const Slice*>(&header + 1),
          static_cast<size_t>(header.interior_slices + header.boundary_slices)};
}

template <class T, class Index>
void pack_slice(T* packed, const PackedHeader& header, const Slice& slice, const Index* starts, const T* data,
                int64_t rows) {
  const bool has_diagonals = slice.kind == Slice::Kind::diagonals;
  const SliceRows* lanes = has_diagonals ? &kAdjacentRows : records_of<SliceRows>(header, slice);
  SliceExtents extents(starts, rows, slice.first_row, *lanes);
  T* out = packed + slice.first_entry;
  const auto take = [&](unsigned mask) {
    for (; mask != 0; mask &= mask - 1) *out++ = data[extents.begin[std::countr_zero(mask)]++];
  };
  if (has_diagonals) {
    for (const Diagonal& step : std::span(records_of<Diagonal>(header, slice), slice.steps)) take(step.mask);
  } else if (slice.kind == Slice::Kind::rows) {
    for (int64_t lane = 0; lane < kSliceRows; ++lane)
      out = std::copy_n(data + extents.begin[lane], extents.length(lane), out);
  } else {
    for (const uint8_t mask : std::span(reinterpret_cast<const uint8_t*>(lanes + 1), slice.steps)) take(mask);
  }
}

template <class T, class Index>
KernelPtr make_typed(const Signature& signature) {
  const int64_t rows = signature.operands[1].elements() - 1;
  return kernel_from([=](void* result, Operands in, void*) {
    T* packed = static_cast<T*>(result);
    const PackedHeader& header = *static_cast<const PackedHeader*>(in[0]);
    for (const Slice& slice : all_slices(header))
      pack_slice(packed, header, slice, static_cast<const Index*>(in[1]), static_cast<const T*>(in[2]), rows);
  });
}

}  // namespace

KernelPtr make_pack_entries(const Signature& signature) {
  return with_index_type(signature.operands[1], [&]<class Index>() {
    return (signature.result.dtype == DType::float32 ? make_typed<float, Index> : make_typed<double, Index>)(signature);
  });
}

}  // namespace loomsplit::kernels
