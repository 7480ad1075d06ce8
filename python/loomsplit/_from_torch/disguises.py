"""In the user's own files, `type` and `isinstance` take an export's tensors and numbers for real ones.

PyTorch must see them as they are, and `type` is too much in use to be replaced everywhere. So these are put among the
variables of those files.
"""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch._subclasses.fake_tensor import FakeTensor

from .holders import Holder
from .python_numbers import LIKE_NUMBERS, is_instance
from .threads import is_exporter


class _LikeType(type):
    def __call__(cls, *arguments: Any, **keywords: Any) -> Any:
        if (kind := type(*arguments, **keywords)) is FakeTensor and is_exporter():
            return torch.nn.Parameter if isinstance(arguments[0], torch.nn.Parameter) else torch.Tensor
        return _Type if kind is type else type(LIKE_NUMBERS[kind]) if id(kind) in map(id, LIKE_NUMBERS) else kind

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


@contextlib.contextmanager
def disguised(holders: Iterable[Holder]) -> Iterator[None]:
    scopes = (x for x in holders if x.used_keys and "-packages" not in str(x.held.get("__file__")))
    outer = list(_in_place)
    _in_place.extend((x.held, name) for x in scopes for name in _DISGUISES if x.is_the_models(name))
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
