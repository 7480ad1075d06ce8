"""Finds the weights that filled caches come from, by a call that has to fill them again.

See journal/bugs/imports_miss_more_spellings.md.
"""

import array
import contextlib
import copy
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch._subclasses.fake_tensor import is_fake
from torch.utils import _pytree

from .holders import ABSENT, GENERATORS, Place, Reach, leaves
from .kept_tensors import flags_of
from .numpy_memory import untraced
from .probes import is_iterator, unread

_INPUT = ""  # Among the names of weights, it stands for any argument.
_MOST_COPIED_BYTES = 1 << 24
_NEED_DATA = {"__array__", "__bool__", "__float__", "__index__", "__int__", "numpy"}
_ONLY_FIRST_COUNTS = {"expand_as", "reshape_as", "to", "type_as", "view_as"}
# What a cache may hold before the first call. With 0 the tensors stay, and the flags and sizes beside them change.
EMPTY_VALUES = None, ABSENT, 0


def _identities(nest: Any) -> Iterator[Hashable]:
    for x in leaves(nest):
        if isinstance(x, torch.Tensor) and x.layout == torch.strided:
            yield torch.func.debug_unwrap(x).untyped_storage()
        elif isinstance(x, torch.SymInt | torch.SymFloat | torch.SymBool) and type(x) not in (int, float, bool):
            yield from x.node.expr.free_symbols


class _Sources(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Follows which weights each tensor and computed number comes from."""

    def __init__(self, weights: Mapping[str, Any], arguments: Sequence[Any]) -> None:
        super().__init__()
        self._known: dict[Hashable, set[str]] = {}
        self.taken: list[set[str]] = []  # Of the data that Python asked for, as a call with full caches doesn't.
        self._copies: dict[int, tuple[Any, Any]] = {}  # By its id, each real tensor and its copy.
        self._note(arguments, {_INPUT})
        for name, weight in weights.items():
            self._note(weight, {name})

    def _note(self, nest: Any, sources: set[str]) -> None:
        for key in _identities(nest):
            self._known.setdefault(key, set()).update(sources)

    def of(self, nest: Any) -> set[str]:
        return {name for key in _identities(nest) for name in self._known.get(key, ())}

    def _copy_of(self, x: Any) -> Any:
        if is_fake(x):
            return x
        if id(x) not in self._copies:
            with untraced():
                own = x.detach().clone()
            self._copies |= {id(x): (x, own), id(own): (own, own)}
        return self._copies[id(x)][1]

    def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        name = "" if torch.compiler.is_dynamo_compiling() else getattr(function, "__name__", "")
        if not name or name in ("__get__", "untyped_storage"):
            return function(*arguments, **(keywords or {}))
        if any(isinstance(x, torch.Tensor) and not is_fake(x) for x in leaves((arguments, keywords))):
            arguments, keywords = _pytree.tree_map_only(torch.Tensor, self._copy_of, (arguments, keywords))
        operands = arguments[:1] if name in _ONLY_FIRST_COUNTS else (arguments, keywords)
        takes_type = name == "new" or name.startswith("new_") or name.endswith("_like")
        sources = self.of((arguments[1:], keywords) if takes_type else operands)
        if name in _NEED_DATA and sources:
            self.taken += [] if name == "__bool__" else [sources]  # That is mostly a check.
            with untraced():
                return function(torch.ones(arguments[0].shape, dtype=arguments[0].dtype), *arguments[1:])
        result = function(*arguments, **(keywords or {}))
        self._note(arguments[0] if name == "__setitem__" else result, sources)
        return result


def _protected(value: Any) -> Any:
    """What a setup that runs again may change in place of it. `_Sources` does that for tensors."""
    if type(value) is tuple:
        parts = tuple(map(_protected, value))
        return value if all(new is old for new, old in zip(parts, value)) else parts
    if issubclass(type(value), np.ndarray):
        own = value.copy() if value.nbytes <= _MOST_COPIED_BYTES else value.view()
        own.flags.writeable = value.nbytes <= _MOST_COPIED_BYTES
        return own
    if type(value) in (array.array, bytearray, set):
        return copy.copy(value)
    return copy.deepcopy(value) if type(value) in GENERATORS else unread(value) if is_iterator(value) else value


def _bypassed(cache: Any, results: list[Any]) -> Callable[..., Any]:
    def compute(*arguments: Any, **keywords: Any) -> Any:
        results.append(result := cache.__wrapped__(*arguments, **keywords))
        return result

    return compute


class Refills:
    def __init__(self, reach: Reach, caches: Sequence[Place], memoized: Sequence[Place]) -> None:
        self._memoized = memoized
        self.unfilled, self._flags, self._holders = list(caches), flags_of(reach, caches), reach.holders
        self.weights: set[str] = set()

    def numbers(self) -> list[Place]:
        """The caches that hold no tensor."""
        return [
            (holder, key) for holder, key in self.unfilled
            if not any(isinstance(x, torch.Tensor) for x in leaves(holder.items()[key]))
        ]

    def is_done(self) -> bool:
        return not (self.unfilled or self._memoized)

    def _empty(self, empty: Any, results: list[Any]) -> None:
        for holder in self._holders:
            for key, x in holder.items().items():
                if holder.is_the_models(key) and (own := _protected(x)) is not x:
                    holder.put(key, own)
        for holder, key in self._memoized:
            holder.put(key, _bypassed(holder.items()[key], results))
        self._memoized = ()
        for holder, key in reversed(self.unfilled):  # A list's later entries go first.
            if empty != 0 or isinstance(holder.items()[key], int | float):
                holder.put(key, empty)
        for holder, key in self._flags if empty == 0 else ():
            flag = holder.items()[key]
            holder.put(key, not flag if type(flag) is bool else 0)

    @contextlib.contextmanager
    def watching(self, empty: Any, weights: Mapping[str, Any], arguments: Sequence[Any]) -> Iterator[None]:
        """Around a call within an export. It shows what it can, even if it fails."""
        before, sources = [holder.items() for holder in self._holders], _Sources(weights, arguments)
        try:
            results: list[Any] = []
            self._empty(empty, results)
            emptied = {holder: holder.items() for holder, _ in self.unfilled}
            with contextlib.suppress(Exception), sources:
                yield
            changes = {holder: holder.changes(items) for holder, items in emptied.items()}
            results += [changes[holder][key] for holder, key in self.unfilled if key in changes[holder]]
            if found := list(map(sources.of, results)):
                # What an argument went into is no cache of weights.
                self.weights.update(*(names for names in found + sources.taken if _INPUT not in names))
            self.unfilled = [(holder, key) for holder, key in self.unfilled if key not in changes[holder]]
        finally:
            for holder, items in zip(self._holders, before):
                holder.restore(items, is_whole=True)
