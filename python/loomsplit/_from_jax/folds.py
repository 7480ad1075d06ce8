"""Reductions by any function, sliding windows and convolutions, written in JAX from slices."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from .windows import neutral

_Combine: TypeAlias = Callable[..., Sequence[Any]]  # Takes the arrays of one side, and then those of the other.

# Up to here a window's taps are written out, so that a stencil fuses and exchanges halos. A larger one is a loop.
_UNROLLED_TAPS = 128


def _elementwise(jaxpr: Any, consts: Sequence[Any], ndim: int) -> _Combine:
    combine: _Combine = functools.partial(jax.core.eval_jaxpr, jaxpr, consts)
    for _ in range(ndim):
        combine = jax.vmap(combine)
    return combine


def _reduce(combine: _Combine, arrays: Sequence[Any], starts: Sequence[Any], axes: Sequence[int]) -> list[Any]:
    for axis in axes:
        while (size := arrays[0].shape[axis]) > 1:
            pairs = combine(*([lax.slice_in_dim(x, i, size - 1 + i, 2, axis) for i in (0, 1) for x in arrays]))
            rests = [lax.slice_in_dim(x, size - size % 2, None, 1, axis) for x in arrays]
            arrays = [jnp.concatenate(parts, axis) for parts in zip(pairs, rests)]
    shape = [1 if axis in axes else size for axis, size in enumerate(arrays[0].shape)]
    results: Sequence[Any] = [jnp.broadcast_to(start, shape) for start in starts]
    return [lax.squeeze(x, axes) for x in (combine(*results, *arrays) if arrays[0].size else results)]


def _general_reduce(*operands: Any, jaxpr: Any, dimensions: Sequence[int], **_: Any) -> list[Any]:
    count = len(operands) // 2
    combine = _elementwise(jaxpr.jaxpr, jaxpr.consts, operands[0].ndim)
    return _reduce(combine, operands[:count], operands[count:], dimensions)


def _bitwise_reduce(function: Callable[..., Any], start: int, x: Any, axes: Sequence[int], **_: Any) -> list[Any]:
    return _reduce(lambda a, b: [function(a, b)], [x], [np.asarray(start).astype(x.dtype)], axes)


def _padded(x: Any, fill: Any, padding: Sequence[tuple[int, int]], dilation: Sequence[int]) -> Any:
    """On its last axes."""
    widths = [(low, high, step - 1) for (low, high), step in zip(padding, dilation)]
    return lax.pad(x, jnp.asarray(fill, x.dtype), [(0, 0, 0)] * (x.ndim - len(widths)) + widths)


class _Window:
    """Slides over the last axes of padded arrays. Its taps are numbered in row-major order."""

    def __init__(self, over: Any, sizes: Sequence[int], strides: Sequence[int], dilation: Sequence[int]) -> None:
        self.sizes, self.strides, self.dilation, self.taps = sizes, strides, dilation, math.prod(sizes)
        reaches = [max((size - 1) * step + 1, 0) for size, step in zip(sizes, dilation)]
        self.places = [max(full - reach + 1, 0) for full, reach in zip(over.shape[over.ndim - len(sizes):], reaches)]
        self.shape = [-(-count // stride) for count, stride in zip(self.places, strides)]

    def tap(self, x: Any, i: Any) -> Any:
        """What tap `i` sees from every place."""
        for k, (size, step, count, stride) in enumerate(zip(self.sizes, self.dilation, self.places, self.strides)):
            start, axis = i // math.prod(self.sizes[k + 1:]) % size * step, x.ndim - len(self.sizes) + k
            x = lax.slice_in_dim(lax.dynamic_slice_in_dim(x, start, count, axis), 0, None, stride, axis)
        return x

    def fold(self, step: Callable[[Any, Any], Any], start: Any) -> Any:
        taps = self.taps if all(self.shape) else 0
        if taps > _UNROLLED_TAPS:
            return lax.fori_loop(0, taps, step, start)
        return functools.reduce(lambda state, i: step(i, state), range(taps), start)


def _slide(
    combine: _Combine, arrays: Sequence[Any], starts: Sequence[Any], skips_padding: bool, padding: Any,
    base_dilation: Sequence[int], **sizes: Sequence[int],
) -> Any:
    is_inside = _padded(jnp.ones(arrays[0].shape, bool), False, padding, base_dilation)
    arrays = [_padded(x, start, padding, base_dilation) for x, start in zip(arrays, starts)]
    window = _Window(is_inside, sizes["window_dimensions"], sizes["window_strides"], sizes["window_dilation"])

    def step(i: Any, old: Sequence[Any]) -> list[Any]:
        new = combine(*old, *(window.tap(x, i) for x in arrays))
        return [jnp.where(window.tap(is_inside, i), a, b) if skips_padding else a for a, b in zip(new, old)]

    return window.fold(step, [jnp.broadcast_to(start, window.shape) for start in starts])


def _general_window(*operands: Any, jaxpr: Any, consts: Sequence[Any], **window: Any) -> Any:
    count = len(operands) // 2
    return _slide(_elementwise(jaxpr, consts, operands[0].ndim), operands[:count], operands[count:], True, **window)


def _pool(function: Callable[..., Any], method: str, x: Any, **window: Any) -> Any:
    fill = np.zeros((), x.dtype) if method == "add" else neutral(method, x)
    return _slide(lambda a, b: [function(a, b)], [x], [fill], False, **window)


def _max_pool_gradient(
    source: Any, x: Any, select_prim: Any, padding: Any, window_dimensions: Any, window_strides: Any
) -> Any:
    """Each window's term goes to the first of its best elements. A NaN takes over, and loses to the next element."""
    dense = [1] * x.ndim
    padded = _padded(x, neutral("max" if select_prim is lax.ge_p else "min", x), padding, dense)
    window = _Window(padded, window_dimensions, window_strides, dense)
    chosen, best = window.tap(padded, 0), jnp.zeros(source.shape, "int32")
    for i in range(1, window.taps):
        stays = select_prim.bind(chosen, seen := window.tap(padded, i))
        chosen, best = jnp.where(stays, chosen, seen), jnp.where(stays, best, i)
    spans, total = [(count - 1) * stride + 1 for count, stride in zip(source.shape, window_strides)], jnp.zeros_like(x)
    for i, tap in enumerate(np.ndindex(*window_dimensions)):
        lows = [offset - low for offset, (low, _) in zip(tap, padding)]
        widths = [(low, size - span - low) for low, size, span in zip(lows, x.shape, spans)]
        total += _padded(jnp.where(best == i, source, 0), 0, widths, window_strides)
    return total


def _convolve(
    lhs: Any, rhs: Any, window_strides: Sequence[int], padding: Any, lhs_dilation: Sequence[int],
    rhs_dilation: Sequence[int], dimension_numbers: Any, feature_group_count: int, batch_group_count: int,
    preferred_element_type: Any, **_: Any,
) -> Any:
    """A sum over the kernel's taps, of products over the features."""
    dtype = preferred_element_type or lhs.dtype
    wide = jnp.promote_types(dtype, "float32") if jnp.issubdtype(dtype, jnp.floating) else dtype
    x, kernel = (array.transpose(order).astype(wide) for array, order in zip((lhs, rhs), dimension_numbers))
    (outputs, features, *taps), image, groups = kernel.shape, x.shape[2:], feature_group_count * batch_group_count
    sizes = {"b": len(x) // batch_group_count, "g": groups, "f": features, "o": outputs // groups}
    if batch_group_count > 1:
        x = x.reshape(groups, sizes["b"], *x.shape[1:]).swapaxes(0, 1)
    # Axes of size 1 are left out, since a reshape between the pad and the slices would keep them from fusing.
    of_x, of_kernel, of_result = ("".join(a for a in axes if sizes[a] != 1) for axes in ("bgf", "gof", "bgo"))
    x = _padded(x.reshape([*map(sizes.get, of_x), *image]), 0, padding, lhs_dilation)
    window = _Window(x, taps, window_strides, rhs_dilation)
    kernel = kernel.reshape([*map(sizes.get, of_kernel), window.taps])

    def spread(array: Any, axes: str, last: Sequence[int]) -> Any:
        return array.reshape([*(sizes[a] if a in axes else 1 for a in of_result), *last]) if array.ndim else array

    def step(i: Any, total: Any) -> Any:
        part, weights = window.tap(x, i), kernel[..., i]
        if features == 1:
            return total + spread(part, of_x, window.shape) * spread(weights, of_kernel, [1] * len(taps))
        return total + jnp.einsum(f"{of_x}...,{of_kernel}->{of_result}...", part, weights)

    total = window.fold(step, jnp.zeros([*map(sizes.get, of_result), *window.shape], wide))
    order = np.argsort(dimension_numbers.out_spec)
    return total.reshape(sizes["b"], outputs, *window.shape).transpose(order).astype(dtype)


DEFINITIONS: dict[str, Callable[..., Any]] = {
    "reduce": _general_reduce,
    "reduce_and": functools.partial(_bitwise_reduce, lax.bitwise_and, -1),
    "reduce_or": functools.partial(_bitwise_reduce, lax.bitwise_or, 0),
    "reduce_xor": functools.partial(_bitwise_reduce, lax.bitwise_xor, 0),
    "reduce_window": _general_window,
    "reduce_window_sum": functools.partial(_pool, jnp.add, "add"),
    "reduce_window_max": functools.partial(_pool, lax.max, "max"),
    "reduce_window_min": functools.partial(_pool, lax.min, "min"),
    "select_and_scatter_add": _max_pool_gradient,
    "conv_general_dilated": _convolve,
}
