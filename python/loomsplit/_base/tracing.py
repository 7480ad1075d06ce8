"""The trace in progress: its builder, the current device, and the user's line."""

import contextlib
import dis
import functools
import gc
import os
import sys
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextvars import ContextVar
from types import FrameType
from typing import Any, SupportsIndex, TypeVar

from .. import _core
from ..errors import Invalid
from .arguments import integer

Made = TypeVar("Made")
Check = tuple[int, str]  # a condition's node, and the message

_UNPINNED = -1
_NEVER = 2**31 - 1  # As a threshold of the garbage collector.
_CALLERS = ("numpy", "pandas", "scipy")
_PACKAGE_FOLDER = os.path.dirname(os.path.dirname(__file__)) + os.sep

_trace: ContextVar["Trace | None"] = ContextVar("loomsplit.trace", default=None)
_device: ContextVar[int] = ContextVar("loomsplit.device", default=_UNPINNED)


class Classes(dict[Hashable, Any]):
    """The very classes and static parts that one graph was traced with. Its file only describes them."""

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return Classes, ()


class Trace:
    def __init__(self) -> None:
        self.builder = _core.Builder(_device.get, _place_of)
        self.classes = Classes()
        self.premises: dict[Hashable, Callable[[], None]] = {}  # what the graphs that it calls took for granted
        self.narrowings = 0  # how often a weak array has given way to a narrower dtype
        self.input_names: dict[Hashable, str] = {}  # by node
        self.memo: dict[Hashable, Any] = {}  # what has been worked out from sparse patterns
        self.scalars: dict[Hashable, Any] = {}  # the nodes of Python scalars
        self.on_trial = False  # whether an open loop may yet be traced again
        self.stand_ins = 0  # how many loops have left their tracing to that second time
        self.scope = object()  # stands for the innermost open loop or branch
        self._checked: list[set[Check]] = [set()]  # the hoisted checks that each open loop or branch has made
        self._held: tuple[int, list[Check]] | None = None  # the depth that is being hoisted to, and its checks

    @contextlib.contextmanager
    def inner_scope(self) -> Iterator[None]:
        outer, self.scope = self.scope, object()
        self._checked.append(set())
        try:
            yield
        finally:
            self.scope = outer
            self._checked.pop()

    def outside(self, depth: int, make: Callable[[], Made]) -> Made:
        """Traces `make` before all but the outermost `depth` open loops and branches."""
        made: list[Made] = []
        on_trial, self.on_trial = self.on_trial, False  # It outlasts a trial, so no zeros may stand in for its loops.
        checked, self._checked = self._checked, self._checked[: depth + 1]
        try:
            self.builder.add_outside(lambda: made.append(make()), depth)
        finally:
            self.on_trial, self._checked = on_trial, checked
        return made[0]

    def outside_without_checks(self, depth: int, make: Callable[[], Made]) -> tuple[Made, list[Check]]:
        """As `outside`, but the checks are left for `check_once`, wherever the result is used."""
        checks: list[Check] = []
        held, self._held = self._held, (depth, checks)
        try:
            return self.outside(depth, make), checks
        finally:
            self._held = held

    def check(self, condition: int, message: str) -> None:
        if self._held and self._held[0] == self.builder.depth():
            self._held[1].append((condition, message))
        else:
            self.here().check(condition, message)

    def check_once(self, checks: Iterable[Check]) -> None:
        """Leaves out those that a run has passed whenever it gets here."""
        for check in checks:
            if self._held:
                self.check(*check)
            elif not any(check in passed for passed in self._checked):
                self.check(*check)
                self._checked[-1].add(check)

    def here(self) -> _core.Builder:
        """The builder, set to the current device and the user's line. Its `op` and `constant` set both themselves."""
        self.builder.follow()
        return self.builder


def current_trace() -> Trace:
    trace = _trace.get()
    if trace is None:
        raise Invalid("Loomsplit's operations work only inside a function that ls.trace is calling")
    return trace


def is_tracing() -> bool:
    return _trace.get() is not None


def current_scope() -> object:
    """Outside a trace, it is none that any trace has."""
    trace = _trace.get()
    return object() if trace is None else trace.scope


@contextlib.contextmanager
def _without_full_collections() -> Iterator[None]:
    """Each walks every object of the process. Those of young objects go on, and free the user's short-lived cycles."""
    young, middle, old = gc.get_threshold()
    with contextlib.ExitStack() as stack:
        if old != _NEVER:  # Otherwise another trace is open, which will put it back.
            stack.callback(gc.set_threshold, young, middle, old)
            gc.set_threshold(young, middle, _NEVER)
        yield


@contextlib.contextmanager
def new_trace() -> Iterator[Trace]:
    """Errors that leave the block gain the user's line."""
    trace = Trace()
    token = _trace.set(trace)
    try:
        with _without_full_collections():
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


def _place_of(frame: FrameType) -> str | None:
    return None if _is_library(file := frame.f_code.co_filename) else _place(file, frame.f_lineno)


def user_place() -> str:
    return _core.find_user_code(_place_of)[1]


def user_operator() -> str:
    """The operator that the user's code is in the middle of, such as `*=`."""
    frame = _core.find_user_code(_place_of)[0]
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
