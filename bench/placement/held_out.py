"""Programs that show whether the model of time is general. Never fit it to them."""

from functools import partial
from typing import Any

import numpy as np

from ..more_workloads import held_out
from ..workloads import Array, Blocks, Outputs, Workload, counted, uniform
from .fitted import Program, iterate


def smoother(ls: Any, n: int) -> Workload:
    """Jacobi sweeps in three dimensions."""

    def step(u: Array, f: Array) -> Array:
        w, mid = ls.pad(u, 1), slice(1, -1)
        around = w[:-2, mid, mid] + w[2:, mid, mid] + w[mid, :-2, mid] + w[mid, 2:, mid]
        return (around + w[mid, mid, :-2] + w[mid, mid, 2:] + f) / 6.0

    return iterate(ls, step, uniform(50, n, n, n), f=uniform(51, n, n, n))


def burgers(ls: Any, n: int) -> Workload:
    """A shock on a ring, with a time step that follows the greatest speed."""

    def step(u: Array) -> Array:
        left, right = ls.roll(u, 1), ls.roll(u, -1)
        return 0.5 * (left + right) - 0.2 / ls.max(ls.abs(u)) * (right * right - left * left)

    return iterate(ls, step, uniform(52, n))


def logistic(ls: Any, rows: int, features: int) -> Workload:
    """Gradient descent on a logistic regression."""

    def step(w: Array, data: Array, labels: Array) -> Array:
        return w - ((ls.sigmoid(data @ w) - labels) @ data) / float(rows)

    data, labels = uniform(54, rows, features) - 0.5, np.round(uniform(55, rows))
    return iterate(ls, step, uniform(53, features), data=data, labels=labels)


def kmeans(ls: Any, points: int, dimensions: int = 16, clusters: int = 32) -> Workload:
    """Soft assignments to the nearest centres."""

    def step(centres: Array, data: Array) -> Array:
        weights = ls.softmax(8.0 * (data @ centres.T) - 4.0 * ls.sum(centres * centres, axis=1), axis=1)
        return (weights.T @ data) / ls.sum(weights, axis=0)[:, None]

    return iterate(ls, step, uniform(56, clusters, dimensions), data=uniform(57, points, dimensions))


def particles(ls: Any, n: int) -> Workload:
    """Each of the particles on a line pushes all the others."""

    def step(x: Array) -> Array:
        apart = x[:, None] - x[None, :]
        squares = apart * apart + 0.01
        return x + 1e-6 * ls.sum(apart / (squares * ls.sqrt(squares)), axis=1)

    return iterate(ls, step, uniform(58, n))


def sinkhorn(ls: Any, n: int) -> Workload:
    """Scales a float32 matrix towards unit row and column sums."""
    kernel = (0.1 + uniform(59, n, n)).astype(np.float32)
    return iterate(ls, lambda v, k: 1.0 / ((1.0 / (k @ v)) @ k), np.ones(n, np.float32), k=kernel)


def attention(ls: Any, tokens: int, width: int = 64) -> Workload:
    """One layer of self-attention, applied over and over."""

    def step(x: Array, w: Array) -> Array:
        return 0.9 * x + 0.1 * ls.tanh(ls.softmax((x @ w) @ x.T, axis=1) @ x)

    return iterate(ls, step, uniform(63, tokens, width) - 0.5, w=uniform(64, width, width) - 0.5)


def life(ls: Any, n: int) -> Workload:
    """The game of life on a torus of int32 cells."""

    def step(x: Array) -> Array:
        columns = x + ls.roll(x, 1, 0) + ls.roll(x, -1, 0)
        near = columns + ls.roll(columns, 1, 1) + ls.roll(columns, -1, 1)
        return ((near == 3) | ((near == 4) & (x == 1))).astype(np.int32)

    return iterate(ls, step, np.round(uniform(65, n, n)).astype(np.int32))


def ensemble(ls: Any, devices: int, members: int) -> Workload:
    """Pinned pendulums that never talk to each other."""
    blocks = Blocks(ls, devices)

    def fn(x0: Array, limit: Array) -> Outputs:
        def body(_: Array, x: list[Array]) -> list[Array]:
            return blocks.map(lambda d: x[d] + 0.01 * ls.sin(x[d]) * ls.cos(3.0 * x[d]))

        k, x = counted(ls, limit, body, blocks.map(lambda d: x0[d]), 32, "swing")
        return {"x": blocks.dot(x, x), "iterations": k}

    return fn, {"x0": uniform(60, devices, members), "limit": np.asarray(1, np.int64)}


def consensus(ls: Any, devices: int, rows: int, features: int) -> Workload:
    """Least squares by pinned shards, whose gradients are added in each step."""
    blocks = Blocks(ls, devices)

    def fn(data: Array, w0: Array, limit: Array) -> Outputs:
        shards = blocks.map(lambda d: data[d])

        def body(_: Array, w: Array) -> Array:
            gradients = blocks.map(lambda d: (shards[d] @ w - 1.0) @ shards[d])
            with ls.device(0):
                return w - ls.add_n(gradients) / float(devices * rows)

        k, w = counted(ls, limit, body, w0, 32, "descend")
        return {"x": w, "iterations": k}

    data = uniform(61, devices, rows, features) - 0.5
    return fn, {"data": data, "w0": uniform(62, features), "limit": np.asarray(1, np.int64)}


HELD_OUT: dict[str, Program] = {
    "smoother-24": partial(smoother, n=24),
    "smoother-192": partial(smoother, n=192),
    "burgers-small": partial(burgers, n=20_000),
    "burgers-large": partial(burgers, n=8_000_000),
    "logistic": partial(logistic, rows=200_000, features=64),
    "kmeans": partial(kmeans, points=400_000),
    "particles-200": partial(particles, n=200),
    "particles-8000": partial(particles, n=8000),
    "sinkhorn": partial(sinkhorn, n=2048),
    "attention-64": partial(attention, tokens=64),
    "attention-2048": partial(attention, tokens=2048),
    "life-96": partial(life, n=96),
    "life-3000": partial(life, n=3000),
    "unpinned": partial(held_out.unpinned, devices=64),
    "ensemble-light": partial(ensemble, devices=64, members=16),
    "ensemble-heavy": partial(ensemble, devices=64, members=8192),
    "consensus-light": partial(consensus, devices=64, rows=16, features=32),
    "consensus-heavy": partial(consensus, devices=64, rows=2048, features=128),
    "sparse": partial(held_out.sparse, devices=64),
    "powerlaw": partial(held_out.powerlaw, devices=64),
}
