"""Reads that no stand-in reports: under `except`, by `is`, `type` or `match`, or through a tool's method."""

import contextlib
import dis
import functools
import sys
import types
from collections.abc import Iterator
from typing import Any

from .homes import is_the_programs
from .kinds import Kinded, Record
from .probes import has_unread_text
from .tools import is_a_method_of, is_answer_used

_LOADING_ID = "LOAD_GLOBAL", "id"


def _line_of(step: dis.Instruction) -> int | None:
    return step.positions.lineno if step.positions else None


@functools.lru_cache(4096)
def _tests_in(code: types.CodeType) -> dict[int, tuple[bool, list[str]]]:
    """By its offset, each instruction that uses up a value which it has tested in silence.

    With it come whether it only asks for None, and the variables that Python may have lent it without counting.
    """
    steps, found, is_matching = list(dis.get_instructions(code)), {}, False
    askers = {_line_of(x) for x in steps if x.argval in ("is_", "is_not") or (x.opname, x.argval) == _LOADING_ID}
    for before, step in zip(steps, steps[1:]):
        is_jump, is_none = step.opname.endswith("_NONE"), before.opname == "LOAD_CONST" and before.argval is None
        is_asked = step.opname == "IS_OP" or (step.opname == "CALL" and _line_of(step) in askers)
        if is_jump or is_asked or (is_matching and step.opname == "POP_TOP"):
            loans = (x.argval for x in steps if "BORROW" in x.opname and _line_of(x) == _line_of(step))
            lent = [name for x in loans for name in ([x] if isinstance(x, str) else x)]
            # A long jump is announced at its prefix.
            found[(before if before.opname == "EXTENDED_ARG" else step).offset] = is_jump or is_none, lent
        is_matching = step.opname in ("MATCH_MAPPING", "MATCH_SEQUENCE") or (is_matching and step.opname != "POP_TOP")
    return found


class _Operands:
    """Python shows no tracer its stack. But references to a value are counted, so its coming and going show."""

    def __init__(self, record: Record) -> None:
        self._record, self._classes = record, list[type]([Kinded])
        for kind in self._classes:
            self._classes += kind.__subclasses__()
        self._on_classes: int | None = None  # None if other code has run since the last instruction.
        self._on_stand_ins: list[int] = []  # Before the last instruction, if that is a test.
        self._asks_for_none, self._line = False, 0

    def forget(self) -> None:
        self._on_classes = None

    def before_instruction(self, frame: types.FrameType) -> None:
        stand_ins = self._record.stand_ins
        on_classes = sum(map(sys.getrefcount, self._classes)) - len(stand_ins)
        if self._on_classes is not None and on_classes > self._on_classes:
            self._record.note_read(frame)
        self._on_classes = on_classes
        if test := _tests_in(frame.f_code).get(frame.f_lasti):
            self._asks_for_none, self._line = test[0], frame.f_lineno
            for name in test[1]:
                self._judge(frame.f_locals.get(name), frame)
            self._on_stand_ins = list(map(sys.getrefcount, stand_ins))

    def after_instruction(self, frame: types.FrameType) -> None:
        if before := self._on_stand_ins:
            now, self._on_stand_ins = list(map(sys.getrefcount, self._record.stand_ins)), []
            for stand_in, old, new in zip(self._record.stand_ins, before, now):
                if new < old:
                    self._judge(stand_in, _at_line(frame, self._line))

    def _judge(self, operand: Any, frame: Any) -> None:
        if not issubclass(type(operand), Kinded):
            return
        if self._asks_for_none:
            self._record.tell(operand, frame, False)
        else:
            self._record.note_read(frame)


def _at_line(frame: types.FrameType, line: int) -> Any:
    parts = {name: getattr(frame, name) for name in ("f_builtins", "f_code", "f_globals", "f_locals")}
    return types.SimpleNamespace(**parts, f_lineno=line)


@contextlib.contextmanager
def noting_reads(record: Record | None = None) -> Iterator[set[Any]]:
    """Gives the place and the kind of each error that passes through the program's code in this thread."""
    errors, operands = set[Any](), record and _Operands(record)

    def within(frame: types.FrameType, event: str, detail: Any) -> Any:
        if operands:
            operands.after_instruction(frame)
            if event == "opcode":
                operands.before_instruction(frame)
            elif event != "line":
                operands.forget()
        if event == "exception":
            errors.add((frame.f_code, frame.f_lasti, detail[0], has_unread_text(detail[1].args)))
        return within

    def within_a_tool(frame: types.FrameType, event: str, answer: Any) -> Any:
        if event == "return" and record and frame.f_back and is_answer_used(frame, answer):
            record.note_read(frame.f_back)
        return within_a_tool

    def on_call(frame: types.FrameType, *_: Any) -> Any:
        if operands:
            operands.forget()
        if not is_the_programs(frame):
            return within_a_tool if record and is_a_method_of(frame, record.busy_tools) else None
        frame.f_trace, frame.f_trace_opcodes = within, bool(operands)
        return within

    outer = sys.gettrace()
    sys._getframe().f_trace_opcodes = True  # Python 3.12 reports none unless some frame has asked by now.
    sys.settrace(on_call)
    try:
        yield errors
    finally:
        sys.settrace(outer)
