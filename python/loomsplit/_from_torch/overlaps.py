"""Whether two tensors have elements in one place. They may be an export's, which have no data."""

from typing import Any

import numpy as np

from .._base.dtypes import NDArray

_BASE = np.zeros(1, np.uint8)


class _Places:
    """Describes an array that lies as a tensor does. Nothing ever reads it."""

    def __init__(self, offset: int, shape: list[int], strides: list[int], size: int) -> None:
        self.__array_interface__ = {
            "version": 3, "typestr": f"|V{size}", "data": (_BASE.ctypes.data + offset * size, True),
            "shape": tuple(shape), "strides": tuple(stride * size for stride in strides),
        }


def _places(tensor: Any) -> NDArray | None:
    """None if they depend on the data. In a loop or branch, even a fixed size is a symbol with a hint."""
    numbers = [x if type(x) is int else x.node.hint for x in (tensor.storage_offset(), *tensor.shape, *tensor.stride())]
    if None in numbers:
        return None
    offset, *rest = map(int, numbers)
    return np.asarray(_Places(offset, rest[:tensor.ndim], rest[tensor.ndim:], tensor.element_size()))


def overlap(a: Any, b: Any) -> bool:
    """Or may, for some data."""
    if a.untyped_storage() is not b.untyped_storage():
        return False
    first, second = _places(a), _places(b)
    return first is None or second is None or np.shares_memory(first, second)


def coincide(a: Any, b: Any) -> bool:
    """Whether two tensors of one storage surely have each element in the same place."""
    first, second = _places(a), _places(b)
    return first is not None and second is not None and first.__array_interface__ == second.__array_interface__
