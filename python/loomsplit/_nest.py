"""Nests of tuples, lists and dicts. `None` is an empty nest, and anything else is a leaf."""

from collections.abc import Iterable, Iterator
from typing import Any

from .errors import InvalidType


def leaves(nest: Any, like: Any, path: str) -> Iterator[tuple[str, Any]]:
    """(path, leaf) pairs in the order of `like`, whose structure `nest` must have. Tuples and lists count as one."""
    if _outline(nest) != _outline(like):
        raise InvalidType(f"{path} must keep its structure, but is {_outline(like)} and then {_outline(nest)}")
    if isinstance(like, dict):
        for key in like:
            yield from leaves(nest[key], like[key], f"{path}[{key!r}]")
    elif isinstance(like, tuple | list):
        for i, item in enumerate(like):
            yield from leaves(nest[i], item, f"{path}[{i}]")
    elif like is not None:
        yield path, nest


def rebuild(like: Any, values: Iterable[Any]) -> Any:
    """A nest with the structure of `like`, and these leaves."""
    remaining = iter(values)
    if isinstance(like, dict):
        return {key: rebuild(item, remaining) for key, item in like.items()}
    if isinstance(like, tuple | list):
        return getattr(like, "_make", type(like))([rebuild(item, remaining) for item in like])
    return None if like is None else next(remaining)


def _outline(nest: Any) -> str:
    if isinstance(nest, dict):
        return f"a dict with the keys {', '.join(sorted(map(repr, nest)))}"
    if isinstance(nest, tuple | list):
        return f"a sequence of {len(nest)}"
    return "None" if nest is None else "an array"
