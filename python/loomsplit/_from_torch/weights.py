"""What a run takes from the imported modules, which may have changed since."""

import hashlib
import operator
from collections.abc import Collection, Mapping
from typing import Any

import torch

from .._base.conversion import to_numpy
from ..errors import Invalid
from .exporting import Call


def _digest(tensor: Any) -> object:
    array = to_numpy(tensor)
    return array.dtype, array.shape, hashlib.sha256(array.tobytes()).digest()


class Weights:
    """Looks them up by name each time. Constants and layers are part of the graph, so it refuses if those differ."""

    def __init__(self, call: Call, names: Collection[str], constants: Mapping[str, Any]) -> None:
        self.call, self.names, self.constants = call, names, constants
        self.imported = self._fixed_parts()

    def _constant(self, path: str) -> Any:
        try:
            return operator.attrgetter(path)(self.call)
        except AttributeError:  # It is from a closure.
            return self.constants[path]

    def _fixed_parts(self) -> dict[str, object]:
        layers = self.call.named_modules(remove_duplicate=False)
        parts: dict[str, object] = {path: (type(layer), layer.extra_repr()) for path, layer in layers}
        return parts | {path: _digest(self._constant(path)) for path in self.constants}

    def __call__(self) -> dict[str, Any]:
        now, state = self._fixed_parts(), self.call.state_dict(keep_vars=True)
        tensors = {self.call.public_name(path): x for path, x in state.items() if isinstance(x, torch.Tensor)}
        changed = [path for path in now | self.imported if now.get(path) != self.imported.get(path)]
        for name in [*map(self.call.public_name, changed), *(name for name in self.names if name not in tensors)]:
            raise Invalid(f"{name!r} has changed since the import, and the graph holds the old one; import again")
        return {name: tensors[name] for name in self.names if not tensors[name].is_meta} | self.call.numbers
