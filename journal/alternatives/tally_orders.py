"""Times the orders in which a float sum into places could add its terms, on one core.

    python journal/alternatives/tally_orders.py

Each figure is nanoseconds a term.
"""

from time import perf_counter

import numpy as np

import loomsplit as ls
from loomsplit._array import apply

TERMS, TRIPS = 1 << 22, 12


def nanoseconds(places: int, op: str, *attrs: int) -> float:
    rng = np.random.default_rng(0)
    inputs = {"ids": rng.integers(0, places, TERMS), "terms": rng.random(TERMS)}

    def solve(ids: ls.Array, terms: ls.Array, trips: ls.Array) -> dict[str, ls.Array]:
        def step(_: ls.Array, sums: ls.Array) -> ls.Array:
            return sums + apply(op, [terms, ids], [places, *attrs])

        return {"sums": ls.fori_loop(0, trips, step, ls.zeros(places))}

    def seconds(trips: int) -> float:
        start = perf_counter()
        ls.run_local(graph, {**inputs, "trips": trips})
        return perf_counter() - start

    graph = ls.trace(solve, **inputs, trips=0)
    return (min(seconds(TRIPS) for _ in range(2)) - min(seconds(0) for _ in range(2))) / TRIPS / TERMS * 1e9


if __name__ == "__main__":
    for places in (32, 256, 4096, 65536):
        leaves = {each: nanoseconds(places, "tally", max(512, each * places), 0) for each in (1, 4, 16)}
        print(f"{places} places: in order {nanoseconds(places, 'segment_sum'):.2f}; terms a place in a leaf",
              ", ".join(f"{each}: {time:.2f}" for each, time in leaves.items()))
