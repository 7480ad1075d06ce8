"""Multigrid, dense factors, transforms and maps keep `run_local`'s bits at sizes that are split."""

import numpy as np
import pytest
import scipy.sparse as sp

import loomsplit as ls

LINE = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (131, 131))
A = sp.kronsum(LINE, 3 * LINE, "csr")


def multigrid(x, A):
    M = ls.solvers.amg(A, ls.stack([ls.ones(len(x)), ls.arange(len(x)) % 131], 1))
    return ls.solvers.cg(2 * A, x[:, 0], M=M.update(2 * A)), ls.solvers.cg(A, x, maxiter=9, throw=False), (A @ A) @ x


def dense(x, A):
    factor = ls.cholesky(x + 99 * ls.eye(len(x)))
    return ls.linalg.cho_solve((factor, True), x[:, :67]), ls.solve(x, x[0]), ls.linalg.qr(x[:, :700].reshape(-1, 7))


def transforms(x, A):
    return ls.fft.irfftn(ls.fft.rfftn(x) ** 2), ls.fft.fft(x.ravel()), ls.fft.ifft(x.ravel()[:10_007])


def halvings(x):
    return ls.while_loop(lambda state: abs(state[1]) > 0.01, lambda state: (state[0] + 1, state[1] / 2), (0, x))


def maps(x, A):
    return ls.map(halvings, x), ls.vmap(halvings)(x), ls.interp(x, ls.sort(x[:99]), x[-99:])


@pytest.mark.parametrize("fn, shape", [
    (multigrid, (131**2, 3)), (dense, (701, 701)), (transforms, (60, 49, 74)), (maps, (300_007,)),
])
def test_any_width_gives_the_same_bits(cluster, fn, shape):
    inputs = {"x": np.random.default_rng(0).normal(size=shape), "A": A}
    graph = ls.trace(fn, **inputs)
    want = ls.run_local(graph, inputs)
    for workers in (1, 3, 4):
        np.testing.assert_equal(cluster.submit(graph, inputs, workers=workers).result(), want)


def test_separate_workers_divide_multigrid_and_take_it_from_an_earlier_run():
    """It is large enough for the products to go in turns."""
    line = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (48, 48))
    inputs = {"A": sp.kronsum(sp.kronsum(line, line), line, "csr"), "b": np.ones(48**3)}

    def solve(A, b, M=None):
        M = M or ls.solvers.amg(A)
        return {"x": ls.solvers.cg(A, b, M=M)[0]}

    graph = ls.trace(solve, **inputs)
    with ls.LocalCluster(workers=4, team=1) as cluster:
        runs = [cluster.submit(graph, inputs, workers=workers) for workers in (1, 4)]
        inputs["M"] = cluster.submit(ls.trace(lambda A, b: {"M": ls.solvers.amg(A)}, **inputs), inputs).output("M")
        runs.append(cluster.submit(ls.trace(solve, **inputs), inputs))
        for run in runs[1:]:
            np.testing.assert_equal(run.result(), runs[0].result())
        alone, divided = (max(run.report()["peak_memory_bytes"].values()) for run in runs[:2])
    assert "amg_turns" in str(graph) and divided < 0.45 * alone


def test_a_map_fails_alike_on_any_width(cluster):
    def lookups(k):
        return ls.arange(9)[k // 1000] + ls.arange(5)[k % 1000]

    x = np.zeros(300_007, int)
    x[150_000:] = np.where(np.arange(150_007) % 700 == 699, 9000, 5) + np.arange(150_007) // 300
    graph = ls.trace(lambda x: ls.map(lookups, x), x=x)
    with pytest.raises(ls.RunFailed, match="map at .* failed: take at .* failed: index") as local:
        ls.run_local(graph, {"x": x})
    for workers in (1, 3, 4):
        with pytest.raises(ls.RunFailed) as remote:
            cluster.submit(graph, {"x": x}, workers=workers).result()
        assert str(local.value) in str(remote.value)
