"""Solvers that grow with the cores, and the least that the network has to do for one of their iterations.

Their arrays are made in the graph, so no client needs much memory. Each stops after `trips` iterations at the latest.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

import loomsplit

from .whole.form import Array, Outputs, State

ls: Any = loomsplit


@dataclass
class Growing:
    fn: Callable[[Array], Outputs]  # Of `trips`. One output is "iterations".
    sums: int  # Waits for all machines, one after another.
    link_bytes: Callable[[int], float]  # That each of so many machines sends.
    loop: str = "loop"  # Whose iterations count.


def _uniform(key: int, shape: tuple[int, ...]) -> Array:
    return ls.random.uniform(ls.random.key(key), shape)


def _around(u: Array) -> Array:
    return sum(ls.roll(u, step, axis) for axis in range(3) for step in (1, -1))


def _faces(side: int, machines: int) -> float:
    """The bytes of the faces of a machine's tile of a cube."""
    return float(8 * 2 * min(3, np.log2(machines)) * (side**3 / machines) ** (2 / 3))


def implicit_heat(points: int) -> Growing:
    """Time, Newton's method and CG in a periodic cube. An iteration is one of CG."""
    side, dt = round(points ** (1 / 3)), 100.0

    def solve(diagonal: Array, b: Array, most: Array) -> State:
        goal = 1e-8 * ls.sum(b * b)

        def step(s: State) -> State:
            k, rr, x, r, p = s
            q = diagonal * p - dt * _around(p)
            alpha = rr / ls.sum(p * q)
            x, r = x + alpha * p, r - alpha * q
            new = ls.sum(r * r)
            return k + 1, new, x, r, r + new / rr * p

        first = 0, ls.sum(b * b), ls.zeros_like(b), b, b
        k, _, x, _, _ = ls.while_loop(lambda s: (s[1] > goal) & (s[0] < most), step, first)
        return x, k

    def fn(trips: Array) -> Outputs:
        def advance(_: Array, s: State) -> State:
            total, old = s

            def residual(u: Array) -> Array:
                return old - (1 + 6 * dt) * u + dt * _around(u) - u * u * u

            def newton(c: State) -> State:
                total, _, u = c
                change, k = solve(1 + 6 * dt + 3 * u * u, residual(u), trips - total)
                return total + k, ls.max(ls.abs(residual(u + change))), u + change

            total, _, u = ls.while_loop(lambda c: (c[1] > 1e-9) & (c[0] < trips), newton, (total, 1.0, old))
            return total, u

        first = _uniform(0 * trips, (side,) * 3)
        total, u = ls.fori_loop(0, 2, advance, (0, first))
        return {"iterations": total, "sum": ls.sum(first * u)}

    return Growing(fn, 2, lambda machines: _faces(side, machines), "loop_3")


def hub_ranks(points: int) -> Growing:
    """Ranks four topics on a graph with an edge for each point. A quarter of the edges lead far, mostly to hubs."""
    n = points // 4

    def fn(trips: Array) -> Outputs:
        source, draw = ls.repeat(ls.arange(n), 4), _uniform(0 * trips, (4 * n,))
        far = (n * draw**3).astype(np.int64) * 1_000_003 % n
        target = ls.where(ls.arange(4 * n) % 4 == 0, far, (source + 1 + (1000 * draw).astype(np.int64)) % n)
        prior = _uniform(0 * trips + 1, (n, 4))
        prior = prior / ls.sum(prior, axis=0)

        def step(s: State) -> State:
            k, _, rank = s
            terms = rank[source] + 1e-3 * (rank[target] - rank[source])
            new = 0.15 * prior + 0.85 / 4 * ls.segment_sum(terms, target, n)
            new = new / ls.sum(new, axis=0)
            return k + 1, ls.sum(ls.abs(new - rank)), new

        k, _, rank = ls.while_loop(lambda s: (s[1] > 1e-9) & (s[0] < trips), step, (0, 1.0, prior))
        return {"iterations": k, "sum": ls.sum(prior * rank)}

    # A far edge sends its source's row of 32 bytes. Its target's row is there already.
    return Growing(fn, 3, lambda machines: 32 * n / machines * (1 - 1 / machines))


def drifting_charges(points: int) -> Growing:
    """Charges drift in their own field, which comes from four V-cycles a step in a periodic cube."""
    side = min((m << e for m in (4, 5, 6, 7) for e in range(1, 12)), key=lambda s: abs(math.log(s**3 / points)))
    shape, n = (side,) * 3, side**3

    def smooth(p: Array, f: Array) -> Array:
        for _ in range(3):
            p = (p + _around(p) + f) / 7
        return p

    def v_cycle(p: Array, f: Array) -> Array:
        m = p.shape[0]
        if m < 8:
            return ls.fori_loop(0, 10, lambda _, p: smooth(p, f - f.mean()), p)
        p = smooth(p, f)
        left = (f + _around(p) - 6 * p).reshape(m // 2, 2, m // 2, 2, m // 2, 2).sum(axis=(1, 3, 5)) / 2
        e = v_cycle(ls.zeros_like(left), left)
        return smooth(p + ls.repeat(ls.repeat(ls.repeat(e, 2, axis=0), 2, axis=1), 2, axis=2) / 2, f)

    def fn(trips: Array) -> Outputs:
        def advance(_: Array, s: State) -> State:
            x, potential = s
            cell = ls.floor(x).astype(np.int64)
            places = [tuple((cell[:, axis] + (corner >> axis & 1)) % side for axis in range(3)) for corner in range(8)]
            charge = ls.zeros(shape)
            for at in places:
                charge = charge.at[at].add(0.125)
            potential = ls.fori_loop(0, 4, lambda _, p: v_cycle(p, charge - 1), potential)
            push = ls.stack([ls.roll(potential, 1, axis) - ls.roll(potential, -1, axis) for axis in range(3)], axis=3)
            return x + 0.05 * sum(push[at] for at in places), potential

        first = ls.stack(ls.unravel_index(ls.arange(n), shape), axis=1) + 4 * _uniform(0 * trips, (n, 3))
        x, _ = ls.fori_loop(0, trips, advance, (first, ls.zeros(shape)))
        return {"iterations": trips, "sum": ls.sum(x * x)}

    # In faces: seven halos a level in each cycle, one for the field, its three parts where charges stray, and terms.
    return Growing(fn, 6, lambda machines: (4 * 7 * 4 / 3 + 1 + 3 * 2 + 4) * _faces(side, machines))


# With the points for each core, and the iterations whose bits are compared.
GROWING = {"implicit_heat": (implicit_heat, 600_000, 10), "hub_ranks": (hub_ranks, 500_000, 2),
           "drifting_charges": (drifting_charges, 500_000, 1)}
