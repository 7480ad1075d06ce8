"""Arrays in files that only the cluster may reach."""

import copy
import json
import math
from collections.abc import Callable

import numpy as np

from .. import _core
from .._base.arguments import Shape
from .._base.dtypes import ArrayType, NDArray, name_of, supported
from .._base.lazy_array import Box
from .._program.references import FileArray
from .session import Json, Session, encoded, finish

_MOST_BOX_BYTES = 32 << 20


def type_in(described: Json) -> ArrayType:
    return ArrayType(tuple(described["shape"]), supported(described["dtype"]))


def split(box: Box, most: int, cost: Callable[[Shape], int]) -> list[Box]:
    """Ranges of the box, in order, whose sizes cost that much at most."""
    start, size = box
    if cost(size) <= most:
        return [box]
    axis = next(axis for axis, extent in enumerate(size) if extent > 1)

    def changed(numbers: Shape, number: int) -> Shape:
        return (*numbers[:axis], number, *numbers[axis + 1 :])

    step = max(most // (cost(changed(size, 2)) - cost(changed(size, 1))), 1)
    slabs = [
        (changed(start, start[axis] + first), changed(size, min(step, size[axis] - first)))
        for first in range(0, size[axis], step)
    ]
    return [part for slab in slabs for part in split(slab, most, cost)]


def parts_for_requests(box: Box, itemsize: int) -> list[Box]:
    return split(box, _MOST_BOX_BYTES // itemsize, math.prod)


class ClusterFile(FileArray):
    """Indexing it has a worker read that part."""

    def __init__(self, session: Session, location: str, name: str | None, described: Json, copy: bool = False) -> None:
        super().__init__(location, name, type_in(described), copy)
        self._session = session

    def _parts_of(self, box: Box) -> list[Box]:
        return parts_for_requests(box, self.dtype.itemsize)

    def _stamp_of(self, part: Box) -> tuple[str, bool]:
        answer = self._session.call("GET", "/v1/files/stamp", **self._query_for(part))
        return answer["stamp"], answer["whole"]

    def _read_part(self, start: Shape, out: NDArray, stamp: str) -> None:
        data = self._session.read("/v1/files/data", stamp=stamp or None, **self._query_for((start, out.shape)))
        out[...] = np.frombuffer(data, self.dtype).reshape(out.shape)

    def _query_for(self, part: Box) -> Json:
        shape, start, size = (",".join(map(str, each)) for each in (self.shape, *part))
        array = {"file": self.location, "name": self.name, "dtype": name_of(self.dtype), "shape": shape}
        return array | {"start": start, "size": size}


def held_to_its_values(session: Session, array: FileArray) -> FileArray:
    """Has the workers read it. As an input, the result is refused once the file has other values."""
    if array._checksum is not None:
        return array
    body = encoded({"file": array.location, "name": array.name})
    held = copy.copy(array)
    held._checksum = json.loads(finish(session.core.post("/v1/files/checksum", body, _core.Upload())))["checksum"]
    return held
