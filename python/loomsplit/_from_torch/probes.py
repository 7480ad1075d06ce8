"""Values that stand in for a model's notes, and show whether a call depends on them."""

import functools
import gc
import itertools
import operator
import sys
import threading
import types
from collections.abc import Iterator
from typing import Any

from .messages import quiet_answer


class Unread:
    """In place of a value that a model may only note, compute other notes from, or use to time its messages."""

    def __add__(self, *_: Any, **__: Any) -> "Unread":
        return self

    __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = __truediv__ = __rtruediv__ = __add__
    __floordiv__ = __rfloordiv__ = __mod__ = __pow__ = __rpow__ = __neg__ = __abs__ = __round__ = __getitem__ = __add__
    max = mean = min = std = sum = __add__
    __iter__ = __array_ufunc__ = None

    def __setitem__(self, index: Any, value: Any) -> None:
        """It stays unknown."""

    def add(self, *_: Any) -> None:
        """As to a set."""

    update = discard = add

    def _decide(self, *_: Any) -> bool:
        if (answer := quiet_answer(sys._getframe(1))) is None:
            raise TypeError("the value is read")
        return answer

    __bool__ = __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = _decide


class _UnreadIterator(Unread):
    def __init__(self, real: Any) -> None:
        self._real, self._exporter = real, threading.get_ident()

    def __next__(self) -> Any:
        return Unread() if threading.get_ident() == self._exporter else next(self._real)

    def __bool__(self, *_: Any) -> bool:
        return True

    def send(self, message: Any) -> Any:
        answer = self._real.send(message)
        return answer if answer is None or threading.get_ident() != self._exporter else Unread()

    def __call__(self) -> Any:
        return Unread() if threading.get_ident() == self._exporter else self._real()


def is_iterator(value: Any) -> bool:
    """Or a tuple with one, or a function that advances one. Only one of the user's own class shows that it has."""
    if type(value) is tuple:
        return any(map(is_iterator, value))
    if type(value) is functools.partial:
        return value.func is next
    if issubclass(type(value), types.MethodWrapperType):
        return str(value.__name__) == "__next__"
    return hasattr(type(value), "__next__") and type(value).__module__ in ("builtins", "itertools")


def one_round(value: Any) -> tuple[int, ...] | None:
    """The ids of what an endless `repeat`, or a `cycle` that has seen all its values, gives next. It stays as it is."""
    if type(value) is itertools.repeat and operator.length_hint(value, -1) < 0:
        return (id(next(value)),)
    if type(value) is not itertools.cycle:
        return None
    parts = gc.get_referents(value)
    if any(operator.length_hint(x, 1) for x in parts if isinstance(x, Iterator)):
        return None
    return tuple(map(id, itertools.islice(value, sum(len(x) for x in parts if type(x) is list))))


def unread(value: Any) -> Any:
    if type(value) is tuple and is_iterator(value):
        return tuple(unread(x) if is_iterator(x) else x for x in value)
    return _UnreadIterator(value) if is_iterator(value) else Unread()
