"""Times a gather or a scatter by computed indices, in milliseconds an iteration, for indices of several kinds.

    python -m bench.exchanges --widths 8,64 --url https://...

The figure is the difference between a run of many iterations and a second run of one.
"""

import argparse
from collections.abc import Callable

import numpy as np

import loomsplit as ls

Places = Callable[[ls.Array, int], ls.Array]
# From numbers that are spread evenly from 0 to 1.
PLACES: dict[str, Places] = {
    "near": lambda u, n: (ls.arange(n) + 2000 * u) % n,
    "even": lambda u, n: n * u,
    "power-law": lambda u, n: n * ((u * u) * (u * u)) ** 2,
}
OPERATIONS: dict[str, Callable[[ls.Array, ls.Array], ls.Array]] = {
    "gather": lambda x, at: x[at],
    "scatter": lambda x, at: x.at[at].add(x),
}


def trace(operation: str, places: str, n: int) -> ls.Graph:
    def step(_: ls.Array, x: ls.Array) -> ls.Array:
        at = PLACES[places](x, n).astype(np.int32)
        y = 997 * (x + OPERATIONS[operation](x, at))
        return y - ls.floor(y)

    def fn(trips: ls.Array) -> dict[str, ls.Array]:
        return {"sum": ls.fori_loop(0, trips, step, ls.arange(n) * 0.6180339887498949 % 1).sum()}

    return ls.trace(fn, trips=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--widths", default="8")
    parser.add_argument("--size", type=int, default=1 << 24)
    parser.add_argument("--trips", type=int, default=5)
    parser.add_argument("--url", help="of a cluster; without it, a local one is started")
    arguments = parser.parse_args()
    with ls.connect(arguments.url) if arguments.url else ls.LocalCluster(workers=8) as client:
        for width in map(int, arguments.widths.split(",")):
            for operation in OPERATIONS:
                for places in PLACES:
                    graph, seconds = trace(operation, places, arguments.size), []
                    for trips in (1, 1, 1 + arguments.trips):
                        run = client.submit(graph, {"trips": trips}, workers=width, progress=False)
                        total = run.result(progress=False)["sum"]
                        seconds.append(run.report()["seconds"]["execute"])
                    peak = max(run.report()["peak_memory_bytes"].values()) / 2**20
                    each = 1000 * (seconds[2] - seconds[1]) / arguments.trips
                    print(f"{operation} {places} on {width}: {each:.0f} ms; peak {peak:.0f} MiB; {total}", flush=True)


if __name__ == "__main__":
    main()
