"""Trace a looping computation, then run it here or on a cluster with the same bits. See docs/researchers/python.md."""

from . import _load_core  # noqa: F401
from . import _pickled_names  # noqa: F401
from ._dispatch import methods as _methods  # noqa: F401
from ._dispatch.namespace import *  # noqa: F403
from ._from_jax import from_jax
from ._from_tensorflow import from_tensorflow
from ._from_torch import from_torch
from ._program.files import read_array, read_columns, read_inputs
from ._program.references import FileArray, file
from ._stand_ins.uses import following_matrices as _following_matrices
from .cluster import (
    Client, LocalCluster, LoggedValue, LoopState, Run, RunOutput, SavedValues, SweepRefused, UploadedArray, connect,
)

globals().update(_following_matrices(globals()))

__version__ = "0.4.1"

__all__ = [  # noqa: F405
    "Array", "ArrayType", "Client", "Denied", "FileArray", "Graph", "Invalid", "InvalidIndex", "InvalidType",
    "LocalCluster", "LoggedValue", "LoomsplitError", "LoopState", "NotFound", "Refused", "Run", "RunFailed",
    "RunOutput", "SavedValues", "SparseMatrix", "SweepRefused", "Unavailable", "UploadedArray", "abs", "add", "add_n",
    "all", "allclose", "angle", "any", "append", "arange", "arccos", "arccosh", "arcsin", "arcsinh", "arctan",
    "arctan2", "arctanh", "argmax", "argmin", "argsort", "array", "asarray", "bfloat16", "bitwise_and", "bitwise_or",
    "bitwise_xor", "broadcast_to", "cbrt", "ceil", "check", "cholesky", "clip", "column_stack", "complex128",
    "complex64", "concatenate", "cond", "conj", "connect", "copysign", "cos", "cosh", "count_nonzero", "cross",
    "csr_matrix", "cumsum", "device", "diag", "diagonal", "diff", "divide", "divmod", "dot", "dynamic_slice",
    "dynamic_update_slice", "einsum", "equal", "erf", "erfc", "exp", "expand_dims", "expm1", "eye", "fft", "file",
    "flip", "float16", "float32", "float64", "floor", "floor_divide", "fori_loop", "from_jax", "from_tensorflow",
    "from_torch", "full", "full_like", "greater", "greater_equal", "hstack", "hypot", "imag", "inf", "inner", "int16",
    "int32", "int64", "int8", "interp", "invert", "isclose", "isfinite", "isinf", "isnan", "left_shift", "less",
    "less_equal", "lgamma", "linalg", "load", "log", "log10", "log1p", "log2", "log_softmax", "logaddexp",
    "logical_and", "logical_not", "logical_or", "logical_xor", "logsumexp", "map", "matmul", "max", "maximum", "mean",
    "meshgrid", "min", "minimum", "mod", "moveaxis", "multiply", "nan", "nan_to_num", "negative", "newaxis", "nn",
    "norm", "not_equal", "one_hot", "ones", "ones_like", "outer", "pad", "pi", "power", "prod", "random", "ravel",
    "read_array", "read_columns", "read_inputs", "real", "relu", "repeat", "reshape", "right_shift", "roll", "round",
    "run_local", "save", "scan", "searchsorted", "segment_max", "segment_sum", "shard", "sigmoid", "sign", "sin",
    "sinh", "softmax", "solve", "solve_triangular", "solvers", "sort", "sparse", "split", "spmv", "sqrt", "square",
    "squeeze", "stack", "std", "subtract", "sum", "swapaxes", "take", "take_along_axis", "tan", "tanh", "tensordot",
    "tile", "top_k", "trace", "transpose", "tril", "triu", "trunc", "uint16", "uint32", "uint64", "uint8",
    "unravel_index", "var", "vdot", "vmap", "vstack", "where", "while_loop", "zeros", "zeros_like",
]
