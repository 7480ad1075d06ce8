"""SciPy's constructors of sparse matrices, for traced values. They need SciPy. See docs/researchers/sharding.md.

Where a pattern is constant, SciPy itself lays out the entries' numbers, so its rules for the arguments hold.
"""

from __future__ import annotations

import importlib
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from ._base.arguments import Ints, integers
from ._base.dtypes import FLOAT64, INT64, NDArray, is_inexact, promote
from ._base.scipy import is_scipy_sparse, is_sparse
from ._operations.effects import check
from ._operations.elementwise import equal
from ._operations.shapes import concatenate, zeros
from ._sparse.entries import derived
from ._sparse.joining import Block, joined, of_triplets
from ._sparse.matrix import SparseMatrix, as_matrix, csr_matrix
from ._sparse.pattern import Pattern
from ._symbolic.array import Array, ArrayLike, asarray, snapshot
from .errors import Invalid, InvalidType

__all__ = ["bmat", "coo_matrix", "csr_matrix", "diags", "eye"]


def _by_scipy(name: str, *args: Any, **options: Any) -> Any:
    try:
        function = getattr(importlib.import_module("scipy.sparse"), name)
    except ImportError:
        raise Invalid("ls.sparse needs SciPy; install it") from None
    try:
        return function(*args, **options)
    except (ValueError, TypeError, IndexError) as error:
        raise Invalid(f"ls.sparse.{name}: {error}") from None


def _array(value: Any) -> Array | NDArray:
    """A constant stays NumPy's."""
    return kept if isinstance(kept := snapshot(value), Array) else np.asarray(kept)


def _in_format(matrix: SparseMatrix, own: str, format: str | None) -> SparseMatrix:
    if format in (None, own):
        return matrix
    if format not in ("csr", "csc", "coo"):
        raise Invalid(f"a traced matrix's format may be 'csr', 'csc' or 'coo', but not {format!r}")
    return matrix.tocsr() if format == "csr" else matrix.T.tocsr().T if format == "csc" else bmat([[matrix]])


def _in_order(values: Array, places: NDArray) -> Array:
    is_so = np.array_equal(places, np.arange(len(values)))
    return values.copy() if is_so else derived(Array.take, values, places.astype(INT64))


def eye(
    m: int, n: int | None = None, k: int = 0, dtype: npt.DTypeLike = float, format: str | None = None
) -> SparseMatrix:
    return as_matrix(_by_scipy("eye", m, n, k, dtype, format))


def diags(
    diagonals: Any, offsets: Ints = 0, shape: Ints | None = None, format: str | None = None, dtype: npt.DTypeLike = None
) -> SparseMatrix:
    """The matrix with these diagonals. With a `shape`, a scalar fills its diagonal. Integers become `float64`."""
    is_list = isinstance(diagonals, list | tuple)
    if not is_list and not np.shape(diagonals := _array(diagonals)):
        raise InvalidType("ls.sparse.diags needs a vector or a list; for a scalar c, write c * ls.sparse.eye(n)")
    numbers = integers(offsets, "an offset")
    is_one = len(numbers) == 1 and not (len(diagonals) and np.shape(diagonals[0]))
    lines = [_array(x) for x in ([diagonals] if is_one else diagonals)]
    if any(np.ndim(line) > 1 for line in lines):
        raise Invalid("ls.sparse.diags needs each diagonal to be a vector or a scalar")
    if dtype is None:
        dtype = promote((x.dtype if is_inexact(x.dtype) else FLOAT64, False) for x in lines) if lines else FLOAT64
    if not any(isinstance(line, Array) for line in lines):
        return as_matrix(_by_scipy("diags", lines, numbers, shape, format, dtype))
    bounds = np.cumsum([1, *(line.size for line in lines)])
    placeholders = [np.arange(*pair) for pair in itertools.pairwise(bounds)]
    numbered = _by_scipy("diags", placeholders, numbers, shape, None, INT64)
    values = derived(lambda *lines: concatenate([asarray(x).astype(dtype).ravel() for x in lines]), *lines)
    matrix = as_matrix(numbered).with_traced(_in_order(values, numbered.tocsr().data - 1))
    return _in_format(matrix, "dia", format)


def _of_dense(value: ArrayLike) -> SparseMatrix:
    """A traced array may hold anything, so each cell is stored."""
    if np.ndim(array := _array(value)) > 2:
        raise Invalid(f"a sparse matrix has two axes, but the array has the shape {array.shape}")
    if not isinstance(array, Array):
        return as_matrix(_by_scipy("coo_matrix", np.atleast_2d(array)))
    height, width = (1, 1, *array.shape)[-2:]
    pattern = Pattern.of_constants(np.arange(height + 1) * width, np.tile(np.arange(width), height), (height, width))
    pattern.is_merged = True
    return SparseMatrix(pattern, derived(Array.ravel, array).copy()).without_its_zeros()


def coo_matrix(arg1: Any, shape: Ints | None = None, dtype: npt.DTypeLike = None) -> SparseMatrix:
    """From `(data, (rows, columns))`, whose repeats are added up, or from a matrix. Traced indices need a `shape`."""
    if is_scipy_sparse(arg1) or (isinstance(arg1, tuple) and all(isinstance(x, int | np.integer) for x in arg1)):
        return as_matrix(_by_scipy("coo_matrix", arg1, shape, dtype))
    if not isinstance(arg1, tuple):
        matrix = bmat([[arg1]], dtype=dtype)
        if shape is not None and tuple(integers(shape, "a size")) != matrix.shape:
            raise Invalid(f"{matrix!r} doesn't have the shape {shape}")
        return matrix.of_class(_by_scipy("coo_matrix", (1, 1)))
    try:
        data, (rows, columns) = arg1
    except ValueError:
        raise InvalidType("ls.sparse.coo_matrix needs (data, (rows, columns)), a matrix or a shape") from None
    data, rows, columns = map(_array, (data, rows, columns))
    if data.ndim != 1 or not data.shape == rows.shape == columns.shape:
        raise Invalid(f"the data, rows and columns must be vectors of one length, but their shapes are {data.shape}, "
                      f"{rows.shape} and {columns.shape}")
    if data.size and not (rows.dtype.kind in "iu" and columns.dtype.kind in "iu"):
        raise InvalidType(f"the rows and columns must be integers, but are {rows.dtype} and {columns.dtype}")
    if not any(isinstance(x, Array) for x in (data, rows, columns)):
        return as_matrix(_by_scipy("coo_matrix", (data, (rows, columns)), shape, dtype))
    values = asarray(data) if dtype is None else derived(Array.astype, asarray(data), dtype)
    if not data.size:
        rows = columns = np.zeros(0, INT64)
    if not (isinstance(rows, Array) or isinstance(columns, Array)):
        return _of_constant_triplets(values, rows, columns, shape)
    if shape is None or len(sizes := integers(shape, "a size")) != 2 or min(sizes) < 1:
        raise Invalid(f"traced rows and columns need a shape of two positive sizes, but got {shape}")
    pattern, groups = of_triplets(asarray(rows), asarray(columns), (sizes[0], sizes[1]))
    return SparseMatrix(pattern, _added_up(values, groups, pattern.nnz)).of_repeats()


def _added_up(values: Array, groups: Any, count: int) -> Array:
    """SciPy's products take a COO matrix's repeats one by one, so their sum must not wrap around."""
    wide = INT64 if values.dtype.kind in "biu" and values.dtype.itemsize < 8 else values.dtype

    def add_up(values: Array, groups: Any) -> Array:
        sums: Array = zeros(count, wide).at[groups].add(values.astype(wide))
        if wide != values.dtype:
            check(equal(sums.astype(values.dtype), sums), f"repeated entries add up to more than {values.dtype} holds")
        return sums.astype(values.dtype)

    return derived(add_up, values, groups)


def _of_constant_triplets(values: Array, rows: Any, columns: Any, shape: Ints | None) -> SparseMatrix:
    example = _by_scipy("coo_matrix", (np.ones(len(rows)), (rows, columns)), shape)
    cells, firsts, groups = np.unique(example.row.astype(INT64) * example.shape[1] + example.col, True, True)
    if len(cells) == len(rows):
        return as_matrix(example).with_traced(_in_order(values, firsts))
    return csr_matrix(example).with_stored(_added_up(values, groups, len(cells))).of_repeats()


def _starts(lines: Sequence[Sequence[SparseMatrix | None]], axis: int) -> list[int]:
    """Of the rows of blocks, or of their columns."""
    sizes = [{block.shape[axis] for block in line if block is not None} for line in lines]
    for number, found in enumerate(sizes):
        if len(found) > 1:
            raise Invalid(f"the blocks in {('row', 'column')[axis]} {number} have different sizes, {sorted(found)}")
    return [0, *itertools.accumulate(max(found, default=0) for found in sizes)]


def bmat(blocks: Any, format: str | None = None, dtype: npt.DTypeLike = None) -> SparseMatrix:
    """From rows of blocks, each a sparse matrix, an array or `None` for zeros."""
    rows = list(blocks) if isinstance(blocks, list | tuple | np.ndarray) else []
    if not rows or not all(isinstance(row, list | tuple | np.ndarray) and len(row) == len(rows[0]) for row in rows):
        raise Invalid("ls.sparse.bmat needs a list of equally long lists of blocks")
    grid = [[x if x is None else as_matrix(x) if is_sparse(x) else _of_dense(x) for x in row] for row in rows]
    tops, lefts = _starts(grid, 0), _starts(list(zip(*grid)), 1)
    given = [(x, top, left) for row, top in zip(grid, tops) for x, left in zip(row, lefts) if x is not None]
    if not given:
        raise Invalid("ls.sparse.bmat needs a block that isn't None")
    parts, by_rows = [x for x, _, _ in given], [x.tocsr() for x, _, _ in given]
    pattern, places = joined([Block(x.pattern, *at) for x, (_, *at) in zip(by_rows, given)], (tops[-1], lefts[-1]))
    common = promote((part.dtype, False) for part in parts)
    values = derived(lambda at, *data: concatenate([x.astype(common) for x in data]).take(at), places,
                     *(part.stored for part in by_rows))
    matrix = SparseMatrix(pattern, values).of_blocks(parts, by_rows)
    return _in_format(matrix if dtype is None else matrix.astype(dtype), "coo", format)
