"""Six more solvers, in the form of form.py. They show whether gains carry over, so never tune anything to them."""

from typing import Any

import numpy as np
import scipy.sparse as sp
import scipy.spatial
import scipy.special

from .form import Array, Outputs, Program, Solver, State, near, pick


def _reference_triangle(order: int) -> State:
    """Evenly spaced nodes, those on each face in turn, the two derivative matrices, and the lift from the faces."""
    pairs = [(i, j) for i in range(order + 1) for j in range(order + 1 - i)]
    (a, b), along, factorial = np.array(pairs).T, np.arange(order + 1), scipy.special.factorial
    r, s = a[:, None] / order, b[:, None] / order
    faces = np.array([[pairs.index(p) for p in ((k, 0), (order - k, k), (0, order - k))] for k in range(order + 1)]).T
    basis, edge_basis = np.linalg.inv(r**a * s**b), np.linalg.inv((along[:, None] / order) ** along)
    dr, ds = a * r ** np.maximum(a - 1, 0) * s**b @ basis, b * r**a * s ** np.maximum(b - 1, 0) @ basis
    p, q = a[:, None] + a, b[:, None] + b
    mass = basis.T @ (factorial(p) * factorial(q) / factorial(p + q + 2)) @ basis
    edge_mass = edge_basis.T @ (1 / (along[:, None] + along + 1)) @ edge_basis
    lift = np.linalg.solve(mass, np.hstack([np.eye(len(pairs))[:, face] @ edge_mass for face in faces]))
    return np.hstack([1 - r - s, r, s]), faces, dr, ds, lift


def maxwell_galerkin(xp: Any, scale: str, seed: int) -> Program:
    """Light in a metal cavity, by Hesthaven and Warburton's nodal discontinuous Galerkin method on cubic triangles.

    The steps are Carpenter and Kennedy's low-storage Runge-Kutta method.
    """
    m, steps = pick(scale, (20, 12), (250, 60), (900, 50))
    dt, (weights, faces, dr, ds, lift) = 0.03, _reference_triangle(3)
    stages = [(0.0, 1432997174477 / 9575080441755),
              (-567301805773 / 1357537059087, 5161836677717 / 13612068292357),
              (-2404267990393 / 2016746695238, 1720146321549 / 2090206949498),
              (-3550918686646 / 2091501179385, 3134564353537 / 4481467310338),
              (-1275806237668 / 842570457699, 2277821191437 / 14882151754819)]
    rng = np.random.default_rng(seed)
    xy = np.stack(np.divmod(np.arange((m + 1) ** 2), m + 1), axis=1)
    xy = xy + (xy % m > 0) * rng.uniform(-0.15, 0.15, xy.shape)
    i, j = np.divmod(np.arange(m * m), m)
    morton = sum((i >> k & 1) << 2 * k + 1 | (j >> k & 1) << 2 * k for k in range(m.bit_length()))
    a = (i * (m + 1) + j)[np.argsort(morton)]
    b, c, d, flip = a + m + 1, a + m + 2, a + 1, rng.random(m * m) < 0.5
    tri = np.stack([a, b, np.where(flip, d, c), np.where(flip, b, a), c, d], axis=1).reshape(-1, 3)
    tail, head = tri.ravel(), np.roll(tri, -1, axis=1).ravel()
    twin = np.asarray(sp.csr_matrix((1 + np.arange(tri.size), (tail, head)))[head, tail]).reshape(-1, 3, 1) - 1
    own = len(weights) * np.arange(len(tri))[:, None, None] + faces
    across = np.where(twin < 0, own, len(weights) * (twin // 3) + faces[twin[..., 0] % 3, ::-1]).astype(np.int32)
    x, y = xy[tri, 0] @ weights.T, xy[tri, 1] @ weights.T
    kx, ky = np.pi * (m // 5) / m, np.pi * (m // 7) / m
    ez0 = np.sin(kx * x) * np.sin(ky * y)

    def fn(ez: Array, corners: Array, across: Array, wall: Array) -> Outputs:
        edge = xp.roll(corners, -1, axis=1) - corners
        xr, yr, xs, ys = edge[:, 0, :1], edge[:, 0, 1:], -edge[:, 2, :1], -edge[:, 2, 1:]
        jacobian, length = xr * ys - xs * yr, xp.linalg.norm(edge, axis=2, keepdims=True)
        nx, ny = edge[..., 1:] / length, -edge[..., :1] / length

        def gradient(u: Array) -> State:
            ur, us = u @ dr.T, u @ ds.T
            return (ys * ur - yr * us) / jacobian, (xr * us - xs * ur) / jacobian

        def lifted(flux: Array) -> Array:
            return (0.5 * length * flux).reshape(len(tri), -1) @ lift.T / jacobian

        def rates(hx: Array, hy: Array, ez: Array) -> State:
            dhx, dhy, dez = (u[:, faces] - u.ravel()[across] for u in (hx, hy, ez))
            dez = xp.where(wall, 2 * ez[:, faces], dez)
            normal, (ez_x, ez_y) = nx * dhx + ny * dhy, gradient(ez)
            return (lifted(ny * dez + normal * nx - dhx) - ez_y,
                    lifted(normal * ny - nx * dez - dhy) + ez_x,
                    lifted(ny * dhx - nx * dhy - dez) + gradient(hy)[0] - gradient(hx)[1])

        def step(i: Array, fields: State) -> State:
            change = [xp.zeros_like(u) for u in fields]
            for keep, gain in stages:
                change = [keep * old + dt * rate for old, rate in zip(change, rates(*fields))]
                fields = tuple(u + gain * du for u, du in zip(fields, change))
            return fields

        hx, hy, ez = xp.fori_loop(0, steps, step, (xp.zeros_like(ez), xp.zeros_like(ez), ez))
        return {"hx": hx, "hy": hy, "ez": ez}

    def check(out: Outputs) -> None:  # The start is one of the cavity's modes.
        w = np.hypot(kx, ky)
        swing = np.sin(w * dt * steps) / w
        near(out["ez"], ez0 * np.cos(w * dt * steps), 1e-2, "Ez")
        near(out["hx"], -ky * swing * np.sin(kx * x) * np.cos(ky * y), 2e-2, "Hx")
        near(out["hy"], kx * swing * np.cos(kx * x) * np.sin(ky * y), 2e-2, "Hy")

    return fn, {"ez": ez0, "corners": xy[tri], "across": across, "wall": twin < 0}, check


def particle_filter(xp: Any, scale: str, seed: int) -> Program:
    """Tracks a target by Gordon, Salmond and Smith's bootstrap filter, with Kitagawa's systematic resampling."""
    n, steps = pick(scale, (20_000, 12), (1_000_000, 100), (16_000_000, 150))
    move, kick, noise = np.eye(4) + 0.5 * np.eye(4, k=2), 0.3 * np.kron([[0.125], [0.5]], np.eye(2)), 2.0
    rng = np.random.default_rng(seed)
    target, sightings = rng.normal(size=4), np.zeros((steps, 2))
    for t in range(steps):
        target = move @ target + kick @ rng.normal(size=2)
        sightings[t] = target[:2] + noise * rng.normal(size=2)

    def fn(cloud: Array, sightings: Array) -> Outputs:
        def resample(cloud: Array, log_weight: Array, key: Array) -> State:
            ends = xp.floor(n * xp.cumsum(xp.exp(log_weight)) + xp.random.uniform(key)).astype(np.int32)
            parent = xp.cumsum(xp.zeros(n + 1, np.int32).at[xp.minimum(ends[:-1], n)].add(1))[:n]
            return cloud[parent], xp.full(n, -np.log(n))

        def step(s: State, seen: Array) -> State:
            cloud, log_weight, key = s
            key, for_kicks, for_resampling = xp.random.split(key, 3)
            cloud = cloud @ move.T + xp.random.normal(for_kicks, (n, 2)) @ kick.T
            log_weight = log_weight - 0.5 * ((cloud[:, :2] - seen) ** 2).sum(axis=1) / noise**2
            evidence = xp.logsumexp(log_weight)
            log_weight = log_weight - evidence
            weight = xp.exp(log_weight)
            mean, uneven = weight @ cloud, weight @ weight > 2 / n
            variance = weight @ (cloud - mean) ** 2
            cloud, log_weight = xp.cond(uneven, resample, lambda c, w, _: (c, w), cloud, log_weight, for_resampling)
            return (cloud, log_weight, key), (mean, variance, evidence - np.log(2 * np.pi * noise**2), uneven)

        start = cloud, xp.full(n, -np.log(n)), xp.random.key(seed)
        _, (mean, variance, evidence, resampled) = xp.scan(step, start, sightings)
        return {"mean": mean, "variance": variance, "evidence": evidence, "resampled": resampled}

    def check(out: Outputs) -> None:  # The model is linear and Gaussian, so Kalman's filter is exact.
        mean, spread, errors = np.zeros(4), np.eye(4), []
        for t, seen in enumerate(sightings):
            mean, spread = move @ mean, move @ spread @ move.T + kick @ kick.T
            surprise, scatter = seen - mean[:2], spread[:2, :2] + noise**2 * np.eye(2)
            gain = np.linalg.solve(scatter, spread[:2]).T
            mean, spread = mean + gain @ surprise, spread - gain @ spread[:2]
            evidence = -(surprise @ np.linalg.solve(scatter, surprise) + np.log(np.linalg.det(2 * np.pi * scatter))) / 2
            errors.append([*(out["mean"][t] - mean) / np.sqrt(np.diag(spread)),
                           *out["variance"][t] / np.diag(spread) - 1, out["evidence"][t] - evidence])
        worst = np.mean(np.abs(errors), axis=0).max() * np.sqrt(n)
        assert worst < 15, f"off by {worst:.3g} times the error of independent samples"
        assert 0 < np.sum(out["resampled"]) < steps

    return fn, {"cloud": rng.standard_normal((n, 4)), "sightings": sightings}, check


def ldpc_decoding(xp: Any, scale: str, seed: int) -> Program:
    """Gallager's sum-product decoding of an irregular parity-check code, for a batch of frames at several noise levels.

    Each frame's syndrome is known, as in Slepian-Wolf coding.
    """
    n, frames, sigmas = pick(scale, (1_200, 6, [0.6, 0.68]), (16_200, 48, [0.72, 0.75, 0.78, 0.8]),
                             (64_800, 192, [0.8, 0.81, 0.82, 0.83, 0.84, 0.85, 0.86]))
    checks, limit = n // 2, 100
    rng = np.random.default_rng(seed)
    bit = rng.permutation(np.repeat(np.arange(n, dtype=np.int32), np.where(np.arange(n) < n // 5, 8, 3)))
    parity = np.sort(np.r_[np.arange(6 * checks) // 6, rng.integers(0, checks, len(bit) - 6 * checks)]).astype(np.int32)
    sent, noise = rng.integers(0, 2, (n, frames), np.int32), rng.normal(size=(n, frames))
    code = sp.csr_matrix((np.ones(len(bit), np.int32), (parity, bit)), (checks, n))
    syndrome = code @ sent % 2

    def fn(bit: Array, parity: Array, syndrome: Array, received: Array) -> Outputs:
        def phi(x: Array) -> Array:
            return -xp.log(xp.tanh(0.5 * xp.clip(x, 1e-12, 28)))

        def odd(flags: Array) -> Array:
            return (xp.segment_sum(flags.astype(np.int32), parity, checks) + syndrome) % 2 == 1

        def decode(_: None, channel: State) -> State:
            prior = 2 * channel[0] / channel[1] ** 2

            def sweep(s: State) -> State:
                k, unsolved, needed, belief, to_bit = s
                to_check = belief[bit] - to_bit
                doubt, negative = phi(xp.abs(to_check)), to_check < 0
                size = phi(xp.segment_sum(doubt, parity, checks)[parity] - doubt)
                to_bit = xp.where(odd(negative)[parity] ^ negative, -size, size)
                belief = prior + xp.segment_sum(to_bit, bit, n)
                return k + 1, odd(belief[bit] < 0).any(axis=0), needed + unsolved, belief, to_bit

            start = 0, xp.ones(frames, bool), xp.zeros(frames, np.int32), prior, xp.zeros((len(bit), frames))
            _, _, needed, belief, _ = xp.while_loop(lambda s: s[1].any() & (s[0] < limit), sweep, start)
            return None, (belief < 0, needed)

        _, (decoded, sweeps) = xp.scan(decode, None, (received, xp.asarray(sigmas)))
        return {"decoded": decoded, "sweeps": sweeps}

    received = 1 - 2 * sent + np.array(sigmas)[:, None, None] * noise

    def check(out: Outputs) -> None:  # Every bit is recovered, and one frame takes as many sweeps by the tanh rule.
        assert np.all(np.asarray(out["decoded"]) == sent), "some bits are wrong"
        prior = belief = 2 * received[-1, :, 0] / sigmas[-1] ** 2
        to_bit, starts, sweeps = np.zeros(len(bit)), np.searchsorted(parity, np.arange(checks)), 0
        while np.any(code @ (belief < 0) % 2 != syndrome[:, 0]) and sweeps < limit:
            t = np.tanh((belief[bit] - to_bit) / 2)
            others = ((1 - 2 * syndrome[:, 0]) * np.multiply.reduceat(t, starts))[parity] / t
            to_bit = 2 * np.arctanh(np.clip(others, 1e-12 - 1, 1 - 1e-12))
            belief, sweeps = prior + np.bincount(bit, to_bit, n), sweeps + 1
        assert out["sweeps"][-1, 0] == sweeps, f"{out['sweeps'][-1, 0]} sweeps, not {sweeps}"

    return fn, {"bit": bit, "parity": parity, "syndrome": syndrome, "received": received}, check


def heat_adi(xp: Any, scale: str, seed: int) -> Program:
    """Nonlinear heat flow in an insulated block, by Douglas's alternating directions, with Thomas's line solves."""
    shape, steps = pick(scale, ((26, 22, 18), 5), ((144, 128, 112), 50), ((384, 320, 288), 60))
    dt = 0.5
    rng = np.random.default_rng(seed)
    x, y, z = np.ogrid[:shape[0], :shape[1], :shape[2]]
    u0 = 1 + 0.8 * np.sin(x / 5) * np.cos(y / 7) * np.sin(z / 4 + rng.random())
    material = rng.uniform(0.3, 1, shape)

    def fn(u: Array, material: Array) -> Outputs:
        def thomas(lower: Array, diagonal: Array, upper: Array, right: Array) -> Array:
            def eliminate(last: State, row: State) -> State:
                a, b, c, d = row
                pivot = b - a * last[0]
                new = c / pivot, (d - a * last[1]) / pivot
                return new, new

            def substitute(following: Array, row: State) -> State:
                value = row[1] - row[0] * following
                return value, value

            zero = xp.zeros_like(right[0])
            _, rows = xp.scan(eliminate, (zero, zero), (lower, diagonal, upper, right))
            return xp.scan(substitute, zero, rows, reverse=True)[1]

        def step(s: State, _: None) -> State:
            u = s[1]
            k, ends, links, change = material * (1 + 0.5 * u**2), ((1, 1), (0, 0), (0, 0)), [], xp.zeros_like(u)
            for axis in range(3):
                along = xp.moveaxis(k, axis, 0)
                links.append(xp.pad(0.5 * dt * (along[1:] + along[:-1]), ends))
                flux = links[axis] * xp.pad(xp.diff(xp.moveaxis(u, axis, 0), axis=0), ends)
                change = change + xp.moveaxis(xp.diff(flux, axis=0), 0, axis)
            for axis, link in enumerate(links):
                lower, upper = -0.5 * link[:-1], -0.5 * link[1:]
                change = xp.moveaxis(thomas(lower, 1 - lower - upper, upper, xp.moveaxis(change, axis, 0)), 0, axis)
            return (u, u + change), xp.var(u + change)

        (old, u), variance = xp.scan(step, (u, u), length=steps)
        return {"old": old, "u": u, "variance": variance}

    def check(out: Outputs) -> None:  # Heat stays and evens out, and the last step solves the factored equation.
        old, u = np.asarray(out["old"]), np.asarray(out["u"])
        k = material * (1 + old * old / 2)

        def inflow(v: Array, axis: int) -> Array:
            sides = np.clip(np.arange(shape[axis]) + [[-1], [1]], 0, shape[axis] - 1)
            return sum(dt / 2 * (k + k.take(side, axis)) * (v.take(side, axis) - v) for side in sides)

        left = u - old
        for axis in (2, 1, 0):
            left = left - inflow(left, axis) / 2
        near(left, sum(inflow(old, axis) for axis in range(3)), 1e-9, "the last step")
        near(u.mean(), u0.mean(), 1e-12, "heat")
        near(out["variance"][-2:], np.array([old.var(), u.var()]), 1e-9, "variance")
        assert np.all(np.diff(np.r_[u0.var(), out["variance"]]) < 0)

    return fn, {"u": u0, "material": material}, check


def sinkhorn(xp: Any, scale: str, seed: int) -> Program:
    """Entropic optimal transport between two samples, by Sinkhorn's scaling (after Cuturi) in the log domain."""
    n, m = pick(scale, (150, 130), (2_600, 2_200), (11_000, 9_000))
    eps, tol, limit = 0.25, 1e-8, 2_000
    rng = np.random.default_rng(seed)
    x, y = rng.normal(size=(n, 5)), rng.normal(size=(m, 5)) * np.linspace(0.6, 1.4, 5)
    y[:, 0] += rng.choice([-1.5, 1.5], m)
    cost = scipy.spatial.distance.cdist(x, y, "sqeuclidean")
    supply, demand = rng.dirichlet(np.full(n, 4.0)), rng.dirichlet(np.full(m, 4.0))

    def fn(cost: Array, supply: Array, demand: Array) -> Outputs:
        def step(s: State) -> State:
            k, _, f, g = s
            f = eps * (xp.log(supply) - xp.logsumexp((g - cost) / eps, axis=1))
            new = eps * (xp.log(demand) - xp.logsumexp((f[:, None] - cost) / eps, axis=0))
            return k + 1, demand @ xp.abs(xp.expm1((g - new) / eps)), f, new

        k, _, f, g = xp.while_loop(lambda s: (s[1] > tol) & (s[0] < limit), step, (0, 1.0, xp.zeros(n), xp.zeros(m)))
        return {"f": f, "g": g, "cost": (xp.exp((f[:, None] + g - cost) / eps) * cost).sum(), "iterations": k}

    def check(out: Outputs) -> None:  # Only one plan of this form has both marginals.
        plan = np.exp((np.add.outer(out["f"], out["g"]) - cost) / eps)
        left = np.abs(plan.sum(axis=1) - supply).sum() + np.abs(plan.sum(axis=0) - demand).sum()
        assert left < 2 * tol, f"marginals off by {left:.3g}"
        near(out["cost"], np.vdot(plan, cost), 1e-9, "cost")

    return fn, {"cost": cost, "supply": supply, "demand": demand}, check


def baum_welch(xp: Any, scale: str, seed: int) -> Program:
    """Fits a hidden Markov model to many sequences of symbols, by Baum and Welch's method with Rabiner's scaling."""
    length, sequences, rounds = pick(scale, (40, 60, 6), (400, 800, 50), (1_000, 5_000, 100))
    states, symbols = 16, 48
    rng = np.random.default_rng(seed)
    alphabet, hidden = rng.integers(0, symbols, (states, 10)), rng.integers(0, states, sequences)
    seen = np.zeros((length, sequences), np.int32)
    for t in range(length):
        seen[t] = alphabet[hidden, rng.integers(0, 10, sequences)]
        hidden = np.where(rng.random(sequences) < 0.85, hidden, (hidden + rng.integers(1, 4, sequences)) % states)
    guess = {"first": np.full(states, 1 / states),
             "move": 0.5 * np.eye(states) + 0.5 * rng.dirichlet(np.full(states, 5.0), states),
             "emit": rng.dirichlet(np.full(symbols, 2.0), states)}

    def fn(seen: Array, first: Array, move: Array, emit: Array) -> Outputs:
        def improve(counts: State, _: None) -> State:
            model = first, move, emit = tuple(c / c.sum(axis=-1, keepdims=True) for c in counts)
            chance = emit.T[seen]

            def forward(predicted: Array, chance: Array) -> State:
                joint = predicted * chance
                total = joint.sum(axis=1, keepdims=True)
                alpha = joint / total
                return alpha @ move, (alpha, total)

            def backward(beta: Array, scaled: Array) -> State:
                return (scaled * beta) @ move.T, beta

            _, (alpha, total) = xp.scan(forward, xp.broadcast_to(first, (sequences, states)), chance)
            scaled = chance / total
            _, beta = xp.scan(backward, xp.ones((sequences, states)), scaled, reverse=True)
            gamma = alpha * beta
            moves = move * xp.einsum("tsi,tsj->ij", alpha[:-1], (scaled * beta)[1:])
            emissions = xp.segment_sum(gamma.reshape(-1, states), seen.ravel(), symbols).T
            return (gamma[0].sum(axis=0), moves, emissions), (model, xp.log(total).sum())

        counts, (models, likelihood) = xp.scan(improve, (first, move, emit), length=rounds)
        return {"likelihood": likelihood, **{name: history[-1] for name, history in zip(guess, models)},
                **{f"{name}_counts": c for name, c in zip(guess, counts)}}

    def check(out: Outputs) -> None:  # By Fisher's identity the counts are a gradient, which a complex step measures.
        direction = {name: np.random.default_rng(seed).normal(size=a.shape) for name, a in guess.items()}
        first, move, emit = (np.asarray(out[name]) * (1 + 1e-20j * direction[name]) for name in guess)
        p, likelihood = first[:, None], 0j
        for row in seen:
            p = p * emit[:, row]
            likelihood += np.log(p.sum(axis=0)).sum()
            p = move.T @ (p / p.sum(axis=0))
        slope = sum(np.vdot(out[f"{name}_counts"], direction[name]) for name in guess)
        near(out["likelihood"][-1], likelihood.real, 1e-10, "likelihood")
        assert abs(slope - 1e20 * likelihood.imag) < 1e-10 * seen.size, "the counts are not the gradient"
        assert np.all(np.diff(out["likelihood"]) > 1e-10 * likelihood.real) and likelihood.real > out["likelihood"][0]

    return fn, {"seen": seen, **guess}, check


HELD_OUT: dict[str, Solver] = {f.__name__: f for f in (
    maxwell_galerkin, particle_filter, ldpc_decoding, heat_adi, sinkhorn, baum_welch)}
