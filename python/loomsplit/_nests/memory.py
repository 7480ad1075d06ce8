"""Refuses tensors that lie in memory otherwise than an import from PyTorch assumed, where that could change a value."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from .._base.tensors import from_tensor, is_tensor, repeats_elements
from ..errors import Invalid

_ADVICE = "pass its clone(memory_format=torch.contiguous_format)"


def expect_layout(name: str, tensor: Any, strides: list[int], offset: int | None) -> None:
    is_same = list(tensor.stride()) == strides and offset in (None, tensor.storage_offset())
    if tensor.numel() and (not is_same or tensor.is_conj() or tensor.is_neg()):
        raise Invalid(
            f"the program may depend on how the input {name!r} lies in memory, as through as_strided, or a write after "
            f"reshape() or contiguous(), and needs the strides {strides}{'' if offset is None else f' from {offset}'}; "
            f"{_ADVICE}"
        )


def _overlap(a: Any, b: Any) -> bool:
    if a.device.type == b.device.type == "cpu" and not any(x.is_conj() or x.is_neg() for x in (a, b)):
        return np.shares_memory(from_tensor(a), from_tensor(b))
    return bool(a.untyped_storage().data_ptr() == b.untyped_storage().data_ptr() and a.numel() and b.numel())


def expect_memory(note: Mapping[str, Any], inputs: Mapping[str, Any]) -> None:
    """Only tensors have a place in memory. Arrays, uploads and files are values."""
    tensors = {name: x for name, x in inputs.items() if is_tensor(x)}
    for name in note["layouts"].keys() & tensors.keys():
        expect_layout(name, tensors[name], *note["layouts"][name])
    for name in tensors.keys() & note["written"]:
        others = [other for other, x in tensors.items() if other != name and _overlap(tensors[name], x)]
        if others or repeats_elements(tensors[name]):
            whom = repr(others[0]) if others else "itself"
            raise Invalid(f"the program changes the input {name!r}, which shares memory with {whom}; {_ADVICE}")
