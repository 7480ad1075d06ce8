"""What a call changes outside its arguments: in its modules, and in whatever else its variables reach."""

import contextlib
import gc
import itertools
import pickle
import random
import weakref
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from .._nests.nest import child_name
from .holders import ABSENT, Holder, Reach, has_fakes, leaves
from .kept_tensors import caches_in, keepers_of_numbers
from .probes import Unread
from .python_numbers import watching_lengths

_MOST_WATCHED_ELEMENTS = 4096


def _text(value: Any) -> str:
    try:
        return repr(value)
    except Exception:  # The user's code may raise anything.
        return object.__repr__(value)


def _is_plain(value: Any) -> bool:
    """Whether its text is all there is to it."""
    if any(isinstance(x, torch.Tensor | torch.SymInt | torch.SymFloat | torch.SymBool) for x in leaves(value)):
        return False
    return " at 0x" not in _text(value)


def _contents(items: Mapping[Any, Any]) -> dict[Any, Hashable]:
    """Of the values that count in place."""
    return {
        key: x.tobytes() if type(x) is np.ndarray else repr(x) for key, x in items.items()
        if type(x) is itertools.count or (type(x) is np.ndarray and x.size <= _MOST_WATCHED_ELEMENTS)
    }


class State:
    """It serves to refuse at the import, and to tidy up. Whatever it misses makes a submission's export differ."""

    def __init__(self, callee: Any, modules: Mapping[str, Any]) -> None:
        self.changed: dict[str, None] = {}  # Names, in order.
        self.leaves_traces = False  # Whether some of those are outside modules.
        self.caches: weakref.WeakKeyDictionary[Any, set[str]] = weakref.WeakKeyDictionary()  # See `caches_in`.
        self.keepers_of_numbers: set[str] = set()
        self.notes: list[tuple[Holder, Any]] = []  # The places of the plain values that the last call changed.
        self.logs: list[list[Any]] = []  # The lists to which it added those or, outside modules, tensors.
        self.turns: dict[Hashable, list[int]] = {}  # Of the aged call: see `Length`.
        self._roots = callee, modules
        self._holders: list[Holder] = []
        self._first_items: list[dict[Any, Any]] = []
        self._generators: dict[str, Any] = {}

    def _draws(self) -> dict[str, bytes]:
        states = {"numpy.random": np.random.get_state(legacy=False), "random": random.getstate(), **self._generators}
        return {name: pickle.dumps(state) for name, state in states.items()}

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Around an export, which leaves fake tensors behind, and copies in place of its modules' containers."""
        reach = Reach(*self._roots)
        self._holders, self._generators = reach.holders, reach.generators
        before = [holder.items() for holder in self._holders]
        self.keepers_of_numbers = keepers_of_numbers(reach)
        for storage, start in caches_in(reach):
            self.caches.setdefault(storage, set()).add(start)
        try:
            yield
        finally:
            for holder, items in zip(self._holders, before):
                holder.restore(items)
            for cache in reach.caches:
                if has_fakes(gc.get_referents(cache)):
                    cache.cache_clear()
            self._holders, self._first_items = [], []

    @contextlib.contextmanager
    def noting_changes(self) -> Iterator[None]:
        """Around a call within the export."""
        before, draws = [holder.items() for holder in self._holders], self._draws()
        contents = list(map(_contents, before))
        self._first_items = self._first_items or before
        yield
        self.changed |= {name: None for name, state in self._draws().items() if state != draws[name]}
        self.notes, self.logs = [], []
        for holder, items, earlier in zip(self._holders, before, contents):
            self._note_changes(holder, items, earlier)

    def _note_changes(self, holder: Holder, before: Mapping[Any, Any], contents: Mapping[Any, Hashable]) -> None:
        changes = {key: x for key, x in holder.changes(before).items() if not str(key).startswith("__")}  # Dynamo's.
        in_place = [key for key, now in _contents(before).items() if now != contents.get(key)] if contents else []
        keys = list(dict.fromkeys([*changes, *in_place]))
        self.changed |= {child_name(holder.name, key).removesuffix("."): None for key in keys}
        self.leaves_traces |= bool(in_place or (keys and not holder.is_a_modules))
        added = holder.held[len(before):] if isinstance(holder.held, list) else []
        if (holder.is_log() and has_fakes(added)) or (added and not holder.is_a_tools and _is_plain(added)):
            self.logs.append(holder.held)
            return
        for key in filter(holder.is_the_models, keys):
            old = before.get(key, ABSENT)
            if key not in changes or (_is_plain(changes[key]) and _text(changes[key]) != _text(old)):
                self.notes.append((holder, key))

    @contextlib.contextmanager
    def aged(self, length: int) -> Iterator[None]:
        """Around a call, which fails or computes something else if it depends on the notes or the logs."""
        notes = [(holder, key, holder.items()[key]) for holder, key in self.notes]
        logs = [(log, list(log)) for log in self.logs]
        for holder, key, _ in notes:
            holder.put(key, Unread())
        for log, _ in logs:
            log[:] = [log[-1] if _is_plain(log[-1]) else Unread()] * length
        try:
            with watching_lengths(self.logs, self.turns):
                yield
        finally:
            for holder, key, value in notes:
                with contextlib.suppress(IndexError):  # The call has shortened that list.
                    holder.put(key, value)
            for log, entries in logs:
                log[:length] = entries

    def left_behind(self) -> list[Any]:
        """The tensors that the calls have stored, and the numbers beside them. Notes and logs are left to `aged`."""
        found, kinds = [], (torch.Tensor, int, float, torch.SymInt, torch.SymFloat)
        for holder, items in zip(self._holders, self._first_items):
            for key, value in holder.changes(items).items():
                if value is ABSENT:
                    found += [0] if holder.is_the_models(key) else []  # Each call mustn't use something up.
                elif holder.is_a_modules and isinstance(value, int | float):
                    found += [] if isinstance(items.get(key), int | float) else [0]  # They mustn't grow in number.
                elif holder.is_a_modules or ((key in items or not holder.is_log()) and has_fakes(value)):
                    found += [x for x in leaves(value) if isinstance(x, kinds)]
        return found
