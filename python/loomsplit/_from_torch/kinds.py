"""A stand-in answers a test of its type as the real value would, or counts it as a read. See journal/rehearsing.md."""

import contextlib
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from .homes import home_of_frame, is_the_programs
from .messages import quiet_answer

_NUMBERS = bool, int, float
_RELAYS = sys.stdlib_module_names - {"copy", "logging", "warnings"} | {"numpy"}  # Those three only show or store.


class Record:
    """Of one call with stand-ins."""

    def __init__(self, busy_tools: set[int]) -> None:
        self.busy_tools = busy_tools  # The ids of those that change from call to call.
        self.stand_ins: list[Kinded] = []  # All stay alive, so their counts of references follow only the program.
        self.is_read = False
        self.told: set[tuple[int, bool]] = set()  # A source's id, and whether its class was told, or only "not None".

    def note_read(self, frame: types.FrameType) -> None:
        self.is_read |= quiet_answer(frame) is None

    def tell(self, stand_in: "Kinded", frame: types.FrameType, needs_class: bool) -> bool:
        """Whether the answer is known."""
        if stand_in._kind in (None, types.NoneType) or (needs_class and stand_in._kind is object):
            self.note_read(frame)
            return False
        if quiet_answer(frame) is None:
            self.told |= {(source, needs_class) for source in stand_in._sources}
        return True

    def do_answers_hold(self, successors: Iterable[tuple["Kinded", Any]]) -> bool:
        """For all later calls. It takes each first stand-in, with what the call has left in its place."""
        places, pending = {id(old): [] for old in self.stand_ins}, list(self.told)  # type: ignore[var-annotated]
        for old, new in successors:
            places[id(old)].append((old._kind, kind_of(new), sources_of(new)))
        for source, needs_class in pending:
            for old_kind, kind, sources in places[source]:
                if kind in (None, types.NoneType) or (needs_class and kind is not old_kind):
                    return False
                pending += {(x, needs_class) for x in sources}.difference(pending)
        return not self.is_read


_records: list[Record] = []


@contextlib.contextmanager
def recording(busy_tools: set[int]) -> Iterator[Record]:
    _records.append(Record(busy_tools))
    try:
        yield _records[-1]
    finally:
        _records.pop()


def _asking_program(frame: Any) -> types.FrameType | None:
    """It may ask through such as `numpy.isscalar`, `singledispatch` or `tree_map_only`."""
    while frame and not is_the_programs(frame):
        home = str(frame.f_globals.get("__name__"))
        if home.startswith("torch._dynamo") and _records:  # It answers the tests in a loop's body by itself.
            _records[-1].is_read = True
        is_a_relay = home_of_frame(frame) in _RELAYS or home == "torch.utils._pytree"
        frame = frame.f_back if is_a_relay or frame.f_code.co_name == "is_instance" else None
    return frame if _records else None


def note_read(frame: types.FrameType) -> None:
    if program := _asking_program(frame):
        _records[-1].note_read(program)


class _Compared(type):
    """For `type(x) == int`, or a table of types, wherever that is evaluated."""

    def __hash__(cls) -> int:
        if home_of_frame(frame := sys._getframe(1)) not in ("abc", "loomsplit", "numpy"):
            note_read(frame)
        return id(cls)

    def __eq__(cls, other: object) -> bool:
        if cls is not other and is_the_programs(frame := sys._getframe(1)):
            note_read(frame)
        return cls is other


class Kinded(metaclass=_Compared):
    _kind: type | None = None  # The real value's class, `object` for anything but None, or None if nothing is known.
    _sources: frozenset[int] = frozenset()  # The ids of the first stand-ins from which that follows.

    def __new__(cls, *_: Any) -> Any:
        made = super().__new__(cls)
        for record in _records:
            record.stand_ins.append(made)
        return made

    def _of_kind(self, kind: type | None, sources: Iterable[int] | None = None) -> Any:
        self._kind, self._sources = kind, frozenset([id(self)] if sources is None else sources)
        return self

    def __getattribute__(self, name: str) -> Any:
        own = super().__getattribute__
        if name in ("_kind", "_sources") or name.startswith("__array"):  # NumPy looks for its protocols in anything.
            return own(name)
        if name in ("max", "mean", "min", "std", "sum") and home_of_frame(sys._getframe(1)) == "numpy":
            return own(name)
        if not (frame := _asking_program(sys._getframe(1))):
            return own(name)
        record, kind = _records[-1], own("_kind")
        if name == "__class__":
            return kind if record.tell(self, frame, True) else type(self)
        if kind not in (None, object) and not _may_have(kind, name) and record.tell(self, frame, True):
            raise AttributeError(name)
        if name not in dir(type(self)) + list(own("__dict__")) and not hasattr(type(self), "__getattr__"):
            record.note_read(frame)
        return own(name)


def _may_have(kind: type, name: str) -> bool:
    return hasattr(kind, name) or hasattr(kind, "__getattr__") or bool(kind.__dictoffset__)


def kind_of(value: Any) -> type | None:
    return value._kind if issubclass(type(value), Kinded) else type(value)


def sources_of(*values: Any) -> list[int]:
    return [source for x in values if issubclass(type(x), Kinded) for source in x._sources]


def kind_of_arithmetic(operands: Iterable[Any], least: type) -> type:
    kinds = [least, *map(kind_of, operands)]
    return (float if float in kinds else int) if all(kind in _NUMBERS for kind in kinds) else object


def is_callable(value: Any, frame: types.FrameType) -> bool:
    is_known = bool(_records) and _records[-1].tell(value, frame, True)
    return is_known and any("__call__" in vars(base) for base in value._kind.__mro__)
