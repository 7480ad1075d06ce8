#include "kernels/simd/numerics.h"

namespace loomsplit::kernels {

const AllNumerics kAvx512Numerics = {kNumerics<double>, kNumerics<float>};

}  // namespace loomsplit::kernels
