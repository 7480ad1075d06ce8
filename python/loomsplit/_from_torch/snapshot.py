"""Tells without an export that nothing which a model reaches has changed, but for its weights' values."""

from collections.abc import Iterable, Iterator
from typing import Any

import torch

from .contents import content_of, environment_now
from .datasets import ATOMS
from .holders import Reach
from .weights import is_real


class Snapshot:
    def __init__(self, reach: Reach, weights: Iterable[Any]) -> None:
        self._reach, self._weights = reach, set(map(id, weights))
        self._copies = [dataset.copies() for _, dataset in reach.datasets]
        self._values = list(self._held())
        self._contents = self._contents_now()

    def _held(self) -> Iterator[Any]:
        for holder in self._reach.holders:
            for key, x in holder.items().items():
                if holder.is_the_models(key):
                    yield from (key, x)
        yield from (x.value for x in self._reach.fixed.values())
        yield from (type(x) for _, x in self._reach.objects)
        yield from (x for _, dataset in self._reach.datasets for x in dataset.arrays)

    def _content(self, x: Any, memory: dict[Any, Any]) -> Any:
        if not issubclass(type(x), torch.Tensor):
            return content_of(x)
        if not is_real(x) or x.layout != torch.strided or x.is_nested:
            return object()  # It counts as changed.
        if id(x) in self._weights or x.is_meta:
            return x.shape, x.dtype
        if (storage := x.untyped_storage()) not in memory:  # Many views may share it.
            memory[storage] = content_of(torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage.cpu()).numpy())
        return x.shape, x.stride(), x.storage_offset(), x.dtype, memory[storage]

    def _contents_now(self) -> list[Any]:
        memory: dict[Any, Any] = {}
        contents = [self._content(x, memory) for x in self._values if type(x) not in ATOMS]
        return [*contents, environment_now(), torch.get_default_dtype()]

    def is_current(self) -> bool:
        now = list(self._held())
        if len(now) != len(self._values) or not all(map(_are_same, now, self._values)):
            return False
        datasets = zip(self._reach.datasets, self._copies)
        return not any(x.changed_from(copies) for (_, x), copies in datasets) and self._contents_now() == self._contents


def _are_same(a: Any, b: Any) -> bool:
    """A list's indices are made anew."""
    return a is b or (type(a) is type(b) is int and a == b)
