"""Norms, and dense solvers for square matrices, which may have leading batch axes.

As in JAX, a pivot of zero gives infinities or NaN, and an indefinite matrix NaN. Where LAPACK's kernels disagree on a
matrix that isn't finite, the whole result is NaN. See journal/special-values.md.
"""

import math
from typing import Any

import numpy as np

from ._base.arguments import Ints, many_axes
from ._base.dtypes import FLOAT64, inexact, promote_pair, real_dtype
from ._base.scipy import is_sparse
from ._composed import blocked
from ._composed.decompositions import eigh, eigvalsh, lstsq, matrix_rank, pinv, qr, svd, svdvals
from ._composed.elementwise import linalg_floats, squared_size
from ._composed.matrices import diagonal, eye, triu
from ._composed.movement import moveaxis, swapaxes
from ._composed.reductions import prod
from ._operations.effects import check
from ._operations.elementwise import abs, conj, exp, isfinite, isnan, logarithm, sign, sqrt, where
from ._operations.reductions import cumsum, max, min, sum
from ._operations.shapes import arange, broadcast_to, expand_dims, squeeze
from ._sparse.factors import solve_sparse_triangle
from ._sparse.matrix import as_matrix
from ._storage.complex_numbers import as_real_matrix, as_real_rows, from_real_rows
from ._program import panel_loops
from ._symbolic.array import Array, ArrayLike, asarray, hoisted, promoted, rounded_once
from .errors import Invalid

__all__ = [
    "cho_solve", "cholesky", "det", "eigh", "eigvalsh", "inv", "lstsq", "lu_factor", "lu_solve", "matrix_rank", "norm",
    "pinv", "qr", "slogdet", "solve", "solve_triangular", "svd", "svdvals",
]

_NOT_AN_ORDER = "lu_solve needs the order of the rows, and not SciPy's list of swaps; factor with ls.linalg.lu_factor"


@rounded_once()
def norm(x: ArrayLike, ord: float | str | None = None, axis: Ints | None = None, keepdims: bool = False) -> Array:
    """As NumPy's."""
    array = linalg_floats(x)
    axes = many_axes(axis, array.ndim)
    if ord is None or (ord, len(axes)) in [(2, 1), ("fro", 2)]:
        return sqrt(sum(squared_size(array), axes, keepdims=keepdims))
    if len(axes) == 2 and ord in (1, -1, math.inf, -math.inf):
        sums = sum(abs(array), axes[0] if ord in (1, -1) else axes[1], keepdims=True)
        return (max if float(ord) > 0 else min)(sums, axes, keepdims=keepdims)
    if len(axes) == 2 and ord in (2, -2, "nuc"):
        values = svdvals(moveaxis(array, axes, (-2, -1)))
        size = sum(values, -1) if ord == "nuc" else (max if ord == 2 else min)(values, -1)
        return expand_dims(size, axes) if keepdims else size
    if len(axes) != 1 or isinstance(ord, str):
        raise Invalid(f"there is no norm of order {ord!r} over {len(axes)} axes; try 'fro', 'nuc', 1, 2 or inf")
    if math.isinf(ord):
        return (max if ord > 0 else min)(abs(array), axes, keepdims=keepdims)
    if ord in (0, 1):
        return sum(abs(array) if ord == 1 else array != 0, axes, real_dtype(array.dtype), keepdims=keepdims)
    return sum(abs(array) ** float(ord), axes, keepdims=keepdims) ** (1 / float(ord))


def cholesky(a: ArrayLike, *, upper: bool = False) -> Array:
    """The lower factor `L` of `a = L @ L.T`, or its transpose. Only that triangle of `a` is read."""
    return swapaxes(cholesky(swapaxes(a, -1, -2)), -1, -2) if upper else panel_loops.cholesky(linalg_floats(a))


def _system(function: str, a: ArrayLike, b: ArrayLike) -> tuple[Array, Array, bool]:
    """`a` and `b` as matrices of one dtype and one batch shape, and whether `b` was a vector."""
    matrix, sides = map(linalg_floats, promoted((a, b)))
    columns = expand_dims(sides, -1) if sides.ndim == 1 else sides
    mismatch = Invalid(f"{function} needs shapes [..., n, n] and [n] or [..., n, k], but got {matrix!r} and {sides!r}")
    if columns.ndim < 2 or matrix.shape[-2:] != (columns.shape[-2],) * 2:
        raise mismatch
    try:
        batch = np.broadcast_shapes(matrix.shape[:-2], columns.shape[:-2])
    except ValueError:
        raise mismatch from None
    matrix, columns = (broadcast_to(x, batch + x.shape[-2:]) for x in (matrix, columns))
    return matrix, columns, sides.ndim == 1


def solve_triangular(
    a: Any, b: ArrayLike, trans: int | str = 0, lower: bool | None = None, unit_diagonal: bool = False
) -> Array:
    """As SciPy's. Only the named triangle of `a` is read. With `trans=1` or `"T"`, it solves `a.T @ x = b`.

    Without `lower`, a dense matrix counts as upper, and a sparse one must be triangular.
    """
    if not (transposes := trans in (1, 2, "T", "C")) and trans not in (0, "N"):
        raise Invalid(f"trans must be 0, 1, 2, 'N', 'T' or 'C', but is {trans!r}")
    if is_sparse(a):
        sparse, sides = as_matrix(a), asarray(b)
        if sides.ndim not in (1, 2) or sparse.shape != (len(sides),) * 2:
            raise Invalid(f"solve_triangular needs shapes [n, n] and [n] or [n, k], but got {sparse!r} and {sides!r}")
        sides = sides.astype(inexact(promote_pair(sparse.dtype, sides.dtype)))
        lower = None if lower is None else bool(lower) != transposes
        return solve_sparse_triangle(sparse.T if transposes else sparse, sides, lower, bool(unit_diagonal))
    matrix, columns, is_vector = _system("solve_triangular", a, b)
    if transposes:
        matrix, lower = swapaxes(conj(matrix) if trans in (2, "C") else matrix, -1, -2), not lower
    x = panel_loops.solve_triangular(matrix, columns, bool(lower), bool(unit_diagonal))
    return squeeze(x, -1) if is_vector else x


def cho_solve(c_and_lower: tuple[ArrayLike, bool], b: ArrayLike) -> Array:
    """As SciPy's: `cho_solve((cholesky(a), True), b)` solves `a @ x = b`."""
    factor, lower = c_and_lower
    factor, columns, is_vector = _system("cho_solve", factor, b)
    x = solve_triangular(factor, solve_triangular(factor, columns, 0 if lower else 2, lower), 2 if lower else 0, lower)
    return squeeze(x, -1) if is_vector else x


def lu_factor(a: ArrayLike) -> tuple[Array, Array]:
    """`lu` and `order`, such that `a[order] = L @ U`. `L` has a unit diagonal, and lies below `U` in `lu`.

    SciPy's second result is a list of swaps instead.
    """
    lu, order = blocked.lu(linalg_floats(a))
    return where(isnan(lu).any((-2, -1), keepdims=True), math.nan, lu), order


def lu_solve(lu_and_order: tuple[ArrayLike, ArrayLike], b: ArrayLike) -> Array:
    """`lu_solve(lu_factor(a), b)` solves `a @ x = b`."""
    lu, order = lu_and_order[0], asarray(lu_and_order[1])

    def expect_an_order() -> None:
        """A list of swaps never goes back, and the only such order is the one that swaps nothing."""
        rows = arange(order.shape[-1] if order.ndim else 0)
        check((order < rows).any(-1) | (order <= rows).all(-1), _NOT_AN_ORDER)

    hoisted(expect_an_order, order)
    return _lu_solve(lu, order, b)


def _lu_solve(lu: ArrayLike, order: Array, b: ArrayLike) -> Array:
    lu, columns, is_vector = _system("lu_solve", lu, b)
    columns = blocked.rows_in_order(columns, order)
    x = solve_triangular(lu, solve_triangular(lu, columns, lower=True, unit_diagonal=True))
    return squeeze(x, -1) if is_vector else x


def solve(a: ArrayLike, b: ArrayLike) -> Array:
    """The `x` of `a @ x = b`, by elimination with partial pivoting. `b` is a vector only if it has one axis."""
    matrix, sides = promoted((a, b))
    square, columns, is_vector = _system("solve", matrix, sides)
    if matrix.dtype.kind == "c":
        x = from_real_rows(solve(as_real_matrix(square), as_real_rows(columns)))
        x = where(isfinite(square).all((-2, -1), keepdims=True), x, complex(math.nan, math.nan))
        return squeeze(x, -1) if is_vector else x
    return _lu_solve(*blocked.lu(linalg_floats(matrix)), sides)


def inv(a: ArrayLike) -> Array:
    if (matrix := asarray(a)).dtype.kind == "c" and matrix.ndim > 1:
        return solve(matrix, eye(matrix.shape[-1], dtype=matrix.dtype))
    lu, order = blocked.lu(linalg_floats(matrix))
    return _lu_solve(lu, order, eye(lu.shape[-1], dtype=lu.dtype))


def _pivots(a: ArrayLike) -> tuple[Array, Array]:
    """The diagonal of `U`, and the sign of the permutation."""
    lu, order = blocked.lu(linalg_floats(a))
    inversions = sum(triu(order[..., :, None] > order[..., None, :]), (-2, -1))
    return diagonal(lu, 0, -2, -1), (1 - inversions % 2 * 2).astype(lu.dtype)


def det(a: ArrayLike) -> Array:
    pivots, parity = _pivots(a)
    product, logarithms = prod(pivots, -1), logarithm(abs(pivots).astype(FLOAT64))
    by_logarithms = prod(sign(pivots), -1) * exp(sum(logarithms, -1)).astype(pivots.dtype)
    kept_its_digits = (cumsum(logarithms, -1) > math.log(np.finfo(pivots.dtype).tiny)).all(-1)
    stayed_in_range = isfinite(product) & kept_its_digits
    return parity * where(stayed_in_range, product, by_logarithms)


def slogdet(a: ArrayLike) -> tuple[Array, Array]:
    """The determinant's sign, and the logarithm of its magnitude."""
    pivots, parity = _pivots(a)
    return parity * prod(sign(pivots), -1), sum(logarithm(abs(pivots)), -1)
