"""SciPy's sparse matrices times arrays. Unless it is an input, the matrix becomes constants of the graph."""

import hashlib
from collections.abc import Callable, Hashable, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np

from .._array import Array, ArrayLike, asarray, convert
from .._dtypes import BOOL, INT32, INT64, NDArray, supported
from .._scipy import as_csr, is_scipy_sparse
from .._tracing import current_trace, device
from ..errors import Invalid
from .array import Sharded, cut, plain
from .rows import split_square, split_tall
from .sparse_input import Rows, SparseInput, multiply
from .split import Layout, Split

T = TypeVar("T")


class ShardedMatrix:
    """A SciPy matrix whose products are split over devices, even if the other operand is a plain array."""

    def __init__(self, matrix: Any, devices: Sequence[int]) -> None:
        self.matrix: Any = matrix.matrix if isinstance(matrix, ShardedMatrix) else matrix
        if is_scipy_sparse(matrix):
            as_csr(matrix, np.promote_types(matrix.dtype, INT32))
        self.devices, self.shape, self.dtype = devices, matrix.shape, matrix.dtype

    @property
    def T(self) -> "ShardedMatrix":
        return ShardedMatrix(self.matrix.T, self.devices)

    def diagonal(self) -> NDArray | Array:
        if isinstance(self.matrix, SparseInput):
            return self.matrix.diagonal(Split.even(self.shape[0], self.devices) if min(self.shape) else None)
        return np.asarray(self.matrix.diagonal())

    def __matmul__(self, x: ArrayLike) -> Array:
        return sparse_product(self, asarray(x))

    dot = __matmul__

    def spread(self, x: Array) -> Array:
        """`x` on this matrix's devices."""
        if x.size == 0 or (isinstance(x, Sharded) and set(x.split.anchor.devices) == set(self.devices)):
            return x
        layout = Layout(0, Split.even(len(x), self.devices))
        return Sharded.of(cut(x, layout), layout)


def is_sparse(value: Any) -> bool:
    return isinstance(value, ShardedMatrix | SparseInput) or is_scipy_sparse(value)


def _once(key: Hashable, make: Callable[[], T]) -> T:
    """A loop's body may be traced several times, and a matrix is slow to cut."""
    memo = current_trace().memo
    if key not in memo:
        memo[key] = make()
    value: T = memo[key]
    return value


def _digest(*arrays: NDArray) -> Hashable:
    return tuple((array.dtype, hashlib.sha256(np.ascontiguousarray(array).data).digest()) for array in arrays)


def _pattern_key(matrix: Any) -> Hashable:
    return matrix.shape, _digest(matrix.indptr, matrix.indices)


class _Rows(NamedTuple):
    """Some rows of a matrix, as constants."""

    starts: NDArray
    columns: Array
    data: Array

    @staticmethod
    def of(matrix: Any, columns: NDArray) -> "_Rows":
        index = INT32 if max(matrix.nnz, matrix.shape[1]) < 2**31 else INT64
        return _Rows(matrix.indptr.astype(index), asarray(columns, index), asarray(matrix.data))

    def times(self, x: Array) -> Array:
        counts = np.diff(self.starts)
        rows = Rows(asarray(self.starts), self.columns, self.data)
        return multiply(rows, x, lambda: asarray(np.repeat(np.arange(len(counts)), counts)))


def _splits(matrix: Any, pattern: Hashable, x: Sharded) -> tuple[Split, Split]:
    """Of the rows and of the columns. A matrix and its transpose share theirs, so a loop can use both."""
    (rows, columns), devices = matrix.shape, x.split.anchor.distinct_devices
    if rows == columns:
        present = x.split if x.axis == 0 else Split.even(rows, devices)
        split = _once(("square", pattern, present), lambda: split_square(matrix, present))
        return split, split
    tall = (matrix if rows > columns else matrix.T.tocsr()).sorted_indices()
    long, short = _once(("tall", _pattern_key(tall), devices), lambda: split_tall(tall, devices))
    return (long, short) if rows > columns else (short, long)


def _blocks(matrix: Any, rows: Split, columns: Split) -> list[tuple[NDArray, _Rows]]:
    """For each part: the positions of the vector that it reads, and its rows with their columns counted among those."""
    blocks, held = [], {place: np.arange(start, stop) for start, stop, place in columns.spans()}
    local = np.empty(columns.length, np.int64)
    for start, stop, place in rows.spans():
        block = matrix[rows.rows(start, stop)]
        positions = columns.positions(block.indices)
        # All of its own part, which then needs no `take`.
        own = held.get(place, np.arange(1))
        needed = np.union1d(own, positions[(positions < own[0]) | (positions > own[-1])])
        local[needed] = np.arange(len(needed))
        blocks.append((needed, _Rows.of(block, local[positions])))
    return blocks


def sparse_product(matrix: Any, x: Array) -> Array:
    """`matrix @ x`. Each row's products are added in their stored order, so the split doesn't change the bits."""
    if len(matrix.shape) != 2 or x.ndim not in (1, 2) or matrix.shape[1] != x.shape[0]:
        raise Invalid(f"matmul can't multiply a sparse matrix of shape {matrix.shape} by {x!r}")
    if isinstance(matrix, ShardedMatrix):
        return sparse_product(matrix.matrix, matrix.spread(x))
    dtype = supported(np.promote_types(matrix.dtype, x.dtype))
    if dtype == BOOL:
        return sparse_product(matrix, x.astype(INT64)).astype(BOOL)
    if isinstance(matrix, SparseInput):
        return matrix.times(convert(x, dtype))
    matrix, x = as_csr(matrix, dtype), convert(x, dtype)
    if not isinstance(x, Sharded) or matrix.shape[0] == 0:
        return _Rows.of(matrix, matrix.indices).times(plain(x))

    pattern = _pattern_key(matrix)
    rows, columns = _splits(matrix, pattern, x)
    blocks = _once(("blocks", pattern, _digest(matrix.data), rows, columns), lambda: _blocks(matrix, rows, columns))
    vector, parts = Sharded.of(cut(x, Layout(0, columns)), Layout(0, columns)), []
    for place, (needed, block) in zip(rows.devices, blocks):
        with device(place):
            parts.append(block.times(vector.collect(needed, place)))
    return Sharded.of(parts, Layout(0, rows))
