"""What a call changes outside its arguments: in its modules, and in whatever else its variables reach."""

import array
import contextlib
import dataclasses
import functools
import gc
import itertools
import logging
import pickle
import random
import threading
import types
import weakref
from collections.abc import Collection, Container, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, cast

import numpy as np
import torch

from .._nests.nest import child_name
from .contents import content_of, environment_now
from .datasets import ATOMS, Dataset
from .disguises import disguised
from .files import noting_files
from .holders import ABSENT, Fixed, Holder, Place, Reach, has_fakes, has_unread, leads_to_fakes, leaves
from .homes import slots_of, users_classes
from .kept_tensors import caches_in, keepers_of_numbers, possible_caches, weights_near
from .kinds import Kinded, Record, recording
from .loading import loading_may_renew
from .probes import Unread, UnreadDraws, WriteOnly, is_iterator, rebuilt, unread
from .python_numbers import unread_summaries
from .tools import named_loggers, outlines_in, unread_tallies
from .variables import names_in

_PYTHONS_KEYS = "__annotations__", "__slotnames__", "__warningregistry__", "_dynamo"
_SHARED_GENERATORS = {"numpy.random": (np.random, np.random.rand), "random": (random, random.random)}


def _text(value: Any) -> str:
    try:
        return repr(value)
    except Exception:  # The user's code may raise anything.
        return object.__repr__(value)


def _name_of(holder: Holder, key: Any) -> str:
    return child_name(holder.name, key).removesuffix(".")


def _is_plain(value: Any) -> bool:
    """Whether its text is all there is to it."""
    return not _has_tensors(value) and " at 0x" not in _text(value)


def _is_another(new: Any, old: Any, has_moved: bool) -> bool:
    """One that is only made afresh has the same text, or else the same plain attributes."""
    if _is_plain(new):
        return _text(new) != _text(old)
    if has_moved or _has_tensors(new):
        return has_moved
    if type(new) is not type(old) or not users_classes(type(new)) or slots_of(type(new)):
        return True
    ours, theirs = (getattr(x, "__dict__", x) for x in (new, old))
    return not _is_plain(ours) or _text(ours) != _text(theirs)


def _state_of(generator: Any) -> bytes:
    if isinstance(generator, random.Random):
        return pickle.dumps(random.Random.getstate(generator))
    return pickle.dumps(generator)


def _generator_in(value: Any) -> Any:
    return value.__self__ if issubclass(type(value), types.MethodType | types.BuiltinMethodType) else value


def _contents(holder: Holder, items: Mapping[Any, Any]) -> dict[Any, Hashable]:
    values = ((key, x) for key, x in items.items() if type(x) not in ATOMS and holder.is_the_models(key))
    return {key: now for key, x in values if (now := content_of(x)) is not None}


def _has_tensors(value: Any) -> bool:
    return any(isinstance(x, torch.Tensor | torch.SymInt | torch.SymFloat | torch.SymBool) for x in leaves(value))


def _has_new_order(now: Mapping[Any, Any], before: Mapping[Any, Any]) -> bool:
    return len(now) == len(before) and list(map(hash, now)) != list(map(hash, before))


def _is_bookkeeping(holder: Holder, key: Any) -> bool:
    """Dynamo puts its own among a Python module's variables."""
    return str(key).startswith(_PYTHONS_KEYS) or (str(key).startswith("__") and not holder.is_the_models(key))


class State:
    """It serves to refuse at the import, and to tidy up. Whatever it misses makes a submission's export differ."""

    def __init__(self, callee: Any, modules: Mapping[str, Any]) -> None:
        self.changed: dict[str, None] = {}  # Names, in order.
        self.leaves_traces = False  # Whether some of those are outside modules.
        self.caches: weakref.WeakKeyDictionary[Any, set[str]] = weakref.WeakKeyDictionary()  # See `caches_in`.
        self.keepers_of_numbers: set[str] = set()
        self.notes: list[Place] = []  # The places of the plain values that the last call changed.
        self.logs: list[Holder] = []  # The containers to which it added those or, outside modules, tensors.
        self.drawn: dict[int, Any] = {}  # By id, the generators that it advanced.
        self.tallies: list[tuple[Any, str]] = []  # The tools' variables that it changed, with their names.
        self.busy_tools: set[int] = set()  # The ids of the tools that it changed in any way.
        self.is_unbounded = False  # Whether something changed that has no stand-in, as an array in a tuple.
        self.reached: list[Place] = []  # Other places, in which the aged call left what it had from the notes.
        self.opens_datasets = False  # With it, their entries are searched one by one.
        self.has_changed_a_dataset = False
        self._datasets: list[tuple[Holder, Dataset]] = []
        self._stand_ins: list[Unread] = []
        self._roots = callee, modules
        self._holders: list[Holder] = []
        self._first_items: list[dict[Any, Any]] = []
        self._generators: list[tuple[str, Any]] = []
        self._fixed: dict[int, Fixed] = {}

    @functools.cached_property
    def _reach(self) -> Reach:
        reach = Reach(*self._roots, self.opens_datasets)
        self.keepers_of_numbers = keepers_of_numbers(reach)
        for storage, start in caches_in(reach):
            self.caches.setdefault(storage, set()).add(start)
        reach.finish()
        return reach

    def whole_reach(self) -> Reach:
        return self._reach

    def forget_reach(self) -> None:
        vars(self).pop("_reach", None)

    def names_types(self) -> bool:
        return any(name in ("type", "__class__") for code in self._reach.code for name in names_in(code))

    def behind_caches(self, root: Any, constants: Collection[Any], weights: Iterable[str]) -> tuple[set[str], bool]:
        """Those from which a cache may come that the export found filled, and whether a load may renew any."""
        reach = Reach(*self._roots, self.has_changed_a_dataset)
        caches = [place for place in possible_caches(reach, constants) if _name_of(*place) not in self.changed]
        may_renew = loading_may_renew(root, lambda: Reach(*self._roots, True), constants)
        return weights_near(reach, caches, weights) if caches else set(), may_renew

    @contextlib.contextmanager
    def restored(self, changed_by_others: threading.Event) -> Iterator[None]:
        """Around an export or a rehearsal, which leaves tensors without data behind."""
        self._watch(reach := self._reach)
        before, copies = [holder.items() for holder in self._holders], [x.copies() for _, x in self._datasets]
        try:
            yield
        finally:
            for holder, items in zip(self._holders, before):
                holder.restore(items, changed_by_others)
            for (holder, dataset), earlier in zip(self._datasets, copies):
                for held, copy in dataset.changed_from(earlier):
                    items = dataclasses.replace(holder, held=copy).items()
                    dataclasses.replace(holder, held=held).restore(items, changed_by_others)
            for cache in reach.caches:
                if leads_to_fakes(gc.get_referents(cache)):
                    cache.cache_clear()
            self._holders, self._first_items, self._stand_ins, self._fixed, self._datasets = [], [], [], {}, []
            if self.changed:
                self.forget_reach()

    def _watch(self, reach: Reach) -> None:
        shared = [(name, _generator_in(method)) for name, (_, method) in _SHARED_GENERATORS.items()]
        self._holders, self._generators, self._fixed = reach.holders, shared + reach.generators, reach.fixed
        self._datasets = reach.datasets

    @contextlib.contextmanager
    def _noting_datasets(self) -> Iterator[None]:
        before = [(holder, x, x.copies(), list(map(content_of, x.arrays))) for holder, x in self._datasets]
        yield
        for holder, dataset, copies, contents in before:
            if dataset.changed_from(copies) or contents != list(map(content_of, dataset.arrays)):
                self.changed[holder.name] = None
                self.has_changed_a_dataset = self.leaves_traces = self.is_unbounded = True

    @contextlib.contextmanager
    def _noting_what_no_holder_has(self) -> Iterator[None]:
        classes, environment = [(name, x, type(x)) for name, x in self._reach.objects], environment_now()
        with noting_files() as files:
            yield
        names = [child_name(name, "__class__") for name, x, kind in classes if type(x) is not kind]
        if names := names + files + ["os.environ"] * (environment_now() != environment):
            self.changed |= dict.fromkeys(names)
            self.leaves_traces = self.is_unbounded = True

    @contextlib.contextmanager
    def _noting_tools(self) -> Iterator[None]:
        distinct = {id(x): (name, x) for name, x in (*named_loggers(), *self._reach.tools)}
        tools = [(name, x, outlines_in(x)) for name, x in distinct.values()]
        yield
        busy = [(name, x, old, now) for name, x, old in tools if (now := outlines_in(x)) != old]
        self.changed |= {name: None for name, *_ in busy}
        self.busy_tools = {id(x) for _, x, *_ in busy}
        if any(isinstance(x, logging.Logger) for _, x, *_ in busy):  # Others inherit its level.
            self.busy_tools |= {id(x) for _, x in named_loggers()}
        self.tallies = [(x, key) for _, x, old, now in busy for key in now if now[key] != old.get(key, ABSENT)]

    @contextlib.contextmanager
    def noting_changes(self) -> Iterator[None]:
        """Around a call within the export."""
        before, draws = [holder.items() for holder in self._holders], [_state_of(x) for _, x in self._generators]
        fixed = [(name, x, now) for name, x, _ in self._fixed.values() if (now := content_of(x)) is not None]
        contents = list(map(_contents, self._holders, before))
        self._first_items = self._first_items or before
        with disguised(self._holders), self._noting_datasets(), self._noting_what_no_holder_has(), self._noting_tools():
            yield
        drawn = [(name, x) for (name, x), state in zip(self._generators, draws) if _state_of(x) != state]
        altered = [name for name, x, content in fixed if content_of(x) != content]
        self.changed |= dict.fromkeys([*(name for name, _ in drawn), *altered])
        self.notes, self.logs, self.drawn = [], [], {id(x): x for _, x in drawn}
        for holder, items, earlier in zip(self._holders, before, contents):
            self._note_changes(holder, items, earlier)
        self.is_unbounded |= bool(altered)
        # What a first call sets up may be where later ones count.
        made = ((x, key, new) for x, items in zip(self._holders, before) for key, new in x.changes(items).items())
        self._reach.extend([(x, _name_of(x, key), new) for x, key, new in made if x.is_the_models(key)])
        self.changed |= dict.fromkeys(self._reach.newly_cached())
        self._watch(self._reach)

    def _note_changes(self, holder: Holder, before: Mapping[Any, Any], contents: Mapping[Any, Hashable]) -> None:
        changes = {key: x for key, x in holder.changes(before).items() if not _is_bookkeeping(holder, key)}
        in_place = [key for key, content in contents.items() if content_of(before[key]) != content]
        has_turned = not changes and isinstance(holder.held, dict) and _has_new_order(holder.items(), before)
        keys = list(dict.fromkeys([*changes, *in_place, *itertools.islice(before, has_turned)]))
        self.changed |= {_name_of(holder, key): None for key in keys}
        self.leaves_traces |= bool(in_place or (keys and not holder.is_a_modules))
        added = [x for key, x in changes.items() if key not in before]
        if (holder.is_log() and has_fakes(added)) or ((added or has_turned) and not holder.is_a_tools):
            self.logs.append(holder)
            if holder.is_sequence() or has_turned:
                return
        earlier = set(map(id, before.values())) if keys else set()
        for key in filter(holder.is_the_models, keys):
            new, old = changes.get(key), before.get(key, ABSENT)
            has_moved = id(new) in earlier and old is not ABSENT
            may_grow = key not in changes and type(old) in (array.array, bytearray, set)
            if may_grow and cast(tuple[int], content_of(old))[0] > cast(tuple[int], contents[key])[0]:
                self.logs.append(dataclasses.replace(holder, name=_name_of(holder, key), held=old))
            elif key not in changes or _is_another(new, old, has_moved):
                self.notes.append((holder, key))
        for key, x in before.items():
            if is_iterator(x) and key not in contents and holder.is_the_models(key):
                self.notes.append((holder, key))
                self.changed[_name_of(holder, key)] = None

    def _reached_by_unread(self, notes: Container[Place]) -> Iterator[Place]:
        """An entry that has moved within a sequence may reach any place in it."""
        held = {id(holder.held) for holder in self._holders}

        def is_reached(value: Any) -> bool:
            return any(map(is_reached, value)) if type(value) is tuple else id(value) not in held and has_unread(value)

        for holder in self._holders:
            items = holder.items()
            keys = [key for key, x in items.items() if is_reached(x)]
            keys = [key for key in keys if (holder, key) not in notes]
            has_moved = holder.is_sequence() and any(holder.held[key] is x for key in keys for x in self._stand_ins)
            yield from ((holder, key) for key in (items if has_moved else keys) if holder.is_the_models(key))

    def _stand_ins_for(self, also: Sequence[Place]) -> dict[Place, Any]:
        """A log or a generator is replaced wherever it is held."""
        own = {x.identity(): x for x in self._holders}
        logs = {id(x.held): WriteOnly()._of_kind(type(x.held)) for x in self.logs}
        notes = {*self.notes, *((own[other.identity()], key) for other, key in also if other.identity() in own)}
        shared = [Holder(name, vars(home), False, False, "") for name, (home, _) in _SHARED_GENERATORS.items()]
        wholes = [whole for log in logs.keys() & self._fixed.keys() for whole in self._fixed[log].wholes]
        others = {id(whole): rebuilt(whole, lambda part: logs.get(id(part), part)) for whole in wholes}
        if any(other is None or whole in self._fixed for whole, other in others.items()):
            raise TypeError("a log is held where it can't be replaced")
        others |= logs
        found: dict[Place, Any] = {}
        for holder in (holder for holder in (*self._holders, *shared) if id(holder.held) not in logs):
            for key, x in holder.items().items():
                if id(x) in others:
                    found[holder, key] = others[id(x)]
                elif id(_generator_in(x)) in self.drawn:
                    found[holder, key] = UnreadDraws(x)._of_kind(type(x))
                elif (holder, key) in notes:
                    found[holder, key] = unread(x)
        return found

    @contextlib.contextmanager
    def aged(self, also: Sequence[Place]) -> Iterator[Record]:
        """Around a call, which fails or computes something else if it depends on the notes, logs or generators."""
        with recording(self.busy_tools) as record, self._with_stand_ins(also, record):
            yield record

    @contextlib.contextmanager
    def _with_stand_ins(self, also: Sequence[Place], record: Record) -> Iterator[None]:
        stand_ins = self._stand_ins_for(also)
        items = {holder: holder.items() for holder in {holder for holder, _ in stand_ins}}
        sizes, self._stand_ins = [(log, len(log.held)) for log in self.logs], list(stand_ins.values())
        for (holder, key), stand_in in stand_ins.items():
            holder.put(key, stand_in)
        try:
            with unread_summaries(), unread_tallies(self.tallies):
                yield
            shared = {id(_generator_in(method)) for _, method in _SHARED_GENERATORS.values()}  # With other threads.
            if self.drawn.keys() - shared or any(len(log.held) != size for log, size in sizes):
                raise TypeError("a log or a generator is reached in another way")
            left = {holder: holder.items() for holder in items}
            firsts = ((x, holder, key) for (holder, key), x in stand_ins.items() if issubclass(type(x), Kinded))
            if not record.do_answers_hold((x, left[holder].get(key)) for x, holder, key in firsts):
                raise TypeError("the program depends on a value's type or identity")
            self.reached = [place for place in self._reached_by_unread(stand_ins) if place not in stand_ins]
        finally:
            for holder, key in stand_ins:
                with contextlib.suppress(IndexError):  # The call has shortened that list.
                    holder.put(key, items[holder][key])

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
