"""PyTorch's convolutions, pools and resizing of images, and their gradients."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from .._base.arguments import Shape
from .._base.dtypes import FLOAT32, INT64, NDArray
from .._dispatch import namespace as ls
from .._foreign.arithmetic import flat_index, positions
from .._symbolic.array import Array
from ..errors import Invalid
from ..nn._convolution import convolve
from ..nn._pooling import counted_taps, lowest, overhanging, pooling_window
from ..nn._windows import Window, for_each_axis
from .rules import Result, cast, computed_in, expect_no_doubt, rule

Sizes = Sequence[int]


def _regrouped(x: Array, groups: int) -> Array:
    """From (groups * a, b, ...) to (groups * b, a, ...)."""
    a, b, *space = len(x) // groups, *x.shape[1:]
    return x.reshape(groups, a, b, *space).swapaxes(1, 2).reshape(groups * b, a, *space)


def _transposed(x: Array, weight: Array, forward: Window, groups: int, bias: Array | None = None) -> Array:
    """The transpose of the convolution that has this window."""
    over = tuple((size - 1) * stride + 1 for size, stride in zip(x.shape[2:], forward.strides))
    axes = zip(forward.over, over, forward.reaches, forward.widths)
    widths = [(reach - 1 - low, wanted - size + low) for wanted, size, reach, (low, _) in axes]
    window = Window(over, forward.sizes, 1, widths, forward.dilation)
    return convolve(x, ls.flip(_regrouped(weight, groups), range(2, x.ndim)), window, groups, forward.strides, bias)


@rule("convolution")
def _convolution(
    out: Result, x: Array, weight: Array, bias: Array | None, stride: Sizes, padding: Sizes, dilation: Sizes,
    transposed: bool, _: Sizes, groups: int,
) -> Array:
    if transposed or any(padding):  # Some kernels multiply by the zeros around and between, and others skip them.
        expect_no_doubt(~ls.isfinite(weight))
    window = Window((out.shape if transposed else x.shape)[2:], weight.shape[2:], stride, padding, dilation)
    return _transposed(x, weight, window, groups, bias) if transposed else convolve(x, weight, window, groups, (), bias)


@rule("convolution_backward")
def _convolution_gradients(
    _: Result, gradient: Array, x: Array, weight: Array, __: Any, stride: Sizes, padding: Sizes, dilation: Sizes,
    transposed: bool, ___: Sizes, groups: int, ____: Any,
) -> list[Array]:
    image, places = (gradient, x) if transposed else (x, gradient)
    window = Window(image.shape[2:], weight.shape[2:], stride, padding, dilation)
    of_x = convolve(gradient, weight, window, groups) if transposed else _transposed(gradient, weight, window, groups)
    # For the weights, the batch takes the part of the channels.
    over_taps = Window(window.over, places.shape[2:], dilation, padding, stride)
    by_channel = _regrouped(image.swapaxes(0, 1), groups).swapaxes(0, 1)
    of_weight = convolve(by_channel, places.swapaxes(0, 1), over_taps, groups).swapaxes(0, 1)
    cut = [each[tuple(map(slice, like.shape))] for each, like in ((of_x, x), (of_weight, weight))]
    return [*cut, gradient.sum([0, *range(2, x.ndim)])]


def _max_pool(
    axes: int, _: Result, x: Array, sizes: Sizes, stride: Sizes, padding: Sizes, dilation: Sizes, ceil_mode: bool
) -> list[Array]:
    """An index is that of the first greatest element, or of the last NaN."""
    settings = for_each_axis(sizes, axes, "kernel_size"), stride or None, padding, dilation
    best, window = ls.nn.max_pool(x, *settings, ceil_mode), pooling_window(x, *settings)
    window = overhanging(window) if ceil_mode else window
    padded = window.padded(x, lowest(x.dtype))
    places = window.padded(ls.arange(math.prod(window.over)).reshape(window.over), -1)

    def step(tap: Any, found: Array) -> Array:
        seen = window.seen(padded, tap)
        return ls.where(((found < 0) & ls.equal(seen, best)) | ls.isnan(seen), window.seen(places, tap), found)

    return [best, window.fold(step, ls.full(best.shape, -1, INT64))]


@rule("max_pool2d_with_indices_backward")
def _max_pool_gradient(out: Result, gradient: Array, x: Array, *settings: Any) -> Array:
    planes = [positions(gradient.shape, axis) for axis in range(x.ndim - 2)]
    places = flat_index([*planes, settings[-1]], [*x.shape[:-2], math.prod(x.shape[-2:])])
    return ls.zeros(x.size, out.dtype).at[places].add(gradient).reshape(x.shape)


def _average_pool(axes: int, out: Result, x: Array, sizes: Sizes, stride: Sizes, *settings: Any) -> Array:
    return cast(ls.nn.avg_pool(x, for_each_axis(sizes, axes, "kernel_size"), stride or None, *settings), out.dtype)


for _axes in (2, 3):
    rule(f"max_pool{_axes}d_with_indices")(functools.partial(_max_pool, _axes))
    rule(f"avg_pool{_axes}d")(functools.partial(_average_pool, _axes))


def _on_axis(vector: NDArray, x: Array, axis: int) -> NDArray:
    return vector.astype(x.dtype).reshape(-1, *[1] * (x.ndim - 1 - axis))


def _bins(size: int, count: int) -> tuple[NDArray, NDArray]:
    """Where each starts and ends. They may overlap."""
    return np.arange(count) * size // max(count, 1), -(-np.arange(1, count + 1) * size // max(count, 1))


def _sums_between(x: Array, axis: int, starts: NDArray, ends: NDArray) -> Array:
    places = starts[:, None] + np.arange((ends - starts).max(initial=0))
    if np.array_equal(places.ravel(), np.arange(x.shape[axis])) and (places < ends[:, None]).all():
        return x.reshape(*x.shape[:axis], *places.shape, *x.shape[axis + 1:]).sum(axis + 1)
    padded = ls.pad(x, [(0, int(i == axis)) for i in range(x.ndim)])
    return ls.take(padded, np.where(places < ends[:, None], places, -1), axis).sum(axis + 1)


def _spread_between(x: Array, axis: int, starts: NDArray, ends: NDArray, size: int) -> Array:
    """The transpose of `_sums_between`."""
    first, end = (np.searchsorted(bounds, np.arange(size), "right") for bounds in (ends, starts))
    return _sums_between(x, axis, first, end)


@rule("_adaptive_avg_pool2d", "_adaptive_avg_pool3d")
def _adaptive_pool(out: Result, x: Array, sizes: Sizes) -> Array:
    x = cast(x, computed_in(x.dtype))
    for axis in range(x.ndim - len(sizes), x.ndim):
        starts, ends = _bins(x.shape[axis], out.shape[axis])
        x = _sums_between(x, axis, starts, ends) / _on_axis(ends - starts, x, axis)
    return cast(x, out.dtype)


@rule("_adaptive_avg_pool2d_backward")
def _adaptive_pool_gradient(out: Result, x: Array, _: Array) -> Array:
    x = cast(x, computed_in(x.dtype))
    for axis in (x.ndim - 2, x.ndim - 1):
        starts, ends = _bins(out.shape[axis], x.shape[axis])
        x = _spread_between(x / _on_axis(ends - starts, x, axis), axis, starts, ends, out.shape[axis])
    return cast(x, out.dtype)


@rule("avg_pool2d_backward")
def _average_pool_gradient(
    out: Result, x: Array, image: Array, sizes: Sizes, stride: Sizes, padding: Sizes, ceil_mode: bool,
    count_include_pad: bool, divisor: int | None,
) -> Array:
    given = pooling_window(image, for_each_axis(sizes, 2, "kernel_size"), stride or None, padding)
    counts = divisor or counted_taps(given, overhanging(given) if ceil_mode else given, count_include_pad)
    x = cast(x, computed_in(x.dtype)) / cast(counts, computed_in(x.dtype))
    for axis, (step, taps, (low, _)) in enumerate(zip(given.strides, given.sizes, given.widths), x.ndim - 2):
        starts = np.arange(x.shape[axis]) * step - low
        x = _spread_between(x, axis, starts, starts + taps, out.shape[axis])
    return cast(x, out.dtype)


def _steps(x: Array, shape: Shape, factors: Sequence[float] | None, dtype: Any) -> list[tuple[int, Any]]:
    """Each axis of space, with how far apart the new elements lie among the old ones."""
    return [
        (axis, dtype(1 / factors[axis - 2]) if factors else dtype(x.shape[axis]) / dtype(shape[axis]))
        for axis in range(2, x.ndim)
    ]


def _nearest_places(old: int, new: int, step: Any, is_exact: bool) -> list[NDArray]:
    """As kernels find them in the precision of `step`. Some go to a cell's centre and back, with a fused product."""
    at = (np.arange(new) + is_exact / 2) * float(step)
    ways = [at, (at - 0.5).astype(type(step)).astype(float) + 0.5] if is_exact else [at]
    return [np.minimum(way.astype(FLOAT32).astype(INT64), old - 1) for way in ways]


@rule(*(f"{name}{axes}d.vec" for name in ("upsample_nearest", "_upsample_nearest_exact") for axes in (1, 2, 3)))
def _nearest(out: Result, x: Array, _: Any, factors: Sequence[float] | None) -> Array:
    """With several axes, the layout and the size decide whether `float64` gets a kernel of its own precision."""
    own = np.float64 if x.dtype == np.float64 else np.float32
    kernels = [dict(_steps(x, out.shape, factors, dtype)) for dtype in (own, own if x.ndim == 3 else np.float32)]
    for axis in range(2, x.ndim):
        old, new, is_exact = x.shape[axis], out.shape[axis], "exact" in str(out.node.target)
        places, *others = (way for steps in kernels for way in _nearest_places(old, new, steps[axis], is_exact))
        if not all(np.array_equal(places, other) for other in others):
            raise Invalid(f"PyTorch's kernels disagree on the nearest of {old} elements to {new}; pick them by index")
        if new % old or not np.array_equal(places, np.arange(new) // (new // old)):
            x = ls.take(x, places, axis)
        else:
            x = ls.repeat(x, new // old, axis)
    return x


@rule("upsample_linear1d.vec", "upsample_bilinear2d.vec", "upsample_trilinear3d.vec")
def _linear(out: Result, x: Array, _: Any, align_corners: bool, factors: Sequence[float] | None) -> Array:
    x = cast(x, computed_in(x.dtype))
    for axis, step in _steps(x, out.shape, factors, real := x.dtype.type):
        old, new = x.shape[axis], np.arange(out.shape[axis], dtype=real)
        if old != len(new):
            at = new * (real(old - 1) / real(max(len(new) - 1, 1))) if align_corners else step * (new + 0.5) - 0.5
            low = np.clip(at.astype(INT64), 0, old - 1)
            share = _on_axis(np.clip(at - low.astype(real), 0, 1), x, axis)
            x = ls.take(x, low, axis) * (1 - share) + ls.take(x, np.minimum(low + 1, old - 1), axis) * share
        else:  # The kernel takes all of an element, and then none of it.
            x = ls.where(ls.isinf(x), np.nan, x)
    return cast(x, out.dtype)
