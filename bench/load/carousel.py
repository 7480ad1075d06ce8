"""A nested loop of any size and length, whose answer can be worked out at once."""

import functools
from dataclasses import dataclass

import numpy as np

import loomsplit as ls

from ..reference import digest
from ..workloads import Array, Data, Outputs

INNER_TRIPS = 50
_COLUMNS = 1024
_MULTIPLIER = 6364136223846793005  # Odd, so no iteration forgets anything of the one before.


@dataclass(frozen=True)
class Carousel:
    """Rows of integers go round a ring, and wrap around as they are multiplied. Each outer iteration adds a sum."""

    mib: int
    outer_trips: int

    @property
    def graph(self) -> ls.Graph:
        return _traced(self._rows)

    @property
    def _rows(self) -> int:
        return (self.mib << 20) // (8 * _COLUMNS)

    def inputs(self, variant: int) -> dict[str, Data]:
        return {"seed": np.asarray(2 * variant + 1, np.int64), "limit": np.asarray(self.outer_trips, np.int64)}

    def is_right(self, variant: int, found: str) -> bool:
        """Each row stays a straight line, so its first element and one slope for all rows say everything."""
        scale, shift = np.ones(1, np.int64), np.zeros(1, np.int64)
        for _ in range(INNER_TRIPS):
            scale, shift = scale * _MULTIPLIER, shift * _MULTIPLIER + 1
        first, slope = np.arange(self._rows) * (2 * variant + 1), np.ones(1, np.int64)
        for _ in range(self.outer_trips):
            first, slope = np.roll(first, INNER_TRIPS) * scale + shift, slope * scale
            first += 2 * first.sum(keepdims=True)
        columns = np.arange(_COLUMNS)
        return found == digest({"x": first * (columns + 1).sum() + slope * (columns * (columns + 1)).sum()})


@functools.cache
def _traced(rows: int) -> ls.Graph:
    def outer(_: Array, x: Array) -> Array:
        x = ls.fori_loop(0, INNER_TRIPS, lambda _, x: ls.roll(x, 1, axis=0) * _MULTIPLIER + 1, x, name="inner")
        return x + 2 * ls.sum(x[:, 0])

    def fn(seed: Array, limit: Array) -> Outputs:
        columns = ls.arange(_COLUMNS)
        x = ls.fori_loop(0, limit, outer, ls.arange(rows)[:, None] * seed + columns, name="outer")
        return {"x": ls.sum(x * (columns + 1), axis=1)}

    return ls.trace(fn, seed=np.int64(0), limit=np.int64(0))
