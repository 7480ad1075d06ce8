"""A stop saves every loop that goes on, at any depth, and waits for none that stands."""

import numpy as np
import pytest
from launch_support import eventually

import loomsplit as ls

INPUTS = {"seed": np.int64(1), "steps": np.int64(2**50)}


def spin(name, x, steps, step=lambda _, x: x * 3 + (x >> 5) + 1):
    return ls.fori_loop(0, steps, step, x, name=name).sum()


def reached(run):
    loops = run.status().get("loops") or {}
    return {name: loops.get(name, {}).get("iteration", 0) for name in ("first", "second")}


def test_a_time_limit_saves_both_loops_inside_an_outer_one():
    def pair(seed, steps):
        with ls.device(0):
            first = spin("first", ls.arange(1000) + seed, steps)
        with ls.device(1):
            return first + spin("second", ls.arange(4_000_000) + seed, steps)

    graph = ls.trace(lambda seed, steps: ls.fori_loop(0, 3, lambda _, s: pair(s, steps), seed), **INPUTS)
    with ls.LocalCluster(workers=2) as cluster:
        run = cluster.submit(graph, INPUTS, workers=2, checkpoint_every=600, time_limit=4)
        with pytest.raises(ls.RunFailed, match="time limit"):
            run.result(timeout=100)
        run.resume()
        assert {point["loop"] for point in eventually(lambda: run.status()["resumed_from"])} == {"first", "second"}


def test_a_loop_that_waits_for_an_earlier_one_is_no_work_at_risk():
    def refine(x):
        return ls.map(lambda e: ls.while_loop(lambda s: s % 5 > 0, lambda s: s - 1, e), x)

    def both(seed, steps):
        first = spin("first", ls.arange(1000) + seed, steps)
        return first + spin("second", ls.arange(1000) - seed, steps, lambda i, x: ls.cond(i == 9, refine, abs, x + 1))

    with ls.LocalCluster(workers=1) as cluster:
        run = cluster.submit(ls.trace(both, **INPUTS), INPUTS, workers=1, checkpoint_every=0.5)
        eventually(lambda: reached(run)["second"] > 0 and run.status()["seconds"]["execute"] > 4)
        eventually(lambda: run.status()["work_at_risk"]["seconds"] < 2, seconds=40)
        assert reached(run)["second"] <= 10


def test_a_drain_waits_for_a_long_iteration_beside_a_quick_loop():
    def both(seed, steps):
        def count_down(i, x):
            return ls.map(lambda e: ls.while_loop(lambda s: s > 0, lambda s: s - 1, e), ls.where(i == 2, steps, x))

        # The sorts give the plan the scratch that the quick loop needs to go on beside the map.
        start = ls.sort(ls.sort(ls.arange(300_000) * seed % 977) * seed % 13)[:10]
        return spin("first", ls.arange(4) + seed, steps, count_down) + spin("second", start, steps)

    with ls.LocalCluster(workers=2) as cluster:
        run = cluster.submit(ls.trace(both, **INPUTS), INPUTS, workers=1, checkpoint_every=600)
        eventually(lambda: reached(run)["first"] == 2 and reached(run)["second"] > 0)
        cluster.drain(run.report()["workers"][0])
        drained_at, before = run.status()["seconds"]["execute"], reached(run)["second"]
        eventually(lambda: run.status()["seconds"]["execute"] > drained_at + 9, seconds=60)
        assert run.status()["attempts"] == 1 and reached(run)["second"] > before
