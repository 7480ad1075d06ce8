"""A long container of plain data is watched as a whole, which is far quicker than searching each entry."""

import dataclasses
import itertools
import operator
import types
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from .homes import slots_of, users_classes

ATOMS = {bool, bytes, complex, float, int, str, types.NoneType}
_FEW = 256
_PLAIN = dict, list, tuple, np.ndarray, torch.Tensor
_NUMPYS_NUMBERS = np.number, np.bool_


def _entries(containers: list[Any]) -> Iterator[Any]:
    values = (x.values() for x in containers if type(x) is dict)
    return itertools.chain.from_iterable(itertools.chain(containers, values))


def _are_same(a: list[Any], b: list[Any]) -> bool:
    return list(map(len, a)) == list(map(len, b)) and all(map(operator.is_, _entries(a), _entries(b)))


@dataclasses.dataclass
class Dataset:
    containers: list[Any] = dataclasses.field(default_factory=list)  # The lists and dicts within it.
    arrays: list[Any] = dataclasses.field(default_factory=list)
    records: list[Any] = dataclasses.field(default_factory=list)
    classes: set[type] = dataclasses.field(default_factory=set)  # Their code is searched as usual.

    def copies(self) -> list[Any]:
        return [x.copy() for x in self.containers]

    def changed_from(self, copies: list[Any]) -> Iterable[tuple[Any, Any]]:
        """Each container that differs, with its copy."""
        if _are_same(now := self.copies(), copies):
            return ()
        return [(x, old) for x, new, old in zip(self.containers, now, copies) if not _are_same([new], [old])]


def _is_a_record(kind: type) -> bool:
    return not slots_of(kind) and {*kind.__mro__} <= {*users_classes(kind), tuple, object} and kind is not object


def as_dataset(value: Any) -> Dataset | None:
    """None if it is short, or holds anything but numbers, texts, arrays, tensors and records of those."""
    if type(value) not in (dict, list, tuple) or len(value) <= _FEW:
        return None
    found, seen, level = Dataset(), {id(value)}, [value]
    while level:
        entries = _entries([x.copy() if type(x) is dict else x for x in level])  # Another thread may add to one.
        parts = {id(x): x for x in entries if type(x) not in ATOMS and id(x) not in seen}
        seen |= parts.keys()
        level = []
        for x in parts.values():
            if (kind := type(x)) not in _PLAIN and kind not in found.classes:
                if not issubclass(kind, _NUMPYS_NUMBERS) and not _is_a_record(kind):
                    return None
                found.classes.add(kind)
            if kind is np.ndarray:
                if x.dtype.hasobject:
                    return None
                found.arrays.append(x)
            elif kind is dict or kind is list:
                level.append(x)
            else:
                found.records += [x] if kind in found.classes else []
                level += [tuple.__getitem__(x, slice(None))] if issubclass(kind, tuple) else []
                level += [vars(x)] if kind.__dictoffset__ else []
        if not all(type(x) in (dict, list, tuple) for x in level):  # An object may give anything as its `__dict__`.
            return None
        found.containers += [x for x in level if type(x) is not tuple]
    return found
