"""Stencils on regular grids."""

from typing import Any

import numpy as np
import scipy.ndimage

from .form import Array, Outputs, Program, State, near, pick


def navier_stokes(xp: Any, scale: str, seed: int) -> Program:
    """Projection on a staggered grid in a free-slip box; the pressure comes from multigrid V-cycles."""
    n, steps = pick(scale, (128, 4), (1024, 20), (5632, 10))
    h, nu = 1.0 / n, 0.05 / n
    dt = 0.1 * h
    rng = np.random.default_rng(seed)
    amplitude, w = rng.uniform(0.8, 1.2), np.pi * 2
    faces, centres = np.arange(n + 1) * h, (np.arange(n) + 0.5) * h
    u0 = amplitude * np.outer(np.sin(w * faces), np.cos(w * centres))
    v0 = -amplitude * np.outer(np.cos(w * centres), np.sin(w * faces))

    def ghost(a: Array, axis: int) -> Array:
        if axis == 0:
            return xp.concatenate([a[:1], a, a[-1:]], axis=0)
        return xp.concatenate([a[:, :1], a, a[:, -1:]], axis=1)

    def laplacian(p: Array) -> Array:
        g = ghost(ghost(p, 0), 1)
        return g[2:, 1:-1] + g[:-2, 1:-1] + g[1:-1, 2:] + g[1:-1, :-2] - 4 * p

    def smooth(p: Array, f: Array, sweeps: int) -> Array:
        for _ in range(sweeps):
            p = p + 0.2 * (laplacian(p) - f)
        return p

    def v_cycle(p: Array, f: Array) -> Array:
        m = p.shape[0]
        if m <= 12:
            return xp.fori_loop(0, 150, lambda i, p: smooth(p, f, 1), p)
        p = smooth(p, f, 3)
        coarse = (f - laplacian(p)).reshape(m // 2, 2, m // 2, 2).sum(axis=(1, 3))
        e = v_cycle(xp.zeros_like(coarse), coarse)
        return smooth(p + xp.repeat(xp.repeat(e, 2, axis=0), 2, axis=1), f, 3)

    def fn(u: Array, v: Array) -> Outputs:
        def step(i: Array, s: State) -> State:
            u, v, _, cycles = s
            ug, vg = ghost(u, 1), ghost(v, 0)
            uu, vv = (0.5 * (u[1:] + u[:-1])) ** 2, (0.5 * (v[:, 1:] + v[:, :-1])) ** 2
            uv = 0.25 * (ug[:, 1:] + ug[:, :-1]) * (vg[1:] + vg[:-1])
            du = -(uu[1:] - uu[:-1] + uv[1:-1, 1:] - uv[1:-1, :-1]) / h + nu / h**2 * (
                u[2:] + u[:-2] + ug[1:-1, 2:] + ug[1:-1, :-2] - 4 * u[1:-1])
            dv = -(vv[:, 1:] - vv[:, :-1] + uv[1:, 1:-1] - uv[:-1, 1:-1]) / h + nu / h**2 * (
                v[:, 2:] + v[:, :-2] + vg[2:, 1:-1] + vg[:-2, 1:-1] - 4 * v[:, 1:-1])
            u, v = u.at[1:-1].add(dt * du), v.at[:, 1:-1].add(dt * dv)
            f = (u[1:] - u[:-1] + v[:, 1:] - v[:, :-1]) * (h / dt)
            size = xp.linalg.norm(f)

            def cycle(c: State) -> State:
                p = v_cycle(c[2], f)
                return c[0] + 1, xp.linalg.norm(f - laplacian(p)), p

            k, _, p = xp.while_loop(lambda c: (c[1] > 1e-6 * size) & (c[0] < 30), cycle, (0, size, xp.zeros_like(f)))
            u = u.at[1:-1].add(-dt / h * (p[1:] - p[:-1]))
            v = v.at[:, 1:-1].add(-dt / h * (p[:, 1:] - p[:, :-1]))
            return u, v, p, cycles + k

        u, v, p, cycles = xp.fori_loop(0, steps, step, (u, v, xp.zeros((n, n)), 0))
        return {"u": u, "p": p - p.mean(), "cycles": cycles}

    def check(out: Outputs) -> None:  # The Taylor-Green vortex
        decay = np.exp(-2 * nu * w**2 * dt * steps)
        near(np.asarray(out["u"]) - u0, u0 * (decay - 1), 0.05, "change of u")
        c = np.cos(2 * w * centres)
        near(out["p"], (amplitude * decay) ** 2 / 4 * (c[:, None] + c), 50 * h * h + 1e-5, "pressure")
        assert out["cycles"] < 30 * steps

    return fn, {"u": u0, "v": v0}, check


def lattice_boltzmann(xp: Any, scale: str, seed: int) -> Program:
    """D2Q9 flow through a porous medium, until the mean velocity settles. The medium repeats, which the check uses."""
    tile = 44
    tiles, inner, rounds = pick(scale, (2, 10, 3), (15, 25, 10), (82, 10, 5))
    cx, cy = np.array([0, 1, 0, -1, 0, 1, -1, -1, 1]), np.array([0, 0, 1, 0, -1, 1, 1, -1, -1])
    weight = np.array([4 / 9] + [1 / 9] * 4 + [1 / 36] * 4)
    opposite = np.array([0, 3, 4, 1, 2, 7, 8, 5, 6])
    c = np.stack([cx, cy], axis=1).astype(float)
    rng = np.random.default_rng(seed)
    grain = np.kron(rng.random((tile // 4, tile // 4)) < 0.15, np.ones((4, 4))) > 0
    omega, force = 1.2, 1e-5

    def fn(solid: Array) -> Outputs:
        def velocity(f: Array) -> State:
            rho = f.sum(axis=0)
            return rho, xp.einsum("qd,qxy->dxy", c, f) / rho

        def step(i: Array, f: Array) -> Array:
            rho, u = velocity(f)
            cu = 3 * xp.einsum("qd,dxy->qxy", c, u)
            feq = weight[:, None, None] * rho * (1 + cu + 0.5 * cu**2 - 1.5 * (u**2).sum(axis=0))
            out = f - omega * (f - feq) + (3 * force * weight * cx)[:, None, None]
            out = xp.where(solid, f[opposite], out)
            return xp.stack([xp.roll(out[q], (int(cx[q]), int(cy[q])), axis=(0, 1)) for q in range(9)])

        def advance(s: State) -> State:
            k, _, mean, f = s
            f = xp.fori_loop(0, inner, step, f)
            new = velocity(f)[1][0].mean()
            return k + 1, xp.abs(new - mean) / xp.abs(new), new, f

        f = weight[:, None, None] * xp.ones((9,) + solid.shape)
        k, _, _, f = xp.while_loop(lambda s: (s[1] > 1e-9) & (s[0] < rounds), advance, (0, 1.0, 0.0, f))
        return {"ux": velocity(f)[1][0], "rounds": k}

    def check(out: Outputs) -> None:
        assert out["rounds"] == rounds
        f = [np.full(grain.shape, w) for w in weight]
        for _ in range(inner * rounds):
            rho = sum(f)
            ux, uy = sum(a * g for a, g in zip(cx, f)) / rho, sum(a * g for a, g in zip(cy, f)) / rho
            new = []
            for q in range(9):
                e = cx[q] * ux + cy[q] * uy
                feq = weight[q] * rho * (1 + 3 * e + 4.5 * e * e - 1.5 * (ux * ux + uy * uy))
                g = np.where(grain, f[opposite[q]], f[q] + omega * (feq - f[q]) + 3 * force * weight[q] * cx[q])
                new.append(np.roll(g, (cx[q], cy[q]), (0, 1)))
            f = new
        near(out["ux"], np.tile(sum(a * g for a, g in zip(cx, f)) / sum(f), (tiles, tiles)), 1e-8, "ux")

    return fn, {"solid": np.tile(grain, (tiles, tiles))}, check


def seismic(xp: Any, scale: str, seed: int) -> Program:
    """Sound in faulted rock: eighth-order differences on a 3-D grid in float32, recorded by scattered receivers."""
    shape, steps = pick(scale, ((28, 24, 20), 12), ((224, 192, 128), 400), ((512, 448, 256), 400))
    taps = [-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560]
    rng = np.random.default_rng(seed)
    x, y, z = np.ogrid[:shape[0], :shape[1], :shape[2]]
    horizon = (6 + 5 * np.sin(x / 31) * np.cos(y / 23) + 9 * (x > 0.8 * y + 10)).astype(np.int32)
    courant2 = np.repeat(np.sort(rng.uniform(0.15, 0.4, shape[2] // 8 + 4)) ** 2, 8).astype(np.float32)[horizon + z]
    u0 = rng.standard_normal([s // 4 for s in shape], np.float32).repeat(4, 0).repeat(4, 1).repeat(4, 2)
    receivers = rng.integers(0, (shape[0], shape[1], 4), (200, 3)).astype(np.int32)

    def fn(u: Array, courant2: Array, receivers: Array) -> Outputs:
        def laplacian(u: Array) -> Array:
            g, (a, b, c) = xp.pad(u, 4), shape
            total = 3 * taps[0] * u
            for k in (1, 2, 3, 4):
                for o in (4 - k, 4 + k):
                    total = total + taps[k] * (g[o:o + a, 4:-4, 4:-4] + g[4:-4, o:o + b, 4:-4] + g[4:-4, 4:-4, o:o + c])
            return total

        def step(s: State, _: None) -> State:
            old, u = s
            new = 2 * u - old + courant2 * laplacian(u)
            return (u, new), new[receivers[:, 0], receivers[:, 1], receivers[:, 2]]

        (old, u), traces = xp.scan(step, (u, u), length=steps)
        return {"old": old, "u": u, "traces": traces}

    def check(out: Outputs) -> None:  # Leapfrog keeps an energy, and at first a receiver hears only what is near.
        def curvature(u: Array) -> Array:
            return sum(scipy.ndimage.correlate1d(u, taps[:0:-1] + taps, axis, mode="constant") for axis in range(3))

        def energy(old: Array, u: Array) -> Array:
            return np.sum((u - old) ** 2 / courant2 - u * curvature(old), dtype=float)

        last, traces = np.asarray(out["u"]), np.asarray(out["traces"])
        near(energy(np.asarray(out["old"]), last), energy(u0, u0), 1e-4, "energy")
        assert np.array_equal(traces[-1], last[tuple(receivers.T)]) and len(traces) == steps
        for r in (0, len(receivers) - 1):
            low = np.maximum(receivers[r] - 36, 0)
            around = tuple(slice(a, b) for a, b in zip(low, receivers[r] + 37))
            old = u = u0[around].astype(float)
            for heard in traces[:40, r]:
                old, u = u, 2 * u - old + courant2[around] * curvature(u)
                assert abs(heard - u[tuple(receivers[r] - low)]) < 1e-3, f"receiver {r}"

    return fn, {"u": u0, "courant2": courant2, "receivers": receivers}, check
