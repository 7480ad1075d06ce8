"""Who submits what, and when. The same seed gives the same traffic."""

import itertools
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from .carousel import INNER_TRIPS, Carousel
from .programs import Program, everyday

WIDTHS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128, 256)
LONG_RUNS_MIB = (8, 64, 256)
LARGEST_SWEEP = 1000
SWEEP_CHANCE = 0.02
RERUN_CHANCE = 0.25
REPEAT_CHANCE = 0.02


@dataclass(frozen=True)
class Job:
    """One call of `submit` or, with several variants, of `sweep`."""

    user: int
    program: Program | Carousel
    variants: Sequence[int]
    due: float | None = None  # Seconds from the start. Without, it goes as soon as a client is free.
    repeated: bool = False  # Sent twice under one key, as after a lost answer.
    one_by_one: bool = False  # A call of `submit` for each variant, each timed by itself.
    workers: int | None = None
    collectors: int = 32  # Threads that wait for its runs and fetch their results, each over a connection of its own.


def _zipf(users: int) -> list[float]:
    return list(itertools.accumulate(1 / rank for rank in range(1, users + 1)))


def long_runs(seed: int, runs: int, users: int, gib: float) -> list[Job]:
    """Nested loops that each pass over `gib` to four times that, the longest first."""
    rng = random.Random(seed)
    jobs = []
    for variant, work in enumerate(sorted((gib * 1024 * 4 ** rng.random() for _ in range(runs)), reverse=True)):
        user, mib = rng.choices(range(users), cum_weights=_zipf(users))[0], rng.choice(LONG_RUNS_MIB)
        jobs.append(Job(user, Carousel(mib, math.ceil(work / mib / INNER_TRIPS)), [variant]))
    return jobs


def mixed(seed: int, runs: int, users: int, widest: int, trips: int) -> list[Job]:
    """A user's part of the traffic is 1/rank, and a width's is 1/width. Sweeps' sizes are log-uniform.

    Each user submits at least once, if there are enough jobs.
    """
    rng = random.Random(seed)
    widths = [width for width in WIDTHS if width <= widest]
    zipf = _zipf(users)
    fresh = itertools.count()
    latest: dict[int, Job] = {}
    jobs: list[Job] = []
    left = runs
    while left > 0:
        user = len(jobs) if len(jobs) < min(users, runs // 4) else rng.choices(range(users), cum_weights=zipf)[0]
        if user in latest and rng.random() < RERUN_CHANCE:
            job = latest[user]
        else:
            width = rng.choices(widths, [1 / width for width in widths])[0]
            count = round(min(LARGEST_SWEEP, runs / 10) ** rng.random()) if rng.random() < SWEEP_CHANCE else 1
            variants = list(itertools.islice(fresh, max(1, min(count, left))))
            job = Job(user, rng.choice(everyday(width, trips)), variants, repeated=rng.random() < REPEAT_CHANCE)
            if count == 1:
                latest[user] = job
        jobs.append(job)
        left -= len(job.variants)
    rng.shuffle(jobs)
    return jobs


def spread(jobs: Sequence[Job], seconds: float, seed: int) -> list[Job]:
    """Poisson arrivals over that time, in a random order."""
    rng = random.Random(seed)
    jobs = rng.sample(jobs, len(jobs))
    dues = sorted(rng.uniform(0, seconds) for _ in jobs)
    return [replace(job, due=due) for job, due in zip(jobs, dues)]


def once_each(jobs: Sequence[Job]) -> list[Job]:
    """One short run of each program, which leaves its plan compiled."""
    programs = dict.fromkeys(job.program for job in jobs)
    short = [Job(0, each, [0]) for each in programs if isinstance(each, Program)]
    return short + [Job(0, Carousel(mib, 1), [0]) for mib in {e.mib for e in programs if isinstance(e, Carousel)}]
