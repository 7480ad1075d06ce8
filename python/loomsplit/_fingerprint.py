"""A hash of what a Python object is made of, which is the same in any process that makes a like one.

Names and `repr` don't tell closures, classes from one factory or long arrays apart. So a user's function counts by its
code and what it closes over, a class by its members, and any other object by what `pickle` would save of it. Only what
an installed library exports counts by its name. An object that shows nothing of itself is like no other.
"""

import argparse
import copyreg
import dataclasses
import enum
import functools
import hashlib
import numbers
import os
import secrets
import site
import sys
import sysconfig
import types
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ._conversion import to_numpy
from ._reads import attributes_read, globals_read
from ._tracing import Trace

_ATOMS = type(None), bool, int, float, complex, str, bytes, type(...), type(NotImplemented)
_HEAP_TYPE = 1 << 9  # Py_TPFLAGS_HEAPTYPE: the class was made while the program ran.
_LIBRARIES = tuple(
    folder + os.sep for folder in (sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages())
)
# These have done their work once there is an instance, or only describe it. But `replace` calls a dataclass's
# `__init__` again.
_IDLE_MEMBERS = {"__init__", "__new__", "__repr__", "_abc_impl", "_abc_cache", "_value2member_map_"}

_opaque: dict[int, tuple[Any, bytes]] = {}  # By id. Each object is kept, so that no other gets its id.


def find_by_name(module: str, name: str) -> Any:
    """Imports and calls nothing."""
    found: Any = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found


def _is_library(module: str) -> bool:
    """An extension's inner modules have no file of their own."""
    files = [str(getattr(sys.modules.get(name), "__file__", "")) for name in (module, module.partition(".")[0])]
    is_installed = module in sys.builtin_module_names or any(file.startswith(_LIBRARIES) for file in files)
    return is_installed and module != "__main__"


def _exported_name(value: Any) -> tuple[str, str] | None:
    try:
        module, name = value.__module__, value.__qualname__
    except Exception:  # A class's own `__getattr__` may raise anything.
        return None
    if not (isinstance(module, str) and isinstance(name, str) and _is_library(module)):
        return None
    is_compiled = isinstance(value, type) and not value.__flags__ & _HEAP_TYPE
    return (module, name) if is_compiled or find_by_name(module, name) is value else None


def _is_array(value: Any) -> bool:
    jax = sys.modules.get("jax")
    if jax and isinstance(value, jax.Array):
        return not isinstance(value, jax.core.Tracer)
    return (type(value) is np.ndarray or isinstance(value, np.generic)) and not value.dtype.hasobject


def _is_users(value: Any) -> bool:
    """Whether it is a module of the user's, or an object that is made of the user's attributes."""
    if isinstance(value, types.ModuleType):
        return not _is_library(value.__name__)
    is_namespace = isinstance(value, argparse.Namespace | types.SimpleNamespace)
    return is_namespace or (not isinstance(value, type) and not _is_library(type(value).__module__))


def _settings(whole: Any) -> Any:
    """Without libraries' objects, such as logs and generators, which change without changing what a function gives.

    Lists, mappings and the user's objects may be linked in any way. So each is listed once, and known by its number.
    """
    linked: list[Any] = []
    places: dict[int, int] = {}
    jax = sys.modules.get("jax")

    def refer(value: Any) -> Any:
        is_plain = isinstance(value, (*_ATOMS, numbers.Number, enum.Enum, set, frozenset, range, np.dtype))
        if is_plain or _is_array(value) or callable(value):
            return value
        if isinstance(value, types.ModuleType):
            return value.__name__
        if isinstance(value, tuple):
            return list(map(refer, value))
        if not (isinstance(value, list | Mapping) or _is_users(value)):
            if jax and not jax.tree_util.all_leaves([value]):
                return refer(jax.tree_util.tree_leaves(value))  # A library's pytree, such as a sparse matrix.
            return None
        if places.setdefault(id(value), len(linked)) == len(linked):
            linked.append(value)
        return (places[id(value)],)

    parts = [refer(whole)]
    for value in linked:  # It grows meanwhile.
        if isinstance(value, list):
            parts.append(list(map(refer, value)))
        elif isinstance(value, Mapping):
            parts.append({key: refer(item) for key, item in value.items()})
        else:
            parts.append((type(value), refer(getattr(object, "__getstate__")(value))))  # It has the slots too.
    return parts


def _function_parts(function: types.FunctionType, with_globals: bool, is_outline: bool) -> Iterator[Any]:
    code, scope = function.__code__, function.__globals__
    yield from (code, function.__defaults__, function.__kwdefaults__)
    is_users = not _is_library(scope.get("__name__") or "")
    attributes = {name: x for name, x in vars(function).items() if not name.startswith("_")}
    yield _settings({name: x for name, x in attributes.items() if is_users or not callable(x)})
    for cell in function.__closure__ or ():
        try:
            value = cell.cell_contents
        except ValueError:
            value = ...  # It hasn't been assigned yet.
        if is_outline and _is_users(value) and not isinstance(value, tuple | list | dict | enum.Enum):
            value = type(value).__qualname__, _settings(attributes_read(code, value))
        yield value
    if with_globals and not is_outline and is_users:
        yield _settings(list(globals_read(code, scope, _is_library)))


def _method_of(member: Any) -> Any:
    if isinstance(member, staticmethod | classmethod):
        return member.__func__
    if isinstance(member, property | functools.cached_property):
        return member.fget if isinstance(member, property) else member.func
    return member


def _class_parts(kind: type, is_outline: bool) -> Iterator[Any]:
    """A class has methods that no graph calls, so only the globals that `__call__` reads count."""
    yield from (kind.__qualname__, kind.__bases__)
    for name, member in sorted(vars(kind).items()):
        is_note = name.startswith("__") and not callable(member)
        is_idle = name in _IDLE_MEMBERS and not (name == "__init__" and dataclasses.is_dataclass(kind))
        if is_idle or is_note or isinstance(member, types.MemberDescriptorType):
            continue
        if isinstance(method := _method_of(member), types.FunctionType):
            yield name, type(member), list(_function_parts(method, name == "__call__", is_outline))
        else:
            yield name, member if hasattr(type(member), "__get__") else _settings(member)


def _jaxpr_parts(jaxpr: Any) -> Iterator[Any]:
    """Its text leaves out long constants."""
    core = sys.modules["jax"]._src.core
    yield str(jaxpr)
    for equation in jaxpr.eqns:
        yield [np.asarray(x.val) for x in equation.invars if isinstance(x, core.Literal)]
        for option in equation.params.values():
            options = option if isinstance(option, tuple) else [option]
            yield [x for x in options if isinstance(x, core.Jaxpr | core.ClosedJaxpr)]


def _parts(value: Any, is_outline: bool) -> Any:
    """What makes it differ from others of its type."""
    jax = sys.modules.get("jax")
    match value:
        case types.ModuleType():
            return value.__name__
        case types.CodeType():
            names = value.co_names, value.co_varnames, value.co_freevars
            return value.co_code, value.co_exceptiontable, value.co_consts, names, value.co_argcount, value.co_flags
        case types.FunctionType():
            return list(_function_parts(value, True, is_outline))
        case types.MethodType():
            return value.__func__, value.__self__
        case type():
            return list(_class_parts(value, is_outline))
        case property():
            return value.fget
        case functools.cached_property():
            return value.func
        case types.MappingProxyType():
            return dict(value)
        case Trace():
            return None  # What is being traced has no value yet.
    if jax and isinstance(value, jax.core.Tracer):
        return str(value.aval)
    if jax and isinstance(value, jax._src.core.ClosedJaxpr):
        return value.jaxpr, [np.asarray(x) for x in value.consts]
    if jax and isinstance(value, jax._src.core.Jaxpr):
        return list(_jaxpr_parts(value))
    if jax and isinstance(value, jax.Device):
        return value.platform, value.id
    if jax and isinstance(value, jax.tree_util.PyTreeDef):
        return value.node_data(), value.children()
    if isinstance(value, staticmethod | classmethod) or (jax and isinstance(value, jax.stages.Wrapped)):
        return value.__wrapped__
    reduce = copyreg.dispatch_table.get(type(value))
    saved = reduce(value) if reduce else value.__reduce_ex__(4)
    if isinstance(saved, str):
        return saved, getattr(value, "__wrapped__", None)
    return [list(part) if isinstance(part, Iterator) else part for part in saved]


class _Hasher:
    def __init__(self, is_outline: bool) -> None:
        self._is_outline = is_outline
        self._is_in_set = False
        self._seen: dict[int, tuple[Any, bytes]] = {}

    def digest(self, value: Any, depth: int = 0) -> bytes:
        if type(value) in _ATOMS:
            return hashlib.sha256(repr(value).encode()).digest()
        if id(value) not in self._seen:
            self._seen[id(value)] = value, b"%32d" % depth  # What a part that refers back to it gets.
            hashed = hashlib.sha256()
            for piece in self._pieces(value, depth + 1):
                hashed.update(piece)
            self._seen[id(value)] = value, hashed.digest()
        return self._seen[id(value)][1]

    def _apart(self, item: Any, depth: int) -> bytes:
        """A set's items come in any order, so none may depend on what another has been through.

        Those of inner sets do, or objects that hold sets of each other would be walked along every path.
        """
        if self._is_in_set:
            return self.digest(item, depth)
        count, self._is_in_set = len(self._seen), True
        digest, self._is_in_set = self.digest(item, depth), False
        while len(self._seen) > count:
            self._seen.popitem()
        return digest

    def _pieces(self, value: Any, depth: int) -> list[bytes]:
        kind = type(value)
        if kind in (set, frozenset):
            return [kind.__name__.encode(), *sorted(self._apart(item, depth) for item in value)]
        if kind in (tuple, list, dict):
            items = [self.digest(item, depth) for item in (value.items() if kind is dict else value)]
            return [kind.__name__.encode(), *items]
        if _is_array(value):
            return [f"array {value.dtype} {value.shape}".encode(), to_numpy(value).tobytes()]
        if name := _exported_name(value):
            return [b"export", self.digest(name, depth)]
        try:
            parts = _parts(value, self._is_outline)
        except Exception:  # Any class may refuse to be pickled, in its own way.
            return [] if self._is_outline else [_opaque.setdefault(id(value), (value, secrets.token_bytes(32)))[1]]
        return [self.digest(kind, depth), self.digest(parts, depth)]


def fingerprint(value: Any) -> bytes:
    """16 bytes."""
    return _Hasher(is_outline=False).digest(value)[:16]


def outline(kind: type) -> str:
    """A fingerprint for a graph's bytes, which must be the same whenever its script is started.

    It leaves out globals, objects that show nothing, and the attributes of a closure's objects that no method names.
    """
    return _Hasher(is_outline=True).digest(kind)[:16].hex()
