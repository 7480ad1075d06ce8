"""More of NumPy's functions, and those of small models, all made of other operations."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
import numpy.typing as npt

from ._arguments import Ints, integer, integers, many_axes, one_axis
from ._array import Array, ArrayLike, asarray, promoted
from ._composed import floats, isclose
from ._dtypes import FLOAT64
from ._effects import check
from ._elementwise import abs, clip, equal, exp, floor_divide, isnan, log1p, maximum, mod, not_equal, sign, tanh, where
from ._reductions import all, matmul, sum
from ._shapes import arange, broadcast_to, concatenate, ravel, reshape, transpose
from .errors import Invalid


def divmod(a: ArrayLike, b: ArrayLike) -> tuple[Array, Array]:
    return floor_divide(a, b), mod(a, b)


def unravel_index(indices: ArrayLike, shape: Ints) -> tuple[Array, ...]:
    """An index out of range fails the run."""
    rest, sizes = asarray(indices), integers(shape, "a size")
    if rest.dtype.kind != "i":
        raise Invalid(f"unravel_index needs integers, but got {rest!r}")
    check((rest >= 0) & (rest < math.prod(sizes)), f"unravel_index: an index is out of range for the shape {sizes}")
    return tuple(rest // math.prod(sizes[axis + 1:]) % size for axis, size in enumerate(sizes))


def tile(x: ArrayLike, reps: Ints) -> Array:
    array, counts = asarray(x), integers(reps, "a number of repeats")
    shape, counts = (1,) * (len(counts) - array.ndim) + array.shape, (1,) * (array.ndim - len(counts)) + counts
    spaced = reshape(array, [n for size in shape for n in (1, size)])
    copies = broadcast_to(spaced, [n for pair in zip(counts, shape) for n in pair])
    return reshape(copies, [count * size for count, size in zip(counts, shape)])


def repeat(x: ArrayLike, repeats: Ints, axis: int | None = None) -> Array:
    """`repeats` must be known while tracing."""
    array, counts = ravel(x) if axis is None else asarray(x), integers(repeats, "a number of repeats")
    axis = one_axis(axis or 0, array.ndim)
    size = array.shape[axis]
    if len(counts) not in (1, size) or min(counts, default=0) < 0:
        raise Invalid(f"repeat needs one count or {size}, and none may be negative")
    rows = arange(size * counts[0]) // counts[0] if len(counts) == 1 else np.repeat(np.arange(size), counts)
    return array.take(rows, axis)


def append(x: ArrayLike, values: ArrayLike, axis: int | None = None) -> Array:
    return concatenate([ravel(x), ravel(values)]) if axis is None else concatenate([x, values], axis)


def column_stack(arrays: Iterable[ArrayLike]) -> Array:
    return concatenate([x if x.ndim > 1 else reshape(x, (x.size, 1)) for x in map(asarray, arrays)], 1)


def tensordot(a: ArrayLike, b: ArrayLike, axes: Any = 2) -> Array:
    x, y = promoted((a, b))
    left, right = axes if isinstance(axes, tuple | list) else (range(-integer(axes, "axes"), 0), range(axes))
    left, right = many_axes(left, x.ndim), many_axes(right, y.ndim)
    inner = [x.shape[i] for i in left]
    if inner != [y.shape[i] for i in right]:
        raise Invalid(f"tensordot can't sum the axes {left} of {x!r} with the axes {right} of {y!r}")
    rows, columns = [i for i in range(x.ndim) if i not in left], [i for i in range(y.ndim) if i not in right]
    first, last = [x.shape[i] for i in rows], [y.shape[i] for i in columns]
    x = reshape(transpose(x, [*rows, *left]), (math.prod(first), math.prod(inner)))
    y = reshape(transpose(y, [*right, *columns]), (math.prod(inner), math.prod(last)))
    return reshape(matmul(x, y), first + last)


def inner(a: ArrayLike, b: ArrayLike) -> Array:
    x, y = promoted((a, b))
    if x.ndim == y.ndim == 1:
        return x @ y
    return tensordot(x, y, (-1, -1)) if x.shape and y.shape else x * y


def allclose(a: ArrayLike, b: ArrayLike, rtol: ArrayLike = 1e-5, atol: ArrayLike = 1e-8) -> Array:
    return all(isclose(a, b, rtol, atol))


def count_nonzero(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    return sum(not_equal(x, 0), axis, keepdims=keepdims)


def nan_to_num(x: ArrayLike, *, nan: float = 0.0, posinf: float | None = None, neginf: float | None = None) -> Array:
    array = asarray(x)
    if array.dtype.kind != "f":
        return array
    most = float(np.finfo(array.dtype).max)
    finite = clip(array, -most, most)
    for infinity, value in ((math.inf, posinf), (-math.inf, neginf)):
        finite = finite if value is None else where(equal(array, infinity), value, finite)
    return where(isnan(array), nan, finite)


def cosh(x: ArrayLike) -> Array:
    root = exp(abs(floats(x)) / 2)  # Halved, so that it overflows no sooner than the result.
    return root * (root / 2) + 0.5 / root / root


def sinh(x: ArrayLike) -> Array:
    return tanh(x) * cosh(x)


def arctanh(x: ArrayLike) -> Array:
    array = floats(x)
    size = abs(array)
    return where(equal(array, 0), array, sign(array) * 0.5 * log1p(2 * size / (1 - size)))


def sigmoid(x: ArrayLike) -> Array:
    return 1 / (1 + exp(-floats(x)))


def relu(x: ArrayLike) -> Array:
    return maximum(x, 0)


def one_hot(x: ArrayLike, num_classes: int, *, dtype: npt.DTypeLike = FLOAT64) -> Array:
    """Along a new last axis. As in JAX, a class out of range gives zeros."""
    return equal(asarray(x)[..., None], arange(integer(num_classes, "the number of classes"))).astype(dtype)
