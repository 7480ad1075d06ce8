#include "kernels/simd/numerics.h"

namespace loomsplit::kernels {

const AllNumerics kBaselineNumerics = {kNumerics<double>, kNumerics<float>};

}  // namespace loomsplit::kernels
