"""A V-cycle over a hierarchy that something else has built."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from .._base.scipy import is_sparse
from .._composed.decompositions import pinv
from .._nests.hierarchy import is_hierarchy, levels_of
from .._sparse.matrix import SparseMatrix, as_matrix
from .._storage.complex_numbers import as_real_matrix, from_real_rows
from .._symbolic.array import Array, asarray
from ..errors import Invalid, InvalidType
from ..linalg import inv
from ._operators import Map, Matrix, Preconditioner, square_matrix
from ._preconditioners import chebyshev

# Of the coarsest level's rows. Up to the first it may be singular. Either takes about a second.
_MOST_FOR_PINV, _MOST_FOR_INV = 200, 2000


def _pseudoinverse(dense: Array) -> Array:
    if dense.dtype.kind == "c":
        return from_real_rows(_pseudoinverse(as_real_matrix(dense))[:, ::2])
    # Rounding on the finer levels leaves a singular matrix's zero well above its own rounding.
    return pinv(dense, 1e-12 if dense.dtype.itemsize == 8 else 1e-6)


def _coarsest(matrix: Matrix) -> Map:
    size = matrix.shape[0]
    if size > _MOST_FOR_INV:
        raise Invalid(f"the coarsest level has {size} rows, but can have {_MOST_FOR_INV} at most; add levels")
    dense = matrix.toarray() if isinstance(matrix, SparseMatrix) else matrix
    return (_pseudoinverse(dense) if size <= _MOST_FOR_PINV else inv(dense)).__matmul__


def v_cycle(product: Map, smooth: Map, correct: Map) -> Map:
    def solve(b: Array) -> Array:
        x = smooth(b)
        x = x + correct(b - product(x))
        return x + smooth(b - product(x))

    return solve


def _cycle(levels: Sequence[Mapping[str, Any]], smoother: Callable[[Any], Map]) -> Map:
    level, *coarser = levels
    A = square_matrix(level["A"], "each level of multigrid")
    if not coarser:
        return _coarsest(A)
    if "P" not in level:
        raise Invalid("each level of multigrid but the last needs a prolongation P")
    given = level["P"], level.get("R", level["P"].T)
    P, R = (as_matrix(x).as_stored() if is_sparse(x) else asarray(x) for x in given)
    smooth, descend = smoother(A), _cycle(coarser, smoother)
    return v_cycle(lambda x: A @ x, smooth, lambda r: P @ descend(R @ r))


def multigrid(hierarchy: Any, *, smoother: Callable[[Any], Map] = lambda A: chebyshev(A, 1)) -> Preconditioner:
    """One V-cycle. `hierarchy` is PyAMG's, or a list of dicts with each level's `A`, `P` and `R`, the finest first.

    `R` is `P.T` by default. `smoother` makes a preconditioner of a level's matrix, such as `ssor`.
    """
    levels = levels_of(hierarchy) if is_hierarchy(hierarchy) else hierarchy
    if not isinstance(levels, Sequence) or not levels or not all(isinstance(x, Mapping) and "A" in x for x in levels):
        raise InvalidType("multigrid needs PyAMG's hierarchy, or a list of dicts with each level's A and P")
    solve = _cycle(levels, smoother)
    return Preconditioner(levels[0]["A"].shape[0], solve)
