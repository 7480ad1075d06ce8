"""Compares the memory that plans claim with what their workers use, in MiB on all of them together.

    python -m bench.memory --workers 4 --programs kmeans,crowd

Each program gets a new cluster, with three storage nodes. Use is the growth of each worker's peak of resident memory,
with checkpoints. A team's first worker uses what all its members claim.
"""

import argparse
import os
import re
import time
from pathlib import Path
from typing import Any

import loomsplit as ls
from bench import wide
from bench.whole.programs import PROGRAMS


def _workers_under(parent: int) -> list[Path]:
    found = []
    for listing in Path(f"/proc/{parent}/task").glob("*/children"):
        for child in listing.read_text().split():
            folder = Path("/proc", child)
            found += [folder] if b"\0worker\0" in (folder / "cmdline").read_bytes() else _workers_under(int(child))
    return found


def _bytes_of(worker: Path, field: str) -> int:
    return int(re.findall(rf"{field}:\s*(\d+)", (worker / "status").read_text())[0]) << 10


def measure(graph: ls.Graph, inputs: dict[str, Any], workers: int) -> str:
    with ls.LocalCluster(workers=workers, coordinators=3, worker_memory="8GB") as cluster:
        before = {worker: _bytes_of(worker, "VmRSS") for worker in _workers_under(os.getpid())}
        for worker in before:
            (worker / "clear_refs").write_text("5")  # Forgets the peak so far.
        run, claimed = cluster.submit(graph, inputs, workers=workers, checkpoint_every=0.2, progress=False), 0
        while run.status()["state"] not in ("succeeded", "failed"):
            claimed = max(claimed, sum(worker["planned_bytes"] for worker in cluster.workers()))
            time.sleep(0.02)
        used = sum(_bytes_of(worker, "VmHWM") - start for worker, start in before.items())
        seconds = run.report()["seconds"]["execute"]
    return f"claims {claimed >> 20}, uses {used >> 20}: {claimed / used:.2f} times; {seconds:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", default=",".join([*PROGRAMS, *wide.PROGRAMS]))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--scale", default="full", choices=["small", "full", "large"], help="of the solvers")
    arguments = parser.parse_args()
    for name in arguments.programs.split(","):
        if name in PROGRAMS:
            fn, inputs, _ = PROGRAMS[name](ls, arguments.scale, 1)
            graph = ls.trace(fn, **inputs)
        else:
            graph, inputs = wide.trace(name, arguments.workers << 21), {"trips": 10 if name == "crowd" else 100}
        print(f"{name} {measure(graph, inputs, arguments.workers)}", flush=True)


if __name__ == "__main__":
    main()
