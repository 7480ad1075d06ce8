"""Six more solvers in the form of programs.py. They show whether gains carry over, so never tune anything to them."""

from typing import Any

import numpy as np
import scipy.ndimage
import scipy.sparse as sp
import scipy.spatial
import scipy.special

from .programs import Array, Outputs, Program, State, _near, _pick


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
    m, steps = _pick(scale, (40, 10), (560, 100), (1600, 120))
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
        _near((area @ q)[[0, 3]], (area @ q0)[[0, 3]], 1e-9, "mass and energy")
        _near(out["dt"][0], cfl * np.sqrt(area * q0[:, 0] / (gamma * (gamma - 1) * q0[:, 3])).min(), 1e-12, "dt")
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
        _near(q[far < 40], s.T[far[kept] < 40], 1e-9, "the corner")

    return fn, {"q": q0, **mesh}, check


def molecular_dynamics(xp: Any, scale: str, seed: int) -> Program:
    """A Lennard-Jones liquid in a periodic plane. Every ten steps, atoms are sorted into cells to list neighbours."""
    side, rebuilds = _pick(scale, (36, 2), (320, 20), (1024, 20))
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
            near = (home[:, None] + around) % cells
            others = table[near[..., 0] * cells + near[..., 1]].reshape(n, -1)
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
        _near(out["force"], force, 1e-9, "forces")
        assert abs(energy - measure(x0, v0)[1]) < 2e-3, "the energy drifted"
        assert np.abs(v.mean(0) - v0.mean(0)).max() < 1e-7 and np.std(x - x0) > 0.05

    return fn, {"x": x0, "v": v0}, check


def pagerank(xp: Any, scale: str, seed: int) -> Program:
    """The power method on a crawl. Most links stay within a site, and the others favour the pages found first."""
    n, damping = _pick(scale, 3_000, 500_000, 4_000_000), 0.9
    rng = np.random.default_rng(seed)
    degree = np.minimum(8 * rng.pareto(1.6, n), n // 10).astype(np.int32)
    starts = np.r_[0, np.cumsum(degree)]
    target = np.repeat(np.arange(n, dtype=np.int32) // 500 * 500, degree)
    target += (500 * rng.random(len(target)) ** 2).astype(np.int32)
    away = np.flatnonzero(rng.random(len(target)) < 0.15)
    target[away] = n * rng.random(len(away)) ** 6
    links = sp.csr_matrix((np.ones(len(target)), target, starts), (n, n))
    links.sum_duplicates()

    def fn(links: Array, topics: Array) -> Outputs:
        out = links @ xp.ones(n)
        share = xp.where(out > 0, 1 / xp.maximum(out, 1), 0)

        def solve(total: Array, topic: Array) -> State:
            def step(s: State) -> State:
                k, _, rank = s
                new = damping * (links.T @ (rank * share))
                new = new + (1 - new.sum()) * topic
                return k + 1, xp.abs(new - rank).sum(), new

            k, _, rank = xp.while_loop(lambda s: (s[1] > 1e-10) & (s[0] < 300), step, (0, 1.0, topic))
            return total + k, rank

        total, rank = xp.scan(solve, 0, topics)
        return {"rank": rank, "best": xp.top_k(rank, 20)[1], "iterations": total}

    topics = rng.random((4, n)) ** 8
    topics /= topics.sum(axis=1, keepdims=True)

    def check(out: Outputs) -> None:
        for rank, best, topic in zip(np.asarray(out["rank"]), np.asarray(out["best"]), topics, strict=True):
            jumping = 1 - damping + damping * rank[degree == 0].sum()
            left = np.abs(damping * (links.T @ (rank / np.maximum(degree, 1))) + jumping * topic - rank).sum()
            assert left < 2e-10, f"residual {left:.3g}"
            assert np.array_equal(rank[best], np.sort(rank)[:-21:-1])

    return fn, {"links": links, "topics": topics}, check


def als(xp: Any, scale: str, seed: int) -> Program:
    """Alternating least squares on ratings in order of arrival, of which a few items get a large part."""
    n, sweeps = _pick(scale, (8_000, 6), (1_000_000, 32), (8_000_000, 40))
    users, items, rank, ridge = n // 40, n // 200, 8, 0.02
    rng = np.random.default_rng(seed)
    user = rng.permutation(users).astype(np.int32)[(users * rng.random(n) ** 2).astype(int)]
    item = rng.permutation(items).astype(np.int32)[(items * rng.random(n) ** 4).astype(int)]
    rating = 0.1 * rng.normal(size=n)
    for _ in range(rank):
        rating += 0.5 * rng.normal(size=users)[user] * rng.normal(size=items)[item]

    def fn(user: Array, item: Array, rating: Array, v: Array) -> Outputs:
        def fit(ids: Array, count: int, known: Array) -> Array:
            gram = xp.segment_sum(known[:, :, None] * known[:, None, :], ids, count)
            weight = ridge * (1 + xp.segment_sum(xp.ones(n), ids, count))
            right = xp.segment_sum(known * rating[:, None], ids, count)
            return xp.linalg.solve(gram + weight[:, None, None] * xp.eye(rank), right[..., None])[..., 0]

        def sweep(s: State, _: None) -> State:
            u = fit(user, users, s[1][item])
            v = fit(item, items, u[user])
            return (u, v), xp.sqrt(xp.mean(((u[user] * v[item]).sum(axis=1) - rating) ** 2))

        (u, v), errors = xp.scan(sweep, (xp.zeros((users, rank)), v), length=sweeps)
        return {"u": u, "v": v, "errors": errors}

    def check(out: Outputs) -> None:  # The items' factors are the best for the users', and they explain the ratings.
        u, v = np.asarray(out["u"]), np.asarray(out["v"])
        miss = rating - sum(a[user] * b[item] for a, b in zip(u.T, v.T))
        weight = ridge * (1 + np.bincount(item, minlength=items))
        _near(v, sp.coo_matrix((miss, (item, user)), (items, users)) @ u / weight[:, None], 1e-8, "items' factors")
        _near(out["errors"][-1], np.sqrt(np.mean(miss**2)), 1e-9, "error")
        assert out["errors"][-1] < 0.3 * rating.std()

    return fn, {"user": user, "item": item, "rating": rating, "v": rng.normal(size=(items, rank))}, check


def seismic(xp: Any, scale: str, seed: int) -> Program:
    """Sound in faulted rock: eighth-order differences on a 3-D grid in float32, recorded by scattered receivers."""
    shape, steps = _pick(scale, ((28, 24, 20), 12), ((224, 192, 128), 400), ((512, 448, 256), 400))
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
        _near(energy(np.asarray(out["old"]), last), energy(u0, u0), 1e-4, "energy")
        assert np.array_equal(traces[-1], last[tuple(receivers.T)]) and len(traces) == steps
        for r in (0, len(receivers) - 1):
            low = np.maximum(receivers[r] - 36, 0)
            near = tuple(slice(a, b) for a, b in zip(low, receivers[r] + 37))
            old = u = u0[near].astype(float)
            for heard in traces[:40, r]:
                old, u = u, 2 * u - old + courant2[near] * curvature(u)
                assert abs(heard - u[tuple(receivers[r] - low)]) < 1e-3, f"receiver {r}"

    return fn, {"u": u0, "courant2": courant2, "receivers": receivers}, check


def logistic_lbfgs(xp: Any, scale: str, seed: int) -> Program:
    """Multinomial logistic regression on a tall dense matrix, by L-BFGS with a backtracking line search."""
    n, d = _pick(scale, (1_500, 24), (48_000, 256), (440_000, 256))
    classes, memory, ridge, tol = 16, 8, 1e-4, 1e-6
    rng = np.random.default_rng(seed)
    features = rng.standard_normal((n, d))
    features *= np.geomspace(2, 0.05, d)
    truth = rng.normal(size=(d, classes)) * 2 / np.sqrt(d)
    labels = np.argmax(features @ truth + rng.gumbel(size=(n, classes)), axis=1).astype(np.int32)

    def fn(features: Array, labels: Array) -> Outputs:
        wanted = labels[:, None] == xp.arange(classes)

        def evaluate(w: Array) -> State:
            score = features @ w.reshape(d, classes)
            log_p = score - xp.logsumexp(score, axis=1, keepdims=True)
            loss = -xp.take_along_axis(log_p, labels[:, None], axis=1).mean() + 0.5 * ridge * (w @ w)
            return loss, (features.T @ (xp.exp(log_p) - wanted.astype(float))).ravel() / n + ridge * w

        def iterate(state: State) -> State:
            k, w, loss, g, s, y, rho, stretch = state   # The newest pair comes first, and rho is 0 for unused ones.
            p, alphas = -g, []
            for i in range(memory):
                alphas.append(rho[i] * (s[i] @ p))
                p = p - alphas[i] * y[i]
            p = stretch * p
            for i in reversed(range(memory)):
                p = p + (alphas[i] - rho[i] * (y[i] @ p)) * s[i]
            t, new_loss, new_g = xp.while_loop(lambda c: (c[1] > loss + 1e-4 * c[0] * (g @ p)) & (c[0] > 1e-6),
                                               lambda c: (c[0] / 2, *evaluate(w + c[0] / 2 * p)),
                                               (1.0, *evaluate(w + p)))
            ds, dy = t * p, new_g - g
            s, y, rho = (xp.roll(a, 1, axis=0).at[0].set(b) for a, b in ((s, ds), (y, dy), (rho, 1 / (ds @ dy))))
            return k + 1, w + ds, new_loss, new_g, s, y, rho, (ds @ dy) / (dy @ dy)

        w, empty = xp.zeros(d * classes), xp.zeros((memory, d * classes))
        k, w, loss, *_ = xp.while_loop(lambda s: (xp.linalg.norm(s[3]) > tol) & (s[0] < 600), iterate,
                                       (0, w, *evaluate(w), empty, empty, xp.zeros(memory), 1.0))
        return {"w": w.reshape(d, classes), "loss": loss, "iterations": k}

    def check(out: Outputs) -> None:
        w = np.asarray(out["w"])
        p = scipy.special.softmax(features @ w, axis=1)
        _near(out["loss"], ridge / 2 * np.sum(w * w) - np.log(p[np.arange(n), labels]).mean(), 1e-10, "loss")
        p[np.arange(n), labels] -= 1
        left = np.linalg.norm(features.T @ p / n + ridge * w)
        assert left < 2 * tol, f"gradient {left:.3g}"

    return fn, {"features": features, "labels": labels}, check


HELD_OUT = {f.__name__: f for f in (euler_volumes, molecular_dynamics, pagerank, als, seismic, logistic_lbfgs)}
