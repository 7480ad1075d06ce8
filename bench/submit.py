"""Seconds from submit to durable result for the main job, as the client sees them.

It prints each graph's first run, which includes uploading and compiling, and its later ones.
"""

import argparse
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from statistics import median
from typing import Any

import loomsplit as ls

from .catalog import ALL, FULL_DEVICES, Problem
from .reference import digest


def new_graphs(count: int) -> tuple[list[ls.Graph], dict[str, Any]]:
    """The same job under names for an output that no cluster has seen, so that no cache holds any of them."""
    fn, inputs = Problem("tidewell").build(ls)

    def trace(name: str) -> ls.Graph:
        def renamed(**arguments: Any) -> dict[str, Any]:
            outputs: dict[str, Any] = fn(**arguments)
            outputs[name] = outputs.pop("steps")
            return outputs

        return ls.trace(renamed, **inputs)

    return [trace(f"steps_{time.time_ns()}") for _ in range(count)], inputs


@contextmanager
def busy_programs(count: int) -> Iterator[None]:
    with ExitStack() as stack:
        for _ in range(count):
            stack.callback(stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"])).kill)
        yield


def spread(values: list[float]) -> str:
    return f"{median(values):.3f} ({min(values):.3f}-{max(values):.3f})"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.submit", description=__doc__)
    parser.add_argument("--url", help="of a cluster; by default one of 64 workers is started here")
    parser.add_argument("--workers", type=int, help="by default the scheduler chooses")
    parser.add_argument("--graphs", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=2, help="of each graph, after its first run")
    parser.add_argument("--at-once", type=int, default=1, help="submit so many runs together, and time them all")
    parser.add_argument("--busy", type=int, default=0, help="run so many busy loops on this machine meanwhile")
    options = parser.parse_args()

    graphs, inputs = new_graphs(options.graphs)
    totals, set_ups, digests = [], [], set()
    with ls.connect(options.url) if options.url else ls.LocalCluster(FULL_DEVICES) as cluster:
        with busy_programs(options.busy):
            for graph in (graph for graph in graphs for _ in range(1 + options.repeats)):
                start = time.monotonic()
                runs = [cluster.submit(graph, inputs, workers=options.workers) for _ in range(options.at_once)]
                results = [run.result(progress=False) for run in runs]
                totals.append(time.monotonic() - start)
                report = runs[0].report()
                set_ups.append(totals[-1] - report["seconds"]["execute"])
                for result in results:
                    assert result["iterations"] == ALL["tidewell"].counts["iterations"]
                    digests.add(digest({name: result[name] for name in result if not name.startswith("steps_")}))
    assert len(digests) == 1, "the bits differ"

    for kind, is_first in ("new", True), ("seen", False):
        if turns := [turn for turn in range(len(totals)) if (turn % (1 + options.repeats) == 0) == is_first]:
            total, set_up = (spread([seconds[turn] for turn in turns]) for seconds in (totals, set_ups))
            print(f"{kind} {total}, set-up {set_up}", end="; ")
    print(f"{len(report['workers'])} workers; {digests.pop()[:8]}")


if __name__ == "__main__":
    main()
