"""Products, diagonals and triangles."""

import math
from collections.abc import Sequence
from typing import Any

import numpy.typing as npt

from .._base.arguments import integer, many_axes
from .._base.dtypes import FLOAT64
from .._operations.elementwise import conj, equal, where
from .._operations.shapes import arange, ravel, reshape, stack, transpose, zeros
from .._symbolic.array import Array, ArrayLike, asarray, promoted
from ..errors import Invalid
from .movement import moveaxis
from .products import dot


def outer(a: ArrayLike, b: ArrayLike) -> Array:
    return ravel(a)[:, None] * ravel(b)


def cross(
    a: ArrayLike, b: ArrayLike, axisa: int = -1, axisb: int = -1, axisc: int = -1, axis: int | None = None
) -> Array:
    """Of vectors with 3 elements. Those with 2 lie in a plane, and two such give only the third element."""
    if axis is not None:
        axisa = axisb = axisc = axis
    x, y = promoted((moveaxis(a, axisa, 0), moveaxis(b, axisb, 0)))
    if len(x) not in (2, 3) or len(y) not in (2, 3):
        raise Invalid(f"cross needs vectors of 2 or 3 elements, but they have {len(x)} and {len(y)}")

    def element(i: int, j: int) -> Array:
        if i >= len(x) or j >= len(y):
            return -(x[j] * y[i])
        return x[i] * y[j] - x[j] * y[i] if j < len(x) and i < len(y) else x[i] * y[j]

    return element(0, 1) if len(x) == len(y) == 2 else stack([element(1, 2), element(2, 0), element(0, 1)], axisc)


def vdot(a: ArrayLike, b: ArrayLike) -> Array:
    return conj(ravel(a)) @ ravel(b)


def tensordot(a: ArrayLike, b: ArrayLike, axes: Any = 2) -> Array:
    x, y = promoted(map(asarray, (a, b)))
    left, right = axes if isinstance(axes, tuple | list) else (range(-integer(axes, "axes"), 0), range(axes))
    left, right = many_axes(left, x.ndim), many_axes(right, y.ndim)
    inner = [x.shape[i] for i in left]
    if inner != [y.shape[i] for i in right]:
        raise Invalid(f"tensordot can't sum the axes {left} of {x!r} with the axes {right} of {y!r}")
    rows, columns = [i for i in range(x.ndim) if i not in left], [i for i in range(y.ndim) if i not in right]
    first, last = [x.shape[i] for i in rows], [y.shape[i] for i in columns]
    x = reshape(transpose(x, [*rows, *left]), (math.prod(first), math.prod(inner)))
    y = reshape(transpose(y, [*right, *columns]), (math.prod(inner), math.prod(last)))
    return reshape(dot(x, y), first + last).copy()


def inner(a: ArrayLike, b: ArrayLike) -> Array:
    x, y = promoted(map(asarray, (a, b)))
    if x.ndim == y.ndim == 1:
        return x @ ravel(y)
    return tensordot(x, y, (-1, -1)) if x.shape and y.shape else dot(x, y)


def diagonal_numbers(shape: Sequence[int]) -> Array:
    """For each element of a matrix, how far it is above the main diagonal."""
    if len(shape) < 2:
        raise Invalid(f"a matrix needs two axes, but the shape is {shape}")
    return arange(shape[-1]) - arange(shape[-2])[:, None]


def eye(N: int, M: int | None = None, k: int = 0, dtype: npt.DTypeLike = FLOAT64) -> Array:
    return equal(diagonal_numbers((N, N if M is None else M)), k).astype(dtype)


def tril(x: ArrayLike, k: int = 0) -> Array:
    array = asarray(x)
    return where(diagonal_numbers(array.shape) <= k, array, False)


def triu(x: ArrayLike, k: int = 0) -> Array:
    array = asarray(x)
    return where(diagonal_numbers(array.shape) >= k, array, False)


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
