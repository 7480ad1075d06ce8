"""Which device holds which rows. A row is one index along the axis that is split."""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from .._dtypes import NDArray

_WIDEST_HALO = 32


class Order:
    """A renumbering of rows, which ascends within each part. Orders are equal only if they are one object."""

    def __init__(self, rows: NDArray) -> None:
        self.rows = rows  # the user's number for each position
        self.positions = np.empty_like(rows)
        self.positions[rows] = np.arange(len(rows))


@dataclass(frozen=True)
class Split:
    """Part `i` holds the positions from `bounds[i]` to `bounds[i + 1]`, on `devices[i]`. No part is empty."""

    bounds: tuple[int, ...]
    devices: tuple[int, ...]
    order: Order | None = None
    origin: Split | None = field(default=None, compare=False)  # what it was sliced, padded or renumbered from

    @staticmethod
    def of_sizes(sizes: Iterable[tuple[int, int]], origin: Split | None = None, order: Order | None = None) -> Split:
        """From (rows, device) pairs. Neighbours on one device become one part."""
        runs = itertools.groupby(((rows, device) for rows, device in sizes if rows > 0), lambda pair: pair[1])
        counts, devices = zip(*((sum(rows for rows, _ in run), device) for device, run in runs))
        return Split((0, *itertools.accumulate(counts)), devices, order, origin)

    @staticmethod
    def even(length: int, devices: Sequence[int]) -> Split:
        count = min(length, len(devices))
        return Split(tuple(i * length // count for i in range(count + 1)), tuple(devices[:count]))

    @property
    def length(self) -> int:
        return self.bounds[-1]

    @property
    def anchor(self) -> Split:
        return self.origin or self

    @property
    def distinct_devices(self) -> tuple[int, ...]:
        return tuple(dict.fromkeys(self.devices))

    @property
    def widest_halo(self) -> int:
        """A change of length up to this is taken for the edge of a stencil."""
        return min(max(2, self.anchor.length // len(self.anchor.devices) // 2), _WIDEST_HALO)

    def spans(self) -> Iterator[tuple[int, int, int]]:
        """(start, stop, device) for each part."""
        return zip(self.bounds, self.bounds[1:], self.devices)

    def overlaps(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """(part, start, stop) for each part that holds some of these positions, counted within the part."""
        for i in range(bisect.bisect_right(self.bounds, start) - 1, bisect.bisect_left(self.bounds, stop)):
            yield i, max(start - self.bounds[i], 0), min(stop, self.bounds[i + 1]) - self.bounds[i]

    def holds(self, start: int, stop: int, device: int) -> bool:
        return all(self.devices[i] == device for i, _, _ in self.overlaps(start, stop))

    def rows(self, start: int, stop: int) -> NDArray:
        return np.arange(start, stop) if self.order is None else self.order.rows[start:stop]

    def positions(self, rows: NDArray) -> NDArray:
        return rows if self.order is None else self.order.positions[rows]

    def owners(self) -> NDArray:
        """The part that holds each row."""
        return np.repeat(np.arange(len(self.devices)), np.diff(self.bounds))[self.positions(np.arange(self.length))]

    def sizes(self) -> list[tuple[int, int]]:
        return [(stop - start, device) for start, stop, device in self.spans()]

    def centred(self) -> Split:
        """The anchor, lengthened or shortened at both ends, if it is about as long as this split; otherwise this split.

        So all shifted slices of one length are split alike, and a stencil's result falls back into place.
        """
        anchor = self.anchor
        if abs(self.length - anchor.length) > self.widest_halo:
            return self
        shift = (self.length - anchor.length) // 2
        bounds = [0, *(min(max(bound + shift, 0), self.length) for bound in anchor.bounds[1:-1]), self.length]
        return Split.of_sizes(zip((b - a for a, b in itertools.pairwise(bounds)), anchor.devices), anchor)


class Layout(NamedTuple):
    axis: int
    split: Split

    @property
    def rank(self) -> tuple[bool, int]:
        """Where layouts meet, the higher rank wins. A matrix's order is the dearest to leave."""
        return self.split.order is not None, len(set(self.split.devices))


def finer(first: Layout | None, second: Layout | None) -> Layout | None:
    """The layout for a value that is now one and now the other. `None` stands for a plain array."""
    return second if first is None or (second is not None and second.rank > first.rank) else first
