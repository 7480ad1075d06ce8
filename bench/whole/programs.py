"""Solvers written the plain way, on whole arrays and with no hints, each with a check that uses NumPy alone.

`xp` is the loomsplit module, or JAX under the same names.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import scipy.sparse as sp

Array = Any
State = tuple[Any, ...]
Outputs = dict[str, Array]
Operator = Callable[[Array], Array]
Program = tuple[Callable[..., Outputs], dict[str, Array], Callable[[Outputs], None]]  # Function, inputs and check.

SCALES = ("small", "full", "large")


def _pick(scale: str, small: Any, full: Any, large: Any) -> Any:
    return (small, full, large)[SCALES.index(scale)]


def _near(got: Array, want: Array, tol: float, what: str) -> None:
    error = np.max(np.abs(np.asarray(got) - want)) / max(np.max(np.abs(want)), 1e-300)
    assert error <= tol, f"{what}: off by {error:.3g}, allowed {tol:.3g}"


def _pcg(xp: Any, apply: Operator, precondition: Operator, b: Array, rtol: float, limit: int) -> State:
    goal = rtol**2 * (b @ b)

    def step(s: State) -> State:
        k, _, rz, x, r, p = s
        q = apply(p)
        alpha = rz / (p @ q)
        x, r = x + alpha * p, r - alpha * q
        z = precondition(r)
        rz_new = r @ z
        return k + 1, r @ r, rz_new, x, r, z + rz_new / rz * p

    z = precondition(b)
    k, _, _, x, _, _ = xp.while_loop(lambda s: (s[1] > goal) & (s[0] < limit), step,
                                     (0, b @ b, b @ z, xp.zeros_like(b), b, z))
    return x, k


def navier_stokes(xp: Any, scale: str, seed: int) -> Program:
    """Projection on a staggered grid in a free-slip box; the pressure comes from multigrid V-cycles."""
    n, steps = _pick(scale, (128, 4), (1024, 20), (5632, 10))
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
        _near(np.asarray(out["u"]) - u0, u0 * (decay - 1), 0.05, "change of u")
        c = np.cos(2 * w * centres)
        _near(out["p"], (amplitude * decay) ** 2 / 4 * (c[:, None] + c), 50 * h * h + 1e-5, "pressure")
        assert out["cycles"] < 30 * steps

    return fn, {"u": u0, "v": v0}, check


def lattice_boltzmann(xp: Any, scale: str, seed: int) -> Program:
    """D2Q9 flow through a porous medium, until the mean velocity settles. The medium repeats, which the check uses."""
    tile = 44
    tiles, inner, rounds = _pick(scale, (2, 10, 3), (15, 25, 10), (82, 10, 5))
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
        _near(out["ux"], np.tile(sum(a * g for a, g in zip(cx, f)) / sum(f), (tiles, tiles)), 1e-8, "ux")

    return fn, {"solid": np.tile(grain, (tiles, tiles))}, check


def fem_newton(xp: Any, scale: str, seed: int) -> Program:
    """-eps div(grad u / sqrt(1 + |grad u|^2)) + u + u^3 = f on triangles: Newton, with CG by gather and scatter-add."""
    m, eps, tol = _pick(scale, (50, 10.0, 1e-8), (450, 100.0, 1e-8), (2460, 4.0, 1e-5))
    rng = np.random.default_rng(seed)
    n = m * m
    grid = np.arange(n, dtype=np.int32).reshape(m, m)
    xy = np.stack(np.divmod(np.arange(n), m), axis=1) + rng.uniform(-0.2, 0.2, (n, 2))
    a, b, c, d = grid[:-1, :-1].ravel(), grid[1:, :-1].ravel(), grid[1:, 1:].ravel(), grid[:-1, 1:].ravel()
    flip = rng.random(len(a)) < 0.5
    tri = np.stack([a, b, np.where(flip, d, c), np.where(flip, b, a), c, d], axis=1).reshape(-1, 3)
    order = np.argsort(np.arange(n) + rng.uniform(0, 500, n))       # numbered with locality but no pattern
    number = np.empty(n, np.int32)
    number[order] = np.arange(n)
    xy, tri = xy[order], number[tri]
    source = 3 * np.sin(xy[:, 0] / 23) * np.cos(xy[:, 1] / 17) + rng.normal(size=n)

    def fn(xy: Array, tri: Array, source: Array) -> Outputs:
        corners = xy[tri]
        edge = xp.roll(corners, 1, axis=1) - xp.roll(corners, -1, axis=1)
        twice = edge[:, 0, 0] * edge[:, 1, 1] - edge[:, 0, 1] * edge[:, 1, 0]
        grad = xp.stack([-edge[..., 1], edge[..., 0]], axis=-1) / twice[:, None, None]
        area = 0.5 * xp.abs(twice)

        def assemble(local: Array) -> Array:
            return xp.zeros(n).at[tri].add(local)

        mass = assemble(xp.broadcast_to(area[:, None] / 3, tri.shape))

        def slopes(u: Array) -> State:
            g = xp.einsum("eid,ei->ed", grad, u[tri])
            return xp.einsum("eid,ed->ei", grad, g), 1 / xp.sqrt(1 + (g * g).sum(axis=1))

        def residual(u: Array) -> Array:
            t, k = slopes(u)
            return assemble((eps * area * k)[:, None] * t) + mass * (u + u**3 - source)

        def newton(s: State) -> State:
            it, total, _, u, r = s
            t, k = slopes(u)
            ke = (eps * area * k)[:, None, None] * (
                xp.einsum("eid,ejd->eij", grad, grad) - (k**2)[:, None, None] * t[:, :, None] * t[:, None, :])
            react = mass * (1 + 3 * u**2)
            diagonal = assemble(xp.diagonal(ke, axis1=1, axis2=2)) + react
            du, its = _pcg(xp, lambda p: assemble(xp.einsum("eij,ej->ei", ke, p[tri])) + react * p,
                           lambda r: r / diagonal, -r, 1e-2, 500)
            u = u + du
            r = residual(u)
            return it + 1, total + its, xp.linalg.norm(r), u, r

        r = residual(xp.zeros(n))
        start = xp.linalg.norm(r)
        it, total, _, u, _ = xp.while_loop(lambda s: (s[2] > tol * start) & (s[0] < 25), newton,
                                           (0, 0, start, xp.zeros(n), r))
        return {"u": u, "newton": it, "cg": total}

    def check(out: Outputs) -> None:
        u, r, mass = np.asarray(out["u"]), np.zeros(n), np.zeros(n)
        for t in np.array_split(tri, 1 + len(tri) // 2_000_000):
            x, y, v = xy[:, 0][t.T], xy[:, 1][t.T], u[t.T]
            det = (x[1] - x[0]) * (y[2] - y[0]) - (x[2] - x[0]) * (y[1] - y[0])
            bx = np.array([y[1] - y[2], y[2] - y[0], y[0] - y[1]]) / det
            by = np.array([x[2] - x[1], x[0] - x[2], x[1] - x[0]]) / det
            gx, gy = (bx * v).sum(0), (by * v).sum(0)
            flux = eps * np.abs(det) / 2 / np.sqrt(1 + gx * gx + gy * gy)
            for i in range(3):
                r += np.bincount(t[:, i], flux * (bx[i] * gx + by[i] * gy), n)
                mass += np.bincount(t[:, i], np.abs(det) / 6, n)
        left = np.linalg.norm(r + mass * (u + u**3 - source)) / np.linalg.norm(mass * source)
        assert left < 2 * tol, f"residual {left:.3g}"

    return fn, {"xy": xy, "tri": tri, "source": source}, check


def amg_cg(xp: Any, scale: str, seed: int) -> Program:
    """CG with a smoothed-aggregation V-cycle on 3-D diffusion with rough coefficients, in inverse iteration."""
    m, solves = _pick(scale, (18, 2), (63, 12), (195, 5))
    rng = np.random.default_rng(seed)
    n = m**3
    k = [np.exp(rng.uniform(-1, 1, (m + 1, m, m))) for _ in range(3)]
    k = [np.moveaxis(a, 0, axis) for axis, a in enumerate(k)]
    centre, bands, offsets = np.zeros(n), [], []
    for axis, a in enumerate(k):
        low, high = np.delete(a, m, axis), np.delete(a, 0, axis)
        centre += (low + high).ravel()
        np.moveaxis(high, axis, 0)[-1] = 0
        stride = m ** (2 - axis)
        bands += [-high.ravel()[:-stride]] * 2
        offsets += [stride, -stride]
    A = sp.diags([centre] + bands, [0] + offsets, format="csr")
    del k, bands
    inputs, level, side, depth = {"b": rng.normal(size=n)}, A, m, 0
    while side > 8:
        coarse = -(-side // 3)
        i = np.arange(side) // 3
        group = ((i[:, None, None] * coarse + i[:, None]) * coarse + i).ravel()
        T = sp.csr_matrix((np.ones(side**3), group, np.arange(side**3 + 1)), (side**3, coarse**3))
        P = (T - sp.diags(0.66 / level.diagonal()) @ (level @ T)).tocsr()
        P.sort_indices()
        inputs[f"A{depth}"], inputs[f"P{depth}"] = level, P
        level = (P.T.tocsr() @ (level @ P)).tocsr()
        level.sort_indices()
        side, depth = coarse, depth + 1
    inputs["coarsest"] = np.linalg.inv(level.toarray())

    def fn(b: Array, coarsest: Array, **h: Array) -> Outputs:
        scales = [0.7 / h[f"A{d}"].diagonal() for d in range(depth)]

        def cycle(r: Array, d: int = 0) -> Array:
            if d == depth:
                return coarsest @ r
            A, P = h[f"A{d}"], h[f"P{d}"]
            x = scales[d] * r
            x = x + P @ cycle(P.T @ (r - A @ x), d + 1)
            return x + scales[d] * (r - A @ x)

        def solve(i: Array, s: State) -> State:
            total, _, x = s
            rhs = x / xp.linalg.norm(x)
            x, its = _pcg(xp, lambda p: h["A0"] @ p, cycle, rhs, 1e-9, 200)
            return total + its, rhs, x

        total, rhs, x = xp.fori_loop(0, solves, solve, (0, b, b))
        return {"x": x, "rhs": rhs, "cg": total}

    def check(out: Outputs) -> None:
        x, rhs = np.asarray(out["x"]), np.asarray(out["rhs"])
        assert abs(np.linalg.norm(rhs) - 1) < 1e-9 and np.linalg.norm(A @ x - rhs) < 1e-8
        assert rhs @ (A @ rhs) < 0.6 * centre.mean() and out["cg"] < 60 * solves

    return fn, inputs, check


def kmeans(xp: Any, scale: str, seed: int) -> Program:
    """Lloyd's method."""
    n, limit = _pick(scale, (5_000, 20), (400_000, 100), (12_000_000, 40))
    d, k = 8, 24
    rng = np.random.default_rng(seed)
    points = rng.normal(size=(n, d))
    points += rng.normal(size=(40, d))[rng.integers(0, 40, n)]

    def fn(points: Array, centres: Array) -> Outputs:
        def step(s: State) -> State:
            it, _, _, old = s
            distance = (points**2).sum(axis=1)[:, None] - 2 * points @ old.T + (old**2).sum(axis=1)
            label = xp.argmin(distance, axis=1)
            count = xp.segment_sum(xp.ones(n), label, k)
            new = xp.segment_sum(points, label, k) / xp.maximum(count, 1)[:, None]
            return it + 1, xp.abs(new - old).max(), old, new

        it, _, old, new = xp.while_loop(lambda s: (s[1] > 1e-9) & (s[0] < limit), step, (0, 1.0, centres, centres))
        return {"centres": new, "previous": old, "iterations": it}

    def check(out: Outputs) -> None:
        def lloyd(c: Array) -> State:
            sums, count, cost = np.zeros((k, d)), np.zeros(k), 0.0
            for x in np.array_split(points, 1 + n // 20_000):
                score = (c * c).sum(1) - 2 * x @ c.T
                label = score.argmin(1)
                sums += np.stack([np.bincount(label, x[:, j], k) for j in range(d)], axis=1)
                count += np.bincount(label, minlength=k)
                cost += score.min(1).sum()
            return sums / count[:, None], cost

        want, cost = lloyd(np.asarray(out["previous"]))
        _near(out["centres"], want, 1e-9, "centres")
        assert out["iterations"] > 5 and cost < lloyd(points[:k])[1]

    return fn, {"points": points, "centres": points[:k].copy()}, check


def shortest_paths(xp: Any, scale: str, seed: int) -> Program:
    """Bellman-Ford from several landmarks, on a power-law graph given as a list of edges."""
    n, landmarks = _pick(scale, (2_000, 3), (200_000, 24), (6_000_000, 3))
    edges = 10 * n
    rng = np.random.default_rng(seed)
    name = rng.permutation(n).astype(np.int32)
    src = np.sort(name[(n * rng.random(edges) ** 2.5).astype(np.int32)])
    dst = name[(n * rng.random(edges) ** 2.5).astype(np.int32)]
    length = rng.uniform(0.1, 1, edges)
    starts = name[:landmarks].copy()

    def fn(src: Array, dst: Array, length: Array, starts: Array) -> Outputs:
        def search(rounds: Array, start: Array) -> State:
            def relax(s: State) -> State:
                k, _, d = s
                new = d.at[dst].min(d[src] + length)
                return k + 1, xp.any(new < d), new

            rounds, _, d = xp.while_loop(lambda s: s[1], relax, (rounds, True, xp.full(n, np.inf).at[start].set(0.0)))
            return rounds, d

        rounds, distance = xp.scan(search, 0, starts)
        return {"distance": distance, "rounds": rounds}

    def check(out: Outputs) -> None:
        for i in (0, landmarks - 1):
            d = np.asarray(out["distance"])[i]
            offer, have = d[src] + length, d[dst]
            assert d[starts[i]] == 0 and np.all(have <= offer)
            tight = np.isinf(d)
            tight[dst[have == offer]] = tight[starts[i]] = True
            assert tight.all() and np.isfinite(d).mean() > 0.5

    return fn, {"src": src, "dst": dst, "length": length, "starts": starts}, check


def particle_in_cell(xp: Any, scale: str, seed: int) -> Program:
    """The two-stream instability: particles put charge on a small periodic grid, and read the field back."""
    n, steps = _pick(scale, (20_000, 20), (1_500_000, 100), (45_000_000, 8))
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
        _near(out["field"], field_of(x), 1e-7, "field")
        _near(v @ v / n + np.mean(field_of(x) ** 2), v0 @ v0 / n + np.mean(field_of(x0) ** 2), 2e-2, "energy")

    return fn, {"x": x0, "v": v0}, check


PROGRAMS = {f.__name__: f for f in (
    navier_stokes, lattice_boltzmann, fem_newton, amg_cg, kmeans, shortest_paths, particle_in_cell)}
