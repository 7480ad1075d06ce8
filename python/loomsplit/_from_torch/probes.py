"""Values that stand in for a model's notes and for its logs' lengths, and show whether a call depends on them."""

import operator
import sys
from collections.abc import Callable, Hashable
from typing import Any

from .messages import quiet_answer


class Unread:
    """In place of a value that a model may only note, compute other notes from, or use to time its messages."""

    def __add__(self, *_: Any) -> "Unread":
        return self

    __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = __truediv__ = __rtruediv__ = __add__
    __floordiv__ = __rfloordiv__ = __mod__ = __pow__ = __rpow__ = __neg__ = __abs__ = __round__ = __getitem__ = __add__
    __iter__ = __array_ufunc__ = None

    def __setitem__(self, index: Any, value: Any) -> None:
        """It stays unknown."""

    def _decide(self, *_: Any) -> bool:
        if (answer := quiet_answer(sys._getframe(1))) is None:
            raise TypeError("the value is read")
        return answer

    __bool__ = __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = _decide


def _comparison(compare: Callable[[int, Any], bool], *offsets: int) -> Callable[[Any, Any], bool]:
    def method(own: "Length", other: Any) -> bool:
        if type(other) is int or (type(other) is float and abs(other) < sys.maxsize):
            caller, gap = sys._getframe(1), int(other) - int(own)
            own.turns.setdefault((caller.f_code, caller.f_lasti, other), [(gap + x) * own.unit for x in offsets])
        return compare(int(own), other)

    return method


def _arithmetic(name: str) -> Callable[[Any, Any], Any]:
    def method(own: "Length", other: Any) -> Any:
        result = getattr(int, name)(own, other)
        if type(other) is not int:
            return result
        return Length(result, own.turns, own.unit * {"__floordiv__": other, "__rsub__": -1}.get(name, 1))

    return method


class Length(int):
    """A log's length, or a number that is computed from it."""

    turns: dict[Hashable, list[int]]  # For each comparison, how many more entries may give it another answer.
    unit: int  # So many more entries add 1 to it.

    def __new__(cls, value: int, turns: dict[Hashable, list[int]], unit: int = 1) -> "Length":
        length = super().__new__(cls, value)
        length.turns, length.unit = turns, unit
        return length

    def __reduce__(self) -> tuple[Any, ...]:
        return int, (int(self),)  # A model may keep it as a note.

    __hash__ = int.__hash__
    __eq__, __ne__ = (_comparison(x, 0) for x in (operator.eq, operator.ne))
    __lt__, __ge__ = (_comparison(x, -1, 0) for x in (operator.lt, operator.ge))
    __le__, __gt__ = (_comparison(x, 0, 1) for x in (operator.le, operator.gt))
    __add__, __radd__, __sub__, __rsub__ = map(_arithmetic, ("__add__", "__radd__", "__sub__", "__rsub__"))
    __mod__, __floordiv__ = map(_arithmetic, ("__mod__", "__floordiv__"))
