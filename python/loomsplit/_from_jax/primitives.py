"""JAX's primitives, with XLA's meaning. A rule gets the equation's parameters as keywords."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from .._base.dtypes import CODES, DType, kind_of
from .._dispatch import namespace as ls
from .._foreign import arithmetic
from .._foreign.arithmetic import along, positions
from .._foreign.program import Rule
from .._symbolic.array import Array
from ..nn._windows import spaced
from . import effects, elementwise, fourier, keys, products, sliding, windows


def _reduction(function: Callable[[Array, Sequence[int]], Array]) -> Rule:
    return Rule(lambda x, axes, **_: function(x, axes))


def _extreme(function: Callable[[Array, Sequence[int]], Array], method: str) -> Rule:
    def reduce(x: Array, axes: Sequence[int]) -> Array:
        if x.size or x.dtype.kind == "c":
            return function(x, axes)
        return ls.full([size for axis, size in enumerate(x.shape) if axis not in axes], arithmetic.neutral(method, x))

    return _reduction(reduce)


def _running(function: arithmetic.Running) -> Rule:
    return Rule(arithmetic.in_either_direction(function))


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
    return spaced(x, fill, [axis[:2] for axis in padding_config], [axis[2] + 1 for axis in padding_config])


def _iota(dtype: DType, shape: Sequence[int], dimension: int, **_: Any) -> Array:
    return ls.broadcast_to(positions(shape, dimension).astype(dtype), shape)


def sort(*operands: Array, dimension: int, num_keys: int, is_argsort: bool = False, **_: Any) -> list[Array]:
    if len(operands) == 1:
        return [ls.sort(operands[0], dimension)]
    if is_argsort and num_keys == 1:
        return [ls.sort(operands[0], dimension), ls.argsort(operands[0], dimension).astype(operands[1].dtype)]
    arrays = list(operands)
    for key in reversed(range(num_keys)):
        order = ls.argsort(arrays[key], dimension)
        arrays = [ls.take_along_axis(array, order, dimension) for array in arrays]
    return arrays


def _top_k(x: Array, k: int, axis: int = -1, **_: Any) -> list[Array]:
    """XLA orders floats by their bits, and so puts +0 above -0."""
    x = ranks = ls.swapaxes(x, axis, -1)
    if kind_of(x.dtype) == "f":
        bits = x.view(f"int{8 * x.dtype.itemsize}")
        ranks = ls.where(bits < 0, bits ^ (2 ** (8 * x.dtype.itemsize - 1) - 1), bits)
    indices = ls.top_k(ranks, k)[1]
    best = ls.take_along_axis(x, indices, -1)
    return [ls.swapaxes(best, axis, -1), ls.swapaxes(indices.astype("int32"), axis, -1)]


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


_RULES: dict[str, Rule] = {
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
    "cumsum": _running(arithmetic.running_sum),
    "cumprod": _running(arithmetic.running_product),
    "cummax": _running(functools.partial(arithmetic.running, elementwise.maximum)),
    "cummin": _running(functools.partial(arithmetic.running, elementwise.minimum)),
    "broadcast_in_dim": Rule(_broadcast_in_dim),
    "reshape": Rule(_reshape),
    "squeeze": Rule(lambda x, dimensions: ls.squeeze(x, dimensions)),
    "transpose": Rule(lambda x, permutation: ls.transpose(x, permutation)),
    "rev": Rule(lambda x, dimensions: ls.flip(x, dimensions)),
    "slice": Rule(_slice),
    "split": Rule(arithmetic.split),
    "tile": Rule(lambda x, reps: ls.tile(x, reps)),
    "concatenate": Rule(lambda *parts, dimension: ls.concatenate(parts, dimension)),
    "stack": Rule(lambda *parts, axis: ls.stack(parts, axis)),
    "unstack": Rule(lambda x, axis: [ls.squeeze(along(x, axis, i, i + 1), axis) for i in range(x.shape[axis])]),
    "pad": Rule(_pad),
    "iota": Rule(_iota),
    "sort": Rule(sort),
    "top_k": Rule(_top_k),
    "platform_index": Rule(_platform_index),
    "cholesky": Rule(ls.cholesky),
    "triangular_solve": Rule(_triangular_solve),
    "lu": Rule(_lu),
    "qr": Rule(lambda a, full_matrices, **_: list(ls.linalg.qr(a, "complete" if full_matrices else "reduced"))),
    "eigh": Rule(lambda a, lower, **_: list(ls.linalg.eigh(a, "L" if lower else "U"))[::-1]),
    "svd": Rule(_svd),
    "empty": Rule(lambda shape, dtype, **_: ls.zeros(shape, keys.held_as(dtype))),
    "empty2": Rule(lambda dtype, **_: ls.zeros((), keys.held_as(dtype))),
    "check": Rule(lambda *_, **__: []),  # `debug_check` does nothing outside `checkify`.
    "debug_print": Rule(effects.log, folds=False),
    **elementwise.RULES,
    **keys.RULES,
    **products.RULES,
    **sliding.RULES,
    **windows.RULES,
}
_ONLY_REAL = {
    "argmax", "argmin", "clamp", "cummax", "cummin", "ge", "gt", "le", "le_to", "lt", "lt_to", "max", "min",
    "reduce_max", "reduce_min", "scatter-max", "scatter-min", "sort", "svd", "top_k",
}


def options_for(equation: Any) -> dict[str, Any]:
    options = dict(equation.params)
    if equation.primitive.name in (*products.RULES, "fft"):
        options["result"] = equation.outvars[0].aval
    if equation.primitive.name == "gather" and keys.is_threefry(equation.outvars[0].aval.dtype):
        options["fill_value"] = keys.with_both_words(options["fill_value"] or 0)
    return options


def _has_rule(equation: Any, types: Sequence[Any]) -> bool:
    """Some rules take only the common operands, and leave the others to a definition in JAX."""
    kind, params = equation.primitive.name, equation.params
    match kind:
        case "reduce_and" | "reduce_or":
            return bool(types[0].dtype == bool)
        case "random_split" | "random_bits":
            return bool(equation.ctx.threefry_partitionable)
        case "eigh" | "lu" | "qr":
            return types[0].dtype.kind != "c" and (kind != "lu" or types[0].shape[-2] == types[0].shape[-1])
        case "bcoo_dot_general" | "bcsr_dot_general":
            return products.is_plain(kind, params, types)
        case "check":
            return bool(params["debug"])
    return kind in _RULES


def rule_for(equation: Any) -> tuple[str, Rule | None]:
    """What to call the equation in an error, and its rule. With neither a rule nor a reason, it needs a definition."""
    kind, types = equation.primitive.name, [var.aval for var in (*equation.invars, *equation.outvars)]
    if kind in _RULES and (others := [like.dtype for like in types if keys.held_as(like.dtype) not in CODES]):
        return f"{kind} on {others[0]}", None
    if kind in _ONLY_REAL and types[0].dtype.kind == "c":
        return f"{kind} on {types[0].dtype}", None
    if kind == "scatter" and equation.params["update_jaxpr"] is not None:
        return "x.at[...].apply", None
    if keys.draws_by_eigenvectors(equation):
        return "multivariate_normal by svd or eigh (use cholesky, or multiply normal draws by your own factor)", None
    if equation.params.get("perturb_singular"):
        return f"{kind} with perturb_singular", None
    if kind == "qr" and equation.params["pivoting"]:
        return "qr with pivoting", None
    return kind, _RULES[kind] if _has_rule(equation, types) else None
