"""Moves bytes to and from the cluster as chunks that are named by their SHA-256."""

from __future__ import annotations

import hashlib
import itertools
import json
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._http import Json, MissingChunks, Session
from ._progress import byte_bar
from .errors import LoomsplitError, Invalid, Unavailable

CHUNK_BYTES = 4 << 20
_CHUNKS_PER_REQUEST = 64
_PARALLEL = 16
_UPLOAD_ROUNDS = 5  # The first chunks of a very slow upload can expire before it ends.

T = TypeVar("T")
R = TypeVar("R")


class Chunk(NamedTuple):
    sha256: str
    data: memoryview


def _in_parallel(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    if len(items) <= 1:
        return [function(item) for item in items]
    with ThreadPoolExecutor(_PARALLEL) as pool:
        return list(pool.map(function, items))


def bytes_of(array: NDArray[Any]) -> memoryview:
    """Shares the memory of a contiguous array."""
    return array.reshape(-1).view(np.uint8).data


def _copy(source: bytes | memoryview, target: memoryview) -> None:
    """NumPy lets other threads run while new pages are touched."""
    np.frombuffer(target, np.uint8)[:] = np.frombuffer(source, np.uint8).reshape(len(target))


def cut(*parts: memoryview) -> list[Chunk]:
    pieces = [part[start : start + CHUNK_BYTES] for part in parts for start in range(0, len(part), CHUNK_BYTES)]
    return _in_parallel(lambda piece: Chunk(hashlib.sha256(piece).hexdigest(), piece), pieces)


def cut_graph(file: bytes) -> list[Chunk]:
    ends = itertools.accumulate(_core.sizes_to_send(file), initial=0)
    return cut(*(memoryview(file)[start:end] for start, end in itertools.pairwise(ends)))


def _requests(chunks: Sequence[Chunk]) -> Iterator[slice]:
    """Groups neighbours, so that many small chunks cost one round trip."""
    first, size = 0, 0
    for index, chunk in enumerate(chunks):
        if size + len(chunk.data) > CHUNK_BYTES or index - first == _CHUNKS_PER_REQUEST:
            yield slice(first, index)
            first, size = index, 0
        size += len(chunk.data)
    if chunks:
        yield slice(first, len(chunks))


class Outbox:
    """The chunks that one request names. Only those that the cluster asks for are sent."""

    def __init__(self, session: Session, progress: bool | None) -> None:
        self.session = session
        self._progress = progress
        self._chunks: dict[str, Chunk] = {}

    def add(self, chunks: Sequence[Chunk]) -> Json:
        self._chunks.update((chunk.sha256, chunk) for chunk in chunks)
        return [{"sha256": chunk.sha256, "bytes": len(chunk.data)} for chunk in chunks]

    def add_array(self, array: NDArray[Any]) -> Json:
        dense = np.asarray(array, array.dtype.newbyteorder("="), order="C")
        return {"dtype": dense.dtype.name, "shape": dense.shape, "chunks": self.add(cut(bytes_of(dense)))}

    def post(self, path: str, body: Json) -> Json:
        for _ in range(_UPLOAD_ROUNDS):
            try:
                return self.session.call("POST", path, body)
            except MissingChunks as missing:
                self._upload([self._chunks[name] for name in missing.hashes])
        raise Unavailable("the cluster keeps losing what was uploaded to it")

    def _upload(self, chunks: list[Chunk]) -> None:
        with byte_bar("upload", sum(len(chunk.data) for chunk in chunks), self._progress) as advance:

            def send(span: slice) -> None:
                parts = [chunk.data for chunk in chunks[span]]
                sizes = ",".join(str(len(part)) for part in parts)
                answer = self.session.exchange(
                    "POST", "/v1/chunks", parts, "application/octet-stream", {"sizes": sizes}
                )
                if [each["sha256"] for each in json.loads(answer)["chunks"]] != [each.sha256 for each in chunks[span]]:
                    raise Invalid("an input was changed while it was being uploaded")
                advance(sum(map(len, parts)))

            _in_parallel(send, list(_requests(chunks)))


def download(
    session: Session, path: str, arrays: Iterable[Json], first: int = 0, progress: bool | None = None
) -> list[NDArray[Any]]:
    """Fetches the described arrays, whose chunks `path` serves in a row from number `first` on."""
    results: list[NDArray[Any]] = []
    chunks: list[Chunk] = []
    for array in arrays:
        results.append(np.empty(array["shape"], array["dtype"]))
        rest = bytes_of(results[-1])
        if sum(chunk["bytes"] for chunk in array["chunks"]) != len(rest):
            raise LoomsplitError("the cluster described an array whose chunks don't add up to its size")
        for chunk in array["chunks"]:
            chunks.append(Chunk(chunk["sha256"], rest[: chunk["bytes"]]))
            rest = rest[chunk["bytes"] :]

    with byte_bar("download", sum(result.nbytes for result in results), progress) as advance:

        def fetch(span: slice) -> None:
            query = {"first": first + span.start, "count": span.stop - span.start}
            rest = memoryview(session.exchange("GET", path, [], "application/json", query))
            for chunk in chunks[span]:
                data, rest = rest[: len(chunk.data)], rest[len(chunk.data) :]
                if hashlib.sha256(data).hexdigest() != chunk.sha256:
                    raise Unavailable("the data was damaged on its way from the cluster: its hash is wrong")
                _copy(data, chunk.data)
                advance(len(data))

        _in_parallel(fetch, list(_requests(chunks)))
    return results


def download_parts(session: Session, path: str, query: dict[str, Any], described: Json) -> NDArray[Any]:
    """Fetches an array that the cluster puts together, and serves in parts of `CHUNK_BYTES`."""
    array: NDArray[Any] = np.empty(described["shape"], described["dtype"])
    data = bytes_of(array)
    with byte_bar("download", array.nbytes, None) as advance:

        def fetch(start: int) -> None:
            part = session.exchange(
                "GET", path, [], "application/json", {**query, "first": start // CHUNK_BYTES, "count": 1}
            )
            _copy(part, data[start : start + CHUNK_BYTES])
            advance(len(part))

        _in_parallel(fetch, range(0, array.nbytes, CHUNK_BYTES))
    return array
