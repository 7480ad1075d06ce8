"""Runs get over faults and drains on any plan, and get their turns."""

import os
import signal
import time

import numpy as np
from issue_support import (Network, aside, checkpointed, churn, has_ended, heavy_promise, iterating, iteration, mixing,
                           reach, traced)
from testbed import run, wait_until

import loomsplit as ls


def goes_on(job, attempt):
    return job.status()["attempts"] >= attempt and "queue" not in job.status() and iteration(job) > 0


@heavy_promise(200)
def test_drain_fails_or_strands_a_teams_run(tmp_path):
    def program(seed):
        def step(i, x):
            return x * 48271 + ls.dynamic_slice(x, (i * 7919 % half,), (half,)).sum()

        return ls.fori_loop(0, 10**9, step, ls.arange(2 * half) * seed, name="steps").sum()

    cluster, half = Network(tmp_path, [4, 2, 2], 100 << 20), 7 << 19
    job = cluster.admin.submit(ls.trace(program, seed=1), {"seed": 1}, workers=4)
    iterating(job)
    cluster.admin.drain(cluster.worker_machines[0].host)
    assert not wait_until(lambda: has_ended(job), 30)


@heavy_promise(400)
def test_second_drain_never_ends(tmp_path):
    def is_drained(machine):
        return all(each["state"] == "drained" for each in cluster.admin.workers() if machine.host in each["id"])

    cluster, matrix = Network(tmp_path, [6] * 3, settings=["--team", 3]), np.random.rand(3600, 3600)
    for machine in cluster.coordinators:
        run(*machine.inside(*"tc qdisc add dev eth0 root tbf rate 35mbit burst 256kb latency 50ms".split()))
    graph = ls.trace(lambda m: ls.fori_loop(0, 10**9, lambda _, x: ls.sin(m @ x), m[0], name="steps"), m=matrix)
    job = cluster.admin.submit(graph, {"m": matrix}, workers=18, checkpoint_every=2)
    reach(lambda: checkpointed(job), 120)
    first, second, _ = cluster.worker_machines
    cluster.admin.drain(first.host)
    reach(lambda: is_drained(first) and goes_on(job, 2), 120)
    cluster.admin.drain(first.host, False)
    cluster.admin.drain(second.host)
    assert wait_until(lambda: is_drained(second), 75)


@heavy_promise(300)
def test_grown_cluster_moves_run_for_ever(tmp_path):
    cluster = Network(tmp_path, [1] * 4)
    job = mixing(cluster.admin, 8)
    reach(lambda: checkpointed(job))
    cluster.add_machine(3)
    reach(cluster.is_whole)
    os.kill(cluster.pid(job.report()["workers"][-1]), signal.SIGKILL)
    assert not wait_until(lambda: len(job.status()["moves"]) > 4, 40)


@heavy_promise(200)
def test_run_of_all_machines_stays_on_a_grey_one(tmp_path):
    def hinder():
        for number, seconds in [(signal.SIGSTOP, 0.19), (signal.SIGCONT, 0.02)] * 500:
            grey.send(number)
            time.sleep(seconds)

    cluster = Network(tmp_path, [1] * 4, 256 << 20)
    job, grey = mixing(cluster.admin, 16, workers=4), cluster.worker_machines[2]
    reach(lambda: job.status()["executed_seconds"] > 12)
    aside(hinder)
    assert wait_until(lambda: goes_on(job, 2) and grey not in cluster.crew(job), 90)


@heavy_promise(200)
def test_one_small_run_forfeits_its_users_share(tmp_path):
    cluster, table = Network(tmp_path, [1] * 4, 64 << 20), np.ones((18 << 10, 1024))
    ada, bob = map(cluster.user, ["ada", "bob"])
    large = ls.trace(lambda t: ls.fori_loop(0, 10**9, lambda _, x: ls.sin((t @ x)[::18] + x), ls.zeros(1024)), t=table)
    jobs = [bob.submit(large, {"t": table}, workers=4), ada.submit(*traced(churn, 1000), workers=1)]
    reach(lambda: all(job.status()["executed_seconds"] > 5 for job in jobs))
    hers = ada.submit(large, {"t": table}, workers=4)
    assert wait_until(lambda: hers.status()["attempts"], 75)
