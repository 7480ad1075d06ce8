"""PyTorch's reductions, running sums and orderings."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

from .._base.arguments import Shape, many_axes
from .._base.dtypes import BOOL, FLOAT32, FLOAT64, INT32, INT64, is_inexact, kind_of
from .._dispatch import namespace as ls
from .._foreign import arithmetic
from .._symbolic.array import Array
from ..errors import Invalid
from .indexing import from_zero
from .rules import Result, cast, common_dtype, computed_in, rule, with_an_axis

Dims = int | Sequence[int] | None


def _axes(x: Array, dims: Dims) -> Shape:
    """An empty list means all."""
    return many_axes(dims if dims or dims == 0 else None, x.ndim) if x.ndim else ()


def _reduce(function: Callable[[Array, Shape], Array], out: Result, x: Array, dims: Dims = None, _: Any = 0) -> Array:
    return cast(function(cast(x, out.dtype), _axes(x, dims)), out.dtype).reshape(out.shape)


def _logical(function: Callable[[Array, Shape], Array], out: Result, x: Array, dims: Dims = None, _: Any = 0) -> Array:
    return cast(function(cast(x, BOOL), () if dims in ([], ()) else _axes(x, dims)), out.dtype).reshape(out.shape)


def _locate(function: Callable[..., Array], out: Result, x: Array, dim: int | None, _: bool) -> Array:
    return function(with_an_axis(cast(x, INT32) if x.dtype == BOOL else x), dim).reshape(out.shape)


def _extreme(reduce: Callable[..., Array], locate: Callable[..., Array], out: Result, *arguments: Any) -> list[Array]:
    return [_reduce(reduce, out, *arguments), _locate(locate, out, *arguments)]


rule("sum.dim_IntList")(functools.partial(_reduce, ls.sum))
rule("mean", "mean.dim")(functools.partial(_reduce, ls.mean))
rule("amax", "max")(functools.partial(_reduce, ls.max))
rule("amin", "min")(functools.partial(_reduce, ls.min))
rule("any", "any.dim", "any.dims")(functools.partial(_logical, ls.any))
rule("argmax")(functools.partial(_locate, ls.argmax))
rule("argmin")(functools.partial(_locate, ls.argmin))
rule("max.dim")(functools.partial(_extreme, ls.max, ls.argmax))
rule("min.dim")(functools.partial(_extreme, ls.min, ls.argmin))


@rule("prod", "prod.dim_int")
def _product(out: Result, *arguments: Any) -> Array:
    def multiply(x: Array, axes: Shape) -> Array:
        return ls.all(x, axes) if x.dtype == BOOL else arithmetic.product(cast(x, computed_in(x.dtype)), axes)

    return _reduce(multiply, out, *arguments)


def _welfords_mean(x: Array, axes: Shape) -> Array:
    """PyTorch updates it for each element, so any that follows an infinity makes it NaN."""
    if x.dtype.kind == "c":
        return arithmetic.from_parts(_welfords_mean(x.real, axes), _welfords_mean(x.imag, axes))
    if not x.size:
        return ls.mean(x, axes)
    last = x[tuple(-1 if axis in axes else slice(None) for axis in range(x.ndim))]
    return ls.where(ls.isinf(x).sum(axes) > ls.isinf(last), math.nan, ls.mean(x, axes))


def _spread(is_root: bool, out: Result, x: Array, dims: Dims, correction: Any, keepdim: bool) -> list[Array]:
    """PyTorch keeps the squares of `float32` in `float64`, where they neither overflow nor vanish."""
    axes, wide = _axes(x, dims), cast(x, FLOAT64 if x.dtype == FLOAT32 else computed_in(x.dtype))
    variance = ls.var(wide, axes, ddof=1 if correction is None else correction)
    results = cast(ls.sqrt(variance) if is_root else variance, out.dtype), cast(_welfords_mean(wide, axes), x.dtype)
    return [result.reshape(out.shape) for result in results]


rule("var.correction", "var_mean.correction")(functools.partial(_spread, False))
rule("std.correction", "std_mean.correction")(functools.partial(_spread, True))


def _running(function: arithmetic.Running, out: Result, x: Array, dim: int) -> Array:
    x = with_an_axis(cast(x, out.dtype))
    result: Array = arithmetic.rounded_once(function)(x, axis=dim % x.ndim)
    return result.reshape(out.shape)


def _running_extreme(combine: arithmetic.Combine, out: Result, x: Array, dim: int) -> list[Array]:
    """A tie goes to the later index."""
    x = with_an_axis(x)
    best = arithmetic.running(combine, x, dim := dim % x.ndim)
    records = ls.where(ls.equal(x, best) | ls.isnan(x), arithmetic.positions(x.shape, dim), 0)
    return [best.reshape(out.shape), arithmetic.running(ls.maximum, records, dim).reshape(out.shape)]


def _sums_from_zero(x: Array, axis: int) -> Array:
    """So none is -0."""
    sums: Array = arithmetic.running_sum(x, axis)
    return sums + 0.0 if is_inexact(x.dtype) else sums


rule("cumsum")(functools.partial(_running, _sums_from_zero))
rule("cumprod")(functools.partial(_running, arithmetic.running_product))
rule("cummax")(functools.partial(_running_extreme, ls.maximum))
rule("cummin")(functools.partial(_running_extreme, ls.minimum))


def _ranks(x: Array, is_reversed: bool) -> Array:
    """What sorts as `x` does, or in the opposite order. NaN is the greatest value, and the two zeros tie."""
    x = cast(x, INT32) if x.dtype == BOOL else x
    if not is_reversed or kind_of(x.dtype) != "f":
        return ~x if is_reversed else x
    sizes = abs(x).view(f"int{8 * x.dtype.itemsize}")
    return ls.where(x < 0, sizes, -sizes)


@rule("sort", "sort.stable")
def _sort(out: Result, x: Array, dim: int, descending: bool, stable: bool | None = None) -> list[Array]:
    order = ls.argsort(_ranks(x := with_an_axis(x), descending), dim)
    return [ls.take_along_axis(x, order, dim).reshape(out.shape), order.reshape(out.shape)]


@rule("topk")
def _top_k(out: Result, x: Array, k: int, dim: int, largest: bool, _: bool) -> list[Array]:
    x = ls.moveaxis(with_an_axis(x), dim, -1)
    order = ls.top_k(_ranks(x, not largest), k)[1] if math.prod(out.shape) else ls.zeros((*x.shape[:-1], k), INT64)
    return [ls.moveaxis(y, -1, dim).reshape(out.shape) for y in (ls.take_along_axis(x, order, -1), order)]


@rule("searchsorted")
def _search(out: Result, rows: Array, x: Any, out_int32: bool, right: bool, side: Any, sorter: Array | None) -> Array:
    rows = rows if sorter is None else ls.take_along_axis(rows, from_zero(sorter), -1)
    rows, x = (cast(each, common_dtype(out)) for each in (rows, x))
    found, end = ls.zeros(out.shape, INT64), ls.full(out.shape, count := rows.shape[-1], INT64)
    for _ in range(count.bit_length()):  # PyTorch's own steps, so rows that aren't sorted agree too.
        place = ls.minimum((found + end) >> 1, count - 1)
        bound = rows[place] if rows.ndim == 1 else ls.take_along_axis(rows, place, -1)
        is_before = (found >= end) | (bound > x if right or side == "right" else bound >= x)
        found, end = ls.where(is_before, found, place + 1), ls.where(is_before, place, end)
    return cast(found, out.dtype)


@rule("bucketize")
def _bucketize(out: Result, x: Any, bounds: Array, out_int32: bool, right: bool) -> Array:
    return _search(out, bounds, x, out_int32, right, None, None)


@rule("histc")
def _histogram(out: Result, x: Array, bins: int, low: float, high: float) -> Array:
    if not low < high:
        raise Invalid("it needs a min below its max")
    x = ls.ravel(x)
    places = ls.minimum(cast((x - low) * bins / (high - low), INT64), bins - 1)
    places = ls.where((x >= low) & (x <= high), places, bins)
    return cast(ls.segment_sum(ls.ones_like(places), places, bins + 1)[:bins], out.dtype)
