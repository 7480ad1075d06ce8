"""Marks, clusters and programs for the tests of known issues.

A test's `assert` is the promise. A step of its set-up that goes wrong raises something else, and so does harm beyond
the issue's.
"""

import contextlib
import os
import threading
import time
from concurrent.futures import Future

import numpy as np
import psutil
import pytest
import testbed
from launch_support import marked
from programs import each, stir
from testbed import wait_until

import loomsplit as ls

ENDLESS = 2**50
HEAVY = "LOOMSPLIT_HEAVY_ISSUES"
known_issue = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
elusive_issue = pytest.mark.xfail(reason="a known issue that needs some luck to show", raises=AssertionError)


def heavy_issue(seconds):
    """For a test that takes minutes, or several GiB."""
    mark = elusive_issue(reason=f"a known issue, tried if {HEAVY} is set", run=bool(os.environ.get(HEAVY)))
    return lambda test: mark(pytest.mark.takes_up_to(seconds)(test))


def heavy_promise(seconds):
    """For such a test whose issue is mended. It must pass, on a machine with nothing else to do."""
    mark = pytest.mark.skipif(not os.environ.get(HEAVY), reason=f"it is tried if {HEAVY} is set")
    return lambda test: mark(pytest.mark.takes_up_to(seconds)(test))


def reach(condition, seconds=60):
    """Waits for a step of the set-up, and gives the condition's value."""
    if value := wait_until(condition, seconds):
        return value
    raise RuntimeError("a step of the set-up never happened")


def at_worst(holds, seen):
    """Bounds an issue's harm. Anything worse is a failure that no mark expects."""
    if not holds:
        pytest.fail(f"this is worse than the known issue: {seen}")


def succeeds(job, seconds=200):
    reach(lambda: has_ended(job), seconds)
    at_worst((status := job.status())["state"] == "succeeded", status)
    return status


class Network(testbed.Cluster):
    """The fault suite's cluster, with a choice of the workers' memory."""

    def __init__(self, root, workers, memory=512 << 20, settings=()):
        self.memory = memory
        super().__init__(root, workers, settings)
        time.sleep(2.5)  # The scheduler waits that long for more workers.

    def prepare(self, machine):
        settings = machine.config.read_text()
        machine.config.write_text(settings.replace("[workers]\n", f"[workers]\nmemory_bytes = {self.memory}\n"))

    def user(self, name, *folders):
        client = ls.connect(token=self.admin.add_user(name))
        self.admin.set_folders(name, write=list(map(marked, folders)))
        return client

    def pid(self, worker):
        return next(each["pid"] for each in self.admin.workers() if each["id"] == worker)

    def crew(self, job):
        """The machines of a run's workers, by rank."""
        return [self.machine(worker.split("/")[0]) for worker in job.report()["workers"]]


def part(some, others):
    for deaf, unheard in (some, others), (others, some):
        for machine in deaf:
            machine.stop_hearing(*(each.host for each in unheard))


def churn(x, trips, name="steps"):
    return ls.fori_loop(0, trips, lambda _, x: 3.9 * x * (1 - x), x, name=name)


def traced(program, size=1 << 14, trips=ENDLESS, **more):
    """The graph and the inputs of `program(x, trips)`."""
    inputs = {"x": np.random.default_rng(0).uniform(0.1, 0.9, size), "trips": trips, **more}
    return ls.trace(program, **inputs), inputs


def ring(devices, trips=ENDLESS, width=64):
    """In each iteration, each device reads the one before it."""

    def program(x, trips):
        parts = each(range(devices), lambda d, _: x[d] + 0.0)
        with ls.device(0):
            return ls.fori_loop(0, trips, lambda _, parts: stir(parts), parts, name="steps", window=32)

    return traced(program, (devices, width), trips)


def iteration(job, loop="steps"):
    return job.status().get("loops", {}).get(loop, {}).get("iteration", 0)


def has_ended(job):
    return job.status()["state"] not in ("queued", "running")


def iterating(job, attempt=1, seconds=60):
    """Waits until that attempt or a later one iterates, or the run ends, and gives the status then."""

    def look():
        status = job.status()
        is_live = "queue" not in status and all(each["attempt"] != status["attempts"] for each in status["failures"])
        has_iterated = is_live and any(loop["iterations"] for loop in status.get("loops", {}).values())
        if status["state"] not in ("queued", "running") or (status["attempts"] >= attempt and has_iterated):
            return status

    return reach(look, seconds)


def failures(*jobs):
    return [each["cause"] for job in jobs for each in job.status()["failures"]]


def mixing(client, mebibytes, trips=ENDLESS, seed=1, **options):
    """A run that makes its own state of that size, and stirs it."""

    def program(seed, trips):
        start = ls.arange(mebibytes << 17) * seed
        return ls.fori_loop(0, trips, lambda _, x: ls.roll(x, 1) * 48271 + (x.sum() + 1), start, name="steps").sum()

    return client.submit(ls.trace(program, seed=0, trips=0), {"seed": seed, "trips": trips}, **options)


def checkpointed(job):
    return any(each["iteration"] for each in job.status()["checkpoints"])


def aside(work, *arguments):
    """A future, whose thread doesn't keep the test from ending."""

    def fulfil():
        try:
            future.set_result(work(*arguments))
        except Exception as error:
            future.set_exception(error)

    future = Future()
    threading.Thread(target=fulfil, daemon=True).start()
    return future


def memory_of(machine):
    """In MiB, of all its processes."""
    total = 0
    for process in psutil.Process(machine.process.pid).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            total += process.memory_full_info().pss
    return total >> 20
