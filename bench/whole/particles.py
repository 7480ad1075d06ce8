"""Particles, whose indices are computed in the run."""

from typing import Any

import numpy as np
import scipy.spatial

from .form import Array, Outputs, Program, State, near, pick


def particle_in_cell(xp: Any, scale: str, seed: int) -> Program:
    """The two-stream instability: particles put charge on a small periodic grid, and read the field back."""
    n, steps = pick(scale, (20_000, 20), (1_500_000, 100), (45_000_000, 8))
    cells, length, dt = 256, 10 * np.pi, 0.1
    dx = length / cells
    rng = np.random.default_rng(seed)
    x0 = rng.uniform(0, length, n)
    x0 = (x0 + 0.2 * np.sin(0.4 * x0)) % length
    v0 = np.where(np.arange(n) % 2, 1.5, -1.5) + 0.2 * rng.normal(size=n)

    def fn(x: Array, v: Array) -> Outputs:
        def step(s: State) -> State:
            k, _, x, v = s
            x = (x + dt * v) % length
            cell = xp.floor(x / dx)
            part = x / dx - cell
            i = cell.astype(np.int32) % cells
            j = (i + 1) % cells
            charge = 1 - xp.zeros(cells).at[i].add(1 - part).at[j].add(part) * (cells / n)
            field = dx * (xp.cumsum(charge) - 0.5 * charge)
            field = field - field.mean()
            return k + 1, field, x, v - dt * ((1 - part) * field[i] + part * field[j])

        k, field, x, v = xp.while_loop(lambda s: (s[0] < steps) & (xp.abs(s[1]).max() < 100), step,
                                       (0, xp.zeros(cells), x, v))
        return {"x": x, "v": v, "field": field, "steps": k}

    def check(out: Outputs) -> None:
        def field_of(x: Array) -> Array:
            count = np.zeros(cells + 2)
            for s in np.array_split(x, 1 + n // 1_000_000):
                i = (s / dx).astype(int)
                count += np.bincount(i, i + 1 - s / dx, cells + 2) + np.bincount(i + 1, s / dx - i, cells + 2)
            count[:2] += count[cells:]
            edge = dx * np.cumsum(1 - count[:cells] * cells / n)
            field = 0.5 * (edge + np.r_[0, edge[:-1]])
            return field - field.mean()

        x, v = np.asarray(out["x"]), np.asarray(out["v"])
        assert out["steps"] == steps and abs(v.mean() - v0.mean()) < 1e-9 and np.abs(v - v0).max() > 1e-2
        near(out["field"], field_of(x), 1e-7, "field")
        near(v @ v / n + np.mean(field_of(x) ** 2), v0 @ v0 / n + np.mean(field_of(x0) ** 2), 2e-2, "energy")

    return fn, {"x": x0, "v": v0}, check


def molecular_dynamics(xp: Any, scale: str, seed: int) -> Program:
    """A Lennard-Jones liquid in a periodic plane. Every ten steps, atoms are sorted into cells to list neighbours."""
    side, rebuilds = pick(scale, (36, 2), (320, 20), (1024, 20))
    n, box, cutoff, dt, room, listed = side * side, 1.2 * side, 2.5, 0.004, 14, 32
    cells = int(box / 3)
    rng = np.random.default_rng(seed)
    x0 = 1.2 * (np.stack(np.divmod(np.arange(n), side), axis=1) + rng.uniform(0.45, 0.55, (n, 2)))
    v0 = rng.normal(size=(n, 2))
    around = np.array([(i, j) for i in (-1, 0, 1) for j in (-1, 0, 1)], np.int32)
    pull = 48 * cutoff**-13 - 24 * cutoff**-7   # Taken off the force, so that it is continuous.

    def fn(x: Array, v: Array) -> Outputs:
        def offsets(x: Array, others: Array) -> State:
            d = x[:, None] - x[others]
            d = d - box * xp.round(d / box)
            return d, xp.where((others >= 0) & (others != xp.arange(n)[:, None]), (d * d).sum(axis=2), box**2)

        def neighbours(x: Array) -> Array:
            home = xp.floor(x * (cells / box)).astype(np.int32) % cells
            cell = home[:, 0] * cells + home[:, 1]
            order = xp.argsort(cell).astype(np.int32)
            count = xp.segment_sum(xp.ones(n, np.int32), cell, cells**2)
            slot = xp.arange(n) - (xp.cumsum(count) - count)[cell[order]]
            table = xp.full((cells**2, room), -1, np.int32).at[cell[order], slot].set(order)
            nearby = (home[:, None] + around) % cells
            others = table[nearby[..., 0] * cells + nearby[..., 1]].reshape(n, -1)
            return xp.take_along_axis(others, xp.top_k(-offsets(x, others)[1], listed)[1], axis=1)

        def forces(x: Array, others: Array) -> Array:
            d, r2 = offsets(x, others)
            inverse6 = 1 / r2**3
            size = xp.where(r2 < cutoff**2, (48 * inverse6 - 24) * inverse6 / r2 - pull / xp.sqrt(r2), 0)
            return (size[..., None] * d).sum(axis=1)

        def stretch(i: Array, s: State) -> State:
            others = neighbours(s[0])

            def verlet(j: Array, s: State) -> State:
                x, v, f = s
                x = x + dt * (v + 0.5 * dt * f)
                new = forces(x, others)
                return x, v + 0.5 * dt * (f + new), new

            return tuple(xp.fori_loop(0, 10, verlet, s))

        x, v, f = xp.fori_loop(0, rebuilds, stretch, (x, v, forces(x, neighbours(x))))
        return {"x": x, "v": v, "force": f}

    def check(out: Outputs) -> None:
        def measure(x: Array, v: Array) -> State:
            i, j = scipy.spatial.cKDTree(x % box, boxsize=box).query_pairs(cutoff, output_type="ndarray").T
            d = (x[i] - x[j] + box / 2) % box - box / 2
            r = np.hypot(*d.T)
            s = r**-6
            pairs = d.T * ((48 * s * s - 24 * s) / r - pull) / r
            energy = np.sum(4 * (s * s - s - cutoff**-12 + cutoff**-6) + pull * (r - cutoff)) + np.sum(v * v) / 2
            return np.stack([np.bincount(i, f, n) - np.bincount(j, f, n) for f in pairs], axis=1), energy / n

        x, v = np.asarray(out["x"]), np.asarray(out["v"])
        force, energy = measure(x, v)
        near(out["force"], force, 1e-9, "forces")
        assert abs(energy - measure(x0, v0)[1]) < 2e-3, "the energy drifted"
        assert np.abs(v.mean(0) - v0.mean(0)).max() < 1e-7 and np.std(x - x0) > 0.05

    return fn, {"x": x0, "v": v0}, check
