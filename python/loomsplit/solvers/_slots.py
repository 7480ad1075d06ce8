"""Sparse matrices whose pattern only the run will tell. Shapes are static, so each row has one number of slots.

Where a row of a product has more entries than slots, the lightest are added to its first slot. That keeps its sum.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import NamedTuple

from .._base.arguments import Shape
from .._base.dtypes import FLOAT64, INT32, INT64
from .._operations.elementwise import abs, clip, maximum, minimum, not_equal, where
from .._operations.indexing import dynamic_slice, dynamic_update_slice
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import arange, broadcast_to, concatenate, full, ones, zeros
from .._program.control import fori_loop
from .._symbolic.array import Array, add_node, apply, asarray

_TURNS, _STRETCH = 16, 32  # A turn takes so many rows from each group of rows.
_LEAST_GROUPS, _LARGE_TABLE = 12, 1 << 19
_MOST_RUNS = 32  # A longer row of a transpose is estimated from so many.


class Slots(NamedTuple):
    """A matrix of small blocks. Spare slots have zeros, and name a column that is near.

    As *entries*, it is one array [rows, slots, 1 + a block]: each has its column, or -1 if it is spare, and its block.
    """

    columns: Array  # int32 [rows, slots]
    counts: Array  # Of the slots before a row's spare ones.
    blocks: Array  # [rows, a block's rows, slots, a block's columns]

    @staticmethod
    def of(entries: Array, height: int) -> Slots:
        columns = entries[:, :, 0].astype(INT32)
        blocks = entries[:, :, 1:].reshape(*columns.shape, height, -1).swapaxes(1, 2)
        return Slots(where(columns < 0, columns[:, :1], columns), (columns >= 0).sum(1, INT32), blocks)

    def entries(self) -> Array:
        is_used = arange(self.columns.shape[1], dtype=INT32) < self.counts[:, None]
        return entries_of(where(is_used, self.columns, -1), self.blocks.swapaxes(1, 2))

    def sizes(self) -> Array:
        return abs(self.blocks).max((1, 3))

    def __matmul__(self, x: Array) -> Array:
        """`x` is [columns of blocks, a block's columns, vectors], and the result is alike."""
        picked = x[:, :, None].take(self.columns, 0)
        return add_node("slot_product", [self.counts, self.blocks, picked], [1])[:, :, 0]

    def merged(self, rows: Array, firsts: Array, slots: int) -> Array:
        """The entries of a product. `rows` has the other factor's entries for each slot."""
        return add_node("merge_rows", [self.counts, self.blocks, firsts, rows], [slots])

    def times(self, entries: Array, firsts: Array, slots: int) -> Array:
        def of_rows(columns: Array, counts: Array, blocks: Array, firsts: Array) -> Array:
            return Slots(columns, counts, blocks).merged(entries.take(columns, 0), firsts, slots)

        _, height, _, width = self.blocks.shape
        return in_turns(of_rows, [*self, firsts], entries, (slots, 1 + height * (entries.shape[2] - 1) // width))


def even_rows(count: int) -> int:
    """A few more, if that lets `in_turns` divide them."""
    return count if count < _LEAST_GROUPS * _TURNS * _STRETCH else count + -count % (_TURNS * _STRETCH)


def in_turns(operation: Callable[..., Array], arrays: Sequence[Array], table: Array, shape: Shape) -> Array:
    """Works row by row, and reads rows of a table. A worker needs room for all the rows that it might name at once.

    So if the table is large, each turn takes only some stretches of rows, from everywhere. A row of the result has
    the `shape`.
    """
    rows = len(arrays[0])
    groups, rest = divmod(rows, _TURNS * _STRETCH)
    if rest or groups < _LEAST_GROUPS or table.size < _LARGE_TABLE:
        return operation(*arrays)
    stretches = [x.reshape(groups, _TURNS, _STRETCH, *x.shape[1:]) for x in arrays]

    def step(turn: Array, so_far: Array) -> Array:
        own = (dynamic_slice(x, [0, turn, *[0] * (x.ndim - 2)], (groups, 1, *x.shape[2:])) for x in stretches)
        found = operation(*(x.reshape(-1, *x.shape[3:]) for x in own)).reshape(groups, 1, _STRETCH, *shape)
        return dynamic_update_slice(so_far, found, [0, turn, *[0] * (so_far.ndim - 2)])

    # Zeros would be made, and take memory, long before the table is there.
    start = broadcast_to(table[(0,) * table.ndim], (groups, _TURNS, _STRETCH, *shape))
    return asarray(fori_loop(0, _TURNS, step, start, name="amg_turns", window=1)).reshape(rows, *shape)


def entries_of(columns: Array, blocks: Array) -> Array:
    return concatenate([columns.astype(FLOAT64)[..., None], blocks.reshape(*columns.shape, -1)], -1)


def summed(terms: Array, places: Array, count: int) -> Array:
    """Unlike `segment_sum`, it never makes a table of all places for each piece."""
    return apply("segment_sum", [terms, places.astype(INT64)], [count])


class Transpose(NamedTuple):
    """A column may have any number of entries, so each is cut into runs of one length. A run is a row of slots."""

    runs: Slots
    owners: Array  # The column of each run.

    def product(self, x: Array, count: int) -> Array:
        return summed(self.runs @ x, self.owners, count)


class Transposing:
    def __init__(self, matrix: Slots, count: int, length: int) -> None:
        is_used, columns, room = not_equal(matrix.sizes(), 0).ravel(), matrix.columns.ravel(), matrix.columns.size
        order = argsort(where(is_used, columns, count)).astype(INT32 if room < 2**31 else INT64)
        lengths = summed(is_used.astype(INT32), columns, count).astype(INT64)
        ends = cumsum(lengths)
        # Spare runs lie evenly among the others, so that each run is near the worker that has its entries.
        starts, runs = ends - lengths, even_rows(count + room // length)
        self._firsts = arange(count) + starts * room // (maximum(ends[-1], 1) * length)
        self._counts = (lengths + length - 1) // length
        owners = cumsum(zeros(runs, INT64).at[self._firsts].add(1)) - 1
        firsts = (starts - self._firsts * length).take(owners) + arange(runs) * length
        stops = ends.take(owners)
        lanes, counts = arange(length, dtype=order.dtype), clip(stops - firsts, 0, length).astype(INT32)
        firsts, lasts = (clip(x, 0, maximum(stops - 1, 0)).astype(order.dtype)[:, None] for x in (firsts, stops))
        places = order.take(firsts + minimum(lanes, lasts - firsts))
        _, height, slots, width = matrix.blocks.shape
        blocks = matrix.blocks.transpose(0, 2, 3, 1).reshape(-1, width, height).take(places, 0)
        blocks = where((lanes < counts[:, None])[:, :, None, None], blocks, 0).swapaxes(1, 2)
        self.transpose = Transpose(Slots((places // slots).astype(INT32), counts, blocks), owners.astype(INT32))

    def times(self, entries: Array, slots: int) -> tuple[Array, Array]:
        """The entries of a square product, whose diagonal comes first, and each row's sum of those that lack room."""
        (runs, owners), count = self.transpose, len(self._firsts)
        parts = runs.times(entries, full(len(owners), count, INT32), slots + 1)  # No other entry has that column.
        used = minimum(self._counts, _MOST_RUNS).astype(INT32)
        firsts = self._firsts.astype(INT32)[:, None]

        def of_rows(firsts: Array, used: Array, weight: Array) -> Array:
            own = firsts + minimum(arange(_MOST_RUNS, dtype=INT32), clip(used - 1, 0)[:, None])
            sums = Slots(own, used, broadcast_to(weight[:, None, None, None], (len(own), 1, _MOST_RUNS, 1)))
            return sums.merged(parts.take(own, 0), full(len(own), count, INT32), slots + 1)

        whole = in_turns(of_rows, [firsts, used, self._counts / maximum(used, 1)], parts, parts.shape[1:])
        same = Slots(firsts, ones(count, INT32), ones((count, 1, 1, 1)))
        return same.merged(whole[:, None, 1:], arange(count, dtype=INT32), slots), whole[:, 0, 1:]
