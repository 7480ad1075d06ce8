"""Crowds of handshakes and of packets cost no attempt, and hide no cut."""

import os
import re
import subprocess
import sys
import time

import numpy as np
import pytest
import scipy.sparse
from checker import is_iterating
from testbed import Cluster, enter_namespaces, wait_until, why_no_namespaces

import loomsplit as ls

MACHINES, CORES, ROWS = 64, 8, 9000


def talk_to_all(cluster):
    order, far = (np.random.RandomState(seed).permutation(ROWS) for seed in (11, 1))
    bands = scipy.sparse.diags([-1.0, -1.0, 4.05, -1.0, -1.0], [-60, -1, 0, 1, 60], (ROWS, ROWS), format="csr")
    matrix, x = bands[order][:, order], np.linspace(0.1, 0.9, ROWS)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: (0.1 * (matrix @ x) + x[far]) % 1.0, x), x=x)
    job = cluster.admin.submit(graph, {"x": x}, workers=MACHINES)
    assert wait_until(lambda: (status := job.status())["failures"] or is_iterating(status), 120)
    assert job.status()["failures"] == []


def jam_then_cut(cluster):
    x = np.linspace(0.1, 0.9, 1 << 14)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: (x + x[::-1]) % 1.0, x, name="steps"), x=x)
    job = cluster.admin.submit(graph, {"x": x}, workers=2, checkpoint_every=0)
    deaf, other = cluster.worker_machines

    def iteration():
        return job.status().get("loops", {}).get("steps", {}).get("iterations", 0)

    def await_iterations():
        for _ in range(3):  # A status may be behind.
            before = iteration()
            assert wait_until(lambda: job.status()["failures"] or iteration() > before, 60)
        assert job.status()["failures"] == []

    await_iterations()
    deaf.lose(f"ip saddr {other.host} numgen inc mod 20 == 0")
    await_iterations()
    deaf.lose(f"ip saddr {other.host} meta length > 200")  # A queue that is nearly full still takes short packets.
    time.sleep(6)
    deaf.reconnect()
    await_iterations()

    deaf.stop_hearing(other.host)
    logs = [machine.data / "logs" / "worker-0.log" for machine in (deaf, other)]
    verdict = wait_until(lambda: re.search(r"from it for ([\d.]+) s", "".join(log.read_text() for log in logs)), 60)
    assert float(verdict[1]) <= 3.5  # By the worker's own ticks, whatever the load.


@pytest.mark.parametrize("case", [pytest.param("handshakes", marks=pytest.mark.every_core),
                                  pytest.param("packets", marks=pytest.mark.real_time)])
def test_a_crowd_costs_no_attempt(tmp_path, case):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    command = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path, case]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    enter_namespaces()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    if sys.argv[2] == "handshakes":
        talk_to_all(Cluster(sys.argv[1], [1] * MACHINES))
    else:
        jam_then_cut(Cluster(sys.argv[1], [1, 1]))
