"""Seconds from submit to durable result for the main job, as the client sees them.

It prints each graph's first run, which includes uploading, compiling and linking, and its later ones.
"""

import argparse
import hashlib
import itertools
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

import loomsplit as ls
from loomsplit.cluster import find_program

from .catalog import ALL, FULL_DEVICES, Problem
from .reference import digest

Arrays = dict[str, Any]
Trip = Callable[[], tuple[str, list[Arrays]]]  # Gives the first run's id, and the results.


def new_graphs(count: int) -> tuple[list[ls.Graph], Arrays]:
    """The same job, each with a limit of its own that it never reaches, so that no cache holds its graph or plan."""
    built = [Problem("tidewell", size={"newton_limit": time.time_ns()}).build(ls) for _ in range(count)]
    return [ls.trace(fn, **inputs) for fn, inputs in built], built[0][1]


def by_python(cluster: ls.Client, graph: ls.Graph, inputs: Arrays, options: argparse.Namespace) -> Trip:
    def trip() -> tuple[str, list[Arrays]]:
        runs = [cluster.submit(graph, inputs, workers=options.workers) for _ in range(options.at_once)]
        return runs[0].id, [run.result(progress=False) for run in runs]

    return trip


def by_command(cluster: ls.Client, graph: ls.Graph, inputs: Arrays, options: argparse.Namespace) -> Trip:
    graph.save(options.folder / "graph")
    np.savez(options.folder / "in.npz", **inputs)
    command = [str(find_program()), "run", "graph", "-i", "in.npz", "-o", "out.npz", "--json", "--url", cluster.url]
    command += ["--workers", str(options.workers)] if options.workers else []

    def trip() -> tuple[str, list[Arrays]]:
        summary = json.loads(subprocess.run(command, cwd=options.folder, capture_output=True, check=True).stdout)
        with np.load(options.folder / "out.npz") as saved:
            return summary["id"], [{name: saved[name] for name in summary["outputs"]}]

    return trip


def by_http(cluster: ls.Client, graph: ls.Graph, inputs: Arrays, options: argparse.Namespace) -> Trip:
    """For a cluster without tokens."""
    file = graph.to_bytes()

    def trip() -> tuple[str, list[Arrays]]:
        chunks = {}

        def listed(data: bytes) -> list[Any]:
            chunks[name := hashlib.sha256(data).hexdigest()] = data
            return [{"sha256": name, "bytes": len(data)}]

        def call(path: str, body: bytes | None = None, kind: str = "json") -> bytes:
            server.request("POST" if body else "GET", f"/v1/{path}", body, {"Content-Type": f"application/{kind}"})
            return server.getresponse().read()

        given = {k: {"dtype": a.dtype.name, "shape": a.shape, "chunks": listed(a.tobytes())} for k, a in inputs.items()}
        body = json.dumps({"graph": listed(file), "inputs": given, "workers": options.workers}).encode()
        with closing(HTTPConnection(cluster.url.removeprefix("http://"))) as server:
            while "error" in (answer := json.loads(call("runs", body))):
                for name in answer["error"]["missing"]:
                    call("chunks", chunks[name], "octet-stream")
            while json.loads(call(f"runs/{answer['id']}?wait=10"))["state"] in ("queued", "running"):
                pass
            outputs = json.loads(call(f"runs/{answer['id']}/outputs"))["outputs"]
            record = np.dtype([(each["name"], each["dtype"], tuple(each["shape"])) for each in outputs])
            (result,) = np.frombuffer(call(f"runs/{answer['id']}/outputs/data"), record)
        return answer["id"], [{name: np.asarray(result[name]) for name in graph.outputs}]

    return trip


WAYS = {"python": by_python, "command": by_command, "http": by_http}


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
    parser.add_argument("--by", choices=WAYS, default="python")
    parser.add_argument("--workers", type=int, help="by default the scheduler chooses")
    parser.add_argument("--graphs", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=2, help="of each graph, after its first run")
    parser.add_argument("--at-once", type=int, default=1, help="Python submits so many runs, and times them all")
    parser.add_argument("--busy", type=int, default=0, help="run so many busy loops on this machine meanwhile")
    options = parser.parse_args()

    graphs, inputs = new_graphs(options.graphs)
    totals, set_ups, digests = [], [], set[str]()
    with ls.connect(options.url) if options.url else ls.LocalCluster(FULL_DEVICES) as cluster:
        with busy_programs(options.busy), tempfile.TemporaryDirectory() as folder:
            options.folder = Path(folder)
            for graph in graphs:
                for trip in itertools.repeat(WAYS[options.by](cluster, graph, inputs, options), 1 + options.repeats):
                    start = time.monotonic()
                    run, results = trip()
                    totals.append(time.monotonic() - start)
                    report = cluster.run(run).report()
                    set_ups.append(totals[-1] - report["seconds"]["execute"])
                    assert all(result["iterations"] == ALL["tidewell"].counts["iterations"] for result in results)
                    digests.update(map(digest, results))
    assert len(digests) == 1, "the bits differ"

    for kind, is_first in ("new", True), ("seen", False):
        if turns := [turn for turn in range(len(totals)) if (turn % (1 + options.repeats) == 0) == is_first]:
            total, set_up = (spread([seconds[turn] for turn in turns]) for seconds in (totals, set_ups))
            print(f"{kind} {total}, set-up {set_up}", end="; ")
    print(f"{len(report['workers'])} workers; {digests.pop()[:8]}")


if __name__ == "__main__":
    main()
