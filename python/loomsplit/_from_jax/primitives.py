"""JAX's primitives, with XLA's meaning. A rule gets the equation's parameters as keywords."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np

from .. import _namespace as ls
from .._array import Array
from .._dtypes import CODES, FLOAT32, DType, is_half, is_inexact, kind_of
from .._foreign import arithmetic, special
from .._foreign.arithmetic import along, positions
from .._foreign.program import Rule
from ..errors import Invalid
from . import effects, fourier, keys, windows
from .products import dot_general


def _without_parameters(function: Callable[..., Array]) -> Rule:
    return Rule(arithmetic.rounded_once(lambda *operands, **_: function(*operands)))


def _divide(a: Array, b: Array) -> Array:
    quotient = arithmetic.truncated_divide(a, b)
    return quotient if is_inexact(a.dtype) else ls.where(b == 0, np.array(-1).astype(a.dtype), quotient)


def _remainder(a: Array, b: Array) -> Array:
    remainder = arithmetic.truncated_remainder(a, b)
    return remainder if is_inexact(a.dtype) else ls.where(b == 0, a, remainder)


def _convert(x: Array, new_dtype: DType, **_: Any) -> Array:
    """From float to integer it saturates, and NaN gives 0."""
    if x.dtype.kind == "c" and new_dtype.kind != "c":
        x = ls.real(x)
    if kind_of(x.dtype) != "f" or new_dtype.kind not in "iu":
        return x.astype(new_dtype)
    x, limits = x.astype(FLOAT32) if is_half(x.dtype) else x, np.iinfo(new_dtype)
    within = ls.where(ls.isnan(x), 0, ls.maximum(x, float(limits.min))).astype(new_dtype)
    return ls.where(x >= float(limits.max + 1), np.asarray(limits.max, new_dtype), within)


def _bitcast(x: Array, new_dtype: DType) -> Array:
    """Between sizes, the smaller elements lie along a last axis, the lowest first."""
    old, new = (8 * dtype.itemsize for dtype in (x.dtype, new_dtype))
    if old == new:
        return x.view(new_dtype)
    bits, wide = x.view(f"uint{old}"), np.dtype(f"uint{max(old, new)}")
    shifts = np.arange(0, max(old, new), min(old, new), wide)
    moved = bits[..., None] >> shifts if old > new else ls.sum(bits.astype(wide) << shifts, -1, wide)
    return moved.astype(f"uint{new}").view(new_dtype)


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


def _shift_right(kind: str, x: Array, count: Array) -> Array:
    """As if it were of that kind: `u` shifts in zeros, and `i` the sign."""
    dtype = f"{kind}{x.dtype.itemsize}"
    return (x.astype(dtype) >> count.astype(dtype)).astype(x.dtype)


def _select_n(which: Array, *cases: Array) -> Array:
    result = cases[0]
    for i, case in enumerate(cases[1:], 1):
        result = ls.where(which if which.dtype == bool else which >= i, case, result)
    return result


def _sorts_before(a: Array, b: Array) -> Array:
    return (a < b) | (ls.isnan(b) & ~ls.isnan(a))


def _reduction(function: Callable[[Array, Sequence[int]], Array]) -> Rule:
    return Rule(lambda x, axes, **_: function(x, axes))


def _extreme(function: Callable[[Array, Sequence[int]], Array], method: str) -> Rule:
    def reduce(x: Array, axes: Sequence[int]) -> Array:
        if x.size or x.dtype.kind == "c":
            return function(x, axes)
        return ls.full([size for axis, size in enumerate(x.shape) if axis not in axes], windows.neutral(method, x))

    return _reduction(reduce)


def _running(combine: arithmetic.Combine) -> Rule:
    return Rule(arithmetic.rounded_once(functools.partial(arithmetic.running, combine)))


def _dot_general(a: Array, b: Array, dimension_numbers: Any, result: Any, **_: Any) -> Array:
    """Products of mixed dtypes follow XLA's rules, and not NumPy's. Those of halves are summed as `float32`."""
    narrows_last = a.dtype == b.dtype and is_inexact(a.dtype) and not np.can_cast(a.dtype, result.dtype)
    dtype = a.dtype if narrows_last else result.dtype
    product = arithmetic.rounded_once(dot_general)(_convert(a, dtype), _convert(b, dtype), numbers=dimension_numbers)
    return _convert(product, result.dtype)


def vdot(a: Array, b: Array, result: Any, **_: Any) -> Array:
    axes = range(a.ndim)
    return _dot_general(a, b.reshape(a.shape), ((axes, axes), ((), ())), result)


def _sparse_dot(
    data: Array, indices: Array, dense: Array, dimension_numbers: Any, lhs_spinfo: Any, result: Any, **_: Any
) -> Array:
    """A BCOO matrix times an array. Entries out of range are padding."""
    (inner, dense_inner), (batch, _batch) = dimension_numbers
    if batch or len(inner) != 1 or data.ndim != 1 or indices.shape != (len(data), 2):
        raise Invalid("the sparse operand must be one matrix, with no batch or dense axes")
    rows, columns = indices[:, 1 - inner[0]], indices[:, inner[0]]
    height, width = lhs_spinfo.shape[1 - inner[0]], lhs_spinfo.shape[inner[0]]
    data, dense, others = _convert(data, result.dtype), _convert(dense, result.dtype), range(1, dense.ndim)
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
    a: Array, b: Array, left_side: bool, lower: bool, transpose_a: bool, conjugate_a: bool, unit_diagonal: bool
) -> Array:
    a = ls.conj(a) if conjugate_a else a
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

    start = ls.broadcast_to(rows, permutation.shape)
    return [factors, ls.fori_loop(0, len(rows), swap, start, name="lu_pivots") if a.size else start, permutation]


def _svd(a: Array, full_matrices: bool, compute_uv: bool, **_: Any) -> list[Array]:
    left, values, right = ls.linalg.svd(a, full_matrices and compute_uv)
    return [values, left, right] if compute_uv else [values]


_ELEMENTWISE: dict[str, Callable[..., Array]] = {
    **arithmetic.FUNCTIONS,
    "add": ls.add, "add_any": ls.add, "sub": ls.subtract, "mul": ls.multiply, "div": _divide, "rem": _remainder,
    "neg": ls.negative, "max": ls.maximum, "min": ls.minimum, "is_finite": ls.isfinite, "cbrt": ls.cbrt,
    "pow": lambda a, b: ls.power(a, b.astype(a.dtype)), "exp2": lambda x: ls.power(2.0, x),
    "clamp": lambda low, x, high: ls.clip(x, low, high),
    "and": ls.bitwise_and, "or": ls.bitwise_or, "xor": ls.bitwise_xor, "not": ls.invert,
    "shift_left": ls.left_shift, "shift_right_arithmetic": functools.partial(_shift_right, "i"),
    "shift_right_logical": functools.partial(_shift_right, "u"),
    "real": ls.real, "imag": ls.imag, "complex": arithmetic.from_parts,
    "conj": lambda x: ls.conj(x if x.dtype.kind == "c" else x + 0j),
    "eq": ls.equal, "ne": ls.not_equal, "lt": ls.less, "le": ls.less_equal, "gt": ls.greater, "ge": ls.greater_equal,
    "erf_inv": special.erf_inv, "digamma": special.digamma, "polygamma": special.polygamma, "zeta": special.zeta,
    "bessel_i1e": special.bessel_i1e, "eq_to": lambda a, b: ls.equal(a, b) | (ls.isnan(a) & ls.isnan(b)),
    "lt_to": _sorts_before, "le_to": lambda a, b: ~_sorts_before(b, a),
}

_RULES: dict[str, Rule] = {
    **{name: _without_parameters(function) for name, function in _ELEMENTWISE.items()},
    "convert_element_type": Rule(_convert),
    "bitcast_convert_type": Rule(_bitcast),
    "select_n": Rule(_select_n),
    "integer_pow": Rule(arithmetic.rounded_once(_integer_pow)),
    "round": Rule(arithmetic.rounded_once(_round)),
    "fft": Rule(fourier.fft),
    # `vmap` leaves collectives along the axes of an array.
    **dict.fromkeys(["reduce_sum", "psum"], _reduction(lambda x, axes: ls.sum(x, axes, x.dtype))),
    **dict.fromkeys(["reduce_max", "pmax"], _extreme(ls.max, "max")),
    **dict.fromkeys(["reduce_min", "pmin"], _extreme(ls.min, "min")),
    "reduce_prod": _reduction(arithmetic.product),
    "reduce_and": _reduction(ls.all),
    "reduce_or": _reduction(ls.any),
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
    "empty": Rule(lambda shape, dtype, **_: ls.zeros(shape, keys.held_as(dtype))),
    "debug_print": Rule(effects.log, folds=False),
    **keys.RULES,
    **windows.RULES,
}


def options_for(equation: Any) -> dict[str, Any]:
    """Some rules are also told the type of the result."""
    options = dict(equation.params)
    if equation.primitive.name in ("dot_general", "bcoo_dot_general", "fft"):
        options["result"] = equation.outvars[0].aval
    return options


def rule_for(equation: Any) -> tuple[str, Rule | None]:
    """The rule, if there is one, and what to call the equation in an error. That says why, if there is more to say."""
    kind, types = equation.primitive.name, [var.aval for var in (*equation.invars, *equation.outvars)]
    if kind not in _RULES:
        return kind, None
    if others := [like.dtype for like in types if keys.held_as(like.dtype) not in CODES]:
        return f"{kind} on {others[0]}", None
    if kind in ("reduce_and", "reduce_or") and types[0].dtype != bool:
        return kind, None
    if kind in ("random_split", "random_bits") and not jax.config.jax_threefry_partitionable:
        return kind, None
    if kind == "scatter" and equation.params["update_jaxpr"] is not None:
        return "x.at[...].apply", None
    if kind == "lu" and types[0].shape[-2] != types[0].shape[-1]:
        return kind, None
    if kind == "qr" and equation.params["pivoting"]:
        return "qr with pivoting", None
    if kind in ("eigh", "lu", "qr") and types[0].dtype.kind == "c":
        return kind, None
    return kind, _RULES[kind]
