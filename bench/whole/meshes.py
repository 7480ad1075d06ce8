"""Unstructured meshes and sparse matrices."""

from typing import Any

import numpy as np
import scipy.sparse as sp

from .form import Array, Operator, Outputs, Program, State, near, pick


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


def fem_newton(xp: Any, scale: str, seed: int) -> Program:
    """-eps div(grad u / sqrt(1 + |grad u|^2)) + u + u^3 = f on triangles: Newton, with CG by gather and scatter-add."""
    m, eps, tol = pick(scale, (50, 10.0, 1e-8), (450, 100.0, 1e-8), (2460, 4.0, 1e-5))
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
    m, solves = pick(scale, (18, 2), (63, 12), (195, 5))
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


def _triangle_mesh(m: int, rng: np.random.Generator) -> tuple[Array, dict[str, Array]]:
    """Cell centres, and the faces of 2 m^2 uneven triangles. Normals point out of `left`, and are as long as faces."""
    z = np.add.outer(np.arange(m + 1), 1j * np.arange(m + 1)).ravel()
    z += rng.uniform(-0.2, 0.2, 2 * len(z)).view(complex)
    i, j = np.divmod(np.arange(m * m), m)
    a = (i * (m + 1) + j)[np.argsort(i // 48 * m + j // 48 + rng.random(m * m))]    # in patches, as a mesher leaves it
    b, c, d, flip = a + m + 1, a + m + 2, a + 1, rng.random(m * m) < 0.5
    tri = np.stack([a, b, np.where(flip, d, c), np.where(flip, b, a), c, d], axis=1).reshape(-1, 3)
    tail, head = tri.ravel(), np.roll(tri, -1, axis=1).ravel()
    key = np.minimum(tail, head) * len(z) + np.maximum(tail, head)
    order = np.argsort(key, kind="stable")
    pair = np.flatnonzero(np.diff(key[order]) == 0)
    twin = np.full(len(key), -1, np.int32)
    twin[order[pair]], twin[order[pair + 1]] = order[pair + 1], order[pair]
    inner, outer = np.flatnonzero(twin > np.arange(len(key))), np.flatnonzero(twin < 0)
    normal = (-1j * (z[head] - z[tail])).view(float).reshape(-1, 2)
    p, q, r = z[tri.T]
    return (p + q + r) / 3, {
        "area": 0.5 * ((q - p).conj() * (r - p)).imag,
        "left": (inner // 3).astype(np.int32), "right": twin[inner] // 3, "normal": normal[inner],
        "wall": (outer // 3).astype(np.int32), "wall_normal": normal[outer]}


def euler_volumes(xp: Any, scale: str, seed: int) -> Program:
    """Gas in a closed box, by finite volumes on triangles: Rusanov fluxes and Heun steps as long as is stable."""
    m, steps = pick(scale, (40, 10), (560, 100), (1600, 120))
    gamma, cfl = 1.4, 0.3
    centre, mesh = _triangle_mesh(m, np.random.default_rng(seed))
    dense = np.sin(centre.real / 7) * np.cos(centre.imag / 5) > 0.4
    q0 = np.where(dense[:, None], [1.0, 0, 0, 2.5], [0.25, 0, 0, 0.5])

    def fn(q: Array, area: Array, left: Array, right: Array, normal: Array, wall: Array, wall_normal: Array) -> Outputs:
        length = xp.linalg.norm(normal, axis=1)

        def primitives(q: Array) -> State:
            u = q[:, 1:3] / q[:, :1]
            p = (gamma - 1) * (q[:, 3] - 0.5 * q[:, 0] * (u * u).sum(axis=1))
            return u, p, xp.sqrt(gamma * p / q[:, 0])

        def rate(q: Array) -> Array:
            u, p, sound = primitives(q)

            def side(cell: Array) -> State:
                un, push = (u[cell] * normal).sum(axis=1)[:, None], p[cell][:, None]
                flux = q[cell] * un + xp.concatenate([xp.zeros_like(un), push * normal, push * un], axis=1)
                return flux, xp.abs(un) + (sound[cell] * length)[:, None]

            (fl, sl), (fr, sr) = side(left), side(right)
            flux = 0.5 * (fl + fr - xp.maximum(sl, sr) * (q[right] - q[left]))
            net = xp.zeros_like(q).at[left].add(-flux).at[right].add(flux)
            return net.at[wall, 1:3].add(-p[wall][:, None] * wall_normal) / area[:, None]

        def step(q: Array, _: None) -> State:
            u, _, sound = primitives(q)
            dt = cfl * xp.min(xp.sqrt(area) / (xp.linalg.norm(u, axis=1) + sound))
            guess = q + dt * rate(q)
            return 0.5 * (q + guess + dt * rate(guess)), dt

        q, dt = xp.scan(step, q, length=steps)
        return {"q": q, "dt": dt}

    def check(out: Outputs) -> None:  # Mass and energy stay, and a corner is run again with its surroundings frozen.
        q, area, far = np.asarray(out["q"]), mesh["area"], np.maximum(centre.real, centre.imag)
        near((area @ q)[[0, 3]], (area @ q0)[[0, 3]], 1e-9, "mass and energy")
        near(out["dt"][0], cfl * np.sqrt(area * q0[:, 0] / (gamma * (gamma - 1) * q0[:, 3])).min(), 1e-12, "dt")
        kept = np.flatnonzero(far < 84)
        faces, walls = (far[mesh["left"]] < 82) & (far[mesh["right"]] < 82), far[mesh["wall"]] < 82
        a, b, w = (np.searchsorted(kept, c) for c in (mesh["left"][faces], mesh["right"][faces], mesh["wall"][walls]))
        (nx, ny), (wx, wy), free = mesh["normal"][faces].T, mesh["wall_normal"][walls].T, (far[kept] < 80) / area[kept]

        def slope(s: Array) -> Array:
            rho, mx, my, e = s
            p = (gamma - 1) * (e - (mx * mx + my * my) / (2 * rho))
            fx = np.array([rho * mx, mx * mx + rho * p, mx * my, (e + p) * mx]) / rho
            fy = np.array([rho * my, mx * my, my * my + rho * p, (e + p) * my]) / rho
            speed = np.maximum(*(np.abs(mx[c] * nx + my[c] * ny) / rho[c]
                                 + np.sqrt(gamma * p[c] / rho[c] * (nx * nx + ny * ny)) for c in (a, b)))
            flux = ((fx[:, a] + fx[:, b]) * nx + (fy[:, a] + fy[:, b]) * ny + speed * (s[:, a] - s[:, b])) / 2
            net = np.array([np.bincount(b, f, len(kept)) - np.bincount(a, f, len(kept)) for f in flux])
            net[1:3] -= [np.bincount(w, p[w] * n, len(kept)) for n in (wx, wy)]
            return net * free

        s = q0[kept].T.copy()
        for dt in out["dt"]:
            first = slope(s)
            s = s + dt / 2 * (first + slope(s + dt * first))
        assert q[:, 0].min() > 0.1 and np.min(out["dt"]) > out["dt"][0] / 3
        near(q[far < 40], s.T[far[kept] < 40], 1e-9, "the corner")

    return fn, {"q": q0, **mesh}, check
