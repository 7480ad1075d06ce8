"""Algebraic multigrid: its finest level, and its cycle. `_hierarchy.py` makes the other levels."""

from __future__ import annotations

import dataclasses
import math
from collections.abc import Sequence
from typing import Any

from .._base.dtypes import FLOAT64, expect_real, promote_pair
from .._composed.decompositions import qr
from .._operations.effects import check
from .._operations.elementwise import abs, equal, sign, sqrt, where
from .._operations.shapes import arange, ones, pad, zeros
from .._sparse.matrix import SparseMatrix
from .._sparse.pattern import once
from .._symbolic.array import Array, ArrayLike, asarray, from_parts, hoisted, parts
from ..errors import Invalid
from ._aggregates import Aggregates
from ._hierarchy import MOST_COARSEST, Coarsest, Kind, Level, Transfer, bound_of, coarsened, times
from ._multigrid import v_cycle
from ._operators import Map, Need, float_dtype, square_matrix
from ._preconditioners import OfMatrix, by_compressed_rows, inverse_diagonal, polynomial
from ._rows import in_slots, rows_of_a_node
from ._scales import limits, shrinker
from ._symmetry import balance

_MOST_MODES = 16
_ANNULLED = 1e-3  # Of its diagonal's term, what a row may leave of a mode.


def _product(matrix: SparseMatrix) -> Map:
    """With an array that has a block for each node."""
    wide = matrix.with_stored(matrix.stored.astype(FLOAT64))
    size = matrix.shape[0]
    return lambda x: asarray(wide @ (x.ravel() if x.size == size else x.reshape(size, -1))).reshape(x.shape)


def _rows_of(A: Any, what: str) -> SparseMatrix:
    matrix = by_compressed_rows(square_matrix(A, what))
    expect_real(matrix.dtype, what)
    if not matrix.stored_count or matrix.shape[0] >= 2**31:
        raise Invalid(f"{what} needs some entries, and fewer than 2**31 rows, but got {matrix!r}")
    return matrix


@dataclasses.dataclass(eq=False, repr=False)
class AlgebraicMultigrid(OfMatrix):
    """One V-cycle. It comes from `amg`."""

    modes: Array  # [nodes, a node's rows, modes]
    factors: Array  # The coarse levels are those of the matrix with its rows multiplied by these.
    inverse: Array  # Of the diagonal.
    bound: Array  # Of the eigenvalues of the matrix over its diagonal.
    sign: Array  # That of the whole diagonal, if the cycle can be definite, or else 0.
    transfers: tuple[Transfer, ...]
    levels: tuple[Level, ...]  # Those between the finest and the coarsest.
    coarsest: Coarsest

    def _descent(self, depth: int, kind: Kind) -> Map:
        """The correction of a level by all the coarser ones."""
        _, prolongation, restriction = self.transfers[depth]
        if depth == len(self.levels):
            inverse = hoisted(lambda: self.coarsest.inverse(kind), *self.coarsest, asarray(kind.sign))
            size, solve = len(inverse) // self.modes.shape[2], _dense_product(inverse)
        else:
            matrix, diagonal, bound = self.levels[depth]
            inverse = hoisted(lambda: diagonal.inverse(kind), *diagonal, asarray(kind.sign))
            smooth = polynomial(matrix.__matmul__, lambda r: times(inverse, r), 1, bound, None)
            size, solve = len(inverse), v_cycle(matrix.__matmul__, smooth, self._descent(depth + 1, kind))
        return lambda r: prolongation @ solve(restriction.product(r, size))

    def _solve(self, r: Array, need: Need) -> Array:
        if r.dtype.kind == "c":
            return from_parts(*(self._solve(part, need) for part in parts(r)))
        kind = Kind(0 if need is Need.NOTHING else self.sign, need is Need.NULLSPACE)
        if self.transfers:
            product, descend = _product(self._matrix()), self._descent(0, kind)
            smooth = polynomial(product, lambda r: times(self.inverse, r), 1, self.bound, None)
            cycle = v_cycle(product, smooth, lambda r: descend(times(self.factors, r)))
        else:
            cycle = _dense_product(hoisted(lambda: self.coarsest.inverse(kind), *self.coarsest, asarray(kind.sign)))
        x = cycle(r.astype(FLOAT64).reshape(*self.inverse.shape, math.prod(r.shape[1:])))
        return x.reshape(r.shape).astype(promote_pair(float_dtype(self.data), r.dtype))

    def update(self, A: Any) -> AlgebraicMultigrid:
        """The preconditioner of another matrix with the same pattern. It keeps the aggregates, and so costs less."""
        matrix, own = _rows_of(A, "update"), self._matrix().pattern
        message = "update needs a matrix with the pattern that amg was given; call amg again"
        given, common = matrix.pattern, min(matrix.pattern.nnz, own.nnz)
        if given.shape != own.shape or (given.nnz > common and not given.has_spares):
            raise Invalid(message)

        def compare() -> None:
            check(equal(own.indptr, given.indptr), message)
            is_spare = arange(common) >= asarray(own.indptr)[-1]
            check(equal(own.indices[:common], given.indices[:common]) | is_spare, message)

        if given.key() != own.key():
            once("alike", compare, own, given)
        if given.has_example() and not own.has_example() and given.nnz == own.nnz:
            own = given
        matrix = SparseMatrix(own, pad(matrix.stored[:common], (0, own.nnz - common)))
        return _set_up(matrix, _inverse_diagonal(matrix), self.modes, [each.aggregates for each in self.transfers])


def _dense_product(inverse: Array) -> Map:
    return lambda r: asarray(inverse @ r.reshape(len(inverse), r.shape[2])).reshape(r.shape)


def _inverse_diagonal(matrix: SparseMatrix) -> Array:
    return inverse_diagonal(matrix.with_stored(matrix.stored.astype(FLOAT64)))


def _set_up(matrix: SparseMatrix, inverse: Array, modes: Array, kept: Sequence[Aggregates] = ()) -> AlgebraicMultigrid:
    given, inverse = (*OfMatrix.arrays_of(matrix), modes), inverse.reshape(modes.shape[:2])
    eps = max(float(limits(float_dtype(matrix)).eps) / 4, 16 * float(limits(FLOAT64).eps))
    if matrix.shape[0] <= MOST_COARSEST:
        coarsest = Coarsest.of(matrix.toarray().astype(FLOAT64), eps / abs(inverse.ravel()))
        return AlgebraicMultigrid(*given, ones(inverse.shape), inverse, ones(()), zeros(()), (), (), coarsest)
    product = _product(matrix)
    is_symmetric, factors = balance(product, inverse)
    slots, scaled, signs = in_slots(matrix, modes.shape[1], factors.ravel()), inverse / factors, sign(inverse)
    bound = bound_of(slots, lambda x: times(factors, product(x)), sqrt(abs(scaled)), inverse)
    common = where(is_symmetric & equal(signs.min(), signs.max()), signs.max(), 0)
    coarse = coarsened(slots, scaled, bound, modes, eps / abs(scaled), is_symmetric, kept)
    return AlgebraicMultigrid(*given, factors, inverse, bound, common, *coarse)


def _constant_mode(matrix: SparseMatrix, inverse: Array) -> Array:
    """Ones, unless more rows annul what is constant in the units that make the diagonal even."""

    def annulling(mode: Array) -> Array:
        return (abs(inverse * _product(matrix)(mode)) <= _ANNULLED * mode).sum()

    constant, even = ones(len(inverse)), sqrt(abs(inverse))
    return where(annulling(even) > annulling(constant), even * shrinker(even), constant)[:, None]


def _given_modes(near_nullspace: ArrayLike, inverse: Array) -> Array:
    given, size = asarray(near_nullspace), len(inverse)
    expect_real(given.dtype, "amg")
    modes = given[:, None] if given.ndim == 1 else given
    if modes.ndim != 2 or len(modes) != size or not 0 < modes.shape[1] <= _MOST_MODES:
        raise Invalid(f"amg needs a near_nullspace of shape [{size}, k], with k from 1 to {_MOST_MODES}, not {given!r}")
    modes = modes.astype(FLOAT64)
    if modes.shape[1] > 1:
        modes = qr(modes).Q
    return modes * shrinker(modes)


def amg(A: Any, near_nullspace: ArrayLike | None = None) -> AlgebraicMultigrid:
    """Algebraic multigrid, by smoothed aggregation. It is set up in the run, from that run's matrix.

    The columns of `near_nullspace` are what `A` nearly annuls: a constant by default, or the rigid modes.
    """
    inverse = _inverse_diagonal(matrix := _rows_of(A, "amg"))
    modes = _constant_mode(matrix, inverse) if near_nullspace is None else _given_modes(near_nullspace, inverse)
    side = rows_of_a_node(matrix.pattern, modes.shape[1])
    return _set_up(matrix, inverse, modes.reshape(-1, side, modes.shape[1]))
