"""A window that slides over some adjacent axes, tap by tap."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

from .._base.arguments import Ints, Shape, integers
from .._operations.indexing import dynamic_slice
from .._operations.shapes import expand_dims, pad
from .._program.control import fori_loop
from .._symbolic.array import Array
from ..errors import Invalid

Widths: TypeAlias = Sequence[tuple[int, int]]  # Before and after, for each axis.
Padding: TypeAlias = str | Ints | Widths

# Up to here a window's taps are written out, so that a stencil fuses and exchanges halos. A larger one is a loop.
_UNROLLED_TAPS = 128


def for_each_axis(values: Ints, axes: int, what: str) -> Shape:
    numbers = integers(values, what)
    if len(numbers) not in (1, axes) or min(numbers, default=1) < 1:
        raise Invalid(f"{what} must be one positive integer or {axes}, but is {values}")
    return numbers if len(numbers) == axes else numbers * axes


def spaced(x: Array, fill: Any, widths: Widths, steps: Sequence[int]) -> Array:
    """Puts the elements `steps` apart, and pads. A negative width cuts."""
    for axis, step in enumerate(steps):
        if step > 1 and x.shape[axis] > 1:
            gaps = [(0, step - 1 if i == axis + 1 else 0) for i in range(x.ndim + 1)]
            shape = [size * step if i == axis else size for i, size in enumerate(x.shape)]
            x = pad(expand_dims(x, axis + 1), gaps, constant_values=fill).reshape(shape)
            x = x[(*[slice(None)] * axis, slice(1 - step))]
    if any(width > 0 for pair in widths for width in pair):
        x = pad(x, [(max(low, 0), max(high, 0)) for low, high in widths], constant_values=fill)
    return x[tuple(slice(max(-low, 0), min(high, 0) or None) for low, high in widths)]


class Window:
    """Its taps are numbered in row-major order."""

    dynamic_slice, fori_loop = staticmethod(dynamic_slice), staticmethod(fori_loop)

    def __init__(self, over: Shape, sizes: Sequence[int], stride: Ints, padding: Padding, dilation: Ints = 1) -> None:
        self.over, self.sizes, self.taps = over, sizes, math.prod(sizes)
        self.strides = for_each_axis(stride, len(over), "stride")
        self.dilation = for_each_axis(dilation, len(over), "dilation")
        self.reaches = [max((size - 1) * step + 1, 0) for size, step in zip(sizes, self.dilation)]
        self.widths = self._widths(padding)

    def _widths(self, padding: Padding) -> Widths:
        if isinstance(padding, str) and padding.lower() == "same":
            axes = zip(self.over, self.strides, self.reaches)
            lacking = [max((size - 1) // stride * stride + reach - size, 0) for size, stride, reach in axes]
            return [(count // 2, count - count // 2) for count in lacking]
        if isinstance(padding, str) and padding.lower() != "valid":
            raise Invalid(f"padding must be 'same', 'valid' or widths, but is {padding!r}")
        given: Any = [0] if isinstance(padding, str) else padding if isinstance(padding, tuple | list) else [padding]
        pairs = [integers(each, "padding") for each in given]
        if len(pairs) not in (1, len(self.over)) or any(len(pair) not in (1, 2) for pair in pairs):
            raise Invalid(f"padding needs a width, or a pair of them, for each of {len(self.over)} axes: {padding}")
        return [(pair[0], pair[-1]) for pair in pairs] * (len(self.over) if len(pairs) == 1 else 1)

    @property
    def places(self) -> list[int]:
        """How many it would have along each axis, were its strides 1."""
        return [max(size + sum(pair) - reach + 1, 0) for size, pair, reach in zip(self.over, self.widths, self.reaches)]

    @property
    def shape(self) -> list[int]:
        return [-(-count // stride) for count, stride in zip(self.places, self.strides)]

    @property
    def is_unrolled(self) -> bool:
        return self.taps <= _UNROLLED_TAPS

    def padded(self, x: Array, fill: Any, steps: Sequence[int] = (), after: int = 0) -> Array:
        """`after` axes follow the window's."""
        before = x.ndim - after - len(self.over)
        return spaced(x, fill, [*[(0, 0)] * before, *self.widths, *[(0, 0)] * after], [*[1] * before, *steps])

    def offsets(self, tap: Any) -> list[Any]:
        axes = enumerate(zip(self.sizes, self.dilation))
        return [tap // math.prod(self.sizes[axis + 1:]) % size * step for axis, (size, step) in axes]

    def seen(self, padded: Any, tap: Any, after: int = 0) -> Any:
        """What a tap sees from every place."""
        before, starts = padded.ndim - after - len(self.over), self.offsets(tap)
        if not isinstance(tap, int):
            sizes = [*padded.shape[:before], *self.places, *padded.shape[padded.ndim - after:]]
            padded = self.dynamic_slice(padded, [*[0] * before, *starts, *[0] * after], sizes)
            starts = [0] * len(starts)
        spans = (slice(start, start + count, stride) for start, count, stride in zip(starts, self.places, self.strides))
        return padded[(*[slice(None)] * before, *spans)]

    def fold(self, step: Callable[[Any, Any], Any], start: Any) -> Any:
        """Replaces the state by `step(tap, state)` for each tap."""
        if self.is_unrolled or not all(self.shape):
            return functools.reduce(lambda state, tap: step(tap, state), range(self.taps * all(self.shape)), start)
        return self.fori_loop(0, self.taps, step, start)

    def expect_to_fit(self, function: str) -> None:
        if not all(self.shape):
            raise Invalid(f"the window of {function} spans {tuple(self.reaches)}, which exceeds the padded {self.over}")
