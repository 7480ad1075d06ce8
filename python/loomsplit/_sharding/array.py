"""The sharded array, and how its rows get from one layout to another."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from .._arguments import Shape
from .._array import Array, asarray, type_name
from .._dtypes import DType, NDArray
from .._tracing import current_device, current_trace, device
from .moves import constant_of, join, move, remembered, resized, row_range, select
from .split import Layout, Split

# Renumbering takes a message for each pair of parts that share rows. Past this many a part, it goes through one device.
_MOST_PARTNERS = 16


class Sharded(Array):
    """An array in parts. Whatever asks for its `node` gets the parts gathered into one array."""

    layout: Layout
    depth = 0  # how many views lie between this array and stored parts

    def __init__(self, dtype: DType, shape: Shape, layout: Layout, parts: Sequence[Array] = ()) -> None:
        self.trace, self.dtype, self._shape, self.weak, self.layout = current_trace(), dtype, shape, False, layout
        self.axis, self.split = layout
        self.held = self.split  # where the rows lie before any is moved
        self.key = object()
        self._parts = parts
        self.own_memory()

    def copy(self) -> Sharded:
        self.expect_trace(current_trace())
        other = object.__new__(type(self))
        vars(other).update(vars(self))
        other.trace, other.dtype, other._shape, other.weak = self.trace, self.dtype, self.shape, False
        other.own_memory()
        return other

    @staticmethod
    def of(parts: Sequence[Array], layout: Layout) -> Sharded:
        return Sharded(parts[0].dtype, resized(parts[0].shape, layout.axis, layout.split.length), layout, parts)

    @staticmethod
    def of_nodes(nodes: Iterator[int], dtype: DType, shape: Shape, layout: Layout) -> Sharded:
        trace, (axis, split) = current_trace(), layout
        parts = [Array(trace, next(nodes), dtype, resized(shape, axis, rows)) for rows, _ in split.sizes()]
        return Sharded(dtype, shape, layout, parts)

    @property
    def parts(self) -> Sequence[Array]:
        return self._parts

    @property
    def home(self) -> int:
        """Where results that aren't split are made: on the enclosing `ls.device`, or else with the first part."""
        pinned = current_device()
        return self.split.devices[0] if pinned is None else pinned

    @property
    def node(self) -> int:  # type: ignore[override]
        return plain(self).node

    def pieces(self, start: int, stop: int, place: int) -> list[Array]:
        """Arrays that, end to end, are these rows in the user's order. `place` is where they are wanted."""
        if self.split.order is not None:
            return [self.pick(np.arange(start, stop), place)]
        parts, devices = self.parts, self.split.devices
        return [row_range(parts[i], self.axis, a, b, devices[i]) for i, a, b in self.split.overlaps(start, stop)]

    def collect(self, positions: NDArray, place: int) -> Array:
        """The rows at these ascending positions. Each owner sends only its share of them."""
        bounds, parts = self.split.bounds, self.parts
        cuts = np.searchsorted(positions, bounds)
        shares = [
            select(parts[i], self.axis, positions[cuts[i]:cuts[i + 1]] - bounds[i], self.split.devices[i])
            for i in np.flatnonzero(np.diff(cuts))
        ]
        return join(shares, self.axis, place)

    def pick(self, rows: NDArray, place: int) -> Array:
        """Any rows, by the user's numbers. One that is named twice crosses once."""
        positions, repeats = np.unique(self.split.positions(rows), return_inverse=True)
        return select(self.collect(positions, place), self.axis, repeats, place)

    def assemble(self, parts: Sequence[Array], place: int) -> Array:
        """One array, in the user's order, from arrays that are split as this one is."""
        whole, order = join(parts, self.axis, place), self.split.order
        return whole if order is None else select(whole, self.axis, order.positions, place)

    def __repr__(self) -> str:
        return f"Array({type_name(self.dtype, self.shape)}, in {len(self.split.devices)} shards on axis {self.axis})"


def plain(x: Array) -> Array:
    return x.assemble(x.parts, x.home) if isinstance(x, Sharded) else x


def map_parts(function: Callable[..., Array], layout: Layout, *columns: Sequence[Array]) -> Sharded:
    """Calls `function` on each part's device, with an array from each column."""
    results = []
    for place, *operands in zip(layout.split.devices, *columns):
        with device(place):
            results.append(function(*operands))
    return Sharded.of(results, layout)


def cut(x: Array, layout: Layout) -> Sequence[Array]:
    """The parts of `x` in this layout."""
    if not isinstance(x, Sharded):
        return remembered((x.node, layout), lambda: _cut_plain(x, *layout))
    source = x
    return x.parts if x.layout == layout else remembered((x.key, layout), lambda: _cut_again(source, *layout))


def cut_data(data: NDArray, axis: int, split: Split) -> list[Array]:
    return [asarray(data.take(split.rows(start, stop), axis)) for start, stop, _ in split.spans()]


def _cut_plain(x: Array, axis: int, split: Split) -> list[Array]:
    if (fill := x.trace.fills.get(x.node)) is not None:
        return [move(place, "broadcast", [fill], resized(x.shape, axis, rows)) for rows, place in split.sizes()]
    if split.order is None:
        return [row_range(x, axis, *span) for span in split.spans()]
    if (data := constant_of(x)) is not None:
        return cut_data(data, axis, split)
    return [select(x, axis, split.rows(start, stop), split.devices[0]) for start, stop, _ in split.spans()]


def _cut_again(x: Sharded, axis: int, split: Split) -> list[Array]:
    if axis == x.axis and split.order is None and x.split.order is None:
        return [join(x.pieces(start, stop, place), axis, place) for start, stop, place in split.spans()]
    if axis != x.axis:
        owners = list(zip(x.parts, x.split.devices))
        return [
            x.assemble([select(part, axis, split.rows(start, stop), owner) for part, owner in owners], place)
            for start, stop, place in split.spans()
        ]
    parts = len(split.devices)
    if len(np.unique(x.split.owners() * parts + split.owners())) > _MOST_PARTNERS * parts:
        return _cut_plain(plain(x), axis, split)
    return [x.pick(split.rows(start, stop), place) for start, stop, place in split.spans()]
