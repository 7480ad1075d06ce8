"""Follows one long, wide run while someone else takes machines away, and says what each loss cost.

    python -m bench.losses --url URL --workers 512 --trips 3000

The run is CG in a periodic cube. Its digest depends only on `--cores`, `--points`, `--inputs` and `--trips`, so compare
it with an undisturbed run's. Workers tell of their iterations twice a second, which is how exact the times are.
"""

import argparse
import math
import time
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np

import loomsplit

from .reference import digest
from .whole.form import Array, Outputs, State

ls: Any = loomsplit

POLL_SECONDS = 0.05
SECONDS_BETWEEN_LOSSES = 600
#: Of `CheckpointBudget`: what a run earns for quick checkpoints, and their shortest interval.
QUICK_SHARE, LEAST_INTERVAL = 0.02, 2
#: A checkpoint is taken to slow the iterations from this long before its own until this long after it is listed.
MARGIN_SECONDS = 0.6


def conjugate_gradients(side: int, trips: Array, **sources: Array) -> Outputs:
    """The residual is scaled up again, and the search begins anew now and then, so it never converges."""
    diagonal = 6.0001 + sum(sources.values())

    def step(k: Array, s: State) -> State:
        rr, x, r, p = s
        q = diagonal * p - sum(ls.roll(p, shift, axis) for axis in range(3) for shift in (1, -1))
        alpha = rr / ls.sum(p * q)
        x, r = x + alpha * p, r - alpha * q
        new = ls.sum(r * r)
        scale = 1 / ls.sqrt(new)
        return new * scale * scale, x, scale * r, scale * (r + ls.where(k % 100 == 99, 0.0, new / rr) * p)

    b = ls.random.uniform(ls.random.key(0 * trips), (side,) * 3)
    _, x, _, _ = ls.fori_loop(0, trips, step, (ls.sum(b * b), ls.zeros_like(b), b, b), name="cg")
    return {"sum": ls.sum(x), "squares": ls.sum(x * x)}


@dataclass
class Interruption:
    """From the last new iteration before an attempt ended, until the next."""

    stalled: float
    iteration: int
    noticed: float
    causes: list[str] = field(default_factory=list)
    is_loss: bool = False
    resumed_from: int = 0
    iterating: float = 0
    back: float = 0
    shape: str = ""


class Follower:
    def __init__(self) -> None:
        self.times: list[float] = []  # At which the run was seen to have come further than ever.
        self.iterations: list[int] = []
        self.interruptions: list[Interruption] = []
        self.checkpoints: dict[int, float] = {}  # When each iteration's was first listed.
        self.most_at_risk = 0.0
        self._ended: set[int] = set()

    def follow(self, run: loomsplit.Run) -> None:
        status: dict[str, Any] = {}
        while not status.get("ended_at"):
            with suppress(ls.Unavailable):
                status = run.status()
                self._note_ends(status)
                self._note_progress(run, status)
                for each in status.get("checkpoints", ()):
                    self.checkpoints.setdefault(each["iteration"], time.monotonic())
                self.most_at_risk = max(self.most_at_risk, (status.get("work_at_risk") or {}).get("seconds", 0))
            time.sleep(POLL_SECONDS)

    def pace(self, begin: float, end: float) -> float:
        first, last = np.interp([begin, end], self.times, self.iterations)
        return float(last - first) / (end - begin) if end > begin else math.nan

    def _note_ends(self, status: dict[str, Any]) -> None:
        for end in sorted(status["failures"] + status["moves"], key=lambda end: int(end["attempt"])):
            if end["attempt"] in self._ended or not self.times:
                continue
            self._ended.add(end["attempt"])
            if not self.interruptions or self.interruptions[-1].back:
                self.interruptions.append(Interruption(self.times[-1], self.iterations[-1], time.monotonic()))
            latest = self.interruptions[-1]
            latest.causes.append(end.get("reason") or f"{end['worker']} {end['cause'].partition(' (')[0]}")
            latest.is_loss |= "cause" in end or "was stopped" in end["reason"]
            latest.iterating = 0
            print(f"{time.strftime('%X')} attempt {end['attempt']} ended: {latest.causes[-1]}", flush=True)

    def _note_progress(self, run: loomsplit.Run, status: dict[str, Any]) -> None:
        count, now = (status.get("loops") or {}).get("cg", {}).get("iterations", 0), time.monotonic()
        if not count or "queue" in status or status["attempts"] in self._ended:
            return
        if not self.times:
            print(f"{time.strftime('%X')} it iterates, {_shape_of(run.report())}", flush=True)
        latest = self.interruptions[-1] if self.interruptions else None
        if latest and not latest.iterating:
            latest.iterating, latest.shape = now, _shape_of(run.report())
            latest.resumed_from = sum(point["iteration"] for point in status["resumed_from"])
        if count > max(self.iterations[-1:], default=0):
            self.times.append(now)
            self.iterations.append(count)
            if latest and not latest.back:
                latest.back = now


def _shape_of(report: dict[str, Any]) -> str:
    machines = {worker.rpartition("/")[0] for worker in report["workers"]}
    return f"as {len(report['teams'])} teams of {len(report['workers'])} workers on {len(machines)} machines"


@dataclass
class Price:
    """Of the mean checkpoint."""

    cost: float = math.nan
    counts_after: float = math.nan
    share: float = math.nan  # Of the time, at the interval that they had.


def price_of_checkpoints(seen: Follower, until: float) -> Price:
    """Each is compared with the seconds around it, since the machines' pace drifts."""
    spans = [(float(np.interp(iteration, seen.iterations, seen.times)) - MARGIN_SECONDS, listed + MARGIN_SECONDS)
             for iteration, listed in sorted(seen.checkpoints.items()) if listed + MARGIN_SECONDS < until]
    edges = [seen.times[0], *(edge for span in spans for edge in span), until]
    costs, delays = [], []
    for index, (begin, end) in enumerate(spans):
        before, after = edges[2 * index], min(edges[2 * index + 3], end + begin - edges[2 * index])
        if before < begin and end < after:
            around = (seen.pace(before, begin) * (begin - before) + seen.pace(end, after) * (after - end))
            costs.append((end - begin) * (1 - seen.pace(begin, end) * (begin - before + after - end) / around))
            delays.append(end - begin - 2 * MARGIN_SECONDS)
            print(f"  the checkpoint at {begin + MARGIN_SECONDS - edges[0]:.1f} s counted after "
                  f"{delays[-1]:.1f} s, and cost {costs[-1]:.2f} s")
    if not costs:
        return Price()
    cost = float(np.mean(costs))
    return Price(cost, float(np.mean(delays)), cost * len(spans) / (spans[-1][0] - edges[0]))


def useful_with_rare_losses(price: Price, stall: float) -> tuple[float, float]:
    """The scheduler's interval at that rate of faults, and the useful share. The work at risk follows from it."""
    cost = max(price.cost, 0.01)  # Noise can make it negative.
    interval = min(max(cost / QUICK_SHARE, LEAST_INTERVAL), math.sqrt(2 * cost * SECONDS_BETWEEN_LOSSES))
    lost = interval / 2 + price.counts_after + stall
    return interval, (1 - cost / interval) * (1 - lost / SECONDS_BETWEEN_LOSSES)


def summarise(seen: Follower) -> None:
    began, ended = seen.times[0], seen.times[-1]
    stalls = [each.stalled for each in seen.interruptions] + [ended]
    undisturbed = before = seen.pace(began, stalls[0])
    laps = [seen.pace(at, at + 1.5) for at in np.arange(began, stalls[0] - 1.5, 1.5)]
    unsaved = max(undisturbed, float(np.median(laps or [0])))
    print(f"undisturbed: {undisturbed:.2f} iterations a second, and {unsaved:.2f} in the median lap")
    price, beyond_risk = price_of_checkpoints(seen, stalls[0]), []
    print(f"checkpoints cost {price.share:.1%}, and at most {seen.most_at_risk:.1f} s were at risk")
    for each, until in zip(seen.interruptions, stalls[1:]):
        print(f"at {each.stalled - began:.1f} s, {len(each.causes)} restart(s): {'; '.join(each.causes)}")
        if not each.back:
            continue
        risk, back = max(0, each.iteration - each.resumed_from) / before, each.back - each.noticed
        before = seen.pace(each.back, until)
        if each.is_loss:
            beyond_risk.append(each.back - each.stalled - risk)
        print(f"  noticed after {each.noticed - each.stalled:.1f} s, with {risk:.1f} s at risk; iterating "
              f"{each.iterating - each.noticed:.1f} s later, and back after {back:.1f} = risk + {back - risk:.1f} s\n"
              f"  then at {before / undisturbed:.0%} of the pace, {each.shape}")
    useful, losses = seen.pace(began, ended) / undisturbed, sum(each.is_loss for each in seen.interruptions)
    print(f"{useful:.1%} of {ended - began:.0f} s were useful, with {losses} losses")
    if losses:
        cost = (1 - useful) * (ended - began) / losses
        share = 1 - cost / SECONDS_BETWEEN_LOSSES
        print(f"a loss cost {cost:.1f} s. With checkpoints as often as here, one in {SECONDS_BETWEEN_LOSSES} s would "
              f"leave {share:.1%}, or {share * (1 - price.share):.1%} with their cost")
    if beyond_risk and not math.isnan(price.cost):
        interval, share = useful_with_rare_losses(price, stall := float(np.mean(beyond_risk)))
        print(f"at that rate they would come every {interval:.0f} s. With a stall of {stall:.1f} s for each loss, that "
              f"leaves {share:.1%}, before any durable checkpoint")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", help="of the cluster; by default, LOOMSPLIT_URL")
    parser.add_argument("--workers", type=int, help="by default, all; fewer leave machines to spare")
    parser.add_argument("--cores", type=int, help="that the size is for; by default, the workers")
    parser.add_argument("--points", type=int, default=300_000, help="for each core")
    parser.add_argument("--inputs", type=int, default=0, help="arrays of the cube's size that are uploaded and loaded")
    parser.add_argument("--trips", type=int, default=3000)
    parser.add_argument("--checkpoint-every", type=float)
    arguments = parser.parse_args()
    client = ls.connect(arguments.url)
    workers = arguments.workers or sum(worker["state"] in ("idle", "busy") for worker in client.workers())
    side = round((arguments.points * (arguments.cores or workers)) ** (1 / 3))
    inputs = {f"source{n}": np.random.default_rng(n).random((side,) * 3) / 1e4 for n in range(arguments.inputs)}
    graph = ls.trace(lambda trips, **sources: conjugate_gradients(side, trips, **sources), trips=1, **inputs)
    run = client.submit(graph, {"trips": arguments.trips, **inputs}, workers=workers, progress=False,
                        checkpoint_every=arguments.checkpoint_every)
    seen = Follower()
    try:
        seen.follow(run)
    except KeyboardInterrupt:
        run.cancel()
    if seen.times:
        summarise(seen)
    print(f"the result's digest: {digest(run.result(progress=False))[:16]}")


if __name__ == "__main__":
    main()
