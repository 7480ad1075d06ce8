"""Triangular factors of a sparse matrix's diagonal blocks. See src/graph/block_factors.h."""

import enum
from typing import NamedTuple

import numpy as np

from .._base.dtypes import INT32, expect_real, real_dtype
from .._operations.effects import check
from .._operations.elementwise import clip, minimum, not_equal, where
from .._operations.shapes import arange, concatenate, full, pad
from .._symbolic.array import Array, apply, asarray, from_parts, hoisted, parts
from .matrix import SparseMatrix
from .pattern import Pattern, once


class Factorization(enum.IntEnum):
    GAUSS_SEIDEL = 0  # (D + lower) @ inv(D) @ (D + upper)
    ILU = 1
    DEFINITE_ILU = 2


class Blocks(NamedTuple):
    """A pattern with a row for each block. The last block is filled up with rows of the identity."""

    starts: Array
    columns: Array
    places: Array | None  # Of its entries among the matrix's. One block has them all.

    def of_entries(self, data: Array) -> Array:
        return data[None] if self.places is None else data.take(self.places.ravel()).reshape(self.places.shape)


def _in_blocks(x: Array, count: int, fill: int = 0) -> Array:
    rows = -(-len(x) // count)
    widths = [(0, count * rows - len(x))] + [(0, 0)] * (x.ndim - 1)
    return (pad(x, widths, constant_values=fill) if widths[0][1] else x).reshape(count, rows, *x.shape[1:])


def _room(pattern: Pattern, rows: int, count: int) -> int:
    """Shapes are static, so a block has room for somewhat more entries than the example's fullest."""
    if pattern.is_constant:
        return int(np.diff(pattern.indptr[::rows], append=pattern.nnz).max())
    if not pattern.has_example():
        return min(pattern.nnz, 2 * pattern.nnz // count + 4096)
    fullest = np.bincount(pattern.example_cells() // (rows * pattern.shape[1]), minlength=1).max()
    return min(pattern.nnz, int(fullest) * 5 // 4 + 4096)


def _blocks(pattern: Pattern, rows: int) -> Blocks:
    size, (indptr, indices) = pattern.shape[0], pattern.sound_arrays()
    if (count := -(-size // rows)) == 1:
        return Blocks(indptr.astype(INT32)[None], indices.astype(INT32)[None], None)
    room, bounds = _room(pattern, rows, count), pad(indptr, (0, count * rows - size), constant_values=indptr[-1])
    first, end = bounds[:-1:rows, None], bounds[rows::rows, None]
    check(end - first <= room, f"a block has over {room} entries; trace the graph with this matrix")
    starts = minimum(concatenate([bounds[:-1].reshape(count, rows), end], 1) - first, room)  # The check may come later.
    # One count through all blocks is divided as they are, where a count for one block would be sent to each.
    counted = arange(count * room).astype(indptr.dtype).reshape(count, room)
    places = minimum(counted + (first - (arange(count)[:, None] * room).astype(indptr.dtype)), clip(end - 1, 0))
    columns = indices.take(places.ravel()).reshape(count, room) - (arange(count)[:, None] * rows).astype(indices.dtype)
    return Blocks(starts.astype(INT32), clip(columns, -1, rows).astype(INT32), places)


class Factors(NamedTuple):
    """`L @ U` for each block."""

    pattern: Array
    values: Array

    @staticmethod
    def of(matrix: SparseMatrix, diagonal: Array, blocks: int = 1, kind: Factorization = Factorization.GAUSS_SEIDEL,
           lower: bool | None = None) -> "Factors":
        """`matrix` is stored by rows. If `lower` is given, only that triangle is read."""
        pattern, data, rows = matrix.pattern, matrix.stored, -(-matrix.shape[0] // blocks)
        cut = once(("blocks", rows), lambda: _blocks(pattern, rows), pattern)

        def triangles() -> Array:
            columns = cut.columns
            if lower is not None:
                columns = where(cut.of_entries(pattern.is_below()) == lower, columns, -1)
            return apply("block_pattern", [cut.starts, columns])

        def values() -> Array:
            operands = [own, cut.of_entries(data.astype(diagonal.dtype)), _in_blocks(diagonal, len(own), 1)]
            return apply("block_factors", operands, [int(kind)])

        own = once(("triangles", rows, lower), triangles, pattern)
        return Factors(own, hoisted(values, own, data, diagonal))

    def inverse_pivots(self, size: int) -> Array:
        return self.values[:, :-(-size // len(self.values))]

    def solve(self, b: Array) -> Array:
        if b.dtype.kind == "c":
            return from_parts(*map(self.solve, parts(b)))
        x = apply("block_solve", [*self, _in_blocks(b.astype(self.values.dtype), len(self.values))])
        return x.reshape(x.shape[0] * x.shape[1], *b.shape[1:])[:len(b)].copy()


def solve_sparse_triangle(matrix: SparseMatrix, b: Array, lower: bool | None, unit_diagonal: bool) -> Array:
    """`b` has the result's dtype. Without `lower`, the matrix may be either triangle."""
    expect_real(matrix.dtype, "a sparse solve_triangular")
    if not b.size:
        return b.copy()
    matrix = matrix.tocsr()
    pattern, data = matrix.pattern, matrix.stored

    def diagonal() -> Array:
        if lower is None:
            held = pattern.without_spares(not_equal(data, 0) & not_equal(pattern.rows(), pattern.columns()))
            is_triangle = ~((held & pattern.is_below()).any() & (held & ~pattern.is_below()).any())
            check(is_triangle, "the matrix isn't triangular; give lower=True or lower=False to read one triangle")
        stored = matrix.with_stored(data.astype(real_dtype(b.dtype))).diagonal()  # It also checks the indices.
        return where(full((), unit_diagonal), 1, stored)

    pivots = hoisted(diagonal, data, asarray(pattern.indptr), asarray(pattern.indices))
    return Factors.of(matrix, pivots, lower=lower).solve(b)
