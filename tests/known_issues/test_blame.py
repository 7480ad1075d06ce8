"""A fault stalls a run only briefly, and costs healthy workers and other runs nothing."""

import signal
import time

import numpy as np
import pytest
from issue_support import Network, failures, heavy_issue, iterating, known_issue
from issue_support import reach, ring
from testbed import wait_until

import loomsplit as ls


@heavy_issue(300)
@pytest.mark.parametrize("checkpoint_every", [None, 0])
def test_crash_before_a_standby_plan_waits_for_the_compiler(tmp_path, checkpoint_every):
    def laplacian(u):
        total = -6 * u
        for axis in range(3):
            lines = ls.moveaxis(u, axis, 0)
            around = ls.concatenate([lines[:1], lines[:-1]]) + ls.concatenate([lines[1:], lines[-1:]])
            total = total + ls.moveaxis(around, 0, axis)
        return total

    def stage(u, diffusion):
        def rate(u):
            return diffusion * laplacian(u) + 0.01 * (u - u * u * u)

        def step(_, u):
            a = rate(u)
            b = rate(u + 0.5 * a)
            c = rate(u + 0.5 * b)
            return u + (a + 2 * b + 2 * c + rate(u + c)) / 6

        return ls.fori_loop(0, 100_000, step, u)

    cluster = Network(tmp_path, [4] * 16, memory=256 << 20, delay="2.5+0.2")
    inputs = {"u": np.random.default_rng(1).random((20, 20, 20))}
    graph = ls.trace(lambda u: stage(stage(stage(stage(u, 0.1), 0.08), 0.05), 0.02), **inputs)
    job = cluster.admin.submit(graph, inputs, workers=64, checkpoint_every=checkpoint_every)
    iterating(job, seconds=100)
    time.sleep(2)
    attempt = job.status()["attempts"]
    cluster.crew(job)[-1].send(signal.SIGKILL)
    began = time.monotonic()
    status = iterating(job, attempt + 1, 100)
    stall = time.monotonic() - began
    assert stall <= 1, status["seconds"]


@known_issue
def test_healed_cut_leaves_dead_links(tmp_path):
    cluster = Network(tmp_path, [2, 2, 2])
    cluster.admin.submit(*ring(6, 100), workers=6).result(60)
    time.sleep(1)
    machine = cluster.worker_machines[1]
    machine.stop_hearing()
    machine.stop_sending()
    time.sleep(17)
    machine.reconnect()
    healed = time.monotonic()
    reach(lambda: len(cluster.ready_workers()) == 6)
    time.sleep(max(0, healed + 5 - time.monotonic()))
    job = cluster.admin.submit(*ring(6, 100), workers=6)
    job.wait(60)
    assert failures(job) == []
    assert len(job.report()["workers"]) == 6


@known_issue
def test_short_cut_costs_an_attempt(tmp_path):
    cluster = Network(tmp_path, [1, 1])
    job = cluster.admin.submit(*ring(2), workers=2)
    iterating(job)
    time.sleep(1)
    first, second = cluster.crew(job)
    first.stop_hearing(second.host)
    time.sleep(1.7)
    first.reconnect()
    wait_until(lambda: failures(job), 10)
    assert failures(job) == []


@known_issue
def test_deaf_scheduler_restarts_runs(tmp_path):
    """The scheduler gets only bare acknowledgements from two of three machines."""
    cluster = Network(tmp_path, [1, 1, 1])
    job = cluster.admin.submit(*ring(3), workers=3)
    iterating(job)
    time.sleep(2)
    most = ", ".join(each.host for each in cluster.worker_machines[:2])
    cluster.scheduler()._drop("input", f"ip saddr {{ {most} }} tcp flags & psh != 0")
    time.sleep(14)
    assert job.status()["attempts"] == 1, failures(job)
