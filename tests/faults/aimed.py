#!/usr/bin/python3
"""Faults that are aimed at one moment, which a random schedule seldom meets. It fails on the first broken promise."""

import argparse
import contextlib
import ctypes
import fcntl
import functools
import hashlib
import itertools
import os
import random
import select
import signal
import threading
import time
from pathlib import Path

import numpy as np
import psutil

import loomsplit as ls
from checker import SCHEDULER_TIMEOUT, WORKER_TIMEOUT
from injector import KINDS, Scene
from recovery import finish, small_job, start_watched
from testbed import Cluster, enter_namespaces, wait_until

ROWS, EDGES = 1 << 20, 4 << 20
CHUNK_BYTES, IN_OPEN = 4 << 20, 0x20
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


def spread(a_from, c_order, x):
    return ls.fori_loop(0, 2, lambda _, x: x + x[a_from][:ROWS], x)[c_order].sum()


def probe(at, x, steps):
    return ls.fori_loop(0, steps, lambda _, x: 3.9 * x * (1 - x), x)[at]


def crash_on_opening(files, stores):
    """Gives a thread that strikes as soon as any process opens one of the files."""
    libc = ctypes.CDLL(None)
    watch = libc.inotify_init()
    assert files and all(libc.inotify_add_watch(watch, bytes(file), IN_OPEN) >= 0 for file in files)

    def strike():
        select.select([watch], [], [], PATIENCE)
        crash(stores)
        os.close(watch)

    striker = threading.Thread(target=strike)
    striker.start()
    return striker


def store_crashes_during_compiles(cluster, rng):
    """All stores crash while one user's indices are read, and then other users' graphs are compiled."""
    first, *others = [ls.connect(token=cluster.admin.add_user(f"user{number}")) for number in range(3)]
    numbers, steps = np.random.default_rng(rng.getrandbits(32)), itertools.count(2)
    small = {"at": numbers.integers(0, 2 * ROWS, 900), "x": numbers.uniform(0.1, 0.9, 2 * ROWS)}
    uploads = {client: {**small, "x": client.upload(small["x"])} for client in others}
    struck = set()
    for name in ["a_from", "c_order"] * 6:
        if name in struck:
            continue
        large = {name: numbers.integers(0, ROWS, EDGES) for name in ("a_from", "c_order")} | {"x": numbers.random(ROWS)}
        graph, uploaded = ls.trace(spread, **large), {name: first.upload(array) for name, array in large.items()}
        probes = [ls.trace(functools.partial(probe, steps=next(steps)), **small) for _ in range(6)]
        stores = [store for machine in cluster.coordinators for store in processes(machine, "store")]
        chunk = hashlib.sha256(large[name].tobytes()[:CHUNK_BYTES]).hexdigest()
        striker = crash_on_opening(list(cluster.root.glob(f"disks/*/data/store/chunks/*/{chunk}")), stores)
        runs = [(insist(lambda: first.submit(graph, uploaded)), graph, large)]
        striker.join()
        if wait_until(lambda: "compiling failed" in str(runs[0][0].status().get("queue")), 0.5):
            struck.add(name)
        for client, each in zip(itertools.cycle(others), probes):
            runs.append((insist(lambda: client.submit(each, uploads[client])), each, small))
        for run, each, inputs in runs:
            got = insist(lambda: run.result(PATIENCE))
            assert got.tobytes() == ls.run_local(each, inputs).tobytes(), f"run {run.id} has wrong outputs"
        print(len(runs), "runs were exact", flush=True)
    assert struck, "no crash fell in a compile"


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
            iterations = status.get("loops", {}).get("time", {}).get("iterations")
            return status["attempts"] > attempts and iterations and status

        assert wait_until(saved, 30), f"after a {case}, its checkpoint at {shown} never became durable"
        state = insist(lambda: run.state("time"))
        want = ls.run_local(graph, {**inputs, "steps": state.iteration})
        assert state.value.tobytes() == want.tobytes(), f"after a {case}, its state is wrong"
        insist(run.resume)
        start = max((each["iteration"] for each in wait_until(resumed, PATIENCE)["resumed_from"]), default=0)
        assert start >= shown, f"after a {case}, a run with a checkpoint at {shown} resumed from {start}"
        insist(run.cancel)
        print(f"{case}: it had shown {shown}, and resumed from {start}", flush=True)


def a_scheduler_whose_log_hangs(cluster, _):
    """Its log is a pipe that nobody empties, which holds up a write as a hung disk does."""
    pipes = {}
    for machine in cluster.coordinators:
        machine.kill()
        log = machine.data / "logs" / "coordinator.log"
        log.unlink()
        os.mkfifo(log)
        pipes[machine] = os.open(log, os.O_RDWR | os.O_NONBLOCK)
        fcntl.fcntl(pipes[machine], fcntl.F_SETPIPE_SZ, 1 << 20)
        machine.start()
    assert wait_until(cluster.is_whole, PATIENCE)
    graph, inputs = ls.trace(chaotic, x=np.full(4, 0.3), steps=1), {"x": np.full(4, 0.3), "steps": 10**15}
    first = cluster.scheduler()
    healthy = ls.connect(",".join(f"https://{each.host}:7070" for each in cluster.coordinators if each is not first))
    run = healthy.submit(graph, inputs, workers=1)
    assert wait_until(lambda: run.status().get("loops", {}).get("time", {}).get("iterations"), PATIENCE)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipes[first], b"x")
    idle = next(worker for name, worker in cluster.ready_workers().items() if name not in run.report()["workers"])
    os.kill(idle["pid"], signal.SIGKILL)  # The scheduler logs that.

    def has_rejoined():
        return any(each["id"] == idle["id"] and each["pid"] != idle["pid"] for each in healthy.workers())

    assert wait_until(has_rejoined, 25), "no scheduler works"
    assert insist(run.status)["state"] == "running"


def a_worker_fails_without_a_scheduler(cluster, rng):
    """The run must be back within the later of the two faults' timeouts."""
    scene, (graph, inputs) = Scene(cluster, rng), small_job(4)
    for kind, harm, delay in [("crash", signal.SIGKILL, 1), ("pause", signal.SIGSTOP, 0), ("pause", signal.SIGSTOP, 4)]:
        watched, observer, before = start_watched(scene, graph, inputs)
        victim, began = scene.worker()["pid"], time.monotonic()
        with KINDS[f"scheduler_{kind}"].inject(scene):
            time.sleep(delay)
            os.kill(victim, harm)
            seconds = observer.restarted(before).time - began
        print(f"a {kind} of the scheduler, and of a worker {delay} s later: back after {seconds:.1f} s", flush=True)
        assert seconds <= max(SCHEDULER_TIMEOUT, delay + WORKER_TIMEOUT)
        with contextlib.suppress(ProcessLookupError):
            os.kill(victim, signal.SIGCONT)
        finish(scene, watched, observer)


AIMS = [store_crashes_during_compiles, faults_around_a_cancel, a_scheduler_whose_log_hangs]
AIMS = {aim.__name__: aim for aim in [*AIMS, a_worker_fails_without_a_scheduler]}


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
