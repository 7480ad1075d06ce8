"""One step each of plain programs, since operations that split alone may not split together."""

import numpy as np

from . import Row, on_a_square


def spectral(xp, u, i):
    """Transforms along each axis, by dense products."""
    basis = xp.cos(xp.outer(xp.arange(len(u)), xp.arange(len(u))) / len(u))
    for _ in range(3):
        u = xp.tensordot(u, basis, ((0,), (0,)))
    return u


def maxwell(xp, fields, i):
    def curl(f, side):
        def d(a, axis):
            return xp.diff(xp.pad(a, [side if other == axis else (0, 0) for other in range(3)]), axis=axis)

        return xp.stack([d(f[2], 1) - d(f[1], 2), d(f[0], 2) - d(f[2], 0), d(f[1], 0) - d(f[0], 1)])

    e = fields[:3] + curl(fields[3:], (1, 0))
    e = e.at[2, 5, 5, :].add(xp.sin(0.1 * i))
    return xp.concatenate([e, fields[3:] - curl(e, (0, 1))])


def shallow_water(xp, q, i):
    """The fields are the last axis, and the walls mirror them."""
    def flux_difference(q, axis):
        q = xp.moveaxis(q, axis, 0)
        g = xp.concatenate([q[1::-1], q, q[:-3:-1]])
        slope = xp.minimum(xp.abs(g[2:] - g[1:-1]), xp.abs(g[1:-1] - g[:-2]))
        face = (g[1:-1] + slope)[:-1] + (g[1:-1] - slope)[1:]
        return xp.moveaxis(xp.diff(face * face[..., 1 + axis, None] / face[..., :1], axis=0), 0, axis)

    return q - (flux_difference(q, 0) + flux_difference(q, 1)) / xp.abs(q[..., 1:] / q[..., :1]).max()


def factorise(xp, x, i):
    w, h = xp.abs(x[:, :8]), xp.abs(x[:8])
    h = h * (w.T @ x) / (w.T @ w @ h)
    return x - w * (x @ h.T) / (w @ (h @ h.T)) @ h


def sinkhorn(xp, cost, i):
    f = -xp.logsumexp(-cost, axis=1)
    g = -xp.logsumexp(f[:, None] - cost, axis=0)
    return xp.exp(f[:, None] + g - cost)


def minibatch(xp, data, i):
    """A step of a small network, on a batch that moves through the data."""
    batch = data.reshape(16, -1, data.shape[1])[i % 16]
    w = xp.tanh(data[:64])
    hidden = xp.tanh(batch @ w)
    return batch.T @ ((hidden - hidden.mean(axis=0)) * (1 - hidden**2))


def batch_by_its_start(xp, x, i, data):
    """The batch is as large as the state, so no part of it may travel."""
    return x + xp.dynamic_slice(data, (i % 40 * len(x), 0 * i), x.shape)


def fit_to_history(xp, x, i):
    """The scan wants its batch split, and the product sums over its steps too."""
    history = xp.scan(lambda h, _: (xp.tanh(h), h), x[::40], length=40)[1]
    return xp.einsum("tbi,tbj->ij", history - history.mean(axis=(0, 1)), history)


def mixture(xp, points, i):
    centres = points[:6]
    offsets = points[:, None] - centres
    weights = xp.exp(-(offsets**2).sum(axis=2))
    weights = weights / weights.sum(axis=1, keepdims=True)
    spread = xp.einsum("nk,nki,nkj->kij", weights, offsets, offsets) / weights.sum(axis=0)[:, None, None]
    return xp.einsum("kij,nkj,nk->ni", xp.linalg.inv(spread), offsets, weights)


def all_shortest_paths(xp, d, i):
    return xp.fori_loop(0, len(d), lambda k, d: xp.minimum(d, d[:, k, None] + d[k]), d)


def eliminate(xp, a, i):
    def pivot(k, a):
        below = xp.arange(len(a)) > k
        best = xp.argmax(xp.where(below, xp.abs(a[:, k]), 0))
        a = a.at[k].set(a[best]).at[best].set(a[k])
        return a - xp.outer(xp.where(below, a[:, k] / a[k, k], 0), a[k])

    return xp.fori_loop(0, len(a), pivot, a)


def orthogonalise(xp, basis, i):
    def column(k, basis):
        v = xp.roll(basis[:, k - 1], 1)
        v = v - basis @ xp.where(xp.arange(basis.shape[1]) < k, v @ basis, 0)
        return basis.at[:, k].set(v / xp.linalg.norm(v))

    return xp.fori_loop(1, basis.shape[1], column, basis)


def convolve_and_pool(xp, images, i):
    count, side, _, channels = images.shape
    g = xp.pad(images, ((0, 0), (1, 1), (1, 1), (0, 0)))
    patches = xp.concatenate([g[:, a:a + side, b:b + side] for a in range(3) for b in range(3)], axis=3)
    y = patches @ xp.ones((9 * channels, channels))
    y = (y - y.mean(axis=(0, 1, 2))) / y.std(axis=(0, 1, 2))
    return y.reshape(count, side // 2, 2, side // 2, 2, channels).max(axis=(2, 4))


def price_an_option(xp, noise, i):
    """Paths forwards, and then a regression over all of them at each date, backwards."""
    paths = xp.exp(xp.cumsum(noise, axis=0))

    def date(value, price):
        powers = price[:, None] ** xp.arange(3)
        held = powers @ xp.linalg.solve(powers.T @ powers, powers.T @ value)
        return xp.where(1 - price > held, 1 - price, value), None

    return xp.scan(date, 1 - paths[-1], paths[::-1])[0]


def kalman(xp, ensemble, i):
    anomalies = ensemble - ensemble.mean(axis=1, keepdims=True)
    seen = anomalies[::64]
    return ensemble + anomalies @ xp.linalg.solve(seen.T @ seen + xp.eye(seen.shape[1]), seen.T @ ensemble[::64])


def spectral_elements(xp, u, i):
    d = np.arange(16.0).reshape(4, 4)
    inside = xp.einsum("ip,abpj->abij", d, u) + xp.einsum("jp,abip->abij", d, u)
    inside = inside.at[:, :, 0].add(xp.roll(u[:, :, -1], 1, axis=0) - u[:, :, 0])
    return inside.at[..., 0].add(xp.roll(u[..., -1], 1, axis=1) - u[..., 0])


def attention(xp, x, i):
    heads = x.reshape(len(x), 2, -1, 32).transpose(0, 2, 1, 3).reshape(2 * len(x), -1, 32)
    scores = xp.exp(heads @ heads.transpose(0, 2, 1))
    return (scores / scores.sum(axis=2, keepdims=True)) @ heads


def gravity(xp, pairs, i):
    at = pairs[:, :3]
    offsets = at[:, None] - at
    return pairs + (offsets / ((offsets**2).sum(axis=2, keepdims=True) + 1) ** 1.5).sum(axis=1)[:, :1]


def nested_grid(xp, u, i):
    """A finer grid over the middle of a coarse one, which takes its mean back."""
    n = len(u)
    middle = slice(n // 4, 3 * n // 4)
    fine = xp.repeat(xp.repeat(u[middle, middle], 2, axis=0), 2, axis=1)
    fine = fine + xp.roll(fine, 1, axis=0)
    return u.at[middle, middle].set(fine.reshape(n // 2, 2, n // 2, 2).mean(axis=(1, 3)))


def moving_average(xp, series, i):
    total = xp.cumsum(series - series.mean(), axis=0)
    return xp.where(series[64:] > series.max() / 2, total[64:] - total[:-64], 0)


ROWS = [
    Row("spectral", spectral, lambda n: (n, n, n), n=256, small_factor=True),
    Row("maxwell", maxwell, lambda n: (6, n, n, n), n=256),
    Row("shallow water", shallow_water, lambda n: (n, n, 3), n=2048),
    on_a_square("factorise", factorise)._replace(small_factor=True),
    on_a_square("sinkhorn", sinkhorn),
    Row("minibatch", minibatch, lambda n: (n // 4, 64)),
    Row("batch by its start", batch_by_its_start, lambda n: (n, 3), n=10**6,
        inputs=lambda n: {"data": np.broadcast_to(0.0, (40 * n + 7, 3))}),
    Row("fit to history", fit_to_history, lambda n: (n, 8), n=40 << 15),
    Row("mixture", mixture, lambda n: (n, 3)),
    on_a_square("all shortest paths", all_shortest_paths),
    on_a_square("eliminate", eliminate),
    Row("orthogonalise", orthogonalise, lambda n: (n, 8)),
    Row("convolve and pool", convolve_and_pool, lambda n: (2, n, n, 4), n=2048),
    Row("price an option", price_an_option, lambda n: (8, n)),
    Row("kalman", kalman, lambda n: (n, 8)),
    Row("spectral elements", spectral_elements, lambda n: (n, n, 4, 4), n=1024),
    Row("attention", attention, lambda n: (2, n, 64), n=4096, cliff="every query reads all the keys of its head"),
    on_a_square("gravity", gravity),
    on_a_square("nested grid", nested_grid),
    Row("moving average", moving_average, lambda n: (n, 4)),
]
