"""QR, eigenvalues and singular values of matrices, which may have leading batch axes.

As in NumPy, all work is in `float64`, and a `float32` result is rounded last.
"""

from __future__ import annotations

import math
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import FLOAT64, DType, promote_pair
from .._operations.effects import check
from .._operations.elementwise import abs, equal, floor, isfinite, maximum, minimum, sqrt, where
from .._operations.reductions import sum
from .._operations.shapes import pad
from .._symbolic.array import Array, ArrayLike, apply, asarray, promoted
from ..errors import Invalid
from . import blocked
from .elementwise import linalg_floats, power_of_two_below
from .matrices import diagonal


class QRResult(NamedTuple):
    Q: Array
    R: Array


class EighResult(NamedTuple):
    eigenvalues: Array
    eigenvectors: Array


class SVDResult(NamedTuple):
    U: Array
    S: Array
    Vh: Array


_EPS = float(np.finfo(FLOAT64).eps)
_MOST_ROUNDINGS = 64  # An entry may be off by this many of its own `eps`, as when a mean has been subtracted.
_GAP = 100  # Such noise lies far below all other singular values, where those of a polynomial fit fall step by step.


def _matrices(function: str, a: ArrayLike) -> tuple[Array, DType]:
    """In `float64`, and the dtype of the results."""
    array = linalg_floats(a)
    if array.ndim < 2:
        raise Invalid(f"{function} needs a matrix, but got {array!r}")
    return array.astype(promote_pair(array.dtype, FLOAT64)), array.dtype


def qr(a: ArrayLike, mode: str = "reduced") -> Any:
    """As NumPy's, with LAPACK's signs. The mode `"r"` gives only `R`."""
    matrix, dtype = _matrices("qr", a)
    if mode not in ("reduced", "complete", "r"):
        raise Invalid(f"the mode of qr must be 'reduced', 'complete' or 'r', but is {mode!r}")
    inner = matrix.shape[-2] if mode == "complete" else min(matrix.shape[-2:])
    width = 0 if mode == "r" else inner
    q, r = blocked.qr(matrix, width)
    r = r[..., :inner, :]
    is_sound = isfinite(r).all((-2, -1), keepdims=True)
    r = where(is_sound, r, math.nan).astype(dtype)
    return r if mode == "r" else QRResult(where(is_sound, q, math.nan).astype(dtype), r)


def eigh(a: ArrayLike, UPLO: str = "L") -> EighResult:
    """The eigenvalues of a symmetric matrix, rising, and its eigenvectors as columns. Only one triangle is read."""
    matrix, dtype = _matrices("eigh", a)
    if UPLO not in ("L", "U"):
        raise Invalid(f"UPLO must be 'L' or 'U', but is {UPLO!r}")
    both = apply("eigh", [matrix if UPLO == "L" else matrix.mT]).astype(dtype)
    return EighResult(both[..., -1].copy(), both[..., :-1].mT.copy())


def eigvalsh(a: ArrayLike, UPLO: str = "L") -> Array:
    return eigh(a, UPLO).eigenvalues


def _svd(matrix: Array, full_matrices: bool) -> SVDResult:
    rows, columns = matrix.shape[-2:]
    if rows < columns:
        turned = _svd(matrix.mT, full_matrices)
        return SVDResult(turned.Vh.mT, turned.S, turned.U.mT)
    both = apply("svd", [qr(matrix, "r") if rows > columns else matrix])
    values, right = both[..., -1], both[..., :-1]
    # Dividing by the values would give no vector for those that are zero.
    left, r = qr(matrix @ right.mT, "complete" if full_matrices else "reduced")
    flips = pad(diagonal(r, 0, -2, -1) < 0, [(0, 0)] * (matrix.ndim - 2) + [(0, left.shape[-1] - columns)])
    return SVDResult(where(flips[..., None, :], -left, left), values, right)


def svd(a: ArrayLike, full_matrices: bool = True, compute_uv: bool = True) -> Any:
    """As NumPy's: `a = U @ diag(S) @ Vh`, with `S` falling."""
    matrix, dtype = _matrices("svd", a)
    result = SVDResult._make(part.astype(dtype) for part in _svd(matrix, full_matrices and compute_uv))
    return result if compute_uv else result.S


def svdvals(a: ArrayLike) -> Array:
    values: Array = svd(a, compute_uv=False)
    return values


def _exceeds(values: Array, share: ArrayLike) -> Array:
    """That share of the greatest. NaN counts, so that it shows in the result."""
    return ~(values <= values[..., :1] * share)


def _given_share(rcond: ArrayLike) -> Array:
    """One for each matrix, or for all. As in LAPACK, a negative one means `eps`."""
    share = asarray(rcond).astype(FLOAT64)[..., None]
    return where(share < 0, _EPS, share)


def _entries_errors(matrix: Array, dtype: DType) -> tuple[Array, Array]:
    """How far each entry may be off after one rounding, and after a mean has been subtracted.

    A column (a row, in a wide matrix) is one quantity. It counts as exact if it is constant or has only whole numbers,
    as years and their squares do. One that lies far from zero, as times do, has had no mean subtracted.
    """
    eps, samples = float(np.finfo(dtype).eps), -2 if matrix.shape[-2] >= matrix.shape[-1] else -1
    span = matrix.max(samples, keepdims=True) - matrix.min(samples, keepdims=True) if matrix.size else matrix
    spread = minimum(abs(matrix), span)
    is_exact = (equal(floor(matrix), matrix) & (abs(matrix) < 1 / eps)).all(samples, keepdims=True)
    once = minimum(power_of_two_below(matrix) * (eps / 2), spread)
    centred = maximum(once, spread * (eps * min(max(matrix.shape[-2:]), _MOST_ROUNDINGS)))
    return where(is_exact, 0, once), where(is_exact, 0, centred)


def _rounding(matrix: Array, parts: SVDResult, dtype: DType) -> Array:
    """As a share of the greatest singular value, how much of each may come from rounding the matrix and its factors.

    The first goes by the entries that it is made of, so the units of rows and columns don't matter. The second goes by
    whole columns (rows, in a wide matrix).
    """
    rows, columns = parts.U.shape[-2], parts.Vh.shape[-1]
    vectors, shares = parts.Vh if rows >= columns else parts.U.mT, where(parts.S > 0, parts.S / parts.S[..., :1], 0)
    sizes = sqrt(sum((shares[..., None] * vectors) ** 2, -2, keepdims=True))
    of_factors = sum(abs(vectors) * sizes, -1) * _EPS * max(rows, columns)
    greatest = sum(parts.S[..., :1, None], -2, keepdims=True)  # Zero for an empty matrix.
    once, centred = (
        sum(abs(parts.U) * (errors / where(greatest > 0, greatest, 1) @ abs(parts.Vh).mT), -2)
        for errors in _entries_errors(matrix, dtype)
    )
    has_gap = ((shares <= centred) | (shares > _GAP * centred)).all(-1, keepdims=True)
    most = float(np.finfo(dtype).eps) * max(rows, columns)
    return minimum(maximum(where(has_gap, centred, once), of_factors), most)


def _truncated(matrix: Array, dtype: DType, rcond: ArrayLike | None, default: float) -> tuple[Array, ...]:
    """Two factors of the pseudoinverse, the singular values, and which of them count."""
    left, values, right = parts = _svd(matrix, full_matrices=False)
    share = maximum(_rounding(matrix, parts, dtype), default) if rcond is None else _given_share(rcond)
    counts = _exceeds(values, share)
    return right.mT * where(counts, 1 / values, 0)[..., None, :], left.mT, values, counts


def pinv(a: ArrayLike, rcond: ArrayLike | None = None) -> Array:
    """Singular values up to `rcond` times the greatest count as zero.

    By default those do that are under NumPy's 1e-15, or that rounding alone could have made.
    """
    matrix, dtype = _matrices("pinv", a)
    outer, inner, *_ = _truncated(matrix, dtype, rcond, 1e-15)
    return (outer @ inner).astype(dtype)


def matrix_rank(a: ArrayLike, *, rtol: ArrayLike | None = None) -> Array:
    matrix, dtype = _matrices("matrix_rank", a)
    share = _given_share(float(np.finfo(dtype).eps) * max(matrix.shape[-2:]) if rtol is None else rtol)
    check(isfinite(matrix).all(), "a matrix with NaN or infinities has no rank")
    return sum(_exceeds(svdvals(matrix), share), -1)


def lstsq(a: ArrayLike, b: ArrayLike, rcond: ArrayLike | None = None) -> tuple[Array, Array, Array, Array]:
    """The shortest `x` that minimises `a @ x - b`, each column's squared residual, the rank and the singular values.

    As in JAX, the residuals are given whatever the rank, and a matrix with NaN has the rank 0.
    """
    given, sides = map(linalg_floats, promoted((a, b)))
    if given.ndim != 2 or sides.ndim not in (1, 2) or len(sides) != len(given):
        raise Invalid(f"lstsq needs shapes [m, n] and [m] or [m, k], but got {given!r} and {sides!r}")
    matrix, dtype = _matrices("lstsq", given)
    outer, inner, values, counts = _truncated(matrix, dtype, rcond, _EPS * max(matrix.shape))
    x = outer @ (inner @ sides)
    residuals = sum((sides - matrix @ x) ** 2, 0, keepdims=sides.ndim == 1)
    return x.astype(dtype), residuals.astype(dtype), sum(counts & isfinite(values)), values.astype(dtype)
