"""The largest triangular factors and solves, as loops over narrow panels of columns.

A loop's shapes can't shrink, so it does some needless work. But its plan is short, and it reuses its messages' room.
"""

import itertools
import math

from .._composed import blocked
from .._composed.matrices import tril
from .._operations.elementwise import isnan, where
from .._operations.indexing import dynamic_slice, dynamic_update_slice
from .._operations.shapes import arange, concatenate, pad
from .._symbolic.array import Array, ArrayLike, apply, asarray
from .control import fori_loop

_MOST_WITHOUT_LOOPS = 2**14
_PANEL = 256
_STAGES = 6  # Each is a loop, without the rows that are done and the columns that aren't due.


def _is_huge(a: Array) -> bool:
    return a.ndim >= 2 and a.shape[-1] == a.shape[-2] > _MOST_WITHOUT_LOOPS and a.dtype.kind == "f"


def _part(x: Array, row: ArrayLike, column: ArrayLike, height: int, width: int) -> Array:
    return dynamic_slice(x, [*[0] * (x.ndim - 2), row, column], (*x.shape[:-2], height, width))


def _with_part(x: Array, row: ArrayLike, column: ArrayLike, part: Array) -> Array:
    return dynamic_update_slice(x, part, [*[0] * (x.ndim - 2), row, column])


def _extended(known: Array, a: Array) -> Array:
    """The last rows of a Cholesky factor get more columns, from those of the matrix."""
    (height, count), done = a.shape[-2:], known.shape[-1]
    width = min(_PANEL, count)

    def step(k: Array, factor: Array) -> Array:
        first = k * width
        column = _part(a, 0, first, height, width) - factor @ _part(factor, first, 0, width, done + count).mT
        corner = apply("cholesky", [_part(column, first, 0, width, width)])
        panel = where(arange(height)[:, None] < first, 0, apply("solve_triangular", [corner, column.mT], [1, 0]).mT)
        return _with_part(factor, 0, done + first, _with_part(panel, first, 0, corner))

    start = pad(known, [(0, 0)] * (a.ndim - 1) + [(0, count)])
    return asarray(fori_loop(0, count // width, step, start, name="cholesky"))


def cholesky(a: Array) -> Array:
    if not _is_huge(a):
        return blocked.cholesky(a)
    size, known, rows = a.shape[-1], a[..., :0], []
    cuts = {0, size % _PANEL, *range(size, size % _PANEL, -size // (_PANEL * _STAGES) * _PANEL)}
    for start, end in itertools.pairwise(sorted(cuts)):
        factor = _extended(known, a[..., start:, start:end])
        rows.append(pad(factor[..., :end - start, :], [(0, 0)] * (a.ndim - 1) + [(0, size - end)]))
        known = factor[..., end - start:, :]
    return tril(where(isnan(factor[..., -1:, -1:]), math.nan, concatenate(rows, -2)))


def solve_triangular(a: Array, b: Array, lower: bool, unit_diagonal: bool) -> Array:
    if not _is_huge(a):
        return blocked.solve_triangular(a, b, lower, unit_diagonal)
    size, sides = b.shape[-2:]

    def by_columns(first: Array, width: int, b: Array) -> Array:
        panel = _part(a, 0, first, size, width)
        operands = _part(panel, first, 0, width, width), _part(b, first, 0, width, sides)
        x = apply("solve_triangular", operands, [True, unit_diagonal])
        return _with_part(where(arange(size)[:, None] > first, b - panel @ x, b), first, 0, x)

    def by_rows(done: Array, width: int, b: Array) -> Array:
        panel = _part(a, first := size - width - done, 0, width, size)
        left = _part(b, first, 0, width, sides) - where(arange(size) < first + width, 0, panel) @ b
        x = apply("solve_triangular", [_part(panel, 0, first, width, width), left], [False, unit_diagonal])
        return _with_part(b, first, 0, x)

    # An upper triangle is mostly a lower one's transpose. Either way, each worker then holds some of each panel.
    eliminate = by_columns if lower else by_rows
    if odd := size % _PANEL:
        b = eliminate(asarray(0), odd, b)
    return asarray(fori_loop(0, size // _PANEL, lambda k, b: eliminate(odd + k * _PANEL, _PANEL, b), b, name="solve"))
