"""Losses put off the verdict on a silent connection, but a run doesn't wait for that."""

import os
import re
import subprocess
import sys
import time

import numpy as np
import pytest
from testbed import Cluster, enter_namespaces, run, wait_until, why_no_namespaces

import loomsplit as ls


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

    def iteration():
        return job.status().get("loops", {}).get("steps", {}).get("iterations", 0)

    assert wait_until(iteration, 60)
    sockets = run(*one.inside("ss", "--tcp", "--numeric", "--no-header", "state", "established", "dst", other.host))
    ports = ", ".join(" . ".join(pair) for pair in re.findall(r":(\d+) +\S+:(\d+)", sockets))
    for deaf, unheard in [(third, one), (third, other)] if where == "beside" else [(one, other), (other, one)]:
        deaf.lose(f"ip saddr {unheard.host} numgen inc mod {4 if where == 'beside' else 10} == 0")
    time.sleep(1)
    one.lose(f"ip saddr {other.host} tcp dport . tcp sport {{ {ports} }}")
    time.sleep(3)  # By then the status has all the iterations from before the cut.
    stalled = iteration()
    assert wait_until(lambda: iteration() > stalled, 2.5)  # It is up to 0.5 s behind.
    assert job.cancel()["failures"] == []
    totals = [entry.value for entry in job.logs()]
    assert len(totals) >= stalled
    for total in totals:
        assert total == x.sum()
        x = step(x, np.roll)


@pytest.mark.real_time
@pytest.mark.parametrize("where", ["beside", "on"])
def test_a_run_gets_past_a_cut_connection_with_losses_beside_or_on_its_way(tmp_path, where):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    command = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path, where]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    enter_namespaces()
    cut_one_connection(Cluster(sys.argv[1], [1] * 3), sys.argv[2])
