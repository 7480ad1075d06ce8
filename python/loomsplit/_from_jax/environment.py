"""Which variables of the environment a function asks for while it is traced. Its code may not spell their names."""

import contextlib
import dis
import os
import sys
import threading
import types
from collections.abc import Iterator, Mapping
from typing import Any

_GO_BETWEENS = os.getenv.__code__, Mapping.get.__code__, Mapping.__contains__.__code__
_lock = threading.Lock()
_watchers: list[tuple[int, dict[types.CodeType, set[str]]]] = []
_Plain: Any = getattr(os, "_Environ")


def _step_of(frame: types.FrameType) -> str:
    """Once Python has specialised a step, the frame points into the caches that follow it."""
    names = (dis.opname[code] for code in frame.f_code.co_code[frame.f_lasti :: -2])
    return next((name for name in names if name != "CACHE"), "")


class _Watched(_Plain):  # type: ignore[misc]
    __slots__ = ()

    def __getitem__(self, name: str) -> Any:
        frame: Any = sys._getframe(1)
        is_subscript = _step_of(frame).startswith("BINARY")  # A copy takes them all.
        while frame.f_code in _GO_BETWEENS and frame.f_back:
            frame = frame.f_back
        for thread, asked in list(_watchers):
            if is_subscript and thread == threading.get_ident() and isinstance(name, str):
                asked.setdefault(frame.f_code, set()).add(name)
        return super().__getitem__(name)


@contextlib.contextmanager
def watching_environment(asked: dict[types.CodeType, set[str]]) -> Iterator[None]:
    """Adds the names to `asked`, by the code that asks. Other threads may be tracing too."""
    with _lock:
        _watchers.append(watcher := (threading.get_ident(), asked))
        if type(os.environ) is _Plain:
            os.environ.__class__ = _Watched
    try:
        yield
    finally:
        with _lock:
            _watchers[:] = [other for other in _watchers if other is not watcher]
            if type(os.environ) is _Watched and not _watchers:
                os.environ.__class__ = _Plain
