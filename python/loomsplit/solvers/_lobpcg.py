"""Knyazev's LOBPCG, on an orthonormal basis as Duersch, Shao, Yang and Gu keep it.

Shapes are static, so a direction that has become dependent stays in the basis as a column of zeros.

The iteration never finds an eigenvector that its start is orthogonal to. So a result stands only if it came from noise,
or if a check shows that nothing lies beyond it (journal/lobpcg-guesses.md).
"""

from __future__ import annotations

import builtins
import functools
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from .. import random
from .._base.dtypes import FLOAT64, INT64, expect_real
from .._composed.decompositions import eigh, qr
from .._composed.matrices import diag, diagonal
from .._composed.products import matmul
from .._operations.effects import check, log
from .._operations.elementwise import abs, add_n, clip, isfinite, maximum, multiply, sign, sqrt, where
from .._operations.reductions import max, sort, sum
from .._operations.shapes import arange, broadcast_to, concatenate, full, ones_like, stack, zeros, zeros_like
from .._program.control import while_loop
from .._sparse.matrix import SparseMatrix
from .._symbolic.array import Array, ArrayLike, asarray
from ..errors import Invalid, InvalidType
from ._definiteness import is_definite
from ._filtering import filtered
from ._operators import Map, Matrix, Need, Preconditioner, as_map, as_operator, float_dtype, meeting, ratio
from ._restarts import Info, scalar
from ._scales import length, shrinker

# As multiples of what rounding is expected to leave: what the iteration aims for, and the most that it may leave.
_AIM, _SLACK = 4, 100
_MANY = 16  # From so many vectors on, a step's dense products outweigh all else.
_SAMPLED_ROWS, _QUANTILES = 1021, 33
_SHARE_OF_WIDTH = 1e-4  # With more, `float32` often stops while it passes the next eigenvector.
_LEAST_SHARE = 1e-11  # Of an eigenvalue. One that many rows share has no width around it.
_SHORTEST_REST = 64  # Iterations. In fewer, an eigenvalue may only be passing the next one.
_LOOSE, _SETTLED = 0.1, 0.01  # As shares of an eigenvalue: a residual that doesn't pin it down, and a change that does.
_ROUGH = 0.5  # Of the residual of noise. A guess with more would save less than the check of its result costs.
_LUCK = 4  # Two draws of noise seldom differ more in their eigenvalues, in units of a residual over the rows' root.
_START_SEED, _CHECK_SEED = 0x10B9C6, 0x10B9C7  # Unlike any that a guess is likely to have been drawn with.


class _Block(NamedTuple):
    """Columns, and their products with A and B. Without a B, or before A is applied, that part is `None`."""

    plain: Array
    by_a: Any
    by_b: Array | None

    @property
    def weighted(self) -> Array:
        return self.plain if self.by_b is None else self.by_b

    def each(self, function: Callable[..., Array], *others: "_Block") -> "_Block":
        return _Block._make(None if parts[0] is None else function(*parts) for parts in zip(self, *others))

    def __matmul__(self, weights: Array) -> "_Block":
        return self.each(lambda part: matmul(part, weights))


class _Pairs(NamedTuple):
    values: Array
    vectors: _Block
    residuals: Array
    norms: Array  # Of the residuals, with their rows weighted.
    allowed: Array  # By the tolerance.

    def or_else(self, other: "_Pairs", is_kept: Array) -> "_Pairs":
        def pick(x: Any, y: Any) -> Any:
            return x.each(pick, y) if isinstance(x, _Block) else where(is_kept, x, y)

        return _Pairs._make(map(pick, self, other))


class _Past(NamedTuple):
    """Eigenvalues, noted each time that the iterations have doubled."""

    older: Array
    newer: Array
    due: Array

    def after(self, values: Array, iterations: Array) -> "_Past":
        noted = self.newer, values, 2 * iterations
        return _Past._make(where(iterations >= self.due, new, old) for new, old in zip(noted, self))


class _State(NamedTuple):
    """After a cycle, with new products."""

    pairs: _Pairs
    rounding: Array  # What that alone would leave of each residual.
    converged: Array
    iterations: Array
    improves: Array
    excess: Array  # The greatest residual of a zero that has converged short of its aim, or 0 once that is settled.
    past: _Past


class _Found(NamedTuple):
    """After the iteration from one start."""

    values: Array
    vectors: Array
    residual: Array
    converged: Array
    iterations: Array


def _within(pairs: _Pairs, floor: Array) -> Array:
    """For each, whether its residual is within the tolerance or the floor."""
    return (pairs.norms <= maximum(pairs.allowed, floor)) & isfinite(pairs.norms) & isfinite(floor)


def _on_columns(operator: Any, what: str) -> Map:
    apply = as_map(operator, what)
    if callable(operator) and not isinstance(operator, Preconditioner):
        return lambda x: stack([apply(column) for column in x.T], 1)
    return apply


def _row_weights(B: Any, noise: Array) -> Array:
    """They undo the rows' units, as `B` shows them. Otherwise the heavy rows' residuals would hide the light rows'."""
    if callable(B):
        apply = _on_columns(B, "lobpcg's B")
        masses = maximum(abs(apply(sign(noise))), abs(apply(ones_like(noise))))
    else:
        masses = abs(asarray(B.diagonal()))[:, None].astype(noise.dtype)
    weights = ratio(sqrt(max(masses)), sqrt(masses))
    return where(masses > 0, weights, max(weights))


def _quantiles(by_a: Array, by_b: Array) -> Array:
    """Roughly where the eigenvalues lie, by each row of the products with noise."""
    step = -(-len(by_a) // _SAMPLED_ROWS)
    quotients = sort(ratio(by_a[::step, 0], by_b[::step, 0]))
    return quotients.take(np.linspace(0, len(quotients) - 1, min(_QUANTILES, len(quotients) + 1)).astype(INT64))


def _orthonormalizer(gram: Array, least: float = 0) -> Array:
    """The weights that make columns with this Gram matrix orthonormal or zero, after Stathopoulos and Wu.

    A combination is dropped if its squared length is `least` of the columns' own, or is only rounding.
    """
    scale = ratio(1, sqrt(abs(diagonal(gram))))
    values, vectors = eigh(scale[:, None] * gram * scale)
    is_lost = values <= maximum(values[-1] * (10 * len(gram) * float(np.finfo(gram.dtype).eps)), least)
    return scale[:, None] * vectors * where(is_lost, 0, 1 / sqrt(values))


class _Problem:
    """It seeks the least eigenvalues of `sign * A`."""

    def __init__(
        self, A: Any, B: Any, M: Any, constraints: Array | None, sign: int, tolerance: Array | None, like: Array
    ) -> None:
        self._A, self._M, self._sign = _on_columns(A, "lobpcg's A"), _on_columns(M, "lobpcg's M"), sign
        self._B = None if B is None else _on_columns(B, "lobpcg's B")
        self._tolerance, self._eps = tolerance, float(np.finfo(like.dtype).eps)
        self._noise = random.uniform(random.key(0), (len(like), 1), like.dtype, -1, 1)
        self._units = 1 if B is None else _row_weights(B, self._noise)
        self._weights = self._units if tolerance is None else 1
        probe = self._weights * self._noise
        self._row_sizes = abs(self._weights * (by_a := self._A(probe)))
        self._probe = _Block(probe, by_a, None if self._B is None else self._B(probe))
        self._quantiles = _quantiles(by_a, self._probe.weighted)
        self._has_preconditioner = M is not None
        self._constraints: list[_Block] = []
        if constraints is not None:
            self._constraints.append(self._orthonormal(constraints, []))

    def _orthonormal(self, columns: Array, others: list[_Block]) -> _Block:
        """Twice, since what is left of nearly dependent columns is mostly rounding."""
        columns = columns * shrinker(columns, 0)
        for is_last in (False, True):
            overlaps = [(other.plain, other.weighted.T @ columns) for other in self._constraints + others]
            for other, overlap in overlaps:
                columns = columns - other @ overlap
            block = _Block(columns, None, None if self._B is None else self._B(columns))
            gram = columns.T @ block.weighted
            if is_last:  # They came in orthonormal, so a short one, or a short combination, lay within the others.
                is_new = ~(diagonal(gram) < 0.25)
                gram = where(is_new & is_new[:, None], gram, 0)
            block = block @ _orthonormalizer(gram, 0.25 * is_last)
            columns = block.plain
        return block

    def _basis(self, columns: Array, others: list[_Block]) -> _Block:
        block = self._orthonormal(columns, others)
        return block._replace(by_a=self._A(block.plain))

    def _size(self, products: Array) -> Array:
        return length(self._weights * products, 0)

    def _pairs(self, values: Array, vectors: _Block) -> _Pairs:
        residuals = vectors.by_a - values * vectors.weighted
        for constraint in self._constraints:
            residuals = residuals - constraint.weighted @ (constraint.plain.T @ residuals)
        return _Pairs(values, vectors, residuals, self._size(residuals), self._allowed(values, vectors))

    def _allowed(self, values: Array, vectors: _Block) -> Array:
        """SciPy's default grows with the rows and ignores the scale of A, so it can pass the guess itself."""
        if self._tolerance is not None:
            return broadcast_to(self._tolerance, values.shape).astype(values.dtype)
        return self._default_tolerance(values) * self._size(vectors.weighted)

    def _default_tolerance(self, values: Array) -> Array:
        """Where the spectrum is narrow and far from zero, any vector has a small residual for its eigenvalue."""
        share = self._eps ** (1 / 3)
        # Only the nearest stretch of the spectrum counts, so penalties don't widen it.
        distances = abs(self._quantiles[:, None] - values)
        width = maximum(distances[:-1], distances[1:]).min(0)
        least = builtins.max(8 * _AIM * self._eps, _LEAST_SHARE)
        return clip(min(share, _SHARE_OF_WIDTH) * width, least * abs(values), share * abs(values))

    def excused(self, pairs: _Pairs, past: _Past) -> _Pairs:
        """The width can ask for a residual that is out of reach, so an eigenvalue that stays put does without it."""
        if self._tolerance is not None:
            return pairs
        is_still = abs(pairs.values - past.older) <= self._default_tolerance(pairs.values)
        relative = self._eps ** (1 / 3) * abs(pairs.values) * self._size(pairs.vectors.weighted)
        return pairs._replace(allowed=where(is_still, relative, pairs.allowed))

    def rounding(self, pairs: _Pairs) -> Array:
        """The residuals that an error in each element's last bit makes. Large entries count only where a vector is."""
        if self._tolerance is not None:
            return zeros_like(pairs.norms)
        x = pairs.vectors.plain
        # A vector may lie in empty rows. The harmonic mean of the others is one that penalties don't move.
        sizes = self._row_sizes.astype(FLOAT64)
        usual = ratio(sum(sizes > 0), sum(ratio(1, sizes))).astype(x.dtype)
        sizes = maximum(self._size(self._A(self._noise * x)), usual * length(x / self._weights, 0))
        # It is made orthogonal to the others, whose last bits come in wherever it shares rows with them.
        spread = abs(x / self._weights) / length(x / self._weights, 0)
        shared = max(spread.T @ spread * (abs(pairs.values) * self._size(pairs.vectors.weighted)), 1)
        sizes = clip(shared, sizes, _SLACK * sizes)  # A penalty's vector must excuse no other.
        if x.shape[0] == x.shape[1]:  # The small problem is the whole one, and rounds by its greatest eigenvalue.
            sizes = maximum(sizes, max(abs(pairs.values)) * self._size(pairs.vectors.weighted))
        return sizes * self._eps

    def blur(self, pairs: _Pairs, rounding: Array) -> Array:
        """What that rounding makes of each eigenvalue. It averages out over a vector's elements."""
        x = pairs.vectors.plain / self._weights
        return rounding * max(abs(x), 0) / length(x, 0) / self._size(pairs.vectors.weighted)

    def is_zero(self, pairs: _Pairs, rounding: Array, blur: Array) -> Array:
        """For each, whether its eigenvalue has reached zero, and is no further beyond than rounding can take it.

        Such eigenvalues often come in a cluster, in which every step turns the vectors at random and adds to their
        residuals. So they can't be held to the aim, nor asked to stay put.
        """
        is_near = abs(pairs.values) * self._size(pairs.vectors.weighted) <= _SLACK * rounding
        # A cluster reaches about as far to either side of zero.
        return is_near & (self._sign * pairs.values <= maximum(blur, 2 * max(-self._sign * pairs.values * is_near)))

    def floor_of_zeros(self, rounding: Array) -> Array:
        """The residual that a zero may keep: rounding is to it as the default tolerance is to an eigenvalue."""
        floor: Array = rounding / self._eps ** (1 / 3)
        return floor

    def inertia(self, state: _State, is_zero: Array) -> Array:
        """So far above these eigenvalues' rounding that it can't turn their vectors, but far below the size of A."""
        return max(where(is_zero, state.rounding / self._size(state.pairs.vectors.weighted), 0) / self._eps**0.75)

    def is_loose(self, pairs: _Pairs, rounding: Array) -> Array:
        """For each, whether only rounding excuses a residual so large that a mixture of modes would have it too."""
        is_large = pairs.norms > _LOOSE * abs(pairs.values) * self._size(pairs.vectors.weighted)
        is_excused = (pairs.norms > pairs.allowed) & _within(pairs, _SLACK * rounding)
        return is_large & is_excused & ~self.is_zero(pairs, rounding, self.blur(pairs, rounding))

    def has_settled(self, old: _Pairs, new: _Pairs, rounding: Array) -> Array:
        """Only rounding can move an eigenvalue backwards."""
        gain = self._sign * (old.values - new.values)
        return gain <= _SETTLED * abs(new.values) + self.blur(new, rounding) / 2

    def goals(self, start: _State) -> Array:
        """Of a cycle. Its recurrences keep the rounding of their first residuals, and can't go far below that."""
        return maximum(_AIM * start.rounding, _SLACK * self._eps * start.pairs.norms)

    def can_improve(self, pairs: _Pairs, goals: Array) -> Array:
        """A speck in a penalty's row can make a large residual, but too little of the eigenvalue for a step to see."""
        if self._has_preconditioner:
            speck = self._eps / _SLACK * length(pairs.vectors.plain / self._weights, 0) / len(self._noise) ** 0.5
            seen = where(abs(self._weights * pairs.residuals) < self._row_sizes * speck, 0, pairs.residuals)
            pairs = pairs._replace(norms=self._size(seen))
        return ~_within(pairs, goals).all()

    def without_specks(self, pairs: _Pairs, goals: Array) -> Array:
        """The vectors that have missed their goals take the step that most shortens their residuals."""
        if not self._has_preconditioner:
            return pairs.vectors.plain
        scale = shrinker(pairs.residuals, 0)
        step = self._M(pairs.residuals * scale)
        step = step * shrinker(step, 0)
        change = self._A(step) - pairs.values * (step if self._B is None else self._B(step))
        change = change * (factor := shrinker(change, 0))
        weights = ratio(sum(change * (pairs.residuals * scale), 0), sum(change * change, 0)) * (factor / scale)
        return pairs.vectors.plain - where(_within(pairs, goals) | ~isfinite(weights), 0, weights * step)

    def refreshed(self, columns: Array) -> tuple[_Pairs, Array]:
        """From new products, with no recurrence. Also whether the columns are independent."""
        block = self._basis(columns, [])
        values, weights = eigh(self._sign * (block.plain.T @ block.by_a))
        is_independent = ~(sum(block.plain * block.weighted, 0) < 0.5).any()
        return self._pairs(self._sign * values, block @ weights), is_independent

    def is_rough(self, guess: _Pairs) -> Array:
        """Whether its worst residual is hardly smaller than that of noise, and its eigenvalues are hardly better.

        The residual alone can't tell: that of noise is tiny if few eigenvalues stand out from the rest.
        """
        scale = shrinker(self._probe.plain)
        probe = self._probe.each(functools.partial(multiply, scale))
        noise = self._pairs(sum(probe.plain * probe.by_a, 0) / sum(probe.plain * probe.weighted, 0), probe)
        ours, theirs = (max(pairs.norms / self._size(pairs.vectors.weighted)) for pairs in (noise, guess))
        gain = self._sign * (noise.values[0] - guess.values.mean())
        is_luck: Array = gain < min(_ROUGH, _LUCK / len(self._noise) ** 0.5) * ours
        return (theirs > _ROUGH * ours) & is_luck

    def noise_like(self, guess: Array) -> Array:
        """It takes the guess's signs, so that another guess is another try."""
        noise = random.uniform(random.key(_START_SEED), guess.shape, guess.dtype, -1, 1)
        noise = where(guess < 0, -noise, noise)
        is_wide = 2 * (guess.shape[1] + builtins.sum(y.plain.shape[1] for y in self._constraints)) > len(guess)
        if is_wide:  # So many columns could be nearly dependent.
            noise = qr(noise)[0]
        return noise * self._units

    def misses_none(self, pairs: _Pairs, rounding: Array, limit: Array) -> tuple[Array, Array]:
        """Whether `limit` products show that no vector orthogonal to these beats the last by over its tolerance."""
        blur = self.blur(pairs, rounding)
        # The rest of a cluster of zeros must lie well above the bound, or rounding would stall the check.
        of_zeros = where(self.is_zero(pairs, rounding, blur), rounding / self._eps**0.2, 0)
        slack = self._allowed(pairs.values, pairs.vectors) + of_zeros
        bound = (self._sign * pairs.values - slack / self._size(pairs.vectors.weighted) - _AIM * blur)[-1]
        known = [*self._constraints, pairs.vectors]

        def product(x: Array) -> Array:
            shifted: Array = self._sign * self._A(x) - bound * (x if self._B is None else self._B(x))
            return shifted

        def confined(residual: Array) -> Array:
            return residual - add_n([block.weighted @ (block.plain.T @ residual) for block in known])

        def precondition(residual: Array) -> Array:
            if not self._has_preconditioner and self._B is None:
                return residual
            x = self._M(residual)
            for _ in range(2):  # M may make nearly all of it lie within them.
                x = x - add_n([block.plain @ (block.weighted.T @ x) for block in known])
            return x

        noise = random.uniform(random.key(_CHECK_SEED), self._noise.shape, self._noise.dtype, -1, 1) / self._weights
        return is_definite(product, precondition, confined, noise, self._size, limit)

    def is_beyond(self, values: Array, others: Array) -> Array:
        return self._sign * values[-1] < self._sign * others[-1]

    def filtered(self, matrix: Matrix, vectors: Array, limit: Array, name: str | None) -> tuple[Array, Array]:
        """For a plain problem. It also gives the passes, which count as iterations."""
        sizes = matrix.with_stored(abs(matrix.stored)) if isinstance(matrix, SparseMatrix) else abs(matrix)
        bound = max(sizes @ ones_like(vectors[:, 0]))
        factor = self._sign * ratio(1, bound)

        def allowed(values: Array) -> Array:
            """With a margin, since the vectors are made orthonormal again."""
            given = self._default_tolerance(values * bound) if self._tolerance is None else self._tolerance
            return maximum(0.9 * given / bound, _SLACK * self._eps)

        def report(residual: Array) -> None:
            if name is not None:
                log(name, residual * bound)

        return filtered(lambda x: factor * self._A(x), vectors, allowed, limit, report)

    def improved(self, pairs: _Pairs, directions: _Block, inertia: Array) -> tuple[_Pairs, _Block]:
        """A new direction must gain `inertia` on the present vectors to take their place."""
        count = len(pairs.values)
        corrections = self._M(pairs.residuals * shrinker(pairs.residuals, 0))
        blocks = [pairs.vectors, directions, self._basis(corrections, [pairs.vectors, directions])]
        absent = zeros((count, count), pairs.values.dtype)
        lower = self._sign * concatenate([
            concatenate([a.plain.T @ b.by_a if j <= i else absent for j, b in enumerate(blocks)], 1)
            for i, a in enumerate(blocks)
        ])
        # A column of zeros gets an eigenvalue above all others.
        lengths = concatenate([full(count, 1, absent.dtype), *(sum(x.plain * x.weighted, 0) for x in blocks[1:])])
        shifts = where(arange(3 * count) < count, 0, inertia)
        shifts = where(lengths < 0.5, 4 * sum(abs(lower)) + np.finfo(lower.dtype).tiny + inertia, shifts)
        values, weights = eigh(lower + diag(shifts))
        best, rest = weights[:, :count], weights[:, count:]
        steps = rest @ rest[:count].T  # The part of the old vectors that the new ones leave out.
        for _ in range(2):
            steps = steps @ _orthonormalizer(steps.T @ steps)

        def combined(weights: Array) -> _Block:
            x, p, w = (block @ weights[i * count:(i + 1) * count] for i, block in enumerate(blocks))
            return x.each(lambda *parts: add_n(parts), p, w)

        return self._pairs(self._sign * values[:count], combined(best)), combined(steps)


def lobpcg(
    A: Any, X: ArrayLike, B: Any = None, M: Any = None, Y: ArrayLike | None = None, tol: ArrayLike | None = None,
    maxiter: ArrayLike | None = None, largest: bool = True, *, throw: bool = True, return_info: bool = False,
    log: str | None = None,
) -> tuple[Any, ...]:
    """As SciPy's: the extreme eigenvalues of `A @ x = value * B @ x`, the most extreme first, and their vectors.

    There is one for each column of the guess `X`, and they are orthogonal to those of `Y`.
    See docs/researchers/solvers.md.

    Rounding allows the residual that an error in the last bits of a vector leaves, with each row in units of the root
    of `B`'s diagonal. If that is over a tenth of the eigenvalue, this must also stay put for as many iterations again.
    An eigenvalue of zero may keep 160,000 times that (200 in `float32`), after as many again to come down to 100 times.
    """
    if A is None:
        raise InvalidType("lobpcg needs a matrix or a function, but A is None")
    M = meeting(M, Need.NULLSPACE)
    A, B, M = (as_operator(x, "lobpcg") for x in (A, B, M))
    guess = asarray(X).astype(float_dtype(A, B, asarray(X)))
    expect_real(guess.dtype, "lobpcg")
    constraints = None if Y is None else asarray(Y).astype(guess.dtype)
    if guess.ndim != 2 or not 0 < guess.shape[1] <= len(guess):
        raise Invalid(f"lobpcg needs an X of shape [n, k], with k from 1 to n, but got {guess!r}")
    if constraints is not None and (constraints.ndim != 2 or len(constraints) != len(guess) or not constraints.size):
        raise Invalid(f"lobpcg needs a Y of shape [{len(guess)}, k], but got {constraints!r}")
    problem = _Problem(A, B, M, constraints, -1 if largest else 1, None if tol is None else scalar(tol, "tol"), guess)
    limit = scalar(10_000 if maxiter is None else maxiter, "maxiter", "i")
    first, is_independent = problem.refreshed(guess)
    check(is_independent, "lobpcg needs the columns of X, and of Y, to be linearly independent")
    is_plain = not callable(A) and B is None and M is None and Y is None
    to_filter = A if is_plain and _MANY <= guess.shape[1] <= len(guess) // 4 else None
    values, vectors, worst, converged, iterations = _from_guess_or_noise(problem, first, to_filter, limit, log)
    if throw:
        check(converged | isfinite(worst), "lobpcg met a NaN or an infinity")
        check(converged | (iterations < limit), "lobpcg didn't converge in maxiter iterations")
        check(converged, "lobpcg didn't converge: its residual stopped falling before it reached the tolerance")
    return (values, vectors, Info(iterations, worst, converged)) if return_info else (values, vectors)


def _from_guess_or_noise(
    problem: _Problem, guess: _Pairs, to_filter: Matrix | None, limit: Array, name: str | None
) -> _Found:
    """Noise takes the place of a rough guess, and of one whose result fails the check."""
    count, none, is_rough = len(guess.values), zeros((), INT64), problem.is_rough(guess)

    def attempt(state: tuple[Array, Array, _Found]) -> tuple[Array, Array, _Found]:
        _, is_first, old = state
        is_noise = is_rough | ~is_first
        first, is_independent = problem.refreshed(where(is_noise, problem.noise_like(old.vectors), old.vectors))
        first = first._replace(norms=where(is_independent, first.norms, np.nan))
        left, passes = limit - old.iterations, none
        if to_filter is not None:
            vectors, passes = problem.filtered(to_filter, first.vectors.plain, left, name)
            better, is_independent = problem.refreshed(vectors)
            first = better.or_else(first, is_independent)
        pairs, rounding, converged, iterations, *_ = _solve(problem, first, passes, left, name)
        # An iteration has a product for each vector. Half of those that are left are kept for a start from noise.
        needs_check = converged & ~is_noise
        products = where(needs_check, clip(left - iterations, 0, 2**40) * count // 2, 0)
        is_complete, products = problem.misses_none(pairs, rounding, products)
        is_doubted = needs_check & ~is_complete
        worst = where(isfinite(pairs.norms).all(), max(length(pairs.residuals, 0)), np.nan)
        is_kept = converged | is_first | problem.is_beyond(pairs.values, old.values)
        kept = (where(is_kept, new, last) for new, last in zip((pairs.values, pairs.vectors.plain, worst), old))
        iterations = old.iterations + iterations + (products + count - 1) // count
        return is_doubted, full((), False), _Found._make([*kept, converged & ~is_doubted, iterations])

    def is_due(state: tuple[Array, Array, _Found]) -> Array:
        return state[0]

    unsolved = _Found(guess.values, guess.vectors.plain, max(length(guess.residuals, 0)), full((), False), none)
    start = full((), True), full((), True), unsolved
    found: _Found = while_loop(is_due, attempt, start, name="lobpcg_starts")[2]
    return found


def _solve(problem: _Problem, first: _Pairs, iterations: Array, limit: Array, name: str | None) -> _State:
    """As for the linear solvers, only residuals from new products count."""

    def may_go_on(pairs: _Pairs, iterations: Array) -> Array:
        return isfinite(pairs.norms).all() & (iterations < limit)

    def step(state: Any, inertia: Array) -> Any:
        pairs, directions = problem.improved(state[0], state[2], inertia)
        if name is not None:
            log(name, max(length(pairs.residuals, 0)))
        past = state[3].after(pairs.values, state[1] + 1)
        return problem.excused(pairs, past), state[1] + 1, directions, past

    def restart(old: _State) -> _State:
        goals, directions = problem.goals(old), old.pairs.vectors.each(zeros_like)
        # Where its residual says too little, an eigenvalue must stay put for as many iterations again.
        was_loose = problem.is_loose(old.pairs, old.rounding)
        least, blur = 2 * old.iterations + 10, problem.blur(old.pairs, old.rounding)
        # After convergence, zeros get one more cycle, of limited length. It counts only if it helps.
        is_extra = old.converged
        aim = where(is_extra, _SLACK * old.rounding, problem.floor_of_zeros(old.rounding) / 2)
        goals_of_zeros = maximum(goals, aim)
        stays_zero = is_extra & problem.is_zero(old.pairs, old.rounding, blur)

        def is_due(state: tuple[_Pairs, Array, _Block, _Past]) -> Array:
            is_zero = stays_zero | problem.is_zero(state[0], old.rounding, blur)
            can_improve = problem.can_improve(state[0], where(is_zero, goals_of_zeros, goals))
            is_early = state[1] < least
            is_wanted = where(is_extra, can_improve & is_early, can_improve | ((was_loose & ~is_zero).any() & is_early))
            return is_wanted & may_go_on(*state[:2])

        improve = functools.partial(step, inertia=problem.inertia(old, stays_zero))
        begun = old.pairs, old.iterations, directions, old.past
        reached, iterations, _, past = while_loop(is_due, improve, begun, name="lobpcg")
        pairs, is_independent = problem.refreshed(problem.without_specks(reached, goals))
        pairs = problem.excused(pairs, past)._replace(norms=where(is_independent, pairs.norms, np.nan))
        rounding = problem.rounding(pairs)
        # More rounding is excused only where the recurrences show that nothing else is left.
        is_spent = _within(reached, 2 * _AIM * rounding)
        is_zero = stays_zero | problem.is_zero(pairs, rounding, problem.blur(pairs, rounding))
        floor = where(is_spent, _SLACK * rounding, _AIM * rounding)
        converged = _within(pairs, where(is_zero, problem.floor_of_zeros(rounding), floor)).all()
        improves = (pairs.norms < old.pairs.norms) & ~_within(old.pairs, _AIM * old.rounding)
        improves = improves | (problem.is_zero(reached, old.rounding, blur) & ~is_zero)  # The cycle ended too soon.
        has_settled = was_loose & (iterations >= least) & problem.has_settled(old.pairs, pairs, rounding)
        is_open = (problem.is_loose(pairs, rounding) & ~has_settled & ~stays_zero).any()
        iterations = maximum(iterations, old.iterations + 1)
        excess = max(where(is_zero & ~_within(pairs, _SLACK * rounding), pairs.norms, 0))
        is_kept = ~is_extra | (converged & ~is_open & (excess < old.excess))
        pairs = pairs.or_else(old.pairs, is_kept)
        converged, excess = is_extra | (converged & ~is_open), where(is_extra, 0, excess)
        return _State(pairs, rounding, converged, iterations, improves.any() | is_open, excess, past)

    def goes_on(state: _State) -> Array:
        return where(state.converged, state.excess > 0, state.improves) & may_go_on(state.pairs, state.iterations)

    rounding = problem.rounding(first)
    converged = (_within(first, _AIM * rounding) & ~problem.is_loose(first, rounding)).all()
    past = _Past(first.values * np.nan, first.values * np.nan, iterations + _SHORTEST_REST)
    start = _State(first, rounding, converged, iterations, full((), True), zeros((), first.values.dtype), past)
    end: _State = while_loop(goes_on, restart, start, name="lobpcg_restarts")
    return end
