"""Outputs that runs wrote to files."""

import math
import pickle
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar, cast

import numpy as np

from .. import _core
from .._base.arguments import Shape
from .._base.dtypes import NDArray
from .._base.lazy_array import Box
from .._program.references import FileArray
from ..errors import Invalid, LoomsplitError, NotFound
from .files import ClusterFile, parts_for_requests, split, type_in
from .session import Json, Session

_MOST_SPANNED_BYTES = 128 << 20
_Result = TypeVar("_Result")


class _Changed(Invalid):
    """The file has other values than its run wrote."""


class _Output(FileArray):
    def __init__(self, session: Session, described: Json) -> None:
        super().__init__(described["file"], None, type_in(described))
        self._session: Session | bytes = session
        self._described = described
        # This machine may have no keys for a bucket.
        self._local = None if self.location.startswith("s3://") else FileArray(self.location, None, self._like)

    @property
    def _remote(self) -> ClusterFile:
        if isinstance(session := self._session, bytes):
            session = pickle.loads(session)
        self._session = session
        return ClusterFile(cast(Session, session), self.location, None, self._described)

    def __getstate__(self) -> dict[str, Any]:
        """A pickle must load on a machine that has the file, but not the cluster's certificate."""
        is_deferred = self._local is not None and isinstance(self._session, Session)
        return vars(self) | ({"_session": pickle.dumps(self._session)} if is_deferred else {})


class _CheckedOutput(_Output):
    """It gives only the values that its run wrote. It looks here first, so it outlasts the cluster."""

    def __init__(self, session: Session, described: Json) -> None:
        super().__init__(session, described)
        self._checksums: list[str] = described["checksums"]
        self._block: int = described["block_bytes"] // self.dtype.itemsize
        self._checksum = f"{sum(int(each, 16) for each in self._checksums) % (1 << 128):032x}"
        self._strides = [math.prod(self.shape[axis + 1 :]) for axis in range(self.ndim)]

    def _span_of(self, size: Shape) -> int:
        return 1 + sum((extent - 1) * stride for extent, stride in zip(size, self._strides))

    def _parts_of(self, box: Box) -> list[Box]:
        return split(box, max(_MOST_SPANNED_BYTES // self.dtype.itemsize, 2 * self._block), self._span_of)

    def _stamp_of(self, part: Box) -> tuple[str, bool]:
        return "", True

    def _read_part(self, start: Shape, out: NDArray, stamp: str) -> None:
        errors = []
        for local in (None,) if self._local is None else (self._local, None):
            try:
                return self._read_checked(self._remote if local is None else local, start, out)
            except LoomsplitError as error:
                errors.append(error)
        # This machine needn't have the file, so its lack says least.
        telling, *others = sorted(errors, key=lambda error: isinstance(error, NotFound) - isinstance(error, _Changed))
        raise telling from (others[0] if others else None)

    def _read_checked(self, source: FileArray, start: Shape, out: NDArray) -> None:
        origin, width = sum(index * stride for index, stride in zip(start, self._strides)), self.dtype.itemsize
        blocks = range(origin // self._block, (origin + self._span_of(out.shape) - 1) // self._block + 1)
        begin = blocks.start * self._block
        data = self._read_range(source, begin, min(blocks.stop * self._block, self.size)).view(np.uint8)
        for place, block in enumerate(blocks):
            own = data[place * self._block * width :][: self._block * width]
            if _core.checksum_of(block * self._block * width, own.data) != self._checksums[block]:
                raise _Changed(f"{self.location} has changed since its run wrote it; ls.file reads what is there now")
        strides = [stride * width for stride in self._strides]
        out[...] = np.ndarray(out.shape, self.dtype, data, (origin - begin) * width, strides)

    def _read_range(self, source: FileArray, begin: int, end: int) -> NDArray:
        """Of the row-major elements. It takes whole rows if they are short, which makes for fewer boxes."""
        row = next((stride for stride in self._strides if stride <= self._block), 1)
        first, last = begin - begin % row, end + -end % row
        data, at = np.empty(last - first, self.dtype), first
        while at < last:
            corner = [at // stride % extent for stride, extent in zip(self._strides, self.shape)]
            size = [
                min((last - at) // stride, extent - index) if at % stride == 0 and at + stride <= last else 1
                for stride, extent, index in zip(self._strides, self.shape, corner)
            ]
            source._read_box(tuple(corner), data[at - first :][: math.prod(size)].reshape(size))
            at += math.prod(size)
        return data[begin - first : end - first]


class _UncheckedOutput(_Output):
    """Release 0.4.0 kept no checksums. The same path here may be another file, so that is only the last resort."""

    _is_cut_off = False

    def _through_either(self, use: Callable[[FileArray], _Result]) -> _Result:
        if self._local is None:
            return use(self._remote)
        if self._is_cut_off:
            return use(self._local)
        try:
            get = partial(self._remote._session.call, "GET")
            self._is_cut_off = not (get("/v1/health")["workers"] and get("/v1/files", file=self.location))
        except LoomsplitError:
            self._is_cut_off = True
        return use(self._local if self._is_cut_off else self._remote)

    def _parts_of(self, box: Box) -> list[Box]:
        return parts_for_requests(box, self.dtype.itemsize)

    def _stamp_of(self, part: Box) -> tuple[str, bool]:
        return self._through_either(lambda file: file._stamp_of(part))

    def _read_part(self, start: Shape, out: NDArray, stamp: str) -> None:
        self._through_either(lambda file: file._read_part(start, out, stamp))


def file_of_output(session: Session, output: Json) -> FileArray:
    return (_CheckedOutput if "checksums" in output else _UncheckedOutput)(session, output)
