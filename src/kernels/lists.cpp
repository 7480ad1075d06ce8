// The lists with which workers exchange rows. The compiler has counted the indices, which gives each list its length.
// In a run that has failed elsewhere they may be anything, and the kernels still stay inside their arrays.
#include <algorithm>
#include <bit>
#include <numeric>

#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/marks.h"

namespace loomsplit::kernels {
namespace {

template <class Index>
KernelPtr make_mark_rows(const Signature& signature) {
  const int64_t count = signature.operands[0].elements(), words = signature.result.shape[0];
  return kernel_from([=, attrs = signature.attrs](void* result, Operands in, void*) {
    const int64_t size = attrs[0], first = attrs[1];
    const uint64_t rows = attrs[2] - first;
    const std::span marks(static_cast<Marks*>(result), words);
    std::ranges::fill(marks, Marks{});
    const auto fetch = [&](int64_t index) {
      prefetch_row(result, static_cast<uint64_t>(index - first) / 64, sizeof(Marks));
    };
    for_each_index(indices_at<Index>(in[0], count), marks.size_bytes(), fetch, [&](int64_t index) {
      if (const uint64_t row = from_either_end(index, size) - first; row < rows) marks[row / 64].bits |= bit_of(row);
    });
    for (size_t run = 3; run < attrs.size(); run += 2) {
      for (int64_t row = attrs[run] - first, end = attrs[run + 1] - first; row < end; row += 64 - row % 64) {
        marks[row / 64].bits |= -bit_of(row) & (end / 64 > row / 64 ? UINT64_MAX : bit_of(end) - 1);
      }
    }
    for (int64_t before = 0; Marks & some : marks) some.before = std::exchange(before, before + count_of(some.bits));
  });
}

KernelPtr make_list_rows(const Signature& signature) {
  const int64_t begin = signature.attrs[0], count = signature.attrs[1], origin = signature.attrs[2];
  return kernel_from([=, words = signature.operands[0].shape[0]](void* result, Operands in, void*) {
    auto *out = static_cast<int32_t*>(result), *const end = out + count;
    for (int64_t word = begin / 64; word < words && out < end; ++word) {
      uint64_t bits = static_cast<const Marks*>(in[0])[word].bits & (word == begin / 64 ? -bit_of(begin) : UINT64_MAX);
      for (; bits != 0 && out < end; bits &= bits - 1) {
        *out++ = static_cast<int32_t>(word * 64 + std::countr_zero(bits) - origin);
      }
    }
    std::fill(out, end, 0);
  });
}

template <class Index>
KernelPtr make_renumber(const Signature& signature) {
  const int64_t count = signature.result.elements(), size = signature.attrs[0], first = signature.attrs[1];
  const uint64_t last = signature.operands[1].shape[0] * 64 - 1;
  return kernel_from([=](void* result, Operands in, void*) {
    const Marks& end = static_cast<const Marks*>(in[1])[last / 64];
    const uint64_t most = end.before + count_of(end.bits) - 1;
    const auto* const marks = static_cast<const Marks*>(in[1]);
    auto* out = static_cast<int32_t*>(result);
    const auto fetch = [=](int64_t index) {
      prefetch_row(marks, static_cast<uint64_t>(index - first) / 64, sizeof(Marks));
    };
    for_each_index(indices_at<Index>(in[0], count), last / 64 * sizeof(Marks), fetch, [&](int64_t index) {
      const uint64_t row = std::min<uint64_t>(from_either_end(index, size) - first, last);
      *out++ = static_cast<int32_t>(std::min(marks[row / 64].count_before(row), most));
    });
  });
}

template <class Index>
KernelPtr make_find_terms(const Signature& signature) {
  const int64_t size = signature.attrs[0], begin = signature.attrs[1], wanted = signature.attrs[3];
  const uint64_t rows = signature.attrs[2] - begin;
  return kernel_from([=, count = signature.operands[0].elements()](void* result, Operands in, void*) {
    const auto indices = indices_at<Index>(in[0], count);
    auto *out = static_cast<int32_t*>(result), *const end = out + wanted;
    for (int32_t position = 0; position < count && out < end; ++position) {
      *out = position;
      out += static_cast<uint64_t>(from_either_end(indices[position], size) - begin) < rows;
    }
    std::fill(out, end, 0);
  });
}

template <class Index>
KernelPtr make_entry_rows(const Signature& signature) {
  const int64_t first = signature.attrs[0], entries = signature.attrs[1];
  return kernel_from([=, count = signature.operands[0].elements()](void* result, Operands in, void*) {
    const auto starts = indices_at<Index>(in[0], count);
    int64_t entry = 0;
    for (int64_t row = 0; row + 1 < count; ++row) {
      const int64_t end = row + 2 == count ? entries : std::min<int64_t>(starts[row + 1] - starts[0], entries);
      for (; entry < end; ++entry) static_cast<int32_t*>(result)[entry] = static_cast<int32_t>(first + row);
    }
  });
}

template <class Index>
KernelPtr make_sort_entries(const Signature& signature) {
  const int64_t size = signature.attrs[0], first = signature.attrs[1], rows = signature.attrs[2];
  return kernel_from([=, count = signature.operands[0].elements()](void* result, Operands in, void*) {
    const auto row_at = [&](int64_t position) {
      return std::min<uint64_t>(from_either_end(static_cast<const Index*>(in[0])[position], size) - first, rows - 1);
    };
    auto *const starts = static_cast<int32_t*>(result), *const order = starts + rows + 1;
    std::fill(starts, order, 0);
    for (int64_t position = 0; position < count; ++position) ++starts[row_at(position)];
    std::partial_sum(starts, order, starts);
    for (auto position = static_cast<int32_t>(count); position-- > 0;) order[--starts[row_at(position)]] = position;
  });
}

}  // namespace

KernelPtr make_list(const Signature& signature) {
  return with_index_type(signature.operands[0], [&]<class Index>() {
    switch (signature.op) {
      case Op::mark_rows:
        return make_mark_rows<Index>(signature);
      case Op::list_rows:
        return make_list_rows(signature);
      case Op::renumber:
        return make_renumber<Index>(signature);
      case Op::find_terms:
        return make_find_terms<Index>(signature);
      case Op::entry_rows:
        return make_entry_rows<Index>(signature);
      case Op::sort_entries:
        return make_sort_entries<Index>(signature);
      default:
        no_kernel(signature.op);
    }
  });
}

}  // namespace loomsplit::kernels
