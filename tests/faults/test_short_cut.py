"""A cut of 2 s costs no attempt, though TCP then keeps a busy channel to the scheduler silent for over 3."""

import os
import subprocess
import sys
import time

import numpy as np
import pytest
from checker import is_iterating
from testbed import Cluster, enter_namespaces, run, wait_until, why_no_namespaces

import loomsplit as ls

CUTS = 4


def cut_a_run_that_logs_much(cluster):
    x = np.arange(1 << 15, dtype="float64")
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: ls.log("x", x) or x + 1, x, name="steps"), x=x)
    (worker,) = cluster.worker_machines
    # The kernel ends each cut, so a busy machine can't lengthen it.
    chain = "chain forward { type filter hook forward priority 0; ip saddr @cut drop; ip daddr @cut drop; }"
    run("nft", "-f", "-", input=f"table bridge brief {{ set cut {{ type ipv4_addr; flags timeout; }}; {chain}; }}")
    for _ in range(CUTS):
        job = cluster.admin.submit(graph, {"x": x}, workers=1, checkpoint_every=0)
        assert wait_until(lambda: is_iterating(job.status()), 60)
        run("nft", "-f", "-", input=f"add element bridge brief cut {{ {worker.host} timeout 2s }}")
        time.sleep(5)
        status = job.cancel()
        assert (status["attempts"], status["failures"]) == (1, [])
        job.delete()


@pytest.mark.real_time
def test_a_cut_of_two_seconds_costs_no_attempt(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    subprocess.run(["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path], check=True)


if __name__ == "__main__":
    enter_namespaces()
    cut_a_run_that_logs_much(Cluster(sys.argv[1], [1]))
