"""The two levels of checkpoints, with real processes."""

import os
import signal
from pathlib import Path

import numpy as np
import psutil
import pytest
from launch_support import http, paused, processes
from operating_support import eventually

import loomsplit as ls

MIB = 2**20
LENGTH = 2**21  # 16 MiB on each device: too much for every checkpoint to be durable.
DEVICES = 3


def ring(seed, trips):
    def on_each(make):
        parts = []
        for d in range(DEVICES):
            with ls.device(d):
                parts.append(make(d))
        return parts

    start = on_each(lambda d: ls.arange(LENGTH) * seed + d)
    end = ls.fori_loop(0, trips, lambda _, old: on_each(lambda d: old[d] + old[d - 1][0] * 1e-9), start)
    return {"sums": ls.stack(on_each(lambda d: ls.sum(end[d])))}


GRAPH = ls.trace(ring, seed=0.1, trips=np.int64(1))
ENDLESS = {"seed": 0.1, "trips": 2**62}


def chunk_bytes(cluster):
    total = 0
    for path in Path(cluster.dir).rglob("chunks/*/*"):
        try:
            total += path.stat().st_size
        except FileNotFoundError:
            pass
    return total


def test_a_run_restarts_from_partners_with_the_same_bits():
    with ls.LocalCluster(workers=DEVICES) as cluster:
        inputs = {"seed": 0.1, "trips": 600}
        run = cluster.submit(GRAPH, inputs, workers=DEVICES, checkpoint_every=0.05)
        eventually(lambda: run.status()["checkpoints"])
        os.kill(cluster.workers()[1]["pid"], signal.SIGKILL)
        status = eventually(lambda: (now := run.status())["resumed_from"] and now)
        result, report = run.result(), run.report()
        # On a slow machine the run lasts long enough to move back to three workers.
        assert len(report["failures"]) == 1 and report["attempts"] == 2 + len(report["moves"])
        assert status["attempts"] == 2 and status["resumed_from"][0]["iteration"] > 0
        assert not any(checkpoint["durable"] for checkpoint in status["checkpoints"] if checkpoint["attempt"] == 1)
        assert result["sums"].tobytes() == cluster.submit(GRAPH, inputs, checkpoint_every=0).result()["sums"].tobytes()
        eventually(lambda: not any(worker["planned_bytes"] for worker in cluster.workers()))


def test_quick_checkpoints_add_at_most_three_copies_to_the_plan():
    with ls.LocalCluster(workers=DEVICES, team=1) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0)
        eventually(lambda: run.status().get("loops"))
        planned = max(worker["planned_bytes"] for worker in cluster.workers())

    with ls.LocalCluster(workers=DEVICES, team=1) as cluster:
        idle = {worker["pid"]: psutil.Process(worker["pid"]).memory_info().rss for worker in cluster.workers()}
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0.2)
        eventually(lambda: len(run.status()["checkpoints"]) >= 4)
        assert max(worker["planned_bytes"] for worker in cluster.workers()) >= planned + 2 * 8 * LENGTH
        for pid, before in idle.items():
            peak = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
            assert peak - before <= planned + 3 * 8 * LENGTH + 8 * MIB


def test_health_warns_while_the_durable_checkpoint_is_too_old():
    def warns():
        return "no durable checkpoint holds" in http("GET", f"{cluster.url}/v1/health", timeout=30).text

    with ls.LocalCluster(workers=DEVICES, durable_within=2) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES)
        eventually(lambda: any(each["durable"] for each in run.status()["checkpoints"]))
        with paused(processes(cluster, "store")):
            eventually(warns)
        latest = run.status()["checkpoints"][-1]["iteration"]
        eventually(lambda: any(each["durable"] and each["iteration"] > latest for each in run.status()["checkpoints"]))


def test_a_cluster_that_is_closed_at_once_stores_the_checkpoint_of_a_cancelled_run(tmp_path):
    with ls.LocalCluster(workers=DEVICES, dir=tmp_path) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0.2)
        eventually(lambda: run.status()["checkpoints"])
        reached = run.cancel()["checkpoints"][-1]["iteration"]
    with ls.LocalCluster(workers=1, dir=tmp_path) as cluster:
        saved = cluster.run(run.id).status()["checkpoints"][-1]
        assert saved["durable"] and saved["iteration"] >= reached


def test_a_cluster_that_is_closed_stores_the_checkpoint_of_a_running_run(tmp_path):
    with ls.LocalCluster(workers=DEVICES, dir=tmp_path) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0.2)
        reached = eventually(lambda: run.status()["checkpoints"])[-1]
    # With so little memory the run can't go on, and take another.
    with ls.LocalCluster(workers=1, worker_memory="16MB", dir=tmp_path) as cluster:
        assert cluster.run(run.id).state(reached["loop"]).iteration >= reached["iteration"]


def test_workers_that_are_all_told_to_stop_store_their_checkpoints_first():
    with ls.LocalCluster(workers=DEVICES) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0.2)
        reached = eventually(lambda: run.status()["checkpoints"])[-1]["iteration"]
        old = [worker["pid"] for worker in cluster.workers()]
        for pid in old:
            os.kill(pid, signal.SIGTERM)
        eventually(lambda: not any(map(psutil.pid_exists, old)))
        assert run.state(run.status()["checkpoints"][-1]["loop"]).iteration >= reached


def test_a_cancelled_run_saves_its_work_for_a_cluster_that_starts_afresh(tmp_path):
    with ls.LocalCluster(workers=DEVICES, dir=tmp_path) as cluster:
        run = cluster.submit(GRAPH, ENDLESS, workers=DEVICES, checkpoint_every=0.2)
        eventually(lambda: run.status()["checkpoints"])
        reached = run.cancel()["checkpoints"][-1]["iteration"]
        list(run.logs(follow=True))  # It ends once the run is put away.
        saved = run.status()["checkpoints"][-1]
        assert saved["durable"] and saved["iteration"] >= reached
    with ls.LocalCluster(workers=2, dir=tmp_path) as cluster:
        run = cluster.run(run.id)
        run.resume()
        eventually(lambda: run.status()["attempts"] == 2)
        assert run.status()["resumed_from"][0]["iteration"] == saved["iteration"]


def test_the_store_holds_three_copies_at_most_and_none_after_success():
    with ls.LocalCluster(workers=1) as cluster:
        run = cluster.submit(GRAPH, {"seed": 0.1, "trips": 400}, checkpoint_every=0.01)
        seen = set()
        while (status := run.status())["state"] in ("queued", "running"):
            seen |= {checkpoint["iteration"] for checkpoint in status["checkpoints"]}
            assert chunk_bytes(cluster) < 3 * DEVICES * 8 * LENGTH + MIB
        assert status["state"] == "succeeded" and seen
        eventually(lambda: chunk_bytes(cluster) < MIB)


def churn(_, x):
    return 3.9 * x * (1 - x)


def costly(x):
    square = ls.sin(x[:4000, None] * x[None, :4000])
    return x + (square @ square).mean()


STEPS = {
    "even": lambda x, is_slow: churn(0, x),
    "inner loop": lambda x, is_slow: ls.fori_loop(0, ls.where(is_slow, 10**6, 2), churn, x),
    "loop in an arm": lambda x, is_slow: ls.cond(is_slow, lambda: ls.fori_loop(0, 10**6, churn, x), lambda: x / 2),
    "costly arm": lambda x, is_slow: ls.cond(is_slow, lambda: costly(x), lambda: churn(0, x)),
}


@pytest.mark.parametrize("workers, few", [(1, 1), (2, 4)])
def test_steps_that_may_get_slow_are_released_a_few_at_a_time(workers, few):
    """A step that is released can no longer be given a checkpoint."""
    inputs = {"x": np.linspace(0.1, 0.9, 20_000), "quick": np.int64(1000)}
    with ls.LocalCluster(workers=workers, team=1) as cluster:
        for name, step in STEPS.items():
            def program(x, quick):
                return ls.fori_loop(0, 1000, lambda t, x: step(x, t >= quick), x, name="time")

            run = cluster.submit(ls.trace(program, **inputs), inputs, workers=workers)
            run.result()
            most = run.report()["loops"]["time"]["max_in_flight"]
            assert most > few if (name, workers) == ("even", 2) else most <= few, (name, most)
