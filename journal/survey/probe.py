"""What prepare.sh and round.sh need beyond `python -m bench`."""

import json
import os
import sys
import time

from bench.catalog import Problem


def reference(name, *sizes):
    import loomsplit as ls
    from bench.reference import check_bits

    fn, inputs = Problem(name, 64, {key: int(n) for key, n in (size.split("=") for size in sizes)}).build(ls)
    graph = ls.trace(fn, **inputs)
    outputs = ls.run_local(graph, inputs)
    ls.run_local = lambda *_: outputs  # check_bits fills its cache by running it again
    check_bits(graph, inputs, outputs)


def tensorflow():
    from bench.peers import runners

    start = time.time()
    with runners.tensorflow(Problem("tidewell", 64, {"steps": 1}), "/tmp/tf/bin/python") as peer:
        print(f"set-up {time.time() - start:.0f} s", flush=True)
        while not os.path.exists("/tmp/quiet"):
            time.sleep(1)
        for _ in range(3):
            print(peer(), flush=True)


def show(path):
    document = json.load(open(path))
    for name, figures in document["results"].items():
        keys = ("execute_rate", "mpi_rate", "tensorflow_rate")
        rates = [n for key in keys for n in figures.get(key, {}).get("samples", [])]
        keys = "new_seconds", "seen_seconds", "new_overhead", "seen_overhead", "control_per_iteration", "trace_seconds"
        rest = [f"{figures[key]['median']:.3f}" for key in keys]
        print(name, *map(round, rates), "|", *rest, *(int(figures[key]["median"]) for key in ("iterations", "workers")))
    for name, cause in document["failures"].items():
        print(name, "FAILED", cause[:100])


def idle():
    """The CPU of a cluster that has ended a run."""
    import loomsplit as ls
    import psutil

    def cpu():
        return sum(sum(each.cpu_times()[:2]) for each in psutil.Process().children(recursive=True))

    fn, inputs = Problem("tidewell", 64, {"steps": 1}).build(ls)
    with ls.LocalCluster(64) as client:
        client.submit(ls.trace(fn, **inputs), inputs, workers=64, progress=False).result(progress=False)
        time.sleep(1)
        before, start = cpu(), time.time()
        time.sleep(4)
        print(f"idle cores {(cpu() - before) / (time.time() - start):.3f}")


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
