"""Arrays that SciPy's matrix classes would give as an `np.matrix`: sums along an axis, and `A + dense`.

Here they are plain arrays, as with SciPy's array classes. A use that means something else for an `np.matrix` is
refused, so an array remembers what it would be through the operations that keep its shape.

A program that uses a row as SciPy allows only for a vector, as in `A @ row`, has no value there. So from then on, rows
are plain vectors. That can be mistaken, so a `*` that would multiply matrices is still refused.
"""

from __future__ import annotations

import enum
import functools
import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

from ._in_place import as_view
from ._tracing import current_trace, user_operator
from .errors import InvalidType

if TYPE_CHECKING:
    from ._array import Array, Function

_REDUCTIONS = "sum", "prod", "max", "min", "any", "all", "argmax", "argmin"
_BROADCASTING = {
    "add", "sub", "mul", "div", "floor_div", "mod", "pow", "minimum", "maximum", "bit_and", "bit_or", "bit_xor",
    "shift_left", "shift_right", "atan2", "less", "less_equal", "greater", "greater_equal", "equal",
    "not_equal", "where",
}
_ADVICE = "or pass a sparse array, such as csr_array(A)"
_GIVE_VECTORS = {"append", "diag", "diagonal", "einsum"}
_FLATTEN = {"ravel", "reshape", "squeeze"}
_SEE_BOTH_AXES = {"diag", "pad"}
_SEE_COLUMNS = {"broadcast_to", "inner", "tile"}


class AsMatrix(enum.Enum):
    ROW, COLUMN, WHOLE = range(3)

    @property
    def transposed(self) -> AsMatrix:
        return {AsMatrix.ROW: AsMatrix.COLUMN, AsMatrix.COLUMN: AsMatrix.ROW}.get(self, self)


_JOINED_CROSSWISE = {"column_stack": AsMatrix.ROW, "hstack": AsMatrix.COLUMN}


def strictest(a: AsMatrix | None, b: AsMatrix | None) -> AsMatrix | None:
    """For an array that may be either."""
    return AsMatrix.COLUMN if AsMatrix.COLUMN in (a, b) else a or b


def kind_of_matrix(value: object) -> AsMatrix | None:
    kind: AsMatrix | None = getattr(value, "as_matrix", None)
    return None if kind is AsMatrix.ROW and current_trace().rows_are_vectors else kind


def used_as_vector(value: object) -> None:
    """In a way that SciPy refuses for a row."""
    if kind_of_matrix(value) is AsMatrix.ROW and getattr(value, "size") > 1:
        current_trace().rows_are_vectors = True


def expect_no_row(array: Array, use: str) -> None:
    if kind_of_matrix(array) is AsMatrix.ROW and array.size > 1:
        _refuse(use)


def _refuse(use: str) -> NoReturn:
    raise InvalidType(
        f"SciPy's matrix classes would give an np.matrix with two axes here, which changes {use}; "
        f"write np.ravel(s) for a vector, {_ADVICE}"
    )


def _picks_the_only_row(item: Any) -> bool:
    if isinstance(item, slice):
        return item != slice(None)
    return not hasattr(item, "as_matrix") and bool(np.isin(item, (0, -1)).all())


def of_subscript(whole: Array, key: object, part: Array) -> AsMatrix | None:
    """A key with `None` says itself which way a vector lies."""
    items = key if isinstance(key, tuple) else (key,)
    if len(items) == 1 and items[0] is not None and items[0] is not ...:
        if _picks_the_only_row(items[0]):
            expect_no_row(whole, "this subscript")
        elif not isinstance(items[0], slice):
            used_as_vector(whole)
    if any(item is None for item in items) or part.ndim not in (1, whole.ndim):
        return None
    if part.ndim == whole.ndim:
        return whole.as_matrix
    return AsMatrix.COLUMN if len(items) == 2 and (items[0] is ... or isinstance(items[0], slice)) else AsMatrix.ROW


def as_numpy_calls(
    function: Callable[..., Any], args: Sequence[Any], options: Mapping[str, Any], is_method: bool = False
) -> Any:
    """For the user's call of an array's method, or of NumPy's function."""
    result, name = function(*args, **options), function.__name__
    if name in _JOINED_CROSSWISE and args and isinstance(args[0], list | tuple):
        if all(kind_of_matrix(x) is _JOINED_CROSSWISE[name] for x in args[0]):
            _refuse(name)
    kind = kind_of_matrix(args[0]) if args else None
    if kind is None or args[0].size == 1 or (name == "ravel" and not is_method):
        return result
    bound = inspect.signature(function).bind(*args, **options)
    bound.apply_defaults()
    _expect_one_meaning(name, args[0], bound.arguments)
    if getattr(result, "ndim", None) != 1 or name in _GIVE_VECTORS:
        return result
    axis = bound.arguments.get("axis", ...)
    if name in _FLATTEN or (axis is None and name != "flip"):
        kind = AsMatrix.ROW
    elif kind is AsMatrix.WHOLE or (axis is ... and result.as_matrix is not None):
        return result
    return as_view(result.copy().standing_for(kind), result)


def _expect_one_meaning(name: str, array: Array, arguments: Mapping[str, Any]) -> None:
    axis, is_row = arguments.get("axis"), array.as_matrix is AsMatrix.ROW
    if name == "roll" and axis is None:  # NumPy flattens a matrix to one row, and then rolls the rows.
        _refuse(name)
    if array.ndim != 1 or name in ("expand_dims", "squeeze"):
        return
    # Both 0 and -1 name a vector's axis, but only one of them is a matrix's long one.
    if axis is not None and (0 if is_row else -1) in np.ravel(axis):
        if is_row and name in ("take", "split"):
            return used_as_vector(array)
        _refuse(f"{name} along axis {axis}")
    is_other_norm = axis is None and arguments.get("ord") in ((1, -1, -2, np.inf, -np.inf) if is_row else (-1, -2))
    if is_other_norm or name in _SEE_BOTH_AXES or (name in _SEE_COLUMNS and not is_row):
        _refuse(name)


def note_product(a: Any, b: Any) -> None:
    if _is_column(a) and getattr(b, "as_matrix", None) is AsMatrix.ROW and b.size > 1:
        _refuse("a column times a row")
    used_as_vector(b)


def _is_column(value: object) -> bool:
    return getattr(value, "as_matrix", None) is AsMatrix.COLUMN


def takes_columns(like: int | None = None) -> Callable[[Function], Function]:
    """For a function to which a column means its vector. Its vector lies as the argument at place `like` does."""

    def plain(value: Any) -> Any:
        return as_view(value.copy().standing_for(None), value) if _is_column(value) else value

    def decorate(function: Any) -> Any:
        @functools.wraps(function)
        def wrapper(*args: Any, **options: Any) -> Any:
            result = function(*map(plain, args), **{name: plain(value) for name, value in options.items()})
            gives_column = like is not None and like < len(args) and _is_column(args[like]) and result.ndim == 1
            return as_view(result.copy().standing_for(AsMatrix.COLUMN), result) if gives_column else result

        return wrapper

    return decorate


def expect_no_column(array: object) -> None:
    """Of an operand that is about to be broadcast along a matrix's rows, or beside a vector."""
    if _is_column(array):
        raise InvalidType(
            "a sparse matrix's row sums are a vector here, but a column in SciPy's matrix classes; "
            f"write s.reshape(-1, 1) for a column or np.ravel(s) for a vector, {_ADVICE}"
        )


def _has_no_product(op: str, symbol: str, sides: Sequence[Array]) -> bool:
    """Whether SciPy would refuse the operator, for which a vector is a row too."""
    if not sides or sides[0].shape[-1] == 1:
        return False
    if symbol == "**":
        return sides[0].as_matrix is AsMatrix.ROW
    return (op, symbol) == ("mul", "*") and len(sides) == 2 and sides[1].ndim == 1


def inherit(result: Array, op: str, operands: Sequence[Array], attrs: Sequence[int]) -> None:
    """For an operation of which some operand would be an `np.matrix`."""
    kinds = {x.as_matrix for x in operands} - {None}
    if op in _REDUCTIONS and AsMatrix.WHOLE in kinds and result.ndim == 1:
        result.as_matrix = AsMatrix.COLUMN if attrs[0] == 1 else AsMatrix.ROW
    if op not in _BROADCASTING and [x.shape for x in operands] != [result.shape]:
        return
    symbol, sides = user_operator().rstrip("="), [x for x in operands if x.shape]
    if kinds == {AsMatrix.ROW} and _has_no_product(op, symbol, sides):
        current_trace().rows_are_vectors = True
        if result.ndim > 1:
            return
    is_outer = len(sides) == 2 and sides[0].shape[1:] == (1,) and sides[1].as_matrix is AsMatrix.ROW
    is_product = symbol == "*" and len(sides) > 1 and (result.ndim > 1 or len(kinds) > 1) and not is_outer
    if is_product or (symbol == "**" and AsMatrix.WHOLE in kinds):
        raise InvalidType(
            f"SciPy's matrix classes would give an np.matrix here, whose {symbol} multiplies matrices; "
            f"write @, np.multiply or np.power, {_ADVICE}"
        )
    meets_a_row = any(x.ndim == 1 and x.size > 1 and x.as_matrix is not AsMatrix.COLUMN for x in operands)
    for array in operands:
        if result.ndim > 1 or (meets_a_row and array.size > 1):
            expect_no_column(array)
    if result.ndim == 2:
        result.as_matrix = AsMatrix.WHOLE
    elif result.ndim == 1:
        result.as_matrix = AsMatrix.COLUMN if AsMatrix.COLUMN in kinds and op != "cumsum" else AsMatrix.ROW
