// Updates at computed places, applied one after another.
#include <algorithm>
#include <bit>

#include "graph/attributes.h"
#include "graph/scatter_form.h"
#include "kernels/accumulator.h"
#include "kernels/families.h"
#include "kernels/indices.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

template <class T>
T replace(T /*old*/, T update) {
  return update;
}

/// `scalar::minimum` or `maximum` with no branch, as none could be foreseen. All ones is a NaN.
template <class T, bool kMax>
T extreme(T old, T update) {
  if constexpr (!Float<T>) return kMax ? std::max(old, update) : std::min(old, update);
  using Lanes [[gnu::vector_size(16)]] = T;
  const Lanes a{old}, b{update}, chosen = (kMax ? a > b : a < b) ? a : b;
  const auto is_nan = a != a;  // NOLINT(misc-redundant-expression)
  return std::bit_cast<Lanes>(std::bit_cast<decltype(is_nan)>(chosen) | is_nan)[0];
}

template <class T, T (*kCombine)(T, T), int kWidth>
void combine_some(T* __restrict row, const T* __restrict update) {
  T combined[kWidth];
  for (int i = 0; i < kWidth; ++i) combined[i] = kCombine(row[i], update[i]);
  std::copy_n(combined, kWidth, row);
}

/// The rows of a table that an array holds.
struct Table {
  int64_t rows = 0, width = 1;
  int64_t first = 0, all_rows = rows;
  bool from_end = true;  ///< Whether a negative index counts from the end.
};

/// `combine_rows` does for a row what `kCombine` does for an element, or is null to copy.
template <class T, T (*kCombine)(T, T), class Index>
void combine_into(T* __restrict out, Table table, std::span<const Index> places, const T* __restrict updates,
                  MapLoop combine_rows) {
  constexpr int64_t kLongRow = 16;  // A shorter one isn't worth a call of a vector loop.
  const auto for_each = [&](auto width, auto combine) {
    const auto fetch = [=](int64_t place) {
      prefetch_row(out, static_cast<uint64_t>(place) - table.first, width * sizeof(T));
    };
    for_each_index(places, table.rows * width * sizeof(T), fetch, [&](int64_t place) {
      const T* update = std::exchange(updates, updates + width);
      uint64_t row = static_cast<uint64_t>(place) - table.first;
      if (row >= static_cast<uint64_t>(table.rows)) [[unlikely]] {
        row = (table.from_end ? checked_from_either_end : checked)(place, table.all_rows) - table.first;
        if (row >= static_cast<uint64_t>(table.rows)) return;
      }
      combine(out + row * width, update);
    });
  };
  if (table.width == 1) {
    return for_each(std::integral_constant<int64_t, 1>{},
                    [](T* row, const T* update) { *row = kCombine(*row, *update); });
  }
  if (table.width < kLongRow) {
    return for_each(table.width, [width = table.width](T* row, const T* update) {
      if (width & 8) combine_some<T, kCombine, 8>(row, update);
      if (width & 4) combine_some<T, kCombine, 4>(row + (width & 8), update + (width & 8));
      if (width & 2) combine_some<T, kCombine, 2>(row + (width & 12), update + (width & 12));
      if (width & 1) combine_some<T, kCombine, 1>(row + width - 1, update + width - 1);
    });
  }
  for_each(table.width, [&](T* row, const T* update) {
    combine_rows != nullptr ? combine_rows(row, row, update, nullptr, table.width)
                            : void(std::copy_n(update, table.width, row));
  });
}

template <class T, T (*kCombine)(T, T), class Index>
KernelPtr make_combining(const Signature& signature, MapLoop combine_rows) {
  const std::span<const int64_t> shape = signature.result.shape;
  Table table{product(shape.first(indexed_axes(signature))), product(shape.subspan(indexed_axes(signature)))};
  if (const std::optional<Band> band = band_of(signature)) {
    table.first = table.rows / shape[0] * band->first;
    table.all_rows = table.rows / shape[0] * band->whole_extent;
  }
  return kernel_from([=, count = signature.operands[1].elements()](void* result, Operands in, void*) {
    T* out = static_cast<T*>(result);
    if (result != in[0]) std::copy_n(static_cast<const T*>(in[0]), table.rows * table.width, out);
    combine_into<T, kCombine>(out, table, indices_at<Index>(in[1], count), static_cast<const T*>(in[2]), combine_rows);
  });
}

template <class T, T (*kCombine)(T, T), class Index>
KernelPtr make_segments(const Signature& signature, MapLoop combine_rows, T identity) {
  const Table table{
      .rows = signature.result.shape[0], .width = around_axis(signature.result.shape, 0).inner, .from_end = false};
  return kernel_from([=, count = signature.operands[1].elements()](void* result, Operands in, void*) {
    T* out = static_cast<T*>(result);
    std::fill_n(out, table.rows * table.width, identity);
    combine_into<T, kCombine>(out, table, indices_at<Index>(in[1], count), static_cast<const T*>(in[0]), combine_rows);
  });
}

/// A tally's workspace has tables for several leaves, which are binned together, and then the accumulators unless
/// those are its result.
struct TallySpace {
  explicit TallySpace(const Signature& signature) {
    constexpr int64_t kCachedBytes = 256 << 10, kFewestTables = 4, kMostTables = 32;
    const bool is_partial = signature.op == Op::partial_tally;
    cells = signature.result.elements() / (is_partial ? kAccumulatorWords : 1);
    const int64_t bytes = cells * size_of(signature.operands[0].dtype);
    tables = std::min(std::clamp(kCachedBytes / (bytes + 1), kFewestTables, kMostTables),
                      leaves_of(signature.operands[1].shape[0], tally_of(signature).leaf));
    table_bytes = leaves_of(tables * bytes, alignof(Accumulator)) * static_cast<int64_t>(alignof(Accumulator));
    all_bytes = table_bytes + (is_partial ? 0 : cells * sizeof(Accumulator));
  }

  int64_t cells, tables, table_bytes;
  size_t all_bytes;
};

template <class T, class Index>
KernelPtr make_typed_tally(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.operands[0].dtype;
  const Shape& places = signature.operands[1].shape;
  const TallyForm form = tally_of(signature);
  const TallySpace space(signature);
  const Table table{.rows = form.places,
                    .width = product(std::span(signature.operands[0].shape).subspan(places.size())),
                    .from_end = form.from_end};
  const int64_t count = product(places), leaf = std::min(form.leaf, places[0]) * around_axis(places, 0).inner;
  const RoundLoop round = signature.op == Op::tally ? round_loop(dtype) : nullptr;
  return kernel_from([=, add = map_loop(loops, Op::add, dtype), bin = loops.bin(dtype)](void* result, Operands in,
                                                                                        void* workspace) {
    auto* sums = static_cast<Accumulator*>(round != nullptr ? bytes(workspace) + space.table_bytes : result);
    std::fill_n(sums, space.cells, Accumulator{});
    for (int64_t first = 0; first < count;) {
      int64_t used = 0;
      for (; used < space.tables && first < count; ++used, first += leaf) {
        T* out = static_cast<T*>(workspace) + used * space.cells;
        std::fill_n(out, space.cells, T{0});
        combine_into<T, scalar::add<T>>(out, table,
                                        indices_at<Index>(in[1], count).subspan(first, std::min(leaf, count - first)),
                                        static_cast<const T*>(in[0]) + first * table.width, add);
      }
      bin(sums, workspace, used, space.cells);
    }
    if (round != nullptr) round(result, sums, space.cells);
  });
}

}  // namespace

KernelPtr make_ravel_index(const Signature& signature) {
  const Shape sizes(signature.attrs.begin(), signature.attrs.begin() + std::ssize(signature.operands));
  const bool from_end = !is_segments(checked_by(signature, sizes.size()));
  return kernel_from([=, count = signature.result.elements()](void* result, Operands in, void*) {
    // Copies that no store can change, and for the usual ranks a loop that is unrolled.
    const auto ravel = [out = static_cast<int64_t*>(result), in, count, from_end](const auto extents) {
      for (int64_t i = 0; i < count; ++i) {
        int64_t place = 0;
        for (size_t axis = 0; axis < extents.size(); ++axis) {
          const int64_t index = static_cast<const int64_t*>(in[axis])[i], size = extents[axis];
          place = place * size + (from_end ? checked_from_either_end(index, size) : checked(index, size));
        }
        out[i] = place;
      }
    };
    if (sizes.size() == 1) return ravel(std::array{sizes[0]});
    sizes.size() == 2 ? ravel(std::array{sizes[0], sizes[1]}) : ravel(std::span(sizes));
  });
}

KernelPtr make_scatter(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  if (signature.op == Op::scatter) {
    return with_width(dtype, [&]<class T>() {
      return with_index_type(signature.operands[1],
                             [&]<class Index>() { return make_combining<T, replace<T>, Index>(signature, nullptr); });
    });
  }
  const auto rows = [&](Op op) { return map_loop(loops, op, dtype); };
  return with_type(dtype, [&]<class T>() {
    return with_index_type(signature.operands[1], [&]<class Index>() {
      switch (signature.op) {
        case Op::scatter_add:
          return make_combining<T, scalar::add<T>, Index>(signature, rows(Op::add));
        case Op::scatter_mul:
          return make_combining<T, scalar::mul<T>, Index>(signature, rows(Op::mul));
        case Op::scatter_min:
          return make_combining<T, extreme<T, false>, Index>(signature, rows(Op::minimum));
        case Op::scatter_max:
          return make_combining<T, extreme<T, true>, Index>(signature, rows(Op::maximum));
        case Op::segment_sum:
          return make_segments<T, scalar::add<T>, Index>(signature, rows(Op::add), 0);
        case Op::segment_max:
          return make_segments<T, extreme<T, true>, Index>(signature, rows(Op::maximum), kLeast<T>);
        default:
          no_kernel(signature.op);
      }
    });
  });
}

size_t tally_workspace(const Signature& signature) { return TallySpace(signature).all_bytes; }

KernelPtr make_tally(const Signature& signature, const Loops& loops) {
  return with_index_type(signature.operands[1], [&]<class Index>() {
    return signature.operands[0].dtype == DType::float64 ? make_typed_tally<double, Index>(signature, loops)
                                                         : make_typed_tally<float, Index>(signature, loops);
  });
}

}  // namespace loomsplit::kernels
