"""Runs and clients get past a coordinator that is silent, or has an old disk."""

import time

import numpy as np
import psutil
from issue_support import Network, failures, heavy_issue, iterating
from testbed import run

import loomsplit as ls


def children(machine):
    return psutil.Process(machine.process.pid).children()


@heavy_issue(200)
def test_short_cut_of_scheduler_costs_an_attempt(tmp_path):
    cluster, x = Network(tmp_path, [1]), np.zeros(1 << 15)
    graph = ls.trace(lambda x: ls.fori_loop(0, 2**50, lambda _, x: ls.log("x", x) or x + 1, x, name="steps"), x=x)
    chain = "chain forward { type filter hook forward priority 0; ip saddr @cut drop; }"
    run("nft", "-f", "-", input=f"table bridge brief {{ set cut {{ type ipv4_addr; flags timeout; }}; {chain}; }}")
    for _ in range(5):
        iterating(job := cluster.admin.submit(graph, {"x": x}, workers=1, checkpoint_every=0))
        run("nft", "-f", "-", input=f"add element bridge brief cut {{ {cluster.scheduler().host} timeout 2s }}")
        time.sleep(7)
        assert not failures(job)
        job.cancel()
