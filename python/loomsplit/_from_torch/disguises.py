"""In the user's own files, `isinstance` takes an export's computed numbers for Python's from the start of a call.

`disguise_numbers` comes too late for `isinstance(x.item(), int)`, which fetches the function first.
"""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

from .holders import Holder
from .python_numbers import is_instance

_scopes: list[dict[str, Any]] = []


def _put_in() -> None:
    for scope in _scopes:
        scope.setdefault("isinstance", is_instance)


def _take_out() -> None:
    for scope in _scopes:
        if scope.get("isinstance") is is_instance:
            del scope["isinstance"]


@contextlib.contextmanager
def disguised(holders: Iterable[Holder]) -> Iterator[None]:
    outer, scopes = list(_scopes), (x.held for x in holders if x.used_keys and x.is_the_models("isinstance"))
    _scopes.extend(scope for scope in scopes if "-packages" not in str(scope.get("__file__")))
    _put_in()
    try:
        yield
    finally:
        _take_out()
        _scopes[:] = outer
        _put_in()


@contextlib.contextmanager
def undisguised() -> Iterator[None]:
    """For Dynamo, which knows the built-in functions by their identity."""
    _take_out()
    try:
        yield
    finally:
        _put_in()
