"""Arrays and graphs on their way to and from the cluster."""

from __future__ import annotations

import bisect
import hashlib
import io
import itertools
import json
import math
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _core
from .._base.dtypes import name_of, supported
from .._program.graph import Graph
from ..errors import LoomsplitError, NotFound
from .progress import byte_bar
from .session import Json, Session, encoded, finish, target_of
from .streams import BLOCK_BYTES, blocks_of

_HOLD_EVERY_SECONDS = 15.0  # A store that is short of room waits a minute for an upload's next sign of life.

_graph_chunks: weakref.WeakKeyDictionary[Graph, tuple[_core.Upload, Json]] = weakref.WeakKeyDictionary()


def _bytes_of(array: NDArray[Any]) -> memoryview:
    """Shares the memory of a contiguous array."""
    return array.reshape(-1).view(np.uint8).data


def _finish_with_bar(task: _core.Task, name: str, progress: bool | None) -> bytes:
    with byte_bar(name, progress) as show:
        return finish(task, show)


def _hold(session: Session, chunks: list[Json], only_check: bool) -> None:
    with suppress(NotFound):  # Release 0.4.0 has no such request.
        session.call("POST", "/v1/chunks/hold", {"chunks": chunks.copy(), "only_check": only_check})


@contextmanager
def _held_chunks(session: Session) -> Iterator[list[Json]]:
    """The cluster keeps those that are added to the list, however long the next ones take."""
    chunks: list[Json] = []
    ended = threading.Event()

    def keep_holding() -> None:
        while not ended.wait(_HOLD_EVERY_SECONDS):
            with suppress(LoomsplitError):  # The upload itself meets whatever lasts.
                _hold(session, chunks, only_check=False)

    threading.Thread(target=keep_holding, daemon=True).start()
    try:
        yield chunks
    finally:
        ended.set()


class Upload:
    """The chunks that one request names. Only those that the cluster asks for are sent."""

    def __init__(self, session: Session, progress: bool | None) -> None:
        self.session = session
        self._progress = progress
        self._chunks = _core.Upload()

    def add_graph(self, graph: Graph) -> Json:
        if graph not in _graph_chunks:
            chunks = _core.Upload()
            _graph_chunks[graph] = chunks, json.loads(finish(chunks.add(graph._file, True)))
        chunks, described = _graph_chunks[graph]
        self._chunks.add_all(chunks)
        return described

    def add_array(self, array: NDArray[Any]) -> Json:
        dense = np.asarray(array, supported(array.dtype), order="C")
        chunks = json.loads(finish(self._chunks.add(_bytes_of(dense), False)))
        return {"dtype": name_of(dense.dtype), "shape": dense.shape, "chunks": chunks}

    def stream_array(self, array: Any) -> Json:
        """Sends it at once, and holds little of it at a time."""
        dtype, done, weighed = supported(array.dtype), 0, 0
        with byte_bar("upload", self._progress) as show, _held_chunks(self.session) as chunks:
            for block in blocks_of(array):
                part = _core.Upload()
                chunks += json.loads(finish(part.add(block, False)))
                if len(chunks) > weighed + weighed // 8:  # So little is sent past the quota.
                    _hold(self.session, chunks, only_check=True)
                    weighed = len(chunks)
                finish(self.session.core.send_all(part))
                show(done := done + len(block), int(array.size) * dtype.itemsize)
        return {"dtype": name_of(dtype), "shape": array.shape, "chunks": chunks}

    def post(self, path: str, body: Json) -> Json:
        task = self.session.core.post(path, encoded(body), self._chunks)
        return json.loads(_finish_with_bar(task, "upload", self._progress))


def _empty(described: Json) -> NDArray[Any]:
    return np.empty(described["shape"], supported(described["dtype"]))


def download(
    session: Session, path: str, described: Sequence[Json], first: int = 0, progress: bool | None = None
) -> list[NDArray[Any]]:
    """Fetches the described arrays, whose chunks `path` serves in a row from number `first` on."""
    arrays = [_empty(each) for each in described]
    destinations = [(_bytes_of(array), json.dumps(each["chunks"])) for array, each in zip(arrays, described)]
    _finish_with_bar(session.core.download_chunks(path, first, destinations), "download", progress)
    return arrays


def unpack(data: bytes, described: Sequence[Json]) -> list[NDArray[Any]] | None:
    """As `download`, for chunks that are at hand, end to end. Gives `None` if one is damaged."""
    source, arrays = io.BytesIO(data), [_empty(each) for each in described]
    for array, each in zip(arrays, described):
        pieces = [source.read(chunk["bytes"]) for chunk in each["chunks"]]
        if [hashlib.sha256(piece).hexdigest() for piece in pieces] != [chunk["sha256"] for chunk in each["chunks"]]:
            return None
        _bytes_of(array)[:] = b"".join(pieces)
    return arrays


def fill_box(
    shape: Sequence[int], sizes: Iterable[int], fetch: Callable[[int, int, int], NDArray[Any]], start: Sequence[int],
    out: NDArray[Any],
) -> None:
    """Of an array in chunks of these sizes, it calls `fetch(first, end, bytes)` for those around each few rows."""
    shape = shape or [1]
    strides = [out.itemsize * math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
    offsets = [0, *itertools.accumulate(sizes)]
    origin = sum(index * stride for index, stride in zip(start, strides))
    out, rows = np.atleast_1d(out), max(2 * BLOCK_BYTES // strides[0], 1)
    for row in range(0, len(out), rows):
        part, begin = out[row : row + rows], origin + row * strides[0]
        last = begin + sum((extent - 1) * stride for extent, stride in zip(part.shape, strides))
        low, high = bisect.bisect_right(offsets, begin) - 1, bisect.bisect_left(offsets, last + out.itemsize)
        data = fetch(low, high, offsets[high] - offsets[low])
        part[...] = np.ndarray(part.shape, out.dtype, data, begin - offsets[low], strides)


def download_box(
    session: Session, path: str, described: Json, first: int, start: Sequence[int], out: NDArray[Any]
) -> None:
    """As `download`, for a box of one array."""

    def fetch(low: int, high: int, size: int) -> NDArray[Any]:
        around = {"dtype": "uint8", "shape": [size], "chunks": described["chunks"][low:high]}
        return download(session, path, [around], first + low)[0]

    fill_box(described["shape"], (chunk["bytes"] for chunk in described["chunks"]), fetch, start, out)


def download_parts(session: Session, path: str, query: dict[str, Any], described: Json) -> NDArray[Any]:
    """Fetches an array that the cluster puts together."""
    array = _empty(described)
    _finish_with_bar(session.core.download_parts(target_of(path, query), _bytes_of(array)), "download", None)
    return array
