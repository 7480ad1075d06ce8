"""Follows a long run closely: what checkpoints cost it, and how it answers what is done to the cluster meanwhile."""

import itertools
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np

import loomsplit as ls

from ..reference import digest
from .carousel import Carousel
from .cluster import Cluster
from .figures import Figures
from .programs import Program, main_job

_POLL_SECONDS = 0.05
_LAP_SECONDS = 2


@dataclass
class Stretch:
    """An attempt's innermost iterations, at each time that their count was seen to have grown."""

    times: list[float]
    counts: list[int]

    def rates(self) -> Iterator[float]:
        marks = np.arange(self.times[0], self.times[-1], _LAP_SECONDS)
        return iter(np.diff(np.interp(marks, self.times, self.counts)) / _LAP_SECONDS)


class Follower:
    """Prints each event as the status first shows it, with the time of day, for comparing with that of a fault."""

    def __init__(self, figures: Figures) -> None:
        self._figures, self._began = figures, time.time()
        self._told: set[str] = set()
        self.stretches: dict[int, Stretch] = {}
        self.at_risk = self.durably_at_risk = 0.0

    def follow(self, run: ls.Run) -> None:
        while True:
            with suppress(ls.Unavailable):
                status = run.status()
                self._take(status)
                if status["ended_at"]:
                    return
            time.sleep(_POLL_SECONDS)

    def _tell(self, event: str, at: float | None = None) -> None:
        if event not in self._told:
            self._told.add(event)
            at = at or time.time()
            self._figures.say(f"  {at - self._began:6.2f} s ({at:.2f}): {event}")

    def _take(self, status: dict[str, Any]) -> None:
        for each in status["checkpoints"]:
            self._tell(f"{'durable' if each['durable'] else 'quick'} checkpoint at {_place(each)}", each["at"])
        for each in status["failures"]:
            self._tell(f"attempt {each['attempt']} failed: {each['worker']} {each['cause']}", each["at"])
        for each in status["moves"]:
            self._tell(f"attempt {each['attempt']} moved: {each['reason']}", each["at"])
        if "queue" in status:
            return self._tell(f"after attempt {status['attempts']}, {status['queue']['reason']}")
        if risk := status.get("work_at_risk"):
            self.at_risk = max(self.at_risk, risk["seconds"])
            self.durably_at_risk = max(self.durably_at_risk, risk["durable_seconds"])
        if not (placement := status["placement"]):
            return
        attempt = status["attempts"]
        self._tell(
            f"attempt {attempt} has {placement['workers']} workers on {placement['machines']} machines, and resumes "
            f"from {[_place(each) for each in status['resumed_from']]}"
        )
        if count := max((loop["iterations"] for loop in status.get("loops", {}).values()), default=0):
            self._tell(f"attempt {attempt} iterates")
            stretch = self.stretches.setdefault(attempt, Stretch([], []))
            if count not in stretch.counts[-1:]:
                stretch.times.append(time.time())
                stretch.counts.append(count)


def _place(checkpoint: dict[str, Any]) -> str:
    return ".".join(str(step["iteration"]) for step in (*checkpoint["path"], checkpoint))


def _heavy(solves: int) -> Program:
    """768 MiB of state. Each solve stops just short of a residual of zero."""
    return main_job(64, small=False, columns=16384, steps=1, newton_limit=solves, newton_tol=0, cg_tol=0, limit=1400)


def follow(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """One long run for each interval between checkpoints, with its checkpoints, restarts, moves and rates."""
    program: Program | Carousel = Carousel(options.mib, options.trips) if options.mib else _heavy(options.trips)
    inputs, digests = program.inputs(0), set()
    for interval in itertools.chain(*[options.intervals.split(",")] * options.repeats):
        every = None if interval == "default" else float(interval)
        run = cluster.admin.submit(
            program.graph, inputs, workers=options.width or None, checkpoint_every=every, progress=False
        )
        follower = Follower(figures)
        follower.follow(run)
        digests.add(digest(run.result(progress=False)))
        for attempt, stretch in follower.stretches.items():
            seconds, rates = stretch.times[-1] - stretch.times[0], " ".join(f"{rate:.3g}" for rate in stretch.rates())
            mean = (stretch.counts[-1] - stretch.counts[0]) / seconds if seconds else 0
            figures.say(f"  attempt {attempt}: {mean:.4g} iterations a second; in each {_LAP_SECONDS} s: {rates}")
        figures.say(
            f"checkpoint_every={interval}: {run.status()['seconds']['total']:.1f} s to the result, with at most "
            f"{follower.at_risk:.1f} s at risk, and {follower.durably_at_risk:.1f} s if all workers were lost"
        )
    # The interpreter would take an hour over the heavy job, so its runs are compared with each other.
    figures.say(f"the outputs' digest: {', '.join(digests)}")
    figures.require(len(digests) == 1, "the runs' outputs differ")
    figures.require(not options.mib or program.is_right(0, digests.pop()), "the outputs are wrong")
