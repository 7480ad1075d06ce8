"""The pattern of some of a matrix's rows or columns. Entries keep SciPy's order, and none are merged."""

from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import BOOL, INT32, INT64, NDArray
from .._base.tracing import device
from .._operations.effects import check
from .._operations.elementwise import clip, minimum, where
from .._operations.reductions import argsort, cumsum
from .._operations.shapes import arange, pad, zeros
from .._symbolic.array import Array, Operand, asarray, hoisted, operand
from ..errors import InvalidIndex, InvalidType
from .pattern import Pattern

_FORMS = "a sparse matrix takes A[rows] or A[rows][:, columns], each a slice, a mask or a vector of integers"
_ADVICE = "index with a NumPy array, and trace the graph with this matrix"


class Selection(NamedTuple):
    pattern: Pattern
    places: Array  # Of its entries among the matrix's.


def indices_of(key: Any, shape: tuple[int, int]) -> list[Operand | None]:
    """For each axis. `None` takes all of it."""
    keys = [*key] if isinstance(key, tuple) else [key]
    if not 1 <= len(keys) <= 2 or any(x is None or x is Ellipsis for x in keys):
        raise InvalidType(_FORMS)
    keys = [x if isinstance(x, slice) else operand(x) for x in (*keys, slice(None))[:2]]
    if not any(isinstance(x, slice) for x in keys):  # Two vectors would pick single entries, unlike `np.ix_`'s.
        if np.shape(keys[0])[1:] != (1,) or np.shape(keys[1])[:-1] not in ((), (1,)) or not np.shape(keys[1]):
            raise InvalidType(_FORMS)
        keys = [x.ravel() for x in keys]
    return list(map(_index, keys, shape))


def _index(key: Any, size: int) -> Operand | None:
    if isinstance(key, slice):
        if any(isinstance(x, Array) for x in (key.start, key.stop, key.step)):
            raise InvalidType("a sparse matrix's slice needs constant bounds; write A[start + ls.arange(count)]")
        return None if key.indices(size) == (0, size, 1) else np.arange(*key.indices(size))
    if np.ndim(key) != 1 or (key.size and key.dtype.kind not in "biu"):
        raise InvalidType(_FORMS)
    if isinstance(key, Array):
        if key.dtype == BOOL:
            raise InvalidType("a traced mask would give a sparse matrix of unknown shape; use NumPy's, or integers")
        return key
    if key.dtype == BOOL and len(key) != size:
        raise InvalidIndex(f"a mask of {len(key)} elements doesn't fit an axis of {size}")
    if key.dtype != BOOL and key.size and not -size <= int(key.min()) <= int(key.max()) < size:
        raise InvalidIndex(f"the indices {key.min()} to {key.max()} don't all fit an axis of {size}")
    return np.flatnonzero(key) if key.dtype == BOOL else key.astype(INT64) % max(size, 1)


def _of_constants(indptr: NDArray, indices: NDArray, width: int, index: NDArray, axis: int) -> list[NDArray]:
    """`indptr`, `indices` and the places."""

    def runs(starts: NDArray, counts: NDArray) -> tuple[NDArray, NDArray]:
        bounds = np.concatenate([[0], np.cumsum(counts, dtype=INT64)])
        return np.repeat(starts - bounds[:-1], counts) + np.arange(bounds[-1]), bounds

    if axis == 0:
        places, bounds = runs(indptr[index], np.diff(indptr)[index])
        return [bounds, indices[places], places]
    times = np.bincount(index, minlength=width)
    ranks, bounds = runs((np.cumsum(times) - times)[indices], times[indices])
    return [bounds[indptr], np.argsort(index, kind="stable")[ranks], np.repeat(np.arange(len(indices)), times[indices])]


def _runs(starts: Array, counts: Array, room: int) -> tuple[Array, Array, Array]:
    """Runs of numbers, one after another: the numbers, the run of each, and the runs' bounds."""
    bounds = pad(cumsum(counts), (1, 0))
    check(bounds[-1] <= room, f"the rows or columns that are taken of a matrix have over {room} entries; {_ADVICE}")
    bounds = minimum(bounds, room)  # The check may come later.
    owners = minimum(cumsum(zeros(room + 1, INT64).at[bounds[1:]].add(1))[:-1], len(counts) - 1)
    return (starts - bounds[:-1]).take(owners) + arange(room), owners, bounds


def _traced(pattern: Pattern, index: Array, axis: int, room: int) -> tuple[Array, Array, Array]:
    size, indptr, index = pattern.shape[axis], pattern.sound_arrays()[0].astype(INT64), index.astype(INT64)
    check((index >= -size) & (index < size), f"an index is out of range for a sparse matrix's axis of {size}")
    index, columns = clip(where(index < 0, index + size, index), 0, size - 1), pattern.without_spares(pattern.columns())
    if axis == 0:
        places, _, bounds = _runs(indptr.take(index), indptr.take(index + 1) - indptr.take(index), room)
        places = clip(places, 0, pattern.nnz - 1)
        return bounds, columns.take(places), places
    times = zeros(size, INT64).at[index].add(1)
    counts = pattern.without_spares(times.take(columns))
    ranks, places, bounds = _runs((cumsum(times) - times).take(columns), counts, room)
    return bounds.take(indptr), argsort(index).take(clip(ranks, 0, len(index) - 1)), places


def selected(pattern: Pattern, index: Operand, axis: int) -> Selection:
    shape = (len(index), pattern.shape[1]) if axis == 0 else (pattern.shape[0], len(index))
    if not (len(index) and pattern.nnz):
        return Selection(Pattern.of_constants(np.zeros(shape[0] + 1), np.zeros(0), shape), zeros(0, INT64))
    example = None
    if isinstance(index, np.ndarray) and pattern.has_example():
        indptr, indices, places = _of_constants(*pattern.example_arrays(), pattern.shape[1], index, axis)
        example = Pattern.of_constants(indptr, indices, shape)
        if pattern.is_constant:
            return Selection(example, asarray(places))

    def make() -> Selection:
        # Shapes are static. There is room for every entry once, or as often as a constant index repeats one.
        room = pattern.nnz * (int(np.bincount(index).max()) if isinstance(index, np.ndarray) else 1)
        if isinstance(index, Array):
            room *= -(-len(index) // pattern.shape[axis])
        room = room if example is None else min(room, example.nnz + example.nnz // 8 + 1024)
        indptr, indices, places = _traced(pattern, asarray(index), axis, room)
        dtype = INT32 if max(room, shape[1]) < 2**31 else INT64
        result = Pattern(indptr.astype(dtype), indices.astype(dtype), shape, has_spares=True)
        result.is_merged = pattern.is_merged and (axis == 0 or isinstance(index, np.ndarray) and _rises(index))
        return Selection(result if example is None else result.like(example.example_cells), places)

    arrays = [asarray(x) for x in (pattern.indptr, pattern.indices, index)]
    with device(None):
        return hoisted(make, *arrays, key=("selected", axis, pattern.key(), arrays[2].node))


def _rises(index: NDArray) -> bool:
    return bool((np.diff(index) > 0).all())
