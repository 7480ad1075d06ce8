"""Neither a paused process nor a map that never ends keeps workers from those who need them."""

import numpy as np
import psutil
from launch_support import alive, eventually
from mapping_programs import square_root

import loomsplit as ls


def iteration(run):
    return run.status().get("loops", {}).get("steps", {}).get("iterations", 0)


def test_a_paused_head_is_killed_if_its_run_needs_the_teams_memory():
    def program(seed):
        start = ls.arange(8 << 20) * seed
        return ls.fori_loop(0, 2**50, lambda _, x: ls.roll(x, 1) * 48271 + (x.sum() + 1), start, name="steps").sum()

    with ls.LocalCluster(4, team=4, worker_memory=128 << 20) as cluster:
        run = cluster.submit(ls.trace(program, seed=0), {"seed": 1}, workers=4)
        eventually(lambda: iteration(run))
        pids = {each["id"]: each["pid"] for each in cluster.workers()}
        head, *lenders = (psutil.Process(pids[worker]) for worker in run.report()["teams"][0])
        head.suspend()
        eventually(lambda: run.status()["attempts"] > 1 and iteration(run), 20)
        assert not alive([head]) and all(lender.is_running() for lender in lenders)


def stuck_run(client):
    """Its sixth iteration never ends."""
    def program(x):
        return ls.fori_loop(0, 10, lambda i, y: ls.map(square_root, ls.where(i == 5, -x, y + 1)), x)

    x = np.full(10, 2.0)
    run = client.submit(ls.trace(program, x=x), {"x": x}, workers=1)
    eventually(lambda: run.status()["executed_seconds"] > 3.5)  # Or a drain would just restart it.
    return run


def test_a_drain_waits_for_a_map_whose_rows_keep_finishing():
    def program(trips):
        return ls.map(lambda e: ls.while_loop(lambda s: s > 0, lambda s: s - 1, e), ls.arange(1 << 20) + trips).sum()

    with ls.LocalCluster(2) as cluster:
        run = cluster.submit(ls.trace(program, trips=0), {"trips": 2_000_000}, workers=1, checkpoint_every=0)
        eventually(lambda: run.status()["executed_seconds"] > 1)
        cluster.drain(run.report()["workers"][0])
        drained_at = run.status()["executed_seconds"]
        eventually(lambda: run.status()["executed_seconds"] > max(30, drained_at) + drained_at + 3, 120)
        status = run.status()
        assert status["state"] == "running" and status["attempts"] == 1 and not status["moves"]


def test_a_drain_and_another_users_turn_cut_an_endless_map_short():
    with ls.LocalCluster(2) as pair, ls.LocalCluster(1, runs_per_worker=1, express_workers=0) as single:
        drained, hog = stuck_run(pair), stuck_run(single)
        (worker,) = drained.report()["workers"]
        pair.drain(worker)
        bob = ls.connect(single.url, user="bob")
        assert bob.submit(ls.trace(lambda x: x + 1, x=1.0), {"x": 1.0}).result(120) == 2
        eventually(lambda: {each["id"]: each["state"] for each in pair.workers()}[worker] == "drained")
        for run in drained, hog:
            status = run.status()
            assert status["state"] == "running" and not status["failures"]
            assert status["moves"][0]["reason"].endswith("a long map was cut short")
