"""Nests of dicts, lists, tuples, named tuples and dataclasses. `None` is an empty nest, and anything else is a leaf."""

import collections
import dataclasses
import enum
import functools
import inspect
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from types import NoneType
from typing import Any, Generic, NoReturn

import numpy as np

from .._base.dtypes import ArrayType
from .._base.scipy import is_scipy_sparse
from .._symbolic.array import Array
from ..errors import InvalidType
from .likeness import have_like_member, is_note, likeness

STANDS_IN = "__stands_in__"  # A record has this attribute if its own class wasn't found.
_TWIN_OF = "__twin_of__"  # A class from `_common_class` has the later of its two under this name.
_REFUSED = "__refused__"  # And the names of the members that it refuses under this.
_MODEL_OUTPUT = "transformers.utils.generic", "ModelOutput"


def is_record(kind: type) -> bool:
    """Whether it is a named tuple or a dataclass."""
    return hasattr(kind, "_fields") if issubclass(kind, tuple) else dataclasses.is_dataclass(kind)


def is_model_output(kind: type) -> bool:
    """Hugging Face's results are dataclasses, and also dicts of the fields that aren't None."""
    return any((base.__module__, base.__name__) == _MODEL_OUTPUT for base in kind.__mro__)


def _attributes(instance: Any) -> Iterator[str]:
    """A dataclass's fields, and whatever else `__post_init__` has set."""
    yield from (field.name for field in dataclasses.fields(instance) if hasattr(instance, field.name))
    for name in getattr(instance, "__dict__", ()):
        if not name.startswith("__") and not isinstance(getattr(type(instance), name, None), functools.cached_property):
            yield name


def children(nest: Any) -> dict[Any, Any] | None:
    """By key, field name or position. A leaf gives `None`."""
    if type(nest) is Array:
        return None
    if isinstance(nest, tuple | list):
        return None if isinstance(nest, ArrayType) else dict(zip(getattr(nest, "_fields", range(len(nest))), nest))
    if isinstance(nest, Mapping):
        return None if is_scipy_sparse(nest) else dict(nest)  # SciPy's DOK format is a dict.
    if hasattr(type(nest), "__dataclass_fields__"):
        return {name: getattr(nest, name) for name in _attributes(nest)}
    return {} if nest is None else None


def build(kind: type, items: dict[Any, Any]) -> Any:
    """The inverse of `children`. It calls no constructor of a record, since that has already done its work."""
    if issubclass(kind, tuple):
        return tuple.__new__(kind, items.values())
    if issubclass(kind, list):
        made: list[Any] = list.__new__(kind)
        list.extend(made, items.values())
        return made
    if issubclass(kind, Mapping):
        if is_model_output(kind):
            output: Any = collections.OrderedDict.__new__(kind)
            for name, item in items.items():
                output[name] = item  # This sets the attribute too.
            return output
        return collections.OrderedDict(items) if issubclass(kind, collections.OrderedDict) else items
    if kind is NoneType:
        return None
    instance: Any = object.__new__(kind)
    for name, item in items.items():
        object.__setattr__(instance, name, item)
    return instance


def loses_its_class(nest: Any) -> bool:
    """Whether a nest that is built like it lacks its methods or attributes."""
    if type(nest) is Array:
        return False
    if isinstance(nest, Mapping):
        return type(nest) not in (dict, collections.OrderedDict, collections.defaultdict)
    return isinstance(nest, tuple | list) and bool(getattr(nest, "__dict__", None))


def build_like(like: Any, items: dict[Any, Any]) -> Any:
    if isinstance(like, collections.defaultdict):
        return collections.defaultdict(like.default_factory, items)
    return build(type(like), items)


def map_leaves(
    change: Callable[[str, Any], Any], nest: Any, name: str = "", is_leaf: Callable[[str, Any], bool] | None = None
) -> Any:
    """A like nest of `change(name, leaf)`. A leaf's name is its path, as in `layers.0.w`."""
    items = None if is_leaf and is_leaf(name, nest) else children(nest)
    if items is None:
        return change(name, nest)
    changed = {}
    for key, item in items.items():
        changed[key] = map_leaves(change, item, child_name(name, key), is_leaf)
    return build_like(nest, changed)


def child_name(name: str, key: Any) -> str:
    return f"{name}.{plain_key(key)}" if name else str(plain_key(key))


def plain_key(key: Any) -> Any:
    """The Python string or number that a member of an enum, or a NumPy scalar, equals as a key."""
    if type(key) is int:
        return key
    if isinstance(key, np.generic):
        return key.item()
    if isinstance(key, enum.IntEnum):
        return int(key)
    return str.__str__(key) if isinstance(key, str) else key


def rebuild(like: Any, values: Iterable[Any]) -> Any:
    """A nest with the structure of `like`, and these leaves."""
    remaining = iter(values)
    return map_leaves(lambda _name, _leaf: next(remaining), like)


def copy_nest(nest: Any) -> Any:
    """New containers around the same leaves."""
    return map_leaves(lambda _, leaf: leaf, nest)


def leaves(nest: Any, like: Any, path: str, may_rename: bool = False) -> Iterator[tuple[str, Any]]:
    """(path, leaf) pairs in the order of `like`, whose structure `nest` must have.

    With `may_rename`, named tuples that have only fields may call them otherwise.
    """
    items, wanted = children(nest), children(like)
    if items is None and wanted is None:
        yield path, nest
        return
    by_position = all(isinstance(x, tuple | list) for x in (nest, like)) and not _swap_fields(nest, like)
    if items is None or wanted is None or (len(nest) != len(like) if by_position else _outline(nest) != _outline(like)):
        raise InvalidType(f"{path} must keep its structure, but is {_outline(like)} and then {_outline(nest)}")
    if is_record(type(nest)) and is_record(type(like)) and not _are_alike(type(nest), type(like), may_rename):
        raise InvalidType(f"{path} must keep its class, but is {_outline(like)} and then another, {_outline(nest)}")
    step = ".{}" if is_record(type(like)) else "[{!r}]"
    for i, (key, item) in enumerate(wanted.items()):
        yield from leaves(nest[i] if by_position else items[key], item, path + step.format(key), may_rename)


def _makers(kind: type) -> set[tuple[str, str | None]]:
    """Its members' names, each with the name under which its code was compiled."""
    members = (item for base in kind.__mro__ if base not in (tuple, Generic, object) for item in vars(base).items())
    found = ((name, inspect.unwrap(x) if inspect.isroutine(x) else 0) for name, x in members if not is_note(name, x))
    return {(name, x.__code__.co_qualname if inspect.isfunction(x) else None) for name, x in found}


_GENERATED = _makers(collections.namedtuple("Bare", "")) | _makers(
    dataclasses.make_dataclass("Bare", [], order=True, frozen=True, slots=True)
)


def has_only_fields(kind: Any) -> bool:
    """Whether it is a record with no methods or constants of its own."""
    if not is_record(kind):
        return False
    names = getattr(kind, "_fields") if issubclass(kind, tuple) else [field.name for field in dataclasses.fields(kind)]
    return _makers(kind) <= _GENERATED | {(name, None) for name in names}


def _are_alike(a: Any, b: Any, may_rename: bool) -> bool:
    """Whether a record of the first class can pass for one of the second."""
    if a is b:
        return True
    if all(issubclass(x, tuple) and has_only_fields(x) for x in (a, b)) and (may_rename or a._fields == b._fields):
        return True
    return _refused(a) <= _refused(b) and likeness(_written(a)) == likeness(_written(b))


def _refused(kind: type) -> set[str]:
    return set(vars(kind).get(_REFUSED, ()))


def _written(kind: type) -> type:
    """The class as the user wrote it."""
    written: type = vars(kind).get(_TWIN_OF, kind)
    return written


def _common_class(old: type, new: type, fields: Container[Any]) -> type | None:
    """For classes from two calls of one function: the later, without the members in which their closures differ."""
    first, later = _written(old), _written(new)
    is_namesake = len({(kind.__module__, kind.__qualname__, *dir(kind)) for kind in (first, later)}) == 1
    if not (is_record(new) and is_namesake) or _are_alike(new, old, may_rename=False):
        return None

    def refused(name: str) -> property:
        def refuse(*_: Any) -> NoReturn:
            raise InvalidType(
                f"a loop's state must keep its class, but starts as one {new.__qualname__} and becomes another, whose "
                f"{name} differs; start from a new record of the same fields"
            )

        return property(refuse)

    names = [name for name in dir(later) if name not in fields]
    differing = {name for name in names if not have_like_member(first, later, name)} | _refused(old) | _refused(new)
    members = {name: refused(name) for name in sorted(differing)} | {_REFUSED: tuple(sorted(differing))}
    notes = {"__slots__": (), "__module__": new.__module__, "__qualname__": new.__qualname__, _TWIN_OF: later}
    return type(new.__name__, (later,), members | notes)


def refusing_class(old: type, new: type, fields: Container[Any]) -> type | None:
    """For a branch, whose arms must have one class: it refuses what a loop has made either refuse."""
    is_twin = _refused(new) and _are_alike(_written(old), _written(new), may_rename=False)
    return _common_class(old, new, fields) if is_twin else None


def with_common_classes(start: Any, following: Any, join: Callable[..., type | None] = _common_class) -> Any:
    """A loop's start, with each record fit for the class that follows it. It is the same object if all are already."""
    items, others = children(start), children(following)
    if not items or not others:
        return start
    if isinstance(start, tuple | list) and isinstance(following, tuple | list):
        others = dict(zip(items, following))
    parts = {key: with_common_classes(item, others.get(key), join) for key, item in items.items()}
    if is_record(type(start)) and (common := join(type(start), type(following), parts)):
        return build(common, parts)
    return start if all(parts[key] is item for key, item in items.items()) else build_like(start, parts)


def _swap_fields(a: Any, b: Any) -> bool:
    """Sequences count as one kind, unless two named tuples have a name in different places."""
    first, second = (getattr(x, "_fields", ()) for x in (a, b))
    return any(name in second and second.index(name) != place for place, name in enumerate(first))


def _outline(nest: Any) -> str:
    items = children(nest)
    if items is None:
        return "an array"
    if is_record(type(nest)):
        return f"{type(nest).__qualname__}({', '.join(items)})"
    if isinstance(nest, Mapping):
        return f"a dict with the keys {', '.join(sorted(map(repr, items)))}"
    return "None" if nest is None else f"a sequence of {len(items)}"
