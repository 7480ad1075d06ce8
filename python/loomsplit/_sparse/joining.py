"""Patterns that are put together: from blocks, or from each entry's row and column."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from .._base.dtypes import INT32, INT64, NDArray
from .._base.tracing import device
from .._operations.effects import check
from .._operations.elementwise import where
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import concatenate, zeros
from .._symbolic.array import Array, asarray, hoisted
from .pattern import Pattern, of_sorted_cells, once, spare_cell


class Block(NamedTuple):
    pattern: Pattern
    top: int
    left: int


def _of_examples(blocks: Sequence[Block], shape: tuple[int, int]) -> tuple[Pattern, NDArray]:
    cells = [np.divmod(block.pattern.example_cells(), max(block.pattern.shape[1], 1)) for block in blocks]
    rows = np.concatenate([own + block.top for (own, _), block in zip(cells, blocks)])
    columns = np.concatenate([own + block.left for (_, own), block in zip(cells, blocks)])
    order, indptr = np.argsort(rows, kind="stable"), np.cumsum(np.bincount(rows + 1, minlength=shape[0] + 1))
    return Pattern.of_constants(indptr, columns[order], shape), order


def joined(blocks: Sequence[Block], shape: tuple[int, int]) -> tuple[Pattern, Array]:
    """And each entry's place among all of the blocks'. Those of a row come from left to right."""

    def make() -> tuple[Pattern, Array]:
        if all(block.pattern.is_constant for block in blocks):
            pattern, places = _of_examples(blocks, shape)
            return pattern, asarray(places)
        rows = concatenate([own.without_spares(own.rows() + top, shape[0]) for own, top, _ in blocks])
        columns = concatenate([own.without_spares(own.columns() + left, shape[1] - 1) for own, _, left in blocks])
        order, indptr = argsort(rows), cumsum(zeros(shape[0] + 2, INT64).at[rows + 1].add(1))[:-1]
        dtype = INT32 if max(len(rows), shape[1]) < 2**31 else INT64
        has_spares = any(block.pattern.has_spares for block in blocks)
        pattern = Pattern(indptr.astype(dtype), columns.take(order).astype(dtype), shape, has_spares)
        if all(block.pattern.has_example() for block in blocks):
            pattern.like(lambda: _of_examples(blocks, shape)[0].example_cells())
        return pattern, order

    layout = tuple((block.top, block.left) for block in blocks)
    return once(("joined", layout, shape), make, *(block.pattern for block in blocks))


def _of_triplets(rows: Array, columns: Array, shape: tuple[int, int]) -> tuple[Pattern, Array]:
    rows, columns = rows.astype(INT64), columns.astype(INT64)
    is_inside = (rows >= 0) & (rows < shape[0]) & (columns >= 0) & (columns < shape[1])
    check(is_inside, f"an entry's row or column is out of range for a matrix of shape {shape}")
    cells = where(is_inside, rows * shape[1] + columns, spare_cell(shape))
    order = argsort(cells)
    pattern, groups = of_sorted_cells(cells.take(order), shape, len(cells))
    return pattern, zeros(len(cells), INT64).at[order].set(groups)


def of_triplets(rows: Array, columns: Array, shape: tuple[int, int]) -> tuple[Pattern, Array]:
    """And the entry that each triplet is added to. There is room for all, as the repeats can't be counted yet."""
    with device(None):
        make = functools.partial(_of_triplets, rows, columns, shape)
        return hoisted(make, rows, columns, key=("triplets", rows.node, columns.node, shape))
