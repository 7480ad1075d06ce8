// The terms of an `all_reduce` that are on one worker. The combiner's own kernel does the arithmetic.
#include <cstring>

#include "base/rounding.h"
#include "kernels/families.h"

namespace loomsplit::kernels {
namespace {

constexpr size_t kWorkspaceAlignment = 64;

/// A reduction takes the terms as the rows of one array.
Signature combining(const Signature& signature) {
  const Op op = combiner_of(signature);
  if (!is_reduction(op)) return {op, {}, signature.operands, signature.result};
  const Type row{signature.result.dtype, {signature.result.elements()}};
  return {op, {0}, {{row.dtype, {std::ssize(signature.operands), row.elements()}}}, row};
}

size_t bytes_of_rows(const Signature& signature) {
  const size_t total = is_reduction(combiner_of(signature)) ? signature.result.bytes() * signature.operands.size() : 0;
  return round_up(total, kWorkspaceAlignment);
}

}  // namespace

KernelPtr make_all_reduce(const Signature& signature, Isa isa) {
  KernelPtr combine = make_kernel(combining(signature), isa);
  if (!is_reduction(combiner_of(signature))) return combine;
  const size_t terms = signature.operands.size(), size = signature.result.bytes(), rows = bytes_of_rows(signature);
  return kernel_from([=, combine = std::move(combine)](void* result, Operands in, void* workspace) {
    for (size_t term = 0; term < terms; ++term) std::memcpy(bytes(workspace) + term * size, in[term], size);
    combine->run(result, &workspace, bytes(workspace) + rows);
  });
}

size_t all_reduce_workspace(const Signature& signature) {
  return bytes_of_rows(signature) + workspace_bytes(combining(signature));
}

}  // namespace loomsplit::kernels
