"""All that a traced function can call. The importers know it as `ls`."""

from numpy import (
    complex64, complex128, float16, float32, float64, inf, int8, int16, int32, int64, nan, newaxis, pi, uint8, uint16,
    uint32, uint64,
)

from .. import fft, linalg, nn, random, solvers, sparse
from .._base.dtypes import ArrayType, bfloat16
from .._base.tracing import device
from .._composed.einsum import einsum
from .._composed.elementwise import (
    arccosh, arcsinh, arctanh, ceil, copysign, cosh, divmod, hypot, isclose, isinf, logaddexp, logical_xor, nan_to_num,
    relu, round, sigmoid, sinh, trunc,
)
from .._composed.matrices import cross, diag, diagonal, eye, inner, outer, tensordot, tril, triu, vdot
from .._composed.movement import (
    append, column_stack, flip, hstack, meshgrid, moveaxis, one_hot, repeat, split, swapaxes, tile, unravel_index,
    vstack,
)
from .._composed.products import dot, matmul
from .._composed.reductions import allclose, count_nonzero, diff, log_softmax, prod, softmax, std, var
from .._composed.tables import interp, searchsorted
from .._operations.effects import check, log, save
from .._operations.elementwise import (
    abs, add, add_n, angle, arccos, arcsin, arctan, arctan2, bitwise_and, bitwise_or, bitwise_xor, cbrt, clip, conj,
    cos, divide, equal, erf, erfc, exp, expm1, floor, floor_divide, greater, greater_equal, imag, invert, isfinite,
    isnan, left_shift, less, less_equal, lgamma, log10, log1p, log2, logical_and, logical_not, logical_or, maximum,
    minimum, mod, multiply, negative, not_equal, power, real, right_shift, sign, sin, sqrt, square, subtract, tan, tanh,
)
from .._operations.indexing import (
    dynamic_slice, dynamic_update_slice, segment_max, segment_sum, spmv, take, take_along_axis,
)
from .._operations.reductions import (
    all, any, argmax, argmin, argsort, cumsum, logsumexp, max, mean, min, sort, sum, top_k,
)
from .._operations.shapes import (
    arange, broadcast_to, concatenate, expand_dims, full, full_like, ones, ones_like, pad, ravel, reshape, roll,
    squeeze, stack, transpose, zeros, zeros_like,
)
from .._program.control import cond, fori_loop, while_loop
from .._program.graph import Graph, load, run_local, trace
from .._program.hints import shard
from .._program.maps import map
from .._program.scan import scan
from .._program.vmap import vmap
from .._sparse.matrix import SparseMatrix, csr_matrix
from .._symbolic.array import Array, array
from ..errors import (
    Denied, Invalid, InvalidIndex, InvalidType, LoomsplitError, NotFound, Refused, RunFailed, Unavailable,
)
from ..linalg import cholesky, norm, solve, solve_triangular
from .without_axes import asarray, where
