"""Says where the time of a run with one loop went, from its timeline. The machines' clocks must agree."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

Event = dict[str, Any]

#: Sums and decisions are smaller than this, and a large run's halos are larger.
SMALL_PACKET_BYTES = 4096
USES = COMPUTING, AWAITING_SUMS, AWAITING_HALOS, SENDING = (
    "computing", "waiting for a sum or decision", "waiting for a halo", "sending, receiving and choosing work")


@dataclass
class Span:
    use: str
    start: float
    end: float
    iteration: int | None = None  # None outside the loop.


class Team:
    def __init__(self, name: str, events: list[Event], origin: float) -> None:
        self.name = name
        arrivals = sorted((e["ts"], e["args"]["bytes"]) for e in events if e["name"] == "receive")
        times = [at for at, _ in arrivals]
        self.spans = []
        for event in sorted((e for e in events if e["ph"] == "X"), key=itemgetter("ts")):
            start = event["ts"] / 1e6 - origin
            span = Span(COMPUTING, start, start + event["dur"] / 1e6)
            if event["cat"] == "wait":
                ended_by = min(int(np.searchsorted(times, event["ts"])), len(times) - 1)
                span.use = AWAITING_HALOS if times and arrivals[ended_by][1] >= SMALL_PACKET_BYTES else AWAITING_SUMS
            elif not event["name"].startswith("outside loops"):
                span.iteration = event["args"]["iteration"]
            self.spans.append(span)
        self.blocks = [span for span in self.spans if span.use == COMPUTING]
        self.looping = [span for span in self.blocks if span.iteration is not None]

    def shares(self, start: float, end: float) -> dict[str, float]:
        shares = dict.fromkeys(USES, 0.0)
        reached = start
        for span in self.spans:  # A short block may run beside a long one.
            shares[span.use] += max(0, min(span.end, end) - max(span.start, reached)) / (end - start)
            reached = max(reached, span.end)
        shares[SENDING] = 1 - sum(shares.values())
        return shares

    def computing_by_iteration(self) -> dict[int | None, float]:
        seconds: dict[int | None, float] = defaultdict(float)
        for span in self.looping:
            seconds[span.iteration] += span.end - span.start
        return seconds


def row(label: str, values: Iterable[float], percentiles: list[int], scale: float = 1) -> str:
    cells = np.percentile(np.array(list(values)) * scale, percentiles)
    return f"{label:<46}" + "".join(f"{cell:>10.2f}" for cell in cells)


def heading(label: str, *columns: str) -> str:
    return f"\n{label:<46}" + "".join(f"{column:>10}" for column in columns)


def describe(timeline: Path, names: list[str], submitted: float) -> str:
    """`names` has each rank's first worker, and `submitted` is in seconds since 1970."""
    by_rank = defaultdict(list)
    for event in json.loads(timeline.read_bytes())["traceEvents"]:
        if event["ph"] == "M" and event["args"].get("left_out"):
            raise ValueError("the timeline holds only the start of this run: give it fewer iterations")
        by_rank[event["pid"]].append(event)
    teams = [Team(name, by_rank[rank], submitted) for rank, name in enumerate(names)]
    teams = [team for team in teams if team.looping]  # A grid may have no piece for the last few.
    ends = {
        "compiled and loaded": [team.blocks[0].start for team in teams],
        "work before the loop": [team.looping[0].start for team in teams],
        "the loop": [team.looping[-1].end for team in teams],
        "work after the loop": [team.blocks[-1].end for team in teams],
    }
    lines = [heading("Seconds from submitting, until done by", "half", "90%", "the last")]
    lines += [row(phase, times, [50, 90, 100]) for phase, times in ends.items()]

    start, end = np.percentile(ends["work before the loop"], 50), np.percentile(ends["the loop"], 90)
    shares = [team.shares(float(start), float(end)) for team in teams]
    lines.append(heading("Percent of the loop, until 90% were done", "least", "median", "90%", "most"))
    lines += [row(use, (share[use] for share in shares), [0, 50, 90, 100], 100) for use in USES]

    began = {span.iteration: span.start for span in reversed(teams[0].looping)}
    work = np.array([[seconds[k] for k in began] for seconds in map(Team.computing_by_iteration, teams)])
    lines.append(heading("Milliseconds of an iteration", "typical", "90%", "99%"))
    lines.append(row("from one to the next", np.diff(sorted(began.values())), [50, 90, 99], 1e3))
    lines.append(row("the median team computes", np.median(work, axis=0), [50, 90, 99], 1e3))
    lines.append(row("that iteration's slowest team computes", work.max(axis=0), [50, 90, 99], 1e3))
    slowest = Counter(work.argmax(axis=0).tolist())
    lines.append(f"\n{len(slowest)} teams were slowest at some time. Most often:")
    lines += [f"  {teams[rank].name}: in {count} of {len(began)} iterations, and {1e3 * np.median(work[rank]):.1f} ms "
              "in a typical one" for rank, count in slowest.most_common(6)]
    return "\n".join(lines)
