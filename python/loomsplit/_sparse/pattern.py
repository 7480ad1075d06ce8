"""Where a sparse matrix has entries, and what follows from that alone.

All of that is traced once, unpinned and outside the loops, from the pattern's integers alone. So the compiler can work
it out too, and give each worker just the rows that it needs.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable
from typing import NamedTuple

import numpy as np

from .._array import Array, Made, Operand, asarray, hoisted
from .._dtypes import INT32, INT64, NDArray
from .._elementwise import not_equal
from .._reductions import argsort, cumsum
from .._shapes import arange, concatenate, full, zeros
from .._tracing import current_trace, device


class Pattern:
    """In compressed rows. The arrays are both NumPy's, or else traced. A row may be in any order, and have repeats."""

    def __init__(self, indptr: Operand, indices: Operand, shape: tuple[int, int], has_spares: bool = False) -> None:
        """Spare entries only fill up the room of a sum, and are zero."""
        self.indptr, self.indices, self.shape, self.nnz = indptr, indices, shape, len(indices)
        self.has_spares = has_spares

    @staticmethod
    def of_constants(indptr: NDArray, indices: NDArray, shape: tuple[int, int]) -> Pattern:
        dtype = INT32 if max(len(indices), shape[1]) < 2**31 else INT64
        return Pattern(indptr.astype(dtype), indices.astype(dtype), shape)

    @property
    def is_constant(self) -> bool:
        return isinstance(self.indices, np.ndarray)

    def key(self) -> Hashable:
        """Equal constants share a node."""
        return asarray(self.indptr).node, asarray(self.indices).node, self.shape

    def rows(self) -> Array:
        """The row of each entry."""
        return _once("rows", lambda: cumsum(_counts(asarray(self.indptr)[1:-1], self.nnz + 1))[:-1], self)

    def columns(self) -> Array:
        return _once("columns", lambda: asarray(self.indices).astype(INT64), self)

    def firsts(self) -> Array | None:
        """For each entry, the place of the first entry of its cell. `None` if it is known that no cell has two."""

        def of_constants() -> Array | None:
            cells = _constant_rows(self) * self.shape[1] + self.indices
            _, firsts, groups = np.unique(cells, return_index=True, return_inverse=True)
            return asarray(firsts[groups]) if len(firsts) < self.nnz else None

        def traced() -> Array | None:
            cells = self.rows() * self.shape[1] + self.columns()
            order = argsort(cells)
            return zeros(self.nnz, INT64).at[order].set(order.take(_first_equals(cells.take(order))))

        return _once("firsts", of_constants if self.is_constant else traced, self)

    def transposed(self) -> tuple[Pattern, Array]:
        """The transpose's pattern, and for each of its entries the place of that entry here."""

        def of_constants() -> tuple[Pattern, Array]:
            order, indptr = np.argsort(self.indices, kind="stable"), _starts(self.indices, self.shape[1])
            return Pattern.of_constants(indptr, _constant_rows(self)[order], self.shape[::-1]), asarray(order)

        def traced() -> tuple[Pattern, Array]:
            order, indptr = argsort(self.columns()), cumsum(_counts(self.columns() + 1, self.shape[1] + 1))
            return Pattern(indptr, self.rows().take(order), self.shape[::-1], self.has_spares), order

        return _once("transposed", of_constants if self.is_constant else traced, self)


class Union(NamedTuple):
    """A pattern that holds two others, and the places of their entries in it. `None` means that it is that one."""

    pattern: Pattern
    first: Array | None
    second: Array | None


def union(first: Pattern, second: Pattern) -> Union:
    """Adding a part of a sum to it again keeps the pattern, so that a loop can carry the sum."""
    memo, keys = current_trace().memo, (first.key(), second.key())
    if keys[0] == keys[1]:
        return Union(first, None, None)
    if ("holds", *keys) in memo:
        return Union(first, None, memo["holds", *keys])
    if ("holds", *keys[::-1]) in memo:
        return Union(second, memo["holds", *keys[::-1]], None)
    merge = _merge_constants if first.is_constant and second.is_constant else _merge
    merged = _once("union", lambda: merge(first, second), first, second)
    key = merged.pattern.key()
    memo["holds", key, keys[0]], memo["holds", key, keys[1]] = merged.first, merged.second
    return merged


def _merge_constants(first: Pattern, second: Pattern) -> Union:
    height, width = first.shape
    cells = np.concatenate([_constant_rows(part) * width + part.indices for part in (first, second)])
    distinct, places = np.unique(cells, return_inverse=True)
    rows, columns = np.divmod(distinct, max(width, 1))
    pattern = Pattern.of_constants(_starts(rows, height), columns, first.shape)
    return Union(pattern, asarray(places[:first.nnz]), asarray(places[first.nnz:]))


def _merge(first: Pattern, second: Pattern) -> Union:
    """Shapes are static, so there is room for all entries of both. Those of one cell go to the first of its places."""
    count, width = first.nnz + second.nnz, first.shape[1]
    cells = concatenate([part.rows() * width + part.columns() for part in (first, second)])
    order = argsort(cells)
    ordered = cells.take(order)
    places = zeros(count, INT64).at[order].set(_first_equals(ordered))
    dtype = INT32 if max(count, width) < 2**31 else INT64
    indptr = asarray(first.indptr).astype(dtype) + asarray(second.indptr).astype(dtype)
    pattern = Pattern(indptr, (ordered % width).astype(dtype), first.shape, has_spares=True)
    return Union(pattern, places[:first.nnz], places[first.nnz:])


def _first_equals(ordered: Array) -> Array:
    """For each element of a sorted vector, the place of the first that equals it."""
    count, groups = len(ordered), cumsum(not_equal(ordered, concatenate([ordered[:1], ordered[:-1]])))
    firsts: Array = full(count, count).at[groups].min(arange(count)).take(groups)
    return firsts


def _once(what: Hashable, make: Callable[[], Made], *patterns: Pattern) -> Made:
    memo, key = current_trace().memo, (what, *(pattern.key() for pattern in patterns))
    if key not in memo:
        with device(None):
            memo[key] = hoisted(make, *(asarray(x) for pattern in patterns for x in (pattern.indptr, pattern.indices)))
    made: Made = memo[key]
    return made


def _counts(numbers: Array, end: int) -> Array:
    return zeros(end, INT64).at[numbers].add(1)


def _constant_rows(pattern: Pattern) -> NDArray:
    return np.repeat(np.arange(pattern.shape[0]), np.diff(pattern.indptr))


def _starts(rows: NDArray, height: int) -> NDArray:
    return np.cumsum(np.bincount(rows + 1, minlength=height + 1))
