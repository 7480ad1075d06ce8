"""Maxima and means of windows."""

import copy
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from .._base.arguments import Ints, integers
from .._base.dtypes import DType, kind_of
from .._composed.elementwise import floats
from .._operations.elementwise import add, maximum, minimum
from .._operations.shapes import arange, full
from .._symbolic.array import Array, ArrayLike, asarray, rounded_once
from ..errors import Invalid
from ._windows import Padding, Window, for_each_axis


def lowest(dtype: DType) -> float:
    return -math.inf if kind_of(dtype) == "f" else np.iinfo(dtype).min if dtype.kind == "i" else 0


def pool(
    combine: Callable[[Array, Array], Array], x: Array, neutral: Any, window: Window, steps: Sequence[int] = ()
) -> Array:
    padded = window.padded(x, neutral, steps)
    start = full([*x.shape[:x.ndim - len(window.shape)], *window.shape], neutral, x.dtype)
    result: Array = window.fold(lambda tap, old: combine(old, window.seen(padded, tap)), start)
    return result


def overhanging(window: Window) -> Window:
    """With one more place wherever elements would be left over, unless that would start in the padding."""
    wider, widths = copy.copy(window), []
    for size, (low, high), stride, reach in zip(window.over, window.widths, window.strides, window.reaches):
        last = -((reach - size - low - high) // stride) * stride
        widths.append((low, last + reach - size - low if 0 <= last < size + low else high))
    wider.widths = widths
    return wider


def pooling_window(x: Array, kernel_size: Ints, stride: Ints | None, padding: Padding, dilation: Ints = 1) -> Window:
    axes = len(integers(kernel_size, "kernel_size")) if isinstance(kernel_size, tuple | list) else x.ndim - 2
    if not 0 < axes <= x.ndim:
        raise Invalid(f"pooling needs (batch, channels, *space), or a kernel_size for each of the last axes of {x!r}")
    sizes = for_each_axis(kernel_size, axes, "kernel_size")
    return Window(x.shape[-axes:], sizes, sizes if stride is None else stride, padding, dilation)


def max_pool(
    x: ArrayLike, kernel_size: Ints, stride: Ints | None = None, padding: Padding = 0, dilation: Ints = 1,
    ceil_mode: bool = False,
) -> Array:
    """As PyTorch's, over all axes after the second, or as many of the last as `kernel_size` lists."""
    array = asarray(x)
    window = pooling_window(array, kernel_size, stride, padding, dilation)
    window = overhanging(window) if ceil_mode else window
    window.expect_to_fit("max_pool")
    return pool(maximum, array, lowest(array.dtype), window)


def counted_taps(given: Window, window: Window, count_include_pad: bool) -> Any:
    """For each place of `window`, which is the given one or overhangs it."""
    counts: Any = 1
    for axis, (size, (low, high), taps) in enumerate(zip(given.over, given.widths, given.sizes)):
        starts = (arange(window.shape[axis]) * given.strides[axis] - low).reshape(-1, *[1] * len(given.over[axis + 1:]))
        first, end = (-low, size + high) if count_include_pad else (0, size)
        is_whole = window.widths[axis] == (-first, end - size)
        counts = counts * (taps if is_whole else minimum(starts + taps, end) - maximum(starts, first))
    return counts


@rounded_once()
def avg_pool(
    x: ArrayLike, kernel_size: Ints, stride: Ints | None = None, padding: Padding = 0, ceil_mode: bool = False,
    count_include_pad: bool = True, divisor_override: int | None = None,
) -> Array:
    """As PyTorch's, over the same axes as `max_pool`."""
    array = floats(x)
    given = pooling_window(array, kernel_size, stride, padding)
    window = overhanging(given) if ceil_mode else given
    window.expect_to_fit("avg_pool")
    counts = counted_taps(given, window, count_include_pad) if divisor_override is None else divisor_override
    return pool(add, array, 0, window) / asarray(counts, array.dtype)
