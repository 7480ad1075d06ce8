"""The trace in progress: its builder, the current device, and the user's line."""

import contextlib
import dis
import functools
import os
import sys
from collections.abc import Callable, Hashable, Iterator
from contextvars import ContextVar
from types import FrameType
from typing import Any, SupportsIndex, TypeVar

from . import _core
from ._arguments import integer
from .errors import Invalid

Made = TypeVar("Made")

_UNPINNED = -1
_CALLERS = ("numpy", "pandas", "scipy")
_PACKAGE_FOLDER = os.path.dirname(__file__) + os.sep

_trace: ContextVar["Trace | None"] = ContextVar("loomsplit.trace", default=None)
_device: ContextVar[int] = ContextVar("loomsplit.device", default=_UNPINNED)


class Classes(dict[Hashable, Any]):
    """The very classes and static parts that one graph was traced with. Its file only describes them."""

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return Classes, ()


class Trace:
    def __init__(self) -> None:
        self.builder = _core.Builder()
        self.classes = Classes()
        self.narrowings = 0  # how often a weak array has given way to a narrower dtype
        self.memo: dict[Hashable, Any] = {}  # what has been worked out from sparse patterns
        self.on_trial = False  # whether an open loop may yet be traced again
        self.stand_ins = 0  # how many loops have left their tracing to that second time
        self.scope = object()  # stands for the innermost open loop or branch
        self._device = _UNPINNED
        self._place = ""

    @contextlib.contextmanager
    def inner_scope(self) -> Iterator[None]:
        outer, self.scope = self.scope, object()
        try:
            yield
        finally:
            self.scope = outer

    def outside(self, depth: int, make: Callable[[], Made]) -> Made:
        """Traces `make` before all but the outermost `depth` open loops and branches."""
        made: list[Made] = []
        on_trial, self.on_trial = self.on_trial, False  # It outlasts a trial, so no zeros may stand in for its loops.
        try:
            self.builder.add_outside(lambda: made.append(make()), depth)
        finally:
            self.on_trial = on_trial
        return made[0]

    def here(self) -> _core.Builder:
        """The builder, set to the current device and the user's line."""
        device, place = _device.get(), _user_place(sys._getframe(1))
        if device != self._device:
            self.builder.set_device(device)
            self._device = device
        if place is not self._place:
            self.builder.set_source(place)
            self._place = place
        return self.builder


def current_trace() -> Trace:
    trace = _trace.get()
    if trace is None:
        raise Invalid("Loomsplit's operations work only inside a function that ls.trace is calling")
    return trace


def current_scope() -> object:
    """Outside a trace, it is none that any trace has."""
    trace = _trace.get()
    return object() if trace is None else trace.scope


@contextlib.contextmanager
def new_trace() -> Iterator[Trace]:
    """Errors that leave the block gain the user's line."""
    trace = Trace()
    token = _trace.set(trace)
    try:
        yield trace
    except Invalid as error:
        _add_place(error)
        raise
    finally:
        _trace.reset(token)


@contextlib.contextmanager
def device(d: SupportsIndex | None) -> Iterator[None]:
    """Pins the operations of a `with` block to logical device `d`. `None` leaves them to the partitioner."""
    number = _UNPINNED if d is None else integer(d, "a device")
    if d is not None and not 0 <= number < _core.MAX_DEVICES:
        raise Invalid(f"a device must be from 0 to {_core.MAX_DEVICES - 1}, but is {number}")
    token = _device.set(number)
    try:
        yield
    finally:
        _device.reset(token)


@functools.lru_cache(maxsize=4096)
def _place(file: str, line: int) -> str:
    # Without the folder, a program gives the same graph file wherever it lies.
    name = "".join(letter if letter.isprintable() else "?" for letter in os.path.basename(file))
    return f"{name}:{line}"


@functools.lru_cache(maxsize=4096)
def _is_library(file: str) -> bool:
    """NumPy, pandas and SciPy count, since they hand calls on to traced arrays."""
    folders = [os.path.dirname(sys.modules[name].__file__ or "") + os.sep for name in _CALLERS if name in sys.modules]
    return file.startswith((_PACKAGE_FOLDER, contextlib.__file__, "<__array_function__", *folders))


def _user_frame(frame: FrameType | None) -> FrameType | None:
    while frame is not None and _is_library(frame.f_code.co_filename):
        frame = frame.f_back
    return frame


def _user_place(frame: FrameType | None) -> str:
    frame = _user_frame(frame)
    return "" if frame is None else _place(frame.f_code.co_filename, frame.f_lineno)


def user_place() -> str:
    return _user_place(sys._getframe(1))


def user_operator() -> str:
    """The operator that the user's code is in the middle of, such as `*=`."""
    frame = _user_frame(sys._getframe(1))
    steps = () if frame is None else dis.get_instructions(frame.f_code)
    return next((step.argrepr for step in steps if frame and step.offset == frame.f_lasti), "")


def _add_place(error: Invalid) -> None:
    entry = error.__traceback__
    place = user_place()
    while entry is not None:
        if not _is_library(file := entry.tb_frame.f_code.co_filename):
            place = _place(file, entry.tb_lineno)
        entry = entry.tb_next
    error.args = (f"{error} (at {place})",)
