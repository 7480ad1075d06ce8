"""Four more solvers, to show whether a gain is general. Time them before and after tuning, never during it.

Two are written on whole arrays, with no pins or hints, and two as many small arrays that are pinned by hand.
"""

import math
from typing import Any

import numpy as np

from ..workloads import Array, Blocks, Outputs, Workload, uniform


def multigrid(
    ls: Any, devices: int, *, levels: int = 10, tol: float = 1e-9, limit: int = 100, window: int = 32
) -> Workload:
    """V-cycles for the Poisson problem on a square of 2^levels - 1 points a side, with damped Jacobi sweeps."""
    n = 2**levels - 1

    def residual(u: Array, f: Array) -> Array:
        wide = ls.pad(u, 1)
        return f - (4.0 * u - (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1]))

    def smooth(u: Array, f: Array) -> Array:
        for _ in range(2):
            u = u + 0.2 * residual(u, f)
        return u

    def restrict(r: Array) -> Array:
        rows = 0.5 * (r[:-2:2] + r[2::2]) + r[1::2]
        return 0.5 * (rows[:, :-2:2] + rows[:, 2::2]) + rows[:, 1::2]

    def interpolate(e: Array) -> Array:
        m, wide = e.shape[0], ls.pad(e, 1)
        tall = ls.reshape(ls.stack([0.5 * (wide[:-1] + wide[1:]), wide[1:]], axis=1), (2 * m + 2, m + 2))[:-1]
        pairs = ls.stack([0.5 * (tall[:, :-1] + tall[:, 1:]), tall[:, 1:]], axis=2)
        return ls.reshape(pairs, (2 * m + 1, 2 * m + 2))[:, :-1]

    def cycle(u: Array, f: Array) -> Array:
        if f.shape[0] == 1:
            return 0.25 * f
        u = smooth(u, f)
        coarse = restrict(residual(u, f))
        return smooth(u + interpolate(cycle(ls.zeros_like(coarse), coarse)), f)

    def fn(f: Array, limit: Array) -> Outputs:
        def body(state: Any) -> Any:
            u = cycle(state[2], f)
            r = residual(u, f)
            return state[0] + 1, ls.sum(r * r), u

        ff = ls.sum(f * f)
        goal, init = tol**2 * ff, (0, ff, ls.zeros_like(f))
        k, _, u = ls.while_loop(lambda s: (s[1] > goal) & (s[0] < limit), body, init, window=window, name="cycle")
        return {"x": u, "iterations": k}

    return fn, {"f": uniform(40, n, n), "limit": np.asarray(limit, np.int64)}


def admm(
    ls: Any, devices: int, *, agents: int = 8, samples: int = 24, features: int = 64, tol: float = 1e-7,
    limit: int = 2000, window: int = 32,
) -> Workload:
    """The lasso by consensus ADMM. Each agent holds a few samples, and the inverse of their regularised Gram matrix."""
    n, rho = devices * agents, 8.0
    blocks = Blocks(ls, devices, agents)
    a = 2 * uniform(41, n, samples, features) - 1
    truth = np.where(uniform(42, features) < 0.25, 1.0, 0.0)
    b = a @ truth + 0.1 * (uniform(43, n, samples) - 0.5)
    inverses = np.linalg.inv(a.transpose(0, 2, 1) @ a + rho * np.eye(features))

    def fn(inverses: Array, atb: Array, limit: Array) -> Outputs:
        inverse, fit = blocks.map(lambda i: inverses[i]), blocks.map(lambda i: atb[i])

        def keep_going(state: Any) -> Array:
            with ls.device(0):
                return (state[1] > tol**2 * n) & (state[0] < limit)

        def body(state: Any) -> Any:
            k, _, z, u = state
            x = blocks.map(lambda i: inverse[i] @ (fit[i] + rho * (z - u[i])))
            votes = blocks.map(lambda i: x[i] + u[i])
            with ls.device(0):
                mean = ls.add_n(votes) / float(n)
                z = ls.sign(mean) * ls.maximum(ls.abs(mean) - 0.01, 0.0)
            gaps = blocks.map(lambda i: x[i] - z)
            disagreement = blocks.dot(gaps, gaps)
            u_new = blocks.map(lambda i: u[i] + gaps[i])
            with ls.device(0):
                return k + 1, disagreement, z, u_new

        init = (0, math.inf, np.zeros(features), blocks.map(lambda i: ls.zeros_like(fit[i])))
        k, _, z, _ = ls.while_loop(keep_going, body, init, window=window, name="admm")
        return {"x": z, "iterations": k}

    return fn, {"inverses": inverses, "atb": np.einsum("nsf,ns->nf", a, b), "limit": np.asarray(limit, np.int64)}


def lanczos(ls: Any, devices: int, *, n: int = 128, limit: int = 100, window: int = 32) -> Workload:
    """The tridiagonal form of a Schroedinger operator on a periodic cube. `x` has its two diagonals."""

    def apply(potential: Array, v: Array) -> Array:
        around = [ls.roll(v, 1, axis) + ls.roll(v, -1, axis) for axis in range(3)]
        return (6.0 + potential) * v - (around[0] + around[1] + around[2])

    def fn(v0: Array, potential: Array, limit: Array) -> Outputs:
        def body(state: Any) -> Any:
            j, beta, previous, v, diagonals = state
            w = apply(potential, v) - beta * previous
            alpha = ls.sum(w * v)
            w = w - alpha * v
            beta = ls.sqrt(ls.sum(w * w))
            return j + 1, beta, v, w / beta, ls.dynamic_update_slice(diagonals, ls.stack([alpha, beta])[None], (j, 0))

        init = (0, 0.0, ls.zeros_like(v0), v0 / ls.sqrt(ls.sum(v0 * v0)), empty)
        k, *_, diagonals = ls.while_loop(lambda state: state[0] < limit, body, init, window=window, name="lanczos")
        return {"x": diagonals, "iterations": k}

    empty, v0 = np.zeros((limit, 2)), uniform(44, n, n, n) - 0.5
    return fn, {"v0": v0, "potential": uniform(45, n, n, n), "limit": np.asarray(limit, np.int64)}


def wave(
    ls: Any, devices: int, *, lines: int = 16, width: int = 512, end: float = 400.0, limit: int = 5000,
    window: int = 32,
) -> Workload:
    """A wave that is quicker where it is higher, on a torus of `lines` a device. Each step follows the top speed."""
    n = devices * lines
    blocks = Blocks(ls, devices, lines)

    def fn(u0: Array, limit: Array) -> Outputs:
        def keep_going(state: Any) -> Array:
            with ls.device(0):
                return (state[1] < end) & (state[0] < limit)

        def body(state: Any) -> Any:
            k, t, u, v = state
            stiffness = blocks.map(lambda i: 1.0 + 0.1 * (u[i] * u[i]))
            tops = blocks.map(lambda i: ls.max(stiffness[i]))
            local = Blocks(ls, devices).map(lambda d: ls.max(ls.stack(tops[d * lines : (d + 1) * lines])))
            with ls.device(0):
                dt = 0.25 / ls.sqrt(ls.max(ls.stack(local)))

            def pull(i: int) -> Array:
                return ls.roll(u[i], 1, 0) + ls.roll(u[i], -1, 0) + u[i - 1] + u[(i + 1) % n] - 4.0 * u[i]

            v_new = blocks.map(lambda i: 0.99 * v[i] + dt * (stiffness[i] * pull(i)))
            u_new = blocks.map(lambda i: u[i] + dt * v_new[i])
            with ls.device(0):
                return k + 1, t + dt, u_new, v_new

        start = blocks.map(lambda i: u0[i])
        init = (0, 0.0, start, blocks.map(lambda i: ls.zeros_like(start[i])))
        k, _, u, _ = ls.while_loop(keep_going, body, init, window=window, name="wave")
        with ls.device(0):
            return {"x": ls.stack(u), "iterations": k}

    return fn, {"u0": 2 * uniform(46, n, width), "limit": np.asarray(limit, np.int64)}
