"""How a user's value becomes a plain NumPy array. One that would lose some of its meaning on the way is refused."""

import sys
from collections import UserList, deque
from typing import Any

import numpy as np

from ._dtypes import PYTHON_SCALARS, NDArray, is_inexact, kind_of
from .errors import InvalidType

_SEQUENCES = list, tuple, deque, UserList


def _is_pandas(value: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(
        value, (pandas.DataFrame, pandas.Series, pandas.Index, pandas.api.extensions.ExtensionArray)
    )


def is_typed_key(value: Any) -> bool:
    """One of `jax.random.key`."""
    jax = sys.modules.get("jax")
    return jax is not None and isinstance(value, jax.Array) and jax.dtypes.issubdtype(value.dtype, jax.dtypes.prng_key)


def _from_column(column: Any) -> NDArray:
    pandas = sys.modules["pandas"]
    if isinstance(column.dtype, np.dtype | pandas.SparseDtype):
        return np.asarray(column)
    if column.isna().any():
        raise InvalidType(f"the pandas column of {column.dtype} has missing values; replace them with fillna")
    return np.asarray(column, getattr(column.dtype, "numpy_dtype", None))


def _from_pandas(value: Any) -> NDArray:
    if value.ndim == 1:
        return _from_column(value)
    if all(isinstance(dtype, np.dtype) and dtype.kind == "f" for dtype in value.dtypes):
        return np.asarray(value)
    return _joined([_from_column(column) for _, column in value.items()]).T


def _joined(parts: list[NDArray]) -> NDArray:
    if len({part.shape for part in parts}) > 1:
        raise InvalidType("a sequence whose items have different shapes can't be an array")
    if odd := [part for part in parts if kind_of(part.dtype) not in "biufc"]:
        raise InvalidType(f"expected numbers, but got items of the dtype {odd[0].dtype}")
    array = np.array(parts)
    for part in parts if is_inexact(array.dtype) else ():
        if part.dtype.kind in "iu" and any(float(n) != n for n in part[(part > 2**53) | (part < -2**53)].tolist()):
            raise InvalidType("in one array with floats, these integers would be rounded; keep the two apart")
    return array


def _from_subclass(value: NDArray) -> NDArray:
    if isinstance(value, np.ma.MaskedArray):
        if value.dtype.names is None and np.any(value.mask):
            raise InvalidType("the array has masked elements; replace them with filled(), or pass the mask apart")
        return to_numpy(value.data)
    if type(value).__array_ufunc__ is not np.ndarray.__array_ufunc__:
        raise InvalidType(f"{type(value).__name__} has its own arithmetic; for its bare numbers, use np.asarray")
    return np.asarray(value)


def holds_only_numbers(value: Any, sequence: Any = list) -> bool:
    """Whether this is a sequence of Python's or NumPy's scalars, or of such sequences."""
    return isinstance(value, sequence) and all(
        type(item) in PYTHON_SCALARS or isinstance(item, np.generic) or holds_only_numbers(item, sequence)
        for item in value
    )


def to_numpy(value: Any) -> NDArray:
    """It may share the value's memory, and have any dtype but `object`."""
    if isinstance(value, np.ndarray):
        array = value if type(value) is np.ndarray else _from_subclass(value)
    elif isinstance(value, _SEQUENCES) and not holds_only_numbers(value, _SEQUENCES):
        array = _joined([to_numpy(item) for item in value])
    elif _is_pandas(value):
        array = _from_pandas(value)
    elif is_typed_key(value):
        array = np.asarray(sys.modules["jax"].random.key_data(value))
    else:
        try:
            array = np.asanyarray(value)
        except InvalidType:
            raise
        except (ValueError, TypeError, RuntimeError) as error:
            raise InvalidType(f"NumPy can't make an array of this {type(value).__name__}: {error}") from None
        if type(array) is not np.ndarray:
            array = _from_subclass(array)
    if array.dtype == object or isinstance(value, str):
        if type(value) is int:
            raise InvalidType(f"the Python integer {value} is out of range for int64")
        found = type(value).__name__ + (" of the dtype object" if array.ndim else "")
        raise InvalidType(f"expected an array or a number, but got {found}")
    return array


def refuse_numpy_matrix(value: Any) -> None:
    """While tracing, that is. As the input of a finished graph it is only numbers."""
    if isinstance(value, np.matrix):
        raise InvalidType("np.matrix has other rules than arrays for *, ** and shapes; convert it with np.asarray")
