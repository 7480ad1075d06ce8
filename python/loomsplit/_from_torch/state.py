"""What a call changes outside its arguments: in its modules, and in whatever else its variables reach."""

import collections
import contextlib
import functools
import gc
import inspect
import pickle
import random
import types
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._subclasses.fake_tensor import is_fake
from torch.utils import _pytree

from .._nests.caches import is_cache, parts_of
from .._nests.nest import child_name
from .variables import SEARCHED_DEPTH, variables_of

_GENERATORS = np.random.Generator, np.random.RandomState, random.Random
_CONTAINERS = dict, list, collections.deque
_LIBRARIES = {"logging", "loomsplit", "numpy", "torch"}  # Their own variables hold nothing of a model's.
_ABSENT = object()
_MANY_CALLS = 25_200  # A multiple of the usual periods.


def _leaves(value: Any) -> list[Any]:
    return list(_pytree.tree_leaves([parts_of(x) if is_cache(x) else x for x in _pytree.tree_leaves(value)]))


def _has_fakes(value: Any) -> bool:
    return any(isinstance(x, torch.Tensor) and is_fake(x) for x in _leaves(value))


def _is_number(value: Any) -> bool:
    return issubclass(type(value), (int, float))


class _Unread:
    """In place of a number that a module may only note or add to."""

    def __add__(self, _: Any) -> "_Unread":
        return self

    __radd__ = __sub__ = __add__

    def __bool__(self) -> bool:
        raise TypeError("the number is read")

    def __eq__(self, _: Any) -> bool:
        return bool(self)


class _Holder(NamedTuple):
    """A container, or a closure's cell."""

    name: str
    held: Any
    is_a_modules: bool

    def items(self) -> dict[Any, Any]:
        if isinstance(self.held, types.CellType):
            return dict(zip([""], gc.get_referents(self.held)))
        # A subclass's own `items` may do anything, such as load modules.
        return dict(dict.items(self.held) if isinstance(self.held, dict) else enumerate(list(self.held)))

    def changes(self, before: Mapping[Any, Any]) -> dict[Any, Any]:
        now = dict.fromkeys(before, _ABSENT) | self.items()
        return {key: x for key, x in now.items() if x is not before.get(key, _ABSENT)}

    def is_log(self) -> bool:
        return isinstance(self.held, list) and not self.is_a_modules

    def takes_notes(self) -> bool:
        return isinstance(self.held, dict) and self.is_a_modules

    def restore(self, before: Mapping[Any, Any]) -> None:
        """All of a module, and elsewhere only what would be left without data."""
        keys = [key for key, x in self.changes(before).items() if self.is_a_modules or _has_fakes(x)]
        if isinstance(self.held, dict):
            for key in keys:
                if key in before:
                    self.held[key] = before[key]
                else:
                    del self.held[key]
        elif keys and isinstance(self.held, types.CellType):
            self.held.cell_contents = before.get("")
        elif keys:
            self.held.clear()
            self.held.extend(before.values())


def _is_a_librarys(value: Any) -> bool:
    home = value.__module__ if inspect.isfunction(value) or isinstance(value, type) else type(value).__module__
    return str(home).partition(".")[0] in _LIBRARIES


class State:
    """It serves to refuse at the import, and to tidy up. Whatever it misses makes a submission's export differ."""

    def __init__(self, callee: Any, modules: Mapping[str, Any]) -> None:
        self.changed: dict[str, None] = {}  # Names, in order.
        self._roots = [(name, x, 0, True) for name, x in modules.items()] + [("", callee, 0, False)]
        self._holders: list[_Holder] = []
        self._first_items: list[dict[Any, Any]] = []
        self._generators: dict[str, Any] = {}
        self._caches: list[Any] = []
        self.notes: list[tuple[Any, Any]] = []  # The dicts and keys of the modules' numbers that the last call changed.
        self.logs: list[list[Any]] = []  # The lists outside modules to which it added tensors.

    def _search(self) -> None:
        pending, seen = collections.deque(self._roots), {}

        def add(name: str, held: Any, is_a_modules: bool) -> None:
            if id(held) not in seen:
                seen[id(held)] = held
                self._holders.append(_Holder(name, held, is_a_modules))

        while pending:
            name, value, depth, is_a_modules = pending.popleft()
            kind, is_module = type(value), issubclass(type(value), torch.nn.Module)
            if id(value) in seen or depth > SEARCHED_DEPTH or inspect.ismodule(value):
                continue
            parts: Mapping[Any, Any] = {}
            if kind in _GENERATORS:
                self._generators[name] = value
            elif kind is functools._lru_cache_wrapper:
                self._caches.append(value)
            elif is_module:
                for held in vars(value), value._buffers, value._parameters:
                    if isinstance(held, dict):
                        add(name, held, True)
                parts = variables_of(name, value) | {base.__name__: base for base in kind.__mro__[:2]}
            elif issubclass(kind, _CONTAINERS):
                add(name, value, is_a_modules)
                parts = variables_of(name, self._holders[-1].items())
            elif inspect.ismethod(value):
                pending += [(name, value.__self__, depth + 1, False), (name, value.__func__, depth, False)]
            elif not _is_a_librarys(value):
                parts = vars(value) if isinstance(value, type) else variables_of(name, value)
                if inspect.isfunction(value):
                    add("", value.__globals__, False)
                    for key, cell in zip(value.__code__.co_freevars, value.__closure__ or ()):
                        add(key, cell, False)
                elif isinstance(attributes := getattr(value, "__dict__", None), dict):
                    add(name, attributes, False)
            seen[id(value)] = value
            is_a_modules = is_module or (is_a_modules and issubclass(kind, (tuple, *_CONTAINERS)))
            pending += [(str(key), part, depth + 1, is_a_modules) for key, part in parts.items()]

    def _draws(self) -> dict[str, bytes]:
        states = {"numpy.random": np.random.get_state(legacy=False), "random": random.getstate(), **self._generators}
        return {name: pickle.dumps(state) for name, state in states.items()}

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Around an export, which leaves fake tensors behind, and copies in place of its modules' containers."""
        self._search()
        before = [holder.items() for holder in self._holders]
        try:
            yield
        finally:
            for holder, items in zip(self._holders, before):
                holder.restore(items)
            for cache in self._caches:
                if _has_fakes(gc.get_referents(cache)):
                    cache.cache_clear()
            self._holders, self._first_items = [], []

    @contextlib.contextmanager
    def noting_changes(self) -> Iterator[None]:
        """Around a call within the export."""
        before, draws = [holder.items() for holder in self._holders], self._draws()
        self._first_items = self._first_items or before
        yield
        self.changed |= {name: None for name, state in self._draws().items() if state != draws[name]}
        self.notes, self.logs = [], []
        for holder, items in zip(self._holders, before):
            changes = holder.changes(items)
            keys = [key for key in changes if not str(key).startswith("__")]  # Those are Dynamo's.
            self.changed |= {child_name(holder.name, key).removesuffix("."): None for key in keys}
            if holder.takes_notes():
                numbers = [key for key in keys if _is_number(changes[key])]
                self.notes += [(holder.held, key) for key in numbers if repr(changes[key]) != repr(items.get(key))]
            elif holder.is_log() and _has_fakes(holder.held[len(items):]):
                self.logs.append(holder.held)

    @contextlib.contextmanager
    def aged(self) -> Iterator[None]:
        """Around a call, which fails or computes something else if it depends on the notes or the logs."""
        notes = [(held, key, held[key]) for held, key in self.notes]
        logs = [(log, list(log)) for log in self.logs]
        for held, key, _ in notes:
            held[key] = _Unread()
        for log, _ in logs:
            log[:] = [_Unread()] * (_MANY_CALLS - 1)
        try:
            yield
        finally:
            for held, key, number in notes:
                held[key] = number
            for log, entries in logs:
                log[:_MANY_CALLS - 1] = entries

    def left_behind(self) -> list[Any]:
        """The tensors that the calls have stored, and modules' numbers. Notes and logs are left to `aged`."""
        found = []
        for holder, items in zip(self._holders, self._first_items):
            kinds = (torch.Tensor, int, float, torch.SymInt, torch.SymFloat) if holder.is_a_modules else torch.Tensor
            for key, value in holder.changes(items).items():
                if holder.takes_notes() and _is_number(value):
                    found += [] if _is_number(items.get(key)) else [0]  # A dict of them mustn't grow.
                elif key in items or not holder.is_log():
                    found += [x for x in _leaves(value) if isinstance(x, kinds)]
        return found
