"""A model's own code may renew what it keeps when it loads weights. A run that passes others runs no such code."""

import dis
import inspect
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

from .holders import Reach, leaves
from .homes import is_users_module
from .kept_tensors import called_from, storages_among, written_by
from .variables import variables_of


def _loaders(module: Any) -> Iterator[tuple[Any, bool]]:
    """All that isn't PyTorch's, and whether it is given the module."""
    hooks = [(x.hook, x.with_module) for x in module._load_state_dict_pre_hooks.values()]
    hooks += [(x, True) for x in module._load_state_dict_post_hooks.values()]
    for name in "_load_from_state_dict", "load_state_dict":
        hooks += [(vars(home)[name], True) for home in (module, *type(module).__mro__) if name in vars(home)]
    for hook, has_module in hooks:
        if not str(getattr(hook, "__module__", "")).startswith(("torch.", __package__)):
            yield getattr(hook, "__func__", hook), has_module or inspect.ismethod(hook)


def _only_edits_the_checkpoint(function: Any, has_module: bool) -> bool:
    """As one does that renames the keys of an older release."""
    if not inspect.isfunction(function):
        return False
    code, steps = function.__code__, list(dis.get_instructions(function))
    module = code.co_varnames[:1] if has_module else ()
    if any(step.opname == "STORE_GLOBAL" or (step.argval in module and step.opname != "LOAD_CONST") for step in steps):
        return False
    known = (x for name, x in variables_of("", function).items() if name != "__class__")
    return all(isinstance(x, types.ModuleType | str) and not is_users_module(x) for x in known)


def loading_may_renew(root: Any, search: Callable[[], Reach], constants: Iterable[Any]) -> bool:
    """Whether the model holds one of the program's constants, or a value that such code may write."""
    loaders = [x for module in root.modules() for x in _loaders(module) if not _only_edits_the_checkpoint(*x)]
    if not loaders:
        return False
    if not all(inspect.isfunction(function) for function, _ in loaders):
        return True
    reach = search()
    held, code = set(storages_among(constants)), called_from(reach, {x.__code__ for x, _ in loaders})
    named = {name.removesuffix(".") for x in code for name in (*written_by(x), *x.co_names, *x.co_freevars)}
    for holder in reach.holders:
        for key, x in holder.items().items():
            is_named = (key or holder.name) in named and any(map(_is_kept_value, leaves(x)))
            if holder.is_the_models(key) and (is_named or held & {*storages_among([x])}):
                return True
    return any(cache.cache_info().currsize for cache in reach.caches if "cache_clear" in named)


def _is_kept_value(value: Any) -> bool:
    return not (value is None or callable(value) or isinstance(value, types.ModuleType | torch.Tensor))
