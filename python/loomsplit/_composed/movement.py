"""Rearranging, repeating, joining and splitting arrays, and converting indices."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
import numpy.typing as npt

from .._base.arguments import Ints, integer, integers, many_axes, one_axis
from .._base.dtypes import FLOAT64, INT32, INT64
from .._operations.effects import check
from .._operations.elementwise import equal
from .._operations.shapes import arange, broadcast_to, concatenate, ravel, reshape, transpose
from .._symbolic.array import Array, ArrayLike, asarray
from ..errors import Invalid


def flip(x: ArrayLike, axis: Ints | None = None) -> Array:
    array = asarray(x)
    axes = many_axes(axis, array.ndim)
    return array[tuple(slice(None, None, -1 if i in axes else 1) for i in range(array.ndim))]


def moveaxis(x: ArrayLike, source: Ints, destination: Ints) -> Array:
    array = asarray(x)
    sources, places = many_axes(source, array.ndim), many_axes(destination, array.ndim)
    if len(sources) != len(places):
        raise Invalid(f"moveaxis got {len(sources)} axes for {len(places)} places")
    if array.ndim == 1 and integers(source, "an axis") != integers(destination, "an axis"):
        return transpose(array)  # It may stand for an `np.matrix`, whose first axis isn't its last.
    order = [i for i in range(array.ndim) if i not in sources]
    for place, axis in sorted(zip(places, sources)):
        order.insert(place, axis)
    return transpose(array, order)


def swapaxes(x: ArrayLike, axis1: int, axis2: int) -> Array:
    array = asarray(x)
    a, b = one_axis(axis1, array.ndim), one_axis(axis2, array.ndim)
    if array.ndim == 1:
        return moveaxis(array, axis1, axis2)
    return transpose(array, [b if i == a else a if i == b else i for i in range(array.ndim)])


def tile(x: ArrayLike, reps: Ints) -> Array:
    array, counts = asarray(x), integers(reps, "a number of repeats")
    shape, counts = (1,) * (len(counts) - array.ndim) + array.shape, (1,) * (array.ndim - len(counts)) + counts
    if len(shape) > 4:  # Twice as many axes would pass the limit.
        for axis, count in enumerate(counts):
            rows = tile(reshape(array, (math.prod(shape[:axis]), math.prod(shape[axis:]))), count)
            array = reshape(rows, shape := (*shape[:axis], count * shape[axis], *shape[axis + 1:]))
        return array.copy()
    spaced = reshape(array, [n for size in shape for n in (1, size)])
    copies = broadcast_to(spaced, [n for pair in zip(counts, shape) for n in pair])
    return reshape(copies, [count * size for count, size in zip(counts, shape)]).copy()


def repeat(x: ArrayLike, repeats: Ints, axis: int | None = None) -> Array:
    """`repeats` must be known while tracing."""
    array, counts = ravel(x) if axis is None else asarray(x), integers(repeats, "a number of repeats")
    axis = one_axis(axis or 0, array.ndim)
    size = array.shape[axis]
    if len(counts) not in (1, size) or min(counts, default=0) < 0:
        raise Invalid(f"repeat needs one count or {size}, and none may be negative")
    rows = arange(size * counts[0]) // counts[0] if len(counts) == 1 else np.repeat(np.arange(size), counts)
    return array.take(rows, axis)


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


def column_stack(arrays: Iterable[ArrayLike]) -> Array:
    return concatenate([x if x.ndim > 1 else reshape(x, (x.size, 1)) for x in map(asarray, arrays)], 1)


def append(x: ArrayLike, values: ArrayLike, axis: int | None = None) -> Array:
    return concatenate([ravel(x), ravel(values)]) if axis is None else concatenate([x, values], axis)


def meshgrid(*xi: ArrayLike, copy: bool = True, sparse: bool = False, indexing: str = "xy") -> tuple[Array, ...]:
    if indexing not in ("xy", "ij"):
        raise Invalid(f"indexing must be 'xy' or 'ij', but is {indexing!r}")
    axes = [1, 0, *range(2, len(xi))] if indexing == "xy" and len(xi) > 1 else range(len(xi))
    lines = [x.reshape([x.size if i == axis else 1 for i in range(len(xi))]) for x, axis in zip(map(asarray, xi), axes)]
    grids = lines if sparse else [broadcast_to(x, [lines[axis].size for axis in axes]) for x in lines]
    return tuple(x.copy() if copy else x for x in grids)


def unravel_index(indices: ArrayLike, shape: Ints) -> tuple[Array, ...]:
    """An index out of range fails the run."""
    rest, sizes = asarray(indices), integers(shape, "a size")
    if rest.dtype.kind not in "iu":
        raise Invalid(f"unravel_index needs integers, but got {rest!r}")
    rest = rest if rest.dtype == INT32 else rest.astype(INT64)
    check((rest >= 0) & (rest < math.prod(sizes)), f"unravel_index: an index is out of range for the shape {sizes}")
    return tuple(rest // math.prod(sizes[axis + 1:]) % size for axis, size in enumerate(sizes))


def one_hot(x: ArrayLike, num_classes: int, *, dtype: npt.DTypeLike = FLOAT64) -> Array:
    """Along a new last axis. As in JAX, a class out of range gives zeros."""
    return equal(asarray(x)[..., None], arange(integer(num_classes, "the number of classes"))).astype(dtype)
