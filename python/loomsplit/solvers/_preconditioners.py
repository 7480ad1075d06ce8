"""Preconditioners that need only the matrix. Each is set up where it is made, so make it before the loops."""

import dataclasses
import functools
import math
from typing import Any

import numpy as np

from .. import random
from .._base.arguments import integer
from .._base.dtypes import DType, expect_real, real_dtype
from .._base.tracing import current_trace
from .._composed.decompositions import eigvalsh
from .._composed.elementwise import isinf
from .._composed.matrices import diag
from .._operations.effects import check
from .._operations.elementwise import abs, equal, minimum, not_equal, sign, sqrt, where
from .._operations.reductions import argmax
from .._operations.shapes import arange, ones, zeros, zeros_like
from .._program.control import cond
from .._program.scan import scan
from .._sparse.factors import Factorization, Factors
from .._sparse.matrix import SparseMatrix, csr_matrix
from .._sparse.pattern import Pattern
from .._symbolic.array import Array, ArrayLike, asarray, hoisted
from ..errors import Invalid
from ._operators import Map, Matrix, Need, Preconditioner, as_map, by_rows, float_dtype, inner, ratio, square_matrix
from ._scales import length, shrinker

_LANCZOS_STEPS = 10
_MARGIN = 1.1  # Those steps come within a few percent of the greatest eigenvalue, from below.
_WEAK = 16  # A constraint's diagonal is less than its row's sum of magnitudes by more than this factor.


def _diagonal(matrix: Matrix) -> Array:
    return asarray(matrix.diagonal()).astype(float_dtype(matrix))


def inverse_diagonal(matrix: Matrix) -> Array:
    diagonal = _diagonal(matrix)
    return 1 / where(equal(diagonal, 0), 1, diagonal)


def _sizes_of_rows(matrix: Matrix, dtype: DType) -> Array:
    """The sums of their entries' magnitudes."""
    if isinstance(matrix, SparseMatrix):
        return matrix.with_stored(abs(matrix.stored).astype(dtype)) @ ones(matrix.shape[1], dtype)
    return abs(matrix).astype(dtype).sum(1)


def jacobi(A: Any) -> Preconditioner:
    """Divides by the diagonal. A zero there counts as 1."""
    inverse = inverse_diagonal(square_matrix(A, "jacobi"))
    return Preconditioner(len(inverse), lambda r: by_rows(inverse, r))


def _steps_to_be_sure(size: int) -> int:
    """A lone eigenvalue beyond the margin would make the polynomial indefinite. By Kuczynski and Wozniakowski's bound,
    so many steps from noise miss it once in 10,000 times at most."""
    return math.ceil((math.log(1.648e4 * math.sqrt(max(size, 1))) / math.sqrt(1 - 1 / _MARGIN) + 1) / 2)


def greatest_eigenvalue(product: Map, like: Array, steps: int = _LANCZOS_STEPS) -> Array:
    """Of a symmetric operator, by magnitude, with a margin."""

    def step(state: Any, _: None) -> tuple[Any, Any]:
        before, v, beta = state
        w = product(v) - beta * before
        alpha = inner(v, w)
        w = w - alpha * v
        beta = length(w)
        return (v, w * ratio(1, beta), beta), (alpha, beta)

    v = random.uniform(random.key(0), like.shape, real_dtype(like.dtype), -1, 1).astype(like.dtype)
    start = zeros_like(v), v / sqrt(inner(v, v)), zeros((), real_dtype(v.dtype))
    _, (alphas, betas) = scan(step, start, length=steps, name="chebyshev_bound")
    values = eigvalsh(diag(alphas) + diag(betas[:-1], -1))
    return _MARGIN * values[argmax(abs(values))]


def polynomial(product: Map, scale: Map, degree: int, upper: Array, lower: Array | None) -> Map:
    """Chebyshev's iteration from zero."""
    # A higher degree can afford to cover more of the spectrum.
    lower = upper / (1 + 2.5 * (degree + 1) ** 2) if lower is None else lower
    centre, radius = (upper + lower) / 2, (upper - lower) / 2
    first, weights, rho = 1 / centre, [], radius / centre
    for _ in range(degree):
        weight = 1 / (2 * centre - radius * rho)
        weights.append((radius * weight * rho, 2 * weight))
        rho = radius * weight

    def solve(r: Array) -> Array:
        x = change = first * scale(r)
        for old, new in weights:
            change = old * change + new * scale(r - product(x))
            x = x + change
        return x

    return solve


def _of_function(product: Map, degree: int) -> Map:
    """A vector's shape is known only at the first call. The estimate still goes before the loops opened since."""
    trace = current_trace()
    depth, made = trace.builder.depth(), dict[Any, Map]()

    def solve(r: Array) -> Array:
        def make() -> Map:
            upper = greatest_eigenvalue(product, r, _steps_to_be_sure(r.size))
            return polynomial(product, asarray, degree, upper, None)

        if (r.shape, r.dtype) not in made:
            made[r.shape, r.dtype] = trace.outside(depth, make)
        return made[r.shape, r.dtype](r)

    return solve


def chebyshev(A: Any, degree: int = 3, *, bounds: tuple[ArrayLike, ArrayLike] | None = None) -> Map:
    """A polynomial in `A` over its diagonal, or in `A` itself if that is a function. It takes `degree` products.

    It damps the eigenvalues between the `bounds`. By default the upper one is estimated, as for a symmetric matrix.
    """
    if (degree := integer(degree, "the degree")) < 0:
        raise Invalid(f"the degree must be 0 or more, but is {degree}")
    if callable(A):
        product = as_map(A, "chebyshev's A")
        if bounds is None:
            return _of_function(product, degree)
        return polynomial(product, asarray, degree, asarray(bounds[1]), asarray(bounds[0]))
    matrix = square_matrix(A, "chebyshev")
    inverse, product = inverse_diagonal(matrix), as_map(matrix, "chebyshev's A")
    if bounds is None:
        root = sqrt(abs(inverse))
        estimate = greatest_eigenvalue(lambda v: root * product(root * v), inverse, _steps_to_be_sure(len(root)))
        # Gershgorin's bound also holds for rows in different units, which mislead the estimate.
        sure = (abs(inverse) * _sizes_of_rows(matrix, root.dtype)).max() if len(root) else abs(estimate)
        upper, lower = minimum(abs(estimate), sure), None
    else:
        upper, lower = asarray(bounds[1]).astype(inverse.dtype), asarray(bounds[0]).astype(inverse.dtype)
    return Preconditioner(len(inverse), polynomial(product, lambda r: by_rows(inverse, r), degree, upper, lower))


def by_compressed_rows(matrix: Matrix) -> SparseMatrix:
    if isinstance(matrix, SparseMatrix):
        return matrix.tocsr()
    size = len(matrix)
    return csr_matrix((matrix.ravel(), np.tile(np.arange(size), size), np.arange(size + 1) * size), matrix.shape)


def _block_count(name: str, size: int, blocks: int | None) -> int:
    # A power of two, so that they go evenly into most widths: 2 from 40,000 rows, 8 from 640,000, 64 from 41 million.
    count = 1 << int(math.log2(size**0.5 / 100)) if blocks is None and size > 10_000 else blocks
    if (count := 1 if count is None else integer(count, "the number of blocks")) < 1:
        raise Invalid(f"{name} needs 1 block or more, but got {count}")
    return count


def _sweep(name: str, factors: Factors, r: Array) -> Array:
    """The pivots are checked only here, since a check keeps unused factors from being pruned."""

    def check_pivots() -> None:
        is_sound = ~isinf(factors.inverse_pivots(len(r))).any()
        check(is_sound, f"{name} met a zero pivot; reorder the matrix, or give a shift")

    hoisted(check_pivots, factors.values, key=("pivots", factors.values.node))
    return factors.solve(r)


def _positive(matrix: Matrix, diagonal: Array) -> tuple[SparseMatrix, Array]:
    """For a saddle point's matrix: its positive part, and its negative part negated, each alone.

    A row that isn't positive gains the diagonal of the Schur complement, since its own may be tiny or zero.
    """
    rows = by_compressed_rows(matrix)
    signs, pattern = sign(diagonal), rows.pattern
    own, other = signs.take(minimum(pattern.rows(), len(signs) - 1)), signs.take(pattern.columns())
    coupling = where(not_equal(own, other) & (own <= 0), rows.stored, 0).astype(diagonal.dtype)
    shares = coupling * ratio(coupling, abs(diagonal).take(pattern.columns()))
    schur = rows.with_stored(shares) @ ones(len(signs), diagonal.dtype)
    return rows.with_stored(where(equal(own, other), own * rows.stored, 0)), abs(diagonal) + schur


def _with_cut_constraints(matrix: SparseMatrix, diagonal: Array, blocks: int) -> Array:
    """A constraint's row gets its pivot from eliminating the unknowns that it binds, and other blocks may hold those.

    Its diagonal gains an estimate of that part of the Schur complement. Only products are taken, so workers share it.
    """
    size, dtype = len(diagonal), diagonal.dtype
    if blocks == 1 or not matrix.stored_count:
        return diagonal
    is_weak = _WEAK * abs(diagonal) < _sizes_of_rows(matrix, dtype)

    def completed() -> Array:
        unit = shrinker(diagonal)
        scaled = matrix.with_stored(unit * matrix.stored.astype(dtype))
        squares, inverse = scaled.with_stored(scaled.stored**2), where(is_weak, 0, ratio(1, unit * diagonal))
        block = (arange(size) // -(-size // blocks)).astype(dtype)
        whole, first, second = (squares @ (abs(inverse) * weight) for weight in (1, block, block * block))
        outside = minimum(whole, second - 2 * block * first + block * block * whole)  # Each by its squared distance.
        # The constraints' columns may have another sign and unit than their rows.
        probe = where(is_weak, random.uniform(random.key(0), (size,), dtype, -1, 1), 0)
        factor = ratio(inner(probe, scaled @ (inverse * (scaled @ probe))), inner(probe, whole * probe))
        schur = factor * outside / unit
        return where(is_weak & (_WEAK * outside > whole) & (abs(schur) > abs(diagonal)), diagonal - schur, diagonal)

    result: Array = cond(is_weak.any(), completed, lambda: diagonal)
    return result


def ssor(A: Any, blocks: int | None = None, *, omega: ArrayLike = 1.0, shift: ArrayLike = 0.0) -> Preconditioner:
    """A forward and a backward sweep within each of `blocks` runs of rows. `shift` is added to the diagonal."""
    matrix = square_matrix(A, "ssor")
    expect_real(matrix.dtype, "ssor")
    dtype = float_dtype(matrix)
    weight = asarray(omega).astype(dtype)
    check((weight > 0) & (weight < 2), "ssor needs an omega between 0 and 2")
    diagonal = (_diagonal(matrix) + asarray(shift).astype(dtype)) / weight
    count = _block_count("ssor", len(diagonal), blocks)
    if not len(diagonal):
        return Preconditioner(0, asarray)
    solve: Map = functools.partial(_sweep, "ssor", Factors.of(by_compressed_rows(matrix), diagonal, count))
    is_plain = isinstance(omega, int | float) and omega == 1
    return Preconditioner(matrix.shape[0], solve if is_plain else lambda r: (2 - weight) * solve(r))


@dataclasses.dataclass(eq=False, repr=False)
class OfMatrix(Preconditioner):
    """A preconditioner that is a nest of arrays, among which are its matrix's."""

    indptr: Array
    indices: Array
    data: Array

    @staticmethod
    def arrays_of(matrix: SparseMatrix) -> tuple[Array, Array, Array]:
        return asarray(matrix.pattern.indptr).copy(), asarray(matrix.pattern.indices).copy(), matrix.stored.copy()

    @property
    def shape(self) -> tuple[int, int]:
        return self.indptr.shape[0] - 1, self.indptr.shape[0] - 1

    def _matrix(self) -> SparseMatrix:
        return SparseMatrix(Pattern(self.indptr, self.indices, self.shape, has_spares=True), self.data)


@dataclasses.dataclass(eq=False, repr=False)
class IncompleteLU(OfMatrix):
    """It comes from `ilu`."""

    diagonal: Array
    pattern: Array
    plain: Array
    definite: Array

    def _of_positive_part(self) -> Factors:
        return Factors.of(*_positive(self._matrix(), self.diagonal), len(self.pattern), Factorization.DEFINITE_ILU)

    def _solve(self, r: Array, need: Need) -> Array:
        if need is Need.POSITIVE:
            factors = hoisted(self._of_positive_part, self.definite, key=("positive", self.definite.node))
        else:
            factors = Factors(self.pattern, self.plain if need is Need.NOTHING else self.definite)
        return _sweep("ilu", factors, r)


def ilu(A: Any, blocks: int | None = None, *, shift: ArrayLike = 0.0) -> Preconditioner:
    """Incomplete LU with no fill, within each of `blocks` runs of rows. `shift` is added to the diagonal first.

    It is symmetric if `A` is, and then equals incomplete Cholesky. For a solver that needs it to be definite, the
    diagonal is enlarged until no pivot changes its sign.
    """
    matrix = square_matrix(A, "ilu")
    expect_real(matrix.dtype, "ilu")
    diagonal = _diagonal(matrix) + asarray(shift).astype(float_dtype(matrix))
    count = _block_count("ilu", len(diagonal), blocks)
    if not len(diagonal):
        return Preconditioner(0, asarray)
    rows = by_compressed_rows(matrix)
    pivots = hoisted(lambda: _with_cut_constraints(rows, diagonal, count), rows.stored, diagonal)
    plain = Factors.of(rows, pivots, count, Factorization.ILU)
    definite = Factors.of(rows, diagonal, count, Factorization.DEFINITE_ILU)
    return IncompleteLU(*OfMatrix.arrays_of(rows), diagonal, *plain, definite.values)
