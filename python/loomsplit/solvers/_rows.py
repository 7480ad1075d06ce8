"""A user's matrix in slots, with a row of blocks for each node."""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy as np

from .._base.dtypes import FLOAT64, INT32
from .._composed.matrices import eye
from .._operations.effects import check
from .._operations.elementwise import clip, equal, minimum, where
from .._operations.shapes import arange, broadcast_to, full
from .._sparse.matrix import SparseMatrix
from .._sparse.pattern import Pattern, once
from .._symbolic.array import Array
from ._slots import Slots, entries_of

MOST_SLOTS = 255
_SAMPLE = 100  # Of the example's nodes.
_LEAST_LIKENESS = 0.9


class _Rows(NamedTuple):
    """A pattern's entries in slots. A row that is too long is empty."""

    columns: Array
    counts: Array
    places: Array

    @staticmethod
    def of(pattern: Pattern) -> _Rows:
        size = pattern.shape[0]
        most = -(-2 * pattern.nnz // size)
        if pattern.has_example():
            tally = np.bincount(np.diff(pattern.example_arrays()[0]))
            most = max(int(np.searchsorted(tally.cumsum(), size - size // 200)), min(len(tally) - 1, 2 * most), 1)
        indptr, indices = pattern.sound_arrays()
        first, end = indptr[:-1], indptr[1:]
        fits = end - first <= most
        check((~fits).sum() <= size // 100, f"amg has room for rows of {most} entries, but over 1% of this matrix's "
              "are longer; trace the graph with this matrix, as one of SciPy's")
        lanes, counts = arange(most, dtype=indptr.dtype), where(fits, end - first, 0)
        places = clip(first[:, None] + minimum(lanes, counts[:, None] - 1), 0, pattern.nnz - 1)
        columns = where(lanes < counts[:, None], indices.take(places).astype(INT32), arange(size, dtype=INT32)[:, None])
        return _Rows(columns, counts.astype(INT32), places)


def _neighbours(pattern: Pattern, side: int) -> tuple[float, float]:
    """If so many rows in turn were a node: the share of its neighbours that a row names, and those for each entry."""
    (indptr, indices), nodes = pattern.example_arrays(), pattern.shape[0] // side
    named = of_nodes = entries = 0
    for node in np.unique(np.arange(_SAMPLE) * 2654435761 % nodes):
        rows = [indices[indptr[row]:indptr[row + 1]] // side for row in range(node * side, (node + 1) * side)]
        sets = [set(row.tolist()) for row in rows]
        if min(map(len, sets)) > 1:  # Otherwise an unknown is held.
            named, entries = named + sum(map(len, sets)), entries + sum(map(len, rows))
            of_nodes += side * len(set[int]().union(*sets))
    return named / max(of_nodes, 1), of_nodes / max(entries, 1)


def rows_of_a_node(pattern: Pattern, modes: int) -> int:
    """Rows that follow each other and have the same neighbours are one node's. Without an example, the modes tell."""
    sides = [side for side in range(min(modes, 6), 1, -1) if not pattern.shape[0] % side]
    if not pattern.has_example():
        return next((side for side in sides if side * (side + 1) // 2 == modes), 1)
    return next((side for side in sides if _neighbours(pattern, side)[0] >= _LEAST_LIKENESS), 1)


def in_slots(matrix: SparseMatrix, side: int, factors: Array) -> Slots:
    """Each row is multiplied by its factor."""
    pattern = matrix.pattern
    columns, counts, places = once("slots", lambda: _Rows.of(pattern), pattern)
    nodes, most = len(columns) // side, columns.shape[1]
    is_used = arange(most, dtype=INT32) < counts[:, None]
    values = where(is_used, factors[:, None] * matrix.stored.take(places).astype(FLOAT64), 0)
    if side == 1:
        return Slots(columns, counts, values[:, None, :, None])
    share = _neighbours(pattern, side)[1] if pattern.has_example() else 0
    slots = min(math.ceil(most * (share or 1.5 / side) * (1 if share * side == 1 else 1.1)), MOST_SLOTS)
    named = columns // side
    blocks = where(equal((columns - named * side)[:, :, None], arange(side, dtype=INT32)), values[:, :, None], 0)
    rows = entries_of(where(is_used, named, -1), blocks).reshape(nodes, side, most, -1)
    stacking = Slots(columns, full(nodes, side, INT32), broadcast_to(eye(side)[:, :, None], (nodes, side, side, 1)))
    return Slots.of(stacking.merged(rows, arange(nodes, dtype=INT32), slots), side)
