// What the kernels of matrices in slots share: see journal/multigrid.md.
#pragma once

#include <algorithm>

#include "graph/picked_slots.h"
#include "kernels/families.h"
#include "kernels/indices.h"

namespace loomsplit::kernels {

/// The last operand, which has a row for each slot.
template <class T>
class SlotRows {
 public:
  /// Where the rows lie in one call.
  struct Reader {
    const int32_t* indices;
    const T *first, *more;
    int64_t own, last;

    /// An index is only wrong in a run that has already failed.
    [[gnu::always_inline]] const T* at(int64_t slot, int64_t length) const {
      const int64_t index = indices == nullptr ? slot : indices[slot];
      if (static_cast<uint64_t>(index) < static_cast<uint64_t>(own)) [[likely]]
        return first + index * length;
      const int64_t sound = std::clamp<int64_t>(from_either_end(index, own), 0, last);
      return sound < own ? first + sound * length : more + (sound - own) * length;
    }
  };

  explicit SlotRows(const Signature& signature)
      : picks_(signature.op == Op::picked_slots), place_(signature.operands.size() - (picks_ ? 3 : 1)) {
    if (picks_) own_ = signature.operands[place_ + 1].shape[0], all_ = own_ + signature.operands.back().shape[0];
  }

  Reader in(Operands operands) const {
    const auto at = [&](size_t after) { return static_cast<const T*>(operands[place_ + after]); };
    if (!picks_) return {nullptr, at(0), nullptr, INT64_MAX, 0};
    return {static_cast<const int32_t*>(operands[place_]), at(1), at(2), own_, all_ - 1};
  }

 private:
  bool picks_;
  size_t place_;
  int64_t own_ = 0, all_ = 0;
};

/// The operation as it would be if its rows had been copied out.
inline Signature unpicked(Signature signature) {
  if (signature.op != Op::picked_slots) return signature;
  const Type rows = picked_rows(signature.operands.rbegin()[2], signature.operands.back());
  signature.operands.resize(signature.operands.size() - 2);
  signature.operands.back() = rows;
  signature.op = static_cast<Op>(signature.attrs.back());
  signature.attrs.pop_back();
  return signature;
}

/// The slots that a row uses.
[[gnu::always_inline]] inline int64_t used_slots(const void* counts, int64_t row, int64_t slots) {
  return std::clamp<int64_t>(static_cast<const int32_t*>(counts)[row], 0, slots);
}

template <class T>
[[gnu::always_inline]] inline void prefetch_all(const T* first, int64_t count) {
  for (int64_t k = 0; k < count; k += 64 / sizeof(T)) __builtin_prefetch(first + k);
}

/// Calls `make<kSide>()` with a common side of a block, or else with 0.
template <int64_t... kSides>
KernelPtr with_side(int64_t side, auto make) {
  KernelPtr made;
  ((side == kSides && (made = make.template operator()<kSides>())) || ...);
  return made ? std::move(made) : make.template operator()<0>();
}

KernelPtr make_slot_product(const Signature& signature);
KernelPtr make_merge_rows(const Signature& signature);
size_t merge_rows_workspace(const Signature& signature);

}  // namespace loomsplit::kernels
