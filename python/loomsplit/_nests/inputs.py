"""How a function's arguments map to a graph's inputs: a nest gives one for each leaf, a sparse matrix three."""

import contextlib
import math
import sys
from collections.abc import Callable, Container, Iterator, Mapping
from typing import Any

import numpy as np

from .._base.arguments import Shape, integers
from .._base.conversion import holds_only_numbers, refuse_numpy_matrix, refuse_rounded_integers, to_numpy
from .._base.dtypes import PYTHON_SCALARS, ArrayType, NDArray, converted, promote, supported
from .._base.lazy_array import Unread
from .._base.scipy import (
    ORDER_SUFFIX, REPEATS_HAVE_NO_PLACE, as_csr, count_repeats, csr_inputs, entry_places, is_scipy_sparse,
    listed_format,
)
from .._base.tensors import is_tensor, type_of_tensor
from .._sparse.matrix import SparseMatrix
from .._sparse.origin import fitted
from .._symbolic.array import fits
from ..errors import Invalid, InvalidType
from .caches import is_cache, parts_of
from .hierarchy import is_hierarchy, levels_of
from .nest import map_leaves
from .pytrees import data_of, is_pytree

BINDING_ADVICE = "every argument becomes an input, so bind sizes and options with functools.partial"
# An import has such an input beside each that must be weakly typed. Files and HTTP lack it, and so are refused.
WEAK_SUFFIX = ".__weakly_typed__"

# By the name of a matrix's indices: its columns, and whether its order matters. By the name of a note: its number.
Matrices = Mapping[str, tuple[int, bool]]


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


def _map_inputs(change: Callable[[str, Any], Any], nest: Any, is_leaf: Callable[[str, Any], bool]) -> Any:
    def visit(name: str, value: Any) -> Any:
        if is_cache(value):
            return map_leaves(change, parts_of(value), name)
        return map_leaves(change, levels_of(value), name) if is_hierarchy(value) else change(name, value)

    return map_leaves(visit, nest, is_leaf=is_leaf)


def map_arguments(
    change: Callable[[str, Any], Any], arguments: Mapping[str, Any], is_leaf: Callable[[Any], bool] = lambda _: False
) -> Any:
    """Replaces each leaf by `change(name, leaf)`."""
    return _map_inputs(change, arguments, lambda _, value: is_list_of_numbers(value) or is_leaf(value))


def _is_handle(value: Any) -> bool:
    """It has a shape and a dtype, but no data here."""
    if isinstance(value, Unread):
        return True
    return not hasattr(value, "__array__") and hasattr(value, "shape") and hasattr(value, "dtype")


def type_of(value: Any) -> ArrayType:
    return ArrayType(integers(tuple(value.shape), "a size"), supported(value.dtype))


def argument_type(name: str, value: Any) -> ArrayType:
    """The type of the input that is traced for this example. Data that is on a disk or device stays there."""
    with blamed_on_input(name):
        if isinstance(value, str) or callable(value):
            raise InvalidType(f"expected an array or a number, but got {value!r}; {BINDING_ADVICE}")
        if is_tensor(value):
            return type_of_tensor(value)
        refuse_numpy_matrix(value)
        is_plain = isinstance(getattr(value, "dtype", None), np.dtype) and not isinstance(value, np.ndarray)
        return type_of(value if is_plain or _is_handle(value) else to_numpy(value))


def _scalar(value: Any, expected: ArrayType) -> NDArray:
    dtype = promote([(expected.dtype, False), (PYTHON_SCALARS[type(value)], True)])
    is_huge = type(value) is int and abs(value) > sys.float_info.max
    return converted(value, dtype) if fits(value, dtype) and not is_huge else to_numpy(value)


def as_input(name: str, value: Any, expected: ArrayType | None) -> Any:
    """A contiguous array in this machine's byte order, or a handle."""
    with blamed_on_input(name):
        if _is_handle(value):
            type_of(value)
            return value
        array = to_numpy(value) if expected is None or type(value) not in PYTHON_SCALARS else _scalar(value, expected)
        refuse_rounded_integers(value, array)
        return np.asarray(array, supported(array.dtype), order="C")


def _sparse_inputs(name: str, matrix: Any, types: Mapping[str, ArrayType], matrices: Matrices) -> dict[str, Any]:
    if name not in types and f"{name}_data" not in types:
        raise Invalid(f"the graph has no input {name!r}; to make a sparse matrix one, pass it to ls.trace")
    with blamed_on_input(name):
        if name in types:
            if (csr := as_csr(matrix)).shape != types[name].shape:
                raise Invalid(f"its shape must be {types[name].shape}, but is {csr.shape}")
            return {name: csr.toarray()}
        entries = math.prod(types[f"{name}_data"].shape)
        csr, spares, is_marked = fitted(name, matrix, entries, {key: number for key, (number, _) in matrices.items()})
        columns, order_matters = matrices.get(f"{name}_indices", (csr.shape[1], False))
        if csr.shape[1] > columns:  # Without a shape, SciPy leaves out empty columns at the end.
            raise Invalid(f"its matrix has {csr.shape[1]} columns, but the graph's has {columns}")
        if f"{name}_indptr" in types:
            rows = math.prod(types[f"{name}_indptr"].shape) - 1
            if (csr.shape[0], csr.nnz + spares) != (rows, entries):
                found = f"{csr.shape[0]} rows and {csr.nnz} entries"
                raise Invalid(f"its matrix has {found}, but the graph's has {rows} and {entries}")
        inputs = csr_inputs(name, csr, {part: like.dtype for part, like in types.items()}, spares, is_marked)
        if count_repeats(matrix, csr) and order_matters:
            raise Invalid(REPEATS_HAVE_NO_PLACE)
        if not order_matters:
            return inputs
        in_order = np.arange(csr.nnz)
        places = in_order if listed_format(matrix) == "csr" else entry_places(matrix)
        if name + ORDER_SUFFIX in types:
            return {**inputs, name + ORDER_SUFFIX: places}
        if not np.array_equal(places, in_order):
            raise Invalid(
                f"the graph takes the entries row by row, but this {matrix.format.upper()} matrix has another order; "
                "pass its tocsr(), or trace with this format"
            )
    return inputs


def flat_inputs(
    arguments: Mapping[str, Any], types: Mapping[str, ArrayType], matrices: Matrices, trees: Container[str],
    of_traced_matrix: Callable[..., dict[str, Any]] | None = None,
) -> dict[str, Any]:
    """The inputs by name, for a graph with these inputs.

    `trees` are the paths at which JAX takes a pytree apart.
    """
    inputs: dict[str, Any] = {}

    def add(name: str, value: Any) -> None:
        if name in trees:
            if not is_pytree(value):
                raise InvalidType(f"the input {name!r} must be a pytree like the one that was imported")
            for item in data_of(value, name).items():
                add(*item)
            return
        if of_traced_matrix and isinstance(value, SparseMatrix):
            return inputs.update(of_traced_matrix(name, value, types, matrices))
        if f"{name}_indices" in matrices and name not in types and not is_scipy_sparse(value):
            raise InvalidType(f"the input {name!r} must be a SciPy sparse matrix, but is {type(value).__name__}")
        parts = _sparse_inputs(name, value, types, matrices) if is_scipy_sparse(value) else {name: value}
        if twice := parts.keys() & inputs.keys():
            raise Invalid(f"the input {min(twice)!r} is given twice")
        inputs.update(parts)

    def is_leaf(name: str, value: Any) -> bool:
        """A list may feed one array, as NumPy would make it, or the inputs that a tuple was traced as."""
        return (isinstance(value, list | tuple) and name in types) or (name in trees and is_pytree(value))

    _map_inputs(add, arguments, is_leaf)
    return {name + WEAK_SUFFIX: True for name in inputs if name + WEAK_SUFFIX in types} | inputs
