"""Which methods of its static parts a function may call, and which global caches those fill.

A method counts by the globals that it reads only if the graph may have called it. That is judged by its name.
"""

import types
from collections.abc import Iterator
from typing import Any

from .._fingerprint import CONSTRUCTORS, Usage, is_library, is_users, made_of, method_of
from .._reads import caches_filled, names_used

_COPYING = {"replace", ".replace", ".__replace__", "type", ".__class__"}
_DESCRIBING = {"__repr__", "__str__", "__format__"}


class Survey:
    def __init__(self, function: Any, statics: Any) -> None:
        self._seen: dict[int, Any] = {}
        self._names: set[str] = set()
        self._classes: list[type] = []
        self._caches: list[tuple[str, dict[str, Any]]] = []
        self._walk(statics, is_static=True)
        if self._classes:
            self._walk(function, is_static=False)
        while found := [pair for kind in self._classes for pair in self._called(kind) if id(pair[1]) not in self._seen]:
            self._walk([method for _, method in found], is_static=True)
        self._methods = {name for kind in self._classes for name, _ in self._called(kind)}
        if self._names & _COPYING or any(self._names & {x.__name__, "." + x.__name__} for x in self._classes):
            self._methods.add("__init__")

    def usage(self) -> Usage | None:
        """With the caches as they are now. It is `None` if it makes no difference."""
        sizes: dict[str, int] = {}
        for name, scope in self._caches:
            if isinstance(scope.get(name), dict):
                sizes[name] = max(sizes.get(name, 0), len(scope[name]))
        return Usage(sorted(self._methods), dict(sorted(sizes.items()))) if self._classes or sizes else None

    def _walk(self, root: Any, is_static: bool) -> None:
        """The function itself may hold anything, so libraries' data and handles in it stay shut."""
        pending = [root]
        while pending:
            if id(value := pending.pop()) in self._seen:
                continue
            if is_static or callable(value) or is_users(value) or isinstance(value, tuple | list | dict):
                self._seen[id(value)] = value
                pending += made_of(value)
                if isinstance(value, type) and not is_library(value.__module__):
                    self._classes.append(value)
                elif isinstance(value, types.FunctionType) and not is_library(value.__globals__.get("__name__") or ""):
                    self._names.update(names_used(value.__code__, value.__globals__, is_library))
                    self._caches += [(x, value.__globals__) for x in caches_filled(value.__code__, value.__globals__)]

    def _called(self, kind: type) -> Iterator[tuple[str, types.FunctionType]]:
        """Operators and libraries call some without naming them in the user's code."""
        inherited = {name for base in kind.__mro__ if is_library(base.__module__) for name in vars(base)}
        for name, member in vars(kind).items():
            if isinstance(method := method_of(member), types.FunctionType) and name not in CONSTRUCTORS | _DESCRIBING:
                is_looked_up = "getattr" in self._names and not isinstance(member, classmethod | staticmethod)
                if "." + name in self._names or name in inherited or name.startswith("__") or is_looked_up:
                    yield name, method
