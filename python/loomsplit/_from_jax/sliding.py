"""JAX's convolutions and pools."""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from .._base.arguments import Shape
from .._dispatch import namespace as ls
from .._foreign.arithmetic import Combine, neutral
from .._foreign.program import Rule
from .._symbolic.array import Array
from ..nn._convolution import convolve
from ..nn._pooling import pool
from ..nn._windows import Widths, Window
from .elementwise import maximum, minimum


def _dilated(shape: Shape, steps: Sequence[int]) -> Shape:
    return tuple(max((size - 1) * step + 1, 0) for size, step in zip(shape, steps))


def _pool(combine: Combine, method: str, x: Array, padding: Widths, base_dilation: Shape, **sizes: Shape) -> Array:
    over = _dilated(x.shape, base_dilation)
    window = Window(over, sizes["window_dimensions"], sizes["window_strides"], padding, sizes["window_dilation"])
    return pool(combine, x, 0 if method == "add" else neutral(method, x), window, base_dilation)


def _convolve(
    lhs: Array, rhs: Array, window_strides: Shape, padding: Widths, lhs_dilation: Shape, rhs_dilation: Shape,
    dimension_numbers: Any, feature_group_count: int, batch_group_count: int, preferred_element_type: Any, **_: Any,
) -> Array:
    dtype = lhs.dtype if preferred_element_type is None else preferred_element_type
    x, kernel = (array.transpose(order).astype(dtype) for array, order in zip((lhs, rhs), dimension_numbers))
    if batch_group_count > 1:
        rows, channels, *image = len(x) // batch_group_count, *x.shape[1:]
        x = x.reshape(batch_group_count, rows, channels, *image).swapaxes(0, 1)
        x = x.reshape(rows, batch_group_count * channels, *image)
    window = Window(_dilated(x.shape[2:], lhs_dilation), kernel.shape[2:], window_strides, padding, rhs_dilation)
    total = convolve(x, kernel, window, feature_group_count * batch_group_count, lhs_dilation)
    return total.transpose(np.argsort(dimension_numbers.out_spec).tolist())


RULES: dict[str, Rule] = {
    "reduce_window_sum": Rule(functools.partial(_pool, ls.add, "add")),
    "reduce_window_max": Rule(functools.partial(_pool, maximum, "max")),
    "reduce_window_min": Rule(functools.partial(_pool, minimum, "min")),
    "conv_general_dilated": Rule(_convolve),
}
