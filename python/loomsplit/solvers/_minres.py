"""Paige and Saunders's MINRES, with their names."""

from __future__ import annotations

import functools
from typing import Any, NamedTuple

from .._base.dtypes import FLOAT64
from .._operations.elementwise import equal, maximum, sqrt, where
from .._operations.shapes import zeros_like
from .._symbolic.array import Array, ArrayLike
from ._cycle import Cycle, Progress, Stage
from ._operators import inner, positive, ratio
from ._restarts import Info, choose, solve
from ._scales import limits
from ._trail import Trail


class _Lanczos(NamedTuple):
    """Its vectors have the lengths `beta`, in the norm of M."""

    before: Array
    beta_before: Array
    u: Array
    beta: Array
    z: Array | None  # M(u)
    ahead: tuple[Array, Array] | None  # A(z) and alpha, where they share beta's sum.


def _lanczos(cycle: Cycle, before: Array, beta_before: Array, u: Array, merges_sums: bool) -> _Lanczos:
    kept = cycle.preconditioned(u)
    z, ahead = u if kept is None else kept, None
    squared = maximum(inner(u, z), 0)
    if merges_sums:
        w = cycle.A(z)
        ahead = w, ratio(inner(z, w), squared) - ratio(inner(z, before), beta_before)
    return _Lanczos(before, beta_before, u, sqrt(squared), kept, ahead)


def _advanced(cycle: Cycle, now: _Lanczos) -> tuple[Array, Array, _Lanczos]:
    """The basis vector at hand, its alpha, and the next state."""
    z, scale = now.u if now.z is None else now.z, ratio(1, now.beta)
    y = scale * (cycle.A(z) if now.ahead is None else now.ahead[0]) - ratio(now.beta, now.beta_before) * now.before
    alpha = scale * inner(z, y) if now.ahead is None else now.ahead[1]
    return scale * z, alpha, _lanczos(cycle, now.u, now.beta, y - (alpha * scale) * now.u, now.ahead is not None)


def _minres(cycle: Cycle, merges_sums: bool) -> tuple[Array, Progress]:
    negligible = float(limits(cycle.r.dtype).eps) ** (2 / 3)

    def step(state: Any, _: Trail) -> tuple[Any, Array, Array]:
        x, r, w_before, w, lanczos, (cosine, sine, delta_bar, epsilon, phi_bar), widest, trail = state
        v, alpha, lanczos = _advanced(cycle, lanczos)
        u, beta = lanczos.u, lanczos.beta
        delta, gamma_bar = cosine * delta_bar + sine * alpha, sine * delta_bar - cosine * alpha
        inverse_gamma = ratio(1, sqrt(gamma_bar * gamma_bar + beta * beta))
        w_before, w = w, (v - epsilon * w_before - delta * w) * inverse_gamma
        epsilon, delta_bar = sine * beta, -cosine * beta
        cosine, sine = gamma_bar * inverse_gamma, beta * inverse_gamma
        phi, phi_bar = cosine * phi_bar, sine * phi_bar
        squared_residual = phi_bar * phi_bar
        if r is not None:
            # phi_bar is in the norm of M. The plain one is expanded, so that it shares beta's sum.
            old, new = sine * sine, phi * inverse_gamma
            expanded = old * old * inner(r, r) - 2 * old * new * inner(r, u) + new * new * inner(u, u)
            r, squared_residual = old * r - new * u, maximum(expanded, 0)
        scalars = cosine, sine, delta_bar, epsilon, phi_bar
        # Once A takes the residual to nearly nothing, x is a least-squares solution, and a singular A would blow it up.
        widest = maximum(widest, alpha * alpha + beta * beta)
        ends = trail.has_strayed | (gamma_bar * gamma_bar + delta_bar * delta_bar <= negligible * widest)
        trail = Trail(where(ends, trail.weight, 1 / squared_residual.astype(FLOAT64)), trail.steps + ~ends, ends)
        return (x + phi * w, r, w_before, w, lanczos, scalars, widest, trail), squared_residual, equal(beta, 0)

    nothing, zero = zeros_like(cycle.r), cycle.zero()
    lanczos = _lanczos(cycle, nothing, zero, cycle.r, merges_sums)
    r = cycle.r if cycle.has_preconditioner else None
    scalars = zero - 1, zero, zero, zero, lanczos.beta
    state, progress = cycle.iterate(step, (nothing, r, nothing, nothing, lanczos, scalars, zero, Trail.start()))
    return state[0], progress._replace(trail=state[-1])


def minres(
    A: Any, b: ArrayLike, x0: ArrayLike | None = None, *, rtol: ArrayLike = 1e-5, atol: ArrayLike = 0.0,
    maxiter: ArrayLike | None = None, M: Any = None, throw: bool = True, variant: str = "single",
    log: str | None = None,
) -> tuple[Array, Info]:
    """Solves `A @ x = b` for a symmetric `A`, which may be indefinite. `M` is positive definite."""
    method = functools.partial(_minres, merges_sums=choose({"classic": False, "single": True}, variant, "minres"))
    return solve([Stage(method, may_stray=True)], "minres", A, b, x0, rtol, atol, maxiter, positive(M), throw, log)
