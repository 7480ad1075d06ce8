"""Runs and clients get past a coordinator that is silent, or has an old disk."""

import time

import numpy as np
import psutil
import pytest
from issue_support import Network, elusive_issue, failures, heavy_issue, iterating, mixing
from launch_support import processes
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


@elusive_issue
def test_timeout_comes_three_seconds_late():
    cluster = ls.LocalCluster(1)
    job, (coordinator,) = mixing(cluster, 1), processes(cluster, "coordinator")
    coordinator.suspend()
    began = time.monotonic()
    with pytest.raises(TimeoutError):
        job.wait(2)
    took = time.monotonic() - began
    coordinator.resume()
    assert took <= 2 + 3
