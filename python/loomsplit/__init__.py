"""Trace a looping computation, then run it here or on a cluster with the same bits. See docs/python.md."""

from numpy import float32, float64, inf, int32, int64, nan, newaxis, pi

from . import _load_core  # noqa: F401
from . import linalg, random
from ._array import Array, array, asarray
from ._composed.elementwise import (
    arctanh, ceil, cosh, divmod, isclose, isinf, logaddexp, logical_xor, nan_to_num, relu, round, sigmoid, sinh, trunc,
)
from ._composed.matrices import diag, diagonal, eye, inner, outer, tensordot, tril, triu, vdot
from ._composed.movement import (
    append, column_stack, flip, hstack, moveaxis, one_hot, repeat, split, swapaxes, tile, unravel_index, vstack,
)
from ._composed.reductions import allclose, count_nonzero, diff, log_softmax, prod, softmax, std, var
from ._control import cond, fori_loop, while_loop
from ._dtypes import ArrayType
from ._effects import check, log
from ._einsum import einsum
from ._elementwise import (
    abs, add, add_n, bitwise_and, bitwise_or, bitwise_xor, clip, cos, divide, equal, exp, expm1, floor, floor_divide,
    greater, greater_equal, invert, isfinite, isnan, left_shift, less, less_equal, log10, log1p, log2, logical_and,
    logical_not, logical_or, maximum, minimum, mod, multiply, negative, not_equal, power, right_shift, sign, sin, sqrt,
    square, subtract, tanh, where,
)
from ._files import read_array, read_columns, read_inputs
from ._from_jax import from_jax
from ._from_tensorflow import from_tensorflow
from ._graph import Graph, load, run_local, trace
from ._indexing import dynamic_slice, dynamic_update_slice, segment_max, segment_sum, spmv, take, take_along_axis
from ._reductions import (
    all, any, argmax, argmin, argsort, cumsum, dot, logsumexp, matmul, max, mean, min, sort, sum, top_k,
)
from ._scan import scan
from ._shapes import (
    arange, broadcast_to, concatenate, expand_dims, full, full_like, ones, ones_like, pad, ravel, reshape, roll,
    squeeze, stack, transpose, zeros, zeros_like,
)
from ._sharding import shard
from ._tracing import device
from .cluster import Client, LocalCluster, LoggedValue, Run, RunOutput, SweepRefused, UploadedArray, connect
from .errors import (
    Denied, Invalid, InvalidIndex, InvalidType, LoomsplitError, NotFound, Refused, RunFailed, Unavailable,
)
from .linalg import cholesky, norm, solve, solve_triangular

__version__ = "0.1.0"

__all__ = [
    "Array", "ArrayType", "Client", "Denied", "Graph", "Invalid", "InvalidIndex", "InvalidType", "LocalCluster",
    "LoggedValue", "LoomsplitError", "NotFound", "Refused", "Run", "RunFailed", "RunOutput", "SweepRefused",
    "Unavailable", "UploadedArray", "abs", "add", "add_n", "all", "allclose", "any", "append", "arange", "arctanh",
    "argmax", "argmin", "argsort", "array", "asarray", "bitwise_and", "bitwise_or", "bitwise_xor", "broadcast_to",
    "ceil", "check", "cholesky", "clip", "column_stack", "concatenate", "cond", "connect", "cos", "cosh",
    "count_nonzero", "cumsum", "device", "diag", "diagonal", "diff", "divide", "divmod", "dot", "dynamic_slice",
    "dynamic_update_slice", "einsum", "equal", "exp", "expand_dims", "expm1", "eye", "flip", "float32", "float64",
    "floor", "floor_divide", "fori_loop", "from_jax", "from_tensorflow", "full", "full_like", "greater",
    "greater_equal", "hstack", "inf", "inner", "int32", "int64", "invert", "isclose", "isfinite", "isinf", "isnan",
    "left_shift", "less", "less_equal", "linalg", "load", "log", "log10", "log1p", "log2", "log_softmax", "logaddexp",
    "logical_and", "logical_not", "logical_or", "logical_xor", "logsumexp", "matmul", "max", "maximum", "mean", "min",
    "minimum", "mod", "moveaxis", "multiply", "nan", "nan_to_num", "negative", "newaxis", "norm", "not_equal",
    "one_hot", "ones", "ones_like", "outer", "pad", "pi", "power", "prod", "random", "ravel", "read_array",
    "read_columns", "read_inputs", "relu", "repeat", "reshape", "right_shift", "roll", "round", "run_local", "scan",
    "segment_max", "segment_sum", "shard", "sigmoid", "sign", "sin", "sinh", "softmax", "solve", "solve_triangular",
    "sort", "split", "spmv", "sqrt", "square", "squeeze", "stack", "std", "subtract", "sum", "swapaxes", "take",
    "take_along_axis", "tanh", "tensordot", "tile", "top_k", "trace", "transpose", "tril", "triu", "trunc",
    "unravel_index", "var", "vdot", "vstack", "where", "while_loop", "zeros", "zeros_like",
]
