"""Milliseconds an iteration of large stencil loops that have no global sum, on all of this machine's cores.

    python -m bench.stencils jacobi:2048x16384 wave:320x320x320 framed:5001x5003 torus:301x303x305

Inputs are made in the graph, and only a checksum returns. The time is from the difference of two runs.
"""

import argparse
import math
import os
from collections.abc import Callable
from typing import Any

import loomsplit

from .large_job import uniform
from .whole.form import Array, Outputs

ls: Any = loomsplit


def around(u: Array) -> Array:
    """The sum of each point's neighbours, with zeros beyond the grid."""
    wide, inner = ls.pad(u, 1), (slice(1, -1),) * u.ndim
    first, *rest = (wide[(*inner[:axis], side, *inner[axis + 1 :])]
                    for axis in reversed(range(u.ndim)) for side in (slice(None, -2), slice(2, None)))
    return sum(rest, first)


def jacobi(u: Array, f: Array, trips: Array) -> Array:
    return ls.fori_loop(0, trips, lambda _, u: (around(u) + f) * (0.5 / u.ndim), u, name="sweeps")


def wave(u: Array, f: Array, trips: Array) -> Array:
    def step(_: Array, state: tuple[Array, Array]) -> tuple[Array, Array]:
        now, old = state
        return (2.0 * now - old) + f * (around(now) - 2.0 * u.ndim * now), now

    return ls.fori_loop(0, trips, step, (u, u), name="sweeps")[0]


def framed(u: Array, f: Array, trips: Array) -> Array:
    """In two dimensions, with a border that stays."""

    def step(_: Array, u: Array) -> Array:
        return u.at[1:-1, 1:-1].set(0.25 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] + f[1:-1, 1:-1]))

    return ls.fori_loop(0, trips, step, u, name="sweeps")


def torus(u: Array, f: Array, trips: Array) -> Array:
    def step(_: Array, u: Array) -> Array:
        return u + f * sum((ls.roll(u, by, axis) for axis in range(u.ndim) for by in (1, -1)), -2.0 * u.ndim * u)

    return ls.fori_loop(0, trips, step, u, name="sweeps")


LOOPS = {loop.__name__: loop for loop in (jacobi, wave, framed, torus)}


def program(kind: str, shape: tuple[int, ...]) -> Callable[[Array], Outputs]:
    rows = math.prod(shape[:-1])

    def fn(trips: Array) -> Outputs:
        u, f, weights = (uniform(seed, rows, shape[-1], 0 * trips).reshape(shape) for seed in (1, 2, 3))
        return {"checksum": ls.sum(weights * LOOPS[kind](u, 0.1 * f, trips))}

    return fn


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("problems", nargs="+", metavar="KIND:SHAPE", help=f"the kinds are {', '.join(LOOPS)}")
    parser.add_argument("--trips", type=int, nargs=2, default=[20, 220], help="the iterations of the two runs")
    options = parser.parse_args()
    short, long = options.trips
    with ls.LocalCluster(len(os.sched_getaffinity(0))) as cluster:
        for problem in options.problems:
            kind, shape = problem.split(":")
            graph = ls.trace(program(kind, tuple(map(int, shape.split("x")))), trips=1)
            seconds = []
            for trips in short, short, long:
                run = cluster.submit(graph, {"trips": trips}, checkpoint_every=0, progress=False)
                checksum = float(run.result(progress=False)["checksum"])
                seconds.append(run.report()["seconds"]["execute"])
            print(f"{problem}: {1e3 * (seconds[2] - seconds[1]) / (long - short):.2f} ms, checksum {checksum!r}")


if __name__ == "__main__":
    main()
