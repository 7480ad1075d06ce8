#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "graph/graph.h"
#include "kernels/isa.h"

namespace loomsplit::kernels {

/// All that decides what a kernel does. It must have passed `infer_type`.
struct Signature {
  Op op = Op::add;
  Attrs attrs;
  std::vector<Type> operands;
  Type result;

  bool operator==(const Signature&) const = default;
  void serialize(auto& archive) { archive(op, attrs, operands, result); }
};

Signature signature_of(const Graph& graph, NodeId node);

/// One operation, prepared for its shapes and this processor. It gives the same bits on every processor, but for
/// the sign and payload of a NaN, which no operation can observe.
class Kernel {
 public:
  virtual ~Kernel() = default;

  /// Allocates nothing, so that a `Cutoff` can stop it anywhere. Pointers are aligned to their dtype, and `workspace`
  /// to 64 bytes. Calls `fail_run` with the cause alone, such as "index 7 is out of range for an axis of size 5".
  virtual void run(void* result, const void* const* operands, void* workspace) const = 0;
};

std::unique_ptr<Kernel> make_kernel(const Signature& signature, Isa isa = best_isa());

size_t workspace_bytes(const Signature& signature);

/// Runs the kernel once, in the standard floating-point environment.
Bytes evaluate(const Signature& signature, std::span<const ByteView> operands);

/// Whether `result` may be the very buffer of this operand.
bool may_overwrite(const Signature& signature, size_t operand);

/// Gives every NaN the same bits. Applied to whatever leaves a run.
void canonicalize_nans(DType dtype, void* data, size_t elements);

}  // namespace loomsplit::kernels
