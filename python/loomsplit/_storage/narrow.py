"""Halves, and small and unsigned integers. Each operation widens its operands, and rounds or wraps its result once.

A fused loop does all that in registers, so the wide values are never stored.
"""

from collections.abc import Sequence

import numpy as np

from .._base.dtypes import BOOL, COMPUTED, FLOAT32, INT32, INT64, UINT32, UINT64, DType, is_half
from .._operations.elementwise import maximum, where
from .._symbolic.array import Array, add_node, apply

_KERNELS_TAKE = {
    "bitcast", "broadcast", "cast", "concatenate", "dynamic_slice", "dynamic_update_slice", "pad", "reshape", "scatter",
    "shard", "slice", "take", "take_along_axis", "transpose", "where",
}
# These give the same bits whether their operands count as signed or not.
_IGNORE_THE_SIGN = {
    "add", "add_n", "bit_and", "bit_not", "bit_or", "bit_xor", "cumsum", "equal", "matmul", "mul", "neg", "not_equal",
    "scatter_add", "scatter_mul", "segment_sum", "shift_left", "sparse_diagonal", "spmv", "spmv_transposed", "sub",
    "sum",
}
_GIVE_INDICES = {"argmax", "argmin", "argsort", "searchsorted", "top_k"}
_SIGN_BIT = -(2**63)


def _wide_dtype(op: str, dtype: DType) -> DType:
    if is_half(dtype):
        return FLOAT32
    return INT64 if dtype == UINT64 or (dtype == UINT32 and op not in _IGNORE_THE_SIGN) else INT32


def _is_below(a: Array, b: Array) -> Array:
    return (a ^ _SIGN_BIT) < (b ^ _SIGN_BIT)


def _halved(x: Array) -> Array:
    return (x >> 1) & ~_SIGN_BIT


def _quotient(a: Array, b: Array) -> Array:
    """Twice that of half the dividend, which is at most one too small."""
    estimate = where(b < 0, 0, _halved(a) // b << 1)
    return where(b == 0, 0, estimate + ~_is_below(a - estimate * b, b))


def _as_uint64(op: str, operands: Sequence[Array], is_unsigned: Sequence[bool], attrs: Sequence[int]) -> Array:
    """The unsigned operands, and the result, are int64 values with the same bits."""
    a, b = operands[0], operands[-1]
    match op:
        case "abs":
            return a
        case "sign":
            return a.astype(BOOL).astype(INT64)
        case "shift_right":
            return where(b == 0, a, _halved(a) >> (b - 1))
        case "floor_div":
            return _quotient(a, b)
        case "mod":
            return where(b == 0, 0, a - _quotient(a, b) * b)
        case "pow":  # From the exponent 64 on, powers repeat every 2**62.
            return a ** where(b < 0, b & ~_SIGN_BIT | 2**62, b)
    # The others go by order, which flipping the sign bit keeps.
    result = apply(op, [x ^ _SIGN_BIT if flips else x for x, flips in zip(operands, is_unsigned)], attrs)
    return result if op in _GIVE_INDICES or result.dtype == BOOL else result ^ _SIGN_BIT


def spell_out(op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    if op in _KERNELS_TAKE:
        return add_node(op, operands, attrs)
    is_narrow = [x.dtype not in COMPUTED for x in operands]
    dtype = operands[is_narrow.index(True)].dtype
    wide = [x.astype(_wide_dtype(op, dtype)) if widens else x for x, widens in zip(operands, is_narrow)]
    if dtype == UINT64 and op not in _IGNORE_THE_SIGN:
        result = _as_uint64(op, wide, is_narrow, attrs)
    else:
        result = apply(op, wide, attrs)
        if op == "segment_max" and not is_half(dtype):
            result = maximum(result, int(np.iinfo(dtype).min))
    return result if op in _GIVE_INDICES or result.dtype == BOOL else result.astype(dtype)
