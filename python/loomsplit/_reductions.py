"""Reductions, products and orderings."""

import math
from typing import Any, cast

import numpy as np
import numpy.typing as npt

from . import _sharding
from ._arguments import Ints, integer, many_axes
from ._array import Array, ArrayLike, apply, asarray, promoted
from ._dtypes import BOOL, FLOAT64, INT64, inexact
from ._elementwise import exp, isfinite, logarithm, where
from ._indexing import take_along_axis
from ._scipy import as_csr, is_scipy_sparse
from ._shapes import expand_dims, flat_if_no_axis, full, reshape, transpose
from .errors import Invalid


def _reduce(op: str, x: Array, axis: Ints | None, keepdims: bool) -> Array:
    axes = sorted(many_axes(axis, x.ndim))
    result = apply(op, [x], axes) if axes else x
    return expand_dims(result, axes) if keepdims else result


def accumulable(x: ArrayLike, dtype: npt.DTypeLike) -> Array:
    """In the dtype that sums and products are made in."""
    array = asarray(x, dtype)
    return array if dtype is not None or array.dtype.kind == "f" else array.astype(INT64)


def count_along(x: Array, axis: Ints | None) -> int:
    return math.prod(x.shape[i] for i in many_axes(axis, x.ndim))


def sum(x: ArrayLike, axis: Ints | None = None, dtype: npt.DTypeLike = None, *, keepdims: bool = False) -> Array:
    return _reduce("sum", accumulable(x, dtype), axis, keepdims)


def mean(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    array = asarray(x)
    return sum(array, axis, None if array.dtype.kind == "f" else FLOAT64, keepdims=keepdims) / count_along(array, axis)


def max(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    return _reduce("max", asarray(x), axis, keepdims)


def min(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    return _reduce("min", asarray(x), axis, keepdims)


def any(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    return _reduce("any", asarray(x, BOOL), axis, keepdims)


def all(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    return _reduce("all", asarray(x, BOOL), axis, keepdims)


def _along_axis(op: str, x: ArrayLike, axis: int | None) -> Array:
    array, axis = flat_if_no_axis(x, axis)
    return apply(op, [array], [axis])


def _locate(op: str, x: Array, axis: int | None, keepdims: bool) -> Array:
    result = _along_axis(op, x, axis)
    return expand_dims(result, many_axes(axis, x.ndim)) if keepdims else result


def argmax(x: ArrayLike, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _locate("argmax", asarray(x), axis, keepdims)


def argmin(x: ArrayLike, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _locate("argmin", asarray(x), axis, keepdims)


def cumsum(x: ArrayLike, axis: int | None = None, dtype: npt.DTypeLike = None) -> Array:
    return _along_axis("cumsum", accumulable(x, dtype), axis)


def logsumexp(x: ArrayLike, axis: Ints | None = None, *, keepdims: bool = False) -> Array:
    """`log(sum(exp(x)))`, without overflow."""
    array = asarray(x)
    array, axes = array.astype(inexact(array.dtype)), many_axes(axis, array.ndim)
    if count_along(array, axes) == 0:
        result = full([size for i, size in enumerate(array.shape) if i not in axes], -np.inf, array.dtype)
    else:
        top = max(array, axes)
        shift = where(isfinite(top), top, 0)
        result = logarithm(sum(exp(array - expand_dims(shift, axes)), axes)) + shift
    return expand_dims(result, axes) if keepdims else result


def sort(x: ArrayLike, axis: int | None = -1) -> Array:
    """Stable, with NaN last."""
    return _along_axis("sort", x, axis)


def argsort(x: ArrayLike, axis: int | None = -1) -> Array:
    """Stable, with NaN last."""
    return _along_axis("argsort", x, axis)


def top_k(x: ArrayLike, k: int) -> tuple[Array, Array]:
    """The `k` greatest values along the last axis, greatest first, and their indices. A tie goes to the lower index."""
    array = asarray(x)
    if isinstance(array, _sharding.Sharded):
        return _sharding.top_k(array, integer(k, "k"))
    indices = apply("top_k", [array], [integer(k, "k")])
    return take_along_axis(array, indices, -1), indices


def _expect_inner_sizes(function: str, a: Array, b: Array) -> None:
    if not a.shape or not b.shape or a.shape[-1] != b.shape[-2:][0]:
        raise Invalid(f"{function} can't multiply {a!r} by {b!r}: the inner sizes must match")


def matmul(a: ArrayLike, b: ArrayLike) -> Array:
    """One of the two may be a SciPy sparse matrix."""
    if _sharding.is_sparse(a):
        return _sharding.sparse_product(a, asarray(b))
    if _sharding.is_sparse(b):
        x, matrix = transpose(a), cast(Any, b)
        if is_scipy_sparse(matrix):
            matrix = as_csr(matrix, np.promote_types(matrix.dtype, x.dtype))
        return matmul(matrix.T, x).T
    x, y = promoted((a, b))
    _expect_inner_sizes("matmul", x, y)
    if x.dtype == BOOL:
        return matmul(x.astype(INT64), y.astype(INT64)).astype(BOOL)
    if x.ndim == y.ndim == 1:
        return sum(x * y, dtype=x.dtype)
    product = apply("matmul", [x[None] if x.ndim == 1 else x, y[:, None] if y.ndim == 1 else y])
    *batch, rows, columns = product.shape
    return reshape(product, batch + [rows] * (x.ndim > 1) + [columns] * (y.ndim > 1))


def dot(a: ArrayLike, b: ArrayLike) -> Array:
    if _sharding.is_sparse(a) or _sharding.is_sparse(b):
        return matmul(a, b)
    x, y = promoted((asarray(a), asarray(b)))
    if not x.shape or not y.shape:
        return x * y
    _expect_inner_sizes("dot", x, y)
    if y.ndim <= 2:
        return matmul(x, y)
    y = transpose(y, [-2, *range(y.ndim - 2), -1])
    return reshape(matmul(x, reshape(y, (y.shape[0], math.prod(y.shape[1:])))), x.shape[:-1] + y.shape[1:])
