"""Arrays on disk that are uploaded a block at a time."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from .._base.dtypes import NDArray, supported
from .._base.lazy_array import Box
from .._program.references import FileArray, Moment

BLOCK_BYTES = 32 << 20  # A whole number of chunks.


def is_streamed(array: Any) -> bool:
    """A mapped file whose bytes need no change is sent as any array is."""
    if isinstance(array, np.memmap):
        return not (array.flags.c_contiguous and array.dtype.isnative)
    library = type(array).__module__.partition(".")[0]
    return (isinstance(array, FileArray) or library in ("h5py", "zarr")) and bool(getattr(array, "shape", None))


def _boxes(array: Any, leading: tuple[int, ...] = ()) -> Iterator[Box]:
    extent, *rest = array.shape[len(leading) :]
    rows = BLOCK_BYTES // max(math.prod(rest) * array.dtype.itemsize, 1)
    if rows == 0:
        for index in range(extent):
            yield from _boxes(array, (*leading, index))
        return
    if (chunks := getattr(array, "chunks", None)) and 0 < chunks[len(leading)] <= rows:
        rows -= rows % chunks[len(leading)]
    for first in range(0, extent, rows):
        yield (*leading, first, *[0] * len(rest)), (*[1] * len(leading), min(rows, extent - first), *rest)


def _slabs(array: Any) -> Iterator[NDArray]:
    boxes = list(_boxes(array)) if array.shape else [((), ())]
    moment = Moment([(array, box) for box in boxes]) if isinstance(array, FileArray) else None
    for start, size in boxes:
        if moment:
            yield moment.fill(array, start, np.empty(size, array.dtype))
        else:
            slab = array[tuple(slice(first, first + count) for first, count in zip(start, size))]
            yield np.asarray(slab, supported(array.dtype), order="C")


def blocks_of(array: Any) -> Iterator[memoryview]:
    """Its row-major bytes. All but the last block are full, and each lasts until the next is asked for."""
    block, filled = np.empty(BLOCK_BYTES, np.uint8), 0
    for slab in _slabs(array):
        rest = slab.reshape(-1).view(np.uint8)
        while count := min(len(rest), BLOCK_BYTES - filled):
            block[filled : filled + count], rest = rest[:count], rest[count:]
            filled = (filled + count) % BLOCK_BYTES
            if filled == 0:
                yield block.data
    yield block[:filled].data
