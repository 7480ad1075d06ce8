// Products of sparse matrices, as they are given or packed.
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "kernels/families.h"
#include "kernels/hubs.h"
#include "kernels/indices.h"
#include "kernels/packed_pattern.h"
#include "kernels/row_sum.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

[[noreturn]] void wrong_extent(int64_t row, int64_t first, int64_t end, int64_t entries) {
  fail_run("indptr gives row {} the entries {} to {}, which is out of range for {} entries", row, first, end, entries);
}

void check_extent(int64_t row, int64_t first, int64_t end, int64_t entries) {
  if (first < 0 || end < first || end > entries) wrong_extent(row, first, end, entries);
}

/// A matrix in compressed rows, as a kernel is given it.
template <class T, class Index>
struct Compressed {
  Compressed(Operands in, int64_t entries)
      : starts(static_cast<const Index*>(in[0])),
        indices(static_cast<const Index*>(in[1])),
        data(static_cast<const T*>(in[2])),
        entries(entries) {}

  std::pair<int64_t, int64_t> checked_entries(int64_t row) const {
    const int64_t first = starts[row], end = starts[row + 1];
    check_extent(row, first, end, entries);
    return {first, end};
  }

  /// Calls `visit(column, entry)`, and checks both the row and its columns.
  void for_each_in(int64_t row, int64_t columns, auto visit) const {
    const auto [first, end] = checked_entries(row);
    for (int64_t entry = first; entry < end; ++entry) visit(checked(indices[entry], columns), data[entry]);
  }

  /// Whether `for_each_in` would pass some rows. This takes no branch for each row.
  bool are_sound(int64_t first, int64_t count, int64_t columns) const {
    const std::span bounds(starts + first, count + 1);
    if (bounds.front() < 0 || bounds.back() > entries || !std::ranges::is_sorted(bounds)) return false;
    // Signs are gathered, and nothing is compared, so that it becomes vector code for any processor.
    using Unsigned = std::make_unsigned_t<Index>;
    const auto last = static_cast<Unsigned>(std::min<int64_t>(columns - 1, std::numeric_limits<Index>::max()));
    Unsigned signs = 0;
    for (const Unsigned index : std::span(indices + bounds.front(), indices + bounds.back()))
      signs |= index | (last - index);
    return static_cast<Index>(signs) >= 0;
  }

  const Index *starts, *indices;
  const T* data;
  int64_t entries;
};

/// `term(in, row, column, entry)` gives what an entry adds to its row.
template <class T, class Index>
KernelPtr make_row_sums(const Signature& signature, const Loops& loops, Portion portion, int64_t columns, auto term) {
  const int64_t first_row = portion.first_of(signature.result.shape[0]),
                end_row = portion.end_of(signature.result.shape[0]);
  const int64_t entries = signature.operands[1].elements();
  return kernel_from([=, bin = loops.bin(signature.result.dtype)](void* result, Operands in, void*) {
    const Compressed<T, Index> matrix(in, entries);
    for (int64_t row = first_row; row < end_row; ++row) {
      const auto [first, end] = matrix.checked_entries(row);
      static_cast<T*>(result)[row] = sum_of_row<T>(first, end, bin, [=](int64_t entry) {
        return term(in, row, checked(matrix.indices[entry], columns), matrix.data[entry]);
      });
    }
  });
}

template <class T, class Index>
KernelPtr make_product_with_vectors(const Signature& signature, const Loops& loops, Portion portion) {
  constexpr int64_t kRowsAtOnce = 512;  // Their indices are still in the cache after the check.
  const AroundAxis shape = around_axis(signature.operands[3].shape, 0);
  const int64_t rows = signature.result.shape[0], entries = signature.operands[1].elements();
  const SparseRowsLoop multiply = loops.sparse_rows(signature.result.dtype, signature.operands[0].dtype);
  const BinLoop bin = loops.bin(signature.result.dtype);
  return kernel_from([=](void* result, Operands in, void* workspace) {
    const Compressed<T, Index> matrix(in, entries);
    const auto row_at = [&](int64_t row) { return static_cast<T*>(result) + row * shape.inner; };
    const auto in_order = [&](T* out, const Index* starts, int64_t count) {
      multiply(out, {starts, in[1], in[2], in[3], count, shape.inner});
    };
    for (int64_t first = portion.first_of(rows), end = portion.end_of(rows); first < end; first += kRowsAtOnce) {
      const int64_t count = std::min(kRowsAtOnce, end - first);
      if (!matrix.are_sound(first, count, shape.length)) {
        for (int64_t row = first; row < first + count; ++row) matrix.for_each_in(row, shape.length, [](int64_t, T) {});
      }
      int64_t next = first;
      if constexpr (Float<T>) {
        for (int64_t row = first; row < first + count; ++row) {
          const int64_t terms = matrix.starts[row + 1] - matrix.starts[row];
          if (terms <= kFirstLeafOfAHub) continue;
          in_order(row_at(next), matrix.starts + next, row - next);
          auto* totals = static_cast<Accumulator*>(workspace);
          std::array<Index, 2> leaf{0, matrix.starts[row]};
          add_hub(row_at(row), shape.inner, terms, reinterpret_cast<T*>(totals + shape.inner), totals, bin,
                  [&](T* sums, int64_t length) {
                    leaf = {leaf[1], static_cast<Index>(leaf[1] + length)};
                    in_order(sums, leaf.data(), 1);
                  });
          next = row + 1;
        }
      }
      in_order(row_at(next), matrix.starts + next, first + count - next);
    }
  });
}

template <class T>
void add_multiple(T* __restrict sums, T weight, const T* __restrict row, int64_t width) {
  for (int64_t i = 0; i < width; ++i) sums[i] = scalar::add(sums[i], scalar::mul(weight, row[i]));
}

KernelPtr with_types(const Signature& signature, auto make) {
  return with_type(signature.result.dtype, [&]<class T>() {
    return signature.operands[0].dtype == DType::int32 ? make(T{}, int32_t{}) : make(T{}, int64_t{});
  });
}

void report(const PackedHeader& header) {
  const PackedHeader::Fault& fault = header.fault;
  const auto first = std::bit_cast<int64_t>(fault.first), end = std::bit_cast<int64_t>(fault.end);
  if (fault.kind == PackedHeader::Fault::extent) wrong_extent(fault.row, first, end, header.entries);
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

/// With nearly equal work, which is mostly that of their entries.
std::span<const Slice> share_of(std::span<const Slice> all, int64_t entries, Portion portion) {
  constexpr int64_t kWorkOfASlice = 2 * kSliceRows;
  if (portion.count == 1) return all;
  const auto start_of = [&](int64_t index) {
    const int64_t work = Portion{index, portion.count}.first_of(entries + kWorkOfASlice * std::ssize(all));
    return std::ranges::partition_point(
        all, [&](const Slice& slice) { return slice.entries_before + kWorkOfASlice * (&slice - all.data()) < work; });
  };
  return {start_of(portion.index), start_of(portion.index + 1)};
}

/// A band reads its neighbours' edges from memory again, so it mustn't be narrow either.
constexpr int64_t kBandBytes = 256 << 10, kLeastSlicesOfABand = 400;

/// Goes through one band of each plane before the next band, so that mirror images are still in the cache.
void for_each_in_bands(std::span<const Slice> all, int64_t plane, int64_t bands, Portion portion, auto visit) {
  const int64_t count = std::ssize(all), first = portion.first_of(count), end = portion.end_of(count);
  for (int64_t index = 0, done = 0; index < bands && done < end; ++index) {
    const Portion band{index, bands};
    for (int64_t start = band.first_of(plane); start < count && done < end; start += plane) {
      const int64_t length = std::min(band.end_of(plane) - band.first_of(plane), count - start);
      const int64_t from = std::max<int64_t>(first - done, 0), to = std::min(end - done, length);
      if (from < to) visit(all.subspan(start + from, to - from));
      done += length;
    }
  }
}

PackedProduct product_of(void* out, int64_t rows, const void* pattern, const void* entries,
                         std::span<const Slice> slices) {
  const auto* header = static_cast<const EntriesHeader*>(entries);
  return {.out = out,
          .rows = rows,
          .words = static_cast<const int32_t*>(pattern),
          .slices = slices.data(),
          .count = std::ssize(slices),
          .places = reinterpret_cast<const int32_t*>(header + 1) + (slices.data() - interior_of(pattern).data()),
          .entries = bytes(entries) + bytes_before_entries(rows),
          .are_narrow = header->are_narrow};
}

uintptr_t base_of(const void* part, int64_t bytes_before) { return reinterpret_cast<uintptr_t>(part) - bytes_before; }

}  // namespace

KernelPtr make_spmv(const Signature& signature, const Loops& loops, Portion portion) {
  const AroundAxis shape = around_axis(signature.operands[3].shape, 0);
  return with_types(signature, [&]<class T, class Index>(T, Index) {
    if (shape.inner != 1) {
      return make_product_with_vectors<T, Index>(signature, loops, portion);
    }
    return make_row_sums<T, Index>(signature, loops, portion, shape.length,
                                   [](Operands in, int64_t, int64_t column, T entry) {
                                     return scalar::mul(entry, static_cast<const T*>(in[3])[column]);
                                   });
  });
}

KernelPtr make_check_row(const Signature& signature) {
  return kernel_from([entries = signature.attrs[0]](void*, Operands in, void*) {
    const auto number = [&](size_t operand) { return *static_cast<const int64_t*>(in[operand]); };
    check_extent(number(0), number(1), number(2), entries);
  });
}

size_t spmv_workspace(const Signature& signature) {
  const DType dtype = signature.result.dtype;
  const int64_t width = around_axis(signature.result.shape, 0).inner;
  const bool has_leaves = is_float(dtype) && width > 1 && signature.operands[1].elements() > kFirstLeafOfAHub;
  return has_leaves ? width * (sizeof(Accumulator) + kLeavesAtOnce * size_of(dtype)) : 0;
}

KernelPtr make_edge_product(const Signature& signature, const Loops& loops) {
  const auto counts = hub_test(signature, 4);
  const WholeSums add_all(hub_space_of(signature), signature.result.dtype, loops);
  const AroundAxis x = around_axis(signature.operands[3].shape, 0);
  const int64_t rows = signature.result.shape[0], entries = signature.operands[1].elements();
  return with_types(signature, [&]<class T, class Index>(T, Index) {
    return kernel_from(
        [=, is_transposed = signature.op == Op::spmv_transposed](void* result, Operands in, void* workspace) {
          const auto for_each_edge = [&](auto visit) {
            const Compressed<T, Index> matrix(in, entries);
            for (int64_t source = 0; is_transposed && source < x.length; ++source) {
              matrix.for_each_in(source, rows, [&](int64_t target, T weight) { visit(target, source, weight); });
            }
            for (int64_t edge = 0; !is_transposed && edge < entries; ++edge) {
              const uint64_t target = from_either_end(matrix.starts[edge], rows),
                             source = from_either_end(matrix.indices[edge], x.length);
              if (std::cmp_less(target, rows) && std::cmp_less(source, x.length))
                visit(target, source, matrix.data[edge]);
            }
          };
          T* out = static_cast<T*>(result);
          const T* from = static_cast<const T*>(in[3]);
          const auto add_rows = [&](auto width, auto count) {
            for_each_edge([=](int64_t target, int64_t source, T weight) {
              count(target, out + target * width);
              add_multiple(out + target * width, weight, from + source * width, width);
            });
          };
          std::fill_n(out, rows * x.inner, T{0});
          add_all(out, workspace, counts(in), [&](auto count) {
            x.inner == 1 ? add_rows(std::integral_constant<int64_t, 1>{}, count) : add_rows(x.inner, count);
          });
        });
  });
}

KernelPtr make_sparse_diagonal(const Signature& signature, const Loops& loops) {
  const SparseDiagonal diagonal = diagonal_of(signature);
  return with_types(signature, [&]<class T, class Index>(T, Index) {
    return make_row_sums<T, Index>(
        signature, loops, {}, diagonal.columns,
        [=](Operands, int64_t row, int64_t column, T entry) { return column == row + diagonal.offset ? entry : T{0}; });
  });
}

KernelPtr make_interior_product(const Signature& signature, const Loops& loops, Portion portion) {
  const SlicesLoop multiply = loops.slices(signature.result.dtype, true);
  const int64_t rows = signature.result.elements();
  const int64_t item = size_of(signature.result.dtype), own_begin = first_own_column(signature);
  return kernel_from([=](void* result, Operands in, void*) {
    const PackedHeader& header = header_of(in[0]);
    report(header);
    const auto multiply_some = [&](std::span<const Slice> slices) {
      PackedProduct product = product_of(result, rows, in[0], in[1], slices);
      product.bases[1] = base_of(in[2], own_begin * item);
      multiply(product);
    };
    const std::span<const Slice> all = interior_of(in[0]);
    const int64_t plane = header.plane / kSliceRows;
    const int64_t band = std::max(kBandBytes / (kSliceRows * item * (header.mirror_vectors + 1)), kLeastSlicesOfABand);
    if (static_cast<const EntriesHeader*>(in[1])->has_mirrors && plane > 2 * band)
      return for_each_in_bands(all, plane, plane / band, portion, multiply_some);
    multiply_some(share_of(all, header.entries, portion));
  });
}

/// Room to join the vector's parts, where so much of it is the others' that most rows may be at the boundary.
size_t boundary_product_workspace(const Signature& signature) {
  const int64_t own = signature.operands[4].bytes(),
                others = signature.operands[3].bytes() + signature.operands[5].bytes();
  return 8 * others >= own ? own + others : 0;
}

KernelPtr make_boundary_product(const Signature& signature, const Loops& loops) {
  const DType dtype = signature.result.dtype;
  const SlicesLoop of_parts = loops.slices(dtype, false), of_whole = loops.slices(dtype, true);
  const int64_t rows = signature.result.elements(), item = size_of(dtype);
  const auto own_begin = static_cast<int32_t>(signature.operands[3].elements());
  const auto own_end = static_cast<int32_t>(own_begin + signature.operands[4].elements());
  const int64_t columns = own_end + signature.operands[5].elements();
  const bool can_join = boundary_product_workspace(signature) > 0;
  return kernel_from([=](void* result, Operands in, void* workspace) {
    if (result != in[0]) std::memcpy(result, in[0], rows * item);
    PackedProduct product = product_of(result, rows, in[1], in[2], boundary_of(in[1]));
    if (can_join && header_of(in[1]).gathered_at_boundary > 2 * columns) {
      char* own = std::copy_n(bytes(in[3]), own_begin * item, bytes(workspace));
      std::copy_n(bytes(in[5]), (columns - own_end) * item,
                  std::copy_n(bytes(in[4]), (own_end - own_begin) * item, own));
      product.bases[1] = base_of(workspace, 0);
      return of_whole(product);
    }
    std::ranges::copy(std::array{base_of(in[3], 0), base_of(in[4], own_begin * item), base_of(in[5], own_end * item)},
                      product.bases);
    product.own_begin = own_begin, product.own_end = own_end;
    of_parts(product);
  });
}

}  // namespace loomsplit::kernels
