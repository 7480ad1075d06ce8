"""Everyday functions of NumPy and SciPy that are made of a few other operations."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
import numpy.typing as npt

from ._arguments import Ints, integer, integers, many_axes, one_axis
from ._array import Array, ArrayLike, asarray, promoted
from ._dtypes import BOOL, FLOAT64, INT64, inexact
from ._elementwise import abs, equal, exp, floor, isfinite, log1p, maximum, not_equal, sqrt, where
from ._reductions import logsumexp, max, mean, sum
from ._shapes import arange, concatenate, ones, ravel, reshape, transpose, zeros
from .errors import Invalid


def floats(x: ArrayLike) -> Array:
    array = asarray(x)
    return array.astype(inexact(array.dtype))


def ceil(x: ArrayLike) -> Array:
    array = asarray(x)
    return -floor(-array) if array.dtype.kind == "f" else array


def trunc(x: ArrayLike) -> Array:
    array = asarray(x)
    return where(array < 0, ceil(array), floor(array))


def round(x: ArrayLike, decimals: int = 0) -> Array:
    """A half goes to the even neighbour."""
    array, decimals = asarray(x), integer(decimals, "decimals")
    if array.dtype.kind != "f":
        return array if decimals >= 0 else round(array.astype(FLOAT64), decimals).astype(array.dtype)
    if decimals > 0:
        return round(array * 10.0**decimals) / 10.0**decimals
    if decimals < 0:
        return round(array / 10.0**-decimals) * 10.0**-decimals
    # From `whole` on, floats are integers, so adding it rounds.
    whole, size = 2.0 ** np.finfo(array.dtype).nmant, abs(array)
    rounded = (size + whole) - whole
    return where((size < whole) & (size > 0), where(array < 0, -rounded, rounded), array)


def isinf(x: ArrayLike) -> Array:
    return equal(abs(x), math.inf)


def logical_xor(a: ArrayLike, b: ArrayLike) -> Array:
    return asarray(a, BOOL) ^ asarray(b, BOOL)


def isclose(a: ArrayLike, b: ArrayLike, rtol: ArrayLike = 1e-5, atol: ArrayLike = 1e-8) -> Array:
    x, y = map(floats, promoted((a, b)))
    return equal(x, y) | (isfinite(y) & (abs(x - y) <= abs(y) * rtol + atol))


def logaddexp(a: ArrayLike, b: ArrayLike) -> Array:
    """`log(exp(a) + exp(b))`, without overflow."""
    x, y = map(floats, promoted((a, b)))
    return where(equal(x, y), x + math.log(2), maximum(x, y) + log1p(exp(-abs(x - y))))


def softmax(x: ArrayLike, axis: Ints | None = -1) -> Array:
    array = floats(x)
    weights = exp(array - max(array, axis, keepdims=True))
    return weights / sum(weights, axis, keepdims=True)


def log_softmax(x: ArrayLike, axis: Ints | None = -1) -> Array:
    array = floats(x)
    shifted = array - max(array, axis, keepdims=True)
    return shifted - logsumexp(shifted, axis, keepdims=True)


def prod(x: ArrayLike, axis: Ints | None = None, dtype: npt.DTypeLike = None, *, keepdims: bool = False) -> Array:
    """Multiplies in index order."""
    array = asarray(x, dtype)
    array = array if dtype is not None or array.dtype.kind == "f" else array.astype(INT64)
    axes = sorted(many_axes(axis, array.ndim))
    others = [i for i in range(array.ndim) if i not in axes]
    count, shape = math.prod(array.shape[i] for i in axes), [array.shape[i] for i in others]
    factors = reshape(transpose(array, axes + others), (count, *shape))
    product = ones((1, *shape), array.dtype).at[zeros(count, INT64)].multiply(factors)
    return reshape(product, [1 if i in axes else size for i, size in enumerate(array.shape)] if keepdims else shape)


def var(x: ArrayLike, axis: Ints | None = None, *, ddof: int = 0, keepdims: bool = False) -> Array:
    array = asarray(x)
    count = math.prod(array.shape[i] for i in many_axes(axis, array.ndim))
    return sum((array - mean(array, axis, keepdims=True)) ** 2, axis, keepdims=keepdims) / (count - ddof)


def std(x: ArrayLike, axis: Ints | None = None, *, ddof: int = 0, keepdims: bool = False) -> Array:
    return sqrt(var(x, axis, ddof=ddof, keepdims=keepdims))


def outer(a: ArrayLike, b: ArrayLike) -> Array:
    return ravel(a)[:, None] * ravel(b)


def vdot(a: ArrayLike, b: ArrayLike) -> Array:
    return ravel(a) @ ravel(b)


def _diagonals(shape: tuple[int, ...]) -> Array:
    """For each element of a matrix, how far it is above the main diagonal."""
    if len(shape) < 2:
        raise Invalid(f"a matrix needs two axes, but the shape is {shape}")
    return arange(shape[-1]) - arange(shape[-2])[:, None]


def eye(N: int, M: int | None = None, k: int = 0, dtype: npt.DTypeLike = FLOAT64) -> Array:
    return equal(_diagonals((N, N if M is None else M)), k).astype(dtype)


def tril(x: ArrayLike, k: int = 0) -> Array:
    array = asarray(x)
    return where(_diagonals(array.shape) <= k, array, False)


def triu(x: ArrayLike, k: int = 0) -> Array:
    array = asarray(x)
    return where(_diagonals(array.shape) >= k, array, False)


def diagonal(x: ArrayLike, offset: int = 0, axis1: int = 0, axis2: int = 1) -> Array:
    """The diagonal becomes the last axis."""
    array, offset = moveaxis(x, (axis1, axis2), (-2, -1)), integer(offset, "an offset")
    array = array[..., offset:] if offset >= 0 else array[..., -offset:, :]
    *batch, rows, columns = array.shape
    return reshape(array, (*batch, rows * columns))[..., :columns * columns:columns + 1]


def diag(x: ArrayLike, k: int = 0) -> Array:
    """A matrix's diagonal `k`, or a matrix with a vector there."""
    array, k = asarray(x), integer(k, "k")
    if array.ndim == 2:
        return diagonal(array, k)
    if array.ndim != 1:
        raise Invalid(f"diag needs a vector or a matrix, but got {array!r}")
    size, places = len(array) + (k if k > 0 else -k), arange(len(array))
    return zeros((size, size), array.dtype).at[(places, places + k) if k > 0 else (places - k, places)].set(array)


def flip(x: ArrayLike, axis: Ints | None = None) -> Array:
    array = asarray(x)
    axes = many_axes(axis, array.ndim)
    return array[tuple(slice(None, None, -1 if i in axes else 1) for i in range(array.ndim))]


def moveaxis(x: ArrayLike, source: Ints, destination: Ints) -> Array:
    array = asarray(x)
    sources, places = many_axes(source, array.ndim), many_axes(destination, array.ndim)
    if len(sources) != len(places):
        raise Invalid(f"moveaxis got {len(sources)} axes for {len(places)} places")
    order = [i for i in range(array.ndim) if i not in sources]
    for place, axis in sorted(zip(places, sources)):
        order.insert(place, axis)
    return transpose(array, order)


def swapaxes(x: ArrayLike, axis1: int, axis2: int) -> Array:
    array = asarray(x)
    a, b = one_axis(axis1, array.ndim), one_axis(axis2, array.ndim)
    return transpose(array, [b if i == a else a if i == b else i for i in range(array.ndim)])


def diff(x: ArrayLike, n: int = 1, axis: int = -1) -> Array:
    array = asarray(x)
    before = (slice(None),) * one_axis(axis, array.ndim)
    for _ in range(integer(n, "n")):
        later, earlier = array[(*before, slice(1, None))], array[(*before, slice(-1))]
        array = not_equal(later, earlier) if array.dtype == BOOL else later - earlier
    return array


def split(x: ArrayLike, indices_or_sections: Any, axis: int = 0) -> list[Array]:
    """Into so many equal parts, or before each of some indices."""
    array, cuts = asarray(x), integers(indices_or_sections, "a place to split")
    axis = one_axis(axis, array.ndim)
    size = array.shape[axis]
    if np.ndim(indices_or_sections) == 0:
        if cuts[0] <= 0 or size % cuts[0] != 0:
            raise Invalid(f"axis {axis} of {array!r} can't be split into {cuts[0]} equal parts")
        cuts = tuple(size // cuts[0] * i for i in range(1, cuts[0]))
    return [array[(*[slice(None)] * axis, slice(*ends))] for ends in zip((0, *cuts), (*cuts, size))]


def _with_axes(arrays: Iterable[ArrayLike], ndim: int) -> list[Array]:
    return [reshape(x, (1,) * (ndim - x.ndim) + x.shape) for x in map(asarray, arrays)]


def vstack(arrays: Iterable[ArrayLike]) -> Array:
    return concatenate(_with_axes(arrays, 2))


def hstack(arrays: Iterable[ArrayLike]) -> Array:
    parts = _with_axes(arrays, 1)
    return concatenate(parts, 1 if parts and parts[0].ndim > 1 else 0)
