"""Plays jobs from many clients in several processes, and checks every answer afterwards."""

import math
import multiprocessing
import os
import secrets
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import Any

import loomsplit as ls

from ..reference import digest
from .carousel import Carousel
from .cluster import Cluster, Login
from .programs import Program
from .traffic import Job

RUN_SECONDS = 7200
_SET_UP_SECONDS = 600
_THREADS_PER_PROCESS = 20  # More would mostly measure the wait for Python's lock.
_PROCESSES = multiprocessing.get_context("spawn")


@dataclass
class Outcome:
    """Of one run. Times are seconds from when its job was due."""

    job: int
    variant: int
    acknowledged: float
    run: str | None = None  # Not set: it was refused.
    done: float = math.nan
    digest: str = ""
    status: dict[str, Any] = field(default_factory=dict)
    problem: str = ""


@dataclass
class Played:
    jobs: Sequence[Job]
    outcomes: list[Outcome]
    seconds: float

    @property
    def accepted(self) -> list[Outcome]:
        return [outcome for outcome in self.outcomes if outcome.run]

    @property
    def restarted(self) -> int:
        return sum(outcome.status.get("attempts", 1) > 1 for outcome in self.outcomes)

    @property
    def moves(self) -> int:
        return sum(len(outcome.status.get("moves", ())) for outcome in self.outcomes)

    def problems(self) -> list[str]:
        """Runs that were lost, failed, made twice or wrong. This computes each answer with `run_local`."""
        found = [outcome.problem for outcome in self.outcomes if outcome.problem]
        if len({outcome.run for outcome in self.accepted}) < len(self.accepted):
            found.append("two submissions were given the same run")
        answers = {(self.jobs[each.job].program, each.variant, each.digest): each.run for each in self.outcomes}
        cases = [case for case in answers if case[2]]
        count = max(1, min(len(cases), len(os.sched_getaffinity(0))))
        with ProcessPoolExecutor(count, _PROCESSES) as pool:
            verdicts = pool.map(_is_right, cases, chunksize=1 + len(cases) // (16 * count))
            return found + [f"run {answers[case]} has wrong bits" for case, right in zip(cases, verdicts) if not right]


def _is_right(case: tuple[Program | Carousel, int, str]) -> bool:
    program, variant, found = case
    return program.is_right(variant, found)


class _Player:
    """One process's part. Each of its clients takes the next job that no client of any process has taken."""

    def __init__(self, jobs: Sequence[Job], logins: Mapping[int, Login], taken: Any, ready: Any, seconds: float):
        self._jobs, self._logins, self._taken, self._ready, self._seconds = jobs, logins, taken, ready, seconds
        self._started = 0.0

    def play(self, clients: int) -> list[Outcome]:
        for job in self._jobs:
            job.program.graph.to_bytes()
        self._ready.wait(_SET_UP_SECONDS)
        self._started = time.monotonic()
        with ThreadPoolExecutor(clients) as pool:
            return [outcome for part in pool.map(lambda _: list(self._client()), range(clients)) for outcome in part]

    def _take(self) -> int | None:
        with self._taken.get_lock():
            index: int = self._taken.value
            self._taken.value += 1
        return index if index < len(self._jobs) and time.monotonic() - self._started < self._seconds else None

    def _client(self) -> Iterator[Outcome]:
        while (index := self._take()) is not None:
            job = self._jobs[index]
            cases = [job.program.inputs(variant) for variant in job.variants]
            # Counting from when it was due keeps a slow cluster from hiding its delays by holding the clients up.
            due = time.monotonic() if job.due is None else self._started + job.due
            time.sleep(max(0.0, due - time.monotonic()))
            with self._logins[job.user].connect() as client:
                yield from _do(index, job, cases, client, lambda: time.monotonic() - due)


def _do(index: int, job: Job, cases: list[Any], client: ls.Client, clock: Callable[[], float]) -> list[Outcome]:
    outcomes: list[Outcome] = []
    runs: list[ls.Run | None] = []
    step = 1 if job.one_by_one else len(cases)
    for first in range(0, len(cases), step):
        began, batch, key, problem = clock() if first else 0, cases[first : first + step], secrets.token_hex(16), ""
        try:
            made = _submit(job, batch, client, key)
            took = clock() - began
            if job.repeated and all(made) and _ids(made) != _ids(_submit(job, batch, client, key)):
                problem = f"a repeated key didn't give the runs {_ids(made)} again"
        except ls.LoomsplitError as error:
            made, took, problem = [None] * step, clock() - began, f"submit: {error!r}"
        runs += made
        outcomes += [Outcome(index, v, took, run, problem=problem) for v, run in zip(job.variants[first:], _ids(made))]

    def collect(outcome: Outcome, run: ls.Run | None) -> None:
        try:
            if run:
                outcome.status = run.wait(RUN_SECONDS, progress=False)
                outputs = run.result(progress=False)
                outcome.done, outcome.digest = clock(), digest(outputs)
        except (ls.LoomsplitError, TimeoutError) as error:
            outcome.problem = f"run {outcome.run}, {clock():.1f} s after it was due: {error!r}"

    with ThreadPoolExecutor(job.collectors) as pool:
        list(pool.map(collect, outcomes, runs))
    return outcomes


def _ids(runs: Sequence[ls.Run | None]) -> list[str | None]:
    return [run.id if run else None for run in runs]


def _submit(job: Job, cases: list[Any], client: ls.Client, key: str) -> Sequence[ls.Run | None]:
    try:
        if len(cases) == 1:
            return [client.submit(job.program.graph, cases[0], workers=job.workers, key=key, progress=False)]
        return client.sweep(job.program.graph, cases, workers=job.workers, key=key, progress=False)
    except ls.SweepRefused as error:
        return error.runs
    except ls.Invalid:
        raise
    except ls.Refused:
        return [None] * len(cases)


_players: list[_Player] = []  # This process's one. Its shared counter can reach a process only as that starts.


def _adopt(player: _Player) -> None:
    _players.append(player)


def _play(clients: int) -> list[Outcome]:
    return _players[0].play(clients)


def play(
    cluster: Cluster,
    jobs: Sequence[Job],
    clients: int,
    *,
    seconds: float = math.inf,
    meanwhile: AbstractContextManager[object] = nullcontext(),
) -> Played:
    """No job is begun after `seconds`. `meanwhile` is entered once the clients are ready, and left when they end."""
    count = min(clients, max(len(os.sched_getaffinity(0)) // 2, math.ceil(clients / _THREADS_PER_PROCESS)))
    ready = _PROCESSES.Barrier(count + 1)
    player = _Player(jobs, cluster.new_users(job.user for job in jobs), _PROCESSES.Value("q"), ready, seconds)
    with ProcessPoolExecutor(count, _PROCESSES, _adopt, (player,)) as pool:
        parts = [pool.submit(_play, len(range(first, clients, count))) for first in range(count)]
        ready.wait(_SET_UP_SECONDS)
        with meanwhile:
            started = time.monotonic()
            outcomes = [outcome for part in parts for outcome in part.result()]
            return Played(jobs, outcomes, time.monotonic() - started)
