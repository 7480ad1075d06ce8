"""A standard tool, such as a semaphore or a progress bar, counts for itself. The program mustn't read that count."""

import contextlib
import dis
import sys
import threading
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any
from unittest.mock import patch

from .homes import home_of_frame, is_the_programs
from .probes import Unread
from .texts import is_for_a_message


def tallies_in(tool: Any) -> dict[str, float]:
    """Such as a progress bar's `n`."""
    return {key: x for key, x in list(vars(tool).items()) if type(x) in (int, float, str)}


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


class _Tally:
    """In a tool's class. The tool itself, and other threads, get the real number."""

    def __init__(self, key: str, tools: list[Any]) -> None:
        self._key, self._tools, self._exporter = key, set(map(id, tools)), threading.get_ident()
        self._default = [getattr(type(tools[0]), key)] if hasattr(type(tools[0]), key) else []

    def __get__(self, tool: Any, _: Any = None) -> Any:
        if id(tool) in self._tools and threading.get_ident() == self._exporter and is_the_programs(sys._getframe(1)):
            return Unread()._of_kind(object, ())
        if tool is not None and self._key in vars(tool):
            return vars(tool)[self._key]
        if not self._default:
            raise AttributeError(self._key)
        return self._default[0]

    def __set__(self, tool: Any, value: Any) -> None:
        if not issubclass(type(value), Unread):
            vars(tool)[self._key] = value


@contextlib.contextmanager
def unread_tallies(tallies: Iterable[tuple[Any, str]]) -> Iterator[None]:
    owners: dict[tuple[type, str], list[Any]] = {}
    for tool, key in tallies:
        owners.setdefault((type(tool), key), []).append(tool)
    with contextlib.ExitStack() as patches:
        for (kind, key), tools in owners.items():
            patches.enter_context(patch.object(kind, key, _Tally(key, tools), create=True))
        yield
