"""What changes in place, as values that can be compared."""

import array
import contextlib
import contextvars
import ctypes
import io
import mmap
import os
import zlib
from collections.abc import Hashable
from typing import Any

import numpy as np

from .probes import one_round

_PYTORCHS_VARIABLES = "TORCH", "TRITON"
_BUFFERS = array.array, bytearray, ctypes.Array, ctypes._SimpleCData, memoryview, mmap.mmap


def content_of(value: Any) -> Hashable:
    """Of a value that changes in place. Otherwise None."""
    kind = type(value)
    if issubclass(kind, np.ndarray) and value.flags.writeable:
        flat = np.asarray(value).ravel("K")
        return zlib.crc32(flat.tobytes() if flat.dtype.hasobject else flat.view(np.uint8).data)
    if issubclass(kind, _BUFFERS):
        with contextlib.suppress(ValueError), memoryview(value) as view:  # It may be closed.
            return None if view.readonly else (view.nbytes, zlib.crc32(view if view.c_contiguous else bytes(view)))
    if kind is contextvars.ContextVar:
        return id(value.get(None))
    if issubclass(kind, io.IOBase) and kind.__module__ == "_io":
        try:
            if kind in (io.BytesIO, io.StringIO) and not value.closed:
                return value.tell(), hash(value.getvalue())
            return int(value.tell()) if not value.closed and value.readable() and value.seekable() else None
        except (OSError, ValueError):  # A text file that is being iterated tells no place, so it counts as changed.
            return object()
    return (len(value), hash(frozenset(value))) if issubclass(kind, set) else one_round(value)


def environment_now() -> dict[str, str]:
    return {name: x for name, x in os.environ.items() if not name.startswith(_PYTORCHS_VARIABLES)}
