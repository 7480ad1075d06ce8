"""Values that stand in for a model's notes, and show whether a call depends on them."""

import ctypes
import functools
import gc
import io
import itertools
import math
import operator
import queue
import random
import sys
import threading
import types
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils import _pytree

from .handlers import may_be_caught
from .kinds import Kinded, kind_of_arithmetic, note_read, sources_of
from .messages import Log, quiet_answer
from .texts import is_for_a_message, is_formatted_for_a_message

_HOMES_OF_ITERATORS = "_collections", "_csv", "builtins", "itertools", "numpy", "torch"  # No search enters these.
_QUEUES = queue.Queue, queue.SimpleQueue, random.SystemRandom  # None shows that it has been drawn from.
_TEXT = "<unknown at 0x0>"  # Like that of any object with more to it than its text.
_NUMBER = 7_000_000_007  # For `%d`. A float is NaN.


def has_unread_text(value: Any) -> bool:
    texts = (x for x in _pytree.tree_leaves(value) if type(x) is str)
    return any(part in x for x in texts for part in (_TEXT, str(_NUMBER), "nan", "NAN"))


def _may_raise() -> None:
    """The real value's method may, in a later call."""
    if may_be_caught(caller := sys._getframe(2)):
        note_read(caller)


def _arithmetic(least: type, divisor: int | None = None) -> Callable[..., "Unread"]:
    """`least` is `object` if the result's type may depend on the values."""

    def method(*operands: Any, **_: Any) -> Any:
        if divisor is not None and issubclass(type(operands[divisor]), Unread):
            _may_raise()
        kind = kind_of_arithmetic(operands, least)
        return Unread()._of_kind(kind, () if kind is object else sources_of(*operands))

    return method


class Unread(Kinded):
    """In place of a value that a model may only note, compute other notes from, or use to time its messages."""

    __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = __neg__ = __abs__ = _arithmetic(int)
    __floordiv__ = __mod__ = _arithmetic(int, 1)
    __rfloordiv__, __truediv__, __rtruediv__ = _arithmetic(int, 0), _arithmetic(float, 1), _arithmetic(float, 0)
    __pow__ = __rpow__ = __round__ = max = mean = min = std = sum = _arithmetic(object)
    __iter__ = __array_ufunc__ = None

    def __getitem__(self, index: Any) -> Any:
        _may_raise()
        return Unread()

    def __setitem__(self, index: Any, value: Any) -> None:
        """It stays unknown."""

    def add(self, *_: Any) -> None:
        """As to a set."""

    update = discard = add

    def __repr__(self, *_: Any) -> str:
        if not is_for_a_message(sys._getframe(1)):
            raise TypeError("the value's text is read")
        return _TEXT

    __format__ = __repr__

    def __int__(self) -> int:
        if not is_formatted_for_a_message(sys._getframe(1)):
            raise TypeError("the value is read")
        return _NUMBER

    def __float__(self) -> float:
        if not is_formatted_for_a_message(sys._getframe(1)):
            raise TypeError("the value is read")
        return math.nan

    def __sizeof__(self) -> int:
        note_read(sys._getframe(1))
        return 0

    __length_hint__ = __sizeof__

    def _decide(self, *_: Any) -> bool:
        if (answer := quiet_answer(sys._getframe(1))) is None:
            note_read(sys._getframe(1))  # In another thread, the error wouldn't show.
            raise TypeError("the value is read")
        return answer

    __bool__ = __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = _decide


class _UnreadIterator(Unread):
    def __init__(self, real: Any) -> None:
        self._real, self._exporter = real, threading.get_ident()

    def __next__(self) -> Any:
        _may_raise()
        return Unread() if threading.get_ident() == self._exporter else next(self._real)

    def __bool__(self, *_: Any) -> bool:
        return True

    def send(self, message: Any) -> Any:
        answer = self._real.send(message)
        return answer if answer is None or threading.get_ident() != self._exporter else Unread()

    def __call__(self) -> Any:
        _may_raise()
        return Unread() if threading.get_ident() == self._exporter else self._real()


class WriteOnly(Unread, Log):
    """In place of a container that grows. A call can read only what it has added itself, from the end."""

    def __init__(self) -> None:
        self._added: list[Any] = []
        self.append, self.extend = self._added.append, self._added.extend

    def __getitem__(self, index: Any) -> Any:
        if type(index) is not int or not -len(self._added) <= index < 0:
            _may_raise()
            return Unread()
        entry = self._added[index]
        return Unread() if has_unread_text(entry) else entry

    def __iadd__(self, entries: Any) -> "WriteOnly":
        self.extend(entries)
        return self

    def __setitem__(self, *_: Any) -> None:
        self.clear()

    def clear(self, *_: Any) -> None:
        self._added.clear()

    def pop(self, *_: Any) -> Unread:
        _may_raise()
        self.clear()
        return Unread()

    def __array__(self, *_: Any, **__: Any) -> Any:
        raise TypeError("the log is read")  # NumPy would take it for one element.

    __delitem__ = appendleft = insert = clear
    popleft = pop


class UnreadDraws(Unread):
    """In place of a random generator, or one of its methods. PyTorch and other threads get the real one."""

    def __init__(self, real: Any) -> None:
        self._real, self._exporter = real, threading.get_ident()

    def _is_for_the_program(self) -> bool:
        home = str(sys._getframe(2).f_globals.get("__name__")).partition(".")[0]
        return threading.get_ident() == self._exporter and home not in ("loomsplit", "sympy", "torch")

    def __getattr__(self, name: str) -> Any:
        return UnreadDraws(getattr(self._real, name)) if self._is_for_the_program() else getattr(self._real, name)

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        if not self._is_for_the_program():
            return self._real(*arguments, **keywords)
        if self._real.__name__ in ("shuffle", "setstate", "set_state") or "out" in keywords:
            raise TypeError("the draw is no result")
        if self._real.__name__ != "put" or arguments[1:] or keywords:  # A full queue makes a plain one wait.
            _may_raise()
        return Unread()


class _UnreadQueue(UnreadDraws):
    def __bool__(self, *_: Any) -> bool:
        return True


def _is_a_queue(value: Any) -> bool:
    """Or one of its methods."""
    return issubclass(type(value.__self__ if issubclass(type(value), types.MethodType) else value), _QUEUES)


def is_iterator(value: Any) -> bool:
    """Or a queue, a tuple with one, or a function that advances one. Only the user's own shows that it has."""
    if issubclass(type(value), tuple):
        return any(map(is_iterator, value))
    if type(value) is functools.partial:
        return value.func is next or is_iterator((value.func, *value.args, *value.keywords.values()))
    if issubclass(type(value), types.MethodWrapperType):
        return str(value.__name__) == "__next__"
    if _is_a_queue(value):
        return True
    home = str(type(value).__module__).partition(".")[0]
    return hasattr(type(value), "__next__") and home in _HOMES_OF_ITERATORS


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


def rebuilt(whole: Any, new_part: Callable[[Any], Any]) -> Any:
    """Like a tuple, a partial function or a container's method, with other parts. Otherwise None."""
    if issubclass(type(whole), tuple):
        return tuple.__new__(type(whole), map(new_part, whole))
    if type(whole) is functools.partial:
        keywords = {name: new_part(x) for name, x in whole.keywords.items()}
        return functools.partial(*map(new_part, (whole.func, *whole.args)), **keywords)
    is_a_method = isinstance(whole, types.BuiltinMethodType)
    return getattr(new_part(whole.__self__), whole.__name__, None) if is_a_method else None


def unread(value: Any) -> Any:
    is_a_whole = issubclass(type(value), tuple) or (type(value) is functools.partial and value.func is not next)
    if is_a_whole and is_iterator(value):
        return rebuilt(value, lambda part: unread(part) if is_iterator(part) else part)
    return _stand_in_for(value)._of_kind(type(value))


def _stand_in_for(value: Any) -> Unread:
    if _is_a_queue(value):
        return _UnreadQueue(value)
    if issubclass(type(value), io.IOBase):
        vars(file := Unread()).update(write=value.write, writelines=value.writelines, flush=value.flush)
        return file
    if issubclass(type(value), ctypes._SimpleCData):
        vars(cell := Unread()).update(value=Unread())
        return cell
    return _UnreadIterator(value) if is_iterator(value) else Unread()
