"""Whole programs split with any hints or none: they keep their bits, and send little."""

import numpy as np
import pytest
from traffic import assert_split_with_little_traffic
from whole_programs import PROGRAMS

import loomsplit as ls
from bench.reference import digest
from bench.more_workloads.sharded import shuffled_poisson
from bench.workloads import cg, uniform

MATRIX = shuffled_poisson(30)
HINTS = {
    "none": lambda x, axis=0: x,
    "apt": lambda x, axis=0: ls.shard(x, axis=axis),
    "all axes": lambda x, axis=0: ls.shard(x, 3, tuple(range(x.ndim)) if isinstance(x, ls.Array) else 0),
}


def traced(name, hint):
    fn, inputs, most_bytes = PROGRAMS[name](HINTS[hint])
    return ls.trace(lambda **arrays: {"y": fn(**arrays)}, **inputs), inputs, most_bytes


@pytest.mark.parametrize("name", PROGRAMS)
def test_the_bits_depend_on_neither_hints_nor_workers(cluster, name):
    want = digest(ls.run_local(*traced(name, "none")[:2]))
    for hint, workers in zip(HINTS, (3, 2, 4)):
        graph, inputs, _ = traced(name, hint)
        assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == want


@pytest.mark.parametrize("name", PROGRAMS)
@pytest.mark.parametrize("workers, hint", [(7, "none"), (32, "none"), (32, "apt"), (256, "none")])
def test_only_halos_and_sums_cross(name, workers, hint, tmp_path):
    graph, inputs, most_bytes = traced(name, hint)
    assert_split_with_little_traffic(graph, inputs, workers, workers * most_bytes, tmp_path)


@pytest.mark.parametrize("workers", [1, 4])
def test_column_means_of_a_million_float32_rows_are_exact(cluster, workers):
    inputs = {"x": np.tile(np.float32([100, -100]), (10**6, 1))}
    graph = ls.trace(lambda x: {"y": x.mean(0)}, **inputs)
    assert cluster.submit(graph, inputs, workers=workers).result(120)["y"].tolist() == [100, -100]


def mixed(u, weights, table, ids):
    def body(i, state):
        u, v, total = state
        u = ls.concatenate([u[:1], 0.5 * (u[2:] + u[:-2]), u[-1:]]) @ ls.shard(weights, [5, 1], axis=1)
        v = ls.cond(i % 2 == 0, lambda: MATRIX @ v / 8, lambda: ls.roll(v, 7))
        best, rows = ls.top_k(v, 3)
        grouped = ls.segment_sum(u, ids, 4) + ls.take(ls.shard(table, 3), rows, 0).sum(0)
        return u, v, total + ls.logsumexp(u) + ls.argmax(v) + best @ best + ls.sum(grouped)

    u, v, total = ls.fori_loop(0, 9, body, (ls.shard(u, 7), ls.shard(table[:, 0], 6), 0))
    return {"u": u, "v": v, "total": total}


@pytest.mark.parametrize("workers", [1, 2, 3, 4])
def test_any_number_of_workers_gives_the_local_bits(cluster, workers):
    inputs = dict(u=uniform(1, 23, 5), weights=uniform(2, 5, 5), table=uniform(3, 900, 5), ids=np.arange(23) % 4)
    graph = ls.trace(mixed, **inputs)
    assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


@pytest.mark.parametrize("index", [3, -4])
def test_a_take_that_would_fail_stays_in_its_loop(cluster, index):
    def fn(x, trips):
        return {"y": ls.fori_loop(0, trips, lambda _, y: y + ls.take(x, [0, index]), ls.zeros(2))}

    graph = ls.trace(fn, x=np.ones(3), trips=0)
    assert cluster.submit(graph, {"x": np.ones(3), "trips": 0}, workers=256).result(120)["y"].tolist() == [0, 0]
    with pytest.raises(ls.RunFailed, match="iteration 0"):
        cluster.submit(graph, {"x": np.ones(3), "trips": 1}, workers=256).result(120)


def test_a_sweep_over_a_matrix_that_is_an_input(cluster):
    def smooth(A, b):
        A = ls.shard(A, 4)
        return {"x": ls.fori_loop(0, 9, lambda _, x: x + (b - A @ x) / A.diagonal(), A.T @ b)}

    b = np.cos(np.arange(MATRIX.shape[0]))
    graph, cases = ls.trace(smooth, A=MATRIX, b=b), [{"b": b}, {"b": b, "A": 2 * MATRIX}]
    for run, case in zip(cluster.sweep(graph, cases, shared={"A": MATRIX}, workers=4), cases):
        assert run.result()["x"].tobytes() == ls.run_local(graph, {"A": MATRIX, **case})["x"].tobytes()


@pytest.mark.parametrize("workers", [1, 3])
def test_many_overlapping_slices_of_an_input_and_of_a_constant(cluster, workers):
    rows, table = 30_000, uniform(4, 30_040, 3)

    def filtered(x):
        def body(_, y):
            for tap in range(1, 40):
                with ls.device(tap % 3):
                    y = 0.5 * y + x[tap:rows + tap] * ls.asarray(table)[tap:rows + tap, 1:2] + x[tap, 2]
            return y

        return {"y": ls.fori_loop(0, 3, body, x[:rows])}

    inputs = {"x": uniform(5, 30_040, 3)}
    graph = ls.trace(filtered, **inputs)
    assert digest(cluster.submit(graph, inputs, workers=workers).result(120)) == digest(ls.run_local(graph, inputs))


def test_a_halo_that_is_worked_out_before_its_long_pass_has_the_same_bits(cluster):
    fn, inputs = cg(ls, 4, n=512, limit=5)
    graph = ls.trace(fn, **inputs)
    assert digest(cluster.submit(graph, inputs, workers=4).result(120)) == digest(ls.run_local(graph, inputs))
