"""JAX's primitives, with XLA's meaning. A rule gets the equation's parameters as keywords."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from .. import _namespace as ls
from .._array import Array
from .._dtypes import CODES, INT64, DType
from .._foreign import arithmetic
from .._foreign.arithmetic import along, positions
from .._foreign.program import Rule
from ..errors import Invalid
from . import windows
from .products import dot_general


def _without_parameters(function: Callable[..., Array]) -> Rule:
    return Rule(lambda *operands, **_: function(*operands))


def _divide(a: Array, b: Array) -> Array:
    quotient = arithmetic.truncated_divide(a, b)
    return quotient if a.dtype.kind == "f" else ls.where(b == 0, -1, quotient)


def _remainder(a: Array, b: Array) -> Array:
    remainder = arithmetic.truncated_remainder(a, b)
    return remainder if a.dtype.kind == "f" else ls.where(b == 0, a, remainder)


def _convert(x: Array, new_dtype: DType, **_: Any) -> Array:
    """From float to integer it saturates, and NaN gives 0."""
    if x.dtype.kind != "f" or new_dtype.kind != "i":
        return x.astype(new_dtype)
    most = int(np.iinfo(new_dtype).max)
    return ls.where(x >= float(most + 1), most, ls.where(ls.isnan(x), 0, x).astype(new_dtype))


def _integer_pow(x: Array, y: int) -> Array:
    if y < 0:
        return 1 / _integer_pow(x, -y)
    if y < 2:
        return x if y else ls.ones_like(x)
    rest = _integer_pow(x * x, y // 2)
    return x * rest if y % 2 else rest


def _round(x: Array, rounding_method: Any) -> Array:
    if rounding_method.name == "TO_NEAREST_EVEN":
        return ls.round(x)
    whole = ls.floor(abs(x))
    return ls.sign(x) * ls.where(abs(x) - whole >= 0.5, whole + 1, whole)


def _shift_right_logical(x: Array, count: Array) -> Array:
    width = 8 * x.dtype.itemsize
    sign_copies = ls.asarray(-2, x.dtype) << (width - 1 - count)
    return ls.where((count >= 0) & (count < width), (x >> count) & ~sign_copies, 0)


def _select_n(which: Array, *cases: Array) -> Array:
    result = cases[0]
    for i, case in enumerate(cases[1:], 1):
        result = ls.where(which if which.dtype == bool else which >= i, case, result)
    return result


def _sorts_before(a: Array, b: Array) -> Array:
    return (a < b) | (ls.isnan(b) & ~ls.isnan(a))


def _reduction(function: Callable[[Array, Sequence[int]], Array]) -> Rule:
    return Rule(lambda x, axes, **_: function(x, axes))


def _logical_reduction(function: Callable[..., Array]) -> Rule:
    def reduce(x: Array, axes: Sequence[int]) -> Array:
        if x.dtype != bool:
            raise Invalid("only bools can be reduced bit by bit")
        return function(x, axes)

    return _reduction(reduce)


def _running(combine: arithmetic.Combine) -> Rule:
    return Rule(functools.partial(arithmetic.running, combine))


def _dot_general(a: Array, b: Array, dimension_numbers: Any, dtype: DType, **_: Any) -> Array:
    if a.dtype == b.dtype != dtype and not np.can_cast(a.dtype, dtype):
        return _convert(_dot_general(a, b, dimension_numbers, a.dtype), dtype)
    return dot_general(_convert(a, dtype), _convert(b, dtype), dimension_numbers)


def vdot(a: Array, b: Array, dtype: DType, **_: Any) -> Array:
    axes = range(a.ndim)
    return _dot_general(a, b.reshape(a.shape), ((axes, axes), ((), ())), dtype)


def _sparse_dot(
    data: Array, indices: Array, dense: Array, dimension_numbers: Any, lhs_spinfo: Any, dtype: DType, **_: Any
) -> Array:
    """A BCOO matrix times an array. Entries out of range are padding."""
    (inner, dense_inner), (batch, _batch) = dimension_numbers
    if batch or len(inner) != 1 or data.ndim != 1 or indices.shape != (len(data), 2):
        raise Invalid("the sparse operand must be one matrix, with no batch or dense axes")
    rows, columns = indices[:, 1 - inner[0]], indices[:, inner[0]]
    height, width = lhs_spinfo.shape[1 - inner[0]], lhs_spinfo.shape[inner[0]]
    data, dense, others = _convert(data, dtype), _convert(dense, dtype), range(1, dense.ndim)
    terms = ls.expand_dims(data, others) * ls.moveaxis(dense, dense_inner[0], 0)[ls.minimum(columns, width - 1)]
    return ls.segment_sum(terms, ls.where((rows < height) & (columns < width), rows, height), height + 1)[:height]


def _broadcast_in_dim(x: Array, shape: Sequence[int], broadcast_dimensions: Sequence[int], **_: Any) -> Array:
    sizes = dict(zip(broadcast_dimensions, x.shape))
    spread = [sizes.get(axis, 1) for axis in range(len(shape))]
    if math.prod(shape) == x.size > 0:
        return x.reshape(shape)
    return ls.broadcast_to(x if list(x.shape) == spread[len(shape) - x.ndim :] else x.reshape(spread), shape)


def _reshape(x: Array, new_sizes: Sequence[int], dimensions: Sequence[int] | None, **_: Any) -> Array:
    return ls.reshape(x if dimensions is None else ls.transpose(x, dimensions), new_sizes)


def _slice(x: Array, start_indices: Any, limit_indices: Any, strides: Any) -> Array:
    return x[tuple(map(slice, start_indices, limit_indices, strides or [1] * x.ndim))]


def _pad(x: Array, fill: Array, padding_config: Sequence[tuple[int, int, int]]) -> Array:
    """A width may be negative, and the third one goes between the elements."""
    for axis, (_, _, between) in enumerate(padding_config):
        if between and x.shape[axis] > 1:
            widths = [(0, between if i == axis + 1 else 0) for i in range(x.ndim + 1)]
            spaced = ls.pad(ls.expand_dims(x, axis + 1), widths, constant_values=fill)
            shape = [size * (between + 1 if i == axis else 1) for i, size in enumerate(x.shape)]
            x = along(spaced.reshape(shape), axis, 0, -between)
    if x.ndim:
        x = ls.pad(x, [(max(low, 0), max(high, 0)) for low, high, _ in padding_config], constant_values=fill)
    return x[tuple(slice(max(-low, 0), min(high, 0) or None) for low, high, _ in padding_config)]


def _iota(dtype: DType, shape: Sequence[int], dimension: int, **_: Any) -> Array:
    return ls.broadcast_to(positions(shape, dimension).astype(dtype), shape)


def _sort(*operands: Array, dimension: int, num_keys: int, **_: Any) -> list[Array]:
    if len(operands) == 1:
        return [ls.sort(operands[0], dimension)]
    arrays = list(operands)
    for key in reversed(range(num_keys)):
        order = ls.argsort(arrays[key], dimension)
        arrays = [ls.take_along_axis(array, order, dimension) for array in arrays]
    return arrays


def _top_k(x: Array, k: int, axis: int = -1) -> list[Array]:
    best, indices = ls.top_k(ls.swapaxes(x, axis, -1), k)
    return [ls.swapaxes(best, axis, -1), ls.swapaxes(indices.astype(np.int32), axis, -1)]


def _platform_index(platforms: Sequence[Sequence[str] | None]) -> Any:
    """Takes the branch for processors, which is the default one unless there is another."""
    return np.asarray(next(i for i, names in enumerate(platforms) if names is None or "cpu" in names), np.int32)


def _triangular_solve(
    a: Array, b: Array, left_side: bool, lower: bool, transpose_a: bool, unit_diagonal: bool, **_: Any
) -> Array:
    if transpose_a == left_side:
        a, lower = a.mT, not lower
    x = ls.solve_triangular(a, b if left_side else b.mT, lower=lower, unit_diagonal=unit_diagonal)
    return x if left_side else x.mT


def _lu(a: Array) -> list[Array]:
    """The factors, LAPACK's row swaps, and the permutation that those make."""
    factors, row_order = ls.linalg.lu_factor(a)
    permutation, rows = row_order.astype(np.int32), ls.arange(a.shape[-1], dtype=np.int32)

    def swap(k: Array, order: Array) -> Array:
        """`order` has the swaps before `k`, and from there on the rows that are left."""
        other = ls.argmax(ls.equal(order, permutation[..., k, None]) & (rows >= k), -1, keepdims=True).astype(np.int32)
        return ls.where(ls.equal(rows, k), other, ls.where(ls.equal(rows, other), order[..., k, None], order))

    swaps = ls.fori_loop(0, a.shape[-1], swap, ls.broadcast_to(rows, permutation.shape), name="lu_pivots")
    return [factors, swaps, permutation]


def _svd(a: Array, full_matrices: bool, compute_uv: bool, **_: Any) -> list[Array]:
    left, values, right = ls.linalg.svd(a, full_matrices and compute_uv)
    return [values, left, right] if compute_uv else [values]


_ELEMENTWISE: dict[str, Callable[..., Array]] = {
    **arithmetic.FUNCTIONS,
    "add": ls.add, "add_any": ls.add, "sub": ls.subtract, "mul": ls.multiply, "div": _divide, "rem": _remainder,
    "neg": ls.negative, "max": ls.maximum, "min": ls.minimum, "is_finite": ls.isfinite, "cbrt": ls.cbrt,
    "pow": lambda a, b: ls.power(a, b.astype(a.dtype)), "exp2": lambda x: ls.power(2.0, x),
    "clamp": lambda low, x, high: ls.clip(x, low, high), "select_n": _select_n,
    "and": ls.bitwise_and, "or": ls.bitwise_or, "xor": ls.bitwise_xor, "not": ls.invert,
    "shift_left": ls.left_shift, "shift_right_arithmetic": ls.right_shift, "shift_right_logical": _shift_right_logical,
    "eq": ls.equal, "ne": ls.not_equal, "lt": ls.less, "le": ls.less_equal, "gt": ls.greater, "ge": ls.greater_equal,
    "lt_to": _sorts_before, "le_to": lambda a, b: ~_sorts_before(b, a),
}

_RULES: dict[str, Rule] = {
    **{name: _without_parameters(function) for name, function in _ELEMENTWISE.items()},
    "convert_element_type": Rule(_convert),
    "integer_pow": Rule(_integer_pow),
    "round": Rule(_round),
    # `vmap` leaves collectives along the axes of an array.
    **dict.fromkeys(["reduce_sum", "psum"], _reduction(lambda x, axes: ls.sum(x, axes, x.dtype))),
    **dict.fromkeys(["reduce_max", "pmax"], _reduction(ls.max)),
    **dict.fromkeys(["reduce_min", "pmin"], _reduction(ls.min)),
    "reduce_prod": _reduction(arithmetic.product),
    "reduce_and": _logical_reduction(ls.all),
    "reduce_or": _logical_reduction(ls.any),
    "argmax": Rule(lambda x, axes, index_dtype: ls.argmax(x, axes[0]).astype(index_dtype)),
    "argmin": Rule(lambda x, axes, index_dtype: ls.argmin(x, axes[0]).astype(index_dtype)),
    "cumsum": _running(ls.add),
    "cumprod": _running(ls.multiply),
    "cummax": _running(ls.maximum),
    "cummin": _running(ls.minimum),
    "dot_general": Rule(_dot_general),
    "bcoo_dot_general": Rule(_sparse_dot),
    "broadcast_in_dim": Rule(_broadcast_in_dim),
    "reshape": Rule(_reshape),
    "squeeze": Rule(lambda x, dimensions: ls.squeeze(x, dimensions)),
    "transpose": Rule(lambda x, permutation: ls.transpose(x, permutation)),
    "rev": Rule(lambda x, dimensions: ls.flip(x, dimensions)),
    "slice": Rule(_slice),
    "split": Rule(arithmetic.split),
    "tile": Rule(lambda x, reps: ls.tile(x, reps)),
    "concatenate": Rule(lambda *parts, dimension: ls.concatenate(parts, dimension)),
    "pad": Rule(_pad),
    "iota": Rule(_iota),
    "sort": Rule(_sort),
    "top_k": Rule(_top_k),
    "platform_index": Rule(_platform_index),
    "cholesky": Rule(ls.cholesky),
    "triangular_solve": Rule(_triangular_solve),
    "lu": Rule(_lu),
    "qr": Rule(lambda a, full_matrices, **_: list(ls.linalg.qr(a, "complete" if full_matrices else "reduced"))),
    "eigh": Rule(lambda a, lower, **_: list(ls.linalg.eigh(a, "L" if lower else "U"))[::-1]),
    "svd": Rule(_svd),
    **windows.RULES,
}


def _low_bits(x: Array) -> Array:
    return ls.bitwise_and(x, 2**32 - 1)


# `searchsorted` finds its midpoints in uint32, which is held in an int64 here. The keys end with the dtypes.
_UINT32_RULES = {
    ("convert_element_type", "int32", "uint32"): _without_parameters(lambda x: _low_bits(x.astype(INT64))),
    ("convert_element_type", "uint32", "int32"): _RULES["convert_element_type"],
    ("add", "uint32", "uint32", "uint32"): _without_parameters(lambda a, b: _low_bits(a + b)),
    ("div", "uint32", "uint32", "uint32"): _without_parameters(lambda a, b: _low_bits(_divide(a, b))),
}


def options_for(equation: Any) -> dict[str, Any]:
    """Products of mixed dtypes follow XLA's rules and not NumPy's, so their rules are told the result's dtype."""
    options = dict(equation.params)
    if equation.primitive.name in ("dot_general", "bcoo_dot_general"):
        options["dtype"] = equation.outvars[0].aval.dtype
    return options


def rule_for(equation: Any) -> tuple[str, Rule | None]:
    """The rule, if there is one, and what to call the equation in an error."""
    kind, types = equation.primitive.name, [var.aval for var in (*equation.invars, *equation.outvars)]
    if kind not in _RULES:
        return kind, None
    if others := [like.dtype for like in types if like.dtype not in CODES]:
        return f"{kind} on {others[0]}", _UINT32_RULES.get((kind, *(str(like.dtype) for like in types)))
    if kind == "scatter" and equation.params["update_jaxpr"] is not None:
        return "x.at[...].apply", None
    if kind == "lu" and types[0].shape[-2] != types[0].shape[-1]:
        return "lu of a matrix that isn't square", None
    if kind == "qr" and equation.params["pivoting"]:
        return "qr with pivoting", None
    return kind, _RULES[kind]
