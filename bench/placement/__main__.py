"""Times each program by default and on each number of workers, against the prediction.

See docs/contributors/benchmarks.md.
"""

import argparse
import json
import operator
import os
import statistics
import sys
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

import loomsplit as ls

from ..catalog import WrongAnswer
from ..reference import check_bits
from .fitted import FITTED
from .held_out import HELD_OUT

PROGRAMS = FITTED | HELD_OUT
GROUPS = {"fitted": FITTED, "held-out": HELD_OUT}
CHECKED_TRIPS = 3
MOST_TRIPS = 10_000_000
RUN_SECONDS = 600


@dataclass
class Timing:
    placement: dict[str, Any]  # as in a run's status
    measured: float  # seconds an iteration
    compile_seconds: float


class Trial:
    """One program on one cluster. Its input `limit` bounds the trips."""

    def __init__(self, client: ls.Client, name: str, seconds: float) -> None:
        self._client, self._seconds = client, seconds
        fn, self._inputs = PROGRAMS[name](ls)
        self._inputs["limit"] = np.asarray(CHECKED_TRIPS, np.int64)
        self._graph = ls.trace(fn, **self._inputs)
        self._uploads = {key: client.upload(array) for key, array in self._inputs.items()}

    def _run(self, workers: int | None, trips: int) -> tuple[dict[str, Any], dict[str, Any]]:
        inputs: dict[str, Any] = {**self._uploads, "limit": np.asarray(trips, np.int64)}
        run = self._client.submit(
            self._graph, inputs, workers=workers, checkpoint_every=0, time_limit=RUN_SECONDS, progress=False
        )
        return run.result(RUN_SECONDS, progress=False), run.status()

    def _timer(self, workers: int | None) -> tuple[dict[str, Any], Callable[[], float]]:
        """Gives the first run's status, and a function that times an iteration.

        That is the difference between a long run and a short one, so that set-up drops out.
        """
        outputs, first = self._run(workers, CHECKED_TRIPS)
        check_bits(self._graph, self._inputs, outputs)
        least = int(outputs["iterations"])
        base = min(self._run(workers, CHECKED_TRIPS)[1]["seconds"]["execute"] for _ in range(2))

        def extra(trips: int) -> tuple[float, int]:
            outputs, status = self._run(workers, trips)
            return max(status["seconds"]["execute"] - base, 1e-4), int(outputs["iterations"]) - least

        trips = 4 * CHECKED_TRIPS
        while (seconds := extra(trips)[0]) < max(self._seconds / 4, base) and trips < MOST_TRIPS:
            trips = int(trips * min(max(self._seconds / seconds, 2), 30))
        trips = int(trips * max(max(self._seconds, 4 * base) / seconds, 1))
        return first, lambda: float(operator.truediv(*extra(trips)))

    def time(self, widths: list[int | None], rounds: int) -> list[Timing]:
        """The widths take turns, since a machine's speed drifts. Each figure is the median of the rounds."""
        timers = [self._timer(width) for width in widths]
        samples = zip(*([timer() for _, timer in timers] for _ in range(rounds)))
        return [
            Timing(first["placement"], statistics.median(seconds), first["seconds"]["compile"])
            for (first, _), seconds in zip(timers, samples)
        ]


def in_us(seconds: float) -> str:
    return f"{float(f'{1e6 * seconds:.3g}'):,g}"


def row(name: str, default: Timing, others: list[Timing]) -> str:
    best = min(others, key=lambda timing: timing.measured)
    chosen = default.placement
    cells = [
        name, f"{chosen['workers']} on {chosen['machines']}", chosen["limit"], str(best.placement["workers"]),
        f"{default.measured / best.measured:.2f}",
        *(f"{in_us(each.placement['iteration_seconds'])} / {in_us(each.measured)}" for each in [default, *others]),
    ]
    return f"| {' | '.join(cells)} |"


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.placement", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="PROGRAM", help=f"{', '.join([*PROGRAMS, *GROUPS])} (default: held-out)")
    add("--url", help="use this cluster, with LOOMSPLIT_TOKEN and LOOMSPLIT_CA, and start none")
    add("--workers", type=int, default=len(os.sched_getaffinity(0)), help="of the local cluster")
    add("--widths", type=int, nargs="+", help="default: the powers of two, and all the cluster's workers")
    add("--seconds", type=float, default=0.2, help="about how long a timed run takes")
    add("--rounds", type=int, default=3)
    add("--json", type=Path, metavar="FILE", help="also write all figures here")
    return parser


def main() -> int:
    parser = make_parser()
    options = parser.parse_args()
    names = [name for word in options.names or ["held-out"] for name in GROUPS.get(word, [word])]
    if unknown := set(names) - set(PROGRAMS):
        parser.error(f"no such program: {', '.join(sorted(unknown))}")

    results, failed = {}, False
    with ls.connect(options.url) if options.url else ls.LocalCluster(options.workers) as client:
        size = len(client.workers())
        widths = options.widths or sorted({min(2**power, size) for power in range(9)})
        header = ["Program", "Default", "Limit", "Best", "Default / best", "Default", *map(str, widths)]
        print("Predicted / measured microseconds an iteration, by workers\n")
        print(f"| {' | '.join(header)} |\n{'| --- ' * len(header)}|")
        for name in names:
            try:
                timings = Trial(client, name, options.seconds).time([None, *widths], options.rounds)
            except (WrongAnswer, ls.LoomsplitError) as error:
                print(f"{name} FAILED: {error}", file=sys.stderr)
                failed = True
                continue
            print(row(name, timings[0], timings[1:]), flush=True)
            results[name] = [asdict(timing) for timing in timings]
            if options.json:
                options.json.write_text(json.dumps({"widths": [None, *widths], "results": results}) + "\n")
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
