"""The benchmark workloads, written only with public names.

`name(ls, devices, **size)` returns `(fn, inputs)`; `fn(**inputs)` gives a dict of outputs. `ls` is Loomsplit or an
adapter with the same names. Every workload has the outputs `x` (the answer) and `iterations` (all trips of its
innermost loop), and takes its trip limit as the input `limit`, so that one graph can be timed at two trip counts.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = Any  # an array of whichever module `ls` is
Data = NDArray[Any]
Outputs = dict[str, Array]
Workload = tuple[Callable[..., Outputs], dict[str, Data]]


def uniform(seed: int, *shape: int) -> Data:
    """Numbers in [0, 1), hashed from their position (SplitMix64), so that mpi_peer.cpp can make the same ones."""
    z: Data = np.arange(1, math.prod(shape) + 1, dtype=np.uint64) + np.uint64(seed << 40)
    z = z * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.reshape(((z ^ (z >> np.uint64(31))) >> np.uint64(11)) * 2.0**-53, shape)


def checksum(x: Data) -> float:
    """A sum that depends on position, for comparing answers within a tolerance."""
    return float(np.sum(x * uniform(99, *np.shape(x))))


class Blocks:
    """Lists of arrays dealt out in order, `per_device` to each device."""

    def __init__(self, ls: Any, devices: int, per_device: int = 1) -> None:
        self.ls, self.devices, self.per_device = ls, devices, per_device

    def map(self, f: Callable[[int], Array]) -> list[Array]:
        """`f(i)` for every block `i`, on that block's device."""
        out: list[Array] = []
        for d in range(self.devices):
            with self.ls.device(d):
                out.extend(map(f, range(d * self.per_device, (d + 1) * self.per_device)))
        return out

    def dot(self, a: Sequence[Array], b: Sequence[Array]) -> Array:
        """Summed within each block, then within each device, then on device 0."""
        ls, n = self.ls, self.per_device
        partials = self.map(lambda i: ls.sum(a[i] * b[i]))
        if n > 1:
            rows = partials
            partials = Blocks(ls, self.devices).map(lambda d: ls.add_n(rows[d * n : (d + 1) * n]))
        with ls.device(0):
            return ls.add_n(partials)


def counted(ls: Any, trips: Array, body: Callable[[Array, Any], Any], init: Any, window: int, name: str) -> Any:
    """A counted loop led by device 0. Gives (the trips that it made, the final state)."""

    def step(i: Array, state: Any) -> Any:
        new = body(i, state[1])
        with ls.device(0):
            return state[0] + 1, new

    with ls.device(0):
        return ls.fori_loop(0, trips, step, (0, init), window=window, name=name)


def solve(
    blocks: Blocks, apply: Callable[[list[Array]], list[Array]], b: list[Array], bb: Array, goal: Array, limit: Array,
    window: int,
) -> tuple[Array, list[Array]]:
    """Conjugate gradient from zero, until |r|^2 <= goal. `bb` is |b|^2. Gives (iterations, solution)."""
    ls = blocks.ls

    def keep_going(state: Any) -> Array:
        with ls.device(0):
            return (state[1] > goal) & (state[0] < limit)

    def body(state: Any) -> Any:
        k, rr, x, r, p = state
        q = apply(p)
        pq = blocks.dot(p, q)
        with ls.device(0):
            alpha = rr / pq
        x_new = blocks.map(lambda i: x[i] + alpha * p[i])
        r_new = blocks.map(lambda i: r[i] - alpha * q[i])
        rr_new = blocks.dot(r_new, r_new)
        with ls.device(0):
            k, beta = k + 1, rr_new / rr
        return k, rr_new, x_new, r_new, blocks.map(lambda i: r_new[i] + beta * p[i])

    zero = blocks.map(lambda i: ls.zeros_like(b[i]))
    k, _, x, _, _ = ls.while_loop(keep_going, body, (0, bb, zero, b, b), window=window, name="cg")
    return k, x


def tidewell(
    ls: Any, devices: int, *, rows: int = 32, columns: int = 128, steps: int = 4, newton_limit: int = 50,
    limit: int = 5000, dt: float = 1000.0, newton_tol: float = 1e-9, cg_tol: float = 1e-6, window: int = 32,
) -> Workload:
    """Implicit steps of u - dt*Lap(u) + dt*u^3 = u_old: time > Newton > CG. Each grid row is its own array.

    Newton exits once the RMS residual is within `newton_tol`. The pass that finds this makes a CG loop of no trips.
    """
    n = devices * rows
    blocks = Blocks(ls, devices, rows)
    converged = newton_tol**2 * n * columns

    def stencil(centre: Array, v: list[Array], i: int) -> Array:
        wide = ls.pad(v[i], 1)
        around = wide[:-2] + wide[2:]
        for j in (i - 1, i + 1):
            if 0 <= j < n:
                around = around + v[j]
        return centre * v[i] - dt * around

    def fn(u0: Array, limit: Array) -> Outputs:
        def time_step(_: Array, state: Any) -> Any:
            newton_total, cg_total, old = state

            def keep_going(state: Any) -> Array:
                with ls.device(0):
                    return (state[1] > converged) & (state[0] < newton_limit)

            def newton(state: Any) -> Any:
                k, _, cg_total, u = state
                cubic = blocks.map(lambda i: dt * (u[i] * u[i]))
                centre = blocks.map(lambda i: cubic[i] + (1 + 4 * dt))
                f = blocks.map(lambda i: old[i] - stencil(centre[i], u, i))
                diagonal = blocks.map(lambda i: centre[i] + 2.0 * cubic[i])
                ff = blocks.dot(f, f)
                with ls.device(0):
                    goal = ls.where(ff > converged, cg_tol**2 * ff, ff)
                trips, du = solve(
                    blocks, lambda p: blocks.map(lambda i: stencil(diagonal[i], p, i)), f, ff, goal, limit, window
                )
                u_new = blocks.map(lambda i: u[i] + du[i])
                with ls.device(0):
                    return k + 1, ff, cg_total + trips, u_new

            init = (0, math.inf, cg_total, old)
            k, _, cg_total, u = ls.while_loop(keep_going, newton, init, window=window, name="newton")
            with ls.device(0):
                return newton_total + k, cg_total, u

        init = (0, 0, blocks.map(lambda i: u0[i]))
        trips, (newton_total, cg_total, u) = counted(ls, steps, time_step, init, window, "time")
        with ls.device(0):
            return {"x": ls.stack(u), "iterations": cg_total, "newton": newton_total, "steps": trips}

    return fn, {"u0": uniform(1, n, columns), "limit": np.asarray(limit, np.int64)}


def cg(ls: Any, devices: int, *, n: int = 1024, tol: float = 1e-8, limit: int = 5000, window: int = 32) -> Workload:
    """Conjugate gradient for the 5-point Poisson problem on n x n points, in one strip for each device."""
    blocks = Blocks(ls, devices)
    edges = [d * n // devices for d in range(devices + 1)]

    def apply(p: list[Array]) -> list[Array]:
        first, last = blocks.map(lambda d: p[d][:1]), blocks.map(lambda d: p[d][-1:])

        def strip(d: int) -> Array:
            above = last[d - 1] if d > 0 else np.zeros((1, n))
            below = first[d + 1] if d < devices - 1 else np.zeros((1, n))
            tall, wide = ls.concatenate([above, p[d], below]), ls.pad(p[d], ((0, 0), (1, 1)))
            return 4.0 * p[d] - (wide[:, :-2] + wide[:, 2:] + tall[:-2] + tall[2:])

        return blocks.map(strip)

    def fn(b: Array, limit: Array) -> Outputs:
        strips = blocks.map(lambda d: b[edges[d] : edges[d + 1]])
        bb = blocks.dot(strips, strips)
        with ls.device(0):
            goal = tol**2 * bb
        k, x = solve(blocks, apply, strips, bb, goal, limit, window)
        with ls.device(0):
            return {"x": ls.concatenate(x), "iterations": k}

    return fn, {"b": uniform(2, n, n), "limit": np.asarray(limit, np.int64)}


def nested(
    ls: Any, devices: int, *, width: int = 64, sweeps: int = 50, limit: int = 5000, window: int = 32
) -> Workload:
    """Heat on a ring, `sweeps` sweeps between residual checks. The source never lets it settle, so all trips run."""
    blocks = Blocks(ls, devices)

    def fn(x0: Array, source: Array, limit: Array) -> Outputs:
        b = blocks.map(lambda d: source[d])

        def sweep(_: Array, x: list[Array]) -> list[Array]:
            return blocks.map(lambda d: 0.25 * (x[d - 1] + x[(d + 1) % devices]) + 0.5 * x[d] + b[d])

        def keep_going(state: Any) -> Array:
            with ls.device(0):
                return (state[1] > 1e-12) & (state[0] < limit)

        def body(state: Any) -> Any:
            k, _, total, old = state
            trips, x = counted(ls, sweeps, sweep, old, window, "sweep")
            change = blocks.map(lambda d: x[d] - old[d])
            residual = blocks.dot(change, change)
            with ls.device(0):
                return k + 1, residual, total + trips, x

        init = (0, math.inf, 0, blocks.map(lambda d: x0[d]))
        k, residual, total, x = ls.while_loop(keep_going, body, init, window=window, name="outer")
        with ls.device(0):
            return {"x": ls.stack(x), "iterations": total, "outer": k, "residual": residual}

    x0, source = uniform(3, devices, width), 1e-3 * uniform(4, devices, width)
    return fn, {"x0": x0, "source": source, "limit": np.asarray(limit, np.int64)}


def refine(
    ls: Any, devices: int, *, width: int = 64, rounds: int = 124, limit: int = 5000, window: int = 32
) -> Workload:
    """Message passing on the squarest torus: x^3 creeps towards the neighbours' mean plus a bias."""
    blocks = Blocks(ls, devices)
    across = devices // max(h for h in range(1, math.isqrt(devices) + 1) if devices % h == 0)

    def fn(x0: Array, bias: Array, limit: Array) -> Outputs:
        b = blocks.map(lambda d: bias[d])

        def update(x: list[Array], d: int) -> Array:
            row = d - d % across
            west, east = x[row + (d - 1) % across], x[row + (d + 1) % across]
            target = 0.25 * (west + east + x[d - across] + x[(d + across) % devices]) + b[d]
            y = x[d]
            for _ in range(rounds):
                y = y + 4e-6 * (target - y * y * y)
            return y

        init = blocks.map(lambda d: x0[d])
        k, x = counted(ls, limit, lambda _, x: blocks.map(lambda d: update(x, d)), init, window, "refine")
        with ls.device(0):
            return {"x": ls.stack(x), "iterations": k}

    x0, bias = uniform(5, devices, width), 2 * uniform(6, devices, width) - 1
    return fn, {"x0": x0, "bias": bias, "limit": np.asarray(limit, np.int64)}


def pipeline(ls: Any, devices: int, *, width: int = 64, limit: int = 5000, window: int = 32) -> Workload:
    """A signal through a chain of filters, one on each device. Only overlapping iterations keep more than one busy."""
    blocks = Blocks(ls, devices)

    def fn(frequency: Array, gain: Array, limit: Array) -> Outputs:
        g = blocks.map(lambda d: gain[d])

        def body(i: Array, state: list[Array]) -> list[Array]:
            with ls.device(0):
                value = ls.sin(i.astype(np.float64) * frequency)
            new = []
            for d in range(devices):
                with ls.device(d):
                    new.append(0.999 * state[d] + 0.001 * value)
                    value = value + g[d] * new[d]
            return new

        k, x = counted(ls, limit, body, blocks.map(lambda d: ls.zeros_like(g[d])), window, "pipeline")
        with ls.device(0):
            return {"x": ls.stack(x), "iterations": k}

    frequency, gain = 0.01 * uniform(7, width), uniform(8, devices, width) - 0.5
    return fn, {"frequency": frequency, "gain": gain, "limit": np.asarray(limit, np.int64)}


def beam(
    ls: Any, devices: int, *, words: int = 512, hidden: int = 64, beams: int = 8, limit: int = 256, window: int = 32
) -> Workload:
    """Beam search over a small recurrent model. Word 0 ends a beam, and grows likelier with each step."""
    blocks = Blocks(ls, devices)
    length, fan = limit, beams * devices
    end_word = np.where(np.arange(words) == 0, 1.0, 0.0)

    def only_first(n: int) -> Data:
        return np.where(np.arange(n) == 0, 0.0, -1e30)

    def fn(h0: Array, recur: Array, embed: Array, project: Array, limit: Array) -> Outputs:
        shards = blocks.map(lambda d: project[d])

        def keep_going(state: Any) -> Array:
            with ls.device(0):
                return ls.any(~state[1]) & (state[0] < limit)

        def body(state: Any) -> Any:
            t, ended, score, h, tokens = state

            def propose(d: int) -> tuple[Array, Array, Array]:
                logits = h @ shards[d]
                if d == 0:
                    logits = logits + 0.25 * (t.astype(np.float64) - 170.0) * end_word
                best, index = ls.top_k(logits, beams)
                return ls.logsumexp(logits, 1), best, index.astype(np.int64) + d * words

            norms, best, ids = (list(column) for column in zip(*blocks.map(propose)))
            with ls.device(0):
                gain = ls.concatenate(best, axis=1) - ls.logsumexp(ls.stack(norms), 0)[:, None]
                total = score[:, None] + ls.where(ended[:, None], only_first(fan), gain)
                score, pick = ls.top_k(ls.reshape(total, (beams * fan,)), beams)
                pick = pick.astype(np.int64)
                parent = pick // fan
                word = ls.take(ls.reshape(ls.concatenate(ids, axis=1), (beams * fan,)), pick, axis=0)
                word = ls.where(ls.take(ended, parent, axis=0), 0, word)
                h_new = ls.tanh(ls.take(h, parent, axis=0) @ recur + ls.take(embed, word, axis=0))
                tokens = ls.dynamic_update_slice(ls.take(tokens, parent, axis=0), word[:, None], (0, t))
                return t + 1, word == 0, score, h_new, tokens

        init = (0, np.zeros(beams, bool), only_first(beams), h0, np.zeros((beams, length), np.int64))
        t, _, score, _, tokens = ls.while_loop(keep_going, body, init, window=window, name="beam")
        return {"x": score, "tokens": tokens, "iterations": t}

    return fn, {
        "h0": 2 * uniform(9, beams, hidden) - 1,
        "recur": (2 * uniform(10, hidden, hidden) - 1) / math.sqrt(hidden),
        "embed": 2 * uniform(11, devices * words, hidden) - 1,
        "project": (2 * uniform(12, devices, hidden, words) - 1) * 8 / math.sqrt(hidden),
        "limit": np.asarray(limit, np.int64),
    }


def barrier(ls: Any, devices: int, *, limit: int = 5000, window: int = 32) -> Workload:
    """The empty loop: every device adds one to a scalar, and device 0 sends the mean back to all."""
    blocks = Blocks(ls, devices)

    def body(_: Array, x: Array) -> Array:
        parts = blocks.map(lambda d: x + 1.0)
        with ls.device(0):
            return ls.add_n(parts) / float(devices)

    def fn(x0: Array, limit: Array) -> Outputs:
        k, x = counted(ls, limit, body, x0, window, "barrier")
        return {"x": x, "iterations": k}

    return fn, {"x0": np.zeros(()), "limit": np.asarray(limit, np.int64)}
