"""Functions that both frameworks have as operations, and that Loomsplit composes from others."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import numpy as np

from .._base.dtypes import FLOAT64, converted, is_inexact, kind_of, promote_pair
from .._dispatch import namespace as ls
from .._symbolic import array as _array
from .._symbolic.array import Array

Combine: TypeAlias = Callable[[Array, Array], Array]
Running: TypeAlias = Callable[[Array, int], Array]  # along an axis

_LONG = 2048  # From so many terms on, rounding in index order adds up.
_BLOCK = 128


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


def floor_remainder(a: Array, b: Array) -> Array:
    """Python's `%`, but a zero has the sign of `a`."""
    remainder = ls.mod(a, b)
    return ls.where(remainder == 0, ls.copysign(remainder, a), remainder) if is_inexact(a.dtype) else remainder


def relu(x: Array) -> Array:
    """A zero keeps its sign, since a tie goes to the second operand."""
    return ls.maximum(0, x)


def rounded_once(function: Callable[..., Any]) -> Callable[..., Any]:
    """For any number of operands."""
    for_count = functools.cache(lambda count: _array.rounded_once(count)(function))
    return lambda *operands, **options: for_count(len(operands))(*operands, **options)


def from_parts(real: Array, imag: Array) -> Array:
    shape = np.broadcast_shapes(real.shape, imag.shape)
    return _array.from_parts(ls.broadcast_to(real, shape), ls.broadcast_to(imag, shape))


def _widened(x: Array) -> Array:
    return x.astype(promote_pair(x.dtype, FLOAT64))


def product(x: Array, axes: Sequence[int]) -> Array:
    """A long one would drift in index order, where the frameworks multiply in a tree or in lanes."""
    is_long = is_inexact(x.dtype) and math.prod(x.shape[axis] for axis in axes) > _LONG
    return ls.prod(_widened(x), axes).astype(x.dtype) if is_long else ls.prod(x, axes, x.dtype)


def in_either_direction(function: Running) -> Callable[..., Any]:
    def run(x: Array, axis: int, reverse: bool) -> Array:
        return ls.flip(function(ls.flip(x, axis), axis), axis) if reverse else function(x, axis)

    return rounded_once(run)


def running(combine: Combine, x: Array, axis: int) -> Array:
    """As `cumsum`, for any associative function: each step doubles the distance that the elements have looked back."""
    distance = 1
    while distance < x.shape[axis]:
        later = combine(along(x, axis, 0, -distance), along(x, axis, distance))
        x, distance = ls.concatenate([along(x, axis, 0, distance), later], axis), 2 * distance
    return x


def running_sum(x: Array, axis: int) -> Array:
    """As accurate as a sum in a tree. Singles are added as doubles, and doubles in blocks."""
    size = x.shape[axis]
    if not is_inexact(x.dtype) or size <= _BLOCK:
        return ls.cumsum(x, axis, x.dtype)
    if (wide := _widened(x)).dtype != x.dtype or size <= _LONG:
        return ls.cumsum(wide, axis).astype(x.dtype)
    before, count, after = math.prod(x.shape[:axis]), -(-size // _BLOCK), math.prod(x.shape[axis + 1 :])
    padded = ls.pad(x.reshape(before, size, after), [(0, 0), (0, count * _BLOCK - size), (0, 0)])
    within = ls.cumsum(padded.reshape(before, count, _BLOCK, after), 2)
    starts = ls.pad(running_sum(within[:, :-1, -1], 1), [(0, 0), (1, 0), (0, 0)])
    return (within + starts[:, :, None]).reshape(padded.shape)[:, :size].reshape(x.shape)


def _times_power_of_two(x: Array, exponent: Array) -> Array:
    """By two factors, since one double can't span the range of doubles."""
    exponent = ls.clip(exponent, -2044, 2046)
    for part in (exponent // 2, exponent - exponent // 2):
        power = ((part + 1023) << 52).view(FLOAT64)
        x = from_parts(x.real * power, x.imag * power) if x.dtype.kind == "c" else x * power
    return x


def running_product(x: Array, axis: int) -> Array:
    """Doubling multiplies stretches from the middle, which may overflow though no product from the start does. So
    powers of two, which round nothing, first bring all those products near 1."""
    if not is_inexact(x.dtype) or x.shape[axis] <= 2 or not x.size:
        return running(ls.multiply, x, axis)
    wide = _widened(x)
    sizes = ls.log2(abs(wide))
    exponents = ls.floor(ls.cumsum(ls.where(ls.isfinite(sizes), sizes, 0), axis)).astype(np.int64)
    later = along(exponents, axis, 1) - along(exponents, axis, 0, -1)
    steps = ls.concatenate([along(exponents, axis, 0, 1), later], axis)
    products = running(ls.multiply, _times_power_of_two(wide, -steps), axis)
    results = _times_power_of_two(products, exponents).astype(x.dtype)
    # As in index order, the first product that is zero or infinite stays a factor of all later ones.
    is_out = ls.isinf(results) | ls.equal(results, 0)
    count = ls.cumsum(is_out, axis)
    factors = ls.cumsum(ls.where(is_out & ls.equal(count, 1), abs(results), 0), axis)
    return ls.where(count > 0, (products * factors).astype(x.dtype), results)


def neutral(method: str, x: Any) -> Any:
    """The update that changes nothing."""
    if method in ("add", "multiply"):
        return converted(-0.0 if method == "add" else 1, x.dtype)
    if kind_of(x.dtype) in "iu":
        return converted(np.iinfo(x.dtype).max if method == "min" else np.iinfo(x.dtype).min, x.dtype)
    least, most = (False, True) if x.dtype == bool else (-math.inf, math.inf)
    return converted(most if method == "min" else least, x.dtype)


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
