"""The main job at a size that needs many machines, and where its time goes.

    python -m bench.large_job --url URL --devices 1024 --columns 32768 --limits 20 170 --phases

Its input is made in the graph, and it returns the checksum that `mpi_peer tidewell devices=D columns=C steps=1
newton_limit=1 cg_tol=0 limit=N` prints, so no large array travels. The rate is from the difference of the two runs.
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

import loomsplit

from . import phases
from .whole.form import Array, Outputs, State

ls: Any = loomsplit

ROWS_A_DEVICE = 32
STEP = 1000.0


def uniform(seed: int, rows: int, columns: int, zero: Array) -> Array:
    """The workloads' seeded numbers, as operations. Adding an input's zero keeps them from becoming a constant."""
    word = np.uint64
    at = ls.arange(rows)[:, None] * columns + ls.arange(columns)[None, :] + (zero + 1 + (seed << 40))
    z = at.astype(word) * word(0x9E3779B97F4A7C15)
    z = (z ^ (z >> word(30))) * word(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> word(27))) * word(0x94D049BB133111EB)
    return ((z ^ (z >> word(31))) >> word(11)).astype(np.float64) * 2.0**-53


def stencil(centre: Array, v: Array) -> Array:
    wide = ls.pad(v, 1)
    return centre * v - STEP * (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1])


def newton_pass(rows: int, columns: int) -> Callable[[Array], Outputs]:
    """One Newton pass of `tidewell`, on whole arrays."""

    def program(limit: Array) -> Outputs:
        u = uniform(1, rows, columns, 0 * limit)
        cubic = STEP * (u * u)
        centre = cubic + (1 + 4 * STEP)
        f, diagonal = u - stencil(centre, u), centre + 2.0 * cubic

        def step(state: State) -> State:
            k, rr, x, r, p = state
            q = stencil(diagonal, p)
            alpha = rr / ls.sum(p * q)
            x, r = x + alpha * p, r - alpha * q
            new = ls.sum(r * r)
            return k + 1, new, x, r, r + new / rr * p

        start = (0, ls.sum(f * f), ls.zeros_like(f), f, f)
        k, _, change, _, _ = ls.while_loop(lambda s: (s[1] > 0) & (s[0] < limit), step, start, name="cg")
        return {"checksum": ls.sum((u + change) * uniform(99, rows, columns, 0 * limit)), "iterations": k}

    return program


def run_once(client: loomsplit.Client, graph: loomsplit.Graph, limit: int, options: argparse.Namespace) -> float:
    """Returns the seconds that it executed for."""
    submitted = time.time()
    run = client.submit(graph, {"limit": limit}, workers=options.workers, checkpoint_every=options.checkpoint_every,
                        timeline=options.phases, progress=False)
    checksum = float(run.result()["checksum"])
    took, report = time.time() - submitted, run.report()
    print(f"{limit} iterations from {submitted:.1f}: {took:.1f} s, of which {report['seconds']}; "
          f"{len(report['teams'])} teams of {len(report['workers'])} workers, {report['attempts']} attempts, "
          f"checksum {checksum:.17g}")
    if options.phases:
        with TemporaryDirectory() as folder:
            run.save_timeline(Path(folder, "timeline.json"))
            names = [team[0] for team in report["teams"]]
            print(phases.describe(Path(folder, "timeline.json"), names, submitted))
    return float(report["seconds"]["execute"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", help="by default LOOMSPLIT_URL")
    parser.add_argument("--devices", type=int, default=256, help=f"each has {ROWS_A_DEVICE} rows")
    parser.add_argument("--columns", type=int, default=65536)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--limits", type=int, nargs=2, default=[20, 120], help="the iterations of the two runs")
    parser.add_argument("--checkpoint-every", type=float)
    parser.add_argument("--phases", action="store_true", help="record timelines, and say where the time went")
    options = parser.parse_args()
    client = ls.connect(options.url)
    graph = ls.trace(newton_pass(options.devices * ROWS_A_DEVICE, options.columns), limit=1)
    short, long = (run_once(client, graph, limit, options) for limit in options.limits)
    print(f"{(options.limits[1] - options.limits[0]) / (long - short):.2f} iterations a second")


if __name__ == "__main__":
    main()
