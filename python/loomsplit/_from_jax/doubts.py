"""Where JAX has no one answer, and the operations through which that check can wait for a selection."""

import sys
from collections.abc import Sequence
from typing import Any

from .._base.dtypes import CODES, kind_of
from .._dispatch import namespace as ls
from .._foreign import doubts, special
from .._foreign.program import Doubt
from .._symbolic.array import Array
from . import elementwise
from .primitives import sort

_STABLY_SORTED = 16  # `approx_top_k` and unstable sorts keep ties in order only in rows of up to this many.


def _tied_among_best(best: Array, x: Array, k: int, reduction_dimension: int, is_max_k: bool, **_: Any) -> Array:
    if best.dtype.kind != "i" or (k > 1 and x.shape[reduction_dimension] <= _STABLY_SORTED):
        return ls.asarray(False)
    rows = ls.moveaxis(x if is_max_k else -x, reduction_dimension, -1)
    top = ls.top_k(rows, min(k + 1, rows.shape[-1]))[0]
    return ls.expand_dims(ls.equal(top[..., 1:], top[..., :-1]).any(-1), reduction_dimension)


def _tied_keys(_: Array, *operands: Array, dimension: int, num_keys: int, **__: Any) -> Array:
    """Where other operands differ."""
    rows = [ls.moveaxis(x, dimension, -1) for x in sort(*operands, dimension=dimension, num_keys=num_keys)]
    same = [ls.equal(x[..., 1:], x[..., :-1]) | (ls.isnan(x[..., 1:]) & ls.isnan(x[..., :-1])) for x in rows]
    return ls.expand_dims((ls.stack(same[:num_keys]).all(0) & ~ls.stack(same[num_keys:]).all(0)).any(-1), dimension)


def from_neutral_start(result: Array, start: Array, with_itself: Array) -> Array:
    """XLA reduces a long array in parts, and begins each with the start."""
    ls.check(ls.equal(start, with_itself) | ls.isnan(with_itself), "lax.reduce needs a start that changes nothing")
    return result


def _times_padding(
    _: Array, __: Array, kernel: Array, padding: Sequence[tuple[int, int]], lhs_dilation: Sequence[int], **___: Any
) -> Array:
    """Some of XLA's convolutions skip it, and others multiply by zeros."""
    is_padded = any(width > 0 for pair in padding for width in pair) or any(step > 1 for step in lhs_dilation)
    return (~ls.isfinite(kernel)).any() if is_padded else ls.asarray(False)


def _in_any_operand(result: Array, *operands: Array, **_: Any) -> Array:
    return ls.stack([(~ls.isfinite(x)).any(range(result.ndim - 2, x.ndim)) for x in operands]).any(0)


def _in_part_of_a_solution(x: Array, a: Array, b: Array, left_side: bool, **_: Any) -> Array:
    """Some processors' kernels give NaN where others give an infinity."""
    axis = -2 if left_side else -1
    is_mixed = (~ls.isfinite(x)).any(axis, keepdims=True) & ~ls.isnan(x).all(axis, keepdims=True)
    return is_mixed & _in_any_operand(x, a, b)[..., None, None]


_OF_FLOATS = {
    **dict.fromkeys(["eigh", "geqrf", "lu", "qr"], doubts.OF_MATRIX),
    **dict.fromkeys(["householder_product", "ormqr", "tridiagonal_solve"], doubts.on_special_values(_in_any_operand)),
    "cholesky": doubts.unless(doubts.OF_LOWER_HALF, lambda a: ls.isnan(a.real[..., :1, :1]).any((-2, -1))),
    "triangular_solve": doubts.on_special_values(_in_part_of_a_solution),
    "fft": doubts.OF_RESULT,
    "conv_general_dilated": doubts.on_special_values(_times_padding),
    "cumprod": doubts.of_products(lambda axis, **_: axis),
    "reduce_prod": doubts.of_products(lambda axes, **_: axes),
    "top_k": doubts.among_numbers("JAX ranks NaN by its sign, which Loomsplit doesn't keep"),
    "approx_top_k": Doubt(_tied_among_best, "met a tie, on which kernels disagree; use lax.top_k"),
    **special.doubts(special.zeta_from_ten_terms),
}
_FUNCTIONS = "acos acosh asin asinh atan atanh exp exp2 logistic pow rsqrt sign sqrt tan tanh"
_SUMS = "bcoo_dot_general bcsr_dot_general conv_general_dilated cumprod dot_general reduce_prod triangular_solve"
_OF_COMPLEX_NUMBERS = _OF_FLOATS | {
    **dict.fromkeys(_FUNCTIONS.split(), doubts.OF_OPERANDS), **dict.fromkeys(_SUMS.split(), doubts.OF_RESULT),
    "exp": doubts.unless(doubts.OF_OPERANDS, doubts.is_log_of_zero),
    "div": doubts.on_special_values(lambda result, a, b: ls.isnan(result) & (ls.isinf(a) | ls.isinf(b))),
}


def doubt_of(equation: Any) -> Doubt | None:
    kind = equation.primitive.name
    if kind == "sort" and not equation.params["is_stable"] and len(equation.invars) > equation.params["num_keys"]:
        is_long = equation.invars[0].aval.shape[equation.params["dimension"]] > _STABLY_SORTED
        return Doubt(_tied_keys, "met a tie, on which kernels disagree; ask for a stable sort") if is_long else None
    if kind == "integer_pow" and equation.params["y"] < 0:
        kind = "pow"
    if kind not in _OF_COMPLEX_NUMBERS or (dtype := equation.invars[0].aval.dtype) not in CODES:
        return None
    doubt = {"f": _OF_FLOATS, "c": _OF_COMPLEX_NUMBERS}.get(kind_of(dtype), {}).get(kind)
    return doubt._replace(own_axes=2) if doubt and kind == "triangular_solve" else doubt


def _gathered(marks: Array, dimension_numbers: Any, **_: Any) -> Array:
    return ls.expand_dims(marks.sum(-1), dimension_numbers.offset_dims)


_MOVERS = (
    "broadcast_in_dim", "reshape", "rev", "slice", "squeeze", "transpose",
    "reduce_max", "reduce_min", "reduce_prod", "reduce_sum",
)
OPERATIONS = doubts.Operations(
    selections=["select_n"],
    elementwise={"sharding", *elementwise.RULES} - {"bitcast_convert_type"},
    movers={**dict.fromkeys(_MOVERS, [0]), "concatenate": range(sys.maxsize), "scatter": [0, 2]},
    overwrites=["scatter"], gathers={"gather": _gathered},
    mixers={"fft": lambda fft_lengths, **_: len(fft_lengths), "triangular_solve": lambda **_: 2},
)
