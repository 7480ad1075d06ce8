"""A loop with long iterations, beside a quick one on its worker."""

import time

import numpy as np
from issue_support import ENDLESS, heavy_promise, reach

import loomsplit as ls


@heavy_promise(240)
def test_slow_loop_is_taken_to_stand():
    def heavy(_, x):
        square = x[:, None] + x
        for _ in range(40):
            square = ls.tanh(square @ square * 1e-3)
        return square.mean(0)

    def both(x, steps):
        quick = ls.fori_loop(0, steps, lambda _, x: x * 3 + 1, ls.arange(1000) + steps, name="quick")
        return quick, ls.fori_loop(0, steps, heavy, x + 1, name="slow")

    inputs = {"x": np.linspace(0, 1, 2000), "steps": np.int64(ENDLESS)}
    with ls.LocalCluster(workers=2) as cluster:
        run = cluster.submit(ls.trace(both, **inputs), inputs, workers=1, checkpoint_every=600)
        reach(lambda: (run.status().get("loops") or {}).get("slow", {}).get("iteration"), 120)
        time.sleep(2)
        cluster.drain(run.report()["workers"][0])
        resumed = reach(lambda: run.status()["resumed_from"], 100)
    assert {point["loop"]: point["iteration"] for point in resumed}["slow"] > 1
