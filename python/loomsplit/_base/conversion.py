"""How a user's value becomes a plain NumPy array. One that would lose some of its meaning on the way is refused."""

import sys
from collections import UserList, deque
from typing import Any

import numpy as np

from ..errors import InvalidType
from .dtypes import COMPLEX128, PYTHON_SCALARS, NDArray, converted, is_inexact, kind_of, name_of
from .tensors import from_tensor, is_tensor

_SEQUENCES = list, tuple, deque, UserList


def _is_pandas(value: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(
        value, (pandas.DataFrame, pandas.Series, pandas.Index, pandas.api.extensions.ExtensionArray)
    )


def has_labels(value: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(value, (pandas.DataFrame, pandas.Series))


def is_typed_key(value: Any) -> bool:
    """One of `jax.random.key`."""
    jax = sys.modules.get("jax")
    return jax is not None and isinstance(value, jax.Array) and jax.dtypes.issubdtype(value.dtype, jax.dtypes.prng_key)


def _refuse_units(value: Any) -> None:
    """Those of Pint and `quantities`, which NumPy strips, also inside xarray's and pandas' containers."""
    inner = getattr(value, "data", None) if type(value).__module__.startswith("xarray.") else value
    inner = getattr(inner, "quantity", inner) if type(inner).__module__.startswith("pint_pandas.") else inner
    if not has_labels(inner) and hasattr(inner, "magnitude") and hasattr(inner, "units"):  # Labels are attributes too.
        raise InvalidType(f"{type(inner).__name__} has units; convert it as you need, and pass its magnitude")
    if inner is not value and isinstance(inner, np.ndarray):
        _from_subclass(inner)


def _from_column(column: Any) -> NDArray:
    pandas = sys.modules["pandas"]
    _refuse_units(column.array if isinstance(column, pandas.Series | pandas.Index) else column)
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
    _refuse_units(value)
    if isinstance(value, np.ndarray):
        array = value if type(value) is np.ndarray else _from_subclass(value)
    elif isinstance(value, _SEQUENCES) and not holds_only_numbers(value, _SEQUENCES):
        array = _joined([to_numpy(item) for item in value])
    elif _is_pandas(value):
        array = _from_pandas(value)
    elif is_tensor(value):
        array = from_tensor(value)
    elif is_typed_key(value):
        with sys.modules["jax"].ensure_compile_time_eval():  # JAX may be tracing something else.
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


def refuse_rounded_integers(value: Any, array: NDArray) -> None:
    """`array` is what NumPy has made of a number, or of a sequence of them."""
    if isinstance(value, _SEQUENCES):
        may_be_rounded = is_inexact(array.dtype) and (abs(array) >= np.float64(2**53)).any()
        for item, part in zip(value, array) if may_be_rounded else ():
            refuse_rounded_integers(item, part)
    elif isinstance(value, int | np.integer) and is_inexact(array.dtype):
        if converted(array, COMPLEX128).item() != int(value):
            raise InvalidType(f"the integer {value} would be rounded to {name_of(array.dtype)}; write it as a float")


def refuse_numpy_matrix(value: Any) -> None:
    """While tracing, that is. As the input of a finished graph it is only numbers."""
    if isinstance(value, np.matrix):
        raise InvalidType("np.matrix has other rules than arrays for *, ** and shapes; convert it with np.asarray")
