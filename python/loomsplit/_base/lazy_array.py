"""Arrays whose data is elsewhere, and is fetched a box at a time."""

import abc
import math
import operator
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import InvalidIndex, InvalidType
from .arguments import Shape
from .dtypes import DType, NDArray

Box = tuple[Shape, Shape]  # Its start and its size.
BoxReader = Callable[[Shape, NDArray], object]

_MOST_THINNED_BYTES = 32 << 20  # Of a box that is fetched for only some of its elements.
_BYTES_OF_A_CALL = 4 << 20  # A smaller gap takes less time to fetch than to skip.


def _one_for_each_axis(index: Any, ndim: int) -> list[Any]:
    items = list(index) if isinstance(index, tuple) else [index]
    rest = next((place for place, item in enumerate(items) if item is Ellipsis), len(items))
    before, after = items[:rest], items[rest + 1 :]
    if len(before) + len(after) > ndim:
        raise InvalidIndex(f"too many indices for an array of {ndim} axes")
    return [*before, *[slice(None)] * (ndim - len(before) - len(after)), *after]


def _selected(item: Any, extent: int) -> range:
    if isinstance(item, slice):
        return range(extent)[item]
    if isinstance(item, bool) or not isinstance(item, int | np.integer):
        raise InvalidType(f"only integers, slices and ... can index this, not {type(item).__name__}; read() it first")
    if not -extent <= item < extent:
        raise InvalidIndex(f"the index {item} is out of range for an axis of {extent}")
    place = operator.index(item) % extent
    return range(place, place + 1)


def _box_around(ranges: Sequence[range]) -> Box:
    return tuple(each[0] for each in ranges), tuple(each[-1] - each[0] + 1 for each in ranges)


def _pieces(ranges: list[range], tile: Shape, itemsize: int, axis: int = 0) -> Iterator[list[range]]:
    """Parts ascending ranges between tiles, so that the box around each piece is small and has no wide gap."""
    if axis == len(ranges):
        yield ranges
        return
    rest, size, width = ranges[axis], _box_around(ranges)[1], tile[axis]
    layer = itemsize * math.prod(size) // size[axis]
    tiles = 1 if (rest.step - width) * layer >= _BYTES_OF_A_CALL else max(_MOST_THINNED_BYTES // (width * layer), 1)
    while rest:
        count = len(range(rest.start, (rest.start // width + tiles) * width, rest.step))
        yield from _pieces([*ranges[:axis], rest[:count], *ranges[axis + 1 :]], tile, itemsize, axis + 1)
        rest = rest[count:]


class Unread(abc.ABC):
    """It stands for an array's values, so Python's own `==` and truth, which go by the object, would mislead."""

    __hash__ = object.__hash__

    @abc.abstractmethod
    def read(self) -> NDArray:
        ...

    def __array__(self, dtype: npt.DTypeLike = None, copy: bool | None = None) -> NDArray:
        return np.asarray(self.read(), dtype)

    def __eq__(self, other: object) -> Any:
        if other is None or isinstance(other, str):
            return NotImplemented
        raise InvalidType(f"can't compare the values of {self!r}; read() it first, or make it an input")

    def __bool__(self) -> bool:
        """Several values have no truth in NumPy, so this can only ask whether there is an array."""
        if math.prod(getattr(self, "shape")) > 1:
            return True
        raise InvalidType(f"{self!r} is neither true nor false; read() it first, or make it an input")


class LazyArray(Unread):
    _tile: Shape | None = None  # Part of one may cost as much to read as all of it.

    @property
    @abc.abstractmethod
    def shape(self) -> Shape:
        ...

    @property
    @abc.abstractmethod
    def dtype(self) -> DType:
        ...

    @abc.abstractmethod
    def _read_box(self, start: Shape, out: NDArray) -> None:
        """`out` is contiguous, and not empty."""

    def _reader_of(self, boxes: Sequence[Box]) -> BoxReader:
        """As `_read_box`, for these boxes of one version of the array."""
        return self._read_box

    def _read_selected(self, ranges: list[range], out: NDArray) -> None:
        if all(each.step == 1 or len(each) == 1 for each in ranges):
            return self._read_box(tuple(each[0] for each in ranges), out)
        ways: Any = tuple(slice(None, None, 1 if each.step > 0 else -1) for each in ranges)
        out, ranges = out[ways], [each[way] for each, way in zip(ranges, ways)]
        pieces = list(_pieces(ranges, self._tile or (1,) * len(ranges), out.itemsize))
        boxes = [_box_around(piece) for piece in pieces]
        read = self._reader_of(boxes)
        for piece, (start, size) in zip(pieces, boxes):
            read(start, box := np.empty(size, out.dtype))
            place = tuple(slice(whole.index(own[0]), whole.index(own[-1]) + 1) for whole, own in zip(ranges, piece))
            out[place] = box[tuple(slice(None, None, each.step) for each in piece)]

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    def read(self) -> NDArray:
        """All of it, as it is now."""
        return np.asarray(self[...])

    def __len__(self) -> int:
        if not self.shape:
            raise InvalidType("an array without axes has no length")
        return self.shape[0]

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, index: Any) -> Any:
        """Fetches only the boxes around what integers and slices select."""
        items = _one_for_each_axis(index, self.ndim)
        ranges = [_selected(item, extent) for item, extent in zip(items, self.shape)]
        part = np.empty([len(each) for each in ranges], self.dtype)
        if all(ranges):
            self._read_selected(ranges, part)
        part = part.reshape([len(each) for each, item in zip(ranges, items) if isinstance(item, slice)])
        return part if index is Ellipsis or part.ndim else part[()]
