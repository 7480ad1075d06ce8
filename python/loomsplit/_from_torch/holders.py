"""The places in which a call can leave something: its modules, and whatever else its variables reach."""

import collections
import contextlib
import contextvars
import dataclasses
import functools
import gc
import inspect
import logging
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
from .datasets import ATOMS, Dataset, as_dataset
from .homes import LIBRARIES, home_of, is_a_librarys_code, is_users_module, slots_of, users_classes
from .probes import Unread, is_iterator
from .variables import names_in, variables_of

ABSENT = object()
BLANK = "_is_loomsplits_blank"  # The memory of a rehearsal's tensors has this attribute, also in a `Parameter`.
_GENERATORS = np.random.BitGenerator, np.random.Generator, np.random.RandomState, np.random.SeedSequence, random.Random
_NEAR = 5
_LONGEST_NAME = 400  # Along a linked list, they would grow without end.
CONTAINERS = dict, list, collections.deque
_FROZEN = frozenset, set, tuple, types.MappingProxyType, *map(type, ({}.items(), {}.keys(), {}.values()))
_HELPERS = np.vectorize, torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler  # Libraries' that are searched.
_KEEPERS = {"_contextvars", "_thread", "argparse", "builtins", "collections", "functools", "types", "weakref"}
# Their objects may hold a model's tensors, but count only for themselves, and often in other threads.
_TOOLS = sys.stdlib_module_names - _KEEPERS | {"tqdm"}


def leaves(value: Any) -> list[Any]:
    return list(_pytree.tree_leaves([parts_of(x) if is_cache(x) else x for x in _pytree.tree_leaves(value)]))


def _is_blank(tensor: Any) -> bool:
    with torch._C.DisableTorchFunction():
        is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
        return is_plain and hasattr(torch.func.debug_unwrap(tensor).untyped_storage(), BLANK)


def has_fakes(value: Any) -> bool:
    return any(isinstance(x, torch.Tensor) and (is_fake(x) or _is_blank(x)) for x in leaves(value))


def leads_to_fakes(value: Any) -> bool:
    """Also through attributes, as when a call makes an object for its cache."""
    pending, seen = [value], {}
    while pending:
        if id(x := pending.pop()) in seen or type(x) in ATOMS:
            continue
        seen[id(x)] = x
        if issubclass(type(x), torch.Tensor) and has_fakes(x):
            return True
        if issubclass(type(x), (tuple, *CONTAINERS, types.SimpleNamespace, torch.nn.Module)) or _is_an_object(x):
            pending += gc.get_referents(x)
    return False


def _is_an_object(value: Any) -> bool:
    return bool(users_classes(type(value))) and not issubclass(type(value), type | types.ModuleType)


def _is_a_tool(value: Any) -> bool:
    """A `multiprocessing.Value` is only a lock around a number."""
    return home_of(value) in _TOOLS and type(value).__module__ != "multiprocessing.sharedctypes"


def has_unread(value: Any) -> bool:
    return any(issubclass(type(x), Unread) for x in leaves(value))


@dataclasses.dataclass(eq=False)
class Holder:
    """A container, a closure's cell, a class, an object's slots, or a function's defaults."""

    name: str
    held: Any
    is_a_modules: bool
    is_a_tools: bool
    keeper: str  # The name of the module that leads to it, if one does.
    used_keys: set[str] | None = None  # Of a Python module's variables, those that the code names.
    is_slots: bool = False  # A container may have slots too.

    def items(self) -> dict[Any, Any]:
        if isinstance(self.held, types.CellType):
            return dict(zip([""], gc.get_referents(self.held)))
        if isinstance(self.held, type):
            return dict(vars(self.held))
        if isinstance(self.held, CONTAINERS) and not self.is_slots:
            # A subclass's own `items` may do anything, such as load modules.
            if isinstance(self.held, collections.OrderedDict):
                return dict(collections.OrderedDict.items(self.held))
            return dict(dict.items(self.held) if isinstance(self.held, dict) else enumerate(list(self.held)))
        found = {}
        for name, slot in slots_of(type(self.held)).items():
            with contextlib.suppress(AttributeError):
                found[name] = slot.__get__(self.held)
        return found

    def put(self, key: Any, value: Any) -> None:
        held: Any = self.held
        if isinstance(held, types.CellType):
            held.cell_contents = None if value is ABSENT else value
        elif isinstance(held, type):
            type.__delattr__(held, key) if value is ABSENT else type.__setattr__(held, key, value)
        elif isinstance(held, CONTAINERS) and not self.is_slots:
            held.__delitem__(key) if value is ABSENT else held.__setitem__(key, value)
        else:
            slot = slots_of(type(held))[key]
            slot.__delete__(held) if value is ABSENT else slot.__set__(held, value)

    def changes(self, before: Mapping[Any, Any]) -> dict[Any, Any]:
        now = dict.fromkeys(before, ABSENT) | self.items()
        return {key: x for key, x in now.items() if x is not before.get(key, ABSENT)}

    def identity(self) -> tuple[int, bool]:
        return id(self.held), self.is_slots

    def is_sequence(self) -> bool:
        return isinstance(self.held, list | collections.deque) and not self.is_slots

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
        keys = [key for key, x in changes if is_whole or leads_to_fakes(x) or has_unread(x)]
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
    if kind is contextvars.ContextVar:
        return [value.get(None)]
    if kind is functools._lru_cache_wrapper:
        return _results_in(value)
    if issubclass(kind, types.BuiltinMethodType | types.MethodWrapperType):
        return [value.__self__]
    if issubclass(kind, functools.partial):
        return [*value.args, *value.keywords.values()]
    if issubclass(kind, dict):
        return [*dict.keys(value), value.default_factory if kind is collections.defaultdict else None]
    return gc.get_referents(value) if issubclass(kind, _FROZEN) else []


def _results_in(cache: Any) -> list[Any]:
    """Those of an `lru_cache`, which may be the one object that all calls share."""
    if home_of(getattr(cache, "__wrapped__", None)) in sys.stdlib_module_names:  # As `typing`'s, it leads everywhere.
        return []
    parts = [x for x in gc.get_referents(cache) if x is not vars(cache)]
    table = [x for x in parts if type(x) is dict][-1]  # A bounded cache lists its results before that.
    return [x for x in (*parts, *table.copy().values()) if x is not table]


def _keys_in(code: types.CodeType) -> Iterator[str]:
    """The names by which it may look up a variable."""
    yield from code.co_names
    if not {"getattr", "globals", "setattr", "vars", "__dict__"}.isdisjoint(code.co_names):
        yield from (x for x in code.co_consts if type(x) is str)
    for inner in filter(inspect.iscode, code.co_consts):
        yield from _keys_in(inner)


def _imported_by(function: Any) -> dict[str, Any]:
    """The user's Python modules that it may import."""
    package = function.__globals__.get("__package__")
    paths = (path for name in names_in(function.__code__) for path in (name, f"{package}.{name}"))
    return {path: sys.modules[path] for path in paths if is_users_module(sys.modules.get(path))}


class Reach:
    """One search, from the modules and the callee. It puts off what lies far within libraries' code."""

    def __init__(self, callee: Any, modules: Mapping[str, Any], opens_datasets: bool) -> None:
        self.callee = callee
        self.datasets: list[tuple[Holder, Dataset]] = []
        self.generators: list[tuple[str, Any]] = []
        self.fixed: dict[int, Fixed] = {id(callee): Fixed("", callee, [None])}  # By the values' ids.
        self.caches: list[Any] = []
        self.objects: list[tuple[str, Any]] = []  # Those that a call may give another class.
        self.tools: list[tuple[str, Any]] = []
        self.code: set[types.CodeType] = set()
        self._opens_datasets = opens_datasets
        self._holders: dict[tuple[int, bool], Holder] = {}
        self._scopes: list[_Step] = []  # The user's Python modules. Any code may get hold of them.
        self._keys: set[str] = set()  # What the user's code names.
        self._seen: dict[int, Any] = {}
        self._far: list[_Step] = []
        self._search([*map(_Step, modules, modules.values()), _Step("", callee)], _NEAR)

    def finish(self) -> None:
        """State may lie anywhere. Only guesses from names, as of what is a cache, would suffer from so much code."""
        self._search(self._far, sys.maxsize)

    def extend(self, places: Iterable[tuple[Holder, str, Any]]) -> None:
        """With what a call has made, and left in those holders."""
        self._search([_Step(name, x, keeper=holder.keeper) for holder, name, x in places], sys.maxsize)

    def newly_cached(self) -> list[str]:
        """Extends it with what the user's `lru_cache`s have gained. It gives the names of new holders among that."""
        known, steps = len(self.holders), list[_Step]()
        for cache in (x for x in self.caches if not is_a_librarys_code(getattr(x, "__wrapped__", None))):
            steps += self._fix(_Step(getattr(cache, "__name__", ""), cache), cache, _results_in(cache))
        self._search(steps, sys.maxsize)
        return [holder.name for holder in self.holders[known:] if not holder.is_a_tools]

    def _search(self, starts: list[_Step], library_depth: int) -> None:
        pending, self._far = collections.deque(starts), []
        while pending:
            step = pending.popleft()
            if step.is_in_a_library and step.depth > library_depth:
                self._far.append(step)
            elif id(step.value) not in self._seen:
                self._seen[id(step.value)] = step.value
                pending += self._visit(step)
            if not pending:
                pending += self._named_in_scopes()
        self.holders = list(self._holders.values())

    def _named_in_scopes(self) -> Iterator[_Step]:
        for step in self._scopes:
            holder = self._add(step, scope := vars(step.value))
            holder.used_keys = (holder.used_keys or set()) | (keys := self._keys & scope.keys())
            for key in sorted(keys):
                if type(part := scope.get(key)) not in ATOMS and id(part) not in self._seen:
                    yield step._replace(name=child_name(step.name, key), value=part)

    def _add(self, step: _Step, held: Any, is_slots: bool = False) -> Holder:
        holder = Holder(step.name, held, step.is_a_modules, step.is_a_tools, step.keeper, is_slots=is_slots)
        return self._holders.setdefault(holder.identity(), holder)

    def _fix(self, step: _Step, whole: Any, parts: Iterable[Any]) -> Iterator[_Step]:
        for part in (part for part in parts if type(part) not in ATOMS):
            if not step.is_a_tools:
                self.fixed.setdefault(id(part), Fixed(step.name, part, [])).wholes.append(whole)
            yield step._replace(value=part, depth=step.depth + 1)

    def _visit(self, step: _Step) -> Iterator[_Step]:
        name, value, kind = step.name, step.value, type(step.value)
        if issubclass(kind, types.ModuleType):
            self._scopes += [_Step(name, value, depth=step.depth)] if is_users_module(value) else []
            return
        if issubclass(kind, threading.Thread) and _is_a_tool(value):  # As tqdm's does, it notes things by itself.
            return
        is_module = issubclass(kind, torch.nn.Module)
        step = step._replace(
            is_a_modules=is_module or (step.is_a_modules and issubclass(kind, (tuple, *CONTAINERS))),
            is_a_tools=not is_module and (step.is_a_tools or _is_a_tool(value)),
            keeper=name if is_module else step.keeper,
            is_in_a_library=step.is_in_a_library or is_a_librarys_code(value),
        )
        if not self._opens_datasets and (dataset := as_dataset(value)):
            self.datasets.append((self._add(step, [] if kind is tuple else value), dataset))
            self.objects += [(name, x) for x in dataset.records]
            yield from (step._replace(name=x.__name__, value=x) for x in dataset.classes)
            return
        parts: dict[Any, Any] = {}
        whole, fixed = value, _built_in_parts(value)
        if issubclass(kind, _GENERATORS):
            self.generators.append((name, value))
        elif kind is functools._lru_cache_wrapper:
            self.caches.append(value)
        elif kind in (staticmethod, classmethod, property):
            functions = (value.fget, value.fset) if kind is property else (value.__func__,)
            yield from (step._replace(value=function) for function in functions if function)
        elif inspect.ismethod(value):
            yield step._replace(value=value.__func__)
            parts = {name: value.__self__}
        elif is_module:
            for held in value._buffers, value._parameters:
                if isinstance(held, dict):
                    self._add(step, held)
            parts = self._parts_of_object(step)
        elif issubclass(kind, CONTAINERS):
            parts = variables_of(name, self._add(step, value).items())
            parts |= self._parts_of_object(step) if users_classes(kind) else {}
        elif home_of(value) in LIBRARIES and not issubclass(kind, _HELPERS):
            self.tools += [(name, value)] if issubclass(kind, logging.Logger) else []
            if issubclass(kind, torch.Tensor) and not has_fakes(value):
                parts = variables_of(name, self._add(step, vars(value)).items())
        elif isinstance(value, type):
            parts = self._add(step := step._replace(keeper=""), value).items()
            if not is_a_librarys_code(value):  # Those would lead to much of what is installed, and to its iterators.
                parts |= {base.__name__: base for base in (*users_classes(value), *users_classes(kind))}
        elif inspect.isfunction(value):
            parts = self._parts_of_function(step := step._replace(keeper=""))
            fixed = list(whole := value.__defaults__ or ())
        else:
            parts = self._parts_of_object(step)
        for key, part in parts.items():
            if type(part) not in ATOMS:
                yield step._replace(name=str(key)[-_LONGEST_NAME:], value=part, depth=step.depth + 1)
        yield from self._fix(step, whole, fixed)

    def _parts_of_object(self, step: _Step) -> dict[Any, Any]:
        name, value, kind = step.name, step.value, type(step.value)
        parts = variables_of(name, value) | {base.__name__: base for base in users_classes(kind)}
        if isinstance(attributes := getattr(value, "__dict__", None), dict):
            self._add(step, attributes)
            self.tools += [(name, value)] if _is_a_tool(value) else []
        self.objects += [] if step.is_a_tools else [(name, value)]
        return parts | (variables_of(name, self._add(step, value, True).items()) if slots_of(kind) else {})

    def _parts_of_function(self, step: _Step) -> dict[Any, Any]:
        function, used = step.value, set(names_in(step.value.__code__))
        self.code.add(function.__code__)
        parts = variables_of(step.name, function)
        if not is_a_librarys_code(function):
            self._keys |= (used := set(_keys_in(function.__code__)))
            parts = _imported_by(function) | parts
        scopes = {"": function.__globals__} | {key: vars(x) for key, x in parts.items() if is_users_module(x)}
        if home_of(function) in sys.stdlib_module_names:  # It may wrap the user's code, but names none.
            parts, scopes = {key: x for key, x in parts.items() if key in function.__code__.co_freevars}, {}
        for name, scope in scopes.items():
            holder = self._add(step._replace(name=name), scope)
            holder.used_keys = (holder.used_keys or set()) | used
            parts = {child_name(name, key): scope[key] for key in sorted(used & scope.keys())} | parts
        for key, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
            self._add(step._replace(name=key), cell)
        defaults = dict[Any, Any](enumerate(function.__defaults__ or ())) | (function.__kwdefaults__ or {})
        if any(is_iterator(x) or issubclass(type(x), (*CONTAINERS, np.ndarray)) for x in defaults.values()):
            for held in function, function.__kwdefaults__ or {}:
                self._add(step, held)
        own = defaults | self._add(step, vars(function)).items()
        return {f"{function.__name__}.{key}": x for key, x in own.items()} | parts
