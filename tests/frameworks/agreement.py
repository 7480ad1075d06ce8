import numpy as np

import loomsplit as ls
from bench.reference import digest


def normal(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape)


def positive_definite(n):
    return normal(n, n) @ normal(n, n).T + n * np.eye(n)


def assert_close(found, expected):
    """The same names, shapes and dtypes, and the same values but for rounding."""
    assert found.keys() == expected.keys()
    for name, array in found.items():
        wanted = np.asarray(expected[name])
        assert (name, array.dtype, array.shape) == (name, wanted.dtype, wanted.shape)
        if array.dtype.kind == "f":
            tolerance = 2e-5 if array.dtype == np.float32 else 1e-11
            np.testing.assert_allclose(array, wanted, rtol=tolerance, atol=tolerance, err_msg=name)
        else:
            np.testing.assert_array_equal(array, wanted, err_msg=name)


def run_on(cluster, graph, inputs):
    """Asserts that the cluster gives the bits of the local run."""
    run = cluster.submit(graph, inputs, workers=len(cluster.workers()))
    found, expected = run.result(timeout=240), ls.run_local(graph, inputs)
    assert digest(found) == digest(expected)
    return found, run.report()
