"""PyTorch's tensors as arrays. PyTorch itself is never imported here."""

import sys
from typing import Any

from ..errors import InvalidType
from .dtypes import BFLOAT16, ArrayType, DType, NDArray, supported


def is_tensor(value: Any) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)


def dtype_of_tensors(dtype: Any) -> DType:
    try:
        return supported(str(dtype).removeprefix("torch."))
    except TypeError:
        raise InvalidType(f"the dtype {dtype} is not supported") from None


def type_of_tensor(tensor: Any) -> ArrayType:
    if tensor.layout != sys.modules["torch"].strided or tensor.is_nested:
        raise InvalidType("a sparse or nested tensor is no array; pass its indices and values, or a dense one")
    return ArrayType(tuple(tensor.shape), dtype_of_tensors(tensor.dtype))


def repeats_elements(tensor: Any) -> bool:
    """Whether it may, as after `expand`."""
    reach = 0
    for stride, size in sorted(zip(tensor.stride(), tensor.shape)):
        if size > 1 and stride <= reach:
            return bool(tensor.numel())
        reach += stride * (size - 1)
    return False


def from_tensor(tensor: Any) -> NDArray:
    """It shares the memory of one that is on the processor."""
    dtype = type_of_tensor(tensor).dtype
    try:
        plain = tensor.detach().resolve_neg().view(sys.modules["torch"].int16) if dtype == BFLOAT16 else tensor
        array: NDArray = plain.numpy(force=True)
    except (RuntimeError, TypeError) as error:
        raise InvalidType(f"this {type(tensor).__name__} has no data to read: {error}") from None
    return array.view(dtype)
