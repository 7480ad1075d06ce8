"""Arrays that SciPy's matrix classes would give as an `np.matrix`: sums along an axis, and `A + dense`.

Here they are plain arrays, as with SciPy's array classes. A use that means something else for an `np.matrix` is
refused, so an array remembers what it would be through the operations that keep its shape.
"""

from __future__ import annotations

import enum
import functools
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from ._in_place import as_view
from ._tracing import user_operator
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


class AsMatrix(enum.Enum):
    ROW, COLUMN, WHOLE = range(3)

    @property
    def transposed(self) -> AsMatrix:
        return {AsMatrix.ROW: AsMatrix.COLUMN, AsMatrix.COLUMN: AsMatrix.ROW}.get(self, self)


def strictest(a: AsMatrix | None, b: AsMatrix | None) -> AsMatrix | None:
    """For an array that may be either."""
    return AsMatrix.COLUMN if AsMatrix.COLUMN in (a, b) else a or b


def of_subscript(whole: Array, key: object, part: Array) -> AsMatrix | None:
    """A key with `None` says itself which way a vector lies."""
    items = key if isinstance(key, tuple) else (key,)
    if any(item is None for item in items) or part.ndim not in (1, whole.ndim):
        return None
    if part.ndim == whole.ndim:
        return whole.as_matrix
    return AsMatrix.COLUMN if len(items) == 2 and (items[0] is ... or isinstance(items[0], slice)) else AsMatrix.ROW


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
            f"write s.reshape(-1, 1) for a column or s.ravel() for a vector, {_ADVICE}"
        )


def inherit(result: Array, op: str, operands: Sequence[Array], attrs: Sequence[int]) -> None:
    """For an operation of which some operand would be an `np.matrix`."""
    kinds = {x.as_matrix for x in operands} - {None}
    if op in _REDUCTIONS and AsMatrix.WHOLE in kinds and result.ndim == 1:
        result.as_matrix = AsMatrix.COLUMN if attrs[0] == 1 else AsMatrix.ROW
    if op not in _BROADCASTING and [x.shape for x in operands] != [result.shape]:
        return
    symbol, sides = user_operator().rstrip("="), [x for x in operands if x.shape]
    is_product = symbol == "*" and len(sides) > 1 and (result.ndim > 1 or len(kinds) > 1)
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
