"""Slices, padding and concatenation along the split axis.

These trace nothing until their rows are asked for. Then each row comes straight from its owner, in one hop, however
many views lie between.
"""

import itertools
from collections.abc import Sequence

from .._array import Array
from .array import Sharded, cut, plain
from .moves import join, move, remembered, resized, row_range, sliced
from .split import Layout, Split

_DEEPEST_VIEW = 8


class _View(Sharded):
    def __init__(self, source: Sharded, shape: Sequence[int], sizes: Sequence[tuple[int, int]]) -> None:
        held = Split.of_sizes(sizes, source.split.anchor)
        super().__init__(source.dtype, tuple(shape), Layout(source.axis, held.centred()))
        self.trace, self.held, self.depth = source.trace, held, source.depth + 1

    @property
    def parts(self) -> Sequence[Array]:
        return remembered(self.key, self._make_parts)

    def _make_parts(self) -> list[Array]:
        return [join(self.pieces(start, stop, place), self.axis, place) for start, stop, place in self.split.spans()]


def _shallow(x: Sharded) -> Sharded:
    return x if x.depth < _DEEPEST_VIEW else Sharded.of(x.parts, x.layout)


class Padded(_View):
    def __init__(self, source: Sharded, fill: Array, widths: Sequence[tuple[int, ...]]) -> None:
        source = _shallow(source)
        self.source, self.fill, self.widths = source, fill, widths
        (before, after), devices = widths[source.axis], source.held.devices
        shape = [size + sum(pair) for size, pair in zip(source.shape, widths)]
        super().__init__(source, shape, [(before, devices[0]), *source.held.sizes(), (after, devices[-1])])

    def pieces(self, start: int, stop: int, place: int) -> list[Array]:
        axis, before = self.axis, self.widths[self.axis][0]
        first, last = max(start, before), min(stop, before + self.source.shape[axis])
        if first >= last:
            return self._filler(stop - start, place)
        inner = self.source.pieces(first - before, last - before, place)
        if inner[0].shape == resized(self.shape, axis, inner[0].shape[axis]):
            return [*self._filler(first - start, place), *inner, *self._filler(stop - last, place)]
        widths = [*self.widths[:axis], (first - start, stop - last), *self.widths[axis + 1:]]
        return [move(place, "pad", [join(inner, axis, place), self.fill], list(itertools.chain(*widths)))]

    def _filler(self, rows: int, place: int) -> list[Array]:
        return [move(place, "broadcast", [self.fill], resized(self.shape, self.axis, rows))] if rows else []

    def narrowed(self, spans: Sequence[tuple[int, ...]]) -> tuple[Sharded, list[tuple[int, ...]]]:
        """An equal slice of an array without the padding that these spans just take off again."""
        widths, spans = list(self.widths), list(spans)
        for axis, size in enumerate(self.source.shape):
            if axis != self.axis and spans[axis] == (widths[axis][0], 1, size):
                widths[axis], spans[axis] = (0, 0), (0, 1, size)
        return Padded(self.source, self.fill, widths), spans


class Sliced(_View):
    """Its step along the split axis is 1."""

    def __init__(self, source: Sharded, spans: Sequence[tuple[int, ...]]) -> None:
        source, spans = source.narrowed(spans) if isinstance(source, Padded) else (_shallow(source), spans)
        self.source, self.spans = source, spans
        self.offset, _, count = spans[source.axis]
        overlaps = source.held.overlaps(self.offset, self.offset + count)
        super().__init__(source, [span[2] for span in spans], [(b - a, source.held.devices[i]) for i, a, b in overlaps])

    def _within(self, piece: Array, start: int, count: int, place: int) -> Array:
        return sliced(piece, [*self.spans[:self.axis], (start, 1, count), *self.spans[self.axis + 1:]], place)

    def pieces(self, start: int, stop: int, place: int) -> list[Array]:
        pieces = self.source.pieces(start + self.offset, stop + self.offset, place)
        return [self._within(piece, 0, piece.shape[self.axis], place) for piece in pieces]

    def _make_parts(self) -> list[Array]:
        margin = self.source.shape[self.axis] - self.shape[self.axis]
        if margin > self.split.widest_halo or all(self.held.holds(*span) for span in self.split.spans()):
            return super()._make_parts()
        # A stencil takes several slices of one length. They share one copy of the part, with its halos.
        parts = []
        for start, stop, place in self.split.spans():
            with_halos = join(self.source.pieces(start, stop + margin, place), self.axis, place)
            parts.append(self._within(with_halos, self.offset, stop - start, place))
        return parts


class Joined(_View):
    def __init__(self, lead: Sharded, arrays: Sequence[Array]) -> None:
        axis = lead.axis
        self.arrays = [
            _shallow(x) if isinstance(x, Sharded) and x.axis == axis else plain(x) for x in arrays if x.shape[axis]
        ]
        self.starts = [0, *itertools.accumulate(x.shape[axis] for x in self.arrays)]
        sharded = [x for x in self.arrays if isinstance(x, Sharded)]
        sizes = [(0, sharded[0].held.devices[0])]
        for x in self.arrays:
            sizes += x.held.sizes() if isinstance(x, Sharded) else [(x.shape[axis], sizes[-1][1])]
        super().__init__(lead, resized(lead.shape, axis, self.starts[-1]), sizes)
        self.depth = 1 + max(x.depth for x in sharded)

    def pieces(self, start: int, stop: int, place: int) -> list[Array]:
        pieces = []
        for x, first in zip(self.arrays, self.starts):
            a, b = max(start - first, 0), min(stop - first, x.shape[self.axis])
            if a < b:
                pieces += x.pieces(a, b, place) if isinstance(x, Sharded) else [row_range(x, self.axis, a, b, place)]
        return pieces


def strided(x: Sharded, spans: Sequence[tuple[int, ...]]) -> Sharded:
    """A slice with any step along the split axis. Its rows stay where they are."""
    axis, split = x.axis, x.split if x.split.order is None else x.split.anchor
    first, step, count = spans[axis]
    rows = range(first, first + step * count, step)
    parts, sizes, devices = [], [], []
    for part, (start, stop, place) in list(zip(cut(x, Layout(axis, split)), split.spans()))[::1 if step > 0 else -1]:
        enter, leave = (start, stop) if step > 0 else (stop - 1, start - 1)
        if own := rows[len(range(first, enter, step)):len(range(first, leave, step))]:
            span = (own[0] - start, step if len(own) > 1 else 1, len(own))
            parts.append(sliced(part, [*spans[:axis], span, *spans[axis + 1:]], place))
            sizes.append(len(own))
            devices.append(place)
    return Sharded.of(parts, Layout(axis, Split((0, *itertools.accumulate(sizes)), tuple(devices))))
