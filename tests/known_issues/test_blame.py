"""A fault stalls a run only briefly, and costs healthy workers and other runs nothing."""

import signal
import time

import numpy as np
import pytest
from issue_support import Network, heavy_promise, iterating

import loomsplit as ls


@heavy_promise(300)
@pytest.mark.parametrize("checkpoint_every", [None, 0])
def test_crash_before_a_standby_plan_waits_for_no_compiler(tmp_path, checkpoint_every):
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

    cluster = Network(tmp_path, [4] * 16, memory=256 << 20)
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
    assert status["state"] == "running" and stall <= 1, (stall, status["seconds"])
