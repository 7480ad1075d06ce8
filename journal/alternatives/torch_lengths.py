"""At which lengths of a growing container a program may turn. See journal/bugs/torch_counts_of_calls.md."""

import dis
import operator
import sys
import types
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any

from .holders import Holder, Reach
from .kept_tensors import methods_in
from .messages import quiet_answer
from .variables import names_in

_GREATEST_AGE, _MOST_GUESSES = 100_000, 12
_WRITERS = {"append", "appendleft", "clear", "extend", "insert", "pop", "popleft"}
_LOADS = {"LOAD_ATTR", "LOAD_DEREF", "LOAD_FAST", "LOAD_GLOBAL"}


class Turns:
    """What an aged call shows. An age is a number of entries with which to start another."""

    def __init__(self) -> None:
        self.of_comparisons: dict[Hashable, list[int]] = {}
        self.other_readers: set[types.CodeType] = set()  # What they do with a length can't be followed.
        self._answers: dict[Hashable, bool | None] = {}

    def quiet_answer(self, frame: types.FrameType) -> bool | None:
        if (place := (frame.f_code, frame.f_lasti)) not in self._answers:
            self._answers[place] = quiet_answer(frame)
        return self._answers[place]

    def ages(self) -> set[int]:
        return {age for ages in self.of_comparisons.values() for age in ages if 0 < age <= _GREATEST_AGE}


def _comparison(compare: Callable[[Any, Any], bool], *offsets: int) -> Callable[[Any, Any], bool]:
    def method(own: "_Followed", other: Any = 0) -> bool:
        if (answer := own.turns.quiet_answer(caller := sys._getframe(1))) is not None:
            return answer
        if type(other) in (int, float) and abs(other) < sys.maxsize and own.slope:
            gap = other - own.plain()
            if abs(own.slope) < 1 and type(own) is Length:  # Of a quotient, whose steps are wide.
                ages = [own.age + round((int(gap) + x) / own.slope) for x in offsets]
            else:
                ages = [own.age + round(gap / own.slope) + x for x in (offsets if own.slope == 1 else (-1, 0, 1))]
            own.turns.of_comparisons.setdefault((caller.f_code, caller.f_lasti, other), ages)
        return compare(own.plain(), other)

    return method


def _arithmetic(compute: Callable[[Any, Any], Any], slope: Callable[[float, Any], float]) -> Callable[[Any, Any], Any]:
    def method(own: "_Followed", other: Any) -> Any:
        if type(other) not in (int, float):
            return compute(own.plain(), other.plain() if isinstance(other, _Followed) else other)
        return followed(compute(own.plain(), other), own.turns, own.age, slope(own.slope, other))

    return method


def _unfollowed(compute: Callable[..., Any]) -> Callable[..., Any]:
    def method(own: "_Followed", *others: Any) -> Any:
        own.turns.other_readers.add(sys._getframe(1).f_code)
        return compute(own.plain(), *others)

    return method


class _Followed:
    """A log's length, or a number that is computed from it."""

    turns: Turns
    age: int
    slope: float  # Each further entry adds so much to it.

    def plain(self) -> Any:
        return int.__int__(self) if isinstance(self, int) else float.__float__(self)  # type: ignore[arg-type]

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self.plain()), (self.plain(),)  # A model may keep it as a note.

    __eq__, __ne__ = (_comparison(x, 0) for x in (operator.eq, operator.ne))
    __bool__: Any = __ne__
    __lt__, __ge__ = (_comparison(x, -1, 0) for x in (operator.lt, operator.ge))
    __le__, __gt__ = (_comparison(x, 0, 1) for x in (operator.le, operator.gt))
    __add__ = __radd__ = _arithmetic(operator.add, lambda slope, _: slope)
    __sub__, __mod__ = (_arithmetic(x, lambda slope, _: slope) for x in (operator.sub, operator.mod))
    __rsub__ = _arithmetic(lambda own, other: other - own, lambda slope, _: -slope)
    __mul__ = __rmul__ = _arithmetic(operator.mul, operator.mul)
    __truediv__, __floordiv__ = (_arithmetic(x, operator.truediv) for x in (operator.truediv, operator.floordiv))
    __hash__, __int__, __float__ = _unfollowed(hash), _unfollowed(int), _unfollowed(float)
    __abs__, __pow__ = _unfollowed(abs), _unfollowed(pow)


class Length(_Followed, int):  # type: ignore[misc]
    pass


class _Fraction(_Followed, float):  # type: ignore[misc]
    pass


def followed(value: float, turns: Turns, age: int, slope: float = 1) -> Any:
    number = Length(value) if isinstance(value, int) else _Fraction(value)
    number.turns, number.age, number.slope = turns, age, slope
    return number


def _reads_all(code: types.CodeType, names: set[str]) -> bool:
    """Whether it may do more with one of these than write to it, take one entry, or call `len`."""
    steps, start = [x for x in dis.get_instructions(code) if x.opname != "EXTENDED_ARG"], 0
    for i, step in enumerate(steps):
        start = start if step.opname == "LOAD_ATTR" else i
        if step.opname in _LOADS and step.argval in names:
            first, second = (steps[i + 1:i + 3] * 2)[:2]
            is_entry = first.opname == "LOAD_CONST" and second.opname.endswith("_SUBSCR")
            is_in_len = steps[start - 1].argval == "len" and first.opname.endswith("CALL")
            if not (is_entry or is_in_len or str(first.argval) in _WRITERS):
                return True
    return any(_reads_all(x, names) for x in code.co_consts if isinstance(x, types.CodeType))


def _whole_numbers(value: Any) -> Iterator[int]:
    if type(value) is int:
        yield value
    elif isinstance(value, types.CodeType):
        yield from _whole_numbers(value.co_consts)
    elif type(value) in (dict, frozenset, list, range, set, tuple) and len(value) <= 256:
        for part in value:
            yield from _whole_numbers(part) if type(part) not in (dict, list) else ()


def guessed_ages(reach: Reach, logs: Sequence[Holder], turns: Turns) -> list[int]:
    """Where a log is counted in a way that can't be followed, the numbers that this code has at hand."""
    names = {log.name.rpartition(".")[2] for log in logs}
    readers = turns.other_readers | {code for code in methods_in(reach) if _reads_all(code, names)}
    used = {name for code in readers for name in (*names_in(code), *code.co_freevars)} - names
    readers |= {code for code in methods_in(reach) if code.co_name in used}
    values = (x for holder in reach.holders for key, x in holder.items().items() if (key or holder.name) in used)
    numbers = {number for x in (*readers, *values) for number in _whole_numbers(x) if 2 < number <= _GREATEST_AGE}
    return sorted({number - before for number in sorted(numbers)[:_MOST_GUESSES] for before in (0, 1)} - turns.ages())
