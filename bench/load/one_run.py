"""Scenarios with one run that is very wide, very large or very long."""

import math
import os
import re
import tempfile
import time
from argparse import Namespace
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

import loomsplit as ls

from ..reference import digest
from ..workloads import Array, Blocks, Data, Outputs, counted
from .background import Faults, Meter, Sampler, watched
from .cluster import MIB, Cluster
from .figures import Figures
from .programs import main_job

_OPERATIONS_PER_ROW = 39


def wide(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """The main job with many more rows, on a quarter of the workers and then on all."""
    rows = math.ceil(options.operations / _OPERATIONS_PER_ROW / cluster.workers)
    program = main_job(cluster.workers, small=False, rows=rows, columns=16, steps=1, newton_limit=3, limit=100)
    inputs = program.inputs(0)
    figures.say(f"{program.graph.num_ops} operations, in a file of {len(program.graph.to_bytes()) / MIB:.1f} MiB")
    busiest = []
    for workers in (cluster.workers, max(1, cluster.workers // 4)):
        started = time.monotonic()
        run = cluster.admin.submit(program.graph, inputs, workers=workers)
        outputs = run.result()
        seconds, report = time.monotonic() - started, run.report()
        figures.require(program.is_right(0, digest(outputs)), f"the run on {workers} workers has wrong bits")
        sent = report["messages_by_worker"].values()
        control, data = (max(each[kind] for each in sent) / outputs["iterations"] for kind in ("control", "data"))
        busiest.append(control)
        execute, compiling = report["seconds"]["execute"], report["seconds"]["compile"]
        figures.say(
            f"{len(report['workers'])} workers, {report['attempts']} attempt: {seconds:.2f} s to result, "
            f"{compiling:.2f} compiling, {execute:.2f} executing {outputs['iterations']} iterations; the busiest "
            f"worker's packets an iteration: {control:.2f} control, {data:.1f} data"
        )
        if workers == cluster.workers:
            figures.target(seconds - execute <= 3, f"{seconds - execute:.2f} s to upload, check, compile and download")
    figures.target(busiest[0] <= max(2 * busiest[1], 1), "4x the workers don't give one of them 4x the control packets")


def _disk_rate(directory: Path, data: Data) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        started = time.monotonic()
        data.tofile(file)
        os.fsync(file.fileno())
        return data.nbytes / (time.monotonic() - started)


def _peak_bytes(cluster: Cluster, role: str) -> int:
    statuses = (Path(f"/proc/{process.pid}/status").read_text() for process in cluster.processes(role))
    return max(1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) for status in statuses)


def _received_bytes(cluster: Cluster) -> float:
    return sum(metrics['api_bytes_total{direction="in"}'] for metrics in cluster.all_metrics())


def inputs(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """A large array, of which each worker sums its slice. It is submitted twice."""
    blocks = Blocks(ls, cluster.workers)
    shape = (cluster.workers, round(options.gib * 2**27 / cluster.workers))
    x = np.random.default_rng(options.seed).integers(1 << 30, size=shape)
    graph = ls.trace(lambda x: {"sums": ls.stack(blocks.map(lambda d: ls.sum(x[d])))}, x=x)
    disk = _disk_rate(cluster.local.dir, x[: max(1, cluster.workers // 4)]) if cluster.local else None
    figures.say(f"the disk alone writes {disk / 1e6:.0f} MB/s" if disk else "compare with the slowest link or disk")
    rates, sent = [], []
    with cluster.new_users([0])[0].connect() as client:
        for name in ("first", "second"):
            before, started = _received_bytes(cluster), time.monotonic()
            run = client.submit(graph, {"x": x}, workers=cluster.workers, progress=False)
            submitted = time.monotonic()
            figures.require(np.array_equal(run.result()["sums"], x.sum(axis=1)), f"the {name} run's sums are wrong")
            rates.append(x.nbytes / (submitted - started))
            sent.append(_received_bytes(cluster) - before)
            figures.say(
                f"{name} run, {x.nbytes / 2**30:.1f} GiB: submitted in {submitted - started:.1f} s "
                f"({rates[-1] / 1e6:.0f} MB/s), sending {sent[-1] / MIB:.1f} MiB; result "
                f"{time.monotonic() - submitted:.1f} s later, in {run.status()['attempts']} attempt"
            )
    figures.target(sent[1] < x.nbytes / 1000, "the second run sends only hashes")
    if disk:
        copies = min(3, len(cluster.processes("store")))
        ratio = copies * rates[0] / disk
        figures.target(ratio >= 0.5, f"{copies} copies stored at {ratio:.2f} of the disk's {disk / 1e6:.0f} MB/s")
        peaks = {role: _peak_bytes(cluster, role) for role in ("coordinator", "store", "etcd", "worker")}
        listed = ", ".join(f"{role} {size / MIB:.0f}" for role, size in peaks.items())
        figures.target(max(peaks.values()) < x.nbytes / 2, f"the largest peak memory (MiB): {listed}")


def _ring(devices: int) -> Any:
    """Passes rows round a ring, adding to them. Its answer has a closed form, which no interpreter has time for."""
    blocks = Blocks(ls, devices)

    def fn(x0: Array, step: Array, limit: Array) -> Outputs:
        def inner(_: Array, x: list[Array]) -> list[Array]:
            return blocks.map(lambda d: x[d - 1] + step)

        init = blocks.map(lambda d: x0[d])
        k, x = counted(ls, limit, lambda _, x: counted(ls, 100, inner, x, 32, "inner")[1], init, 32, "outer")
        return {"x": ls.stack(x), "iterations": 100 * k}

    return fn


def soak(cluster: Cluster, options: Namespace, figures: Figures) -> None:
    """One long run with checkpoints. On a local cluster, workers are killed, and the scheduler once."""
    rng = np.random.default_rng(options.seed)
    x0, step = rng.integers(1 << 20, size=(cluster.workers, 4096)), rng.integers(1 << 20, size=4096)
    graph = ls.trace(_ring(cluster.workers), x0=x0, step=step, limit=np.int64(0))

    def execute(limit: int) -> dict[str, Any]:
        run = cluster.admin.submit(graph, {"x0": x0, "step": step, "limit": limit}, workers=cluster.workers)
        expected = np.roll(x0, 100 * limit, axis=0) + 100 * limit * step
        figures.require(np.array_equal(run.result(progress=False)["x"], expected), f"run {run.id} is wrong")
        return run.status()

    limit = 10
    while (seconds := execute(limit)["seconds"]["execute"]) < min(3, options.seconds / 10):
        limit *= 2
    limit = round(limit * options.seconds / seconds)
    meter, sampler = Meter(cluster), Sampler(cluster)
    faults = Faults(cluster, options.seed, options.seconds / 6, scheduler_after=options.seconds / 3)
    with watched(meter, sampler, options.seconds / 64), ExitStack() as stack:
        if cluster.local:
            stack.enter_context(faults.striking())
        status = execute(limit)
    figures.say(
        f"{100 * limit} iterations on {cluster.workers} workers in {meter.seconds:.0f} s, "
        f"{status['attempts']} attempts, {faults}; a checkpoint has {x0.nbytes / MIB:.1f} MiB",
        "highest in each eighth of the time (MiB):",
        *sampler.lines(),
    )
