"""Arrays whose data is elsewhere, and is fetched a box at a time."""

import abc
import math
import operator
from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import InvalidIndex, InvalidType
from .arguments import Shape
from .dtypes import DType, NDArray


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
        """Fetches only the box around what integers and slices select."""
        items = _one_for_each_axis(index, self.ndim)
        ranges = [_selected(item, extent) for item, extent in zip(items, self.shape)]
        if all(ranges):
            box = np.empty([abs(each[-1] - each[0]) + 1 for each in ranges], self.dtype)
            self._read_box(tuple(min(each[0], each[-1]) for each in ranges), box)
            steps: Any = (*(slice(None, None, each.step) for each in ranges), ...)
            part = np.asarray(box[steps], order="C")
        else:
            part = np.empty([len(each) for each in ranges], self.dtype)
        part = part.reshape([len(each) for each, item in zip(ranges, items) if isinstance(item, slice)])
        return part if index is Ellipsis or part.ndim else part[()]
