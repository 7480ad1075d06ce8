"""Large matrices are factored in blocks. Most work is then in products, which workers share as they do any others.

The blocks follow from the shape alone, so the bits don't depend on the workers. See journal/dense-factors.md.
"""

import itertools
import math

from .._base.dtypes import INT64
from .._operations.elementwise import isnan, where
from .._operations.indexing import take_along_axis
from .._operations.shapes import arange, broadcast_to, concatenate, pad
from .._symbolic.array import Array, apply
from .matrices import tril

_MOST_FOR_ONE_KERNEL = 512
_LEAST_BLOCK, _MOST_BLOCKS = 128, 16  # Cholesky's operations grow with the square of the second.
_ROWS_OF_A_QR = 1024  # So many stay in a core's cache, unless the matrix is wide.


def _is_large(a: Array) -> bool:
    return a.ndim >= 2 and a.shape[-1] == a.shape[-2] > _MOST_FOR_ONE_KERNEL and a.dtype.kind == "f"


def _blocks(size: int, most: int = _MOST_BLOCKS) -> list[tuple[int, int]]:
    step = max(_LEAST_BLOCK, -(-size // (32 * most)) * 32)
    return list(itertools.pairwise([*range(0, size, step), size]))


def _side_by_side(columns: list[Array]) -> Array:
    """They end in the last row, and have zeros above."""
    *batch, size, _ = columns[0].shape
    return concatenate([pad(x, [(0, 0)] * len(batch) + [(size - x.shape[-2], 0), (0, 0)]) for x in columns], -1)


def cholesky(a: Array) -> Array:
    if not _is_large(a):
        return apply("cholesky", [a])
    size, corners, panels = a.shape[-1], [], list[Array]()
    for start, end in _blocks(size):
        column = a[..., start:, start:end]
        for panel in panels:
            rows = panel[..., start - size:, :]
            column = column - rows @ rows[..., :end - start, :].mT
        corners.append(apply("cholesky", [column[..., :end - start, :]]))
        panels.append(apply("solve_triangular", [corners[-1], column[..., end - start:, :].mT], [True, False]).mT)
    has_failed = isnan(corners[-1][..., -1:, -1:])  # A block's NaN reaches all later ones.
    return _side_by_side([
        concatenate([tril(where(has_failed, math.nan, corner)), where(has_failed, math.nan, panel)], -2)
        for corner, panel in zip(corners, panels)
    ])


def solve_triangular(a: Array, b: Array, lower: bool, unit_diagonal: bool) -> Array:
    """`b` is a matrix, with the batch axes of `a`."""
    if not _is_large(a):
        return apply("solve_triangular", [a, b], [lower, unit_diagonal])
    step, solved = 1 if lower else -1, []
    for start, end in _blocks(a.shape[-1])[::step]:
        own, b = (b[..., :end - start, :], b[..., end - start:, :]) if lower else (b[..., start:, :], b[..., :start, :])
        solved.append(apply("solve_triangular", [a[..., start:end, start:end], own], [lower, unit_diagonal]))
        b = b - a[..., slice(end, None) if lower else slice(start), start:end] @ solved[-1]
    return concatenate(solved[::step], -2)


def _unpacked(both: Array) -> tuple[Array, Array]:
    return both[..., :-1], both[..., -1].astype(INT64)


def rows_in_order(x: Array, order: Array) -> Array:
    return x.take(order, 0) if x.ndim == 2 else take_along_axis(x, broadcast_to(order[..., None], x.shape), -2)


def lu(a: Array) -> tuple[Array, Array]:
    """Both factors, and the order of the rows. The pivots are those of plain partial pivoting."""
    if not _is_large(a):
        return _unpacked(apply("lu", [a]))
    steps = []
    for start, end in _blocks(a.shape[-1], 4 * _MOST_BLOCKS)[:-1]:
        width = end - start
        panel, order = _unpacked(apply("lu_panel", [a[..., :width]]))
        rest = rows_in_order(a[..., width:], order)
        upper = apply("solve_triangular", [panel[..., :width, :], rest[..., :width, :]], [True, True])
        a = rest[..., width:, :] - panel[..., width:, :] @ upper
        steps.append((panel, order, upper))
    corner, order = _unpacked(apply("lu", [a]))
    size, batch = steps[0][0].shape[-2], [(0, 0)] * (a.ndim - 2)
    columns, rows = [corner], [corner]
    for panel, own, upper in reversed(steps):
        width = panel.shape[-1]
        later = concatenate([broadcast_to(arange(width), (*a.shape[:-2], width)), order + width], -1)
        order = rows_in_order(own[..., None], later)[..., 0]
        columns.insert(0, rows_in_order(panel, later))
        rows.insert(0, concatenate([panel[..., :width, :], upper], -1))
    upper = concatenate([pad(x, [*batch, (0, 0), (size - x.shape[-1], 0)]) for x in rows], -2)
    return where(arange(size) < arange(size)[:, None], _side_by_side(columns), upper), order


def qr(a: Array, width: int) -> tuple[Array, Array]:
    """The first `width` columns of Q, and R with at least the rows that it needs.

    The rows of a tall matrix are reduced in groups. The first rows wait for the end, which keeps LAPACK's signs.
    """
    *batch, rows, columns = a.shape
    height = max(_ROWS_OF_A_QR, 4 * columns)
    if (groups := (rows - columns) // height) < 2 or width > columns or not a.size:
        both = apply("qr", [a], [width])
        return both[..., :width], both[..., width:]
    first = rows - groups * height
    own, triangles = qr(a[..., first:, :].reshape(*batch, groups, height, columns), width)
    stacked = triangles[..., :columns, :].reshape(*batch, groups * columns, columns)
    joint, r = qr(concatenate([a[..., :first, :], stacked], -2), width)
    if not width:
        return a[..., :0], r
    rest = own @ joint[..., first:, :].reshape(*batch, groups, columns, columns)
    return concatenate([joint[..., :first, :], rest.reshape(*batch, groups * height, columns)], -2), r
