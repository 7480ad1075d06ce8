"""Activations, norms and attention. For halves each computes in `float32`, and rounds once."""

import math

from .._base.arguments import Ints, integers
from .._base.dtypes import BOOL, is_half
from .._composed.elementwise import floats
from .._operations.elementwise import equal, erfc, exp, sqrt, tanh, where
from .._operations.shapes import arange, broadcast_to
from .._symbolic.array import Array, ArrayLike, asarray, promoted, rounded_once
from ..errors import Invalid, InvalidType


@rounded_once()
def gelu(x: ArrayLike, approximate: str | bool = "none") -> Array:
    """`x` times the normal distribution's integral up to `x`. `approximate` may be "tanh" or `True`."""
    array = floats(x)
    if approximate in ("none", False):
        return 0.5 * array * erfc(array * -math.sqrt(0.5))
    if approximate not in ("tanh", True):
        raise Invalid(f"approximate must be 'none' or 'tanh', but is {approximate!r}")
    return 0.5 * array * (1 + tanh(math.sqrt(2 / math.pi) * (array + 0.044715 * (array * array * array))))


@rounded_once()
def silu(x: ArrayLike) -> Array:
    """`x * sigmoid(x)`"""
    array = floats(x)
    return array / (1 + exp(-array))


def standardized(x: Array, axes: Ints, eps: ArrayLike) -> tuple[Array, Array, Array]:
    """Also the mean and the deviation's reciprocal, which keep their axes. Halves give `float32`."""
    wide = floats(x)
    centred = wide - (mean := wide.mean(axes, keepdims=True))
    scale = 1 / sqrt((centred * centred).mean(axes, keepdims=True) + eps)
    return centred * scale, mean, scale


def affine(x: Array, weight: "ArrayLike | None", bias: "ArrayLike | None") -> Array:
    scaled = x if weight is None else x * weight
    return broadcast_to(scaled if bias is None else scaled + bias, x.shape)


def _last_axes(x: Array, normalized_shape: Ints | None) -> range:
    sizes = x.shape[-1:] if normalized_shape is None else integers(normalized_shape, "a size in normalized_shape")
    if not sizes or x.shape[-len(sizes):] != sizes:
        raise Invalid(f"normalized_shape must be the last sizes of {x!r}, but is {sizes}")
    return range(-len(sizes), 0)


def _like(x: Array, result: Array) -> Array:
    return result.astype(x.dtype) if is_half(x.dtype) else result


def layer_norm(
    x: ArrayLike, normalized_shape: Ints | None = None, weight: "ArrayLike | None" = None,
    bias: "ArrayLike | None" = None, eps: ArrayLike = 1e-5,
) -> Array:
    """`(x - mean) / sqrt(variance + eps) * weight + bias`, along the last axis unless `normalized_shape` has more."""
    array = asarray(x)
    return _like(array, affine(standardized(array, _last_axes(array, normalized_shape), eps)[0], weight, bias))


def rms_norm(
    x: ArrayLike, normalized_shape: Ints | None = None, weight: "ArrayLike | None" = None,
    eps: "ArrayLike | None" = None,
) -> Array:
    """`x / sqrt(mean(x * x) + eps) * weight`. By default `eps` is the epsilon of the dtype that it computes in."""
    wide = floats(array := asarray(x))
    squares = (wide * wide).mean(_last_axes(array, normalized_shape), keepdims=True)
    least = 2.0 ** (-52 if wide.dtype.itemsize == 8 else -23) if eps is None else eps
    return _like(array, affine(wide * (1 / sqrt(squares + least)), weight, None))


def _by_groups(a: Array, b: Array) -> Array:
    """`a @ b`, where adjacent heads of `a` may share one of `b`, which is then read once."""
    if min(a.ndim, b.ndim) < 3 or not 0 < b.shape[-3] < a.shape[-3] or a.shape[-3] % b.shape[-3]:
        return a @ b
    *batch, heads, rows, inner = a.shape
    product = a.reshape(*batch, b.shape[-3], heads // b.shape[-3] * rows, inner) @ b
    return product.reshape(*product.shape[:-3], heads, rows, b.shape[-1])


def attention(
    query: ArrayLike, key: ArrayLike, value: ArrayLike, attn_mask: "ArrayLike | None" = None, *,
    is_causal: bool = False, scale: "ArrayLike | None" = None,
) -> Array:
    """`softmax(query @ key.mT * scale + attn_mask) @ value`, for arrays of (..., heads, positions, width).

    Adjacent heads of `query` share those of `key` and `value`, if these have fewer. A mask of bools tells what a query
    sees, and one that sees nothing gives zeros. With `is_causal`, query `i` sees only the keys up to `i`.
    """
    arrays = promoted([query, key, value])
    q, k, v = map(floats, arrays)
    if min(q.ndim, k.ndim, v.ndim) < 2 or q.shape[-1] != k.shape[-1] or k.shape[-2] != v.shape[-2]:
        raise Invalid(f"attention needs (..., L, E), (..., S, E) and (..., S, V), but got {arrays}")
    scores = _by_groups(q, k.mT) * (1 / math.sqrt(q.shape[-1] or 1) if scale is None else scale)
    if attn_mask is not None:
        if (mask := asarray(attn_mask)).dtype.kind in "iu":
            raise InvalidType(f"attn_mask must hold bools, or floats to add, but is {mask!r}")
        shift = where(mask, asarray(0, scores.dtype), -math.inf) if mask.dtype == BOOL else mask.astype(scores.dtype)
        scores = scores + shift
    if is_causal:
        scores = where(arange(k.shape[-2]) <= arange(q.shape[-2])[:, None], scores, -math.inf)
    if k.shape[-2]:
        is_blind = equal(top := scores.max(-1, keepdims=True), -math.inf)
        scores = exp(scores - where(is_blind, 0, top))
        scores = scores / where(is_blind, 1, scores.sum(-1, keepdims=True))
    return _like(arrays[0], _by_groups(scores, v))
