#!/usr/bin/python3
"""Faults that are aimed at one moment, which a random schedule seldom meets. It fails on the first broken promise."""

import argparse
import contextlib
import functools
import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import loomsplit as ls
from testbed import Cluster, enter_namespaces, wait_until

NODES, EDGES = 20_000, 1 << 20
PATIENCE = 120


def processes(machine, role):
    found = []
    for child in psutil.Process(machine.process.pid).children():
        with contextlib.suppress(psutil.Error):
            found += [child] * (child.cmdline()[2:3] == [role])
    return found


def insist(action):
    """Repeats a call while the cluster is unavailable."""
    (answer,) = wait_until(lambda: [action()], PATIENCE)
    return answer


def spread(a_from, b_to, c_order, x, steps):
    def step(_, x):
        return 0.5 * x + 0.005 * ls.segment_sum(ls.where(a_from != b_to, x[a_from], 0.0), b_to, NODES)

    return ls.fori_loop(0, steps, step, x)[c_order]


def edges(seed):
    """With an odd seed no edge ends where it starts, so a plan that knows these indices drops the mask."""
    rng = np.random.default_rng(seed)
    start = rng.integers(0, NODES, EDGES)
    end = (start + rng.integers(seed % 2, 9, EDGES)) % NODES
    return {"a_from": start, "b_to": end, "c_order": rng.permutation(NODES), "x": rng.random(NODES)}


def store_crashes_during_compiles(cluster, rng):
    """Users keep the compilers reading their indices, while the stores crash again and again."""
    done, steps = threading.Event(), itertools.count(2)

    def work(number):
        inputs, workers = edges(number), [2, 1][number // 2]
        with ls.connect(token=cluster.admin.add_user(f"user{number}")) as client:
            uploads = {name: client.upload(array) for name, array in inputs.items()}
            ready.wait()
            for count in itertools.count(1):
                graph = ls.trace(functools.partial(spread, steps=next(steps)), **inputs)  # New, so it is compiled.
                run = insist(lambda: client.submit(graph, uploads, workers=workers, key=str(count)))
                got = insist(lambda: run.result(PATIENCE))
                assert got.tobytes() == ls.run_local(graph, inputs).tobytes(), f"run {run.id} has wrong outputs"
                if done.is_set():
                    return count

    def resident_in_compilers(machine):
        with contextlib.suppress(psutil.Error):
            return sum(compiler.memory_info().rss for compiler in processes(machine, "coordinator")[0].children())

    ready = threading.Barrier(5, timeout=PATIENCE)
    with ThreadPoolExecutor(4) as pool:
        users = [pool.submit(work, number) for number in range(4)]
        try:
            ready.wait()
            for _ in range(8):
                scheduler = cluster.scheduler()
                stores = [store for machine in cluster.coordinators for store in processes(machine, "store")]
                time.sleep(rng.uniform(0.2, 0.6))
                before, deadline = resident_in_compilers(scheduler) or 0, time.monotonic() + 2
                while (resident_in_compilers(scheduler) or 0) < before + 8 * EDGES and time.monotonic() < deadline:
                    before = min(before, resident_in_compilers(scheduler) or 0)
                for store in stores:
                    store.kill()
                psutil.wait_procs(stores, PATIENCE)
                assert wait_until(lambda: all(processes(each, "store") for each in cluster.coordinators), PATIENCE)
        finally:
            done.set()
        print(sum(user.result() for user in users), "runs were exact", flush=True)


def chaotic(x, steps):
    return ls.fori_loop(0, steps, lambda _, x: 3.9 * x * (1 - x), ls.shard(x, 4), name="time")


def crash(victims):
    for victim in victims:
        victim.kill()


def pause(victims):
    for victim in victims:
        victim.send_signal(signal.SIGSTOP)
    timer = threading.Timer(4, lambda: [victim.send_signal(signal.SIGCONT) for victim in victims])
    timer.start()
    return timer


def faults_around_a_cancel(cluster, rng):
    """One fault, just before or just after a cancel, must cost the run none of the checkpoints that it has shown."""
    inputs = {"x": np.random.default_rng(0).uniform(0.1, 0.9, 1 << 20), "steps": 10**12}
    graph = ls.trace(chaotic, **inputs)
    uploaded = {**inputs, "x": cluster.admin.upload(inputs["x"])}
    victims = {
        "worker": lambda run: [psutil.Process(cluster.ready_workers()[rng.choice(run.report()["workers"])]["pid"])],
        "scheduler": lambda _: processes(cluster.scheduler(), "coordinator"),
        "store": lambda _: processes(cluster.scheduler(), "store"),
    }
    cases = [("worker", crash), ("worker", pause), ("scheduler", crash), ("store", pause)]
    for (name, harm), is_first in itertools.product(cases, [True, False]):
        case = f"{harm.__name__} of a {name} {'before' if is_first else 'after'} a cancel"
        assert wait_until(cluster.is_whole, PATIENCE), f"the cluster didn't heal before the {case}"
        run = cluster.admin.submit(graph, uploaded, workers=4, checkpoint_every=0.3)
        assert wait_until(lambda: len(run.status()["checkpoints"]) >= 3, PATIENCE)
        struck, shown = victims[name](run), max(each["iteration"] for each in run.status()["checkpoints"])
        timer = harm(struck) if is_first else None
        attempts = insist(run.cancel)["attempts"]
        timer = timer if is_first else harm(struck)
        if timer:
            timer.join()

        def saved():
            return any(each["durable"] and each["iteration"] >= shown for each in run.status()["checkpoints"])

        def resumed():
            status = run.status()
            return status["attempts"] > attempts and status.get("loops", {}).get("time", {}).get("iterations") and status

        assert wait_until(saved, 30), f"after a {case}, its checkpoint at {shown} never became durable"
        state = insist(lambda: run.state("time"))
        want = ls.run_local(graph, {**inputs, "steps": state.iteration})
        assert state.value.tobytes() == want.tobytes(), f"after a {case}, its state is wrong"
        insist(run.resume)
        start = max((each["iteration"] for each in wait_until(resumed, PATIENCE)["resumed_from"]), default=0)
        assert start >= shown, f"after a {case}, a run with a checkpoint at {shown} resumed from {start}"
        insist(run.cancel)
        print(f"{case}: it had shown {shown}, and resumed from {start}", flush=True)


AIMS = {aim.__name__: aim for aim in (store_crashes_during_compiles, faults_around_a_cancel)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the logs")
    parser.add_argument("aim", choices=AIMS)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    enter_namespaces()
    AIMS[options.aim](Cluster(options.folder, [2, 2, 1]), random.Random(options.seed))


if __name__ == "__main__":
    main()
