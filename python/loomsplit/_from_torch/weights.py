"""What a run takes from the imported modules, which may have changed since."""

import gc
import hashlib
import operator
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from typing import Any

import torch

from .._base.conversion import to_numpy
from ..errors import Invalid
from .exporting import Call


def identity(tensor: Any) -> Hashable:
    return tensor.untyped_storage(), tensor.storage_offset(), tensor.shape, tensor.stride(), tensor.dtype


def _digest(tensor: Any) -> object:
    array = to_numpy(tensor)
    return array.dtype, array.shape, hashlib.sha256(array.tobytes()).digest()


def _is_plain(value: Any) -> bool:
    return type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout == torch.strided and not value.is_nested


def _tensors_of(module: Any) -> dict[str, Any]:
    own = vars(module)
    return {key: x for key, x in (own | own.get("_parameters", {}) | own.get("_buffers", {})).items() if _is_plain(x)}


def _all_objects() -> list[Any]:
    """Also those that the program has hidden from the collector, which stay hidden."""
    objects = gc.get_objects()
    if any(x is torch.nn.Module for x in objects):
        return objects
    gc.unfreeze()
    try:
        gc.collect()
        return gc.get_objects()
    finally:
        gc.freeze()


class _Strays:
    """Modules and parameters that the export used, but not by any name of the `Call`. They may lie anywhere.

    So they are found from the other end: whatever holds a captured tensor or a called module, and whatever holds that.
    """

    def __init__(self, call: Call, captured: Iterable[Any]) -> None:
        named = set(map(id, call.modules()))
        self.used = {identity(x) for x in captured if _is_plain(x)}
        found = {id(x): x for x in call.called if id(x) not in named}
        objects = _all_objects() if self.used or found else []
        self.parameters = [x for x in objects if type(x) is torch.nn.Parameter and self._is_used(x)]
        modules = [x for x in objects if issubclass(type(x), torch.nn.Module) and "_modules" in vars(x)]
        modules = [x for x in modules if id(x) not in named]
        self.places = [(x, key) for x in modules for key, held in _tensors_of(x).items() if self._is_used(held)]
        more = [module for module, _ in self.places]
        while True:
            found |= {id(x): x for x in more}
            more = [x for x in modules if id(x) not in found and found.keys() & map(id, x._modules.values())]
            if not more:
                break
        self.modules = list(found.values())

    def _is_used(self, tensor: Any) -> bool:
        return _is_plain(tensor) and identity(tensor) in self.used

    def state(self, weights: Mapping[Hashable, str]) -> Iterator[tuple[str, object]]:
        """A tensor that is also a weight must stay that weight. Any other must keep its value."""
        digests: dict[Hashable, object] = {}

        def of(tensor: Any) -> object:
            if not _is_plain(tensor):
                return None
            if (key := identity(tensor)) not in digests:
                digests[key] = weights.get(key) or _digest(tensor)
            return digests[key]

        for module in self.modules:
            yield f"a {type(module).__name__}", (module.extra_repr(), dict(module._modules))
        for module, key in self.places:
            yield f"the {key} of a {type(module).__name__}", of(getattr(module, key, None))
        for parameter in self.parameters:
            yield "a Parameter", of(parameter)


class Weights:
    """Looks them up by name each time. Constants and layers are part of the graph, so it refuses if those differ."""

    def __init__(self, call: Call, names: Collection[str], captured: Mapping[str, Any], constants: Collection[str]):
        """Of the `captured` tensors, those that aren't `constants` are weights, reached in another way."""
        self.call, self.names = call, names
        self.constants = {path: captured[path] for path in constants}
        self.strays = _Strays(call, [x for path, x in captured.items() if self._by_name(path) is None])
        self.imported, self.imported_strays = self._fixed_parts(), self._state_of_strays(self._tensors())

    def _by_name(self, path: str) -> Any:
        try:
            return operator.attrgetter(path)(self.call)
        except AttributeError:  # It is from a closure.
            return None

    def _constant(self, path: str) -> Any:
        return self.constants[path] if (found := self._by_name(path)) is None else found

    def _fixed_parts(self) -> dict[str, object]:
        layers = self.call.named_modules(remove_duplicate=False)
        parts: dict[str, object] = {path: (type(layer), layer.extra_repr()) for path, layer in layers}
        return parts | {path: _digest(self._constant(path)) for path in self.constants}

    def _tensors(self) -> dict[str, Any]:
        state = self.call.state_dict(keep_vars=True)
        return {self.call.public_name(path): x for path, x in state.items() if isinstance(x, torch.Tensor)}

    def _state_of_strays(self, tensors: Mapping[str, Any]) -> list[tuple[str, object]]:
        names = [name for name in self.names if self.strays.used and _is_plain(tensors[name])]
        return list(self.strays.state({identity(tensors[name]): name for name in names}))

    def __call__(self) -> dict[str, Any]:
        now, tensors = self._fixed_parts(), self._tensors()
        changed = [path for path in now | self.imported if now.get(path) != self.imported.get(path)]
        for name in [*map(self.call.public_name, changed), *(name for name in self.names if name not in tensors)]:
            raise Invalid(f"{name!r} has changed since the import, and the graph holds the old one; import again")
        for what, _ in (new for new, old in zip(self._state_of_strays(tensors), self.imported_strays) if new != old):
            raise Invalid(f"{what} has changed since the import, and the graph holds the old one; import again")
        return {name: tensors[name] for name in self.names if not tensors[name].is_meta} | self.call.numbers
