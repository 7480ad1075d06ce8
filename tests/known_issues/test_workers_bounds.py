"""A cluster reports errors promptly, and keeps little work at risk."""

import subprocess
from pathlib import Path

import numpy as np
from issue_support import (Network, at_worst, checkpointed, churn, elusive_issue, has_ended, iterating, iteration,
                           reach, succeeds, traced)
from launch_support import processes
from testbed import run, wait_until

import loomsplit as ls


@elusive_issue
def test_error_in_large_steps_waits_for_long_operation_that_has_begun():
    """The long operation begins while the check's large step waits for the other worker, as no team would."""

    def power(row, size):
        square = ls.broadcast_to(row[:size], (size, size)) + ls.arange(size)[:, None]
        return ls.max(square @ square)

    def program(row):
        with ls.device(1):
            other = churn(ls.arange(1 << 14) * 1e-5 + row[0] / 10, 300_000)[0].astype(np.int64)
        with ls.device(0):
            ls.check((x := power(row + other, 1500) % 7) < 0, "the planned failure")
            return x, power(row, 8000)

    inputs = {"row": np.ones(8000, np.int64)}
    with ls.LocalCluster(workers=2, team=1, worker_memory="3GB") as cluster:
        job = cluster.submit(ls.trace(program, **inputs), inputs, workers=2)
        reach(lambda: has_ended(job), 250)
        at_worst("the planned failure" in str(job.status()["error"]), job.status())
        assert max(worker.cpu_times().user for worker in processes(cluster, "worker")) < 4  # The rest takes 1 s.


@elusive_issue
def test_slow_link_leaves_more_work_at_risk(tmp_path):
    """From the start of the run, since its first checkpoint waits for a whole interval too."""

    def program(x, trips):
        return churn(ls.arange(1 << 22) * 1e-7 + x, trips).sum()

    cluster = Network(tmp_path, [1, 1])
    for machine in cluster.worker_machines:
        run(*machine.inside("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "20mbit", "burst", "64kb",
                            "latency", "100ms"))
    job = cluster.admin.submit(*traced(program, 1), workers=1)
    iterating(job)
    is_exposed = wait_until(lambda: job.status()["work_at_risk"]["seconds"] > 15, 45)
    reach(lambda: checkpointed(job), 150)
    assert not is_exposed


@elusive_issue
def test_steps_that_get_slow_on_another_device_take_no_checkpoint():
    """The leader has only the counter, and so doesn't know of the inner loop."""

    def program(x, trips):
        def step(t, x):
            with ls.device(1):
                return churn(x, ls.where(t < trips, 2, 300_000), "inner")

        with ls.device(0):
            return ls.fori_loop(0, 10**9, step, x, name="steps", window=window)

    def saved_slow_steps():
        points = job.status()["checkpoints"]
        return [each["iteration"] - quick for each in points if each["loop"] == "steps" and each["iteration"] > quick]

    quick, window = 200, 16
    with ls.LocalCluster(workers=2, team=1) as cluster:
        job = cluster.submit(*traced(program, trips=quick), workers=2, checkpoint_every=1)
        reach(lambda: iteration(job) > quick)
        first = min(reach(saved_slow_steps, 250))
        at_worst(first <= 2 * window, first)
        assert first <= 4


def seed_passes(seed, known_failure):
    simulate = Path(__file__).parents[2] / "build/release/simulate"
    done = subprocess.run([simulate, "--cluster", "--seeds", str(seed)], capture_output=True, text=True, timeout=60)
    at_worst(done.returncode == 0 or f"seed {seed}: {known_failure}" in done.stdout, done.stdout.splitlines()[-2:])
    return done.returncode == 0


@elusive_issue
def test_cut_in_one_direction_repeats_three_long_iterations():
    """This seed's loop has two levels, iterations of 1.67 s and an interval of 1 s. Its cut must hit a save, and any
    change to the scheduler's messages moves it. No other seed up to 12,600 shows it."""
    assert seed_passes(7008, "rework: 5.00 s is done twice")


@elusive_issue
def test_underestimated_operation_holds_its_worker():
    x = np.linspace(1, 2, 1500)
    with ls.LocalCluster(workers=1) as cluster:
        job = cluster.submit(ls.trace(lambda x: (x[:, None] * 1e300 % (x * 1e-300)).sum(), x=x), {"x": x})
        reach(lambda: job.status()["computing"])
        other = ls.connect(cluster.url, user="bob").submit(ls.trace(lambda x: x + 1, x=1.0), {"x": 1.0})
        is_prompt = wait_until(lambda: has_ended(other), 2)
        for each in other, job:
            succeeds(each)
        assert is_prompt
