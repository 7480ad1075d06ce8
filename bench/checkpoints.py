"""Times what checkpoints cost the main job. Short intervals magnify a cost that is smaller than a machine's noise."""

import argparse
import statistics

import loomsplit as ls

from . import workloads
from .reference import digest

INTERVALS = (0, 1, 0.1)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.checkpoints", description=__doc__)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--repeats", type=int, default=8)
    options = parser.parse_args()
    # With no tolerance, each of the solves makes all its trips.
    fn, inputs = workloads.tidewell(ls, 64, steps=8, newton_limit=8, limit=500, cg_tol=0.0, newton_tol=0.0)
    graph = ls.trace(fn, **inputs)
    seconds: dict[float, list[float]] = {interval: [] for interval in INTERVALS}
    digests = set()
    with ls.LocalCluster(workers=options.workers) as cluster:
        for interval in (0, *INTERVALS * options.repeats):
            run = cluster.submit(graph, inputs, workers=options.workers, checkpoint_every=interval, progress=False)
            digests.add(digest(run.result(progress=False)))
            seconds[interval].append(run.report()["seconds"]["execute"])
    if len(digests) > 1:
        raise SystemExit("the runs' outputs differ")
    del seconds[0][0]  # It warmed the cluster up.
    for interval, times in seconds.items():
        ratios = [time / without for time, without in zip(times, seconds[0])]
        print(
            f"checkpoint_every={interval}: {statistics.median(times):.2f} s ({min(times):.2f}-{max(times):.2f}), "
            f"{statistics.median(ratios):.3f} times as long as without ({min(ratios):.3f}-{max(ratios):.3f})"
        )


if __name__ == "__main__":
    main()
