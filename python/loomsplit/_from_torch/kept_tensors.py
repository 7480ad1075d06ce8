"""Tells a model's caches, which may be computed from weights, from its tables, which only a constructor writes."""

import collections
import dis
import functools
import gc
import inspect
import types
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from .holders import Place, Reach, leaves
from .variables import names_in, owners_in

_CONSTRUCTORS = "__init__", "__post_init__", "init_weights", "reset_parameters"
_ASSIGNING, _FILLING = {"STORE_ATTR", "STORE_DEREF", "STORE_GLOBAL"}, {"append", "extend", "setdefault", "update"}
_TAKERS = {"array", "asarray", "float", "int", "item", "numpy", "tolist"}
_SETTING = {"__dict__", "register_buffer", "setattr", "vars"}
_FUNCTIONS = functools.partial, types.FunctionType, types.MethodType


@functools.lru_cache(4096)
def written_by(code: types.CodeType) -> frozenset[str]:
    """The variables and attributes that it may write, and with a final dot the containers that it may fill."""
    steps, names = list(dis.get_instructions(code)), {*code.co_names, *code.co_freevars, code.co_name}
    found = {step.argval for step in steps if step.opname in _ASSIGNING}
    found |= {x for x in code.co_consts if isinstance(x, str)}
    found |= names if "copy_" in names or "data" in found else set()
    if names & _FILLING or any(step.opname == "STORE_SUBSCR" for step in steps):
        found |= {f"{name}." for name in names}
    return frozenset(found.union(*map(written_by, filter(inspect.iscode, code.co_consts))))


def storages_among(values: Any) -> Iterator[Any]:
    for x in values:
        if issubclass(type(x), tuple):
            yield from storages_among(x)
        elif type(x) in (torch.Tensor, torch.nn.Parameter) and x.layout == torch.strided:
            yield torch.func.debug_unwrap(x).untyped_storage()


def _methods_in(reach: Reach) -> list[types.CodeType]:
    return [code for code in reach.code if not code.co_name.endswith(_CONSTRUCTORS)]


def _is_lazy_property(member: Any) -> bool:
    """Like `functools.cached_property`, it leaves its value in the object, under its own name."""
    return hasattr(type(member), "__get__") and not inspect.ismemberdescriptor(member)


def _is_data(value: Any, kinds: Any) -> bool:
    return any(issubclass(type(x), kinds) and type(x) is not bool for x in leaves(value))


def _written_with(reach: Reach, takers: set[str]) -> set[str]:
    return set[str]().union(*(written_by(code) for code in _methods_in(reach) if not takers.isdisjoint(code.co_names)))


def _lazy_properties(reach: Reach) -> set[str]:
    members = (item for holder in reach.holders if isinstance(holder.held, type) for item in holder.items().items())
    return {name for name, member in members if _is_lazy_property(member)}


def keepers_of_numbers(reach: Reach) -> set[str]:
    """As in `caches_in`, for caches that hold a tensor's value as Python's number or NumPy's array."""
    if _has_memoized_numbers(reach):
        return {""}
    return {
        holder.keeper and f"{holder.keeper}."
        for takers, kinds in (({"float", "item"}, float), ({"numpy"}, np.ndarray))
        for written in [_written_with(reach, takers)] for holder in reach.holders
        if holder.is_a_modules and any(key in written and isinstance(x, kinds) for key, x in holder.items().items())
    }


def _reaches_weights(cache: Any) -> bool:
    keys = [key for x in gc.get_referents(cache) if isinstance(x, dict) for key in x]
    return bool(owners_in((cache.__wrapped__, *keys)))


def caches_in(reach: Reach) -> Iterator[tuple[Any, str]]:
    """The memory of each, and how the names of the weights that it may be computed from start."""
    written = _lazy_properties(reach).union(*map(written_by, _methods_in(reach)))
    for holder in reach.holders:
        way = filter(None, holder.name.removeprefix(holder.keeper).split("."))
        is_filled = any(name in written or f"{name}." in written for name in way)
        values = (x for key, x in holder.items().items() if is_filled or key in written)
        yield from ((storage, holder.keeper and f"{holder.keeper}.") for storage in storages_among(values))
    for cache in filter(_reaches_weights, reach.caches):
        yield from ((storage, "") for storage in storages_among(leaves(gc.get_referents(cache))))


def _has_memoized_numbers(reach: Reach) -> bool:
    """Whether an `lru_cache` may hold numbers that were taken from a weight."""
    codes = ((cache, getattr(cache.__wrapped__, "__code__", None)) for cache in reach.caches)
    takers = (cache for cache, code in codes if code and _TAKERS & {*names_in(code)})
    return any(cache.cache_info().currsize and _reaches_weights(cache) for cache in takers)


def called_from(reach: Reach, starts: set[types.CodeType], names: Iterable[str] = ()) -> set[types.CodeType]:
    """What these may run, and the methods of these names, as far as names tell."""
    by_name = collections.defaultdict(set)
    for method in _methods_in(reach):
        by_name[method.co_name].add(method)
    for holder in reach.holders:
        for key, x in holder.items().items():
            code = getattr(x, "__code__", None) if type(x) in _FUNCTIONS and type(key) is str else None
            if code and "-packages" not in code.co_filename:  # A library's wrappers would lead to all its methods.
                by_name[key or holder.name].add(code)
    found = starts.union(*(by_name[name] for name in names))
    pending = list(found)
    while pending:
        caller = pending.pop()
        new = {x for name in (*names_in(caller), *caller.co_freevars) for x in by_name[name]} - found
        found |= new
        pending += new
    return found


def _called(reach: Reach) -> set[types.CodeType]:
    hooks = (x for holder in reach.holders if holder.is_a_modules for x in holder.items().values())
    starts = (getattr(x, "func", x) for x in (reach.callee, *hooks) if type(x) in _FUNCTIONS)
    return called_from(reach, {x.__code__ for x in starts if hasattr(x, "__code__")}, ("forward", "__call__"))


def _assigned_by(code: types.CodeType) -> set[str]:
    """As `written_by`, without the texts of code that sets nothing by name."""
    texts = set() if _SETTING & {*code.co_names} else {x for x in code.co_consts if isinstance(x, str)}
    stored = {step.argval for step in dis.get_instructions(code) if step.opname in _ASSIGNING}
    return {*written_by(code)} - texts | stored


def _names_of(place: Place) -> set[Any]:
    holder, key = place
    own = holder.name.rpartition(".")[2]
    return {own} if isinstance(holder.held, types.CellType) else {key, f"{own}."}


def possible_caches(reach: Reach, constants: Iterable[Any]) -> list[Place]:
    """Where a call may leave one of a program's constants, or numbers that it takes from a tensor."""
    held, called, kinds = set(storages_among(constants)), _called(reach), (int, float, np.ndarray, np.generic)
    written = _lazy_properties(reach).union(*map(_assigned_by, called))
    taken = set[str]().union(*(_assigned_by(code) for code in called if _TAKERS & {*code.co_names}))
    found = []
    for holder in reach.holders:
        for key, x in holder.items().items():
            if (names := _names_of((holder, key))) & written and holder.is_the_models(key):
                is_taken = names & taken and not holder.is_sequence() and _is_data(x, kinds)
                found += [(holder, key)] if is_taken or held & {*storages_among([x])} else []
    return found


def weights_near(reach: Reach, caches: Iterable[Place], weights: Iterable[str]) -> set[str]:
    """Those within the caches' modules, and those that the call's code names, and so may hand to any module."""
    starts = tuple(holder.keeper and f"{holder.keeper}." for holder, _ in caches)
    named = {name for code in _called(reach) for name in (*names_in(code), *code.co_freevars)}
    return {x for x in weights if x.startswith(starts) or all(y.isdecimal() or y in named for y in x.split("."))}
