"""A crash costs a second at most, also on slow links, and before a narrower plan has been compiled."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from checker import is_iterating
from testbed import Cluster, enter_namespaces, isolated, run, wait_until, why_no_namespaces

import loomsplit as ls

MACHINES, WORKERS = 16, 64


class DistantCluster(Cluster):
    """Each worker machine's link has 2.5 ms each way. The kernel may lack netem."""

    def prepare(self, machine):
        settings = machine.config.read_text()
        machine.config.write_text(settings.replace("[workers]\n", f"[workers]\nmemory_bytes = {256 << 20}\n"))
        port, edge, near, far = (name + machine.host.rpartition(".")[2] for name in ("port", "edge", "near", "far"))
        run("ip", "-batch", "-", input=f"""
            tuntap add {near} mode tap
            tuntap add {far} mode tap
            link add {edge} up type bridge
            link set {near} master {edge} txqueuelen 10000 up
            link set {far} master switch txqueuelen 10000 up
            link set {port} master {edge}
        """)
        hub, quiet = Path("/run", near), {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        subprocess.run(["vde_switch", "--daemon", "--hub", "--tap", near, "--sock", hub], check=True, **quiet)
        assert wait_until((hub / "ctl").exists, 60)
        subprocess.Popen(f"sleep infinity | wirefilter -v {hub}:tap://{far} -d 2.5+0.2", shell=True, **quiet)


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


def crash_a_machine(cluster, checkpoint_every):
    def iterates_in(attempt):
        status = job.status()
        has_failed = any(each["attempt"] == status["attempts"] for each in status["failures"])
        return status["attempts"] >= attempt and "queue" not in status and not has_failed and is_iterating(status)

    time.sleep(2.5)  # The scheduler waits that long for more workers.
    inputs = {"u": np.random.default_rng(1).random((20, 20, 20))}
    graph = ls.trace(lambda u: stage(stage(stage(stage(u, 0.1), 0.08), 0.05), 0.02), **inputs)
    job = cluster.admin.submit(graph, inputs, workers=WORKERS, checkpoint_every=checkpoint_every)
    assert wait_until(lambda: iterates_in(1), 100)
    time.sleep(2)
    attempt = job.status()["attempts"]
    cluster.machine(job.report()["workers"][-1].split("/")[0]).send(signal.SIGKILL)
    began = time.monotonic()
    assert wait_until(lambda: iterates_in(attempt + 1), 100)
    stall, status = time.monotonic() - began, job.status()
    print(f"it stood still for {stall:.2f} s")
    assert status["state"] == "running" and stall <= 1, (stall, status["seconds"])


@pytest.mark.every_core
@pytest.mark.parametrize("checkpoints", ["with", "without"])
def test_crash_before_a_standby_plan_waits_for_no_compiler(tmp_path, checkpoints):
    if WORKERS > 2 * len(os.sched_getaffinity(0)):
        pytest.skip("the promise is for workers that have cores")
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    if subprocess.run(isolated("ip", "tuntap", "add", "trial", "mode", "tap")).returncode != 0:
        pytest.skip("the links need tap devices")
    command = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable, __file__, tmp_path, checkpoints]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    enter_namespaces()
    crash_a_machine(DistantCluster(sys.argv[1], [WORKERS // MACHINES] * MACHINES), None if sys.argv[2] == "with" else 0)
