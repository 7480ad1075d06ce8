"""Workloads of other shapes, to show whether a gain is general. Time them before and after tuning, never during it."""

from typing import Any

import numpy as np

from ..workloads import Array, Blocks, Data, Outputs, Workload, counted, uniform


def _below(bound: int, fractions: Data) -> Data:
    return (bound * fractions).astype(np.int64)


def sparse(ls: Any, devices: int, *, n: int = 100_000, limit: int = 1000, window: int = 32) -> Workload:
    """Power iteration on a matrix whose rows hold 2 to 200 entries, in shards whose sizes fall as 1 / rank."""
    blocks = Blocks(ls, devices)
    share = 1.0 / (1 + np.argsort(uniform(20, devices)))
    sizes = 1 + _below(n, share / share.sum())
    n = int(sizes.sum())
    inputs = {"x0": uniform(21, n), "limit": np.asarray(limit, np.int64)}
    for d, (rows, first) in enumerate(zip(sizes.tolist(), np.cumsum(sizes) - sizes)):
        lengths = _below(2, (1e-4 + uniform(1000 + d, rows)) ** -0.5)
        row = first + np.repeat(np.arange(rows), lengths)
        inputs[f"indptr{d}"] = np.concatenate([np.zeros(1, np.int64), np.cumsum(lengths)])
        inputs[f"indices{d}"] = (row + _below(n, (2 * uniform(3000 + d, len(row)) - 1) ** 5)) % n
        inputs[f"data{d}"] = uniform(5000 + d, len(row))

    def fn(x0: Array, limit: Array, **matrix: Array) -> Outputs:
        def body(_: Array, x: Array) -> Array:
            y = blocks.map(lambda d: ls.spmv(matrix[f"indptr{d}"], matrix[f"indices{d}"], matrix[f"data{d}"], x))
            squares = blocks.dot(y, y)
            with ls.device(0):
                return ls.concatenate(y) / ls.sqrt(squares)

        k, x = counted(ls, limit, body, x0, window, "power")
        return {"x": x, "iterations": k}

    return fn, inputs


def powerlaw(
    ls: Any, devices: int, *, vertices: int = 16, width: int = 32, limit: int = 2000, window: int = 32
) -> Workload:
    """Message passing on a graph grown by preferential attachment: a few hubs hear from almost every device."""
    n = devices * vertices
    blocks = Blocks(ls, devices, vertices)
    place = np.argsort(uniform(22, n)).tolist()
    neighbours: list[list[int]] = [[] for _ in range(n)]
    ends = [place[0]]
    for vertex, draws in zip(place[1:], uniform(23, n, 2)):
        for other in sorted({ends[int(draw * len(ends))] for draw in draws}):
            neighbours[vertex].append(other)
            neighbours[other].append(vertex)
            ends += [vertex, other]

    def fn(x0: Array, bias: Array, limit: Array) -> Outputs:
        b = blocks.map(lambda v: bias[v])

        def body(_: Array, x: list[Array]) -> list[Array]:
            def update(v: int) -> Array:
                heard = [x[v], *(x[u] for u in neighbours[v])]
                return 0.99 * x[v] + 0.01 * ls.tanh(ls.add_n(heard) / float(len(heard)) + b[v])

            return blocks.map(update)

        k, x = counted(ls, limit, body, blocks.map(lambda v: x0[v]), window, "gossip")
        with ls.device(0):
            return {"x": ls.stack(x), "iterations": k}

    return fn, {"x0": uniform(24, n, width), "bias": uniform(25, n, width) - 0.5, "limit": np.asarray(limit, np.int64)}


def unpinned(
    ls: Any, devices: int, *, cells: int = 4, width: int = 48, limit: int = 2000, window: int = 32
) -> Workload:
    """A small-world ring of recurrent cells under one gain control. Nothing is pinned: the partitioner places all."""
    n = devices * cells
    shortcut = _below(n, uniform(26, n)).tolist()

    def fn(x0: Array, weights: Array, limit: Array) -> Outputs:
        w = [weights[i] for i in range(n)]

        def body(state: Any) -> Any:
            k, gain, x = state
            heard = [x[i - 1] + x[(i + 1) % n] + (x[shortcut[i]] if i % 8 == 0 else x[i]) for i in range(n)]
            new = [0.99 * x[i] + 0.01 * ls.tanh(gain * (w[i] @ heard[i]) + 0.1) for i in range(n)]
            energy = ls.add_n([ls.sum(cell * cell) for cell in new]) / float(n * width)
            return k + 1, 0.25 / (1.0 + energy), new

        init = (0, 0.25, [x0[i] for i in range(n)])
        k, _, x = ls.while_loop(lambda state: state[0] < limit, body, init, window=window, name="cells")
        return {"x": ls.stack(x), "iterations": k}

    weights = (2 * uniform(27, n, width, width) - 1) / np.sqrt(width)
    return fn, {"x0": uniform(28, n, width), "weights": weights, "limit": np.asarray(limit, np.int64)}
