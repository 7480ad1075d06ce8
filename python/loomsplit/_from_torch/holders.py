"""The places in which a call can leave something: its modules, and whatever else its variables reach."""

import collections
import contextlib
import dataclasses
import functools
import gc
import inspect
import random
import sys
import threading
import types
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._subclasses.fake_tensor import is_fake
from torch.utils import _pytree

from .._nests.caches import is_cache, parts_of
from .._nests.nest import child_name
from .probes import Unread, is_iterator
from .variables import ATOMS, names_in, variables_of

ABSENT = object()
BLANK = "_is_loomsplits_blank"  # A rehearsal's tensors have this attribute.
_GENERATORS = np.random.BitGenerator, np.random.Generator, np.random.RandomState, np.random.SeedSequence, random.Random
_NEAR = 5
_LONGEST_NAME = 400  # Along a linked list, they would grow without end.
_CONTAINERS = dict, list, collections.deque
_FROZEN = frozenset, set, tuple, types.MappingProxyType, *map(type, ({}.items(), {}.keys(), {}.values()))
_LIBRARIES = {"logging", "loomsplit", "numpy", "torch"}  # Their own variables hold nothing of a model's.
# Their objects may hold a model's tensors, but count only for themselves, and often in other threads.
_TOOLS = sys.stdlib_module_names - {"argparse", "builtins", "collections", "functools", "types"} | {"tqdm"}


def leaves(value: Any) -> list[Any]:
    return list(_pytree.tree_leaves([parts_of(x) if is_cache(x) else x for x in _pytree.tree_leaves(value)]))


def has_fakes(value: Any) -> bool:
    return any(isinstance(x, torch.Tensor) and (is_fake(x) or BLANK in vars(x)) for x in leaves(value))


def has_unread(value: Any) -> bool:
    return any(issubclass(type(x), Unread) for x in leaves(value))


def _home_of(value: Any) -> str:
    home = value.__module__ if inspect.isfunction(value) or isinstance(value, type) else type(value).__module__
    return str(home).partition(".")[0]


def _users_classes(kind: type) -> list[type]:
    homes = ((base, _home_of(base)) for base in kind.__mro__)
    return [base for base, home in homes if home not in _LIBRARIES and home not in sys.stdlib_module_names]


def _slots_of(value: Any) -> dict[str, Any]:
    if isinstance(value, types.FunctionType):
        return {"defaults": vars(types.FunctionType)["__defaults__"]}
    members = (item for base in _users_classes(type(value)) if "__slots__" in vars(base) for item in vars(base).items())
    return {name: slot for name, slot in members if inspect.ismemberdescriptor(slot)}


@dataclasses.dataclass(eq=False)
class Holder:
    """A container, a closure's cell, a class, an object's slots, or a function's defaults."""

    name: str
    held: Any
    is_a_modules: bool
    is_a_tools: bool
    keeper: str  # The name of the module that leads to it, if one does.
    used_keys: set[str] | None = None  # Of a Python module's variables, those that the code names.

    def items(self) -> dict[Any, Any]:
        if isinstance(self.held, types.CellType):
            return dict(zip([""], gc.get_referents(self.held)))
        if isinstance(self.held, type):
            return dict(vars(self.held))
        if isinstance(self.held, _CONTAINERS):
            # A subclass's own `items` may do anything, such as load modules.
            return dict(dict.items(self.held) if isinstance(self.held, dict) else enumerate(list(self.held)))
        found = {}
        for name, slot in _slots_of(self.held).items():
            with contextlib.suppress(AttributeError):
                found[name] = slot.__get__(self.held)
        return found

    def put(self, key: Any, value: Any) -> None:
        held: Any = self.held
        if isinstance(held, types.CellType):
            held.cell_contents = None if value is ABSENT else value
        elif isinstance(held, type):
            type.__delattr__(held, key) if value is ABSENT else type.__setattr__(held, key, value)
        elif isinstance(held, _CONTAINERS):
            held.__delitem__(key) if value is ABSENT else held.__setitem__(key, value)
        else:
            slot = _slots_of(held)[key]
            slot.__delete__(held) if value is ABSENT else slot.__set__(held, value)

    def changes(self, before: Mapping[Any, Any]) -> dict[Any, Any]:
        now = dict.fromkeys(before, ABSENT) | self.items()
        return {key: x for key, x in now.items() if x is not before.get(key, ABSENT)}

    def is_sequence(self) -> bool:
        return isinstance(self.held, list | collections.deque)

    def refill(self, entries: Iterable[Any]) -> None:
        self.held.clear()
        self.held.extend(entries)

    def is_log(self) -> bool:
        return self.is_sequence() and not self.is_a_modules

    def is_the_models(self, key: Any) -> bool:
        return not self.is_a_tools and (self.used_keys is None or key in self.used_keys)

    def restore(self, before: Mapping[Any, Any], changed_by_others: threading.Event) -> None:
        """All of a module that no other thread has changed. Elsewhere, only what would be left without data."""
        changes = self.changes(before).items()
        is_whole = self.is_a_modules and not changed_by_others.is_set()
        keys = [key for key, x in changes if is_whole or has_fakes(x) or has_unread(x)]
        if keys and self.is_sequence():
            self.refill(before.values())
            return
        for key in keys:
            self.put(key, before.get(key, ABSENT))


Place = tuple[Holder, Any]  # With a key.


class Fixed(NamedTuple):
    """A value that is held, among other places, where nothing else can be put."""

    name: str
    value: Any
    wholes: list[Any]  # Such as tuples.


class _Step(NamedTuple):
    name: str
    value: Any
    is_a_modules: bool = False
    is_a_tools: bool = False
    keeper: str = ""
    depth: int = 0
    is_in_a_library: bool = False  # Whether a library's code lies on the way.


def _built_in_parts(value: Any) -> list[Any]:
    """What it holds in places where nothing else can be put."""
    kind = type(value)
    if issubclass(kind, np.ndarray):
        return list(value.flat) if value.dtype == object else []
    if issubclass(kind, weakref.ref):
        return [weakref.ref.__call__(value)]
    if issubclass(kind, types.BuiltinMethodType | types.MethodWrapperType):
        return [value.__self__]
    if issubclass(kind, functools.partial):
        return [*value.args, *value.keywords.values()]
    if issubclass(kind, dict):
        return [*dict.keys(value), value.default_factory if kind is collections.defaultdict else None]
    return gc.get_referents(value) if issubclass(kind, _FROZEN) else []


def _is_a_librarys_code(value: Any) -> bool:
    if not issubclass(type(value), type | types.FunctionType):
        return False
    home = sys.modules.get(str(value.__module__))
    return "-packages" in str(getattr(home, "__file__", "")) or _home_of(value) in sys.stdlib_module_names


def is_users_module(value: Any) -> bool:
    if not issubclass(type(value), types.ModuleType) or "-packages" in str(vars(value).get("__file__")):
        return False
    return (home := value.__name__.partition(".")[0]) not in _LIBRARIES and home not in sys.stdlib_module_names


class Reach:
    """One search, from the modules and the callee. It puts off what lies far within libraries' code."""

    def __init__(self, callee: Any, modules: Mapping[str, Any]) -> None:
        self.callee = callee
        self.generators: list[tuple[str, Any]] = []
        self.fixed: dict[int, Fixed] = {id(callee): Fixed("", callee, [None])}  # By the values' ids.
        self.caches: list[Any] = []
        self.code: set[types.CodeType] = set()
        self._holders: dict[int, Holder] = {}
        self._seen: dict[int, Any] = {}
        self._far: list[_Step] = []
        self._search([*map(_Step, modules, modules.values()), _Step("", callee)], _NEAR)

    def finish(self) -> None:
        """State may lie anywhere. Only guesses from names, as of what is a cache, would suffer from so much code."""
        self._search(self._far, sys.maxsize)

    def _search(self, starts: list[_Step], library_depth: int) -> None:
        pending, self._far = collections.deque(starts), []
        while pending:
            step = pending.popleft()
            if step.is_in_a_library and step.depth > library_depth:
                self._far.append(step)
            elif id(step.value) not in self._seen and not issubclass(type(step.value), types.ModuleType):
                self._seen[id(step.value)] = step.value
                pending += self._visit(step)
        self.holders = list(self._holders.values())

    def _add(self, step: _Step, held: Any) -> Holder:
        holder = Holder(step.name, held, step.is_a_modules, step.is_a_tools, step.keeper)
        return self._holders.setdefault(id(held), holder)

    def _visit(self, step: _Step) -> Iterator[_Step]:
        name, value, kind = step.name, step.value, type(step.value)
        is_module = issubclass(kind, torch.nn.Module)
        step = step._replace(
            is_a_modules=is_module or (step.is_a_modules and issubclass(kind, (tuple, *_CONTAINERS))),
            is_a_tools=not is_module and (step.is_a_tools or _home_of(value) in _TOOLS),
            keeper=name if is_module else step.keeper,
            is_in_a_library=step.is_in_a_library or _is_a_librarys_code(value),
        )
        parts: dict[Any, Any] = {}
        fixed = [part for part in _built_in_parts(value) if type(part) not in ATOMS]
        if issubclass(kind, _GENERATORS):
            self.generators.append((name, value))
        elif kind is functools._lru_cache_wrapper:
            self.caches.append(value)
        elif kind in (staticmethod, classmethod, property):
            yield step._replace(value=value.fget if kind is property else value.__func__)
        elif inspect.ismethod(value):
            yield step._replace(value=value.__func__)
            parts = {name: value.__self__}
        elif is_module:
            for held in vars(value), value._buffers, value._parameters:
                if isinstance(held, dict):
                    self._add(step, held)
            parts = variables_of(name, value) | {base.__name__: base for base in _users_classes(kind)}
        elif issubclass(kind, _CONTAINERS):
            parts = variables_of(name, self._add(step, value).items())
        elif _home_of(value) in _LIBRARIES:
            parts = variables_of(name, self._add(step, vars(value)).items()) if issubclass(kind, torch.Tensor) else {}
        elif isinstance(value, type):
            parts = self._add(step := step._replace(keeper=""), value).items()
        elif inspect.isfunction(value):
            parts = self._parts_of_function(step := step._replace(keeper=""))
            fixed = [part for part in value.__defaults__ or () if type(part) not in ATOMS]
        else:
            parts = variables_of(name, value) | {base.__name__: base for base in _users_classes(kind)}
            if isinstance(attributes := getattr(value, "__dict__", None), dict):
                self._add(step, attributes)
            if _slots_of(value):
                parts |= variables_of(name, self._add(step, value).items())
        for part in () if step.is_a_tools else fixed:
            whole = value.__defaults__ if inspect.isfunction(value) else value
            self.fixed.setdefault(id(part), Fixed(name, part, [])).wholes.append(whole)
        for key, part in *parts.items(), *((name, part) for part in fixed):
            if type(part) not in ATOMS:
                yield step._replace(name=str(key)[-_LONGEST_NAME:], value=part, depth=step.depth + 1)

    def _parts_of_function(self, step: _Step) -> dict[Any, Any]:
        function, used = step.value, set(names_in(step.value.__code__))
        self.code.add(function.__code__)
        parts = variables_of(step.name, function)
        scopes = {"": function.__globals__} | {key: vars(x) for key, x in parts.items() if is_users_module(x)}
        if _home_of(function) in sys.stdlib_module_names:  # It may wrap the user's code, but names none.
            parts, scopes = {key: x for key, x in parts.items() if key in function.__code__.co_freevars}, {}
        for name, scope in scopes.items():
            holder = self._add(step._replace(name=name), scope)
            holder.used_keys = (holder.used_keys or set()) | used
            parts = {child_name(name, key): scope[key] for key in sorted(used & scope.keys())} | parts
        for key, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
            self._add(step._replace(name=key), cell)
        defaults = dict[Any, Any](enumerate(function.__defaults__ or ())) | (function.__kwdefaults__ or {})
        if any(is_iterator(x) or issubclass(type(x), (*_CONTAINERS, np.ndarray)) for x in defaults.values()):
            for held in function, function.__kwdefaults__ or {}:
                self._add(step, held)
        own = defaults | self._add(step, vars(function)).items()
        return {f"{function.__name__}.{key}": x for key, x in own.items()} | parts
