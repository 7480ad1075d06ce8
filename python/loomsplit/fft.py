"""Fourier transforms of any length, as NumPy 2's: `float32` gives `complex64`."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from ._base.arguments import Ints, Shape, integer, integers, many_axes, one_axis
from ._base.dtypes import COMPLEX64, FLOAT32, DType, expect_real, is_inexact, promote_pair
from ._base.tracing import current_trace, device
from ._composed.movement import flip, swapaxes
from ._operations.elementwise import conj, cos, minimum, sin
from ._operations.shapes import arange, concatenate, pad, roll
from ._symbolic.array import Array, ArrayLike, apply, asarray, from_parts, parts
from .errors import Invalid

__all__ = [
    "fft", "fft2", "fftfreq", "fftn", "fftshift", "hfft", "ifft", "ifft2", "ifftn", "ifftshift", "ihfft", "irfft",
    "irfft2", "irfftn", "rfft", "rfft2", "rfftfreq", "rfftn",
]

_LONGEST_LINE = 4096  # A longer one would leave the cache, and couldn't be split.
_FEW_FIELDS = 16  # Along an axis of no more, an array is seldom split.
_GREATEST_FACTOR = 150  # The kernel's work grows with each prime factor.


def _part(x: Array, axis: int, start: int, stop: int) -> Array:
    return x[(slice(None),) * axis + (slice(start, stop),)]


def _resized(x: Array, axis: int, length: int) -> Array:
    if length <= x.shape[axis]:
        return x if length == x.shape[axis] else _part(x, axis, 0, length)
    return pad(x, [(0, length - size if i == axis else 0) for i, size in enumerate(x.shape)])


def _has_small_factors(n: int) -> bool:
    for factor in range(2, _GREATEST_FACTOR):
        while n % factor == 0:
            n //= factor
    return n == 1


def _suits_the_kernel(n: int) -> bool:
    return n <= _LONGEST_LINE and _has_small_factors(n)


def _table(make: Callable[..., Array], *arguments: object) -> Array:
    """It is traced once, before all loops."""
    trace = current_trace()
    if (key := (make, *arguments)) not in trace.memo:
        with device(None):
            trace.memo[key] = trace.outside(0, lambda: make(*arguments))
    return asarray(trace.memo[key])


def _turns(numerators: Array, denominator: int, dtype: DType) -> Array:
    angle = numerators * (-2 * math.pi / denominator)
    return from_parts(cos(angle), sin(angle)).astype(dtype)


def _twiddles(rows: int, columns: int, dtype: DType) -> Array:
    return _turns(arange(rows)[:, None] * arange(columns), rows * columns, dtype)


def _chirp(n: int, dtype: DType) -> Array:
    return _turns(arange(n) * arange(n) % (2 * n), 2 * n, dtype)


def _chirps_spectrum(n: int, size: int, dtype: DType) -> Array:
    distance = minimum(arange(size), size - arange(size))
    return _scaled(_forward(conj(_turns(distance * distance % (2 * n), 2 * n, dtype)), 0), 1 / size)


def _joined(both: Array) -> Array:
    """A kernel's result as a complex array. A worker would copy the slices of an array of five axes."""
    if both.ndim == 5 and (count := both.shape[1]) <= _FEW_FIELDS:
        both = both.reshape(2 * count, *both.shape[2:])
        return from_parts(both[:count], both[count:])
    return from_parts(*both)


def _forward(z: Array, axis: int) -> Array:
    before, n, after = z.shape[:axis], z.shape[axis], z.shape[axis + 1:]
    spread = (..., *[None] * len(after))
    if _suits_the_kernel(n):
        return _joined(apply("fft", parts(z), [axis]))
    if not _has_small_factors(n):  # Bluestein's convolution
        size, chirp = 1 << (2 * n - 2).bit_length(), _table(_chirp, n, z.dtype)[spread]
        product = _forward(_resized(z * chirp, axis, size), axis) * _table(_chirps_spectrum, n, size, z.dtype)[spread]
        return _part(_backward(product, axis), axis, 0, n) * chirp
    rows = next(k for k in range(math.isqrt(n), 1, -1) if n % k == 0)
    grid = _forward(z.reshape(*before, rows, n // rows, *after), axis)
    grid = _forward(grid * _table(_twiddles, rows, n // rows, z.dtype)[spread], axis + 1)
    return swapaxes(grid, axis, axis + 1).reshape(z.shape)


def _backward(z: Array, axis: int) -> Array:
    return from_parts(*parts(_forward(from_parts(*parts(z)[::-1]), axis))[::-1])


def _complex(x: Array) -> Array:
    return x.astype(promote_pair(x.dtype, COMPLEX64))


def _from_real(x: Array, axis: int) -> Array:
    if _suits_the_kernel(n := x.shape[axis]):
        return _joined(apply("rfft", [x], [axis]))
    return _part(_forward(_complex(x), axis), axis, 0, n // 2 + 1)


def _to_real(z: Array, axis: int, n: int) -> Array:
    if _suits_the_kernel(n):
        return apply("irfft", parts(z), [axis, n])
    return _backward(concatenate([z, conj(flip(_part(z, axis, 1, (n + 1) // 2), axis))], axis), axis).real


def _scaled(x: Array, factor: float) -> Array:
    if factor == 1:
        return x.copy()
    return from_parts(*(part * factor for part in parts(x))) if x.dtype.kind == "c" else x * factor


def _factor(norm: str | None, lengths: Sequence[int], direction: str) -> float:
    if norm not in (None, "backward", "ortho", "forward"):
        raise Invalid(f"norm must be 'backward', 'ortho' or 'forward', but is {norm!r}")
    count = math.prod(lengths)
    return 1 / math.sqrt(count) if norm == "ortho" else 1 / count if (norm or "backward") == direction else 1


def _arguments(a: ArrayLike, s: Ints | None, axes: Ints | None, is_halved: bool = False) -> tuple[Array, Shape, Shape]:
    """The array in floats, the transforms' lengths and their axes."""
    x = asarray(a)
    x = x.astype(promote_pair(x.dtype, FLOAT32) if is_inexact(x.dtype) else np.float64)
    given = None if s is None else integers(s, "a transform's length")
    axes = range(-x.ndim if given is None else -len(given), 0) if axes is None else axes
    chosen = tuple(one_axis(axis, x.ndim) for axis in integers(axes, "an axis"))
    if given is None:
        given = tuple(x.shape[axis] for axis in chosen)
        given = (*given[:-1], 2 * given[-1] - 2) if is_halved and given else given
    if len(given) != len(chosen):
        raise Invalid(f"a transform got {len(given)} lengths for {len(chosen)} axes")
    lengths = tuple(x.shape[axis] if n == -1 else n for n, axis in zip(given, chosen))
    if min(lengths, default=1) < 1:
        raise Invalid(f"a transform needs 1 point or more along each axis, but has {lengths}")
    return x, lengths, chosen


def _along(transform: Callable[[Array, int], Array], z: Array, lengths: Shape, axes: Shape) -> Array:
    for n, axis in zip(lengths, axes):
        z = transform(_resized(z, axis, n), axis)
    return z


# The inverse takes the axes in the opposite order. So an array that is split along one changes workers once each way.
def fftn(a: ArrayLike, s: Ints | None = None, axes: Ints | None = None, norm: str | None = None) -> Array:
    x, lengths, axes = _arguments(a, s, axes)
    return _scaled(_along(_forward, _complex(x), lengths[::-1], axes[::-1]), _factor(norm, lengths, "forward"))


def ifftn(a: ArrayLike, s: Ints | None = None, axes: Ints | None = None, norm: str | None = None) -> Array:
    x, lengths, axes = _arguments(a, s, axes)
    step = 1 if len(set(axes)) == len(axes) else -1  # A repeated axis is resized in NumPy's order.
    return _scaled(_along(_backward, _complex(x), lengths[::step], axes[::step]), _factor(norm, lengths, "backward"))


def _last(axes: Shape) -> int:
    if not axes:
        raise Invalid("a real transform needs an axis")
    return axes[-1]


def rfftn(a: ArrayLike, s: Ints | None = None, axes: Ints | None = None, norm: str | None = None) -> Array:
    x, lengths, axes = _arguments(a, s, axes)
    expect_real(x.dtype, "rfft")
    half = _from_real(_resized(x, _last(axes), lengths[-1]), axes[-1])
    return _scaled(_along(_forward, half, lengths[-2::-1], axes[-2::-1]), _factor(norm, lengths, "forward"))


def irfftn(a: ArrayLike, s: Ints | None = None, axes: Ints | None = None, norm: str | None = None) -> Array:
    x, lengths, axes = _arguments(a, s, axes, is_halved=True)
    half = _resized(_along(_backward, _complex(x), lengths[:-1], axes[:-1]), _last(axes), lengths[-1] // 2 + 1)
    return _scaled(_to_real(half, axes[-1], lengths[-1]), _factor(norm, lengths, "backward"))


def _length(n: int | None) -> int | None:
    if n is not None and integer(n, "a transform's length") < 1:
        raise Invalid(f"a transform needs 1 point or more, but n is {n}")
    return n


def fft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return fftn(a, _length(n), [axis], norm)


def ifft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return ifftn(a, _length(n), [axis], norm)


def rfft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return rfftn(a, _length(n), [axis], norm)


def irfft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return irfftn(a, _length(n), [axis], norm)


def _opposite(norm: str | None) -> str | None:
    return {None: "forward", "backward": "forward", "forward": "backward"}.get(norm, norm)


def hfft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return irfft(asarray(a).conj(), n, axis, _opposite(norm))


def ihfft(a: ArrayLike, n: int | None = None, axis: int = -1, norm: str | None = None) -> Array:
    return conj(rfft(a, n, axis, _opposite(norm)))


def fft2(a: ArrayLike, s: Ints | None = None, axes: Ints | None = (-2, -1), norm: str | None = None) -> Array:
    return fftn(a, s, axes, norm)


def ifft2(a: ArrayLike, s: Ints | None = None, axes: Ints | None = (-2, -1), norm: str | None = None) -> Array:
    return ifftn(a, s, axes, norm)


def rfft2(a: ArrayLike, s: Ints | None = None, axes: Ints | None = (-2, -1), norm: str | None = None) -> Array:
    return rfftn(a, s, axes, norm)


def irfft2(a: ArrayLike, s: Ints | None = None, axes: Ints | None = (-2, -1), norm: str | None = None) -> Array:
    return irfftn(a, s, axes, norm)


def fftfreq(n: int, d: "float | Array" = 1.0) -> Array:
    _length(n)
    return concatenate([arange((n + 1) // 2), arange(-(n // 2), 0)]) * (1.0 / (n * d))


def rfftfreq(n: int, d: "float | Array" = 1.0) -> Array:
    _length(n)
    return arange(n // 2 + 1) * (1.0 / (n * d))


def _shifted(x: Array, axes: Ints | None, sign: int) -> Array:
    chosen = many_axes(axes, x.ndim)
    return roll(x, [sign * (x.shape[axis] // 2) for axis in chosen], chosen)


def fftshift(x: ArrayLike, axes: Ints | None = None) -> Array:
    return _shifted(asarray(x), axes, 1)


def ifftshift(x: ArrayLike, axes: Ints | None = None) -> Array:
    return _shifted(asarray(x), axes, -1)
