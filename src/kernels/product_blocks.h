// How a dense product is cut to suit the caches: see journal/dense-products.md. No bit depends on it.
// This header follows the rule at the top of scalar.h.
#pragma once

#include "kernels/loops.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {

/// What the loops for floats and an `int8` second operand are given.
struct ScaledProduct : Product {
  const void* scales = nullptr;  ///< If not null, each column of `b` is widened and multiplied by its own first.
};

namespace {

template <class T, class Stored>
constexpr bool kMayBeScaled = Float<T>&& std::is_same_v<Stored, int8_t>;

template <class T, class Stored>
const T* scales_of(const Product& product) {
  return kMayBeScaled<T, Stored> ? static_cast<const T*>(static_cast<const ScaledProduct&>(product).scales) : nullptr;
}

/// The widest panel of `b`, of any instruction set.
inline constexpr int64_t kPanelBytes = 256;
/// A deep panel, and a block of `a` as deep, stay in the second-level cache. The rows suit tiles of any height.
inline constexpr int64_t kDeepPanel = 512, kMostBlockRows = 288, kBlockRowsMultiple = 24;
/// With up to this many rows, a product waits for `b` rather than for its arithmetic.
inline constexpr int64_t kFewRows = 16;

/// Cuts `count` rows into the fewest blocks of about one size.
inline int64_t rows_of_a_block(int64_t count) {
  if (count <= kMostBlockRows) return count;
  const int64_t blocks = (count - 1) / kMostBlockRows + 1;
  return ((count - 1) / blocks / kBlockRowsMultiple + 1) * kBlockRowsMultiple;
}

/// Only then may panels be deep, and `a` be copied.
inline bool reuses_both(const Product& product, int64_t item) {
  return product.m > kFewRows && product.n * item > 2 * kPanelBytes;
}

/// Copies are made in whole vectors. In `a`'s, one more line spreads the rows over the cache's sets.
inline int64_t copied_depth(const Product& product) { return (lesser(product.k, kDeepPanel) + 15) / 16 * 16; }
inline int64_t copied_row_bytes(const Product& product, int64_t item) { return copied_depth(product) * item + 64; }

/// It also serves any part of the product.
inline int64_t workspace_of(const Product& product, int64_t item) {
  if (!reuses_both(product, item)) return kMatmulWorkspaceBytes;
  return kMatmulWorkspaceBytes + copied_depth(product) * kPanelBytes +
         lesser(product.m + 15, kMostBlockRows) * copied_row_bytes(product, item);
}

}  // namespace
}  // namespace loomsplit::kernels
