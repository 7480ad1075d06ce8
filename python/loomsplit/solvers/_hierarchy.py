"""The levels of smoothed aggregation, as the graph itself sets them up. See journal/multigrid.md.

An aggregate's basis is the near-nullspace as it is there, with no scaling. So on every coarse level that is a column of
identity blocks, which any product keeps that keeps its rows' sums.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

from .._base.dtypes import INT32
from .._composed.decompositions import eigh, svd
from .._composed.matrices import eye
from .._operations.elementwise import abs, equal, maximum, minimum, not_equal, sign, sqrt, where
from .._operations.shapes import arange, broadcast_to, full, ones, pad, zeros
from .._symbolic.array import Array, ArrayLike, asarray
from ._aggregates import Aggregates, aggregate
from ._operators import Map, ratio
from ._preconditioners import greatest_eigenvalue
from ._slots import Slots, Transpose, Transposing, entries_of, even_rows, summed
from ._symmetry import symmetrized

MOST_COARSEST = 160
_COARSENING = 6  # Each level has room for so many times fewer unknowns.
_DOMINANCE = 10  # A row whose diagonal outweighs the rest so many times is left to the smoother.
_SHARES, _SHARES_OF_BLOCKS = (0.15, 0.03, 0.0), (0.4, 0.1, 0.0)  # Of a row's strongest link, what counts as strong.
_DAMPING = 1.6
# Slots, in the order of `_Room`. What a block loses costs far more iterations than what a number does.
_SLOTS_BY_DEPTH = (3, 12, 24, 24), (4, 16, 32, 32), (6, 24, 48, 48)
_SLOTS_OF_BLOCKS = 8, 32, 64, 80
_MOST_IN_A_STENCIL = 9  # A finest level with longer rows starts with the second of those.


class Kind(NamedTuple):
    """How a cycle inverts eigenvalues. Lumping can turn one's sign, which would leave the cycle indefinite."""

    sign: ArrayLike  # That which they all get, or else 0.
    inverts_zeros: bool = False  # What counts as zero is taken to be as large as the noise, and isn't left out.

    def reciprocals(self, values: Array) -> Array:
        """The values are in units of rounding's noise. What is less counts as zero, as of a singular matrix."""
        of_others = where(equal(self.sign, 0), 1 / values, self.sign / abs(values))
        return where(abs(values) <= 1, float(self.inverts_zeros), of_others)


class Diagonal(NamedTuple):
    """The eigenvalues of the blocks of a coarse matrix's diagonal. The vectors undo their units."""

    values: Array
    vectors: Array

    def inverse(self, kind: Kind) -> Array:
        scaled = self.vectors * kind.reciprocals(self.values)[:, None, :]
        return times(scaled, self.vectors.mT)


class Level(NamedTuple):
    matrix: Slots
    diagonal: Diagonal
    bound: Array  # Of the eigenvalues of the matrix over its diagonal.


class Transfer(NamedTuple):
    """Between a level and the next."""

    aggregates: Aggregates
    prolongation: Slots
    restriction: Transpose


class Coarsest(NamedTuple):
    """The singular values of a dense matrix, in units of each row's noise. The vectors undo those units."""

    left: Array
    values: Array
    right: Array

    @staticmethod
    def of(dense: Array, noise: Array) -> Coarsest:
        scale = ratio(1, sqrt(noise))
        left, values, right = svd(scale[:, None] * dense * scale)
        return Coarsest(left.T * scale, values, right * scale)

    def inverse(self, kind: Kind) -> Array:
        back = where(equal(kind.sign, 0), self.left, self.right)
        return asarray((self.right.T * kind.reciprocals(self.values)) @ back)


def times(blocks: Array, x: Array) -> Array:
    """`x` has a block for each row. So has `blocks`, or else only the diagonal of one."""
    if blocks.ndim == 2 or blocks.shape[1] == 1:
        return blocks.reshape(len(blocks), -1, 1) * x
    return (blocks[:, :, :, None] * x[:, None]).sum(2)


def bound_of(matrix: Slots, product: Map, root: Array, like: Array) -> Array:
    """`root @ root.mT` is the inverse of the diagonal, but for its sign."""
    back = root if root.ndim == 2 else root.mT
    bound = abs(greatest_eigenvalue(lambda v: times(back, product(times(root, v))), like[:, :, None]))
    if like.shape[1] == 1:  # Gershgorin's holds also where the matrix is far from symmetric.
        bound = minimum(bound, 1.1 * (abs(matrix.blocks).sum((1, 2, 3)) * root.ravel() ** 2).max())
    return maximum(bound, 1)


def _level(matrix: Slots, noise: Array) -> Level:
    scale, own = ratio(1, sqrt(noise))[:, :, None], matrix.blocks[:, :, 0]
    blocks = scale * ((own + own.mT) / 2) * scale.mT
    values, vectors = (blocks[:, 0], ones((1, 1, 1))) if blocks.shape[1] == 1 else eigh(blocks)
    root = scale * vectors * sqrt(Kind(1).reciprocals(values))[:, None, :]
    return Level(matrix, Diagonal(values, scale * vectors), bound_of(matrix, matrix.__matmul__, root, values))


def _dense(matrix: Slots) -> Array:
    rows, modes = matrix.blocks.shape[:2]
    cells = arange(rows)[:, None], matrix.columns
    dense = zeros((rows, rows, modes, modes)).at[cells].add(matrix.blocks.swapaxes(1, 2))
    return dense.swapaxes(1, 2).reshape(rows * modes, -1)


def _links(matrix: Slots, modes: Array | None) -> Array:
    """They don't depend on the unknowns' units. With one mode, only entries that make neighbours agree count."""
    columns, blocks = matrix.columns, matrix.blocks
    is_off = not_equal(columns, arange(len(columns), dtype=INT32)[:, None])
    if blocks.shape[1] == 1 and (modes is None or modes.shape[2] == 1):
        entries = blocks[:, 0, :, 0]
        if modes is not None:
            entries = modes[:, 0] * entries * modes.ravel().take(columns)
        links, sizes = maximum(-sign(where(is_off, 0, entries).sum(1, keepdims=True)) * entries, 0), abs(entries)
    else:
        diagonal = where(is_off[:, None, :, None], 0, blocks).sum(2).diagonal(0, 1, 2)
        scale = ratio(1, sqrt(abs(diagonal)))
        scaled = scale[:, :, None, None] * blocks * scale.take(columns, 0)[:, None]
        links = sizes = sqrt((scaled * scaled).sum((1, 3)))
    is_dominant = where(is_off, -_DOMINANCE * sizes, sizes).sum(1, keepdims=True) >= 0
    return where(is_off & ~is_dominant, links, 0)


class _Room(NamedTuple):
    """For the next level's rows, and for the slots on the way there."""

    rows: int
    prolongation: int
    half: int  # Of the matrix times the prolongation.
    run: int
    coarse: int

    @staticmethod
    def after(matrix: Slots, modes: int, depth: int) -> _Room:
        nodes, side, slots, _ = matrix.blocks.shape
        rows = even_rows(max(1, nodes * side // (_COARSENING * modes)))
        index = min(depth or int(slots > _MOST_IN_A_STENCIL), len(_SLOTS_BY_DEPTH) - 1)
        first, half, run, coarse = _SLOTS_OF_BLOCKS if modes > 1 else _SLOTS_BY_DEPTH[index]
        return _Room(rows, min(first, rows), min(half, rows), run, min(coarse, rows))


def _prolongation(
    matrix: Slots, inverse: Array, basis: Array, aggregates: Aggregates, is_strong: Array, slots: int
) -> Slots:
    """One step of Jacobi's iteration on the basis. What a weak link brings goes to the row's own aggregate."""
    groups, is_member, _ = aggregates
    rows, side, modes = basis.shape
    named = where(is_strong, groups.take(matrix.columns), groups[:, None])
    terms = entries_of(named, basis.take(matrix.columns, 0))[:, :, None]
    columns, counts, change = Slots.of(matrix.merged(terms, groups, slots), side)
    change = times(inverse, change.reshape(rows, side, -1)).reshape(change.shape)
    own = pad(basis[:, :, None], [(0, 0), (0, 0), (0, slots - 1), (0, 0)])
    return Slots(columns, counts, where(is_member[:, None, None, None], own - change, 0))


def coarsened(
    matrix: Slots, inverse: Array, bound: Array, modes: Array, noise: Array, is_symmetric: Array,
    kept: Sequence[Aggregates]
) -> tuple[tuple[Transfer, ...], tuple[Level, ...], Coarsest]:
    """`modes` has a block for each row of blocks, and `noise` a number for each row. Aggregates may be `kept`."""
    transfers, levels, count = list[Transfer](), list[Level](), modes.shape[2]
    while True:
        room, links = _Room.after(matrix, count, len(levels)), _links(matrix, None if levels else modes)
        # Where a node's rows weren't found, only their common pattern keeps them together.
        shares = _SHARES if count == 1 else _SHARES_OF_BLOCKS if modes.shape[1] > 1 else (0.0,)
        aggregates = kept[len(levels)] if kept else aggregate(matrix, links, room.rows, shares)
        basis = where(aggregates.is_member[:, None, None], modes, 0)
        least = aggregates.share * links.max(1, keepdims=True)
        is_strong, damped = (links > 0) & (links >= least), inverse * (_DAMPING / bound)
        prolongation = _prolongation(matrix, damped, basis, aggregates, is_strong, room.prolongation)
        transposing = Transposing(prolongation, room.rows, room.run)
        half = matrix.times(prolongation.entries(), aggregates.groups, room.half)
        matrix = symmetrized(*transposing.times(half, room.coarse), is_symmetric)
        noise = summed((noise[:, :, None] * basis * basis).sum(1), aggregates.groups, room.rows)
        if prolongation.blocks[0].size <= 4:  # So few zeros cost less than rows of uneven length.
            prolongation = prolongation._replace(counts=full(len(basis), room.prolongation, INT32))
        transfers.append(Transfer(aggregates, prolongation, transposing.transpose))
        if room.rows * count <= MOST_COARSEST:
            return tuple(transfers), tuple(levels), Coarsest.of(_dense(matrix), noise.ravel())
        levels.append(level := _level(matrix, noise))
        inverse, bound = level.diagonal.inverse(Kind(0)), level.bound
        modes = broadcast_to(eye(count), (room.rows, count, count))
