"""Conjugate gradient. Each form notes the vectors that an iteration reads and writes, besides its product's."""

from __future__ import annotations

from typing import Any

import numpy as np

from .._operations.elementwise import equal, maximum, sign
from .._operations.shapes import zeros_like
from .._symbolic.array import Array, ArrayLike
from ._cycle import Cycle, Progress, Stage
from ._operators import definite, inner, ratio
from ._restarts import Info, choose, solve
from ._trail import Trail


def _classic(cycle: Cycle) -> tuple[Array, Progress]:
    """Hestenes and Stiefel's: two sums in turn, and 11 vectors."""

    def step(state: Any, trail: Trail) -> tuple[Any, Array, Array]:
        x, r, p, rz = state
        q = cycle.A(p)
        curvature = inner(p, q)
        alpha = ratio(rz, curvature)
        x, r = x + (cycle.share(trail) * alpha) * p, r - alpha * q
        z = cycle.M(r)
        rz_next = inner(r, z)
        return (x, r, z + ratio(rz_next, rz) * p, rz_next), inner(r, r), equal(curvature, 0) | equal(rz_next, 0)

    z = cycle.M(cycle.r)
    state, progress = cycle.iterate(step, (zeros_like(z), cycle.r, z, inner(cycle.r, z)))
    return state[0], progress


def _scalars(r: Array, z: Array, w: Array, before: Any, share: Array) -> tuple[Any, Array]:
    """From one sum, with w = A @ z: the step's length, the weight of the old direction, and whether it is stuck.

    The length for `x` is worked out here too, so that it travels with the others.
    """
    alpha_before, _, rz_before, _ = before
    rz = inner(r, z)
    beta = ratio(rz, rz_before)
    alpha = ratio(rz, inner(z, w) - beta * ratio(rz, alpha_before))
    # A definite matrix keeps the sign. If that turns, the recurrences have drifted, and only a new start helps.
    return (alpha, beta, rz, share * alpha), equal(alpha, 0) | (sign(alpha) * sign(alpha_before) < 0)


def _single(cycle: Cycle) -> tuple[Array, Progress]:
    """Chronopoulos and Gear's: q = A @ p is carried along, which leaves one sum, and 12 vectors."""

    def measured(r: Array, before: Any, trail: Trail) -> tuple[Any, Array]:
        z = cycle.preconditioned(r)
        w = cycle.A(r if z is None else z)
        scalars, is_stuck = _scalars(r, r if z is None else z, w, before, cycle.share(trail))
        return (r, z, w, scalars), is_stuck

    def step(state: Any, trail: Trail) -> tuple[Any, Array, Array]:
        x, p, q, r, z, w, scalars = state
        alpha, beta, _, stride = scalars
        p, q = (r if z is None else z) + beta * p, w + beta * q
        x, r = x + stride * p, r - alpha * q
        rest, is_stuck = measured(r, scalars, trail.after(squared_residual := inner(r, r)))
        return (x, p, q, *rest), squared_residual, is_stuck

    nothing, (rest, _) = zeros_like(cycle.r), measured(cycle.r, [cycle.zero()] * 4, Trail.start())
    state, progress = cycle.iterate(step, (nothing, nothing, nothing, *rest))
    return state[0], progress


def _pipelined(cycle: Cycle) -> tuple[Array, Progress]:
    """Ghysels and Vanroose's: M and A are applied while the one sum travels. 13 vectors, or 19 with M."""

    def measured(r: Array, z: Array | None, w: Array, before: Any, trail: Trail) -> tuple[Any, Array]:
        scalars, is_stuck = _scalars(r, r if z is None else z, w, before, cycle.share(trail))
        mw = cycle.preconditioned(w)
        return (r, z, w, mw, cycle.A(w if mw is None else mw), scalars), is_stuck

    def step(state: Any, trail: Trail) -> tuple[Any, Array, Array]:
        x, p, q, mq, amq, r, z, w, mw, amw, scalars = state
        alpha, beta, _, stride = scalars
        p, q, amq = (r if z is None else z) + beta * p, w + beta * q, amw + beta * amq
        if z is not None:
            mq = mw + beta * mq
            z = z - alpha * mq
        x, r, w = x + stride * p, r - alpha * q, w - alpha * amq
        rest, is_stuck = measured(r, z, w, scalars, trail.after(squared_residual := inner(r, r)))
        return (x, p, q, mq, amq, *rest), squared_residual, is_stuck

    nothing, z = zeros_like(cycle.r), cycle.preconditioned(cycle.r)
    rest, _ = measured(cycle.r, z, cycle.A(cycle.r if z is None else z), [cycle.zero()] * 4, Trail.start())
    # Its recurrences drift so far that they stall with about two thirds of the digits, so it starts again before that.
    cycle = cycle._replace(goal=maximum(cycle.goal, float(np.finfo(nothing.dtype).eps) ** 0.5 / 4))
    state, progress = cycle.iterate(step, (nothing, nothing, nothing, None if z is None else nothing, nothing, *rest))
    return state[0], progress


def cg(
    A: Any, b: ArrayLike, x0: ArrayLike | None = None, *, rtol: ArrayLike = 1e-5, atol: ArrayLike = 0.0,
    maxiter: ArrayLike | None = None, M: Any = None, throw: bool = True, variant: str = "classic",
    log: str | None = None,
) -> tuple[Array, Info]:
    """Solves `A @ x = b` by conjugate gradient. `A` and `M` are symmetric and definite.

    See docs/researchers/solvers.md.
    """
    method = choose({"classic": _classic, "single": _single, "pipelined": _pipelined}, variant, "cg")
    stages = [Stage(method, may_stray=True, lowers_error=True)]
    if method is _pipelined:  # Its recurrences may drift faster than it gains.
        stages = [stages[0]._replace(may_drift=True), stages[0]._replace(method=_classic)]
    return solve(stages, "cg", A, b, x0, rtol, atol, maxiter, definite(M), throw, log)
