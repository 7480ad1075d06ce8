#pragma once

#include "base/bytes.h"
#include "kernels/isa.h"
#include "tape/far_arrays.h"

namespace loomsplit::tape {

/// A position-independent `MachineCode::Function` that keeps the formula's values in vector registers, or nothing.
/// It covers AVX2 and AVX-512. For an operation that the processor lacks, it calls the kernel's loop.
Bytes generate_x86(const Formula& formula, const FarArguments& far, kernels::Isa isa);

}  // namespace loomsplit::tape
