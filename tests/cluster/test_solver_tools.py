"""`log`, `check`, `scan`, indexed updates, dense solvers and random numbers, on a cluster."""

import itertools
import os
import signal

import numpy as np
import pytest

import loomsplit as ls
from bench.reference import digest


def local_run(graph, inputs):
    logged = []
    outputs = ls.run_local(graph, inputs, on_log=lambda *entry: logged.append(entry))
    return outputs, logged


def streams(entries):
    """Only the values of one name have an order."""
    by_name = {}
    for name, value, iterations in entries:
        by_name.setdefault(name, []).append((iterations, value.dtype, value.shape, value.tobytes()))
    return by_name


def sampler(seed):
    def step(counts, key):
        with ls.device(0):
            a = ls.random.normal(key, (20, 20))
            a = a @ a.T + ls.eye(20)
        with ls.device(1):
            x = ls.solve(a, ls.solve_triangular(ls.cholesky(a), counts.sum(0), lower=True))
            rows, columns = ls.random.randint(ls.random.fold_in(key, 1), (2, 30), 0, 20)
            counts = counts.at[rows, columns].add(ls.expm1(-abs(x[rows]))).at[rows[0]].min(1).at[::3, 2].multiply(0.5)
        return counts, (ls.norm(x), x)

    counts, (norms, xs) = ls.scan(step, ls.ones((20, 20)), ls.random.split(ls.random.key(seed), 50))
    return {"counts": counts, "norms": norms, "xs": xs}


@pytest.mark.parametrize("workers", [1, 2])
def test_a_cluster_gives_the_bits_of_a_local_run(cluster, workers):
    graph = ls.trace(sampler, seed=0)
    got, want = cluster.submit(graph, {"seed": 7}, workers=workers).result(), ls.run_local(graph, {"seed": 7})
    assert np.isfinite(want["counts"]).all()
    assert digest(got) == digest(want)


def test_logged_nans_are_canonical(cluster, cli):
    def program(x):
        for dtype in ("float64", "float32"):
            quotient = x.astype(dtype) / 0
            ls.log(dtype, ls.concatenate([quotient, -quotient]))
        return {}

    inputs = {"x": np.array([0.0, 1.0])}
    graph = ls.trace(program, **inputs)
    run = cluster.submit(graph, inputs, workers=256)
    want = [(dtype, np.array([np.nan, np.inf, np.nan, -np.inf], dtype), {}) for dtype in ("float64", "float32")]
    assert streams(run.logs(follow=True)) == streams(local_run(graph, inputs)[1]) == streams(want)
    assert cli("logs", run.id, url=cluster.url).stdout.count("nan inf nan -inf") == 2


@pytest.mark.parametrize("devices, branches", [((0, 0), False), ((0, 0), True), ((1, 0), False)])
def test_one_name_from_several_places_is_live_typed_and_in_program_order(cluster, devices, branches):
    def body(i, x):
        with ls.device(devices[0]):
            x = ls.sin(x + 1)
            ls.log("value", x.sum())
        with ls.device(devices[1]):
            if branches:
                ls.cond(i % 3 == 0, lambda: ls.log("value", i + 1), lambda: ls.log("value", x[:2]))
            else:
                ls.log("value", i + 1)
        return x

    inputs = {"x": np.zeros(50000), "steps": 2**62}
    graph = ls.trace(lambda x, steps: {"x": ls.fori_loop(0, steps, body, x)}, **inputs)
    run = cluster.submit(graph, inputs, workers=256, checkpoint_every=0, time_limit=30)
    got = list(itertools.islice(run.logs(follow=True), 100))
    assert run.status()["state"] == "running"
    run.cancel()
    assert streams(got) == streams(local_run(graph, {**inputs, "steps": 50})[1])


def test_a_failed_check_is_the_same_everywhere_and_keeps_the_log(cluster):
    def body(i, x):
        ls.log("x", x)
        ls.check(x < 8, "x grew")
        return x * 2

    graph = ls.trace(lambda x: {"y": ls.fori_loop(0, 100, body, x, name="double")}, x=1.0)
    run = cluster.submit(graph, {"x": 1.0}, workers=256)
    cause = r"test_solver_tools\.py:\d+ failed in double iteration 3: x grew"
    for finish in (run.result, lambda: ls.run_local(graph, {"x": 1.0})):
        with pytest.raises(ls.RunFailed, match=cause):
            finish()
    assert [entry.value for entry in run.logs()][:3] == [1, 2, 4]


def relaxation(x, steps):
    def sweep(_, parts):
        new = []
        for d, part in enumerate(parts):
            with ls.device(d):
                new.append(ls.sin(part + parts[d - 1]))
        return new

    def step(i, parts):
        parts = ls.fori_loop(0, 200, sweep, parts, name="sweep")
        for d, part in enumerate(parts):
            with ls.device(d):
                ls.log(f"norm {d}", ls.norm(part) + i)
        return parts

    return {"x": ls.stack(ls.fori_loop(0, steps, step, [x[0], x[1]], name="time"))}


@pytest.mark.parametrize("checkpoint_every", [0, 0.05])
def test_values_arrive_live_and_once_each_across_a_kill(checkpoint_every):
    inputs = {"x": np.random.default_rng(0).random((2, 500)), "steps": 2**62}
    graph = ls.trace(relaxation, **inputs)
    with ls.LocalCluster(workers=3) as cluster:
        run = cluster.submit(graph, inputs, workers=3, checkpoint_every=checkpoint_every)
        live = run.logs(follow=True)
        seen = [next(live) for _ in range(20)]
        victim = next(worker for worker in cluster.workers() if worker["id"] in run.report()["workers"])
        os.kill(victim["pid"], signal.SIGKILL)
        while run.status()["attempts"] < 2:
            seen.append(next(live))
        before_restart = len(list(run.logs()))
        while len(seen) < before_restart + 20:
            seen.append(next(live))
        run.cancel()
        got = streams([*seen, *live])
    want = streams(local_run(graph, {**inputs, "steps": max(map(len, got.values()))})[1])
    assert got == {name: values[:len(got[name])] for name, values in want.items()}
