"""With ml_dtypes, which JAX brings, `bfloat16` is its dtype and has its rounding."""

import numpy as np
import pytest

import loomsplit as ls

bfloat16 = pytest.importorskip("ml_dtypes").bfloat16


def arithmetic(a, b):
    return [a + b, a - b, a * b, a / b, a < b, (a.astype(float) * 1.001).astype(bfloat16)]


def test_arithmetic_here_on_a_cluster_and_from_a_file(tmp_path):
    a, b = np.random.default_rng(0).integers(0, 2**16, (2, 50_000), np.uint16).view(bfloat16)
    np.save(tmp_path / "b.npy", b)
    inputs = {"a": a, "b": ls.read_array(tmp_path / "b.npy")}
    graph = ls.trace(arithmetic, **inputs)
    with np.errstate(all="ignore"):
        wanted = arithmetic(a, b)
    with ls.LocalCluster(workers=2) as cluster:
        for results in (ls.run_local(graph, inputs), cluster.submit(graph, inputs).result()):
            for got, want in zip(results, wanted, strict=True):
                assert got.dtype == want.dtype
                np.testing.assert_array_equal(got.astype("float32"), want.astype("float32"))
