// Long float sums and their pieces: see graph/sum_order.h.
#include <algorithm>
#include <cmath>

#include "graph/rounding_rest.h"
#include "kernels/accumulator.h"
#include "kernels/families.h"
#include "kernels/walk.h"

namespace loomsplit::kernels {
namespace {

/// Adds an array's terms to the accumulators of its sum. The workspace takes the sums of all its leaves.
class LeafSummer {
 public:
  LeafSummer(const Type& terms, const SumLeaves& leaves, const Loops& loops)
      : leaves_(leaves),
        shape_(around_leaves(terms.shape, leaves)),
        item_(size_of(terms.dtype)),
        walk_(walk_over_leaves(terms.shape, leaves, item_)),
        sum_rows_(loops.reduce(Op::sum, terms.dtype)),
        sum_columns_(loops.reduce_columns(Op::sum, terms.dtype)),
        bin_(loops.bin(terms.dtype)) {
    const auto innermost_is_kept = [&] { return !walk_.axes().empty() && walk_.axes().back().strides[1] != 0; };
    if (innermost_is_kept()) columns_ = walk_.take_innermost().extent;
    if (!innermost_is_kept()) rows_ = walk_.take_innermost().extent;
  }

  static size_t workspace_bytes(const Type& terms, const SumLeaves& leaves) {
    const auto [outer, length, inner] = around_leaves(terms.shape, leaves);
    return leaves.terms == 1 ? 0 : outer * leaves_of(length, leaves.terms) * inner * size_of(terms.dtype);
  }

  void add(Accumulator* sums, const char* terms, char* workspace) const {
    if (shape_.outer * shape_.length * shape_.inner == 0) return;
    if (leaves_.terms > 1) {
      sum_leaves(workspace, terms);
      terms = workspace;
    }
    walk_.for_each([&](const auto& at) { bin_(sums + at[1], terms + at[0], rows_, columns_); });
  }

 private:
  static AroundAxis around_leaves(const Shape& terms, const SumLeaves& leaves) {
    const AroundAxis shape = around_axis(terms, leaves.axis);
    return leaves.is_run ? AroundAxis{shape.outer, shape.length * shape.inner, 1} : shape;
  }

  /// Visits the leaves' sums, in bytes, and the accumulator of each.
  static Walk<2> walk_over_leaves(const Shape& terms, const SumLeaves& leaves, int64_t item) {
    const AroundAxis around = around_leaves(terms, leaves);
    Shape shape(terms.begin(), terms.begin() + leaves.axis), kept = shape;
    for (int64_t axis = 0; axis < leaves.axis; ++axis) {
      if (leaves.sums(axis)) kept[axis] = 1;
    }
    shape.insert(shape.end(), {leaves_of(around.length, leaves.terms), around.inner});
    kept.insert(kept.end(), {1, around.inner});
    return {shape, {dense_strides(shape, item), broadcast_strides(kept, kept.size(), 1)}};
  }

  void sum_leaves(char* out, const char* in) const {
    const auto [outer, length, inner] = shape_;
    const int64_t leaf = leaves_.terms, row = inner * item_;
    const auto sum = [&](int64_t count, int64_t terms) {
      leaves_.is_run ? sum_rows_(out, in, count, terms) : sum_columns_(out, in, count, terms, shape_.inner);
      out += count * row;
      in += count * terms * row;
    };
    if (length <= leaf) return sum(outer, length);
    for (int64_t o = 0; o < outer; ++o) {
      sum(length / leaf, leaf);
      if (length % leaf != 0) sum(1, length % leaf);
    }
  }

  SumLeaves leaves_;
  AroundAxis shape_;
  int64_t item_;
  Walk<2> walk_;
  int64_t rows_ = 1, columns_ = 1;
  ReduceLoop sum_rows_;
  ColumnsLoop sum_columns_;
  BinLoop bin_;
};

SumLeaves leaves_in(const Signature& signature) {
  const bool is_whole = signature.op == Op::sum;
  return SumLeaves::from(is_whole ? partial_sum_attrs(signature.operands[0].shape, signature.attrs) : signature.attrs);
}

template <Float T>
void round_each(void* out, const Accumulator* sums, int64_t count) {
  std::transform(sums, sums + count, static_cast<T*>(out), rounded<T>);
}

/// Takes the rounded sum out of the bins, digit by digit. It has no digit below theirs, so that is exact.
double rest_of(Accumulator sum) {
  double left = rounded<double>(sum);
  if (!std::isfinite(left)) return 0;
  for (int bin = Accumulator::kBins - 1; bin >= 0; --bin) {
    const int exponent = (static_cast<int>(sum.place) + bin) * Accumulator::kDigitBits + Accumulator::kLeastExponent;
    const double digit = std::clamp(std::trunc(std::ldexp(left, -exponent)), -0x1p62, 0x1p62);
    sum.bins[bin] -= static_cast<uint64_t>(static_cast<int64_t>(digit));
    left -= std::ldexp(digit, exponent);
  }
  return rounded<double>(sum);
}

void round_rests(void* out, const Accumulator* sums, int64_t count) {
  std::transform(sums, sums + count, static_cast<double*>(out), rest_of);
}

}  // namespace

RoundLoop round_loop(DType dtype) {
  return with_type(dtype, []<class T>() -> RoundLoop {
    if constexpr (Float<T>) return round_each<T>;
    no_kernel(Op::round_sum);
  });
}

bool is_long_sum(const Signature& signature) {
  if (signature.op != Op::sum) return signature.op == Op::partial_sum;
  return is_float(signature.result.dtype) && SumLeaves::of_sum(signature.operands[0].shape, signature.attrs);
}

size_t long_sum_workspace(const Signature& signature) {
  const size_t accumulators = signature.op == Op::sum ? signature.result.elements() : 0;
  return accumulators * sizeof(Accumulator) + LeafSummer::workspace_bytes(signature.operands[0], leaves_in(signature));
}

KernelPtr make_long_sum(const Signature& signature, const Loops& loops) {
  const LeafSummer summer(signature.operands[0], leaves_in(signature), loops);
  const int64_t count = signature.result.elements();
  if (signature.op == Op::partial_sum) {
    return kernel_from([=](void* result, Operands in, void* workspace) {
      auto* sums = static_cast<Accumulator*>(result);
      std::fill_n(sums, count / kAccumulatorWords, Accumulator{});
      summer.add(sums, bytes(in[0]), bytes(workspace));
    });
  }
  return kernel_from([=, round = round_loop(signature.result.dtype)](void* result, Operands in, void* workspace) {
    auto* sums = static_cast<Accumulator*>(workspace);
    std::fill_n(sums, count, Accumulator{});
    summer.add(sums, bytes(in[0]), bytes(sums + count));
    round(result, sums, count);
  });
}

KernelPtr make_merge_sums(const Signature& signature) {
  const int64_t count = signature.result.elements() / kAccumulatorWords;
  return kernel_from([count, parts = signature.operands.size()](void* result, Operands in, void*) {
    for (int64_t i = 0; i < count; ++i) {
      Accumulator sum = static_cast<const Accumulator*>(in[0])[i];
      for (size_t part = 1; part < parts; ++part) merge(sum, static_cast<const Accumulator*>(in[part])[i]);
      static_cast<Accumulator*>(result)[i] = sum;
    }
  });
}

KernelPtr make_round_sum(const Signature& signature) {
  const RoundLoop round = signature.attrs == rounding_rest_attrs() ? round_rests : round_loop(signature.result.dtype);
  return kernel_from([round, count = signature.result.elements()](void* result, Operands in, void*) {
    round(result, static_cast<const Accumulator*>(in[0]), count);
  });
}

}  // namespace loomsplit::kernels
