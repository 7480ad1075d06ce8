"""Short programs of other shapes than the solvers': networks, scans, dense algebra and random numbers."""

from typing import Any

import numpy as np
import scipy.ndimage
import scipy.special

from .form import Array, Outputs, Program, Solver, State, near, pick


def minibatch_adam(xp: Any, scale: str, seed: int) -> Program:
    """A network with two hidden layers, trained on batches that are sliced from the data in turn."""
    n, batch, steps = pick(scale, (1024, 128, 24), (131_072, 4096, 300), (2_097_152, 65_536, 200))
    sizes = (128, 256, 256, 16)
    rng = np.random.default_rng(seed)
    data = rng.standard_normal((n, sizes[0]), np.float32)
    labels = np.argmax(data[:, :sizes[-1]], axis=1).astype(np.int32)

    def fn(data: Array, labels: Array, w0: Array, w1: Array, w2: Array) -> Outputs:
        def step(state: State, i: Array) -> State:
            (w0, w1, w2), first, second = state
            at = i % (n // batch) * batch
            x, y = xp.dynamic_slice(data, (at, 0 * at), (batch, sizes[0])), xp.dynamic_slice(labels, (at,), (batch,))
            h1 = xp.maximum(x @ w0, 0)
            h2 = xp.maximum(h1 @ w1, 0)
            score = h2 @ w2
            log_p = score - xp.logsumexp(score, axis=1, keepdims=True)
            wanted = (y[:, None] == xp.arange(sizes[-1])).astype(np.float32)
            d3 = (xp.exp(log_p) - wanted) / batch
            d2 = xp.where(h2 > 0, d3 @ w2.T, 0)
            d1 = xp.where(h1 > 0, d2 @ w1.T, 0)
            grads = x.T @ d1, h1.T @ d2, h2.T @ d3
            first = tuple(0.9 * m + 0.1 * g for m, g in zip(first, grads))
            second = tuple(0.99 * v + 0.01 * g * g for v, g in zip(second, grads))
            weights = tuple(w - 2e-3 * m / (xp.sqrt(v) + 1e-8) for w, m, v in zip((w0, w1, w2), first, second))
            return (weights, first, second), -(wanted * log_p).sum() / batch

        zeros = tuple(xp.zeros_like(w) for w in (w0, w1, w2))
        ((w0, w1, w2), _, _), losses = xp.scan(step, ((w0, w1, w2), zeros, zeros), xp.arange(steps))
        return {"w0": w0, "w1": w1, "w2": w2, "losses": losses}

    def check(out: Outputs) -> None:
        score = np.maximum(np.maximum(data[:1024] @ out["w0"], 0) @ out["w1"], 0) @ out["w2"]
        assert np.mean(score.argmax(1) == labels[:1024]) > 0.8

    weights = {f"w{i}": np.float32(rng.normal(size=s) / np.sqrt(s[0])) for i, s in enumerate(zip(sizes, sizes[1:]))}
    return fn, {"data": data, "labels": labels, **weights}, check


def recurrent_scan(xp: Any, scale: str, seed: int) -> Program:
    """A gated recurrent unit over many series, with its mean squared error of prediction at every step."""
    steps, batch = pick(scale, (40, 64), (4000, 2048), (4000, 32_768))
    width = 32
    rng = np.random.default_rng(seed)
    inputs = {"series": rng.standard_normal((steps, batch, 2), np.float32)}
    for name, shape in {"w": (2, 3 * width), "u": (width, 3 * width), "v": (width,)}.items():
        inputs[name] = rng.standard_normal(shape, np.float32) / shape[0] ** 0.5

    def cell(xp: Any, h: Array, x: Array, w: Array, u: Array) -> Array:
        a, b = x @ w, h @ u
        gates = 1 / (1 + xp.exp(-a[:, :2 * width] - b[:, :2 * width]))
        keep, reset = gates[:, :width], gates[:, width:]
        return keep * h + (1 - keep) * xp.tanh(a[:, 2 * width:] + reset * b[:, 2 * width:])

    def fn(series: Array, w: Array, u: Array, v: Array) -> Outputs:
        def step(h: Array, x: Array) -> State:
            return cell(xp, h, x, w, u), xp.mean((h @ v - x[:, 0]) ** 2)

        h, errors = xp.scan(step, xp.zeros((batch, width), np.float32), series)
        return {"h": h, "errors": errors}

    def check(out: Outputs) -> None:
        h = np.zeros((8, width))
        for x in inputs["series"][:, :8]:
            h = cell(np, h, x, inputs["w"], inputs["u"])
        near(out["h"][:8], h, 1e-4, "state")

    return fn, inputs, check


def reservoir(xp: Any, scale: str, seed: int) -> Program:
    """An echo state network: a scan keeps all its states, and a regression over them fits the read-out."""
    steps, batch, rounds = pick(scale, (30, 64, 2), (250, 2048, 8), (250, 32_768, 8))
    width = 32
    rng = np.random.default_rng(seed)
    drive, w, u = rng.normal(size=(steps, batch)), rng.normal(size=width), rng.normal(size=(width, width)) / width**0.5

    def fn(drive: Array, w: Array, u: Array) -> Outputs:
        def fit(_: None, gain: Array) -> State:
            def step(h: Array, x: Array) -> State:
                return xp.tanh(gain * (h @ u + 0.1 * x[:, None] * w)), h

            _, states = xp.scan(step, xp.zeros((batch, width)), drive)
            states, wanted = states[2:] - states[2:].mean(axis=(0, 1)), drive[:-2]
            gram = xp.einsum("tbi,tbj->ij", states, states) + 1e-6 * xp.eye(width)
            read_out = xp.linalg.solve(gram, xp.einsum("tbi,tb->i", states, wanted))
            return None, xp.mean((states @ read_out - wanted) ** 2)

        return {"errors": xp.scan(fit, None, 0.3 + 0.05 * xp.arange(rounds))[1]}

    def check(out: Outputs) -> None:  # It remembers the input of two steps before.
        assert 0 < np.min(out["errors"]) and np.max(out["errors"]) < 0.02

    return fn, {"drive": drive, "w": w, "u": u}, check


def gaussian_mixture(xp: Any, scale: str, seed: int) -> Program:
    """Expectation maximisation with full covariances."""
    n, steps = pick(scale, (3000, 8), (200_000, 30), (3_000_000, 30))
    d, k = 12, 10
    rng = np.random.default_rng(seed)
    points = rng.normal(size=(n, d)) + 2 * rng.normal(size=(k, d))[rng.integers(0, k, n)]

    def fn(points: Array) -> Outputs:
        def step(state: State, _: None) -> State:
            weight, mean, cov = state
            offset = points[:, None, :] - mean
            distance = (xp.einsum("nki,kij->nkj", offset, xp.linalg.inv(cov)) * offset).sum(axis=2)
            log_p = xp.log(weight) - 0.5 * (distance + xp.linalg.slogdet(cov)[1])
            total = xp.logsumexp(log_p, axis=1, keepdims=True)
            share = xp.exp(log_p - total)
            count = share.sum(axis=0)
            mean = share.T @ points / count[:, None]
            offset = points[:, None, :] - mean
            cov = xp.einsum("nki,nkj->kij", share[:, :, None] * offset, offset) / count[:, None, None]
            return (count / n, mean, cov + 1e-6 * xp.eye(d)), total.mean()

        start = xp.ones(k) / k, points[:k], xp.ones((k, 1, 1)) * xp.eye(d)
        (weight, mean, _), likelihood = xp.scan(step, start, length=steps)
        return {"weight": weight, "mean": mean, "likelihood": likelihood}

    def check(out: Outputs) -> None:
        assert np.all(np.diff(out["likelihood"]) > -1e-6)
        near(out["weight"] @ out["mean"], points.mean(axis=0), 1e-9, "mean")

    return fn, {"points": points}, check


def nmf(xp: Any, scale: str, seed: int) -> Program:
    """Non-negative matrix factorisation under the Kullback-Leibler divergence, by multiplicative updates."""
    m, n, steps = pick(scale, (200, 150, 10), (6000, 3000, 40), (40_000, 6000, 40))
    rng = np.random.default_rng(seed)
    w, h = np.float32(rng.random((m, 32))), np.float32(rng.random((32, n)))
    counts = rng.random((m, 8), np.float32) ** 4 @ rng.random((8, n), np.float32) ** 4

    def fn(counts: Array, w: Array, h: Array) -> Outputs:
        def step(_: Array, state: State) -> State:
            w, h = state
            h = h * (w.T @ (counts / (w @ h + 1e-9))) / w.sum(axis=0)[:, None]
            return w * ((counts / (w @ h + 1e-9)) @ h.T) / h.sum(axis=1), h

        return dict(zip("wh", xp.fori_loop(0, steps, step, (w, h))))

    def check(out: Outputs) -> None:  # The last update matches the rows' totals.
        near(out["w"] @ out["h"].sum(axis=1), counts.sum(axis=1), 1e-3, "totals")

    return fn, {"counts": counts, "w": w, "h": h}, check


def n_body(xp: Any, scale: str, seed: int) -> Program:
    """Gravity between all pairs, by leapfrog."""
    n, steps = pick(scale, (200, 5), (4096, 40), (32_768, 10))
    rng = np.random.default_rng(seed)
    mass = rng.random(n) / n

    def fn(x: Array, mass: Array) -> Outputs:
        def step(_: Array, state: State) -> State:
            x, v = state
            offset = x[None, :, :] - x[:, None, :]
            pull = mass * ((offset**2).sum(axis=2) + 1e-3) ** -1.5
            v = v + 0.01 * (pull[:, :, None] * offset).sum(axis=1)
            return x + 0.01 * v, v

        return dict(zip("xv", xp.fori_loop(0, steps, step, (x, xp.zeros_like(x)))))

    def check(out: Outputs) -> None:
        assert np.abs(mass @ out["v"]).max() < 1e-12 < np.abs(out["v"]).mean()

    return fn, {"x": rng.normal(size=(n, 3)), "mass": mass}, check


def ising(xp: Any, scale: str, seed: int) -> Program:
    """Metropolis sweeps over a chequerboard, below the critical temperature."""
    n, sweeps = pick(scale, (64, 40), (2048, 100), (12_288, 50))
    beta = 0.5

    def fn(spins: Array) -> Outputs:
        colour = (xp.arange(n)[:, None] + xp.arange(n)) % 2

        def sweep(state: State, _: None) -> State:
            s, key = state
            for turn in range(2):
                key, use = xp.random.split(key)
                field = xp.roll(s, 1, 0) + xp.roll(s, -1, 0) + xp.roll(s, 1, 1) + xp.roll(s, -1, 1)
                chance = xp.exp(-2 * beta * (s * field).astype(np.float32))
                s = xp.where((colour == turn) & (xp.random.uniform(use, (n, n), np.float32) < chance), -s, s)
            return (s, key), s.sum() / n**2

        return {"magnetisation": xp.scan(sweep, (spins, xp.random.key(seed)), length=sweeps)[1]}

    def check(out: Outputs) -> None:
        near(out["magnetisation"][-20:].mean(), (1 - np.sinh(2 * beta) ** -4) ** 0.125, 0.03, "magnetisation")

    return fn, {"spins": np.ones((n, n), np.int32)}, check


def edit_distances(xp: Any, scale: str, seed: int) -> Program:
    """Of many pairs of strings, by dynamic programming along the diagonals."""
    pairs, n = pick(scale, (16, 30), (2048, 500), (32_768, 500))
    rng = np.random.default_rng(seed)
    a, b = rng.integers(0, 4, (2, pairs, n), np.int32)

    def fn(a: Array, b: Array) -> Outputs:
        backwards = xp.pad(b[:, ::-1], ((0, 0), (n, n)))

        def diagonal(k: Array, state: State) -> State:  # Place i holds the distance of a[:i] from b[:k - i].
            before, last = state
            differ = a != xp.dynamic_slice(backwards, (0 * k, 2 * n + 1 - k), (pairs, n))
            inner = xp.minimum(xp.minimum(last[:, :-1], last[:, 1:]) + 1, before[:, :-1] + differ)
            new = xp.concatenate([last[:, :1] + 1, inner], axis=1)
            return last, xp.where(xp.arange(n + 1) == k, last[:, :1] + 1, new)

        zeros = xp.zeros((pairs, n + 1), np.int32)
        return {"distances": xp.fori_loop(2, 2 * n + 1, diagonal, (zeros, zeros + 1))[1][:, n]}

    def check(out: Outputs) -> None:
        row = places = np.arange(n + 1)
        for letter in a[-1]:
            row = np.append(row[0] + 1, np.minimum(row[1:] + 1, row[:-1] + (b[-1] != letter)))
            row = np.minimum.accumulate(row - places) + places
        assert out["distances"][-1] == row[-1]

    return fn, {"a": a, "b": b}, check


def allen_cahn(xp: Any, scale: str, seed: int) -> Program:
    """A spectral method in a cube, whose cosine transforms are products along the last axis and transposes."""
    n, steps = pick(scale, (16, 5), (160, 30), (448, 20))
    waves = np.arange(n)
    basis = np.cos(np.pi * np.outer(waves + 0.5, waves) / n) * np.sqrt(np.where(waves, 2, 1) / n)
    start = 0.1 * np.random.default_rng(seed).normal(size=(n, n, n))

    def step(xp: Any, u: Array, basis: Array) -> Array:
        def transform(u: Array, matrix: Array) -> Array:
            for _ in range(3):
                u = (u @ matrix).transpose(2, 0, 1)
            return u

        k = (xp.arange(n) / n) ** 2
        return transform(transform(u + 0.3 * (u - u**3), basis) / (1 + k[:, None, None] + k[:, None] + k), basis.T)

    def fn(u: Array, basis: Array) -> Outputs:
        before = xp.fori_loop(1, steps, lambda _, u: step(xp, u, basis), u)
        return {"before": before, "u": step(xp, before, basis)}

    def check(out: Outputs) -> None:
        near(out["u"], step(np, np.asarray(out["before"]), basis), 1e-10, "last step")

    return fn, {"u": start, "basis": basis}, check


def total_variation(xp: Any, scale: str, seed: int) -> Program:
    """Chambolle's projection, with the dual field's two components as the last axis."""
    n, steps = pick(scale, (64, 20), (2048, 150), (10_240, 100))
    clean = np.float32(np.add.outer(np.arange(n) // 16, np.arange(n) // 16) % 2)
    noisy = clean + 0.2 * np.random.default_rng(seed).standard_normal((n, n), np.float32)

    def fn(image: Array) -> Outputs:
        def divergence(p: Array) -> Array:
            return (xp.diff(xp.pad(p[:-1, :, 0], ((1, 1), (0, 0))), axis=0)
                    + xp.diff(xp.pad(p[:, :-1, 1], ((0, 0), (1, 1))), axis=1))

        def step(_: Array, p: Array) -> Array:
            u = divergence(p) - image / 0.2
            g = xp.stack([xp.pad(xp.diff(u, axis=0), ((0, 1), (0, 0))),
                          xp.pad(xp.diff(u, axis=1), ((0, 0), (0, 1)))], axis=-1)
            return (p + 0.125 * g) / (1 + 0.125 * xp.sqrt((g**2).sum(axis=-1, keepdims=True)))

        return {"image": image - 0.2 * divergence(xp.fori_loop(0, steps, step, xp.zeros((n, n, 2), np.float32)))}

    def check(out: Outputs) -> None:
        assert np.std(out["image"] - clean) < 0.1

    return fn, {"image": noisy}, check


def ensemble_kalman(xp: Any, scale: str, seed: int) -> Program:
    """Lorenz's model of 1996 on a long ring, of which every fourth place is observed."""
    n, cycles = pick(scale, (400, 4), (65_536, 20), (1_048_576, 20))
    members = 48
    rng = np.random.default_rng(seed)
    seen = 2 + rng.normal(size=(cycles, n // 4))

    def fn(ensemble: Array, seen: Array) -> Outputs:
        def slope(x: Array) -> Array:
            return (xp.roll(x, -1, 1) - xp.roll(x, 2, 1)) * xp.roll(x, 1, 1) - x + 8

        def cycle(x: Array, y: Array) -> State:
            x = xp.fori_loop(0, 5, lambda _, x: x + 0.01 * slope(x + 0.005 * slope(x)), x)
            spread = x - x.mean(axis=0)
            observed, miss = spread[:, ::4], y - x[:, ::4]
            gain = xp.linalg.solve(observed @ observed.T + n * xp.eye(members), observed @ miss.T)
            x = x + gain.T @ spread
            return x, xp.stack([xp.mean(miss**2), xp.mean((y - x[:, ::4]) ** 2)])

        ensemble, misses = xp.scan(cycle, ensemble, seen)
        return {"mean": ensemble.mean(axis=0), "misses": misses}

    def check(out: Outputs) -> None:
        assert np.all(out["misses"][:, 1] < out["misses"][:, 0])

    return fn, {"ensemble": 2 + rng.normal(size=(members, n)), "seen": seen}, check


def transformer(xp: Any, scale: str, seed: int) -> Program:
    """A stack of layers with causal attention, scanned over their weights."""
    batch, length, layers = pick(scale, (2, 16, 2), (16, 512, 12), (128, 1024, 12))
    width, heads = 256, 8
    rng = np.random.default_rng(seed)
    inputs = {"x": rng.standard_normal((batch, length, width), np.float32)}
    for name, (a, b) in {"qkv": (1, 3), "out": (1, 1), "up": (1, 4), "down": (4, 1)}.items():
        inputs[name] = rng.standard_normal((layers, a * width, b * width), np.float32) / (a * width) ** 0.5

    def layer(xp: Any, x: Array, qkv: Array, out: Array, up: Array, down: Array) -> Array:
        def norm(x: Array) -> Array:
            return (x - x.mean(axis=-1, keepdims=True)) / xp.sqrt(x.var(axis=-1, keepdims=True) + 1e-5)

        q, k, v = (a.reshape(len(x), length, heads, -1).transpose(0, 2, 1, 3) for a in xp.split(norm(x) @ qkv, 3, -1))
        score = q @ k.transpose(0, 1, 3, 2) / (width // heads) ** 0.5
        score = xp.where(xp.arange(length)[:, None] >= xp.arange(length), score, -1e9)
        weight = xp.exp(score - score.max(axis=-1, keepdims=True))
        x = x + (weight / weight.sum(axis=-1, keepdims=True) @ v).transpose(0, 2, 1, 3).reshape(x.shape) @ out
        return x + xp.maximum(norm(x) @ up, 0) @ down

    def fn(x: Array, qkv: Array, out: Array, up: Array, down: Array) -> Outputs:
        return {"x": xp.scan(lambda x, weights: (layer(xp, x, *weights), None), x, (qkv, out, up, down))[0]}

    def check(out: Outputs) -> None:
        x = inputs["x"][-1:]
        for weights in zip(*list(inputs.values())[1:]):
            x = layer(np, x, *weights)
        near(out["x"][-1:], x, 1e-3, "last sequence")

    return fn, inputs, check


def label_propagation(xp: Any, scale: str, seed: int) -> Program:
    """Each node takes the label that most of its neighbours have, by votes at computed places."""
    n, steps = pick(scale, (2000, 6), (400_000, 30), (6_000_000, 20))
    kinds = 16
    rng = np.random.default_rng(seed)
    target = np.repeat(np.arange(n, dtype=np.int32), 12)
    source = np.int32((target + rng.normal(size=len(target)) * n / 400) % n)
    truth = np.int32(np.arange(n) * kinds // n)

    def fn(source: Array, target: Array, labels: Array) -> Outputs:
        def step(labels: Array, _: None) -> State:
            votes = xp.zeros((n, kinds), np.int32).at[target, labels[source]].add(1)
            new = xp.argmax(votes, axis=1).astype(np.int32)
            return new, (new != labels).sum()

        return dict(zip(("labels", "changes"), xp.scan(step, labels, length=steps)))

    def check(out: Outputs) -> None:
        want = labels
        for _ in range(steps):
            want = np.bincount(target * np.int64(kinds) + want[source], minlength=n * kinds).reshape(n, -1).argmax(1)
        assert np.array_equal(out["labels"], want)

    labels = np.where(rng.random(n) < 0.7, truth, rng.integers(0, kinds, n, np.int32))
    return fn, {"source": source, "target": target, "labels": labels}, check


# The compiler was changed without a look at the plans or profiles of the three below.


def hamiltonian_chains(xp: Any, scale: str, seed: int) -> Program:
    """Many chains of Hamiltonian Monte Carlo for a logistic regression."""
    chains, n, draws = pick(scale, (32, 200, 20), (1024, 2000, 40), (16_384, 2000, 40))
    d, size = 24, 0.5 / n**0.5
    rng = np.random.default_rng(seed)
    x, truth = rng.normal(size=(n, d)), 0.3 * rng.normal(size=d)
    y = 1.0 * (rng.random(n) < scipy.special.expit(x @ truth))

    def fn(x: Array, y: Array) -> Outputs:
        def energy(q: Array, p: Array) -> Array:
            z = q @ x.T
            return (xp.logaddexp(0, z) - y * z).sum(axis=1) + 0.5 * (q * q + p * p).sum(axis=1)

        def leap(_: Array, state: State) -> State:
            q = state[0] + size / 2 * state[1]
            p = state[1] - size * ((1 / (1 + xp.exp(-q @ x.T)) - y) @ x + q)
            return q + size / 2 * p, p

        def draw(q: Array, key: Array) -> State:
            one, other = xp.random.split(key)
            p = xp.random.normal(one, q.shape)
            new, new_p = xp.fori_loop(0, 8, leap, (q, p))
            accept = xp.log(xp.random.uniform(other, (chains,))) < energy(q, p) - energy(new, new_p)
            q = xp.where(accept[:, None], new, q)
            return q, q

        samples = xp.scan(draw, xp.zeros((chains, d)), xp.random.split(xp.random.key(seed), draws))[1][draws // 2:]
        return {"mean": samples.mean(axis=(0, 1)), "deviation": samples.std(axis=(0, 1))}

    def check(out: Outputs) -> None:
        assert np.all(np.abs(out["mean"] - truth) < 5 * out["deviation"]) and out["deviation"].max() < 5 / n**0.5

    return fn, {"x": x, "y": y}, check


def t_sne(xp: Any, scale: str, seed: int) -> Program:
    """An embedding in the plane by exact gradients, with one bandwidth for all points."""
    n, steps = pick(scale, (200, 40), (4000, 80), (24_000, 40))
    rng = np.random.default_rng(seed)
    group = rng.integers(0, 4, n)

    def fn(x: Array, y: Array) -> Outputs:
        def distances(a: Array) -> Array:
            squares = (a * a).sum(axis=1)
            return squares[:, None] + squares - 2 * a @ a.T

        others = 1 - xp.eye(n)
        p = xp.exp(-distances(x) / 20) * others
        p = p / p.sum(axis=1, keepdims=True)
        p = (p + p.T) / (2 * n)

        def step(_: Array, state: State) -> State:
            y, speed = state
            closeness = others / (1 + distances(y))
            force = (p - closeness / closeness.sum()) * closeness
            speed = 0.5 * speed - n * (force.sum(axis=1)[:, None] * y - force @ y)
            return y + speed, speed

        return {"y": xp.fori_loop(0, steps, step, (y, xp.zeros_like(y)))[0]}

    def check(out: Outputs) -> None:
        assert out["y"][group == 0].std(axis=0).max() < 0.3 * out["y"].std(axis=0).max()

    x = rng.normal(size=(n, 16)) + 3 * rng.normal(size=(4, 16))[group]
    return fn, {"x": x, "y": 0.01 * rng.normal(size=(n, 2))}, check


def deconvolution(xp: Any, scale: str, seed: int) -> Program:
    """Richardson and Lucy's method on a colour image, with a blur of 5 x 5 points."""
    n, steps = pick(scale, (48, 10), (1536, 50), (8192, 30))
    rng = np.random.default_rng(seed)
    sharp, blur = 0.1 + rng.random((n, n, 3), np.float32) ** 8, rng.random((5, 5), np.float32) ** 4
    blur /= blur.sum()
    seen = scipy.ndimage.correlate(sharp, blur[:, :, None], mode="wrap")

    def fn(seen: Array, blur: Array) -> Outputs:
        def correlate(image: Array, weights: Array) -> Array:
            image = xp.concatenate([image[-2:], image, image[:2]])
            image = xp.concatenate([image[:, -2:], image, image[:, :2]], axis=1)
            return sum(weights[a, b] * image[a:a + n, b:b + n] for a in range(5) for b in range(5))

        def step(_: Array, image: Array) -> Array:
            return image * correlate(seen / correlate(image, blur), blur[::-1, ::-1])

        return {"image": xp.fori_loop(0, steps, step, seen)}

    def check(out: Outputs) -> None:
        assert np.std(out["image"] - sharp) < 0.7 * np.std(seen - sharp)

    return fn, {"seen": seen, "blur": blur}, check


EVERYDAY: dict[str, Solver] = {f.__name__: f for f in (
    minibatch_adam, recurrent_scan, reservoir, gaussian_mixture, nmf, n_body, ising, edit_distances, allen_cahn,
    total_variation, ensemble_kalman, transformer, label_propagation, hamiltonian_chains, t_sne, deconvolution)}
