"""Van der Vorst's BiCGStab, preconditioned from the right."""

from __future__ import annotations

import functools
import math
from typing import Any

import numpy as np

from .. import random
from .._base.dtypes import real_dtype
from .._operations.elementwise import abs, equal, maximum, sqrt
from .._operations.shapes import zeros_like
from .._program.control import cond
from .._symbolic.array import Array, ArrayLike
from ._cycle import Cycle, Progress, Stage
from ._operators import inner, ratio, vdot
from ._restarts import Info, choose, solve
from ._trail import Trail


def _shadow(cycle: Cycle) -> Array:
    """The residual, unless that has just failed: at a saddle point, its product may be orthogonal to it."""

    def with_noise() -> Array:
        noise = random.uniform(random.key(cycle.setbacks), cycle.r.shape, real_dtype(cycle.r.dtype), -1, 1)
        return cycle.r + noise * math.pow(max(cycle.r.size, 1), -0.5)

    shadow: Array = cond(cycle.setbacks > 0, with_noise, lambda: cycle.r)
    return shadow


def _bicgstab(cycle: Cycle, merges_sums: bool) -> tuple[Array, Progress]:
    shadow, lost = _shadow(cycle), float(np.finfo(cycle.r.dtype).eps) / 100

    def step(state: Any, trail: Trail) -> tuple[Any, Array, Array]:
        x, r, p, rho = state
        y = cycle.M(p)
        v = cycle.A(y)
        alpha = ratio(rho, vdot(shadow, v))
        s = r - alpha * v
        z = cycle.M(s)
        t = cycle.A(z)
        ts = vdot(t, s)
        omega = ratio(ts, inner(t, t))
        r = s - omega * t
        if merges_sums:
            rho_next = vdot(shadow, s) - omega * vdot(shadow, t)
            squared_residual = maximum(inner(s, s) - (omega * ts.conj()).real, 0)
        else:
            rho_next, squared_residual = vdot(shadow, r), inner(r, r)
        beta = ratio(rho_next, rho) * ratio(alpha, omega)
        # Once `r` is orthogonal to the shadow as far as rounding can tell, only a new shadow helps.
        is_stuck = equal(beta, 0) | (abs(rho_next) < lost * sqrt(squared_residual))
        share = cycle.share(trail)
        x = x + (share * alpha) * y + (share * omega) * z
        return (x, r, r + beta * (p - omega * v), rho_next), squared_residual, is_stuck

    state, progress = cycle.iterate(step, (zeros_like(shadow), cycle.r, cycle.r, vdot(shadow, cycle.r)))
    return state[0], progress


def bicgstab(
    A: Any, b: ArrayLike, x0: ArrayLike | None = None, *, rtol: ArrayLike = 1e-5, atol: ArrayLike = 0.0,
    maxiter: ArrayLike | None = None, M: Any = None, throw: bool = True, variant: str = "classic",
    log: str | None = None,
) -> tuple[Array, Info]:
    """Solves `A @ x = b` for any square `A`. An iteration has two products. See docs/researchers/solvers.md."""
    method = functools.partial(_bicgstab, merges_sums=choose({"classic": False, "single": True}, variant, "bicgstab"))
    stage = Stage(method, may_stray=True, is_erratic=True)
    return solve([stage], "bicgstab", A, b, x0, rtol, atol, maxiter, M, throw, log)
