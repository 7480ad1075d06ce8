"""A run leaves a lossy link, and losses hide no cut connection from it."""

import os
import re
import subprocess
import sys
import time

import numpy as np
import pytest
from testbed import Cluster, enter_namespaces, run, wait_until, why_no_namespaces

import loomsplit as ls

HEAVY = pytest.mark.xfail(
    reason="a known issue that needs some luck to show: a run on two machines may keep the lossy one",
    run=bool(os.environ.get("LOOMSPLIT_HEAVY_ISSUES")),
)


def iteration(job):
    return job.status().get("loops", {}).get("steps", {}).get("iterations", 0)


def step(x, roll):
    return (roll(x, 1) * 48271 + roll(x, -1)) % 1_000_003


def cut_one_connection(cluster, where):
    def body(_, x):
        ls.log("total", x.sum())
        return step(x, ls.roll)

    x = np.arange(3 << 14)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, body, x, name="steps"), x=x)
    job = cluster.admin.submit(graph, {"x": x}, workers=3, checkpoint_every=0)
    one, other, third = cluster.worker_machines

    assert wait_until(lambda: iteration(job), 60)
    sockets = run(*one.inside("ss", "--tcp", "--numeric", "--no-header", "state", "established", "dst", other.host))
    ports = ", ".join(" . ".join(pair) for pair in re.findall(r":(\d+) +\S+:(\d+)", sockets))
    for deaf, unheard in [(third, one), (third, other)] if where == "beside" else [(one, other), (other, one)]:
        deaf.lose(f"ip saddr {unheard.host} numgen inc mod {4 if where == 'beside' else 10} == 0")
    time.sleep(1)
    one.lose(f"ip saddr {other.host} tcp dport . tcp sport {{ {ports} }}")
    time.sleep(3)  # By then the status has all the iterations from before the cut.
    stalled = iteration(job)
    assert wait_until(lambda: iteration(job) > stalled, 2.5)  # It is up to 0.5 s behind.
    assert job.cancel()["failures"] == []
    totals = [entry.value for entry in job.logs()]
    assert len(totals) >= stalled
    for total in totals:
        assert total == x.sum()
        x = step(x, np.roll)


def lose_a_tenth(cluster):
    def mix(_, x):
        y = 3.9 * x * (1 - x)
        return 0.9 * y + 0.05 * (ls.roll(y, 1, 0) + ls.roll(y, -1, 0)) + 1e-9 * ls.mean(y)

    def rate():
        before = iteration(job)
        time.sleep(4)
        return iteration(job) - before

    def crew():
        return [cluster.machine(worker.split("/")[0]) for worker in job.report()["workers"]]

    time.sleep(2.5)  # The scheduler waits that long for more workers.
    for machine in cluster.machines:  # So that the rule drops single packets, as a cable does.
        run(*machine.inside("ip", "link", "set", "eth0", "gso_max_segs", "1"))
    inputs = {"x": np.random.default_rng(0).uniform(0.1, 0.9, (64, 1000)), "trips": 2**50}
    graph = ls.trace(lambda x, trips: ls.fori_loop(0, trips, mix, x, name="steps"), **inputs)
    job = cluster.admin.submit(graph, inputs, workers=3)
    assert wait_until(lambda: iteration(job), 60)
    time.sleep(4)
    healthy, lossy = rate(), crew()[1]
    lossy.lose("numgen random mod 100 < 10")
    has_left = wait_until(lambda: time.sleep(0.5) or lossy not in (crew() or [lossy]), 45)
    assert has_left or healthy <= 1.8 * rate()


@pytest.mark.real_time
@pytest.mark.parametrize("case", ["cut beside", "cut on", pytest.param("no cut", marks=HEAVY)])
def test_a_run_gets_past_a_lossy_link(tmp_path, case):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    command = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path, case]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    enter_namespaces()
    if sys.argv[2] == "no cut":
        lose_a_tenth(Cluster(sys.argv[1], [1] * 5))
    else:
        cut_one_connection(Cluster(sys.argv[1], [1] * 3), sys.argv[2].removeprefix("cut "))
