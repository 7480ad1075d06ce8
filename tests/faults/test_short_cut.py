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

CUTS = 5


def cut_a_run_that_logs_much(cluster, way):
    x = np.arange(1 << 15, dtype="float64")
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: ls.log("x", x) or x + 1, x, name="steps"), x=x)
    (worker,) = cluster.worker_machines
    nft, table, hook = ["nft", "-f", "-"], "bridge brief", "forward"
    if way == "to the scheduler":
        nft, table, hook = cluster.scheduler().inside(*nft), "ip brief", "input"
    rules = "ip saddr @cut drop; ip daddr @cut drop" if way == "both" else "ip saddr @cut drop"
    # The kernel ends each cut, so a busy machine can't lengthen it.
    chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rules}; }}"
    run(*nft, input=f"table {table} {{ set cut {{ type ipv4_addr; flags timeout; }}; {chain}; }}")
    for _ in range(CUTS):
        job = cluster.admin.submit(graph, {"x": x}, workers=1, checkpoint_every=0)
        assert wait_until(lambda: is_iterating(job.status()), 60)
        unheard = cluster.scheduler() if way == "from the scheduler" else worker
        run(*nft, input=f"add element {table} cut {{ {unheard.host} timeout 2s }}")
        time.sleep(5 if unheard is worker else 8)  # A successor may have to adopt the run.
        status = job.cancel()
        assert (status["attempts"], status["failures"]) == (1, []), status["failures"]
        job.delete()


@pytest.mark.real_time
@pytest.mark.parametrize("way", ["both", "to the scheduler", "from the scheduler"])
def test_a_cut_of_two_seconds_costs_no_attempt(tmp_path, way):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    command = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path, way]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    enter_namespaces()
    cut_a_run_that_logs_much(Cluster(sys.argv[1], [1]), sys.argv[2])
