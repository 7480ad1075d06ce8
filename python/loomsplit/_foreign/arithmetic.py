"""Functions that both frameworks have as operations, and that Loomsplit composes from others."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import numpy as np

from .. import _array
from .. import _namespace as ls
from .._array import Array
from .._dtypes import is_inexact

Combine: TypeAlias = Callable[[Array, Array], Array]


def along(x: Array, axis: int, start: int | None, stop: int | None = None, step: int = 1) -> Array:
    return x[(*[slice(None)] * (axis % x.ndim), slice(start, stop, step))]


def split(x: Array, sizes: Sequence[int], axis: int) -> list[Array]:
    return ls.split(x, np.cumsum(sizes[:-1]).tolist(), axis)


def _rounded_down(a: Array, b: Array, remainder: Array) -> Array:
    """Where `//` and C's division differ."""
    return (remainder != 0) & ((a < 0) ^ (b < 0))


def truncated_divide(a: Array, b: Array) -> Array:
    """C's `/`."""
    if is_inexact(a.dtype):
        return a / b
    return a // b if a.dtype.kind == "u" else a // b + _rounded_down(a, b, a % b).astype(a.dtype)


def truncated_remainder(a: Array, b: Array) -> Array:
    """C's `%` and `fmod`."""
    if is_inexact(a.dtype):
        return ls.copysign(abs(a) % abs(b), a)
    remainder = a % b
    return remainder if a.dtype.kind == "u" else ls.where(_rounded_down(a, b, remainder), remainder - b, remainder)


def rounded_once(function: Callable[..., Any]) -> Callable[..., Any]:
    """For any number of operands."""
    for_count = functools.cache(lambda count: _array.rounded_once(count)(function))
    return lambda *operands, **options: for_count(len(operands))(*operands, **options)


def from_parts(real: Array, imag: Array) -> Array:
    shape = np.broadcast_shapes(real.shape, imag.shape)
    return _array.from_parts(ls.broadcast_to(real, shape), ls.broadcast_to(imag, shape))


def product(x: Array, axes: Sequence[int]) -> Array:
    return ls.prod(x, axes, x.dtype)


def running(combine: Combine, x: Array, axis: int, reverse: bool) -> Array:
    """As `cumsum`, for any associative function: each step doubles the distance that the elements have looked back."""
    if reverse:
        return ls.flip(running(combine, ls.flip(x, axis), axis, False), axis)
    if combine is ls.add:
        return ls.cumsum(x, axis, x.dtype)
    distance = 1
    while distance < x.shape[axis]:
        later = combine(along(x, axis, 0, -distance), along(x, axis, distance))
        x, distance = ls.concatenate([along(x, axis, 0, distance), later], axis), 2 * distance
    return x


def positions(shape: Sequence[int], axis: int) -> Array:
    """Each element's index along `axis`, with the other axes left to broadcast."""
    return ls.arange(shape[axis]).reshape([size if i == axis else 1 for i, size in enumerate(shape)])


def flat_index(indices: Sequence[Any], shape: Sequence[int]) -> Array:
    """The row-major position of int64 indices."""
    flat: Array = ls.asarray(indices[0])
    for index, size in zip(indices[1:], shape[1:]):
        flat = flat * size + index
    return flat


# Under the names that JAX gives them. TensorFlow's are the same, capitalised.
FUNCTIONS: dict[str, Callable[..., Array]] = {
    "abs": ls.abs, "sign": ls.sign, "square": ls.square, "sqrt": ls.sqrt, "rsqrt": lambda x: 1 / ls.sqrt(x),
    "exp": ls.exp, "expm1": ls.expm1, "log": ls.log, "log1p": ls.log1p, "logistic": ls.sigmoid,
    "sin": ls.sin, "cos": ls.cos, "tan": ls.tan, "sinh": ls.sinh, "cosh": ls.cosh,
    "tanh": ls.tanh, "floor": ls.floor, "ceil": ls.ceil, "atanh": ls.arctanh, "asinh": ls.arcsinh,
    "acosh": ls.arccosh, "asin": ls.arcsin, "acos": ls.arccos, "atan": ls.arctan, "atan2": ls.arctan2,
    "erf": ls.erf, "erfc": ls.erfc, "lgamma": ls.lgamma,
}
