"""Sparse matrices whose pattern only the run will tell. Shapes are static, so each row has one number of slots.

Where a row of a product has more entries than slots, the lightest are added to its first slot. That keeps its sum.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from .._base.dtypes import INT32, INT64
from .._operations.elementwise import abs, clip, maximum, minimum, not_equal, where
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import arange, broadcast_to, concatenate, full, zeros
from .._program.control import while_loop
from .._symbolic.array import Array, add_node, apply

_MOST_MERGES = 64  # The further runs of a very long row bring no columns of their own.


class Slots(NamedTuple):
    """A matrix of small blocks. A row's first slot is its diagonal, or its own aggregate. Spare slots have zeros."""

    columns: Array  # int32 [rows, slots]
    counts: Array  # Of the slots before a row's spare ones.
    blocks: Array  # [rows, a block's rows, slots, a block's columns]

    def sizes(self) -> Array:
        return abs(self.blocks).max((1, 3))

    def __matmul__(self, x: Array) -> Array:
        """`x` has a row for each column of blocks, as the result has for each row."""
        picked = x[:, :, None, None].take(self.columns, 0)
        return add_node("slot_product", [self.counts, self.blocks, picked], [1]).reshape(self.blocks.shape[:2])


def summed(terms: Array, places: Array, count: int) -> Array:
    """Unlike `segment_sum`, it never makes a table of all places for each piece."""
    return apply("segment_sum", [terms, places.astype(INT64)], [count])


def heaviest(columns: Array, weights: Array, slots: int) -> tuple[Array, Array]:
    """Each row's first column and its heaviest others, and their summed weights."""
    both = apply("heaviest_columns", [columns.reshape(len(columns), -1), weights.reshape(len(columns), -1)], [slots])
    return both[:, 0].astype(INT32), both[:, 1]


def used_slots(columns: Array) -> Array:
    return not_equal(columns, columns[:, :1]).sum(1, INT32) + 1


class Product(NamedTuple):
    """The pattern of a product, and the slot of each term."""

    columns: Array
    counts: Array
    slots: Array

    @staticmethod
    def of(columns: Array, named: Array) -> Product:
        return Product(columns, used_slots(columns), apply("find_slots", [columns, named]))

    def __call__(self, a: Slots, blocks: Array) -> Slots:
        operands = [a.counts, a.blocks, self.slots, blocks.take(a.columns, 0)]
        return Slots(self.columns, self.counts, add_node("slot_product", operands, self.columns.shape[1:]))


def terms_of(a: Slots, b: Slots) -> tuple[Array, Array]:
    """Their columns and their sizes."""
    return b.columns.take(a.columns, 0), a.sizes()[:, :, None] * b.sizes().take(a.columns, 0)


class Transpose:
    """A column may have any number of entries, so each is cut into runs of one length. A run is a row of slots."""

    def __init__(self, matrix: Slots, count: int, length: int) -> None:
        is_used, columns, room = not_equal(matrix.sizes(), 0).ravel(), matrix.columns.ravel(), matrix.columns.size
        order = argsort(where(is_used, columns, count))
        self._lengths = summed(is_used.astype(INT64), columns, count)
        ends = cumsum(self._lengths)
        # Spare runs lie evenly among the others, so that each run is near the worker that has its entries.
        starts, runs = ends - self._lengths, count + room // length
        self._firsts = arange(count) + starts * room // (maximum(ends[-1], 1) * length)
        self.owners = cumsum(zeros(runs, INT64).at[self._firsts].add(1)) - 1
        places = (starts - self._firsts * length).take(self.owners)[:, None] + arange(runs * length).reshape(runs, -1)
        stops = ends.take(self.owners)[:, None]
        entries = order.take(clip(minimum(places, stops - 1), 0))
        self._is_used, self._entries = places < stops, entries.astype(INT32 if room < 2**31 else INT64)
        self._counts = self._is_used.sum(1, INT32)
        self._rows = (entries // matrix.columns.shape[1]).astype(INT32)

    def __call__(self, matrix: Slots) -> Slots:
        _, height, _, width = matrix.blocks.shape
        blocks = matrix.blocks.transpose(0, 2, 3, 1).reshape(-1, width, height).take(self._entries, 0)
        return Slots(self._rows, self._counts, where(self._is_used[:, :, None, None], blocks, 0).transpose(0, 2, 1, 3))

    def merged(self, columns: Array, weights: Array) -> Array:
        """From each run's heaviest columns, those of each whole row. Its diagonal comes first."""
        shape, length = (len(self._firsts), columns.shape[1]), self._rows.shape[1]
        runs = (self._lengths.max() + length - 1) // length

        def goes_on(state: Any) -> Any:
            return (state[0] < runs) & (state[0] < _MOST_MERGES)

        def merge(state: Any) -> Any:
            run, so_far = state
            has_more = run * length < self._lengths
            rows = self._firsts + where(has_more, run, 0)
            more = columns.take(rows, 0), where(has_more[:, None], weights.take(rows, 0), 0)
            both = concatenate([so_far[0], more[0]], 1), concatenate([so_far[1], more[1]], 1)
            return run + 1, heaviest(*both, shape[1])

        start = broadcast_to(arange(shape[0], dtype=INT32)[:, None], shape), zeros(shape)
        found: Array = while_loop(goes_on, merge, (full((), 0), start), name="amg_columns")[1][0]
        return found
