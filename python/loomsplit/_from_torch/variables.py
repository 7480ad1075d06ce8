"""What a function reaches through its variables, and above all which modules."""

import collections
import contextlib
import functools
import inspect
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch

from .._nests.nest import child_name, children
from .datasets import ATOMS, as_dataset

# The tensors of a module that lies deeper are constants, so a run is refused once they have changed.
_SEARCHED_DEPTH = 5


def names_in(code: Any) -> Iterator[str]:
    yield from code.co_names
    for inner in filter(inspect.iscode, code.co_consts):
        yield from names_in(inner)


def variables_of(name: str, holder: Any) -> dict[Any, Any]:
    if isinstance(holder, functools.partial):
        return {name: holder.func, **dict(enumerate(holder.args)), **holder.keywords}
    if inspect.ismethod(holder):
        return {name: holder.__self__}
    if inspect.isfunction(holder):
        found = {key: holder.__globals__[key] for key in names_in(holder.__code__) if key in holder.__globals__}
        for key, cell in zip(holder.__code__.co_freevars, holder.__closure__ or ()):
            with contextlib.suppress(ValueError):  # It isn't bound yet.
                found[key] = cell.cell_contents
        return found
    if isinstance(holder, type) or inspect.ismodule(holder):
        return {child_name(name, key): x for key, x in vars(holder).items() if issubclass(type(x), torch.nn.Module)}
    parts = children(holder) if type(holder) in (list, tuple, dict) else getattr(holder, "__dict__", {})
    return {child_name(name, key): part for key, part in list((parts or {}).items()) if type(part) not in ATOMS}


def owners_in(callee: Any) -> dict[str, Any]:
    """The modules and parameters that it closes over, by their variables' names."""
    owners: dict[str, Any] = {}
    pending, seen = collections.deque([("", callee, 0)]), {}
    while pending:
        name, holder, depth = pending.popleft()
        if id(holder) in seen:
            continue
        seen[id(holder)] = holder
        if isinstance(holder, torch.nn.Module | torch.nn.Parameter):
            while name in owners:
                name += "_"
            owners[name] = holder
        elif depth < _SEARCHED_DEPTH and not as_dataset(holder):
            pending += [(str(key), part, depth + 1) for key, part in variables_of(name, holder).items()]
    return owners


def _with_variables(function: Any, values: Mapping[str, Any]) -> Any:
    """A copy, since other threads may be using the variables themselves."""
    closure = dict(zip(function.__code__.co_freevars, function.__closure__ or ()))
    cells = tuple(types.CellType(values[key]) if key in values else cell for key, cell in closure.items())
    scope = function.__globals__ | {key: value for key, value in values.items() if key not in closure}
    copy = types.FunctionType(function.__code__, scope, None, function.__defaults__, cells)
    copy.__kwdefaults__ = function.__kwdefaults__
    vars(copy).update(vars(function))
    return copy


def _build(value: Any) -> Any:
    """What it shares with the like of it for other modules."""
    if isinstance(value, torch.nn.Module):
        return torch.nn.Module
    function = value.func if isinstance(value, functools.partial) else value
    return type(value), getattr(function, "__code__", None), list(owners_in(value))


def anchored(callee: Any, depth: int = 0) -> Callable[[], Any]:
    """Gives it later with the modules that it has now, even if a variable is deleted or has others in their places.

    Any other change to a variable stays, so that the next export shows it.
    """
    if isinstance(callee, functools.partial):
        inner = anchored(callee.func, depth + 1)
        return lambda: functools.partial(inner(), *callee.args, **callee.keywords)
    if not inspect.isfunction(callee) or depth >= _SEARCHED_DEPTH:
        return lambda: callee
    anchors = {
        key: (owners, _build(value), anchored(value, depth + 1))
        for key, value in variables_of("", callee).items() if (owners := list(owners_in(value).values()))
    }

    known = {id(owner) for owners, _, _ in anchors.values() for owner in owners}

    def has_moved_on(value: Any, build: Any) -> bool:
        return bool(_build(value) == build) and not known.issuperset(map(id, owners_in(value).values()))

    def with_own_modules() -> Any:
        now = variables_of("", callee)
        moved = {
            key: former() for key, (_, build, former) in anchors.items()
            if key not in now or has_moved_on(now[key], build)
        }
        return _with_variables(callee, moved) if moved else callee

    return with_own_modules
