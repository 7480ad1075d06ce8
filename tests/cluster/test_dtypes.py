"""The storage dtypes on a cluster: every way in and out, and the bits of a local run."""

import numpy as np
import pytest
import scipy.io
import scipy.sparse
from launch_support import eventually

import loomsplit as ls

WORKERS = 4
DTYPES = "float16 bfloat16 int16 int8 uint64 uint32 uint16 uint8 complex128 complex64".split()


@pytest.fixture(scope="module")
def cluster():
    with ls.LocalCluster(workers=WORKERS) as local:
        yield local


def made(dtype, shape):
    pairs = np.random.default_rng(0).uniform(0, 100, (*shape, 2))
    values = pairs.view(complex)[..., 0] if "complex" in dtype else pairs[..., 0]
    return ls.run_local(ls.trace(lambda x: [x.astype(dtype)], x=values), {"x": values})[0]


def same(got, want):
    return (got.dtype, got.shape, got.tobytes()) == (want.dtype, want.shape, want.tobytes())


def mix(x, w, trips):
    def step(i, x):
        rows = (abs(x[:, 0]).astype("int64") + i) % len(x)
        mixed = ls.roll(x, 1, 0) + x[rows] - (w * x.T[:1, :len(w)]) @ x[:len(w)][0]
        return ls.where(abs(mixed) < 1000, mixed, x).at[i % len(x)].add(1)

    y = ls.fori_loop(0, trips, step, ls.shard(x), name="mix")
    ls.log("corner", y[0, :2])
    ls.save("y", y)
    return {"y": y, "first": x[0, 0], "sums": y.sum(0)}


@pytest.mark.parametrize("dtype", DTYPES)
def test_every_way_in_and_out(cluster, dtype):
    inputs = {"x": made(dtype, (3001, 24)), "w": made(dtype, (24, 24)), "trips": 5}
    graph = ls.trace(mix, **inputs)
    want = ls.run_local(graph, inputs)
    upload = cluster.upload(inputs["x"])
    run = cluster.submit(graph, {**inputs, "x": upload}, workers=WORKERS)
    assert all(same(value, want[name]) for name, value in run.result().items())
    assert same(upload.read(), inputs["x"])
    assert same(run.saved("y")[0], want["y"])
    assert same(next(iter(run.logs())).value, want["y"][0, :2])

    endless = cluster.submit(graph, {**inputs, "x": run.output("y"), "trips": 2**62}, workers=3, checkpoint_every=0.02)
    eventually(lambda: endless.status()["checkpoints"])
    endless.cancel()
    endless.wait()
    state = endless.state("mix")
    assert same(state.value, ls.run_local(graph, {**inputs, "x": want["y"], "trips": state.iteration})["y"])


def test_a_complex_solve_from_the_command_line(cluster, cli, tmp_path):
    hop = scipy.sparse.diags(np.exp(1j * np.arange(19_999.0)), 1)
    scipy.io.mmwrite(tmp_path / "A.mtx", hop + hop.conj().T + 2.5 * scipy.sparse.eye(20_000), symmetry="hermitian")
    np.savetxt(tmp_path / "b.csv", made("complex128", (20_000,)))
    inputs = {"A": scipy.io.mmread(tmp_path / "A.mtx"), "b": np.loadtxt(tmp_path / "b.csv", complex), "c": 2 - 1e-3j}

    def solve(A, b, c):
        return {"x": ls.solvers.cg(A, c * b, rtol=1e-12)[0], "c": c, "half": c.real.astype("float16") / 20}

    graph = ls.trace(solve, **inputs)
    graph.save(tmp_path / "solve.graph")
    printed = cli(
        "run", "solve.graph", "-i", "A.mtx", "-i", "b.csv", "-i", "c=2-1e-3j", "--workers", WORKERS, "--out", "x.npz",
        url=cluster.url,
    ).stdout
    assert "= 2-0.001j" in printed and "= 0.1\n" in printed
    x = np.load(tmp_path / "x.npz")["x"]
    assert same(x, ls.run_local(graph, inputs)["x"])
    np.testing.assert_allclose(inputs["A"] @ x, inputs["c"] * inputs["b"], atol=1e-7)
