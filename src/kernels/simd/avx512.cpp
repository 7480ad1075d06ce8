#include "kernels/simd/map.h"
#include "kernels/simd/matmul.h"
#include "kernels/simd/reduce.h"
#include "kernels/simd/top_k.h"

namespace loomsplit::kernels {

const Loops kAvx512Loops = {find_map, find_reduce, find_arg_columns, find_matmul, find_top_few};

}  // namespace loomsplit::kernels
