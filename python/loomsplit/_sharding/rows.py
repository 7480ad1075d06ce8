"""Deals out the rows of a SciPy matrix, so that work is even and few entries of a vector cross."""

from typing import Any

import numpy as np

from .. import _core
from .._dtypes import NDArray
from .split import Order, Split

# Rough costs, with one stored entry of the matrix as the unit. A row also brings its share of the vector operations.
_ROW, _CROSSING_ENTRY, _MESSAGE = 8, 4, 1000
# Renumbering has to save this share of the cost: it makes slices, inputs and outputs dearer.
_LEAST_GAIN = 0.05
# With fewer rows for each part, METIS may leave parts empty, and prints a complaint.
_LEAST_ROWS = 8


def split_square(matrix: Any, present: Split) -> Split:
    """One split for both `x` and `matrix @ x`. It is `present` unless the graph partitioner finds a better one."""
    devices = present.distinct_devices
    if present.order is not None or not _can_cut(matrix.shape[0], devices):
        return present
    work = np.diff(matrix.indptr) + float(_ROW)
    to_beat = (1 - _LEAST_GAIN) * _cost(matrix, work, present.owners(), len(present.devices))
    if to_beat <= work.sum():
        return present
    pattern = _pattern(matrix)
    owners = _cut(pattern + pattern.T, work, len(devices))
    return _grouped(owners, devices) if _cost(matrix, work, owners, len(devices)) < to_beat else present


def split_tall(matrix: Any, devices: tuple[int, ...]) -> tuple[Split, Split]:
    """The splits of the rows and of the columns, from one cut of the graph that has both as vertices."""
    import scipy.sparse

    rows, columns = matrix.shape
    if not _can_cut(columns, devices):
        return Split.even(rows, devices), Split.even(columns, devices)
    pattern = _pattern(matrix)
    graph = scipy.sparse.bmat([[None, pattern], [pattern.T, None]], "csr")
    owners = _cut(graph, np.diff(graph.indptr) + float(_ROW), len(devices))
    return _grouped(owners[:rows], devices), _grouped(owners[rows:], devices)


def _can_cut(rows: int, devices: tuple[int, ...]) -> bool:
    return len(devices) > 1 and rows >= _LEAST_ROWS * len(devices)


def _pattern(matrix: Any) -> Any:
    pattern = type(matrix)((np.ones(matrix.nnz, bool), matrix.indices, matrix.indptr), matrix.shape, copy=True)
    pattern.sum_duplicates()
    return pattern


def _cut(symmetric: Any, work: NDArray, parts: int) -> NDArray:
    vertices = np.repeat(np.arange(len(work), dtype=np.int32), np.diff(symmetric.indptr))
    edges = symmetric.indices != vertices
    starts = np.concatenate([[0], np.cumsum(edges)])[symmetric.indptr].astype(np.int32)
    return np.frombuffer(_core.balanced_cut(starts, symmetric.indices[edges].astype(np.int32), work, parts), np.int32)


def _cost(matrix: Any, work: NDArray, owners: NDArray, parts: int) -> float:
    readers = np.repeat(owners, np.diff(matrix.indptr))
    crossing = readers != owners[matrix.indices]
    sent = np.unique(matrix.indices[crossing].astype(np.int64) * parts + readers[crossing])
    columns, readers = np.divmod(sent, parts)
    messages = len(np.unique(readers * parts + owners[columns]))
    return float(np.bincount(owners, work).max() * parts + _CROSSING_ENTRY * len(columns) + _MESSAGE * messages)


def _grouped(owners: NDArray, devices: tuple[int, ...]) -> Split:
    sizes = zip(np.bincount(owners).tolist(), devices)
    return Split.of_sizes(sizes, Split.even(len(owners), devices), Order(np.argsort(owners, kind="stable")))
