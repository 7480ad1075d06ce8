"""What the linear solvers share: a method improves `x` until it thinks it is done, and the true residual decides."""

from __future__ import annotations

import builtins
import functools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeAlias

from .._base.dtypes import FLOAT64, INT64, DType, real_dtype
from .._operations.effects import check, log
from .._operations.elementwise import abs, equal, isfinite, maximum, minimum, sqrt, where
from .._operations.reductions import max, min
from .._operations.shapes import ones, zeros, zeros_like
from .._program.control import while_loop
from .._program.scan import scan
from .._program.vmap import map_columns
from .._symbolic.array import Array, ArrayLike, asarray
from ..errors import Invalid, InvalidType
from ._operators import Map, as_map, as_operator, float_dtype, inner, ratio
from ._scales import halves, limits, shrinker

_NEEDS = {"cg": "A must be symmetric and definite", "minres": "A must be symmetric"}
_LEEWAY = 16  # How far two measurements of a residual may differ by rounding.
_MOST_FOR_BASES = 4096  # Beyond so many rows, one basis at a time is quicker than one for each column at once.
_MOST_SETBACKS = 3  # A residual may rise for a while, though the error falls.


class Info(NamedTuple):
    iterations: Array
    residual: Array  # The norm of `b - A @ x`.
    converged: Array


class Progress(NamedTuple):
    iterations: Array
    squared_residual: Array  # As the method's recurrence has it.
    is_stuck: Array  # It has met a zero that it would divide by.


# Gives the next state, its squared residual, and whether it is stuck.
Step: TypeAlias = Callable[[Any], tuple[Any, Array, Array]]


class Cycle(NamedTuple):
    """A method's task: to solve `A @ x = r` from zero.

    `r` has length 1, and `A` and `M` are scaled to keep it near that, so that products of two vectors stay in range.
    """

    A: Map
    M: Map
    has_preconditioner: bool
    r: Array
    goal: Array
    iterations: Array  # Of earlier cycles.
    limit: Array
    name: str
    report: Callable[[Array], None]

    def iterate(self, step: Step, state: Any) -> tuple[Any, Progress]:
        def goes_on(both: tuple[Any, Progress]) -> Array:
            iterations, squared_residual, is_stuck = both[1]
            return (squared_residual > self.goal * self.goal) & (iterations < self.limit) & ~is_stuck

        def body(both: tuple[Any, Progress]) -> tuple[Any, Progress]:
            state, squared_residual, is_stuck = step(both[0])
            self.report(squared_residual)
            return state, Progress(both[1].iterations + 1, squared_residual, is_stuck)

        start = Progress(self.iterations, ones((), real_dtype(self.r.dtype)), zeros((), bool))
        state, progress = while_loop(goes_on, body, (state, start), name=self.name)
        return state, progress

    def zero(self) -> Array:
        return zeros((), real_dtype(self.r.dtype))

    def preconditioned(self, vector: Array) -> Array | None:
        """For a state, where without a preconditioner it would be a second copy."""
        return self.M(vector) if self.has_preconditioner else None


Method: TypeAlias = Callable[[Cycle], tuple[Array, Progress]]


class _State(NamedTuple):
    x: Array
    r: Array  # The residual over its length.
    size: Array  # That length.
    least: Array  # Of the sizes so far.
    setbacks: Array  # The cycles since that one.
    progress: Progress


def choose(variants: Mapping[str, Any], variant: str, solver: str) -> Any:
    if not isinstance(variant, str) or variant not in variants:
        raise Invalid(f"the variants of {solver} are {', '.join(map(repr, variants))}, but not {variant!r}")
    return variants[variant]


def scalar(value: ArrayLike, what: str, kinds: str = "if") -> Array:
    array = asarray(value)
    if array.shape or array.dtype.kind not in kinds:
        raise InvalidType(f"{what} must be {'a number' if 'f' in kinds else 'an integer'}, but is {array!r}")
    if isinstance(value, int | float) and not value >= 0:
        raise Invalid(f"{what} must be 0 or more, but is {value}")
    return array


def _verdicts(state: _State, converged: Array, only_rounds: Array, limit: Array) -> list[Array]:
    """One that is false names a cause, in the order of `_expect_convergence`."""
    progress = state.progress
    conditions = isfinite(state.size), ~only_rounds, ~progress.is_stuck, progress.iterations < limit, converged
    return [converged | condition for condition in conditions]


def _expect_convergence(name: str, dtype: DType, maxiter: ArrayLike, verdicts: list[Array]) -> None:
    needs = _NEEDS.get(name, "A must not be singular")
    advice = f"{needs}, and may need a better M; throw=False gives the last x and its residual"
    given = f" ({maxiter:,})" if isinstance(maxiter, int) else ""
    failures = (
        "met a NaN or an infinity",
        f"didn't converge: only the rounding of b's greatest elements in {dtype} is left, "
        "so the tolerance is too fine; raise atol, or divide a penalty's rows by it and use gmres or bicgstab",
        f"broke down: {advice}",
        f"didn't converge in maxiter iterations{given}: {advice}",
        "didn't converge: its residual stopped falling above the tolerance, which may be too fine for "
        f"{dtype}; {advice}",
    )
    for verdict, failure in zip(verdicts, failures):
        check(verdict, f"{name} {failure}")


def _near_one(M: Map | None, r: Array) -> tuple[Map, Array]:
    """`M` times the factor that brings `M(r)` near 1, and that factor. With penalties it differs for each residual."""
    if M is None:
        return lambda v: v, ones((), FLOAT64)
    apply, first = M, M(r)
    factor = shrinker(first)
    return lambda v: factor * (first if v is r else apply(v)), factor.astype(FLOAT64)


def solve(
    method: Method, name: str, A: Any, b: ArrayLike, x0: ArrayLike | None, rtol: ArrayLike, atol: ArrayLike,
    maxiter: ArrayLike | None, M: Any, throw: bool, log_name: str | None, outlives_breakdowns: bool = False,
    fallback: Method | None = None, keeps_a_basis: bool = False,
) -> tuple[Array, Info]:
    if A is None:
        raise InvalidType(f"{name} needs a matrix or a function, but A is None")
    A, M, given = as_operator(A, name), as_operator(M, f"{name}'s M"), asarray(b)
    if not callable(A) and (given.shape[:1] != A.shape[:1] or given.ndim > 2):
        raise Invalid(f"{name} needs a vector b of shape {A.shape[:1]}, or such columns, but got {given!r}")
    if x0 is not None and (guess := asarray(x0)).shape != given.shape:
        raise Invalid(f"{name} needs an x0 of the shape of b, {given.shape}, but got {guess!r}")
    has_columns = not callable(A) and given.ndim == 2
    size = len(given) if has_columns else given.size
    most = builtins.max(10 * size, 10_000) if maxiter is None else maxiter

    def of_one(own: list[Array]) -> tuple[Array, Info, list[Array]]:
        start = own[1] if x0 is not None else None
        return _solve(method, name, A, own[0], start, rtol, atol, most, M, log_name, outlives_breakdowns, fallback)

    sides = [given] if x0 is None else [given, guess]
    if not has_columns:
        x, info, verdicts = of_one(sides)
    elif keeps_a_basis and log_name is None and size > _MOST_FOR_BASES and given.size:
        _, (x, info, verdicts) = scan(lambda _, own: (None, of_one(own)), None, [each.T for each in sides],
                                      name=f"{name}_columns")
        x = x.T
    else:
        x, info, verdicts = map_columns(of_one, sides)
    if throw:
        _expect_convergence(name, x.dtype, most, verdicts)
    return x, info


def _solve(
    method: Method, name: str, A: Any, given: Array, x0: Array | None, rtol: ArrayLike, atol: ArrayLike,
    maxiter: ArrayLike, M: Any, log_name: str | None, outlives_breakdowns: bool, fallback: Method | None,
) -> tuple[Array, Info, list[Array]]:
    side, product = given.astype(float_dtype(A, given)), as_map(A, f"{name}'s A")
    real = real_dtype(side.dtype)
    limit = scalar(maxiter, "maxiter", "i").astype(INT64)
    # Sizes are in float64. Their unit has the digits of b's greatest element, and is near 1 unless they would overflow.
    greatest = max(abs(side)) if side.size else zeros((), real)
    digits = where(equal(greatest, 0), 1, greatest * shrinker(greatest))
    headroom = where(greatest.astype(FLOAT64) > 2.0**900, 2.0**64, 1.0)
    unit = digits * headroom

    def measured(r: Array) -> tuple[Array, Array]:
        """Each residual is scaled by itself, since it may be so far below `b` that its squares would vanish."""
        factor = shrinker(r)
        scaled = factor * r / digits
        size = sqrt(inner(scaled, scaled))
        return scaled * ratio(1, size), size / headroom / factor

    x, (r, size) = zeros_like(side), measured(side)
    size_of_b = size
    tolerance = maximum(scalar(rtol, "rtol").astype(FLOAT64) * size, scalar(atol, "atol").astype(FLOAT64) / unit)
    if x0 is not None:
        x = where(equal(size, 0), 0, x0.astype(x.dtype))
        r, size = measured(side - product(x))
    near_one = functools.partial(_near_one, None if M is None else as_map(M, f"{name}'s M"))
    first_m, first_factor = near_one(r)
    both_factors = first_factor * shrinker(product(first_m(r)))

    def goes_on(limit: Array, state: _State) -> Array:
        has_hope = isfinite(state.size) & (state.setbacks < _MOST_SETBACKS)
        return (state.size > tolerance) & has_hope & (state.progress.iterations < limit)

    def restart(method: Method, limit: Array, state: _State) -> _State:
        def report(squared_residual: Array) -> None:
            if log_name is not None:
                log(log_name, (sqrt(squared_residual) * state.size * unit).astype(real))

        # A method that has wrongly thought itself done is given a margin for its rounding.
        goal = tolerance / state.size * where(equal(state.progress.squared_residual, 0), 0.5, 1)
        goal = maximum(goal, float(limits(real).eps)).astype(real)  # Below that, a recurrence follows only rounding.
        scaled_m, m_factor = near_one(state.r)
        factor = (both_factors / m_factor).astype(real)
        correction, progress = method(Cycle(
            lambda v: factor * product(v), scaled_m, M is not None, state.r, goal, state.progress.iterations, limit,
            name, report,
        ))
        better = state.x + (state.size * factor * unit).astype(real) * correction
        r, size = measured(side - product(better))
        left = where(progress.squared_residual <= goal * goal, 0, progress.squared_residual)
        improves = size < state.least
        if outlives_breakdowns:  # Its residual rises and falls, and only a first step would break down again.
            improves = improves | (progress.is_stuck & (progress.iterations > state.progress.iterations + 1))
        setbacks = where(improves, 0, state.setbacks + 1)
        return _State(better, r, size, minimum(size, state.least), setbacks, progress._replace(squared_residual=left))

    def cycles(method: Method, limit: Array, start: _State) -> _State:
        condition, body = functools.partial(goes_on, limit), functools.partial(restart, method, limit)
        end: _State = while_loop(condition, body, start, name=f"{name}_restarts")
        return end

    none = zeros((), INT64)
    state = _State(x, r, size, size, none, Progress(none, ones((), real), zeros((), bool)))
    if fallback is not None:  # Without rounding, as many iterations as there are unknowns would do.
        state = cycles(method, minimum(limit, 2 * side.size + 1000), state)
        method, state = fallback, state._replace(least=state.size, setbacks=none)
    end = cycles(method, limit, state)
    # Beside a huge x, as of a singular matrix, a residual can round to nothing. By halves it rounds otherwise.
    high, low = halves(end.x)
    left, eps = side - product(high) - product(low), float(limits(real).eps)
    # A penalty's row of b excuses only its own rounding, and must not hide the light rows.
    _, again = measured(where(abs(left) <= _LEEWAY * eps * abs(side), 0, left))
    lightest = min(where(equal(side, 0), greatest, abs(side))) if side.size else greatest
    floor = minimum(eps * size_of_b, eps**0.5 * lightest.astype(FLOAT64) / unit)
    is_chance = (end.size <= tolerance) & (again > _LEEWAY * maximum(tolerance, floor))
    end = end._replace(size=where(is_chance, again, end.size))
    # A solution that has decayed to subnormal numbers has fewer digits than a tolerance may ask for.
    tiny, largest = float(limits(real).tiny), max(abs(end.x)).astype(FLOAT64) if side.size else zeros(())
    is_subnormal = end.size * unit <= tiny * side.size**0.5
    has_decayed = is_subnormal & (largest < tiny / eps) & (end.progress.iterations < limit)
    converged = ((end.size <= tolerance) | has_decayed) & isfinite(end.size)
    info = Info(end.progress.iterations, (end.size * unit).astype(real), converged)
    return end.x, info, _verdicts(end, converged, again <= tolerance, limit)
