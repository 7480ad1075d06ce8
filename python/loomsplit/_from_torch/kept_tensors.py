"""Tells a model's caches, which may be computed from weights, from its tables, which only a constructor writes."""

import dis
import functools
import gc
import inspect
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any

import numpy as np
import torch

from .holders import Holder, Place, Reach, leaves
from .variables import owners_in

_CONSTRUCTORS = "__init__", "__post_init__", "init_weights", "reset_parameters"
_ASSIGNING, _FILLING = {"STORE_ATTR", "STORE_DEREF", "STORE_GLOBAL"}, {"append", "extend", "setdefault", "update"}
_TAKERS = {"array", "asarray", "float", "int", "item", "numpy", "tolist"}


@functools.lru_cache(4096)
def _written_by(code: types.CodeType) -> frozenset[str]:
    """The variables and attributes that it may write, and with a final dot the containers that it may fill."""
    steps, names = list(dis.get_instructions(code)), {*code.co_names, *code.co_freevars, code.co_name}
    found = {step.argval for step in steps if step.opname in _ASSIGNING}
    found |= {x for x in code.co_consts if isinstance(x, str)}
    found |= names if "copy_" in names or "data" in found else set()
    if names & _FILLING or any(step.opname == "STORE_SUBSCR" for step in steps):
        found |= {f"{name}." for name in names}
    return frozenset(found.union(*map(_written_by, filter(inspect.iscode, code.co_consts))))


def _storages_among(values: Any) -> Iterator[Any]:
    for x in values:
        if issubclass(type(x), tuple):
            yield from _storages_among(x)
        elif type(x) in (torch.Tensor, torch.nn.Parameter) and x.layout == torch.strided:
            yield torch.func.debug_unwrap(x).untyped_storage()


def methods_in(reach: Reach) -> list[types.CodeType]:
    return [code for code in reach.code if not code.co_name.endswith(_CONSTRUCTORS)]


def _is_lazy_property(member: Any) -> bool:
    """Like `functools.cached_property`, it leaves its value in the object, under its own name."""
    return hasattr(type(member), "__get__") and not inspect.ismemberdescriptor(member)


def _is_data(value: Any, kinds: Any) -> bool:
    return any(issubclass(type(x), kinds) and type(x) is not bool for x in leaves(value))


def _places(reach: Reach, written: Container[str]) -> Iterator[tuple[Holder, Any, Any]]:
    for holder in reach.holders:
        way = filter(None, holder.name.removeprefix(holder.keeper).split("."))
        is_filled = any(name in written or f"{name}." in written for name in way)
        yield from ((holder, key, x) for key, x in holder.items().items() if is_filled or key in written)


def _written_with(reach: Reach, takers: set[str]) -> set[str]:
    return set[str]().union(*(_written_by(code) for code in methods_in(reach) if not takers.isdisjoint(code.co_names)))


def _written(reach: Reach) -> set[str]:
    members = (item for holder in reach.holders if isinstance(holder.held, type) for item in holder.items().items())
    return {name for name, member in members if _is_lazy_property(member)}.union(*map(_written_by, methods_in(reach)))


def keepers_of_numbers(reach: Reach) -> set[str]:
    """As in `caches_in`, for caches that hold a tensor's value as Python's number or NumPy's array."""
    return {
        holder.keeper and f"{holder.keeper}."
        for takers, kinds in (({"float", "item"}, float), ({"numpy"}, np.ndarray))
        for written in [_written_with(reach, takers)] for holder in reach.holders
        if holder.is_a_modules and any(key in written and isinstance(x, kinds) for key, x in holder.items().items())
    }


def caches_in(reach: Reach) -> Iterator[tuple[Any, str]]:
    """The memory of each, and how the names of the weights that it may be computed from start."""
    for holder, _, value in _places(reach, _written(reach)):
        yield from ((storage, holder.keeper and f"{holder.keeper}.") for storage in _storages_among([value]))
    for cache in reach.caches:
        held = leaves(gc.get_referents(cache))
        keys = [key for x in gc.get_referents(cache) if isinstance(x, dict) for key in x]
        if owners_in((cache.__wrapped__, *keys)):
            yield from ((storage, "") for storage in _storages_among(held))


def possible_caches(reach: Reach, constants: Iterable[Any]) -> list[Place]:
    """Where a method may have left one of a program's constants, or numbers that it took from a tensor."""
    held = set(_storages_among(constants))
    places = [(holder, key) for holder, key, x in _places(reach, _written(reach)) if held & {*_storages_among([x])}]
    written, kinds = _written_with(reach, _TAKERS), (int, float, np.ndarray, np.generic)
    places += [
        (holder, key) for holder in reach.holders if not isinstance(holder.held, list)
        for key, x in holder.items().items()
        if (key in written or f"{holder.name.rpartition('.')[2]}." in written) and _is_data(x, kinds)
    ]
    return [(holder, key) for holder, key in dict.fromkeys(places) if holder.is_the_models(key)]


def flags_of(reach: Reach, caches: Iterable[Place]) -> list[Place]:
    """The flags and sizes that may decide whether these are filled. A writer of theirs, or its caller, sets them."""
    names = {name for holder, key in caches for name in (key, f"{holder.name.rpartition('.')[2]}.")}
    writers = {code.co_name for code in methods_in(reach) if names & _written_by(code)}
    near = (code for code in methods_in(reach) if writers & {code.co_name, *code.co_names})
    written = set[str]().union(*map(_written_by, near))
    return [
        (holder, key) for holder in reach.holders for key, x in holder.items().items()
        if key in written and type(x) in (bool, int) and holder.is_the_models(key)
    ]
