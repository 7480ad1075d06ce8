"""What solvers take as `A` and `M`: a sparse or dense matrix, or a function of a vector."""

import enum
import functools
from collections.abc import Callable
from typing import Any, TypeAlias

from .._base.dtypes import DType, inexact, promote
from .._base.scipy import is_sparse
from .._operations.elementwise import conj, equal, where
from .._operations.reductions import sum
from .._sparse.matrix import SparseMatrix, as_matrix
from .._symbolic.array import Array, ArrayLike, asarray, is_weak
from ..errors import Invalid, InvalidType

Map: TypeAlias = Callable[[Array], Array]
Matrix: TypeAlias = SparseMatrix | Array


class Need(enum.Enum):
    """What a solver needs of a preconditioner. One that has no such form gives its nearest."""

    NOTHING = enum.auto()
    DEFINITE = enum.auto()
    POSITIVE = enum.auto()  # Definite and positive, even for an indefinite matrix.
    NULLSPACE = enum.auto()  # Definite. It leads an eigensolver to the nullspace, which a linear solver keeps out of.


class Preconditioner:
    """`M(r)`, or `M @ r`, is an approximate solution for the vector `r`, or for each column of a matrix."""

    def __init__(self, size: int, solve: Map) -> None:
        self._size, self._function = size, solve

    @property
    def shape(self) -> tuple[int, int]:
        return self._size, self._size

    def _solve(self, r: Array, need: Need) -> Array:
        return self._function(r)

    def __call__(self, r: ArrayLike) -> Array:
        array = asarray(r)
        if array.ndim not in (1, 2) or len(array) != self.shape[0]:
            raise Invalid(f"a preconditioner of shape {self.shape} can't be applied to {array!r}")
        return self._solve(array, Need.NOTHING)

    __matmul__ = __call__


def meeting(M: Any, need: Need) -> Any:
    if not isinstance(M, Preconditioner):
        return M
    return Preconditioner(M.shape[0], functools.partial(M._solve, need=need))


def definite(M: Any) -> Any:
    return meeting(M, Need.DEFINITE)


def positive(M: Any) -> Any:
    return meeting(M, Need.POSITIVE)


def square_matrix(value: Any, what: str) -> Matrix:
    if callable(value):
        raise Invalid(f"{what} needs the matrix's entries, so it can't take a function")
    matrix: Matrix = as_matrix(value).as_stored() if is_sparse(value) else asarray(value)
    if len(matrix.shape) != 2 or matrix.shape[0] != matrix.shape[1]:
        raise Invalid(f"{what} needs a square matrix, but got {matrix!r}")
    return matrix


def float_dtype(*values: Any) -> DType:
    """Of arrays and matrices. Functions have no say."""
    return inexact(promote((x.dtype, False) for x in values if hasattr(x, "dtype") and not is_weak(x)))


def as_operator(value: Any, what: str) -> Any:
    """A matrix, a function or `None`."""
    if hasattr(value, "matvec") and type(value).__module__.startswith("scipy."):
        raise InvalidType(f"{what}: a LinearOperator works only on NumPy's arrays; pass its matrix or function")
    return value if value is None or callable(value) else square_matrix(value, what)


def as_map(operator: Any, what: str) -> Map:
    """It keeps its operand's shape and dtype. `None` is the identity."""

    def apply(x: Array) -> Array:
        y = asarray(operator(x.copy()) if callable(operator) else operator @ x)
        if y.shape != x.shape:
            raise Invalid(f"{what} must keep a vector's shape, but makes {y!r} of {x!r}")
        return y.astype(x.dtype)

    return (lambda x: x) if operator is None else apply


def by_rows(factors: Array, x: Array) -> Array:
    return (factors if x.ndim == 1 else factors[:, None]) * x


def vdot(a: Array, b: Array) -> Array:
    return sum(conj(a) * b)


def inner(a: Array, b: Array) -> Array:
    """The real part is all that a length, or a product by way of a Hermitian matrix, has."""
    return vdot(a, b).real


def ratio(a: ArrayLike, b: Array) -> Array:
    """Zero where `b` is, so that a method which breaks down keeps its last iterate."""
    return where(equal(b, 0), 0, b.__rtruediv__(a))
