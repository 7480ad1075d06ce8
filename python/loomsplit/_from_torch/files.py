"""A file that a call both reads and changes is state, unless the call has begun by emptying it."""

import builtins
import contextlib
import io
import os
import threading
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch


def _version(path: str) -> tuple[int, int, int] | None:
    """None for what isn't a file, such as a terminal."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return (status.st_ino, status.st_size, status.st_mtime_ns) if os.path.isfile(path) else None
    return None


@contextlib.contextmanager
def noting_files() -> Iterator[list[str]]:
    """At its end, the list has their paths."""
    modes: dict[str, list[str]] = {}
    versions: dict[str, tuple[int, int, int] | None] = {}
    usual, thread, found = io.open, threading.get_ident(), list[str]()

    def noted(file: Any, mode: str = "r", *more: Any, **keywords: Any) -> Any:
        if threading.get_ident() == thread and isinstance(file, str | bytes | os.PathLike):
            modes.setdefault(path := os.path.realpath(os.fsdecode(file)), []).append(mode)
            versions.setdefault(path, _version(path))
        return usual(file, mode, *more, **keywords)

    with patch.object(builtins, "open", noted), patch.object(io, "open", noted):
        yield found
    for path, opened in modes.items():
        letters, is_emptied = set("".join(opened)), opened[0].strip("bt+") in ("w", "x")
        if letters & {"r", "+"} and not is_emptied and versions[path] and not path.startswith(("/proc/", "/sys/")):
            # The clock of a file may be too coarse to show a write.
            found += [path] if letters & {"w", "a"} or _version(path) != versions[path] else []
