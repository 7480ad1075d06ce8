"""What the linear solvers share: a method improves `x` until it thinks it is done, and the true residual decides."""

from __future__ import annotations

import builtins
import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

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
from ._cycle import Cycle, Progress, Stage
from ._operators import Map, as_map, as_operator, float_dtype, inner, ratio
from ._scales import halves, length, limits, shrinker
from ._trail import FAR, Trail

_NEEDS = {"cg": "A must be symmetric and definite", "minres": "A must be symmetric"}
_LEEWAY = 16  # How far two measurements of a residual may differ by rounding.
_MOST_FOR_BASES = 4096  # Beyond so many rows, one basis at a time is quicker than one for each column at once.
_MOST_SETBACKS = 3  # A residual may rise for a while, though the error falls.
_SLOW = 0.99  # A cycle that leaves more of the residual has as good as stalled.


class Info(NamedTuple):
    iterations: Array
    residual: Array  # The norm of `b - A @ x`.
    converged: Array


class _Best(NamedTuple):
    x: Array
    size: Array


class _State(NamedTuple):
    x: Array
    r: Array  # The residual over its length.
    size: Array  # That length.
    least: Array  # Of the sizes so far.
    setbacks: Array  # The cycles since that one.
    progress: Progress
    rewinds: Array  # The last cycle was dropped. The next takes no step, and only works out `r` again.
    retraces: Array  # The next follows the dropped one's trail.
    best: _Best | None  # Only for a solver that may give up without failing the run.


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
    advice = f"{needs}, and may need a better M; throw=False gives the best x and its residual"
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
    stages: Sequence[Stage], name: str, A: Any, b: ArrayLike, x0: ArrayLike | None, rtol: ArrayLike, atol: ArrayLike,
    maxiter: ArrayLike | None, M: Any, throw: bool, log_name: str | None, keeps_a_basis: bool = False,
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
        return _solve(stages, name, A, own[0], start, rtol, atol, most, M, log_name, keeps_best=not throw)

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


def _either(condition: Array, one: Any, other: Any) -> Any:
    """Of two like records."""
    if isinstance(one, tuple):
        return type(one)(*(_either(condition, *pair) for pair in zip(one, other)))
    return one if one is other else where(condition, one, other)


def _has_more_energy_than_zero(x: Array, product: Array, b: Array) -> Array:
    """For a definite matrix that means a greater error, which a greater residual alone doesn't."""
    direction, factor = shrinker(x) * x, shrinker(product)
    return ratio(inner(direction, factor * b), inner(direction, factor * product)) < 0.5


def _is_worth_retracing(stage: Stage, progress: Progress, left: Array, limit: Array) -> Array:
    """`left` is the share of the true residual that the cycle has left."""
    is_lost = progress.trail.has_strayed & ~(left * left * progress.trail.weight <= 1.1)
    return is_lost | ((progress.iterations >= limit) & (left > 1)) if stage.is_erratic else is_lost


def _solve(
    stages: Sequence[Stage], name: str, A: Any, given: Array, x0: Array | None, rtol: ArrayLike, atol: ArrayLike,
    maxiter: ArrayLike, M: Any, log_name: str | None, keeps_best: bool,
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
        guessed_r, guessed_size = measured(side - (guessed := product(x)))
        is_useless = (guessed_size > size) & _has_more_energy_than_zero(x, guessed, side)
        x, r, size = where(is_useless, 0, x), where(is_useless, r, guessed_r), where(is_useless, size, guessed_size)
    near_one = functools.partial(_near_one, None if M is None else as_map(M, f"{name}'s M"))
    first_m, first_factor = near_one(r)
    first_product = product(first_m(r))
    both_factors, eps = first_factor * shrinker(first_product), float(limits(real).eps)
    is_sound = isfinite(max(abs(first_product))) if side.size else ones((), bool)  # Else NaN must show in x.
    none, no = zeros((), INT64), zeros((), bool)

    def goes_on(limit: Array, state: _State) -> Array:
        has_hope = isfinite(state.size) & (state.setbacks < _MOST_SETBACKS) & (state.progress.iterations < limit)
        return state.rewinds | state.retraces | ((state.size > tolerance) & has_hope)

    def restart(stage: Stage, limit: Array, state: _State) -> _State:
        def report(squared_residual: Array) -> None:
            if log_name is not None:
                log(log_name, (sqrt(squared_residual) * state.size * unit).astype(real))

        before, goes_back = state.progress, state.rewinds | state.retraces
        # A method that has wrongly thought itself done is given a margin for its rounding.
        goal = tolerance / state.size * where(equal(before.squared_residual, 0), 0.5, 1)
        # Below `eps`, a recurrence follows only rounding.
        goal = maximum(where(state.retraces, 0, goal), eps).astype(real)
        scaled_m, m_factor = near_one(state.r)
        factor = (both_factors / m_factor).astype(real)
        first = where(goes_back, limit - state.retraces * before.trail.steps, before.iterations)
        correction, progress = stage.method(Cycle(
            lambda v: factor * product(v), scaled_m, M is not None, state.r, goal, first, limit, state.setbacks,
            where(state.retraces, before.trail.weight, math.inf), name, report,
        ))
        better = where(state.rewinds, state.x, state.x + (state.size * factor * unit).astype(real) * correction)
        r, size = measured(side - product(better))
        judged = state.size * length(scaled_m(state.r)) / m_factor if stage.is_from_left else size
        improves = judged < where(goes_back | stage.may_stall, _SLOW, 1) * state.least
        if stage.is_erratic:  # Only a first step would break down again.
            improves = improves | (progress.is_stuck & (progress.iterations > before.iterations + 1) & ~goes_back)
        setbacks = where(improves, 0, state.setbacks + 1)
        if stage.needs_linear_m:
            is_as_promised = size / state.size <= 1.1 * sqrt(progress.squared_residual) + eps**0.5
            setbacks = where(is_as_promised, setbacks, _MOST_SETBACKS)
        left = where(progress.squared_residual <= goal * goal, 0, progress.squared_residual)
        progress = _either(goes_back, before, progress._replace(squared_residual=left))
        best = state.best and _either((size < state.best.size) & (size > tolerance), _Best(better, size), state.best)
        after = _State(better, r, size, minimum(judged, state.least), setbacks, progress, no, no, None)
        if stage.may_stray:
            is_due = _is_worth_retracing(stage, progress, size / state.size, limit) & ~(size <= tolerance) & is_sound
            waiting = state._replace(r=r, progress=progress, rewinds=~goes_back, retraces=state.rewinds, best=None)
            after = _either(state.rewinds | (is_due & ~goes_back), waiting, after)
        return after._replace(best=best)

    progress = Progress(none, ones((), real), no, Trail.start())
    end = _State(x, r, size, size, none, progress, no, no, _Best(x, size) if keeps_best else None)
    for stage in stages:
        # Without rounding, as many iterations as there are unknowns would do.
        most = minimum(limit, 2 * side.size + 1000) if stage.may_drift else limit
        start = end._replace(least=end.size + (math.inf if stage.is_from_left else 0), setbacks=none)
        condition, body = functools.partial(goes_on, most), functools.partial(restart, stage, most)
        end = while_loop(condition, body, start, name=f"{name}_restarts")
    # Beside a huge x, as of a singular matrix, a residual can round to nothing. By halves it rounds otherwise.
    high, low = halves(end.x)
    left = side - product(high) - product(low)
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
    result = _Best(end.x, end.size)
    if end.best is not None:
        leeway = where((end.progress.iterations >= limit) & stages[-1].lowers_error, FAR, 1)
        result = _either(converged | (end.size <= leeway * end.best.size) | ~is_sound, result, end.best)
    info = Info(end.progress.iterations, (result.size * unit).astype(real), converged)
    return result.x, info, _verdicts(end, converged, again <= tolerance, limit)
