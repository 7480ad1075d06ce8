"""Tells a model's caches, which may be computed from weights, from its tables, which only a constructor writes."""

import dis
import functools
import gc
import inspect
import types
from collections.abc import Iterator
from typing import Any

import torch

from .holders import Reach, leaves
from .variables import owners_in

_CONSTRUCTORS = "__init__", "__post_init__", "init_weights", "reset_parameters"
_ASSIGNING, _FILLING = {"STORE_ATTR", "STORE_DEREF", "STORE_GLOBAL"}, {"append", "extend", "setdefault", "update"}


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


def _methods(reach: Reach) -> list[types.CodeType]:
    return [code for code in reach.code if not code.co_name.endswith(_CONSTRUCTORS)]


def _is_lazy_property(member: Any) -> bool:
    """Like `functools.cached_property`, it leaves its value in the object, under its own name."""
    return hasattr(type(member), "__get__") and not inspect.ismemberdescriptor(member)


def keepers_of_numbers(reach: Reach) -> set[str]:
    """As in `caches_in`, for caches that hold a tensor's value as Python's number."""
    takers = (code for code in _methods(reach) if not {"float", "item"}.isdisjoint(code.co_names))
    written = set[str]().union(*map(_written_by, takers))
    return {
        holder.keeper and f"{holder.keeper}." for holder in reach.holders
        if holder.is_a_modules and any(key in written and isinstance(x, float) for key, x in holder.items().items())
    }


def caches_in(reach: Reach) -> Iterator[tuple[Any, str]]:
    """The memory of each, and how the names of the weights that it may be computed from start."""
    written = set[str]().union(*map(_written_by, _methods(reach)))
    members = (item for holder in reach.holders if isinstance(holder.held, type) for item in holder.items().items())
    written |= {name for name, member in members if _is_lazy_property(member)}
    for holder in reach.holders:
        way = filter(None, holder.name.removeprefix(holder.keeper).split("."))
        is_filled = any(name in written or f"{name}." in written for name in way)
        values = (x for key, x in holder.items().items() if is_filled or key in written)
        yield from ((storage, holder.keeper and f"{holder.keeper}.") for storage in _storages_among(values))
    for cache in reach.caches:
        held = leaves(gc.get_referents(cache))
        keys = [key for x in gc.get_referents(cache) if isinstance(x, dict) for key in x]
        if owners_in((cache.__wrapped__, *keys)):
            yield from ((storage, "") for storage in _storages_among(held))
