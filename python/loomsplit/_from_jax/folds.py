"""Reductions and sliding windows by any function, written in JAX from slices."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from .._foreign.arithmetic import neutral
from ..nn._windows import Window

_Combine: TypeAlias = Callable[..., Sequence[Any]]  # Takes the arrays of one side, and then those of the other.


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


class _Window(Window):
    """For JAX's arrays, which are padded already."""

    dynamic_slice, fori_loop = staticmethod(lax.dynamic_slice), staticmethod(lax.fori_loop)


def _slide(
    combine: _Combine, arrays: Sequence[Any], starts: Sequence[Any], padding: Any,
    base_dilation: Sequence[int], **sizes: Sequence[int],
) -> Any:
    is_inside = _padded(jnp.ones(arrays[0].shape, bool), False, padding, base_dilation)
    arrays = [_padded(x, start, padding, base_dilation) for x, start in zip(arrays, starts)]
    window = _Window(is_inside.shape, sizes["window_dimensions"], sizes["window_strides"], 0, sizes["window_dilation"])

    def step(i: Any, old: Sequence[Any]) -> list[Any]:
        new = combine(*old, *(window.seen(x, i) for x in arrays))
        return [jnp.where(window.seen(is_inside, i), a, b) for a, b in zip(new, old)]

    return window.fold(step, [jnp.broadcast_to(start, window.shape) for start in starts])


def _general_window(*operands: Any, jaxpr: Any, consts: Sequence[Any], **window: Any) -> Any:
    count = len(operands) // 2
    return _slide(_elementwise(jaxpr, consts, operands[0].ndim), operands[:count], operands[count:], **window)


def _max_pool_gradient(
    source: Any, x: Any, select_prim: Any, padding: Any, window_dimensions: Any, window_strides: Any
) -> Any:
    """Each window's term goes to the first of its best elements. A NaN takes over, and loses to the next element."""
    dense = [1] * x.ndim
    padded = _padded(x, neutral("max" if select_prim is lax.ge_p else "min", x), padding, dense)
    window = _Window(padded.shape, window_dimensions, window_strides, 0)
    chosen, best = window.seen(padded, 0), jnp.zeros(source.shape, "int32")
    for i in range(1, window.taps):
        stays = select_prim.bind(chosen, seen := window.seen(padded, i))
        chosen, best = jnp.where(stays, chosen, seen), jnp.where(stays, best, i)
    spans, total = [(count - 1) * stride + 1 for count, stride in zip(source.shape, window_strides)], jnp.zeros_like(x)
    for i, tap in enumerate(np.ndindex(*window_dimensions)):
        lows = [offset - low for offset, (low, _) in zip(tap, padding)]
        widths = [(low, size - span - low) for low, size, span in zip(lows, x.shape, spans)]
        total += _padded(jnp.where(best == i, source, 0), 0, widths, window_strides)
    return total


DEFINITIONS: dict[str, Callable[..., Any]] = {
    "reduce": _general_reduce,
    "reduce_and": functools.partial(_bitwise_reduce, lax.bitwise_and, -1),
    "reduce_or": functools.partial(_bitwise_reduce, lax.bitwise_or, 0),
    "reduce_xor": functools.partial(_bitwise_reduce, lax.bitwise_xor, 0),
    "reduce_window": _general_window,
    "select_and_scatter_add": _max_pool_gradient,
}
