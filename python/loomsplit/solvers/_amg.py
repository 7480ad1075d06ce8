"""Smoothed aggregation, set up by the graph itself. See journal/multigrid.md.

An aggregate's basis is the near-nullspace as it is there, with no scaling. So on every coarse level that is a column of
identity blocks, which any product keeps that keeps its rows' sums.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import FLOAT64, INT32, INT64, expect_real, promote_pair
from .._composed.decompositions import eigh, qr, svd
from .._composed.matrices import eye
from .._operations.effects import check
from .._operations.elementwise import abs, clip, equal, maximum, minimum, not_equal, sign, sqrt, where
from .._operations.shapes import arange, broadcast_to, full, ones, pad, zeros
from .._program.vmap import vmap
from .._sparse.matrix import SparseMatrix
from .._sparse.pattern import Pattern, once
from .._symbolic.array import Array, ArrayLike, asarray, from_parts, parts
from ..errors import Invalid
from ._aggregates import aggregate
from ._multigrid import v_cycle
from ._operators import Map, Preconditioner, float_dtype, ratio, square_matrix
from ._preconditioners import at_first_use, by_compressed_rows, greatest_eigenvalue, inverse_diagonal, polynomial
from ._scales import limits, shrinker
from ._slots import Product, Slots, Transpose, heaviest, summed, terms_of, used_slots
from ._symmetry import is_symmetric, symmetrized

_COARSENING = 6  # Each level has room for so many times fewer unknowns.
_MOST_COARSEST = 160
_MOST_MODES = 16
_DOMINANCE = 10  # A row whose diagonal outweighs the rest so many times is left to the smoother.


class _Rows(NamedTuple):
    """A pattern's entries in slots. The first slot is empty, and so are all of a row that is too long."""

    columns: Array
    counts: Array
    places: Array
    is_used: Array

    @staticmethod
    def of(pattern: Pattern) -> _Rows:
        size = pattern.shape[0]
        most = -(-2 * pattern.nnz // size)
        if pattern.has_example():
            lengths = np.sort(pattern.example_lengths())
            most = int(max(lengths[-1 - size // 200], min(lengths[-1], 2 * most)))
        indptr, indices = pattern.sound_arrays()
        first, end = indptr[:-1, None].astype(INT64), indptr[1:, None].astype(INT64)
        fits = end - first <= most
        check((~fits).sum() <= size // 100, f"amg has room for rows of {most} entries, but over 1% of this matrix's "
              "are longer; trace the graph with this matrix, as one of SciPy's")
        places = first + arange(-1, most)
        is_used = fits & (places >= first) & (places < end)
        places = clip(minimum(places, end - 1), 0).astype(indptr.dtype)
        columns = where(is_used, indices.take(places).astype(INT32), arange(size, dtype=INT32)[:, None])
        return _Rows(columns, 1 + is_used.sum(1, INT32), places, is_used)

    def filled(self, data: Array) -> Slots:
        entries = where(self.is_used, data.take(self.places), 0).astype(FLOAT64)
        return Slots(self.columns, self.counts, entries[:, None, :, None])


class _Level(NamedTuple):
    """Its vectors have a row for each row of blocks."""

    matrix: Slots
    product: Map
    inverse: Array  # Of each block of the diagonal.
    bound: Array  # Of the eigenvalues of the matrix over its diagonal.


def _times(blocks: Array, x: Array) -> Array:
    return (blocks * x[:, None, :]).sum(2)


class _Kind(NamedTuple):
    """What all levels share."""

    is_symmetric: Array
    sign: Array  # That of the whole diagonal, if the cycle can and must be definite, or else 0.
    inverts_zeros: bool  # What counts as zero is taken to be as large as the noise, and isn't left out.

    def reciprocals(self, values: Array, noise: ArrayLike) -> Array:
        """Of eigenvalues. Lumping can turn one's sign, which would leave the cycle indefinite."""
        of_zeros = ratio(1, asarray(noise)) if self.inverts_zeros else zeros(())
        return where(abs(values) <= noise, of_zeros, where(equal(self.sign, 0), 1 / values, self.sign / abs(values)))


def _level(matrix: Slots, product: Map, root: Array, inverse: Array) -> _Level:
    """`root @ root.mT` is the `inverse`, but for its sign."""
    bound = greatest_eigenvalue(lambda v: _times(root.mT, product(_times(root, v))), inverse[:, 0])
    return _Level(matrix, product, inverse, maximum(abs(bound), 1))


def _coarse_level(matrix: Slots, noise: Array, kind: _Kind) -> _Level:
    """What lies within a row's `noise` counts as zero, as of dependent modes or of a singular matrix."""
    product, diagonal = symmetrized(matrix, kind.is_symmetric)
    diagonal = (diagonal + diagonal.mT) / 2
    values, vectors = (diagonal[:, 0], ones((1, 1, 1))) if diagonal.shape[1] == 1 else eigh(diagonal)
    reciprocals = kind.reciprocals(values, noise[:, None])[:, None, :]
    return _level(matrix, product, vectors * sqrt(abs(reciprocals)), (vectors * reciprocals) @ vectors.mT)


def _direct(dense: Array, noise: Array, kind: _Kind) -> Map:
    """A pseudoinverse, in units of each row's noise."""
    scale = ratio(1, sqrt(noise))
    left, values, right = svd(scale[:, None] * dense * scale)
    back = where(equal(kind.sign, 0), left.T, right)
    inverse = (scale[:, None] * right.T * kind.reciprocals(values, 1.0)) @ (back * scale)
    return lambda r: asarray(inverse @ r.ravel()).reshape(r.shape)


def _coarsest(matrix: Slots, noise: Array, kind: _Kind) -> Map:
    rows, modes = matrix.blocks.shape[:2]
    cells = arange(rows)[:, None], matrix.columns
    dense = zeros((rows, rows, modes, modes)).at[cells].add(matrix.blocks.swapaxes(1, 2))
    mean = (dense + dense.transpose(1, 0, 3, 2)) / 2
    mean = mean.at[arange(rows), arange(rows)].add((dense - mean).sum(1))
    dense = where(kind.is_symmetric, (mean + mean.transpose(1, 0, 3, 2)) / 2, dense)
    return _direct(dense.swapaxes(1, 2).reshape(rows * modes, -1), noise.repeat(modes), kind)


def _links(matrix: Slots, modes: Array) -> Array:
    """With one mode, only entries that make neighbours agree count."""
    is_off, sizes = not_equal(matrix.columns, matrix.columns[:, :1]), matrix.sizes()
    links = sizes
    if modes.shape[2] == 1:
        entries, signs = matrix.blocks[:, 0, :, 0], sign(modes[:, 0, 0])
        own = sign(where(is_off, 0, entries).sum(1)) * signs
        links = maximum(-own[:, None] * entries * signs.take(matrix.columns), 0)
    is_dominant = where(is_off, -_DOMINANCE * sizes, sizes).sum(1, keepdims=True) >= 0
    return where(is_off & ~is_dominant, links, 0)


class _Coarsening:
    """All that leads from a level to the next, and stays when the entries change."""

    def __init__(self, level: _Level, modes: Array) -> None:
        """`modes` has a block for each row of blocks."""
        matrix = level.matrix
        self.size = max(1, modes.shape[0] * modes.shape[1] // (_COARSENING * modes.shape[2]))
        slots = min(self.size, 4 if matrix.columns.shape[1] <= 10 else 6)
        self._groups, is_member, is_strong = aggregate(matrix.columns, _links(matrix, modes), self.size)
        self._is_member = is_member[:, None, None, None]
        self._basis = where(self._is_member, modes[:, :, None, :], 0)
        named = where(is_strong, self._groups.take(matrix.columns), self._groups[:, None])
        self._smoothing = Product.of(heaviest(named, matrix.sizes(), slots)[0], named[:, :, None])
        prolongation = self._prolongation(level)

        named, weights = terms_of(matrix, prolongation)
        self._right = Product.of(heaviest(named, weights, min(self.size, 5 * slots))[0], named)
        half = self._right(matrix, prolongation.blocks)

        self._transpose = Transpose(prolongation, self.size, 8 * slots)
        runs = self._transpose(prolongation)
        named, weights = terms_of(runs, half)
        self._columns = self._transpose.merged(*heaviest(named, weights, min(self.size, 8 * slots)))
        self._counts = used_slots(self._columns)
        self._left = Product.of(self._columns.take(self._transpose.owners, 0), named)
        self.first = prolongation, runs, self._coarse(runs, half)

    def _prolongation(self, level: _Level) -> Slots:
        columns, _, change = self._smoothing(level.matrix, self._basis * (1.5 / level.bound))
        change = (level.inverse @ change.reshape(*change.shape[:2], -1)).reshape(change.shape)
        own = pad(self._basis, [(0, 0), (0, 0), (0, columns.shape[1] - 1), (0, 0)])
        counts = full(len(columns), columns.shape[1], INT32)  # So few zeros cost less than rows of uneven length.
        return Slots(columns, counts, where(self._is_member, own - change, 0))

    def _coarse(self, runs: Slots, half: Slots) -> Slots:
        blocks = summed(self._left(runs, half.blocks).blocks, self._transpose.owners, self.size)
        return Slots(self._columns, self._counts, blocks)

    def __call__(self, level: _Level) -> tuple[Slots, Slots, Slots]:
        """The prolongation, the runs of its transpose, and the next level's matrix."""
        runs = self._transpose(prolongation := self._prolongation(level))
        return prolongation, runs, self._coarse(runs, self._right(level.matrix, prolongation.blocks))

    def restricted(self, runs: Slots, x: Array) -> Array:
        return summed(runs @ x, self._transpose.owners, self.size)

    def noise(self, finer: Array) -> Array:
        return summed(finer * (self._basis * self._basis).max((1, 2, 3)), self._groups, self.size)


def _cycle(
    level: _Level, noise: Array, modes: Array, coarsenings: list[_Coarsening], kind: _Kind, depth: int = 0
) -> Map:
    """It adds the coarsenings that are missing."""
    if is_new := depth == len(coarsenings):
        coarsenings.append(_Coarsening(level, modes))
    step, count = coarsenings[depth], modes.shape[2]
    (prolongation, runs, coarse), noise = step.first if is_new else step(level), step.noise(noise)
    if step.size * count <= _MOST_COARSEST:
        descend = _coarsest(coarse, noise, kind)
    else:
        identities = broadcast_to(eye(count), (step.size, count, count))
        below = _coarse_level(coarse, noise, kind)
        descend = _cycle(below, noise, identities, coarsenings, kind, depth + 1)
    smooth = polynomial(level.product, lambda r: _times(level.inverse, r), 1, level.bound, None)
    return v_cycle(level.product, smooth, lambda r: prolongation @ descend(step.restricted(runs, r)))


def _solver(
    modes: Array, coarsenings: list[_Coarsening], matrix: SparseMatrix, is_definite: bool, inverts_zeros: bool = False
) -> Map:
    size, dtype = matrix.shape[0], float_dtype(matrix)
    wide = matrix.with_stored(matrix.stored.astype(FLOAT64))
    inverse = inverse_diagonal(wide)[:, None, None]
    noise = max(float(limits(dtype).eps) / 4, 16 * float(limits(FLOAT64).eps)) / abs(inverse.ravel())
    if size <= _MOST_COARSEST:
        cycle = _direct(wide.toarray(), noise, _Kind(asarray(False), zeros(()), inverts_zeros))
    else:
        slots = once("slots", lambda: _Rows.of(matrix.pattern), matrix.pattern).filled(matrix.stored)
        level = _level(slots, lambda x: (wide @ x.ravel())[:, None], sqrt(abs(inverse)), inverse)
        symmetric, signs = is_symmetric(level.product, inverse[:, 0]), sign(inverse)
        common = where(symmetric & is_definite & equal(signs.min(), signs.max()), signs.max(), 0)
        cycle = _cycle(level, noise, modes, coarsenings, _Kind(symmetric, common, inverts_zeros))

    def solve(r: Array) -> Array:
        if r.dtype.kind == "c":
            return from_parts(*map(solve, parts(r)))
        if r.ndim == 2:
            return asarray(vmap(solve, 1, 1)(r))
        return cycle(r.astype(FLOAT64)[:, None]).ravel().astype(promote_pair(dtype, r.dtype))

    return solve


def _rows_of(A: Any, what: str) -> SparseMatrix:
    matrix = by_compressed_rows(square_matrix(A, what))
    expect_real(matrix.dtype, what)
    if not matrix.stored_count or matrix.shape[0] >= 2**31:
        raise Invalid(f"{what} needs some entries, and fewer than 2**31 rows, but got {matrix!r}")
    return matrix


class AlgebraicMultigrid(Preconditioner):
    """One V-cycle. It comes from `amg`."""

    def __init__(self, matrix: SparseMatrix, solver: Callable[..., Map]) -> None:
        self._matrix, self._solver = SparseMatrix(matrix.pattern, matrix.stored.copy()), solver
        definite = at_first_use(lambda: solver(self._matrix, is_definite=True))
        super().__init__(matrix.shape[0], solver(matrix, is_definite=False), lambda r: definite()(r))

    def _with_nullspace(self) -> Preconditioner:
        """An eigensolver must be led towards the nullspace, which a linear solver must keep out of."""
        return Preconditioner(self.shape[0], self._solver(self._matrix, is_definite=True, inverts_zeros=True))

    def update(self, A: Any) -> AlgebraicMultigrid:
        """The preconditioner of another matrix with the same pattern. It keeps the aggregates, and so costs less."""
        matrix, own = _rows_of(A, "update"), self._matrix.pattern
        message = "update needs a matrix with the pattern that amg was given; call amg again"
        given, common = matrix.pattern, min(matrix.pattern.nnz, own.nnz)
        if given.shape != own.shape or any(each.nnz > common and not each.has_spares for each in (given, own)):
            raise Invalid(message)

        def compare() -> None:
            check(equal(own.indptr, given.indptr), message)
            is_spare = arange(common) >= asarray(own.indptr)[-1]
            check(equal(own.indices[:common], given.indices[:common]) | is_spare, message)

        if given.key() != own.key():
            once("alike", compare, own, given)
        return AlgebraicMultigrid(SparseMatrix(own, pad(matrix.stored[:common], (0, own.nnz - common))), self._solver)


def _modes(near_nullspace: ArrayLike | None, size: int) -> Array:
    if near_nullspace is None:
        return ones((size, 1, 1))
    given = asarray(near_nullspace)
    expect_real(given.dtype, "amg")
    modes = given[:, None] if given.ndim == 1 else given
    if modes.ndim != 2 or len(modes) != size or not 0 < modes.shape[1] <= _MOST_MODES:
        raise Invalid(f"amg needs a near_nullspace of shape [{size}, k], with k from 1 to {_MOST_MODES}, not {given!r}")
    modes = modes.astype(FLOAT64)
    return asarray(modes * shrinker(modes) if modes.shape[1] == 1 else qr(modes).Q * math.sqrt(size))[:, None, :]


def amg(A: Any, near_nullspace: ArrayLike | None = None) -> AlgebraicMultigrid:
    """Algebraic multigrid, by smoothed aggregation. It is set up in the run, from that run's matrix.

    The columns of `near_nullspace` are what `A` nearly annuls: a constant by default, or the rigid modes.
    """
    matrix, coarsenings = _rows_of(A, "amg"), list[_Coarsening]()
    modes = _modes(near_nullspace, matrix.shape[0])
    return AlgebraicMultigrid(matrix, functools.partial(_solver, modes, coarsenings))
