"""A hash of what a Python object is made of, which is the same in any process that makes a like one.

Names and `repr` don't tell closures, classes from one factory or long arrays apart. So a user's function counts by its
code and what it closes over, a class by its members, and any other object by what `pickle` would save of it. Only what
an installed library exports counts by its name. An object that shows nothing of itself is like no other.
"""

import copyreg
import dis
import functools
import hashlib
import os
import secrets
import site
import sys
import sysconfig
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from ._conversion import to_numpy
from ._tracing import Trace

_ATOMS = type(None), bool, int, float, complex, str, bytes, type(...), type(NotImplemented)
_HEAP_TYPE = 1 << 9  # Py_TPFLAGS_HEAPTYPE: the class was made while the program ran.
_LIBRARIES = tuple(
    folder + os.sep for folder in (sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages())
)
# These have done their work once there is an instance, or only describe it.
_IDLE_MEMBERS = {"__init__", "__post_init__", "__new__", "__repr__", "_abc_impl", "_abc_cache"}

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
    module, name = (getattr(value, attribute, None) for attribute in ("__module__", "__qualname__"))
    if not (isinstance(module, str) and isinstance(name, str) and _is_library(module)):
        return None
    is_compiled = isinstance(value, type) and not value.__flags__ & _HEAP_TYPE
    return (module, name) if is_compiled or find_by_name(module, name) is value else None


def _is_array(value: Any) -> bool:
    jax = sys.modules.get("jax")
    if jax and isinstance(value, jax.Array):
        return not isinstance(value, jax.core.Tracer)
    return (type(value) is np.ndarray or isinstance(value, np.generic)) and not value.dtype.hasobject


def _is_setting(value: Any) -> bool:
    """Other globals, such as logs and figures, change without changing what a function gives."""
    if isinstance(value, tuple | frozenset | dict):
        return all(map(_is_setting, value.values() if isinstance(value, dict) else value))
    return isinstance(value, _ATOMS) or _is_array(value) or callable(value)


def _global_names(code: types.CodeType) -> Iterator[str]:
    yield from (step.argval for step in dis.get_instructions(code) if step.opname == "LOAD_GLOBAL")
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _global_names(inner)


def _function_parts(function: types.FunctionType, with_globals: bool) -> Iterator[Any]:
    yield from (function.__code__, function.__defaults__, function.__kwdefaults__)
    for cell in function.__closure__ or ():
        try:
            yield cell.cell_contents
        except ValueError:
            yield ...  # It hasn't been assigned yet.
    scope = function.__globals__
    if with_globals and not _is_library(scope.get("__name__") or ""):
        yield {name: scope[name] for name in _global_names(function.__code__) if _is_setting(scope.get(name, []))}


def _class_parts(kind: type) -> Iterator[Any]:
    """A class has methods that no graph calls, so the globals that they read don't count."""
    yield from (kind.__qualname__, kind.__bases__)
    for name, member in sorted(vars(kind).items()):
        is_method = isinstance(member, types.FunctionType)
        is_note = name.startswith("__") and not callable(member)
        if name not in _IDLE_MEMBERS and not is_note and not isinstance(member, types.MemberDescriptorType):
            yield name, list(_function_parts(member, with_globals=False)) if is_method else member


def _parts(value: Any) -> Any:
    """What makes it differ from others of its type."""
    jax = sys.modules.get("jax")
    match value:
        case types.ModuleType():
            return value.__name__
        case types.CodeType():
            names = value.co_names, value.co_varnames, value.co_freevars
            return value.co_code, value.co_exceptiontable, value.co_consts, names, value.co_argcount, value.co_flags
        case types.FunctionType():
            return list(_function_parts(value, with_globals=True))
        case types.MethodType():
            return value.__func__, value.__self__
        case type():
            return list(_class_parts(value))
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
    def __init__(self) -> None:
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

    def _pieces(self, value: Any, depth: int) -> list[bytes]:
        kind = type(value)
        if kind in (tuple, list, dict, set, frozenset):
            items = [self.digest(item, depth) for item in (value.items() if kind is dict else value)]
            return [kind.__name__.encode(), *(sorted(items) if kind in (set, frozenset) else items)]
        if _is_array(value):
            return [f"array {value.dtype} {value.shape}".encode(), to_numpy(value).tobytes()]
        if name := _exported_name(value):
            return [b"export", self.digest(name, depth)]
        try:
            parts = _parts(value)
        except Exception:  # Any class may refuse to be pickled, in its own way.
            return [_opaque.setdefault(id(value), (value, secrets.token_bytes(32)))[1]]
        return [self.digest(kind, depth), self.digest(parts, depth)]


def fingerprint(value: Any) -> bytes:
    """16 bytes."""
    return _Hasher().digest(value)[:16]
