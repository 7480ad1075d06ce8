"""The sparse matrix that a traced function works with."""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any

import numpy as np
import numpy.typing as npt

from .._arguments import Ints, integer, integers, one_axis
from .._array import Array, ArrayLike, Operand, apply, asarray, hoisted, operand, shape_of, snapshot
from .._dtypes import BOOL, INT64, DType, supported
from .._effects import check
from .._elementwise import abs, add, divide, equal, multiply, negative, power, subtract, where
from .._indexing import segment_sum, spmv
from .._reductions import accumulable
from .._scipy import Sparse, as_csr, is_scipy_sparse, is_sparse
from .._shapes import arange, broadcast_to, zeros
from ..errors import Invalid, InvalidType
from .pattern import Pattern, union


class SparseMatrix(Sparse):
    """A pattern and its entries, with the names of SciPy's matrices. It never changes. See docs/sharding.md.

    It comes from `ls.csr_matrix`, or from a SciPy matrix that is an argument of `ls.trace` or meets a traced value.
    """

    __array_ufunc__ = None  # NumPy then leaves `array @ matrix` to this class.
    ndim = 2

    def __init__(self, pattern: Pattern, data: Operand, by_columns: bool = False, is_hinted: bool = False) -> None:
        """`by_columns` makes it the transpose of what the pattern says."""
        self._pattern, self._data, self._by_columns, self._is_hinted = pattern, data, by_columns, is_hinted
        self.shape: tuple[int, int] = pattern.shape[::-1] if by_columns else pattern.shape
        self.dtype: DType = data.dtype
        self.nnz = pattern.nnz

    @property
    def data(self) -> Array:
        return self._data if isinstance(self._data, Array) else asarray(self._data)

    @data.setter
    def data(self, values: ArrayLike) -> None:
        raise InvalidType("a sparse matrix can't be changed in place; write A = A.with_data(values)")

    @property
    def indptr(self) -> Array:
        return asarray(self._pattern.indptr).copy()

    @property
    def indices(self) -> Array:
        return asarray(self._pattern.indices).copy()

    @property
    def row(self) -> Array:
        """The row of each entry."""
        return (self._pattern.columns() if self._by_columns else self._pattern.rows()).copy()

    @property
    def col(self) -> Array:
        return self.T.row

    @property
    def T(self) -> SparseMatrix:
        """As in SciPy, it has the same `data`, `indices` and `indptr`, which now go by columns."""
        return SparseMatrix(self._pattern, self._data, not self._by_columns, self._is_hinted)

    def transpose(self) -> SparseMatrix:
        return self.T

    def with_data(self, values: ArrayLike) -> SparseMatrix:
        """The same pattern with other entries, in the order of `data`."""
        data = snapshot(values)
        if shape_of(data) != (self.nnz,):
            raise Invalid(f"{self!r} needs values of shape ({self.nnz},), but got {shape_of(data)}")
        return SparseMatrix(self._pattern, data, self._by_columns, self._is_hinted)

    def copy(self) -> SparseMatrix:
        return self.with_data(self._data.copy())

    def astype(self, dtype: npt.DTypeLike) -> SparseMatrix:
        if supported(dtype) == BOOL != self.dtype:
            return self._mapped_by_cell(Array.astype, dtype)
        return self._mapped(Array.astype, dtype)

    def tocsr(self) -> SparseMatrix:
        """Stored by rows. For a transpose that costs a sort before the loops, and makes each product quicker."""
        if not self._by_columns:
            return self
        pattern, order = self._pattern.transposed()
        return SparseMatrix(pattern, _derived(Array.take, self.data, order), False, self._is_hinted)

    def toarray(self) -> Array:
        return _derived(lambda data, i, j: zeros(self.shape, self.dtype).at[i, j].add(data), *self._entries())

    def diagonal(self, k: int = 0) -> Array:
        k = integer(k, "the number of a diagonal")
        if self._by_columns:
            return self.T.diagonal(-k)
        if self._pattern.is_constant and isinstance(self._data, np.ndarray):
            return self._to_scipy().diagonal(k)  # type: ignore[no-any-return]

        def add_up(indptr: Array, indices: Array, data: Array) -> Array:
            if indptr.dtype != indices.dtype:
                indptr, indices = indptr.astype(INT64), indices.astype(INT64)
            operands = [indptr, indices, data.astype(INT64) if data.dtype == BOOL else data]
            sums = apply("sparse_diagonal", operands, [k, self.shape[1]]).astype(self.dtype)
            return sums[max(-k, 0):max(self.shape[1] - k, 0)]

        return _derived(add_up, asarray(self._pattern.indptr), asarray(self._pattern.indices), self.data).copy()

    def sum(self, axis: int | None = None) -> Array:
        """Along an axis it gives a vector, as SciPy's sparse arrays do."""
        if axis is None:
            return self.data.sum()
        if one_axis(axis, 2) == 0:
            return self.T.sum(1)
        return _derived(lambda x, rows: segment_sum(accumulable(x, None), rows, self.shape[0]), self.data, self.row)

    def multiply(self, other: ArrayLike) -> SparseMatrix:
        """Entry by entry, by an array that broadcasts to the matrix's shape."""
        factor = operand(other)
        if not shape_of(factor):
            return self._scaled(multiply, factor)
        broadcast_to(factor, self.shape)

        def scale(data: Array, rows: Array, columns: Array, factor: Array) -> Array:
            height, width = (1, *factor.shape)[-2:]
            return data * factor.ravel().take(rows if width == 1 else columns + rows * width if height > 1 else columns)

        return self._scaled(scale, self.row, self.col, asarray(factor))

    def power(self, exponent: ArrayLike) -> SparseMatrix:
        """Of each entry."""
        p = _scalar(exponent)
        if isinstance(p, Array) or p <= 0:
            # SciPy drops the entries that cancel in a sum, so whether it would give an infinity can't be known.
            zeros_held = _derived(Array.any, self._mapped_by_cell(equal, 0).data)
            check(~zeros_held | (p > 0), "a sparse matrix that stores a zero needs a positive power")
        return self._mapped_by_cell(power, p)

    def __mul__(self, scalar: ArrayLike) -> SparseMatrix:
        return self._scaled(multiply, _scalar(scalar))

    def __truediv__(self, scalar: ArrayLike) -> SparseMatrix:
        return self._scaled(divide, _scalar(scalar))

    def __neg__(self) -> SparseMatrix:
        return self._mapped(negative)

    def __abs__(self) -> SparseMatrix:
        return self._mapped_by_cell(abs)

    def __add__(self, other: Any) -> Any:
        return _combined(add, self, other)

    def __sub__(self, other: Any) -> Any:
        return _combined(subtract, self, other)

    def __radd__(self, other: Any) -> Any:
        return _combined(add, other, self)

    def __rsub__(self, other: Any) -> Any:
        return _combined(subtract, other, self)

    def __matmul__(self, x: ArrayLike) -> Array:
        return sparse_product(self, x)

    def __rmatmul__(self, x: ArrayLike) -> Array:
        return sparse_product(x, self)

    __rmul__, dot = __mul__, __matmul__

    def __repr__(self) -> str:
        return f"SparseMatrix({self.dtype}[{self.shape[0]},{self.shape[1]}], {self.nnz} entries)"

    def hinted(self) -> SparseMatrix:
        """Its products carry a hint on their rows."""
        return SparseMatrix(self._pattern, self._data, self._by_columns, True)

    def has_pattern_of(self, other: SparseMatrix) -> bool:
        return self._by_columns == other._by_columns and self._pattern.key() == other._pattern.key()

    def as_argument(self, declare: Callable[[Any], SparseMatrix]) -> SparseMatrix:
        """For an example that was made outside a trace. `declare` makes inputs of a SciPy matrix."""
        matrix = declare(self._to_scipy())
        return matrix.hinted() if self._is_hinted else matrix

    def _to_scipy(self) -> Any:
        arrays = self._data, self._pattern.indices, self._pattern.indptr
        matrix = sys.modules["scipy.sparse"].csr_matrix(arrays, self._pattern.shape)
        return matrix.T if self._by_columns else matrix

    def _entries(self) -> tuple[Array, Array, Array]:
        return self.data, self.row, self.col

    def _mapped(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        return self.with_data(_derived(function, self.data, *others))

    def _scaled(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        """Spare entries stay zero, even times an infinity."""
        if not self._pattern.has_spares:
            return self._mapped(function, *others)
        return self._mapped(lambda data, *rest: where(equal(data, 0), False, function(data, *rest)), *others)

    def _mapped_by_cell(self, function: Callable[..., Array], *others: Operand) -> SparseMatrix:
        """For a function that isn't linear: it gets the sum of a cell's entries, in the place of the first."""
        if (firsts := self._pattern.firsts()) is None:
            return self._mapped(function, *others)

        def of_sums(data: Array, firsts: Array, *others: Operand) -> Array:
            sums = zeros(self.nnz, data.dtype).at[firsts].add(data)
            return where(equal(firsts, arange(self.nnz)), function(sums, *others), False)

        return self._mapped(of_sums, firsts, *others)

    def _times(self, x: Array) -> Array:
        """Each row's products are added in their stored order, whichever of these ways is taken."""
        dtype = np.promote_types(self.dtype, x.dtype)
        if dtype == BOOL:
            return self._times(x.astype(INT64)).astype(BOOL)
        data, x = self.astype(dtype).data, x.astype(dtype)
        if not self._by_columns:
            product = spmv(self._pattern.indptr, self._pattern.indices, data, x)
        else:
            terms = (data if x.ndim == 1 else data[:, None]) * x.take(self.col, 0)
            product = segment_sum(terms, self.row, self.shape[0])
        return apply("shard", [product], [0]) if self._is_hinted else product


def _derived(function: Callable[..., Array], *operands: Operand) -> Array:
    """It is computed when its operands change, and not in the loops that only use it."""
    return hoisted(lambda: function(*operands), *(x for x in operands if isinstance(x, Array)))


def _scalar(value: ArrayLike) -> Operand:
    if is_sparse(value) or shape_of(operand(value)):
        raise InvalidType("a sparse matrix takes only a scalar here; write A @ x, or A.multiply(x) entry by entry")
    return operand(value)


def _of_scipy(matrix: Any, dtype: DType | None = None) -> SparseMatrix:
    csr = as_csr(matrix, dtype)
    return SparseMatrix(Pattern.of_constants(csr.indptr, csr.indices, csr.shape), csr.data.copy())


def csr_matrix(source: Any, shape: Ints | None = None) -> SparseMatrix:
    """A SciPy matrix as a value, or with a `shape`, the matrix of `(data, indices, indptr)`, which may be computed."""
    if isinstance(source, SparseMatrix):
        return source
    if is_scipy_sparse(source):
        return _of_scipy(source, _widened(source.dtype))
    if not isinstance(source, tuple) or len(source) != 3 or shape is None:
        raise InvalidType("ls.csr_matrix needs a sparse matrix, or (data, indices, indptr) and a shape")
    sizes, (data, indices, indptr) = integers(shape, "a size"), map(asarray, source)
    if len(sizes) != 2 or min(sizes) < 0 or indptr.shape != (sizes[0] + 1,) or indices.ndim != 1:
        raise Invalid(f"the indices {indices!r} and the indptr {indptr!r} don't make a matrix of shape {sizes}")
    if indices.dtype.kind != "i" or indptr.dtype.kind != "i":
        raise InvalidType(f"the indices {indices!r} and the indptr {indptr!r} must be integers")
    return SparseMatrix(Pattern(indptr, indices, (sizes[0], sizes[1])), data).with_data(data)


def _widened(dtype: DType) -> DType:
    """Matrices of graphs often have small integers."""
    return supported(np.promote_types(dtype, np.int32) if dtype.kind in "iu" else dtype)


def sparse_product(a: Any, b: Any) -> Array:
    if is_sparse(a) and is_sparse(b):
        raise InvalidType("two sparse matrices can't be multiplied while tracing; write A @ (B @ x)")
    matrix, x = (a, asarray(b)) if is_sparse(a) else (b, asarray(a))
    if is_scipy_sparse(matrix):
        dtype = np.promote_types(matrix.dtype, x.dtype)
        matrix = _of_scipy(matrix, dtype) if is_sparse(a) else _of_scipy(as_csr(matrix, dtype).T).T
    if not is_sparse(a):
        matrix, x = matrix.T, x.T
    if x.ndim not in (1, 2) or matrix.shape[1] != x.shape[0]:
        raise Invalid(f"matmul can't multiply a sparse matrix of shape {matrix.shape} by {x!r}")
    product: Array = matrix._times(x)
    return product if is_sparse(a) else product.T


def _combined(function: Callable[[Any, Any], Array], a: Any, b: Any) -> SparseMatrix | Array:
    if not (is_sparse(a) and is_sparse(b)):
        matrix, other = (csr_matrix(a), b) if is_sparse(a) else (csr_matrix(b), a)
        if type(other) is int and other == 0:  # As Python's `sum` starts.
            return -matrix if function is subtract and is_sparse(b) else matrix
        if shape_of(operand(other)) != matrix.shape:
            raise InvalidType("broadcasting would fill a sparse matrix; add a sparse one, or use A.toarray()")
        return function(matrix.toarray(), b) if is_sparse(a) else function(a, matrix.toarray())
    a, b = csr_matrix(a), csr_matrix(b)
    if a.shape != b.shape:
        raise Invalid(f"{a!r} and {b!r} must have the same shape")
    if a._by_columns != b._by_columns:
        a, b = a.tocsr(), b.tocsr()
    pattern, *places = union(a._pattern, b._pattern)

    def spread(data: Array, at: Array) -> Array:
        return zeros(pattern.nnz, data.dtype).at[at].add(data)

    parts = [x.data if at is None else _derived(spread, x.data, at) for x, at in zip((a, b), places)]
    return SparseMatrix(pattern, _derived(function, *parts), a._by_columns, a._is_hinted or b._is_hinted)


def sparse_operator(function: str, a: Any, b: Any) -> SparseMatrix | Array:
    """An operator between a traced array and a sparse matrix, by the name of its function."""
    if function == "matmul":
        return sparse_product(a, b)
    if function in ("add", "subtract"):
        return _combined(add if function == "add" else subtract, a, b)
    if function == "multiply":
        matrix, scalar = (a, b) if is_sparse(a) else (b, a)
        return csr_matrix(matrix)._scaled(multiply, _scalar(scalar))
    if function == "divide" and is_sparse(a):
        return csr_matrix(a)._scaled(divide, _scalar(b))
    raise InvalidType(f"{function} can't take a sparse matrix; use A.data or A.toarray()")
