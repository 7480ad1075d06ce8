"""What a call changes outside its arguments: in its modules, and in whatever else its variables reach."""

import array
import contextlib
import dataclasses
import gc
import pickle
import random
import sys
import weakref
import zlib
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, cast

import numpy as np
import torch

from .._nests.nest import child_name
from .disguises import disguised
from .holders import ABSENT, Holder, Place, Reach, has_fakes, has_unread, leaves
from .kept_tensors import caches_in, keepers_of_numbers, possible_caches, weights_near
from .lengths import Turns, guessed_ages
from .probes import Unread, is_iterator, one_round, unread
from .python_numbers import watching_lengths

_MOST_WATCHED_BYTES = 1 << 24


class Age(NamedTuple):
    entries: int  # In each log.
    also: Sequence[Place] = ()  # What is unread besides the notes.
    is_at_a_turn: bool = False  # Then a log's entries can be read, as for a message.


def _text(value: Any) -> str:
    try:
        return repr(value)
    except Exception:  # The user's code may raise anything.
        return object.__repr__(value)


def _name_of(holder: Holder, key: Any) -> str:
    return child_name(holder.name, key).removesuffix(".")


def _is_plain(value: Any) -> bool:
    """Whether its text is all there is to it."""
    if any(isinstance(x, torch.Tensor | torch.SymInt | torch.SymFloat | torch.SymBool) for x in leaves(value)):
        return False
    return " at 0x" not in _text(value)


def _content(value: Any) -> Hashable:
    """Of a value that changes in place. Otherwise None."""
    if type(value) is np.ndarray and value.nbytes <= _MOST_WATCHED_BYTES:
        return zlib.crc32(value.tobytes())
    if type(value) in (array.array, bytearray) and len(value) <= _MOST_WATCHED_BYTES:
        return len(value), zlib.crc32(value)
    return (len(value), hash(frozenset(value))) if type(value) is set else one_round(value)


def _contents(holder: Holder, items: Mapping[Any, Any]) -> dict[Any, Hashable]:
    return {key: now for key, x in items.items() if holder.is_the_models(key) and (now := _content(x)) is not None}


class State:
    """It serves to refuse at the import, and to tidy up. Whatever it misses makes a submission's export differ."""

    def __init__(self, callee: Any, modules: Mapping[str, Any]) -> None:
        self.changed: dict[str, None] = {}  # Names, in order.
        self.leaves_traces = False  # Whether some of those are outside modules.
        self.caches: weakref.WeakKeyDictionary[Any, set[str]] = weakref.WeakKeyDictionary()  # See `caches_in`.
        self.keepers_of_numbers: set[str] = set()
        self.notes: list[Place] = []  # The places of the plain values that the last call changed.
        self.logs: list[Holder] = []  # The containers to which it added those or, outside modules, tensors.
        self.turns = Turns()
        self.reached: list[Place] = []  # Other places, in which the aged call left what it had from the notes.
        self._stand_ins: list[Unread] = []
        self._roots = callee, modules
        self._holders: list[Holder] = []
        self._first_items: list[dict[Any, Any]] = []
        self._generators: dict[str, Any] = {}

    def _draws(self) -> dict[str, bytes]:
        states = {"numpy.random": np.random.get_state(legacy=False), "random": random.getstate(), **self._generators}
        return {name: pickle.dumps(state) for name, state in states.items()}

    def behind_caches(self, constants: Iterable[Any], weights: Iterable[str]) -> set[str]:
        """Those from which a cache may come that the export found filled, and left so."""
        reach = Reach(*self._roots)
        caches = [place for place in possible_caches(reach, constants) if _name_of(*place) not in self.changed]
        return weights_near(reach, caches, weights) if caches else set()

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
            self._holders, self._first_items, self._stand_ins = [], [], []

    @contextlib.contextmanager
    def noting_changes(self) -> Iterator[None]:
        """Around a call within the export."""
        before, draws = [holder.items() for holder in self._holders], self._draws()
        contents = list(map(_contents, self._holders, before))
        self._first_items = self._first_items or before
        with disguised(self._holders):
            yield
        self.changed |= {name: None for name, state in self._draws().items() if state != draws[name]}
        self.notes, self.logs = [], []
        for holder, items, earlier in zip(self._holders, before, contents):
            self._note_changes(holder, items, earlier)

    def _note_changes(self, holder: Holder, before: Mapping[Any, Any], contents: Mapping[Any, Hashable]) -> None:
        changes = {key: x for key, x in holder.changes(before).items() if not str(key).startswith("__")}  # Dynamo's.
        in_place = [key for key, content in contents.items() if _content(before[key]) != content]
        keys = list(dict.fromkeys([*changes, *in_place]))
        self.changed |= {_name_of(holder, key): None for key in keys}
        self.leaves_traces |= bool(in_place or (keys and not holder.is_a_modules))
        added = [x for key, x in changes.items() if key not in before]
        if (holder.is_log() and has_fakes(added)) or (added and not holder.is_a_tools and _is_plain(added)):
            self.logs.append(holder)
            if holder.is_sequence():
                return
        earlier = set(map(id, before.values())) if keys else set()
        for key in filter(holder.is_the_models, keys):
            new, old = changes.get(key), before.get(key, ABSENT)
            has_moved = id(new) in earlier and old is not ABSENT
            may_grow = key not in changes and type(old) in (array.array, bytearray, set)
            if may_grow and len(old) > cast(tuple[int], contents[key])[0]:
                self.logs.append(dataclasses.replace(holder, name=_name_of(holder, key), held=old))
            elif key not in changes or (_text(new) != _text(old) if _is_plain(new) else has_moved):
                self.notes.append((holder, key))
        for key, x in before.items():
            if is_iterator(x) and key not in contents and holder.is_the_models(key):
                self.notes.append((holder, key))
                self.changed[_name_of(holder, key)] = None

    def _reached_by_unread(self, notes: Container[Place], logs: Container[Holder]) -> Iterator[Place]:
        """An entry that has moved within a sequence may reach any place in it."""
        held = {id(holder.held) for holder in self._holders}
        for holder in (holder for holder in self._holders if holder not in logs):
            items = holder.items()
            keys = [key for key, x in items.items() if id(x) not in held and has_unread(x)]
            keys = [key for key in keys if (holder, key) not in notes]
            has_moved = holder.is_sequence() and any(holder.held[key] is x for key in keys for x in self._stand_ins)
            yield from ((holder, key) for key in (items if has_moved else keys) if holder.is_the_models(key))

    @contextlib.contextmanager
    def aged(self, age: Age) -> Iterator[None]:
        """Around a call, which fails or computes something else if it depends on the notes or the logs."""
        own = {id(holder.held): holder for holder in self._holders}
        places = {*self.notes, *((own[id(other.held)], key) for other, key in age.also if id(other.held) in own)}
        items = {holder: holder.items() for holder in {holder for holder, _ in places}}
        notes = {(holder, key): items[holder][key] for holder, key in places if key in items[holder]}
        logs = {log: log.items() for log in self.logs if log.is_sequence()}
        sizes = {id(log.held): (age.entries, age.entries - len(log.held)) for log in self.logs}
        self._stand_ins = list(map(unread, notes.values()))
        for (holder, key), stand_in in zip(notes, self._stand_ins):
            holder.put(key, stand_in)
        for log in logs:
            count, last = min(age.entries + 1, getattr(log.held, "maxlen", None) or sys.maxsize) - 1, log.held[-1]
            log.refill([last if age.is_at_a_turn or _is_plain(last) else Unread()] * count)
            sizes[id(log.held)] = count, 0
        try:
            with watching_lengths(sizes, self.turns):
                yield
            self.reached = [place for place in self._reached_by_unread(notes, logs) if place not in notes]
        finally:
            for (holder, key), value in notes.items():
                with contextlib.suppress(IndexError):  # The call has shortened that list.
                    holder.put(key, value)
            for log, entries in logs.items():
                log.refill([*entries.values(), *list(log.held)[sizes[id(log.held)][0]:]])

    def guessed_ages(self) -> list[int]:
        return guessed_ages(Reach(*self._roots), self.logs, self.turns) if self.logs else []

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
