"""Trace a looping computation, then run it here or on a cluster with the same bits. See docs/python.md."""

from ._array import Array, asarray
from ._control import cond, fori_loop, while_loop
from ._effects import check, log
from ._elementwise import (
    abs, add, add_n, bitwise_and, bitwise_or, bitwise_xor, clip, cos, divide, equal, exp, floor, floor_divide, greater,
    greater_equal, invert, isfinite, isnan, less, less_equal, log1p, logical_and, logical_not, logical_or, maximum,
    minimum, mod, multiply, negative, not_equal, power, sign, sin, sqrt, square, subtract, tanh, where,
)
from ._graph import ArrayType, Graph, load, run_local, trace
from ._indexing import dynamic_slice, dynamic_update_slice, segment_max, segment_sum, spmv, take, take_along_axis
from ._reductions import (
    all, any, argmax, argmin, argsort, cumsum, dot, logsumexp, matmul, max, mean, min, sort, sum, top_k,
)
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

__version__ = "0.1.0"

__all__ = [
    "Array", "ArrayType", "Client", "Denied", "Graph", "Invalid", "InvalidIndex", "InvalidType", "LocalCluster",
    "LoggedValue", "LoomsplitError", "NotFound", "Refused", "Run", "RunFailed", "RunOutput", "SweepRefused",
    "Unavailable", "UploadedArray", "abs", "add", "add_n", "all", "any", "arange", "argmax", "argmin", "argsort",
    "asarray", "bitwise_and", "bitwise_or", "bitwise_xor", "broadcast_to", "check", "clip", "concatenate", "cond",
    "connect", "cos", "cumsum", "device", "divide", "dot", "dynamic_slice", "dynamic_update_slice", "equal", "exp",
    "expand_dims", "floor", "floor_divide", "fori_loop", "full", "full_like", "greater", "greater_equal", "invert",
    "isfinite", "isnan", "less", "less_equal", "load", "log", "log1p", "logical_and", "logical_not", "logical_or",
    "logsumexp", "matmul", "max", "maximum", "mean", "min", "minimum", "mod", "multiply", "negative", "not_equal",
    "ones", "ones_like", "pad", "power", "ravel", "reshape", "roll", "run_local", "segment_max", "segment_sum", "shard",
    "sign", "sin", "sort", "spmv", "sqrt", "square", "squeeze", "stack", "subtract", "sum", "take", "take_along_axis",
    "tanh", "top_k", "trace", "transpose", "where", "while_loop", "zeros", "zeros_like",
]
