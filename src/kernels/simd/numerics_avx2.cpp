#include "kernels/simd/numerics.h"

namespace loomsplit::kernels {

const AllNumerics kAvx2Numerics = {kNumerics<double>, kNumerics<float>};

}  // namespace loomsplit::kernels
