"""Little work is redone, and the accounts of time and iterations are right."""

import re
import signal
import time

import numpy as np
import psutil
from issue_support import ENDLESS, churn, has_ended, heavy_issue, iteration, known_issue, processes, reach, traced
from launch_support import alive
from testbed import wait_until

import loomsplit as ls


def executed(job):
    return job.status()["seconds"]["execute"]


@known_issue
def test_later_loop_that_logs_takes_no_checkpoints():
    def step(_, x):
        ls.log("first", x[0])
        return 3.8 * x * (1 - x)

    def program(x, trips):
        with ls.device(0):
            earlier = churn(x, trips, "earlier")
        with ls.device(1):
            return earlier, ls.fori_loop(0, trips, step, x, name="later")

    with ls.LocalCluster(workers=2) as cluster:
        job = cluster.submit(*traced(program, 1 << 17), workers=2, checkpoint_every=1)
        reach(lambda: iteration(job, "later") > 60_000, 80)
        time.sleep(8)
        reached, seconds = iteration(job, "later"), executed(job)
        job.cancel()
        redone_seconds = (reached - job.state("later").iteration) / reached * seconds
        assert redone_seconds <= 5


@heavy_issue(240)
def test_row_with_large_results_takes_no_checkpoint():
    def program(x, trips):
        kept = [x := churn(x, trips, f"stage{stage}") for stage in range(400)]
        return ls.add_n([each * x for each in kept])

    with ls.LocalCluster(workers=1, worker_memory="4GB") as cluster:
        job = cluster.submit(*traced(program, 1 << 19, 1000), workers=1)
        reach(lambda: executed(job) > 25, 150)
        assert job.status()["work_at_risk"]["seconds"] <= 20


@known_issue
def test_cancel_makes_no_checkpoint():
    def program(x, trips):
        return ls.fori_loop(0, ENDLESS, lambda _, x: churn(x, trips), x, name="outer")

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(program, trips=2_000_000), checkpoint_every=3600)
        reach(lambda: iteration(job, "outer") >= 3, 90)
        job.cancel()
        time.sleep(2)
        job.resume()
        reach(lambda: job.status()["state"] == "running" and job.status()["attempts"] == 2)
        resumed = {point["loop"]: point["iteration"] for point in job.status()["resumed_from"]}
        assert resumed.get("outer", 0) >= 2


@known_issue
def test_redone_work_counts_against_time_limit(tmp_path):
    def program(x, trips):
        def step(_, x):
            ls.log("first", x[0])
            return churn(x, 2000)

        return ls.fori_loop(0, trips, step, x)

    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        job = cluster.submit(*traced(program), checkpoint_every=0, time_limit=15)
        reach(lambda: executed(job) >= 12)
        before, supervisor = executed(job), psutil.Process(cluster.pid)
        everyone = [supervisor, *supervisor.children(recursive=True)]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for process in alive(everyone):
                process.send_signal(number)
        reach(lambda: not alive(everyone))
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        after_starting_over = cluster.run(job.id).wait(60)["seconds"]["execute"] - before
        assert after_starting_over >= 11


@known_issue
def test_resume_counts_redone_work_and_never_advances():
    def program(x, trips, a):
        for _ in range(100):
            a = ls.sin(a @ a)
        return churn(x * ls.abs(a[0, 0]), trips)

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(program, a=np.random.default_rng(0).random((1200, 1200))))
        reach(lambda: iteration(job))
        set_up, reached = job.cancel()["seconds"]["execute"], []
        for _ in range(2):
            job.resume(time_limit=max(1, set_up / 5)).wait(60)
            reached.append(job.state("steps").iteration)
        assert reached[1] - reached[0] >= 500


@known_issue
def test_new_scheduler_forgets_time_used():
    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(churn), checkpoint_every=0, time_limit=10)
        reach(lambda: iteration(job))
        deadline = time.monotonic() + 30
        while not wait_until(lambda: has_ended(job), 8) and time.monotonic() < deadline:
            processes(cluster, "coordinator")[0].kill()
            job.status()
        assert job.status()["state"] == "failed"


@known_issue
def test_counts_are_wrong_after_resume():
    def program(x, trips):
        first = churn(x, 20 * trips, "first")
        return ls.fori_loop(0, 100, lambda _, x: churn(x, trips, "inner"), first, name="outer")

    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(*traced(program, trips=10_000), checkpoint_every=0.1)
        reach(lambda: any(each["loop"] == "outer" and each["iteration"] > 50 for each in job.status()["checkpoints"]))
        job.cancel()
        seconds = job.resume().wait(60)["seconds"]["execute"]
        loops = job.report()["loops"]
        counts = {name: max(each["iterations"] for each in loop["workers"].values()) for name, loop in loops.items()}
        metrics = re.findall(r'^loomsplit_\w*seconds\w*\{[^}]*"execut[^}]*\} (\S+)', cluster.metrics(), re.M)
        assert counts == {"first": 200_000, "inner": 1_000_000, "outer": 100}
        assert sum(map(float, metrics)) <= 1.2 * seconds
