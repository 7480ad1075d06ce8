"""What a scheduler tells of the runs that it has yet to take over."""

import contextlib

import psutil
from issue_support import churn, heavy_issue, iterating, known_issue, reach, traced
from launch_support import paused, processes

import loomsplit as ls


def replace_scheduler(cluster):
    (old,) = processes(cluster, "coordinator")
    old.kill()
    reach(lambda: set(processes(cluster, "coordinator")) - {old})


@known_issue
def test_status_lists_no_checkpoints_until_the_detail_is_read():
    with ls.LocalCluster(workers=2) as cluster:
        inputs = {f"input_{number}": float(number) for number in range(200)}  # So that the store has the detail.
        graph = ls.trace(lambda **inputs: churn(ls.arange(1000) * 1e-9 * sum(inputs.values()), 2**50), **inputs)
        job = cluster.submit(graph, inputs, workers=2, checkpoint_every=1)
        reach(lambda: any(each["durable"] for each in job.status()["checkpoints"]))
        with paused(processes(cluster, "store")):
            replace_scheduler(cluster)
            with contextlib.suppress(ls.Unavailable):
                assert job.status()["checkpoints"]


@heavy_issue(240)
def test_workers_stop_loses_work_if_the_store_and_then_the_scheduler_fail():
    with ls.LocalCluster(workers=3) as cluster:
        job = cluster.submit(*traced(churn), workers=1, checkpoint_every=600)
        reach(lambda: job.status()["executed_seconds"] > 4)
        pid = next(each["pid"] for each in cluster.workers() if each["id"] == job.report()["workers"][0])
        with paused(processes(cluster, "store")):
            psutil.Process(pid).terminate()
            reach(lambda: job.status()["moves"], 100)
            replace_scheduler(cluster)
        assert iterating(job, attempt=2)["resumed_from"]
