#pragma once

#include <cstdint>
#include <vector>

namespace loomsplit::kernels {

/// The instruction sets that kernels are built for. All give the same bits.
enum class Isa : uint8_t { baseline, avx2, avx512 };

/// Those that this processor runs, narrowest first.
std::vector<Isa> supported_isas();

/// The widest supported one, but no wider than the environment variable `LOOMSPLIT_ISA` names.
Isa best_isa();

}  // namespace loomsplit::kernels
