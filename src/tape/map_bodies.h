// Where a map's rows are large, the straight parts of its body run as tapes. See journal/maps.md.
#pragma once

#include "tape/program.h"

namespace loomsplit::tape {

/// As `kernels::make_kernel` and `kernels::workspace_bytes`, for any call.
std::unique_ptr<kernels::Kernel> kernel_for(const KernelCall& call, const Engine& engine);
uint64_t workspace_for(const KernelCall& call);

}  // namespace loomsplit::tape
