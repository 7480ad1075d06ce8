"""Which methods of its static parts a function may call, what it reads of modules, and which global caches it fills.

A method counts by the globals that it reads only if the graph may have called it. That is judged by its name.
"""

import itertools
import sys
import types
from collections.abc import Collection, Iterator
from typing import Any

import jax

from .._fingerprint import CONSTRUCTORS, Usage, is_library, is_users, made_of, method_of, source_hash, with_helpers
from .._reads import caches_filled, members_named, modules_imported, names_called, names_used

_REPLACING = {"replace", ".replace", ".__replace__"}
_COPYING = _REPLACING | {"type", ".__class__"}
_DESCRIBING = {"__repr__", "__str__", "__format__"}


def _may_hold_code(value: Any) -> bool:
    return callable(value) or is_users(value) or isinstance(value, tuple | list | dict)


class Survey:
    def __init__(self, function: Any, statics: Any, records: Collection[type]) -> None:
        self._seen: dict[int, Any] = {}
        self._names: set[str] = set()
        self._callees: set[str] = set()
        self._members: set[str] = set()
        self._classes: list[type] = []
        self._with_instances = {base for kind in records for base in kind.__mro__}
        self._modules: dict[str, types.ModuleType] = {}
        self._imports: set[str] = set()
        self._caches: list[tuple[str, dict[str, Any]]] = []
        self._walk([*statics, *records], is_static=True)
        if self._classes or self._modules:
            self._walk(function, is_static=False)

    def usage(self) -> Usage | None:
        """With the caches and modules as they are now. It is `None` if it makes no difference."""
        while found := [x for x in self._reached() if _may_hold_code(x) and id(x) not in self._seen]:
            self._walk(found, is_static=True)
        methods = {name for name, _ in self._methods()}
        if self._names & _COPYING or any(self._names & {x.__name__, "." + x.__name__} for x in self._classes):
            methods.add("__init__")
        modules = {name: self._members_of(module) for name, module in sorted(self._modules.items())}
        sizes: dict[str, int] = {}
        for name, scope in self._caches:
            if isinstance(scope.get(name), dict):
                sizes[name] = max(sizes.get(name, 0), len(scope[name]))
        imports = sorted(self._imports & modules.keys())
        sources = {name: {"fingerprint": source_hash(name)} for name in imports}
        usage = Usage(sorted(methods), dict(sorted(sizes.items())), modules, imports, sources)
        return usage if self._classes or sizes or modules else None

    def _reached(self) -> Iterator[Any]:
        """What the code that has been walked so far names."""
        yield from (method for _, method in self._methods())
        yield from (sys.modules[name] for name in self._imports if sys.modules.get(name) and not is_library(name))
        yield from (vars(module)[name] for module in self._modules.values() for name in self._members_of(module))

    def _members_of(self, module: types.ModuleType) -> list[str]:
        return sorted(name for name in self._members & vars(module).keys() if not name.startswith("__"))

    def _methods(self) -> Iterator[tuple[str, types.FunctionType]]:
        for kind in self._classes:
            yield from self._called(kind)
            yield from self._constructors_called(kind)

    def _walk(self, root: Any, is_static: bool) -> None:
        """The function itself may hold anything, so libraries' data and handles in it stay shut."""
        pending = [root]
        while pending:
            if id(value := pending.pop()) in self._seen or isinstance(value, types.CodeType):
                continue
            if is_static or _may_hold_code(value):
                self._seen[id(value)] = value
                pending += made_of(value)
                node = value.node_data() if isinstance(value, jax.tree_util.PyTreeDef) else None
                self._with_instances.update((node[0] if node else type(value)).__mro__)
                if isinstance(value, type) and not is_library(value.__module__):
                    self._classes.append(value)
                elif isinstance(value, types.ModuleType) and is_users(value):
                    self._modules[value.__name__] = value
                elif isinstance(value, str):
                    self._members.add(value)
                elif isinstance(value, types.FunctionType) and not is_library(value.__globals__.get("__name__") or ""):
                    self._read(value.__code__, value.__globals__)

    def _read(self, code: types.CodeType, scope: dict[str, Any]) -> None:
        self._names.update(names_used(code, scope, is_library))
        self._callees.update(names_called(code, scope))
        self._members.update(members_named(code))
        self._imports.update(modules_imported(code, scope))
        self._caches += [(name, scope) for name in caches_filled(code, scope)]

    def _is_built(self, kind: type) -> bool:
        """By a call of the class, or of a class method that calls it."""
        members = [x for base in kind.__mro__ for name, x in vars(base).items() if name in self._callees]
        codes = [getattr(x.__func__, "__code__", None) for x in members if isinstance(x, classmethod)]
        builds = any(code and code.co_argcount and code.co_varnames[0] in names_called(code, {}) for code in codes)
        return builds or kind.__name__ in self._callees or self._is_handed_on(kind)

    def _is_handed_on(self, kind: type) -> bool:
        """A class without an instance is there to be called, under any name, unless the code has another use for it."""
        has_other_use = {"isinstance", "issubclass"} & self._names or any("." + x in self._names for x in vars(kind))
        is_named = self._names & {kind.__name__, "." + kind.__name__}
        return kind not in self._with_instances and not (is_named and has_other_use)

    def _constructors_called(self, kind: type) -> Iterator[tuple[str, types.FunctionType]]:
        on_copies = {"__post_init__"} if self._names & _REPLACING else set()
        names = CONSTRUCTORS if self._is_built(kind) else on_copies
        for base, name in itertools.product(kind.__mro__, names):
            own = method_of(vars(base).get(name))
            if isinstance(own, types.FunctionType) and not is_library(base.__module__):
                yield from ((f"{base.__name__}.{name}", function) for function in with_helpers(own))

    def _called(self, kind: type) -> Iterator[tuple[str, types.FunctionType]]:
        """Operators and libraries call some without naming them in the user's code."""
        inherited = {name for base in kind.__mro__ if is_library(base.__module__) for name in vars(base)}
        for name, member in vars(kind).items():
            if isinstance(method := method_of(member), types.FunctionType) and name not in CONSTRUCTORS | _DESCRIBING:
                is_looked_up = "getattr" in self._names and not isinstance(member, classmethod | staticmethod)
                if "." + name in self._names or name in inherited or name.startswith("__") or is_looked_up:
                    yield name, method
