"""Independent inner solves under one counted loop, which can overlap."""

from typing import Any

import numpy as np

from ..workloads import Array, Blocks, Outputs, Workload, counted, solve, uniform


def solves(
    ls: Any, devices: int, *, width: int = 128, count: int = 32, tol: float = 1e-8, limit: int = 5000, window: int = 32
) -> Workload:
    """Conjugate gradient on a ring, for `count` shifts of the diagonal. The answer is the sum of the solutions."""
    blocks = Blocks(ls, devices)

    def fn(b: Array, limit: Array) -> Outputs:
        strips = blocks.map(lambda d: b[d])
        bb = blocks.dot(strips, strips)

        def body(i: Array, state: Any) -> Any:
            with ls.device(0):
                centre, goal = 2.25 + 0.01 * i.astype(np.float64), tol**2 * bb

            def apply(p: list[Array]) -> list[Array]:
                return blocks.map(lambda d: centre * p[d] - (p[d - 1] + p[(d + 1) % devices]))

            trips, x = solve(blocks, apply, strips, bb, goal, limit, window)
            total = blocks.map(lambda d: state[1][d] + x[d])
            with ls.device(0):
                return state[0] + trips, total

        zero = blocks.map(lambda d: ls.zeros_like(strips[d]))
        _, (trips, total) = counted(ls, count, body, (0, zero), window, "shift")
        with ls.device(0):
            return {"x": ls.stack(total), "iterations": trips}

    return fn, {"b": uniform(13, devices, width), "limit": np.asarray(limit, np.int64)}
