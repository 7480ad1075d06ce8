"""Constants that share a NumPy array's memory. An export would read them only once the function has returned."""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
from torch._subclasses.fake_tensor import FakeTensor
from torch.fx.experimental import proxy_tensor
from torch.utils import _pytree
from torch.utils._python_dispatch import _disable_current_modes

from .._base.dtypes import NDArray
from ..errors import Invalid

_RECORD = proxy_tensor.proxy_call
_CHANGED = "the program changes memory that a NumPy array and a tensor share between its uses; give PyTorch a copy()"


@contextlib.contextmanager
def untraced() -> Iterator[None]:
    with torch._C.DisableTorchFunction(), _disable_current_modes():
        yield


def _storage(x: Any) -> Any:
    is_plain = type(x) in (torch.Tensor, FakeTensor) and x.layout == torch.strided
    return torch.func.debug_unwrap(x).untyped_storage() if is_plain else None


def _array_of(tensor: Any) -> NDArray | None:
    """All the bytes of its storage, if NumPy may have them too."""
    if (storage := _storage(tensor)) is None or storage.device.type != "cpu" or storage.resizable():
        return None
    with untraced():
        array: NDArray = torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage).numpy()
    return array


@dataclasses.dataclass
class _Shared:
    array: NDArray
    exported: NDArray  # The memory of the export's constant: a copy, if the tensor was made during the call.
    when_used: NDArray | None = None

    def use(self) -> None:
        if self.when_used is None:
            self.when_used = self.array.copy()
            if self.exported is not self.array:
                self.exported[:] = self.array
        elif not np.array_equal(self.array, self.when_used):
            raise Invalid(_CHANGED)


class _Watch:
    def __init__(self) -> None:
        self.shared: dict[Any, _Shared] = {}  # By the storage that the function sees.

    def among(self, nest: Any) -> list[_Shared]:
        found = []
        with torch._C.DisableTorchFunction():
            for x in _pytree.tree_leaves(nest):
                if (storage := _storage(x)) not in self.shared and (array := _array_of(x)) is not None:
                    self.shared[storage] = _Shared(array, array)
                found += [self.shared[storage]] if storage in self.shared else []
        return found

    def use(self, nest: Any) -> None:
        for shared in self.among(nest):
            shared.use()

    def record(self, mode: Any, operation: Any, pre_dispatch: bool, arguments: Any, keywords: Any) -> Any:
        if operation is torch.ops.aten.lift_fresh.default and (array := _array_of(like := arguments[0])) is not None:
            with untraced():
                storage = torch.from_numpy(exported := array.copy()).untyped_storage()
                own = like.new_empty(0).set_(storage, like.storage_offset(), like.shape, like.stride())
            result = _RECORD(mode, operation, pre_dispatch, (own,), keywords)
            # The export reads a single element at once.
            self.shared[_storage(result)] = _Shared(array, exported, exported if like.numel() == 1 else None)
            return result
        result = _RECORD(mode, operation, pre_dispatch, arguments, keywords)
        self.use((arguments, keywords))
        if operation._schema.is_mutable and torch.Tag.inplace_view not in operation.tags:
            declared = operation._schema.arguments
            given = dict(zip((each.name for each in declared), arguments)) | keywords
            if self.among([given.get(each.name) for each in declared if each.is_write]):
                raise Invalid("the program writes to a tensor that shares memory with a NumPy array; use its clone()")
        return result


@contextlib.contextmanager
def watching_numpy() -> Iterator[Callable[[Any], None]]:
    """Each gets the value that it has when it is used. This gives a function that counts a nest's tensors as used."""
    watch = _Watch()
    with patch.object(proxy_tensor, "proxy_call", watch.record):
        yield watch.use
    if any(x.when_used is not None and not np.array_equal(x.exported, x.when_used) for x in watch.shared.values()):
        raise Invalid(_CHANGED)
