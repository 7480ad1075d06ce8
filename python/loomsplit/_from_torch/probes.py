"""Values that stand in for a model's notes, and show whether a call depends on them."""

import contextlib
import ctypes
import functools
import gc
import io
import itertools
import operator
import queue
import sys
import threading
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any
from unittest.mock import patch

from torch.utils import _pytree

from .homes import is_the_programs
from .kinds import Kinded, kind_of_arithmetic, sources_of
from .messages import Log, quiet_answer
from .texts import is_for_a_message

_HOMES_OF_ITERATORS = "_collections", "_csv", "builtins", "itertools", "numpy", "torch"  # No search enters these.
_QUEUES = queue.Queue, queue.SimpleQueue
_TEXT = "<unknown at 0x0>"  # Like that of any object with more to it than its text.


def has_unread_text(value: Any) -> bool:
    return any(type(x) is str and _TEXT in x for x in _pytree.tree_leaves(value))


def _arithmetic(least: type) -> Callable[..., "Unread"]:
    """`least` is `object` if the result's type may depend on the values."""

    def method(*operands: Any, **_: Any) -> Any:
        kind = kind_of_arithmetic(operands, least)
        return Unread()._of_kind(kind, () if kind is object else sources_of(*operands))

    return method


class Unread(Kinded):
    """In place of a value that a model may only note, compute other notes from, or use to time its messages."""

    __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = _arithmetic(int)
    __floordiv__ = __rfloordiv__ = __mod__ = __neg__ = __abs__ = _arithmetic(int)
    __truediv__ = __rtruediv__ = _arithmetic(float)
    __pow__ = __rpow__ = __round__ = max = mean = min = std = sum = _arithmetic(object)
    __iter__ = __array_ufunc__ = None

    def __getitem__(self, index: Any) -> Any:
        return Unread()

    def __setitem__(self, index: Any, value: Any) -> None:
        """It stays unknown."""

    def add(self, *_: Any) -> None:
        """As to a set."""

    update = discard = add

    def __repr__(self) -> str:
        if not is_for_a_message(sys._getframe(1)):
            raise TypeError("the value's text is read")
        return _TEXT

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


class WriteOnly(Unread, Log):
    """In place of a container that grows. A call can read only what it has added itself, from the end."""

    def __init__(self) -> None:
        self._added: list[Any] = []
        self.append, self.extend = self._added.append, self._added.extend

    def __getitem__(self, index: Any) -> Any:
        if type(index) is not int or not -len(self._added) <= index < 0:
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
        self.clear()
        return Unread()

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
        return Unread()


class _UnreadQueue(UnreadDraws):
    def __bool__(self, *_: Any) -> bool:
        return True


def is_iterator(value: Any) -> bool:
    """Or a queue, a tuple with one, or a function that advances one. Only the user's own shows that it has."""
    if issubclass(type(value), tuple):
        return any(map(is_iterator, value))
    if type(value) is functools.partial:
        return value.func is next or is_iterator((value.func, *value.args, *value.keywords.values()))
    if issubclass(type(value), types.MethodWrapperType):
        return str(value.__name__) == "__next__"
    if issubclass(type(value), _QUEUES):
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
    if issubclass(type(value), _QUEUES):
        return _UnreadQueue(value)
    if issubclass(type(value), io.IOBase):
        vars(file := Unread()).update(write=value.write, writelines=value.writelines, flush=value.flush)
        return file
    if issubclass(type(value), ctypes._SimpleCData):
        vars(cell := Unread()).update(value=Unread())
        return cell
    return _UnreadIterator(value) if is_iterator(value) else Unread()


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
