"""A run whose later loop logs 40 MB, more than its worker keeps, while an earlier one goes on."""

import numpy as np
import psutil
from operating_support import eventually

import loomsplit as ls

VALUES = 1000


def program(x, trips):
    def step(i, y):
        ls.cond(i < VALUES, lambda: ls.log("y", y), lambda: None)
        return ls.sin(y)

    with ls.device(0):
        first = ls.fori_loop(0, trips, lambda _, x: ls.sin(x), x, name="first")
    with ls.device(1):
        return first, ls.fori_loop(0, trips, step, x, name="second")


def attempts_with_a_waiting_log(checkpoint_every):
    """Once it has lost its scheduler, and iterates under the next."""
    inputs = {"x": np.ones(5000), "trips": np.int64(2**62)}
    with ls.LocalCluster(workers=2) as cluster:
        run = cluster.submit(ls.trace(program, **inputs), inputs, workers=2, checkpoint_every=checkpoint_every)

        def iteration():
            return run.status().get("loops", {}).get("second", {}).get("iteration", 0)

        def is_saved():
            return any(each["loop"] == "second" and each["iteration"] > VALUES for each in run.status()["checkpoints"])

        eventually(lambda: iteration() > 2 * VALUES and (checkpoint_every == 0 or is_saved()))
        before = iteration()
        next(each for each in psutil.Process(cluster.pid).children() if "coordinator" in each.cmdline()).kill()
        for _ in range(2):
            before = eventually(lambda: (now := iteration()) > before and now)
        return run.status()["attempts"]
