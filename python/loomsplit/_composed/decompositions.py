"""QR, eigenvalues and singular values of small matrices, which may have leading batch axes."""

from __future__ import annotations

from typing import Any, NamedTuple

import numpy as np

from .._array import Array, ArrayLike, apply, promoted
from .._elementwise import less, where
from .._reductions import sum
from .._shapes import pad
from ..errors import Invalid
from .elementwise import linalg_floats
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


def _matrices(function: str, a: ArrayLike) -> Array:
    array = linalg_floats(a)
    if array.ndim < 2:
        raise Invalid(f"{function} needs a matrix, but got {array!r}")
    return array


def qr(a: ArrayLike, mode: str = "reduced") -> Any:
    """As NumPy's, with LAPACK's signs. The mode `"r"` gives only `R`."""
    matrix = _matrices("qr", a)
    if mode not in ("reduced", "complete", "r"):
        raise Invalid(f"the mode of qr must be 'reduced', 'complete' or 'r', but is {mode!r}")
    inner = matrix.shape[-2] if mode == "complete" else min(matrix.shape[-2:])
    width = 0 if mode == "r" else inner
    both = apply("qr", [matrix], [width])
    r = both[..., :inner, width:].copy()
    return r if mode == "r" else QRResult(both[..., :width].copy(), r)


def eigh(a: ArrayLike, UPLO: str = "L") -> EighResult:
    """The eigenvalues of a symmetric matrix, rising, and its eigenvectors as columns. Only one triangle is read."""
    matrix = _matrices("eigh", a)
    if UPLO not in ("L", "U"):
        raise Invalid(f"UPLO must be 'L' or 'U', but is {UPLO!r}")
    both = apply("eigh", [matrix if UPLO == "L" else matrix.mT])
    return EighResult(both[..., -1].copy(), both[..., :-1].mT.copy())


def eigvalsh(a: ArrayLike, UPLO: str = "L") -> Array:
    return eigh(a, UPLO).eigenvalues


def svd(a: ArrayLike, full_matrices: bool = True, compute_uv: bool = True) -> Any:
    """As NumPy's: `a = U @ diag(S) @ Vh`, with `S` falling."""
    matrix = _matrices("svd", a)
    rows, columns = matrix.shape[-2:]
    if rows < columns:
        turned = svd(matrix.mT, full_matrices, compute_uv)
        return SVDResult(turned.Vh.mT, turned.S, turned.U.mT) if compute_uv else turned
    both = apply("svd", [qr(matrix, "r") if rows > columns else matrix])
    values, right = both[..., -1].copy(), both[..., :-1].copy()
    if not compute_uv:
        return values
    # Dividing by the values would give no vector for those that are zero.
    left, r = qr(matrix @ right.mT, "complete" if full_matrices else "reduced")
    flips = pad(diagonal(r, 0, -2, -1) < 0, [(0, 0)] * (matrix.ndim - 2) + [(0, left.shape[-1] - columns)])
    return SVDResult(where(flips[..., None, :], -left, left), values, right)


def svdvals(a: ArrayLike) -> Array:
    values: Array = svd(a, compute_uv=False)
    return values


def _is_significant(matrix: Array, values: Array, rcond: ArrayLike | None) -> Array:
    """NaN counts, so that it shows in the result. As in LAPACK, a negative `rcond` means `eps`."""
    eps = float(np.finfo(matrix.dtype).eps)
    share = eps * max(matrix.shape[-2:]) if rcond is None else where(less(rcond, 0), eps, rcond).astype(matrix.dtype)
    return ~(values <= values[..., :1] * share)


def _truncated(matrix: Array, rcond: ArrayLike | None) -> tuple[Array, Array, Array]:
    """Two factors of the pseudoinverse, and the singular values."""
    left, values, right = svd(matrix, full_matrices=False)
    inverses = where(_is_significant(matrix, values, rcond), 1 / values, 0).astype(matrix.dtype)
    return right.mT * inverses[..., None, :], left.mT, values


def pinv(a: ArrayLike, rcond: ArrayLike | None = None) -> Array:
    """Singular values up to `rcond` times the greatest count as zero. By default that is `eps * max(m, n)`."""
    outer, inner, _ = _truncated(_matrices("pinv", a), rcond)
    return outer @ inner


def matrix_rank(a: ArrayLike, *, rtol: ArrayLike | None = None) -> Array:
    matrix = _matrices("matrix_rank", a)
    return sum(_is_significant(matrix, svdvals(matrix), rtol), -1)


def lstsq(a: ArrayLike, b: ArrayLike, rcond: ArrayLike | None = None) -> tuple[Array, Array, Array, Array]:
    """The shortest `x` that minimises `a @ x - b`, each column's squared residual, the rank and the singular values.

    As in JAX, the residuals are given whatever the rank.
    """
    matrix, sides = map(linalg_floats, promoted((a, b)))
    if matrix.ndim != 2 or sides.ndim not in (1, 2) or len(sides) != len(matrix):
        raise Invalid(f"lstsq needs shapes [m, n] and [m] or [m, k], but got {matrix!r} and {sides!r}")
    outer, inner, values = _truncated(matrix, rcond)
    x = outer @ (inner @ sides)
    residuals = sum((sides - matrix @ x) ** 2, 0, keepdims=sides.ndim == 1)
    return x, residuals, sum(_is_significant(matrix, values, rcond)), values
