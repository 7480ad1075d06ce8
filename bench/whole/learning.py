"""Models fitted to many rows of data."""

from typing import Any

import numpy as np
import scipy.sparse as sp
import scipy.special

from .form import Array, Outputs, Program, State, near, pick


def kmeans(xp: Any, scale: str, seed: int) -> Program:
    """Lloyd's method."""
    n, limit = pick(scale, (5_000, 20), (400_000, 100), (12_000_000, 40))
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
        near(out["centres"], want, 1e-9, "centres")
        assert out["iterations"] > 5 and cost < lloyd(points[:k])[1]

    return fn, {"points": points, "centres": points[:k].copy()}, check


def als(xp: Any, scale: str, seed: int) -> Program:
    """Alternating least squares on ratings in order of arrival, of which a few items get a large part."""
    n, sweeps = pick(scale, (8_000, 6), (1_000_000, 32), (8_000_000, 40))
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
        near(v, sp.coo_matrix((miss, (item, user)), (items, users)) @ u / weight[:, None], 1e-8, "items' factors")
        near(out["errors"][-1], np.sqrt(np.mean(miss**2)), 1e-9, "error")
        assert out["errors"][-1] < 0.3 * rating.std()

    return fn, {"user": user, "item": item, "rating": rating, "v": rng.normal(size=(items, rank))}, check


def logistic_lbfgs(xp: Any, scale: str, seed: int) -> Program:
    """Multinomial logistic regression on a tall dense matrix, by L-BFGS with a backtracking line search."""
    n, d = pick(scale, (1_500, 24), (48_000, 256), (440_000, 256))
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
        near(out["loss"], ridge / 2 * np.sum(w * w) - np.log(p[np.arange(n), labels]).mean(), 1e-10, "loss")
        p[np.arange(n), labels] -= 1
        left = np.linalg.norm(features.T @ p / n + ridge * w)
        assert left < 2 * tol, f"gradient {left:.3g}"

    return fn, {"features": features, "labels": labels}, check
