"""The five dtypes, and NumPy 2's rules for mixing them."""

from collections.abc import Iterable
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from .errors import InvalidType

DType: TypeAlias = np.dtype[Any]
NDArray: TypeAlias = npt.NDArray[Any]

# In the order of `DType` in src/graph/type.h.
DTYPES: tuple[DType, ...] = tuple(np.dtype(name) for name in ("float64", "float32", "int64", "int32", "bool"))
FLOAT64, FLOAT32, INT64, INT32, BOOL = DTYPES
CODES = {dtype: code for code, dtype in enumerate(DTYPES)}

PYTHON_SCALARS: dict[type, DType] = {float: FLOAT64, int: INT64, bool: BOOL}
KIND_ORDER = {"b": 0, "i": 1, "f": 2}


class ArrayType(NamedTuple):
    """A shape and a dtype. `ls.trace` takes one in place of an array."""

    shape: tuple[int, ...]
    dtype: DType


def supported(dtype: npt.DTypeLike) -> DType:
    """The dtype in this machine's byte order, if Loomsplit has it."""
    code = CODES.get(np.dtype(dtype).newbyteorder("="))
    if code is None:
        raise InvalidType(f"the dtype {np.dtype(dtype)} is not supported; use one of {', '.join(map(str, DTYPES))}")
    return DTYPES[code]


def promote(types: Iterable[tuple[DType, bool]]) -> DType:
    """The common dtype of (dtype, is weak) pairs. A weak one counts only if it is of a higher kind than the others."""
    strong = weak = BOOL
    for dtype, is_weak in types:
        if is_weak:
            weak = np.promote_types(weak, dtype)
        else:
            strong = np.promote_types(strong, dtype)
    return strong if KIND_ORDER[weak.kind] <= KIND_ORDER[strong.kind] else weak


def inexact(dtype: DType) -> DType:
    """What `sqrt` and its like compute in. For bool, NumPy's float16 becomes float32."""
    return np.promote_types(dtype, FLOAT32)
