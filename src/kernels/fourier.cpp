// `fft`, `rfft` and `irfft`: their roots of unity, and which lines a kernel takes.
#include <numbers>

#include "base/float_environment.h"
#include "base/rounding.h"
#include "kernels/families.h"
#include "kernels/numerics.h"

namespace loomsplit::kernels {
namespace {

/// A team's members take lines in multiples of this.
constexpr int64_t kSharedLines = 16;

AroundAxis lines_of(const Signature& signature) {
  const Type& full = signature.op == Op::irfft ? signature.result : signature.operands[0];
  return around_axis(full.shape, static_cast<int64_t>(transformed_axis(signature)));
}

/// The cosines of `2 pi k / length`, and then the sines. Angles count from the nearest quarter turn, which is exact.
template <class T>
std::vector<T> roots_of_unity(int64_t length, const Loops& loops) {
  const StandardFloatEnvironment environment;
  const auto quarters = [=](int64_t k) { return (8 * k + length) / (2 * length); };
  std::vector<double> angles(length), cosines(length), sines(length);
  for (int64_t k = 0; k < length; ++k)
    angles[k] = static_cast<double>(4 * k - quarters(k) * length) / static_cast<double>(2 * length) * std::numbers::pi;
  map_loop(loops, Op::cos, DType::float64)(cosines.data(), angles.data(), nullptr, nullptr, length);
  map_loop(loops, Op::sin, DType::float64)(sines.data(), angles.data(), nullptr, nullptr, length);
  std::vector<T> roots(2 * length);
  for (int64_t k = 0; k < length; ++k) {
    const std::array around = {sines[k], cosines[k], -sines[k], -cosines[k]};
    roots[k] = static_cast<T>(around[(quarters(k) + 1) % 4]);
    roots[length + k] = static_cast<T>(around[quarters(k) % 4]);
  }
  return roots;
}

}  // namespace

size_t fourier_workspace(const Signature& signature) {
  return (lines_of(signature).length + 1) * kFourierWorkspaceBytes;
}

KernelPtr make_fourier(const Signature& signature, Isa isa, Portion portion) {
  const AroundAxis shape = lines_of(signature);
  const int64_t lines = shape.outer * shape.inner, groups = divide_up(lines, kSharedLines);
  const int64_t first = portion.first_of(groups) * kSharedLines,
                end = std::min(lines, portion.end_of(groups) * kSharedLines);
  const int64_t part = signature.result.elements() / 2;
  const Op op = signature.op;
  return with_float_type(signature, [&]<class T>() {
    return kernel_from([=, roots = roots_of_unity<T>(shape.length, loops_for(isa)),
                        transform = numerics_for<T>(isa).transform](void* result, Operands in, void* workspace) {
      T* out = static_cast<T*>(result);
      transform({static_cast<const T*>(in[0]), op == Op::rfft ? nullptr : static_cast<const T*>(in[1]), out,
                 op == Op::irfft ? nullptr : out + part, shape.length, shape.inner, first, end, roots.data(),
                 roots.data() + shape.length, workspace});
    });
  });
}

}  // namespace loomsplit::kernels
