"""Where a sparse matrix has entries, and what follows from that alone.

All of that is traced once, unpinned and outside the loops, from the pattern's integers alone. So the compiler can work
it out too, and give each worker just the rows that it needs.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Hashable
from typing import NamedTuple

import numpy as np

from .._base.dtypes import INT32, INT64, NDArray
from .._base.tracing import current_trace, device
from .._operations.effects import check
from .._operations.elementwise import equal, minimum, not_equal, where
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import arange, concatenate, full, zeros
from .._symbolic.array import Array, Made, Operand, asarray, hoisted
from ..errors import Invalid


class Pattern:
    """In compressed rows. The arrays are both NumPy's, or else traced. A row may be in any order, and have repeats."""

    def __init__(self, indptr: Operand, indices: Operand, shape: tuple[int, int], has_spares: bool = False) -> None:
        """Spares fill the room after `indptr[-1]`, where products don't look. They may hold any value."""
        self.indptr, self.indices, self.shape, self.nnz = indptr, indices, shape, len(indices)
        self.has_spares, self._is_trusted = has_spares, True
        self.is_merged = False  # It is known that each row's columns rise.
        self.made_of: tuple[Pattern, ...] = ()  # If it is computed: what it is the transpose or the union of.

    @staticmethod
    def of_user(indptr: Array, indices: Array, shape: tuple[int, int]) -> Pattern:
        pattern = Pattern(indptr, indices, shape)
        pattern._is_trusted = False
        return pattern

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

    def like(self, cells: Callable[[], NDArray]) -> Pattern:
        """Notes the places in the dense matrix that it has for the examples that are being traced."""
        current_trace().memo["example", self.key()] = functools.cache(cells)
        return self

    def has_example(self) -> bool:
        return self.is_constant or ("example", self.key()) in current_trace().memo

    def example_cells(self) -> NDArray:
        if self.is_constant:
            return np.asarray(_constant_rows(self) * self.shape[1] + self.indices)
        if (cells := current_trace().memo.get(("example", self.key()))) is None:
            raise Invalid("a sum of matrices with computed patterns has an unknown number of entries; use toarray()")
        return np.asarray(cells())

    def example_arrays(self) -> tuple[NDArray, NDArray]:
        """`indptr` and `indices`. An argument's are at hand, without its cells."""
        arrays = (self.indptr, self.indices) if self.is_constant else current_trace().memo.get(("arrays", self.key()))
        if arrays is None:
            rows, columns = np.divmod(self.example_cells(), self.shape[1])
            columns = columns[np.argsort(rows, kind="stable")]  # A transpose's come by columns.
            arrays = np.cumsum(np.bincount(rows + 1, minlength=self.shape[0] + 1)), columns
        return np.asarray(arrays[0]), np.asarray(arrays[1])

    def count(self) -> int:
        """Without the spares. Shapes are static, so a run fails unless it has as many as the examples gave."""

        def checked() -> int:
            count = len(self.example_cells())
            message = f"the graph takes the {count} entries of a sum or a DIA matrix, but this one has another number"
            check(equal(asarray(self.indptr)[-1], count), message)
            return count

        return once("count", checked, self) if self.has_spares else self.nnz

    def sound_arrays(self) -> tuple[Array, Array]:
        """`indptr` and `indices`, for work that is moved out of loops and branches, and so must not fail.

        A malformed pattern gives zeros, and fails a run that gets to where they are used.
        """

        def traced() -> tuple[Array, Array]:
            indptr, indices = asarray(self.indptr), asarray(self.indices)
            is_sound = (indptr[:-1] <= indptr[1:]).all() & (indptr[0] >= 0) & (indptr[-1] <= self.nnz)
            check(is_sound, "indptr must rise, and stay within the length of data")
            is_inside = (indices >= 0) & (indices.astype(INT64) < self.shape[1])
            is_unused = arange(self.nnz) >= indptr[-1]
            check(is_inside | is_unused, f"a column's index is out of range for {self.shape[1]} columns")
            return where(is_sound, indptr, 0), where(is_inside, indices, 0)

        return (asarray(self.indptr), asarray(self.indices)) if self._is_trusted else once("sound", traced, self)

    def rows(self) -> Array:
        """The row of each entry."""

        def traced() -> Array:
            indptr = self.sound_arrays()[0]
            if not self._is_trusted:
                check(equal(indptr[0], 0) & equal(indptr[-1], self.nnz), "indptr must go from 0 to the length of data")
            return cumsum(_counts(indptr[1:-1], self.nnz + 1))[:-1]

        return once("rows", traced, self)

    def without_spares(self, values: Array, fill: Operand = False) -> Array:
        """`values` has an element for each entry."""
        if not self.has_spares:
            return values
        return where(once("in use", lambda: arange(self.nnz) < asarray(self.indptr)[-1], self), values, fill)

    def cells(self) -> Array:
        """Each entry's place in the dense matrix."""
        return self.without_spares(self.rows() * self.shape[1] + self.columns(), spare_cell(self.shape))

    def columns(self) -> Array:
        return once("columns", lambda: self.sound_arrays()[1].astype(INT64), self)

    def is_below(self) -> Array:
        """For each entry, whether it lies below the diagonal."""
        return once("below", lambda: self.columns() < self.rows(), self)

    def is_canonical(self) -> Array:
        """Whether each row's columns rise, which leaves SciPy nothing to sort or merge."""

        def traced() -> Array:
            return rises(self.without_spares(self.cells(), spare_cell(self.shape) + arange(self.nnz)))

        return asarray(True) if self.is_merged else once("canonical", traced, self)

    def has_no_repeats(self) -> Array:
        """If the example is canonical, that is all that it asks, which takes no sort."""
        if not self.has_example() or (np.diff(self.example_cells()) > 0).all():
            return self.is_canonical()
        firsts = self.firsts()
        return once("distinct", lambda: asarray(True) if firsts is None else rises(firsts), self)

    def firsts(self) -> Array | None:
        """For each entry, the place of the first entry of its cell. `None` if it is known that no cell has two."""

        def of_constants() -> Array | None:
            _, firsts, groups = np.unique(self.example_cells(), return_index=True, return_inverse=True)
            return asarray(firsts[groups]) if len(firsts) < self.nnz else None

        def traced() -> Array | None:
            cells = self.cells()
            order = argsort(cells)
            return zeros(self.nnz, INT64).at[order].set(order.take(_first_equals(cells.take(order))))

        return None if self.is_merged else once("firsts", of_constants if self.is_constant else traced, self)

    def transposed(self) -> tuple[Pattern, Array]:
        """The transpose's pattern, and for each of its entries the place of that entry here."""

        def of_constants() -> tuple[Pattern, Array]:
            order, indptr = np.argsort(self.indices, kind="stable"), _starts(self.indices, self.shape[1])
            return Pattern.of_constants(indptr, _constant_rows(self)[order], self.shape[::-1]), asarray(order)

        def traced() -> tuple[Pattern, Array]:
            columns = self.without_spares(self.columns(), self.shape[1])
            order, indptr = argsort(columns), _traced_starts(columns, self.shape[1])
            pattern = Pattern(indptr, self.rows().take(order), self.shape[::-1], self.has_spares)
            pattern.is_merged, pattern.made_of = self.is_merged, (self,)
            return pattern.like(mirrored) if self.has_example() else pattern, order

        def mirrored() -> NDArray:
            rows, columns = np.divmod(self.example_cells(), max(self.shape[1], 1))
            return np.asarray(columns * self.shape[0] + rows)

        return once("transposed", of_constants if self.is_constant else traced, self)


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
    merged = once("union", lambda: merge(first, second), first, second)
    key = merged.pattern.key()
    memo["holds", key, keys[0]], memo["holds", key, keys[1]] = merged.first, merged.second
    return merged


def _merge_constants(first: Pattern, second: Pattern) -> Union:
    height, width = first.shape
    cells = np.concatenate([first.example_cells(), second.example_cells()])
    distinct, places = np.unique(cells, return_inverse=True)
    rows, columns = np.divmod(distinct, max(width, 1))
    pattern = Pattern.of_constants(_starts(rows, height), columns, first.shape)
    pattern.is_merged = True
    return Union(pattern, asarray(places[:first.nnz]), asarray(places[first.nnz:]))


def _merge(first: Pattern, second: Pattern) -> Union:
    """Shapes are static, so there is room for all entries of both."""
    cells = concatenate([first.cells(), second.cells()])
    order = argsort(cells)
    pattern, groups = of_sorted_cells(cells.take(order), first.shape, len(cells))
    places, pattern.made_of = zeros(len(cells), INT64).at[order].set(groups), (first, second)
    if first.has_example() and second.has_example():
        pattern.like(lambda: np.union1d(first.example_cells(), second.example_cells()))
    return Union(pattern, places[:first.nnz], places[first.nnz:])


def of_sorted_cells(cells: Array, shape: tuple[int, int], room: int) -> tuple[Pattern, Array]:
    """The pattern of the first `room` distinct ones, and the entry of each cell."""
    (height, width), groups = shape, _groups(cells)
    groups = groups if room >= len(cells) else minimum(groups, room - 1)
    rows, columns = divmod(full(room, spare_cell(shape)).at[groups].min(cells), max(width, 1))
    dtype = INT32 if max(room, width) < 2**31 else INT64
    pattern = Pattern(_traced_starts(rows, height).astype(dtype), columns.astype(dtype), shape, has_spares=True)
    pattern.is_merged = True
    return pattern, groups


def rises(numbers: Array) -> Array:
    return (numbers[:-1] < numbers[1:]).all()


def spare_cell(shape: tuple[int, int]) -> int:
    """The last of one more row, so that spares sort last and name a column that the last rows are likely to read."""
    return (shape[0] + 1) * shape[1] - 1


def _groups(ordered: Array) -> Array:
    """For each element of a sorted vector, how many distinct ones are less."""
    return cumsum(not_equal(ordered, concatenate([ordered[:1], ordered[:-1]])))


def _first_equals(ordered: Array) -> Array:
    """For each element of a sorted vector, the place of the first that equals it."""
    count, groups = len(ordered), _groups(ordered)
    firsts: Array = full(count, count).at[groups].min(arange(count)).take(groups)
    return firsts


def once(what: Hashable, make: Callable[[], Made], *patterns: Pattern) -> Made:
    """Traces `make` before the loops, and only the first time."""
    arrays = [asarray(x) for pattern in patterns for x in (pattern.indptr, pattern.indices)]
    with device(None):
        return hoisted(make, *arrays, key=(what, *(pattern.key() for pattern in patterns)))


def _counts(numbers: Array, end: int) -> Array:
    return zeros(end, INT64).at[numbers].add(1)


def _traced_starts(rows: Array, height: int) -> Array:
    """Spares are in row `height`."""
    return cumsum(_counts(rows + 1, height + 2))[:-1]


def _constant_rows(pattern: Pattern) -> NDArray:
    return np.repeat(np.arange(pattern.shape[0]), np.diff(pattern.indptr))


def _starts(rows: NDArray, height: int) -> NDArray:
    return np.cumsum(np.bincount(rows + 1, minlength=height + 1))
