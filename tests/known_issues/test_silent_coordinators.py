"""Runs and clients get past a coordinator that is silent, or has an old disk."""

import shutil
import signal
import time

import numpy as np
import psutil
import pytest
from issue_support import Network, elusive_issue, failures, has_ended, heavy_issue, iterating, mixing
from launch_support import PROGRAM, processes
from testbed import run, wait_until

import loomsplit as ls


def children(machine):
    return psutil.Process(machine.process.pid).children()


@heavy_issue(300)
def test_takeover_waits_for_paused_machine(tmp_path):
    cluster = Network(tmp_path, [1])
    away = cluster.scheduler()
    old, stale = (each for each in cluster.coordinators if each is not away)
    run(PROGRAM, "await-repair", "--config", away.config)
    shutil.copytree(old.data / "store", tmp_path / "store")
    stale.kill()
    job = mixing(cluster.admin, 1, time_limit=20, checkpoint_every=0)
    iterating(job)
    old.kill()
    shutil.rmtree(old.data / "store")
    shutil.copytree(tmp_path / "store", old.data / "store")
    (store,) = (each for each in children(away) if "store" in each.cmdline())
    store.suspend()  # It repairs nothing, while the two that crashed hear from its keeper.
    old.start(), stale.start()
    wait_until(lambda: all("etcd" in [each.name() for each in children(one)] for one in (old, stale)), 30)
    away.send(signal.SIGSTOP)
    assert wait_until(lambda: has_ended(job), 90)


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
