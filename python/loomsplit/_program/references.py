"""Arrays that stay in their files, which the workers read. See docs/researchers/large-files.md."""

import os
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np

from .. import _core
from .._base.arguments import Shape, text
from .._base.dtypes import CODES, DTYPES, ArrayType, DType, NDArray, name_of
from .._base.executable import find_program
from .._base.lazy_array import Box, BoxReader, LazyArray
from ..errors import Invalid, InvalidType


class FileArray(LazyArray):
    """An array in a file, from `ls.file`. It stands for an input, and indexing it reads that part here."""

    _checksum: str | None = None  # That its values must have.

    def __init__(self, location: str, name: str | None, like: ArrayType, copy: bool = False) -> None:
        self.location, self.name, self._like, self._is_copied = location, name, like, bool(copy)

    @property
    def shape(self) -> Shape:
        return self._like.shape

    @property
    def dtype(self) -> DType:
        return self._like.dtype

    def _read_box(self, start: Shape, out: NDArray) -> None:
        self._reader_of([(start, out.shape)])(start, out)

    def _reader_of(self, boxes: Sequence[Box]) -> BoxReader:
        return partial(Moment([(self, box) for box in boxes]).fill, self)

    def _parts_of(self, box: Box) -> list[Box]:
        """Each is one range of the box, which one call can read."""
        return [box]

    def _stamp_of(self, part: Box) -> tuple[str, bool]:
        """What stands for its state now, and whether that is the same for all at this location."""
        return _core.stamp_file_box(*self._for_core(), *part)

    def _read_part(self, start: Shape, out: NDArray, stamp: str) -> None:
        _core.read_file_box(*self._for_core(), start, out.shape, out.reshape(-1).view(np.uint8).data, stamp)

    def _for_core(self) -> tuple[bytes, str, str, tuple[int, Shape]]:
        return os.fsencode(find_program()), self.location, self.name or "", (CODES[self.dtype], self.shape)

    def __repr__(self) -> str:
        name = f", {self.name!r}" if self.name else ""
        return f"FileArray({self.location!r}{name}, {name_of(self.dtype)}{list(self.shape)})"


class Moment:
    """Reads these boxes as they all were at one moment, or raises."""

    def __init__(self, boxes: Sequence[tuple[FileArray, Box]]) -> None:
        parts = [(array, part) for array, box in boxes if all(box[1]) for part in array._parts_of(box)]
        self._stamps: dict[tuple[int, Box], str] = {}
        whole: dict[tuple[type, str], str] = {}  # Only for one kind of reader does a location mean one file.
        of_metadata: dict[int, str] = {}
        for array, part in parts if len(parts) > 1 else []:
            file = type(array), array.location
            stamp, is_whole = (whole[file], True) if file in whole else array._stamp_of(part)
            self._stamps[id(array), part] = stamp
            if of_metadata.setdefault(id(array), common := stamp.partition("-")[0]) != common:
                raise Invalid(f"can't read {array.location}: it changed while it was being read")
            if is_whole:
                whole[file] = stamp

    def fill(self, array: FileArray, start: Shape, out: NDArray) -> NDArray:
        for corner, size in array._parts_of((start, out.shape)) if out.size else []:
            index: Any = (*(slice(at - first, at - first + n) for at, first, n in zip(corner, start, size)), ...)
            array._read_part(corner, out[index], self._stamps.get((id(array), (corner, size)), ""))
        return out


def read_together(arrays: Mapping[str, FileArray]) -> dict[str, NDArray]:
    moment = Moment([(each, ((0,) * each.ndim, each.shape)) for each in arrays.values()])
    return {name: moment.fill(a, (0,) * a.ndim, np.empty(a.shape, a.dtype)) for name, a in arrays.items()}


def full_path(location: str | os.PathLike[str]) -> str:
    if not isinstance(location, str | os.PathLike):
        raise InvalidType(f"a file's location must be a path, not {type(location).__name__}")
    try:
        return _core.full_path(os.fsencode(location))
    except UnicodeDecodeError:
        raise Invalid(f"the path of {os.fspath(location)!r} must be UTF-8") from None


def file(location: str | os.PathLike[str], name: str | None = None, copy: bool = False) -> FileArray:
    """An array in a .npy, HDF5 or safetensors file, or a Zarr store, by its `name`. Only its shape and dtype are read.

    As an input, the workers read it themselves. With `copy`, the cluster keeps its values, so the file needn't last.
    """
    path = full_path(location)
    within = "" if name is None else text(name, "a dataset's name")
    (code, shape), tile = _core.tiling_of_file(os.fsencode(find_program()), path, within)
    array = FileArray(path, name, ArrayType(shape, DTYPES[code]), copy)
    array._tile = tuple(tile)
    return array
