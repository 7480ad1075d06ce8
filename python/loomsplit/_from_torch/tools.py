"""A standard tool, such as a semaphore or a progress bar, counts for itself. The program mustn't read that count."""

import contextlib
import dis
import io
import itertools
import logging
import sys
import threading
import types
from collections.abc import Container, Hashable, Iterable, Iterator
from typing import Any
from unittest.mock import patch

from .contents import content_of
from .datasets import ATOMS
from .holders import CONTAINERS
from .homes import home_of, home_of_frame, is_the_programs
from .probes import Unread, WriteOnly, unread
from .texts import is_for_a_message


def _outline(value: Any, seen: set[int]) -> Any:
    if type(value) in ATOMS:
        return value
    if not issubclass(type(value), (tuple, *CONTAINERS)) or id(value) in seen:
        return content_of(value)
    seen.add(id(value))
    parts = itertools.chain(*list(dict.items(value))) if isinstance(value, dict) else list(value)
    return tuple(_outline(x, seen) for x in parts)


def outlines_in(tool: Any) -> dict[str, Hashable]:
    """Of its variables. One differs once the tool has counted, read on or kept something."""
    if isinstance(tool, logging.Logger):  # Any message may fill its cache.
        return {"level": vars(tool)["level"]}
    return {key: _outline(x, set()) for key, x in list(vars(tool).items())}


def named_loggers() -> list[tuple[str, Any]]:
    """Any code may get hold of them."""
    loggers = logging.root, *logging.root.manager.loggerDict.copy().values()
    return [(f"logging.getLogger({x.name!r})", x) for x in loggers if isinstance(x, logging.Logger)]


def is_a_method_of(frame: types.FrameType, tools: Container[int]) -> bool:
    """Whether the program has called it, on one of the tools with these ids."""
    code, caller = frame.f_code, frame.f_back
    if not (tools and code.co_argcount and caller and is_the_programs(caller)):
        return False
    return id(frame.f_locals.get(code.co_varnames[0])) in tools


def is_answer_used(method: types.FrameType, answer: Any) -> bool:
    """A progress bar's `update` tells only whether it has been drawn."""
    assert (caller := method.f_back)
    if home_of_frame(method) == "tqdm" and (answer is None or answer is True):
        return False
    following = next(x for x in dis.get_instructions(caller.f_code) if x.offset > caller.f_lasti)
    is_text = method.f_code.co_name in ("__format__", "__repr__", "__str__")
    return following.opname != "POP_TOP" and not is_for_a_message(caller, not is_text)


def _stand_in_for(value: Any) -> Any:
    stand_in = WriteOnly() if type(value) in CONTAINERS else unread(value) if isinstance(value, io.IOBase) else Unread()
    return stand_in._of_kind(object if type(value) in (int, float, str) else None, ())


class _Tally:
    """In a tool's class. It keeps the real values for the tools' code and for other threads.

    Meanwhile the tools' own variables hold stand-ins, since `vars`, `copy` and `pickle` pass the class by.
    """

    def __init__(self, key: str, tools: list[Any], homes: Container[str]) -> None:
        self._key, self._tools, self._homes, self._exporter = key, tools, homes, threading.get_ident()
        self._default = [getattr(type(tools[0]), key)] if hasattr(type(tools[0]), key) else []
        self._real: dict[int, Any] = {}
        self._lock = threading.RLock()

    @contextlib.contextmanager
    def hidden(self) -> Iterator[None]:
        with self._lock:
            for tool in (x for x in self._tools if self._key in vars(x)):
                self._real[id(tool)] = real = vars(tool)[self._key]
                vars(tool)[self._key] = _stand_in_for(real)
        try:
            yield
        finally:
            with self._lock:
                for tool in filter(self._is_hidden, self._tools):
                    vars(tool)[self._key] = self._real.pop(id(tool))

    def _is_hidden(self, tool: Any) -> bool:
        return id(tool) in self._real and issubclass(type(vars(tool).get(self._key)), Unread)

    def _is_for_the_program(self, frame: types.FrameType | None) -> bool:
        """It may ask through such as `inspect.getmembers`."""
        while frame and not is_the_programs(frame):
            frame = None if home_of_frame(frame) in self._homes else frame.f_back
        return frame is not None and threading.get_ident() == self._exporter

    def __get__(self, tool: Any, _: Any = None) -> Any:
        with self._lock:
            if self._is_hidden(tool):
                real = self._real[id(tool)]
                return _stand_in_for(real) if self._is_for_the_program(sys._getframe(1)) else real
        if tool is not None and self._key in vars(tool):
            return vars(tool)[self._key]
        if not self._default:
            raise AttributeError(self._key)
        return self._default[0]

    def __set__(self, tool: Any, value: Any) -> None:
        with self._lock:
            if not self._is_hidden(tool):
                vars(tool)[self._key] = value
            elif not issubclass(type(value), Unread):
                self._real[id(tool)] = value


@contextlib.contextmanager
def unread_tallies(tallies: Iterable[tuple[Any, str]]) -> Iterator[None]:
    owners: dict[tuple[type, str], list[Any]] = {}
    for tool, key in tallies:
        owners.setdefault((type(tool), key), []).append(tool)
    homes = {home_of(base) for kind, _ in owners for base in kind.__mro__}
    with contextlib.ExitStack() as patches:
        for (kind, key), tools in owners.items():
            patches.enter_context(patch.object(kind, key, tally := _Tally(key, tools, homes), create=True))
            patches.enter_context(tally.hidden())
        yield
