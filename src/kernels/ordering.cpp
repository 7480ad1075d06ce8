// Sorting. Values become unsigned keys with their index attached, and the keys are sorted stably.
#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "graph/attributes.h"
#include "kernels/families.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

struct Entry {
  uint64_t key;
  int64_t index;
};

/// Both zeros have one key, and all NaNs the greatest.
template <class T>
uint64_t key_of(T x) {
  if constexpr (Float<T>) {
    using Bits = std::conditional_t<sizeof(T) == 8, uint64_t, uint32_t>;
    constexpr Bits kSign = Bits{1} << (8 * sizeof(T) - 1);
    if (scalar::is_nan(x)) return static_cast<Bits>(-1);
    const Bits bits = std::bit_cast<Bits>(x + T{0});
    return bits ^ (bits & kSign ? static_cast<Bits>(-1) : kSign);
  } else {
    return scalar::wrapping(scalar::sub(x, kLeast<T>));
  }
}

/// A stable radix sort from the highest byte in which the keys differ. `spare` is as long as `entries`.
void sort_entries(Entry* entries, Entry* spare, int64_t count) {
  constexpr int64_t kFewest = 32;
  if (count < kFewest) {
    for (int64_t i = 1; i < count; ++i) {
      const Entry entry = entries[i];
      int64_t at = i;
      for (; at > 0 && entry.key < entries[at - 1].key; --at) entries[at] = entries[at - 1];
      entries[at] = entry;
    }
    return;
  }
  const std::span all(entries, count);
  const auto [least, greatest] = std::ranges::minmax(all, {}, &Entry::key);
  if (least.key == greatest.key) return;
  const int shift = std::max(0, static_cast<int>(std::bit_width(greatest.key - least.key)) - 8);
  const auto digit = [shift, base = least.key](const Entry& entry) { return (entry.key - base) >> shift; };
  std::array<int64_t, 257> next{};
  for (const Entry& entry : all) ++next[digit(entry) + 1];
  for (size_t d = 1; d < next.size(); ++d) next[d] += next[d - 1];
  for (const Entry& entry : all) spare[next[digit(entry)]++] = entry;
  std::copy_n(spare, count, entries);
  for (int64_t d = 0, first = 0; first < count; first = next[d++]) {
    if (next[d] - first > 1) sort_entries(entries + first, spare, next[d] - first);
  }
}

/// Leaves the indices of the least `wanted` keys in `entries`, in order. There is room for twice the `count`.
void order_by(auto key_at, int64_t count, int64_t wanted, Entry* entries, OrderLoop order_few) {
  if (count <= kMostKeysToOrder) {
    int64_t keys[kMostKeysToOrder + kSpareKeys], order[kMostKeysToOrder];
    for (int64_t i = 0; i < count; ++i) keys[i] = static_cast<int64_t>(key_at(i)) ^ INT64_MIN;
    if (order_few(order, keys, count)) {
      for (int64_t i = 0; i < wanted; ++i) entries[i] = {static_cast<uint64_t>(keys[order[i]] ^ INT64_MIN), order[i]};
      return;
    }
  }
  for (int64_t i = 0; i < count; ++i) entries[i] = {key_at(i), i};
  sort_entries(entries, entries + count, count);
}

/// For integers with few different values. Returns false if they are too far apart.
template <class T>
bool order_by_counting(int64_t* __restrict order, std::span<const T> keys, int64_t* __restrict next) {
  const auto [least, greatest] = std::ranges::minmax(keys);
  const uint64_t first = key_of(least), range = key_of(greatest) - first;
  if (range >= keys.size()) return false;
  std::fill_n(next, range + 2, 0);
  for (const T key : keys) ++next[key_of(key) - first + 1];
  std::partial_sum(next, next + range + 1, next);
  for (int64_t i = 0; const T key : keys) order[next[key_of(key) - first]++] = i++;
  return true;
}

template <class T>
KernelPtr make_sort(AroundAxis shape, bool gives_indices, OrderLoop order_few) {
  return kernel_from([=](void* result, Operands operands, void* workspace) {
    const auto [outer, length, inner] = shape;
    auto* entries = static_cast<Entry*>(workspace);
    for (int64_t line = 0; line < outer * inner; ++line) {
      const int64_t first = line / inner * length * inner + line % inner;
      const T* in = static_cast<const T*>(operands[0]) + first;
      if constexpr (std::is_same_v<T, int32_t> || std::is_same_v<T, int64_t>) {
        if (gives_indices && inner == 1 && length > kMostKeysToOrder &&
            order_by_counting(static_cast<int64_t*>(result) + first, std::span(in, length),
                              static_cast<int64_t*>(workspace)))
          continue;
      }
      order_by([in, step = inner](int64_t i) { return key_of(in[i * step]); }, length, length, entries, order_few);
      if (gives_indices) {
        for (int64_t i = 0; i < length; ++i) static_cast<int64_t*>(result)[first + i * inner] = entries[i].index;
      } else {
        for (int64_t i = 0; i < length; ++i) static_cast<T*>(result)[first + i * inner] = in[entries[i].index * inner];
      }
    }
  });
}

int64_t room_for_top(int64_t k, int64_t length) {
  return length <= std::min(8 * k, kMostKeysToOrder) ? length : std::min(2 * k, length);
}

/// Collects what beats the k-th best so far, and sorts whenever its room is full, so most elements cost one comparison.
template <class T>
KernelPtr make_top_k(AroundAxis shape, int64_t k, TopLoop top_few, OrderLoop order_few, SearchLoop first_above) {
  return kernel_from([=](void* result, Operands operands, void* workspace) {
    auto* best = static_cast<Entry*>(workspace);
    auto* out = static_cast<int64_t*>(result);
    const T* in = static_cast<const T*>(operands[0]);
    const int64_t length = shape.length, room = room_for_top(k, length);
    for (int64_t row = 0; row < shape.outer; ++row, in += length, out += k) {
      if (top_few != nullptr && top_few(out, in, length, k)) continue;
      order_by([in](int64_t i) { return ~key_of(in[i]); }, room, k, best, order_few);
      for (int64_t i = room; i < length;) {
        const int64_t worst = best[k - 1].index;
        int64_t count = k;
        for (; i < length && count < room; ++i) {
          if (in[i] <= in[worst]) i = first_above(in, worst, i, length);
          if (i < length) best[count++] = {~key_of(in[i]), i};
        }
        sort_entries(best, best + room, count);
      }
      std::ranges::transform(best, best + k, out, &Entry::index);
    }
  });
}

}  // namespace

size_t ordering_workspace(const Signature& signature) {
  const Shape& shape = signature.operands[0].shape;
  return 2 * sizeof(Entry) *
         (signature.op == Op::top_k ? room_for_top(signature.result.shape.back(), shape.back())
                                    : shape[axis_of(signature)]);
}

KernelPtr make_ordering(const Signature& signature, const Loops& loops) {
  const Type& x = signature.operands[0];
  return with_type(x.dtype, [&]<class T>() {
    if (signature.op == Op::top_k)
      return make_top_k<T>(around_axis(x.shape, x.shape.size() - 1), signature.result.shape.back(),
                           loops.top_few(x.dtype), loops.order_few, loops.first_above(x.dtype));
    return make_sort<T>(around_axis(x.shape, axis_of(signature)), signature.op == Op::argsort, loops.order_few);
  });
}

}  // namespace loomsplit::kernels
