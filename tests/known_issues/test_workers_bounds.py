"""A worker keeps to its memory, reports promptly, and fails no run that `run_local` finishes."""

import contextlib
import time

import numpy as np
from issue_support import Network, has_ended, heavy_issue, known_issue, limit_rate, many_operations, mebibytes, reach
from issue_support import ring
from testbed import wait_until

import loomsplit as ls

SIZE, SPARE_MIB = 8000, 50
ROW = np.ones(SIZE, np.int64)


def long_operation(row):
    square = ls.broadcast_to(row, (SIZE, SIZE)) + ls.arange(SIZE)[:, None]
    product = square @ square
    return ls.sum(product[0]) + ls.sum(product[-1])


@contextlib.contextmanager
def started(program):
    inputs = {"row": ROW, "trips": 100_000}
    with ls.LocalCluster(workers=1, worker_memory="3GB") as cluster:
        job = cluster.submit(ls.trace(program, **inputs), inputs)
        reach(lambda: job.status()["attempts"])
        yield job


@known_issue
def test_error_waits_for_later_operation():
    def program(row, trips):
        def step(i, x):
            ls.check(i < trips - 1, "the planned failure")
            return 3.9 * x * (1 - x)

        return ls.fori_loop(0, trips, step, 0.3), long_operation(row)

    with started(program) as job:
        wait_until(lambda: has_ended(job), 6)
        assert job.status()["state"] == "failed"


@known_issue
def test_log_waits_for_later_operation():
    def program(row, trips):
        ls.log("total", ls.sum(row) + trips)
        return long_operation(row)

    with started(program) as job:
        assert wait_until(lambda: list(job.logs()), 4)


@known_issue
def test_ended_attempts_keep_sending(tmp_path):
    def hand_over(x):
        with ls.device(0):
            large = ls.sin(ls.arange(12_000_000) * x)
        with ls.device(1):
            return ls.sum(ls.sin(large))

    cluster = Network(tmp_path, [1, 1], memory=512 << 20)
    for machine in cluster.worker_machines:
        limit_rate(machine, "100mbit")
    for _ in range(10):
        job = cluster.admin.submit(ls.trace(hand_over, x=1.0), {"x": 1.0}, workers=2)
        time.sleep(1.5)
        job.cancel()
    peak = max(mebibytes(worker["pid"], "VmHWM") for worker in cluster.ready_workers().values())
    assert peak <= 512 + SPARE_MIB
    tiny = cluster.admin.submit(*ring(2, 100), workers=2)
    assert wait_until(lambda: has_ended(tiny), 15)


@known_issue
def test_cached_plans_pass_memory_bound():
    with ls.LocalCluster(workers=1, worker_memory="128MiB") as cluster:
        for seed in range(18):
            cluster.submit(many_operations(seed), {"x": np.zeros(16)}).result(60)
        time.sleep(2)
        inputs = {"x": np.random.default_rng(1).random(115 << 17)}
        cluster.submit(ls.trace(lambda x: ls.sum(ls.sin(x)), **inputs), inputs).result(60)
        assert mebibytes(cluster.workers()[0]["pid"], "VmHWM") <= 128 + SPARE_MIB


@heavy_issue(300)
def test_many_saves_fail_run_for_good():
    """A long name and deep nesting make the list's entries large, so that it fills soon."""

    def step(_, x):
        for _ in range(50):
            ls.save("u" * 250, x)
        return 0.5 * x + 0.25

    def nest(x, steps, depth=28):
        if depth == 0:
            return ls.fori_loop(0, steps, step, x, name="time", window=1024)
        once = ls.minimum(steps, 1)
        return ls.fori_loop(0, once, lambda _, x: nest(x, steps, depth - 1), x, name=f"outer{depth}", window=1024)

    inputs = {"x": np.zeros(4), "steps": 4400}
    with ls.LocalCluster(workers=1) as cluster:
        status = cluster.submit(ls.trace(lambda x, steps: nest(x, steps), **inputs), inputs).wait(240)
        assert status["state"] == "succeeded", status["error"]
