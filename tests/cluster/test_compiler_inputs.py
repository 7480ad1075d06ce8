"""A plan depends only on its own run's inputs, as they were submitted, whatever its compiler met before."""

import functools
import hashlib
from pathlib import Path

import numpy as np
import scipy.sparse

import loomsplit as ls

NODES, EDGES = 5000, 40_000


def file_of(cluster, array):
    (file,) = Path(cluster.dir).rglob(hashlib.sha256(array.tobytes()).hexdigest())
    return file


def spread(a_from, b_to, c_order, x):
    def step(_, x):
        return 0.5 * x + 0.05 * ls.segment_sum(ls.where(a_from != b_to, x[a_from], 0.0), b_to, NODES)

    return ls.fori_loop(0, 10, step, x)[c_order]


def edges(seed, shortest):
    rng = np.random.default_rng(seed)
    start = rng.integers(0, NODES, EDGES)
    end = (start + rng.integers(shortest, 9, EDGES)) % NODES
    return {"a_from": start, "b_to": end, "c_order": rng.integers(0, NODES, EDGES), "x": rng.random(NODES)}


def test_a_failed_read_of_one_runs_indices_leaves_none_for_the_next():
    """The first run has no edge from a node to itself, so its plan needs no mask."""
    first, second = edges(1, shortest=1), edges(2, shortest=0)
    graph = ls.trace(spread, **first)
    with ls.LocalCluster(workers=2) as cluster:
        cluster.drain("local")  # Nothing is compiled until the damage is done.
        doomed = cluster.submit(graph, first, workers=2)
        file_of(cluster, first["c_order"]).write_bytes(bytes(first["c_order"].nbytes))
        cluster.drain("local", False)
        assert "compiling failed" in doomed.wait(60)["error"]
        got = cluster.submit(graph, second, workers=1).result(60)
    assert got.tobytes() == ls.run_local(graph, second).tobytes()


def test_indices_that_are_damaged_after_a_compile_never_reach_a_plan():
    def smooth(A, x, steps):
        return ls.fori_loop(0, steps, lambda _, x: 0.5 * x + 0.05 * (A @ x), x)

    rng, size, entries = np.random.default_rng(1), 50_000, 400_000
    rows = np.sort(rng.integers(0, size, entries))
    columns = (rows + rng.integers(1, 90, entries)) % size
    inputs = {"A": scipy.sparse.csr_matrix((rng.random(entries), (rows, columns)), (size, size)), "x": rng.random(size)}
    first, *later = [ls.trace(functools.partial(smooth, steps=steps), **inputs) for steps in (10, 11, 12)]
    indices = first.check_inputs(inputs)["A_indices"]
    with ls.LocalCluster(workers=4) as cluster:
        cluster.submit(first, inputs, workers=4).result(60)
        with file_of(cluster, indices).open("r+b") as copy:
            copy.seek(indices.nbytes // 2)
            copy.write(bytes(4096))
        # Sending the array again puts a new file in its place, while a mapping would keep the old one.
        file_of(cluster, indices).unlink()
        cluster.upload(indices)
        for graph in later:
            got = cluster.submit(graph, inputs, workers=4).result(60)
            assert got.tobytes() == ls.run_local(graph, inputs).tobytes()
