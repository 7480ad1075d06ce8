"""Convolutions, as dense products."""

from collections.abc import Sequence
from typing import Any

from .._base.arguments import Ints, integer
from .._base.dtypes import FLOAT32, is_half
from .._composed.movement import moveaxis
from .._operations.shapes import concatenate, zeros
from .._symbolic.array import Array, ArrayLike, promoted
from ..errors import Invalid
from ._windows import Padding, Window


def _stencil(x: Array, weight: Array, window: Window, groups: int, steps: Sequence[int]) -> Array:
    """For one channel in each group."""
    sizes = {"b": len(x), "g": groups, "o": len(weight) // groups}
    # Axes of size 1 are left out, since a reshape between the pad and the slices would keep them from fusing.
    of_x, of_weight, of_result = ([a for a in axes if sizes[a] != 1] for axes in ("bg", "go", "bgo"))
    padded = window.padded(x.reshape([*map(sizes.get, of_x), *x.shape[2:]]), 0, steps)
    weight = weight.reshape([*map(sizes.get, of_weight), window.taps])

    def spread(array: Array, axes: Sequence[str], last: Sequence[int]) -> Array:
        return array.reshape([*(sizes[a] if a in axes else 1 for a in of_result), *last]) if array.ndim else array

    def step(tap: Any, total: Array) -> Array:
        seen = spread(window.seen(padded, tap), of_x, window.shape)
        return total + seen * spread(weight[..., tap], of_weight, [1] * len(window.shape))

    total: Array = window.fold(step, zeros([*(sizes[a] for a in of_result), *window.shape], x.dtype))
    return total


def _products(x: Array, weight: Array, window: Window, groups: int, steps: Sequence[int]) -> Array:
    """With the channels last, each place is a row of one product."""
    channels, outputs, of_groups = weight.shape[1], len(weight) // groups, [groups] * (groups > 1)
    x = moveaxis(x.reshape(len(x), *of_groups, channels, *x.shape[2:]), [0, 1 + len(of_groups)], [len(of_groups), -1])
    padded = window.padded(x, 0, steps, after=1)
    batch = [groups, *[1] * len(window.shape)] * (groups > 1)
    by_tap = weight.reshape(*batch, outputs, channels, window.taps).swapaxes(-1, -3)
    if window.is_unrolled:
        patches = concatenate([window.seen(padded, tap, after=1) for tap in range(window.taps)], -1)
        total = patches @ by_tap.reshape(*batch, window.taps * channels, outputs)
    else:
        total = window.fold(
            lambda tap, total: total + window.seen(padded, tap, after=1) @ by_tap[..., tap, :, :],
            zeros([*x.shape[:1 + len(of_groups)], *window.shape, outputs], x.dtype),
        )
    return moveaxis(total, [len(of_groups), -1], [0, 1 + len(of_groups)])


def convolve(
    x: Array, weight: Array, window: Window, groups: int = 1, steps: Sequence[int] = (), bias: Array | None = None
) -> Array:
    """The operands have one dtype. The elements of `x` lie `steps` apart, with zeros between."""
    shape = len(x), len(weight), *window.shape
    wide = [array.astype(FLOAT32) if is_half(x.dtype) else array for array in (x, weight)]
    if 0 in shape or not weight.size:
        total = zeros(shape, wide[0].dtype)
    else:
        method = _stencil if weight.shape[1] == 1 else _products
        total = method(wide[0], wide[1], window, groups, steps).reshape(shape)
    return (total if bias is None else total + bias.reshape(len(weight), *[1] * len(window.shape))).astype(x.dtype)


def conv(
    x: ArrayLike, weight: ArrayLike, bias: "ArrayLike | None" = None, stride: Ints = 1, padding: Padding = 0,
    dilation: Ints = 1, groups: int = 1,
) -> Array:
    """As PyTorch's `conv1d` to `conv3d`, of (batch, channels, *space) and (outputs, channels / groups, *taps).

    `padding` is "same", "valid", a width, or for each axis a width or a pair. The batch axis may be missing.
    """
    image, kernel, *shift = promoted([x, weight] if bias is None else [x, weight, bias])
    if kernel.ndim == image.ndim + 1:
        return conv(image[None], kernel, bias, stride, padding, dilation, groups)[0]
    is_valid = 2 < image.ndim == kernel.ndim and (groups := integer(groups, "groups")) > 0
    if not is_valid or image.shape[1] != groups * kernel.shape[1] or len(kernel) % groups:
        raise Invalid(
            f"conv needs (batch, channels, *space) and (outputs, channels / groups, *taps), but got {image!r} and "
            f"{kernel!r} for {groups} groups"
        )
    if shift and shift[0].shape != (len(kernel),):
        raise Invalid(f"the bias of conv needs an element for each of {len(kernel)} outputs, but is {shift[0]!r}")
    window = Window(image.shape[2:], kernel.shape[2:], stride, padding, dilation)
    window.expect_to_fit("conv")
    return convolve(image, kernel, window, groups, (), *shift)
