"""Random numbers that depend only on a key and a position, and so are the same on any worker and after a restart.

A key is an int64 scalar. Use each once, and make more with `split` or `fold_in`.
"""

import math

import numpy as np
import numpy.typing as npt

from ._base.arguments import Ints, integers
from ._base.dtypes import BFLOAT16, FLOAT64, INT64, UINT32, DType, kind_of, name_of, supported
from ._composed.movement import moveaxis
from ._operations.effects import check
from ._operations.elementwise import cos, log1p, logarithm, maximum, sqrt
from ._operations.reductions import argmax, argsort
from ._operations.shapes import arange, broadcast_to, reshape
from ._symbolic.array import Array, ArrayLike, apply, asarray
from .errors import Invalid, InvalidType

__all__ = ["bernoulli", "bits", "categorical", "fold_in", "key", "normal", "permutation", "randint", "split", "uniform"]


def _integer_scalar(value: ArrayLike, what: str) -> Array:
    array = asarray(value)
    if array.shape or array.dtype.kind not in "iu":
        raise InvalidType(f"{what} must be an integer scalar, but is {array!r}")
    return array.astype(INT64)


def _of_kind(dtype: npt.DTypeLike, kinds: str, function: str) -> DType:
    if kind_of(supported(dtype)) not in kinds:
        raise InvalidType(f"{function} can't give {name_of(supported(dtype))}")
    return supported(dtype)


def key(seed: ArrayLike) -> Array:
    """The seed may be an input of the graph."""
    array = asarray(seed)
    is_narrow = array.dtype.kind == "i" and array.dtype != INT64  # As in JAX, its sign leaves the upper word 0.
    return _integer_scalar(array.astype(UINT32) if is_narrow else array, "a seed")


def fold_in(key: ArrayLike, data: ArrayLike) -> Array:
    """A new key for each value of `data`, such as a loop's counter. As in JAX, only its lower 32 bits count."""
    if type(data) is int and not -(2**31) <= data < 2**32:
        raise Invalid(f"fold_in takes 32 bits, but got {data}; fold in its two halves, one after the other")
    word = _integer_scalar(data, "the data of fold_in") & (2**32 - 1)
    return apply("threefry", [_integer_scalar(key, "a key"), word])


def bits(key: ArrayLike, shape: Ints = ()) -> Array:
    """int64 values with 64 random bits each."""
    sizes = integers(shape, "a size")
    return apply("threefry", [_integer_scalar(key, "a key"), reshape(arange(math.prod(sizes)), sizes)])


def split(key: ArrayLike, num: Ints = 2) -> Array:
    """An array of new keys."""
    return bits(key, num)


def _unit(key: ArrayLike, shape: Ints, dtype: DType) -> Array:
    """From 0 up to 1, in equal steps of the dtype's epsilon."""
    random, digits = bits(key, shape), 7 if dtype == BFLOAT16 else int(np.finfo(dtype).nmant)
    width = 8 if dtype == BFLOAT16 else 8 * dtype.itemsize  # How many of the lowest bits JAX draws from.
    if width < 64:
        random = random ^ (random >> 32)
    return asarray((random >> (width - digits)) & (2**digits - 1), dtype) * 2.0**-digits


def uniform(
    key: ArrayLike, shape: Ints = (), dtype: npt.DTypeLike = FLOAT64, minval: ArrayLike = 0.0, maxval: ArrayLike = 1.0
) -> Array:
    unit = _unit(key, shape, _of_kind(dtype, "f", "uniform"))
    low, high = asarray(minval, dtype), asarray(maxval, dtype)
    return broadcast_to(maximum(low, unit * (high - low) + low), shape)


def normal(key: ArrayLike, shape: Ints = (), dtype: npt.DTypeLike = FLOAT64) -> Array:
    """Standard normal values, by the Box-Muller transform."""
    radius, angle = (_unit(part, shape, FLOAT64) for part in split(key))
    return (sqrt(-2 * log1p(-radius)) * cos(2 * math.pi * angle)).astype(_of_kind(dtype, "f", "normal"))


def bernoulli(key: ArrayLike, p: ArrayLike = 0.5, shape: Ints | None = None) -> Array:
    chance = asarray(p, FLOAT64)
    sizes = chance.shape if shape is None else shape
    return broadcast_to(_unit(key, sizes, FLOAT64) < chance, sizes)


def categorical(key: ArrayLike, logits: ArrayLike, axis: int = -1, shape: Ints | None = None) -> Array:
    """Indices along `axis`, with the probabilities `softmax(logits)`. The other axes broadcast to `shape`."""
    scores = moveaxis(asarray(logits, FLOAT64), axis, -1)
    best = scores.max(-1, keepdims=True)
    check(abs(best) < math.inf, "categorical needs logits without NaN or +inf, and a finite one in each row")
    sizes = scores.shape if shape is None else (*integers(shape, "a size"), scores.shape[-1])
    gumbel = -logarithm(-logarithm(_unit(key, sizes, FLOAT64) + 2.0**-53))
    return argmax(broadcast_to(scores - best, sizes) + gumbel, -1)


def randint(key: ArrayLike, shape: Ints, minval: ArrayLike, maxval: ArrayLike, dtype: npt.DTypeLike = INT64) -> Array:
    """From `minval` up to, but not including, `maxval`. The bias is at most their difference over 2**63."""
    low, high = asarray(minval), asarray(maxval)
    if low.dtype.kind not in "iu" or high.dtype.kind not in "iu":
        raise InvalidType(f"the bounds of randint must be integers, but are {low!r} and {high!r}")
    low, high = (x if x.dtype.kind == "i" else x.astype(INT64) for x in (low, high))
    limits, span = np.iinfo(_of_kind(dtype, "iu", "randint")), high.astype(INT64) - low
    check(
        (low < high) & (span > 0) & (low >= limits.min) & (high - 1 <= min(limits.max, 2**63 - 1)),
        f"randint needs minval < maxval, less than 2**63 apart, and values that fit {limits.dtype}",
    )
    return broadcast_to(low + (bits(key, shape) & (2**63 - 1)) % span, shape).astype(dtype)


def permutation(key: ArrayLike, x: ArrayLike) -> Array:
    """The rows of an array, or the numbers below an integer, in a random order."""
    if isinstance(x, int | np.integer):
        return argsort(bits(key, x))
    array = asarray(x)
    return array[argsort(bits(key, len(array)))]
