"""The programs that the model of time is fitted to. Each maps a module like `loomsplit` to a workload."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from .. import workloads
from ..workloads import Array, Data, Outputs, Workload, uniform

Program = Callable[[Any], Workload]


def iterate(ls: Any, step: Callable[..., Array], x0: Data, **fixed: Data) -> Workload:
    """`x = step(x, **fixed)`, as many times as the input `limit` says."""

    def fn(x0: Array, limit: Array, **arrays: Array) -> Outputs:
        x = ls.fori_loop(0, limit, lambda _, x: step(x, **arrays), x0, name="steps")
        return {"x": ls.sum(x), "iterations": limit}

    return fn, {"x0": x0, "limit": np.asarray(1, np.int64), **fixed}


def heat(ls: Any, n: int) -> Workload:
    def step(u: Array) -> Array:
        wide = ls.pad(u, 1)
        return 0.5 * u + 0.125 * (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1])

    return iterate(ls, step, uniform(40, n, n))


def power(ls: Any, n: int) -> Workload:
    def step(x: Array, a: Array) -> Array:
        y = a @ x
        return y / ls.sqrt(ls.sum(y * y))

    return iterate(ls, step, uniform(41, n), a=uniform(42, n, n))


def layer(ls: Any, batch: int, width: int) -> Workload:
    weights = (uniform(44, width, width) - 0.5) * 8 / np.sqrt(width)
    return iterate(ls, lambda x, w: ls.tanh(x @ w), uniform(43, batch, width), w=weights)


def waves(ls: Any, n: int) -> Workload:
    def step(x: Array) -> Array:
        y = ls.sin(x) + ls.exp(-x * x)
        return y - ls.mean(y) + 0.5

    return iterate(ls, step, uniform(45, n))


FITTED: dict[str, Program] = {
    "tidewell": partial(workloads.tidewell, devices=64, steps=1, newton_limit=1, cg_tol=0.0),
    "cg": partial(workloads.cg, devices=64, tol=0.0),
    "nested": partial(workloads.nested, devices=64),
    "refine": partial(workloads.refine, devices=64),
    "refine-wide": partial(workloads.refine, devices=64, width=16384),
    "pipeline": partial(workloads.pipeline, devices=64),
    "barrier": partial(workloads.barrier, devices=64),
    "heat-128": partial(heat, n=128),
    "heat-1024": partial(heat, n=1024),
    "heat-4096": partial(heat, n=4096),
    "power-256": partial(power, n=256),
    "power-4096": partial(power, n=4096),
    "layer": partial(layer, batch=2048, width=256),
    "waves-small": partial(waves, n=10_000),
    "waves-large": partial(waves, n=4_000_000),
}
