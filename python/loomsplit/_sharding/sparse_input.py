"""A SciPy matrix that is an argument of `ls.trace`. Its arrays are inputs, so the graph holds only the halos' indices.

Each device takes a run of consecutive rows, whose entries are a slice of the inputs that its own worker loads.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable
from functools import partial
from typing import Any, NamedTuple, TypeAlias, TypeVar

import numpy as np

import loomsplit as ls

from .._array import Array, ArrayLike, apply, asarray, convert
from .._dtypes import INT64, DType, NDArray
from .._tracing import current_device, current_trace, device
from .array import Sharded, cut
from .moves import row_range
from .split import Layout, Split

Made = TypeVar("Made")
Span: TypeAlias = tuple[int, int, int]  # the rows from start to stop, and their device


class Rows(NamedTuple):
    """Some rows of a matrix, in compressed form."""

    starts: Array
    columns: Array
    data: Array

    def row_ids(self) -> Array:
        """The row of each entry."""
        return ls.cumsum(ls.zeros(len(self.data) + 1, INT64).at[self.starts[1:-1]].add(1))[:-1]


def _scaled(data: Array, x: Array) -> Array:
    return (data if x.ndim == 1 else data[:, None]) * x


def multiply(rows: Rows, x: Array, row_ids: Callable[[], Array]) -> Array:
    if x.ndim == 1:
        return apply("spmv", [*rows, x])
    return ls.segment_sum(_scaled(rows.data, x.take(rows.columns, 0)), row_ids(), len(rows.starts) - 1)


class SparseInput:
    """What the traced function gets. It has `@`, `dot`, `T`, `diagonal()`, `shape`, `nnz` and `dtype`."""

    __array_ufunc__ = None  # NumPy then leaves `array @ matrix` to this class.
    ndim = 2

    def __init__(self, name: str, pattern: Any, whole: Rows, transposed: bool = False) -> None:
        self._name, self._pattern, self._whole, self._transposed = name, pattern, whole, transposed
        self.shape: tuple[int, int] = pattern.shape[::-1] if transposed else pattern.shape
        self.dtype, self.nnz = whole.data.dtype, len(whole.data)

    @property
    def T(self) -> SparseInput:
        return SparseInput(self._name, self._pattern, self._whole, not self._transposed)

    def __matmul__(self, x: ArrayLike) -> Array:
        return ls.matmul(self, x)  # type: ignore[arg-type]

    def __rmatmul__(self, x: ArrayLike) -> Array:
        return ls.matmul(x, self)  # type: ignore[arg-type]

    dot = __matmul__

    def __repr__(self) -> str:
        return f"<the sparse input {self._name!r} of shape {self.shape}>"

    def diagonal(self, split: Split | None = None) -> Array:
        def of(span: Span | None) -> Array:
            rows, ids = self._rows(span, self.dtype), self._row_ids(span)
            on_it = ls.equal(rows.columns, ids + (span[0] if span else 0))
            return ls.segment_sum(ls.where(on_it, rows.data, False), ids, len(rows.starts) - 1)

        if split is None:
            return self._once("diagonal", None, lambda: of(None)[:min(self.shape)]).copy()
        parts = [self._once("diagonal", span, lambda: of(span)) for span in self._row_split(split).spans()]
        return Sharded.of(parts, Layout(0, self._row_split(split)))[:min(self.shape)]

    def times(self, x: Array) -> Array:
        """`x` has the dtype of the product."""
        if not isinstance(x, Sharded) or 0 in self.shape:
            return self._part_of_product(None, x)
        fits = x.axis == 0 and x.split.order is None
        split = x.split if fits else Split.even(len(x), x.split.anchor.distinct_devices)
        vector = Sharded.of(cut(x, Layout(0, split)), Layout(0, split))
        rows = self._row_split(split)
        if self._transposed:
            return ls.add_n([self._part_of_product(span, part) for span, part in zip(rows.spans(), vector.parts)])
        return Sharded.of([self._part_of_product(span, vector) for span in rows.spans()], Layout(0, rows))

    def _row_split(self, split: Split) -> Split:
        count = self._pattern.shape[0]
        return split if split.length == count else Split.even(count, split.distinct_devices)

    def _part_of_product(self, span: Span | None, x: Array) -> Array:
        """With no span, that is the whole product."""
        rows = self._rows(span, x.dtype)
        with device(span[2] if span else current_device()):
            if self._transposed:
                return ls.segment_sum(_scaled(rows.data, x.take(self._row_ids(span), 0)), rows.columns, self.shape[0])
            if span and isinstance(x, Sharded):
                needed, columns = self._once(("halo", x.split), span, partial(self._renumbered, span, x.split))
                rows, x = rows._replace(columns=columns), x.collect(needed, span[2])
            return multiply(rows, x, lambda: self._row_ids(span))

    def _once(self, what: Hashable, span: Span | None, make: Callable[[], Made]) -> Made:
        """Traces `make` before the open loops, since the partitioner wouldn't hoist operations that can fail."""
        trace, place = current_trace(), span[2] if span else current_device()
        key = (self._name, what, span, place)
        if key not in trace.memo:
            with device(place):
                trace.builder.add_outside(lambda: trace.memo.update({key: make()}))
        made: Made = trace.memo[key]
        return made

    def _row_ids(self, span: Span | None) -> Array:
        return self._once("ids", span, lambda: self._rows(span, self.dtype).row_ids())

    def _rows(self, span: Span | None, dtype: DType) -> Rows:
        rows = self._whole if span is None else self._once("rows", span, partial(self._cut, *span))
        return self._once(dtype, span, lambda: rows._replace(data=convert(rows.data, dtype)))

    def _cut(self, start: int, stop: int, place: int) -> Rows:
        first, last = int(self._pattern.indptr[start]), int(self._pattern.indptr[stop])
        starts = row_range(self._whole.starts, 0, start, stop + 1, place)
        self._expect_pattern(ls.equal(starts[0], first) & ls.equal(starts[-1], last))
        return Rows(starts - first, *(row_range(array, 0, first, last, place) for array in self._whole[1:]))

    def _renumbered(self, span: Span, split: Split) -> tuple[NDArray, Array]:
        """The positions of the vector that the rows read, and the entries' columns counted among those."""
        start, stop, place = span
        low, high = next(((a, b) for a, b, owner in split.spans() if owner == place), (0, 1))
        named = self._pattern.indices[self._pattern.indptr[start]:self._pattern.indptr[stop]]
        before, after = np.unique(named[named < low]), np.unique(named[named >= high])
        needed = np.concatenate([before, np.arange(low, high), after])

        columns = self._rows(span, self.dtype).columns
        # The table has a -1 at each end, for columns that the traced matrix's rows don't reach.
        origin, size = int(needed[0]) - 1, int(needed[-1] - needed[0]) + 3
        places = ls.concatenate([asarray(before), ls.arange(low, high), asarray(after)]) - origin
        table = ls.full(size, -1, columns.dtype).at[places].set(ls.arange(len(needed)))
        local = table.take(ls.clip(columns - origin, 0, size - 1), 0)
        self._expect_pattern(ls.all(local >= 0))
        # The checks are what fails the run, and not a product that gets there first.
        return needed, ls.maximum(local, 0)

    def _expect_pattern(self, condition: Array) -> None:
        ls.check(condition, f"the sparse matrix {self._name!r} has another pattern than the one that was traced")
