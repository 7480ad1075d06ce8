"""The pattern of a product of two sparse matrices, and the terms of each of its entries."""

import sys
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import INT64, NDArray
from .._operations.effects import check
from .._operations.elementwise import clip, minimum, where
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import arange, zeros
from .._symbolic.array import Array
from ..errors import Invalid
from .pattern import Pattern, of_sorted_cells, once, spare_cell

_NO_ROOM = "a product of sparse matrices has over {} {}; trace the graph with these matrices"


class Terms(NamedTuple):
    """For each term, the places of its two factors and of its entry. Those of an entry come in SciPy's order."""

    pattern: Pattern
    first: Array
    second: Array
    places: Array
    is_used: Array


def _example(pattern: Pattern) -> Any:
    if not pattern.has_example():
        raise Invalid("a product of matrices with computed patterns has an unknown size; write A @ (B @ x)")
    cells = pattern.example_cells()
    entries = np.ones(len(cells), bool), np.divmod(cells, max(pattern.shape[1], 1))
    return sys.modules["scipy.sparse"].coo_matrix(entries, pattern.shape)


def _terms(first: Pattern, second: Pattern) -> Terms:
    a, b, shape = _example(first), _example(second), (first.shape[0], second.shape[1])
    found = (a @ b).tocoo()
    count, room = int(np.bincount(b.row, minlength=b.shape[0])[a.col].sum()), found.nnz
    if not (first.is_constant and second.is_constant):  # Shapes are static, and a run may have other matrices.
        count, room = count + count // 8 + 1024, room + room // 8 + 1024
    if not (count and first.nnz and second.nnz):
        none = zeros(0, INT64)
        return Terms(Pattern.of_constants(np.zeros(shape[0] + 1), np.zeros(0), shape), none, none, none, none > 0)
    indptr = second.sound_arrays()[0].astype(INT64)
    stops = indptr[1:].take(first.columns())
    ends = cumsum(first.without_spares(stops - indptr.take(first.columns())))
    check(ends[-1] <= count, _NO_ROOM.format(count, "terms"))
    left = minimum(cumsum(zeros(count + 1, INT64).at[minimum(ends, count)].add(1))[:-1], first.nnz - 1)
    right = clip((stops - ends).take(left) + arange(count), 0, second.nnz - 1)
    is_used = arange(count) < ends[-1]
    cells = where(is_used, first.rows().take(left) * shape[1] + second.columns().take(right), spare_cell(shape))
    order = argsort(cells)
    pattern, places = of_sorted_cells(cells.take(order), shape, room + 1)
    check(pattern.indptr[-1] <= room, _NO_ROOM.format(room, "entries"))

    def example_cells() -> NDArray:
        return np.sort(found.row.astype(INT64) * shape[1] + found.col)

    return Terms(pattern.like(example_cells), left.take(order), right.take(order), places, is_used)


def terms_of_product(first: Pattern, second: Pattern) -> Terms:
    return once("product", lambda: _terms(first, second), first, second)
