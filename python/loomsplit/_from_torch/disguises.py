"""In the user's own files, `type` and `isinstance` take an export's tensors and numbers for real ones.

PyTorch must see them as they are, and `type` is too much in use to be replaced everywhere. So these are put among the
variables of those files.
"""

import contextlib
import dis
import types
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch._subclasses.fake_tensor import FakeTensor

from .holders import Reach
from .python_numbers import LIKE_NUMBERS, is_instance
from .threads import is_exporter
from .variables import names_in


class _LikeType(type):
    def __call__(cls, *arguments: Any, **keywords: Any) -> Any:
        if (kind := type(*arguments, **keywords)) is FakeTensor and is_exporter():
            return torch.nn.Parameter if isinstance(arguments[0], torch.nn.Parameter) else torch.Tensor
        return type(LIKE_NUMBERS[kind]) if id(kind) in map(id, LIKE_NUMBERS) else kind

    def __getitem__(cls, kind: Any) -> Any:
        return types.GenericAlias(type, kind)

    def __instancecheck__(cls, value: Any) -> bool:
        return isinstance(value, type)

    def __subclasscheck__(cls, kind: Any) -> bool:
        return issubclass(kind, type)


class _Type(type, metaclass=_LikeType):
    pass


_DISGUISES: dict[str, Any] = {"type": _Type, "isinstance": is_instance}
_in_place: list[tuple[dict[str, Any], str]] = []


def _put_in() -> None:
    for scope, name in _in_place:
        scope.setdefault(name, _DISGUISES[name])


def _take_out() -> None:
    for scope, name in _in_place:
        if scope.get(name) is _DISGUISES[name]:
            del scope[name]


def _only_calls_type(code: types.CodeType) -> bool:
    if "type" not in names_in(code):
        return True
    loads = (x for x in dis.get_instructions(code) if x.opname in ("LOAD_GLOBAL", "LOAD_NAME") and x.argval == "type")
    inner = (x for x in code.co_consts if isinstance(x, types.CodeType))
    return all("NULL" in x.argrepr for x in loads) and all(map(_only_calls_type, inner))


def disguises_for(reach: Reach) -> list[tuple[dict[str, Any], str]]:
    """Each is a file's variables and a name. Code that does more with `type` than call it needs the real one."""
    own = (code for code in reach.code if "-packages" not in code.co_filename)
    names = list(_DISGUISES) if all(map(_only_calls_type, own)) else ["isinstance"]
    scopes = (x for x in reach.holders if x.used_keys and "-packages" not in str(x.held.get("__file__")))
    return [(x.held, name) for x in scopes for name in names if x.is_the_models(name)]


@contextlib.contextmanager
def disguised(places: Iterable[tuple[dict[str, Any], str]]) -> Iterator[None]:
    outer = list(_in_place)
    _in_place.extend(places)
    _put_in()
    try:
        yield
    finally:
        _take_out()
        _in_place[:] = outer
        _put_in()


@contextlib.contextmanager
def undisguised() -> Iterator[None]:
    """For Dynamo, which knows the built-in functions by their identity."""
    _take_out()
    try:
        yield
    finally:
        _put_in()
