"""Products of matrices and vectors, dense or sparse."""

import math
from typing import Any

from .._base.dtypes import BOOL, FLOAT32, INT64, is_half
from .._base.scipy import is_sparse
from .._operations.reductions import sum
from .._operations.scaling import expect_no_skipped_zero
from .._operations.shapes import reshape, transpose
from .._sparse.matrix import sparse_product
from .._symbolic.array import Array, apply, asarray, operand, promoted
from ..errors import Invalid


def _expect_inner_sizes(function: str, a: Array, b: Array) -> None:
    if not a.shape or not b.shape or a.shape[-1] != b.shape[-2:][0]:
        raise Invalid(f"{function} can't multiply {a!r} by {b!r}: the inner sizes must match")


def matmul(a: Any, b: Any) -> Array:
    """Either may be a sparse matrix. If both are, so is the result."""
    if is_sparse(a) or is_sparse(b):
        product: Array = sparse_product(a, b)
        return product
    x, y = promoted((a, b))
    _expect_inner_sizes("matmul", x, y)
    if x.dtype == BOOL:
        return matmul(x.astype(INT64), y.astype(INT64)).astype(BOOL)
    if is_half(x.dtype):
        return matmul(x.astype(FLOAT32), y.astype(FLOAT32)).astype(x.dtype)
    if x.ndim == y.ndim == 1:
        return sum(x * y, dtype=x.dtype)
    product = apply("matmul", [x[None] if x.ndim == 1 else x, y[:, None] if y.ndim == 1 else y])
    *batch, rows, columns = product.shape
    return reshape(product, batch + [rows] * (x.ndim > 1) + [columns] * (y.ndim > 1))


def dot(a: Any, b: Any) -> Array:
    if is_sparse(a) or is_sparse(b):
        return matmul(a, b)
    x, y = promoted((asarray(a), asarray(b)))
    expect_no_skipped_zero(operand(a), operand(b))
    if not x.shape or not y.shape:
        return x * y
    _expect_inner_sizes("dot", x, y)
    if y.ndim <= 2:
        return matmul(x, y)
    y = transpose(y, [-2, *range(y.ndim - 2), -1])
    return reshape(matmul(x, reshape(y, (y.shape[0], math.prod(y.shape[1:])))), x.shape[:-1] + y.shape[1:])
