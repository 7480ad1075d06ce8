"""How a function's arguments map to a graph's inputs: a nest gives one for each leaf, a sparse matrix three."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from ._arguments import Shape, integers
from ._array import fits
from ._conversion import holds_only_numbers, refuse_numpy_matrix, to_numpy
from ._dtypes import PYTHON_SCALARS, ArrayType, promote, supported
from ._nest import map_leaves
from ._scipy import as_csr, csr_inputs, is_scipy_sparse
from .errors import Invalid


@contextlib.contextmanager
def blamed_on_input(name: str) -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise type(error)(f"the input {name!r}: {error}") from None


def _list_shape(numbers: Any) -> Shape | None:
    """`None` if it is ragged."""
    shapes = {_list_shape(item) if isinstance(item, list) else () for item in numbers}
    return (len(numbers), *inner) if len(shapes) == 1 and (inner := shapes.pop()) is not None else None


def is_list_of_numbers(value: Any) -> bool:
    """Such a list, like `[[1, 2], [3, 4]]`, is the way to write an array. So it is one leaf, and no nest."""
    return holds_only_numbers(value) and _list_shape(value) is not None


def map_arguments(change: Callable[[str, Any], Any], arguments: Mapping[str, Any]) -> Any:
    """Replaces each leaf by `change(name, leaf)`."""
    return map_leaves(change, arguments, is_leaf=lambda _, value: is_list_of_numbers(value))


def _is_handle(value: Any) -> bool:
    """It has a shape and a dtype, but no data here."""
    return not hasattr(value, "__array__") and hasattr(value, "shape") and hasattr(value, "dtype")


def type_of(value: Any) -> ArrayType:
    return ArrayType(integers(tuple(value.shape), "a size"), supported(value.dtype))


def argument_type(name: str, value: Any) -> ArrayType:
    """The type of the input that is traced for this example. Data that is on a disk or device stays there."""
    with blamed_on_input(name):
        refuse_numpy_matrix(value)
        is_plain = isinstance(getattr(value, "dtype", None), np.dtype) and not isinstance(value, np.ndarray)
        return type_of(value if is_plain or _is_handle(value) else to_numpy(value))


def as_input(name: str, value: Any, expected: ArrayType | None) -> Any:
    """A contiguous array in this machine's byte order, or a handle."""
    if expected is not None and type(value) in PYTHON_SCALARS:
        dtype = promote([(expected.dtype, False), (PYTHON_SCALARS[type(value)], True)])
        if fits(value, dtype):
            return np.asarray(value, dtype)
    with blamed_on_input(name):
        if _is_handle(value):
            type_of(value)
            return value
        array = to_numpy(value)
        return np.asarray(array, supported(array.dtype), order="C")


def _sparse_inputs(
    name: str, matrix: Any, types: Mapping[str, ArrayType], columns: Mapping[str, int]
) -> dict[str, Any]:
    if name not in types and f"{name}_data" not in types:
        raise Invalid(f"the graph has no input {name!r}; to make a sparse matrix one, pass it to ls.trace")
    with blamed_on_input(name):
        csr = as_csr(matrix)
        if name in types:
            if csr.shape != types[name].shape:
                raise Invalid(f"its shape must be {types[name].shape}, but is {csr.shape}")
            return {name: csr.toarray()}
        if csr.shape[1] != (wanted := columns.get(f"{name}_indices", csr.shape[1])):
            raise Invalid(f"its matrix has {csr.shape[1]} columns, but the graph's has {wanted}")
    return csr_inputs(name, csr, {part: like.dtype for part, like in types.items()})


def flat_inputs(
    arguments: Mapping[str, Any], types: Mapping[str, ArrayType], columns: Mapping[str, int]
) -> dict[str, Any]:
    """The inputs by name, for a graph with these inputs. `columns` has its sparse matrices' widths."""
    inputs: dict[str, Any] = {}

    def add(name: str, value: Any) -> None:
        parts = _sparse_inputs(name, value, types, columns) if is_scipy_sparse(value) else {name: value}
        if twice := parts.keys() & inputs.keys():
            raise Invalid(f"the input {min(twice)!r} is given twice")
        inputs.update(parts)

    def is_leaf(name: str, value: Any) -> bool:
        """A list may feed one array, as NumPy would make it, or the inputs that a tuple was traced as."""
        return isinstance(value, list | tuple) and name in types

    map_leaves(add, arguments, is_leaf=is_leaf)
    return inputs
