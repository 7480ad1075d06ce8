// A `map` whose caller can run several of the body's operations as one.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "kernels/kernel.h"

namespace loomsplit::kernels {

/// Consecutive operations of a map's body.
struct Passage {
  std::vector<NodeId> ops, inputs, outputs;
};

struct FusedPassage {
  size_t workspace_bytes = 0;
  /// For one row. `buffers` holds the inputs, which stay as they are, and then the outputs. False if anything failed.
  std::function<bool(char* const* buffers, char* workspace)> run;
};

using Fuser = absl::FunctionRef<FusedPassage(const Graph& body, const Passage& passage)>;

std::unique_ptr<Kernel> make_row_map(const Signature& signature, Isa isa, Fuser fuse);
size_t row_map_workspace(const Signature& signature, Fuser fuse);

}  // namespace loomsplit::kernels
