"""Runs that have left their workers."""

import os
import shutil
import time

from issue_support import churn, heavy_issue, iterating, known_issue, processes, reach, traced
from launch_support import paused
from testbed import run, wait_until

import loomsplit as ls


def submit(cluster, size, **options):
    inputs = {"seed": 0.1}
    graph = ls.trace(lambda seed: ls.sum(churn(ls.arange(size) * 1e-8 + seed, 2**50)), **inputs)
    return cluster.submit(graph, inputs, workers=2, **options)


@heavy_issue(300)
def test_a_long_outage_of_the_store_loses_a_cancelled_runs_checkpoint(tmp_path):
    run("mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "disk", tmp_path)
    with ls.LocalCluster(workers=2, dir=tmp_path / "cluster", worker_memory="300MB") as cluster:
        job = submit(cluster, 8_000_000, checkpoint_every=5)
        iterating(job)
        other = submit(cluster, 24_000_000, checkpoint_every=0)
        reach(lambda: "free memory" in str(other.status().get("queue")))
        with open(tmp_path / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(tmp_path).free - (20 << 20))
        (had,) = reach(lambda: [each for each in job.status()["checkpoints"][-1:] if not each["durable"]])
        job.cancel()
        wait_until(lambda: other.status()["attempts"], 150)
        (tmp_path / "filler").unlink()
        other.cancel()
        job.resume()
        assert sum(each["iteration"] for each in iterating(job, 2)["resumed_from"]) >= had["iteration"]


@known_issue
def test_a_run_that_is_moving_waits_for_a_scheduler():
    with ls.LocalCluster(workers=3) as cluster:
        job = cluster.submit(*traced(churn, 1 << 20), workers=2)
        iterating(job)
        workers, stores = processes(cluster, "worker"), processes(cluster, "store")
        (coordinator,) = processes(cluster, "coordinator")
        reach(lambda: job.status()["seconds"]["execute"] > 4)
        with paused(stores):  # This only keeps the move from ending before the scheduler is paused.
            cluster.drain(job.report()["workers"][0])
            reach(lambda: "being saved" in str(job.status().get("queue")))
            coordinator.suspend()
        time.sleep(1)
        before = sum(worker.cpu_times().user for worker in workers)
        computes = wait_until(lambda: sum(worker.cpu_times().user for worker in workers) > before + 1, 10)
        coordinator.resume()
        assert computes
