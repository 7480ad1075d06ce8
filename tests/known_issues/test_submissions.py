"""The queue, and the widths of runs."""

import time

import numpy as np
from issue_support import churn, has_ended, heavy_issue, known_issue, processes, reach, traced
from launch_support import paused
from testbed import wait_until

import loomsplit as ls


@known_issue
def test_new_run_fails_for_a_worker_lost_before_an_election():
    graph = ls.trace(lambda seed: churn((ls.arange(12_000_000) % 1000 + 1) * seed, 3).sum(), seed=0.0009)
    with ls.LocalCluster(workers=2, worker_memory="200MB") as cluster:
        cluster.submit(graph, {"seed": 0.0009}).result(60)
        with paused(processes(cluster, "worker")[:1]):
            time.sleep(5)
            processes(cluster, "coordinator")[0].kill()
            job = cluster.submit(graph, {"seed": 0.0008})
            wait_until(lambda: has_ended(job), 15)
        assert job.wait(60)["error"] is None


@known_issue
def test_small_run_far_behind_a_compiling_one_waits():
    """A paused compiler stands for a graph that takes minutes."""

    def step(_, x):
        for i in range(20_000):
            x = ls.sin(x) + ls.roll(x, 1) * (i / 1e5)
        return x

    tiny = traced(churn, 100, trips=5)
    slow, inputs = traced(lambda x, trips: ls.fori_loop(0, trips, step, x), trips=1)
    with ls.LocalCluster(workers=4) as cluster:
        cluster.submit(*tiny).wait(60)
        first, *_ = cluster.sweep(slow, [inputs] * 8, workers=4)
        reach(lambda: "being compiled" in first.status()["queue"]["reason"])
        with paused(processes(cluster, "compiler")):
            job = cluster.submit(*tiny)
            wait_until(lambda: has_ended(job), 4)
            assert job.status()["state"] == "succeeded"


@heavy_issue(300)
def test_large_graph_that_fits_gets_few_workers():
    def solve(start, small):
        for _ in range(20_000):
            small = small * 0.999 + 0.001
        return ls.sum(ls.fori_loop(0, 3, lambda _, x: x * 0.5 + ls.sum(x) * 1e-9, ls.full(40_000_000, start))), small

    inputs = {"start": 1.0, "small": np.arange(8.0)}
    with ls.LocalCluster(workers=32, worker_memory="512MB") as cluster:
        job = cluster.submit(ls.trace(solve, **inputs), inputs, workers=32)
        job.result(240)
        assert len(job.report()["workers"]) == 32
