"""Sweeps, keys, quotas, the queue and downloads."""

import contextlib
import signal
import subprocess
import time

import numpy as np
import pytest
from issue_support import churn, has_ended, heavy_issue, known_issue, processes, reach, traced
from launch_support import PROGRAM, paused
from testbed import run, wait_until

import loomsplit as ls


def add_one():
    return ls.trace(lambda x: {"y": x + 1}, x=np.zeros(3))


@known_issue
def test_sweep_submits_before_checking_all():
    with ls.LocalCluster(workers=1) as cluster:
        gone = cluster.upload(np.ones(3))
        gone.delete()
        with pytest.raises(ls.LoomsplitError):
            cluster.sweep(add_one(), [{"x": np.full(3, float(i))} for i in range(149)] + [{"x": gone}])
        started = len(cluster.runs(limit=None))
        assert started == 0


@known_issue
def test_sweep_of_complex_cases_crashes():
    graph, outputs = ls.trace(lambda shift: shift * shift, shift=1j), None
    with ls.LocalCluster(workers=1) as cluster, contextlib.suppress(TypeError):
        outputs = [complex(job.result()) for job in cluster.sweep(graph, ({"shift": 1j * k} for k in range(3)))]
    assert outputs == [0, -1, -4]


@known_issue
def test_key_retry_fails_once_input_is_deleted():
    with ls.LocalCluster(workers=1) as cluster:
        mesh, again = cluster.upload(np.ones(3)), None
        job = cluster.submit(add_one(), {"x": mesh}, key="study")
        mesh.delete()
        with contextlib.suppress(ls.NotFound):
            again = cluster.submit(add_one(), {"x": mesh}, key="study").id
        assert again == job.id


@known_issue
def test_quota_is_off_after_an_election():
    with ls.LocalCluster(workers=1) as cluster:
        ada, random = ls.connect(cluster.url, user="ada"), np.random.default_rng()
        for _ in range(2):
            ada.upload(random.random(1 << 19))
        cluster.set_limits("ada", max_bytes=5 << 20)
        reach(lambda: cluster.limits("ada")["stored_bytes"] > 5 << 20)
        processes(cluster, "coordinator")[0].kill()
        with pytest.raises(ls.Refused):
            ada.upload(random.random(1 << 19))


@known_issue
def test_stopped_saved_out_mixes_two_runs(tmp_path):
    def step(_, u):
        ls.save("u", u)
        return u + 1

    graph = ls.trace(lambda u: ls.fori_loop(0, 600, step, u), u=0.0)
    with ls.LocalCluster(workers=1) as cluster:
        earlier, later = (cluster.submit(graph, {"u": start}) for start in (1000.0, 0.0))
        reach(lambda: has_ended(earlier) and has_ended(later))
        options = ["u", "--out", tmp_path, "--url", cluster.url]
        run(PROGRAM, "saved", earlier.id, *options)
        with subprocess.Popen([PROGRAM, "saved", later.id, *options], stdout=subprocess.DEVNULL) as command:
            while command.poll() is None and np.load(tmp_path / "000005.npy") >= 1000:
                pass
            command.send_signal(signal.SIGINT)
    assert len({bool(np.load(path) >= 1000) for path in tmp_path.glob("*.npy")}) == 1


@known_issue
def test_new_run_fails_for_a_worker_lost_before_an_election():
    graph = ls.trace(lambda seed: churn((ls.arange(12_000_000) % 1000 + 1) * seed, 3).sum(), seed=0.0009)
    with ls.LocalCluster(workers=2, worker_memory="200MB") as cluster:
        cluster.submit(graph, {"seed": 0.0009}).result(60)
        with paused(processes(cluster, "worker")[:1]):
            time.sleep(5)
            processes(cluster, "coordinator")[0].kill()
            job = cluster.submit(graph, {"seed": 0.0008})
            wait_until(lambda: has_ended(job), 15)
        assert job.wait(60)["error"] is None


@known_issue
def test_small_run_far_behind_a_compiling_one_waits():
    """A paused compiler stands for a graph that takes minutes."""

    def step(_, x):
        for i in range(20_000):
            x = ls.sin(x) + ls.roll(x, 1) * (i / 1e5)
        return x

    tiny = traced(churn, 100, trips=5)
    slow, inputs = traced(lambda x, trips: ls.fori_loop(0, trips, step, x), trips=1)
    with ls.LocalCluster(workers=4) as cluster:
        cluster.submit(*tiny).wait(60)
        first, *_ = cluster.sweep(slow, [inputs] * 8, workers=4)
        reach(lambda: "being compiled" in first.status()["queue"]["reason"])
        with paused(processes(cluster, "compiler")):
            job = cluster.submit(*tiny)
            wait_until(lambda: has_ended(job), 4)
            assert job.status()["state"] == "succeeded"


@heavy_issue(300)
def test_large_graph_that_fits_gets_few_workers():
    def solve(start, small):
        for _ in range(20_000):
            small = small * 0.999 + 0.001
        return ls.sum(ls.fori_loop(0, 3, lambda _, x: x * 0.5 + ls.sum(x) * 1e-9, ls.full(40_000_000, start))), small

    inputs = {"start": 1.0, "small": np.arange(8.0)}
    with ls.LocalCluster(workers=32, worker_memory="512MB") as cluster:
        job = cluster.submit(ls.trace(solve, **inputs), inputs, workers=32)
        job.result(240)
        assert len(job.report()["workers"]) == 32
