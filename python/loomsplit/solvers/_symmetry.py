"""Row i of a coarse matrix may keep an entry that row j had no room for. But `cg` and `minres` need symmetry."""

import math

from .. import random
from .._base.dtypes import FLOAT64
from .._operations.elementwise import abs, equal, sqrt, where
from .._operations.shapes import arange
from .._symbolic.array import Array, add_node
from ._operators import Map, ratio
from ._slots import Slots, in_turns

_ROUNDING = 1e-6  # A matrix that was assembled in `float32` still counts as symmetric.
_LEAST_GAIN = 4
_LEAST_DIAGONAL = 0.5  # Of what it would be if its row had room for all entries.


def balance(product: Map, inverse_diagonal: Array) -> tuple[Array, Array]:
    """Whether a matrix is symmetric, and a factor for each row.

    If it is far more symmetric over its diagonal, then its rows are in different units, and the factors undo those.
    """
    sizes = abs(inverse_diagonal)
    u, v = (random.uniform(random.key(seed), sizes.shape, FLOAT64, -1, 1) for seed in range(2))

    def asymmetry(left: Array, right: Array) -> Array:
        there, back = left * u * product(right * v), left * v * product(right * u)
        return ratio(abs((there - back).sum()), sqrt((there * there).sum()))

    root = sqrt(sizes)
    own = asymmetry(root, root)
    is_symmetric = own <= _ROUNDING
    is_scaled = ~is_symmetric & (_LEAST_GAIN * asymmetry(sizes, sizes**0) < own)
    return is_symmetric, where(is_scaled, sizes, 1)


def symmetrized(entries: Array, lacking: Array, is_wanted: Array) -> Slots:
    """An entry and its mirror get their mean, and one without a mirror goes. The diagonal restores each row's sum."""
    modes = math.isqrt(lacking.shape[1])
    matrix = Slots.of(entries, modes)

    def of_rows(columns: Array, counts: Array, own: Array) -> Array:
        return add_node("mean_with_mirrors", [counts, own, entries.take(columns, 0)], [modes])

    means = in_turns(of_rows, [matrix.columns, matrix.counts, entries], entries, matrix.blocks.shape[1:])
    blocks = where(is_wanted, means, matrix.blocks)
    before = blocks[:, :, 0]
    diagonal = before + ((matrix.blocks - blocks).sum(2) + lacking.reshape(before.shape))
    traces = [x.diagonal(0, 1, 2).sum(1)[:, None, None] for x in (before, diagonal)]
    # A row that has lost much, as in a network, would otherwise be corrected far too strongly.
    diagonal = where(ratio(traces[1], traces[0]) < _LEAST_DIAGONAL, _LEAST_DIAGONAL * before, diagonal)
    diagonal = where(is_wanted, (diagonal + diagonal.mT) / 2, diagonal)
    return matrix._replace(blocks=where(equal(arange(means.shape[2]), 0)[:, None], diagonal[:, :, None], blocks))
