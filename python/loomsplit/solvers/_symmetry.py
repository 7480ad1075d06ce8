"""Row i of a coarse matrix may keep an entry that row j had no room for. But `cg` and `minres` need symmetry."""

from .. import random
from .._base.dtypes import FLOAT64
from .._operations.elementwise import abs, equal, not_equal, sqrt, where
from .._operations.reductions import argmax
from .._operations.shapes import arange
from .._symbolic.array import Array
from ._operators import Map
from ._slots import Slots, Transpose, summed

_ROUNDING = 1e-6  # A matrix that was assembled in `float32` still counts as symmetric.


def is_symmetric(product: Map, inverse_diagonal: Array) -> Array:
    """Judged by two random vectors, in units of the diagonal."""
    u, v = random.uniform(random.key(0), (2, *inverse_diagonal.shape), FLOAT64, -1, 1) * sqrt(abs(inverse_diagonal))
    there, back = u * product(v), v * product(u)
    return abs((there - back).sum()) <= _ROUNDING * sqrt((there * there).sum())


def symmetrized(matrix: Slots, is_wanted: Array) -> tuple[Map, Array]:
    """The product with a symmetric matrix near this one, and its diagonal. Unless `is_wanted`, they are its own.

    An entry and its mirror get their mean, and one without a mirror gets one. The diagonal restores each row's sum.
    """
    (rows, modes, slots, _), columns = matrix.blocks.shape, matrix.columns
    own = arange(rows, dtype=columns.dtype)[:, None]
    names_us = equal(columns.take(columns, 0), own[:, :, None])
    places = columns.astype(int) * slots + argmax(names_us, 2)
    mirrors = matrix.blocks.transpose(0, 2, 3, 1).reshape(-1, modes, modes).take(places, 0).transpose(0, 2, 1, 3)
    is_off, has_mirror = (is_wanted & not_equal(columns, own))[:, None, :, None], names_us.any(2)[:, None, :, None]
    blocks = where(is_off & has_mirror, (matrix.blocks + mirrors) / 2, matrix.blocks)

    lone = matrix._replace(blocks=where(is_off & ~has_mirror, matrix.blocks, 0))
    transpose = Transpose(lone, rows, slots)
    runs = transpose(lone)
    lacking = (matrix.blocks - blocks).sum(2) - summed(runs.blocks.sum(2), transpose.owners, rows)
    diagonal = blocks[:, :, 0] + lacking
    diagonal = where(is_wanted, (diagonal + diagonal.mT) / 2, diagonal)
    is_first = equal(arange(slots), 0)[:, None]
    rest = matrix._replace(blocks=where(is_first, diagonal[:, :, None], blocks))
    return lambda x: rest @ x + summed(runs @ x, transpose.owners, rows), diagonal
