"""Reading and writing at computed indices. XLA clamps or drops what is out of range, where Loomsplit would fail."""

import functools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import kind_of
from .._dispatch import namespace as ls
from .._foreign.arithmetic import Combine, flat_index, neutral, positions
from .._foreign.program import Rule
from .._symbolic.array import Array, Operand, apply
from .elementwise import maximum, minimum


def _clamped(start: Operand, most: int) -> Operand:
    """A constant stays one."""
    if start.dtype == np.uint64:
        start = np.minimum(start, np.uint64(most))
    if isinstance(start, np.ndarray | np.generic):
        return np.asarray(np.clip(start.astype(np.int64), 0, most))
    return ls.clip(start.astype(np.int64), 0, most)


def _starts(x: Array, starts: Sequence[Operand], sizes: Sequence[int]) -> list[Operand]:
    return [_clamped(start, full - size) if full > size else 0 for start, full, size in zip(starts, x.shape, sizes)]


def _dynamic_slice(x: Array, *starts: Operand, slice_sizes: Sequence[int]) -> Array:
    return ls.dynamic_slice(x, _starts(x, starts, slice_sizes), slice_sizes)


def rolled(x: Array, start: Array, axis: int) -> Array:
    return ls.roll(x, -_clamped(start, x.shape[axis]), axis)


def _dynamic_update_slice(x: Array, update: Operand, *starts: Operand) -> Array:
    return ls.dynamic_update_slice(x, update, _starts(x, starts, update.shape))


class _Windows(NamedTuple):
    """Blocks of one size within an array, one for each element of the batch."""

    batch: tuple[int, ...]
    sizes: Sequence[int]
    starts: dict[int, Operand]  # clamped, by axis; 0 on the other axes
    inside: "Array | None"  # which needed no clamping; None if that is all, or doesn't matter
    batched: bool  # whether each has a row of its own, as under `vmap`

    @staticmethod
    def of(
        x: Array, indices: Operand, axes: Sequence[int], batching: dict[int, int], sizes: Sequence[int], mode: Any
    ) -> "_Windows":
        batch, starts, inside = indices.shape[:-1], {}, None
        for k, axis in enumerate(axes):
            start = indices[..., k]
            starts[axis] = _clamped(start, x.shape[axis] - sizes[axis])
            if mode and not (isinstance(start, np.ndarray) and np.array_equal(start, starts[axis])):
                same = ls.equal(start, starts[axis])
                inside = same if inside is None else inside & same
        for axis, batch_axis in batching.items():
            starts[axis] = ls.broadcast_to(positions(batch, batch_axis), batch)
        return _Windows(batch, sizes, starts, inside, 0 in batching)

    def corner(self) -> list[Operand]:
        return [self.starts.get(axis, 0) for axis in range(len(self.sizes))]

    def span(self, x: Array) -> range:
        """The axes from the first to the last that aren't taken whole."""
        cut = [axis for axis, size in enumerate(self.sizes) if axis in self.starts or size < x.shape[axis]] or [0]
        return range(cut[0], cut[-1] + 1)

    def places(self, x: Array, span: range) -> Array:
        """Indices into the flattened `span`, of the shape batch + window, without the window's axes of size 1."""
        shape, window = [x.shape[axis] for axis in span], [self.sizes[axis] for axis in span]
        if self.batched and len(span) > 1:
            return self._places_by_axis(shape, window)
        corner = ls.broadcast_to(flat_index([self.starts.get(axis, 0) for axis in span], shape), self.batch)
        if math.prod(window) == 1:
            return corner
        spread = [size for size in window if size != 1]
        offsets = flat_index([positions(window, i) for i in range(len(window))], shape)
        return corner.reshape([*self.batch, *[1] * len(spread)]) + offsets.reshape(spread)

    def _places_by_axis(self, shape: Sequence[int], window: Sequence[int]) -> Array:
        """In this form the compiler sees that each stays in its row."""
        spread = [size for size in window if size != 1]
        indices = []
        for axis, size in enumerate(window):
            index = ls.broadcast_to(self.starts.get(axis, 0), self.batch).reshape([*self.batch, *[1] * len(spread)])
            index = index + positions(spread, axis - window[:axis].count(1)) if size > 1 else index
            indices.append(ls.broadcast_to(index, [*self.batch, *spread]))
        return apply("ravel_index", indices, shape)

    def keep_inside(self, blocks: Array, otherwise: Any, before: int = 0) -> Array:
        """`before` axes of the blocks precede the batch."""
        if self.inside is None:
            return blocks
        return ls.where(ls.expand_dims(self.inside, range(len(self.batch), blocks.ndim - before)), blocks, otherwise)


def _merged(x: Array, span: range) -> Array:
    return x.reshape([*x.shape[: span.start], math.prod(x.shape[span.start : span.stop]), *x.shape[span.stop :]])


def _batch_first(ndim: int, window_axes: Sequence[int]) -> list[int]:
    return [axis for axis in range(ndim) if axis not in window_axes] + list(window_axes)


def _gather(
    x: Array, indices: Operand, dimension_numbers: Any, slice_sizes: Sequence[int], mode: Any, fill_value: Any, **_: Any
) -> Array:
    numbers = dimension_numbers
    batching = dict(zip(numbers.operand_batching_dims, numbers.start_indices_batching_dims))
    windows = _Windows.of(x, indices, numbers.start_index_map, batching, slice_sizes, mode.name == "FILL_OR_DROP")
    dropped = {*numbers.collapsed_slice_dims, *batching}
    kept = [axis for axis in range(x.ndim) if axis not in dropped]
    window, before = [slice_sizes[axis] for axis in kept], 0
    if not windows.batch:
        blocks = ls.dynamic_slice(x, windows.corner(), slice_sizes)
    else:
        span = windows.span(x)
        blocks = ls.take(_merged(x, span), windows.places(x, span), span.start)
        before = sum(axis < span.start for axis in kept)
    # The batch stays where `take` puts it, which is mostly where it is wanted.
    blocks = blocks.reshape([*window[:before], *windows.batch, *window[before:]])
    if windows.inside is not None:
        blocks = windows.keep_inside(blocks, np.asarray(fill_value, x.dtype), before)
    wanted = _batch_first(blocks.ndim, numbers.offset_dims)
    batch, offsets = wanted[:len(windows.batch)], wanted[len(windows.batch):]
    return blocks.transpose(np.argsort([*offsets[:before], *batch, *offsets[before:]]).tolist())


def _scatter(
    method: str, combine: Combine, x: Array, indices: Operand, updates: Array, dimension_numbers: Any, mode: Any,
    **_: Any,
) -> Array:
    numbers = dimension_numbers
    if updates.size == 0 or x.size == 0:
        return x
    batching = dict(zip(numbers.operand_batching_dims, numbers.scatter_indices_batching_dims))
    dropped, window = {*numbers.inserted_window_dims, *batching}, iter(numbers.update_window_dims)
    sizes = [1 if axis in dropped else updates.shape[next(window)] for axis in range(x.ndim)]
    windows = _Windows.of(x, indices, numbers.scatter_dims_to_operand_dims, batching, sizes, mode.name != "CLIP")
    blocks = updates.transpose(_batch_first(updates.ndim, numbers.update_window_dims))
    if not windows.batch:
        old = ls.dynamic_slice(x, windows.corner(), sizes)
        new = windows.keep_inside(combine(old, blocks.reshape(sizes)), old)
        return ls.dynamic_update_slice(x, new, windows.corner())
    span = range(windows.span(x).stop)
    rows, places = _merged(x, span), windows.places(x, span)
    blocks = blocks.reshape([*places.shape, *rows.shape[1:]])
    if windows.inside is not None and method != "set":
        blocks = windows.keep_inside(blocks, neutral(method, x))
    elif windows.inside is not None:
        places, blocks = _without_dropped(rows, places, blocks, windows.inside)
    updated: Array = getattr(rows.at[places], method)(blocks)
    if method in ("min", "max") and kind_of(x.dtype) == "f":
        # A tie goes to the later update, so the zero that XLA prefers is applied once more.
        best = combine(rows[places], blocks)
        wins = ls.equal(1 / best, math.inf if method == "max" else -math.inf)
        updated = getattr(updated.at[places], method)(ls.where(wins, best, neutral(method, x)))
    return updated.reshape(x.shape)


def _without_dropped(rows: Array, places: Array, blocks: Array, inside: Array) -> tuple[Array, Array]:
    """A dropped block repeats the last one that is kept, or else rewrites what is there. So `rows` needs no copy."""
    own = ls.arange(inside.size)
    last_kept = ls.max(ls.where(ls.ravel(inside), own, -1))
    sources = ls.where(ls.ravel(inside), own, last_kept)
    places, blocks = (x.reshape([inside.size, *x.shape[inside.ndim :]])[sources] for x in (places, blocks))
    return places, ls.where(last_kept >= 0, blocks, rows[places])


def _scatter_sub(x: Array, indices: Operand, updates: Array, **parameters: Any) -> Array:
    return _scatter("add", ls.add, x, indices, -updates, **parameters)


_AFTER_THE_FIRST = range(1, 16)

RULES: dict[str, Rule] = {
    "dynamic_slice": Rule(_dynamic_slice, _AFTER_THE_FIRST),
    "dynamic_update_slice": Rule(_dynamic_update_slice, _AFTER_THE_FIRST),
    "gather": Rule(_gather, [1]),
    "scatter": Rule(functools.partial(_scatter, "set", lambda _, new: new), [1]),
    "scatter-add": Rule(functools.partial(_scatter, "add", ls.add), [1]),
    "scatter-sub": Rule(_scatter_sub, [1]),
    "scatter-mul": Rule(functools.partial(_scatter, "multiply", ls.multiply), [1]),
    "scatter-min": Rule(functools.partial(_scatter, "min", minimum), [1]),
    "scatter-max": Rule(functools.partial(_scatter, "max", maximum), [1]),
}
