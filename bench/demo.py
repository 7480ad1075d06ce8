"""The main job from start to finish: `tidewell` on 64 worker processes, checked against the single-machine run."""

import os
import sys
import time
from pathlib import Path

import numpy as np
from tqdm import tqdm

import loomsplit as ls

from .catalog import ALL, FULL_DEVICES, Problem
from .reference import digest

RESULT = Path("build/demo-result.npz")
CORES_FOR_FULL_SIZE = 8
PATIENCE_SECONDS = 1800


def fitted_problem() -> Problem:
    cores = len(os.sched_getaffinity(0))
    if cores >= CORES_FOR_FULL_SIZE:
        return Problem("tidewell")
    print(f"This machine has {cores} cores, so the demo takes one time step of four. The graph is as large as ever.")
    return Problem("tidewell", size={"steps": 1})


def show_progress(run: ls.Run, expected_iterations: int | None) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    with tqdm(total=expected_iterations, desc="Running", unit=" CG iterations") as bar:
        while (status := run.status())["state"] in ("queued", "running") and time.monotonic() < deadline:
            if loops := status.get("loops"):
                position = (f"{name} {loops[name]['iteration']}" for name in ("time", "newton"))
                bar.set_postfix_str(", ".join(position), refresh=False)
                bar.update(loops["cg"]["iterations"] - bar.n)
            time.sleep(0.05)
        bar.set_postfix_str("", refresh=False)
        bar.update(int(run.result(0, progress=False)["iterations"]) - bar.n)


def main() -> int:
    problem = fitted_problem()
    fn, inputs = problem.build(ls)
    graph = ls.trace(fn, **inputs)
    print(f"Traced tidewell: {graph.num_ops:,} operations, in loops three deep (time > Newton > CG) with window 32.")

    print(f"Starting etcd, a store, a coordinator and {FULL_DEVICES} worker processes.", flush=True)
    with ls.LocalCluster(workers=FULL_DEVICES) as cluster:
        run = cluster.submit(graph, inputs, workers=FULL_DEVICES)
        show_progress(run, ALL[problem.name].counts["iterations"] if problem.is_full_size else None)
        np.savez(RESULT, **run.result())
        report = run.report()
    with np.load(RESULT) as file:
        saved = dict(file)
    seconds = report["seconds"]
    print(
        f"{saved['iterations']:,} CG iterations in {saved['newton']} Newton passes on {len(report['workers'])} workers:"
        f" {seconds['total']:.2f} s from submit to durable result, {seconds['execute']:.2f} s of it executing."
    )

    print("Running the same graph in one process, which takes longer.", flush=True)
    found, expected = digest(saved), digest(ls.run_local(graph, inputs))
    print(f"SHA-256 of the arrays\n  {found}  {RESULT}\n  {expected}  run_local")
    print("The bits are the same." if found == expected else "THE BITS DIFFER.")
    return 0 if found == expected else 1


if __name__ == "__main__":
    sys.exit(main())
