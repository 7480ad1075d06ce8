"""A worker's crash costs a run at most a second, with compiling, on real processes."""

import os
import signal
import time

import pytest
from checker import is_iterating
from recovery import main_job, small_job

import loomsplit as ls

CRASHES = 6
CORES = len(os.sched_getaffinity(0))


@pytest.mark.every_core
@pytest.mark.parametrize("job, workers", [(small_job, 2), (small_job, 8), (main_job, 64)])
def test_a_run_iterates_again_within_a_second_of_each_crash(job, workers):
    if workers > 2 * CORES:
        pytest.skip("the promise is for workers that have cores")

    def iterating_in(attempt):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            status = run.status()
            if status["state"] == "running" and is_iterating(status) and status["attempts"] >= attempt:
                return
            time.sleep(0.01)
        raise TimeoutError(status)

    with ls.LocalCluster(workers=workers) as cluster:
        run, seconds = cluster.submit(*job(workers), workers=workers), []
        for _ in range(CRASHES):
            iterating_in(1 + len(seconds))
            time.sleep(1)
            report, pids = run.report(), {worker["id"]: worker["pid"] for worker in cluster.workers()}
            crashed = time.monotonic()
            os.kill(pids[report["workers"][-1]], signal.SIGKILL)
            iterating_in(report["attempts"] + 1)
            seconds.append(round(time.monotonic() - crashed, 2))
    print(seconds)
    assert max(seconds) <= 1
