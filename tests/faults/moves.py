#!/usr/bin/python3
"""Measures how a long run answers machines that join or slow down, on eight machines of one worker."""

import argparse
import contextlib
import signal
import threading
import time
from pathlib import Path

import numpy as np

import loomsplit as ls
from testbed import Cluster, enter_namespaces, run

MACHINES = 8
WATCHED_SECONDS = 20


def smoother(cells, halo):
    def step(_, x):
        y = 0.25 * (ls.concatenate([x[halo:], x[:halo]]) + ls.concatenate([x[-halo:], x[:-halo]])) + 0.5 * x
        for _ in range(12):
            y = ls.sin(y) + 0.1
        return y

    inputs = {"x": np.linspace(0, 1, cells), "steps": np.int64(10**12)}
    return ls.trace(lambda x, steps: {"sum": ls.sum(ls.fori_loop(0, steps, step, x))}, **inputs), inputs


def rate(watched, seconds=5):
    def iteration():
        return max((loop["iteration"] for loop in watched.status()["loops"].values()), default=0)

    first = iteration()
    time.sleep(seconds)
    return (iteration() - first) / seconds


@contextlib.contextmanager
def slow_processors(machine):
    done = threading.Event()

    def throttle():
        while not done.wait(0.005):
            machine.send(signal.SIGSTOP)
            time.sleep(0.012)
            machine.send(signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    yield
    done.set()
    thread.join()


@contextlib.contextmanager
def slow_link(machine):
    port = "port" + machine.host.split(".")[-1]
    run("tc", "qdisc", "add", "dev", port, "root", "tbf", "rate", "40mbit", "burst", "64kb", "latency", "100ms")
    yield
    run("tc", "qdisc", "del", "dev", port, "root")


def watch(name, watched, change):
    before, workers, began = rate(watched), watched.status()["placement"]["workers"], time.time()
    with change:
        time.sleep(WATCHED_SECONDS)
        after, status = rate(watched), watched.status()
    moves = [f"after {move['at'] - began:.1f} s, {move['reason']}" for move in status["moves"] if move["at"] > began]
    print(f"{name}: {before:.1f} iterations a second on {workers} workers, then {after:.1f} on",
          f"{status['placement']['workers']}; moves: {moves}; failures: {status['failures']}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    enter_namespaces()

    cluster = Cluster(options.folder, [1, 1])
    watched = cluster.admin.submit(*smoother(4_000_000, 50_000))
    time.sleep(10)

    @contextlib.contextmanager
    def joining():
        for _ in range(MACHINES - 2):
            cluster.add_machine(1)
        yield

    watch("six machines join", watched, joining())
    watch("nothing", watched, contextlib.nullcontext())
    watch("slow processors", watched, slow_processors(cluster.worker_machines[3]))
    time.sleep(10)
    watch("slow link", watched, slow_link(cluster.worker_machines[5]))


if __name__ == "__main__":
    main()
