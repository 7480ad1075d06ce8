"""Who submits what, and when. The same seed gives the same traffic."""

import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from .programs import Program, everyday

WIDTHS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128, 256)
LARGEST_SWEEP = 1000
SWEEP_CHANCE = 0.02
RERUN_CHANCE = 0.25
REPEAT_CHANCE = 0.02


@dataclass(frozen=True)
class Job:
    """One call of `submit` or, with several variants, of `sweep`."""

    user: int
    program: Program
    variants: Sequence[int]
    due: float | None = None  # Seconds from the start. Without, it goes as soon as a client is free.
    repeated: bool = False  # Sent twice under one key, as after a lost answer.
    one_by_one: bool = False  # A call of `submit` for each variant, each timed by itself.
    workers: int | None = None
    collectors: int = 32  # Threads that wait for its runs and fetch their results, each over a connection of its own.


def mixed(seed: int, runs: int, users: int, widest: int, trips: int) -> list[Job]:
    """A user's part of the traffic is 1/rank, and a width's is 1/width. Sweeps' sizes are log-uniform.

    Each user submits at least once, if there are enough jobs.
    """
    rng = random.Random(seed)
    widths = [width for width in WIDTHS if width <= widest]
    zipf = list(itertools.accumulate(1 / rank for rank in range(1, users + 1)))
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
    """Poisson arrivals over that time, in the same order."""
    rng = random.Random(seed)
    dues = sorted(rng.uniform(0, seconds) for _ in jobs)
    return [replace(job, due=due) for job, due in zip(jobs, dues)]


def once_each(jobs: Sequence[Job]) -> list[Job]:
    """One run of each program, which leaves its plan compiled."""
    return [Job(0, program, [0], workers=workers) for program, workers in {(j.program, j.workers): 0 for j in jobs}]
