import numpy as np

import loomsplit as ls
from bench.reference import digest

TOLERANCES = {"bfloat16": 2e-2, "float16": 3e-3, "float32": 2e-5, "float64": 1e-11}


def normal(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape)


def positive_definite(n):
    return normal(n, n) @ normal(n, n).T + n * np.eye(n)


def leaves_of(fn):
    """For a JAX function that gives any nest."""
    import jax

    return lambda **arrays: {f"{i:02}": leaf for i, leaf in enumerate(jax.tree.leaves(fn(**arrays)))}


def assert_close(found, expected):
    """The same names, shapes and dtypes, and the same values but for rounding."""
    assert found.keys() == expected.keys()
    for name, array in found.items():
        wanted = np.asarray(expected[name])
        assert (name, array.dtype, array.shape) == (name, wanted.dtype, wanted.shape)
        if tolerance := TOLERANCES.get(array.real.dtype.name):
            array, wanted = (x.astype(complex if x.dtype.kind == "c" else float) for x in (array, wanted))
            np.testing.assert_allclose(array, wanted, rtol=tolerance, atol=tolerance, err_msg=name)
        else:
            np.testing.assert_array_equal(array, wanted, err_msg=name)


def run_on(cluster, graph, inputs):
    """Asserts that the cluster gives the bits of the local run."""
    run = cluster.submit(graph, inputs, workers=len(cluster.workers()))
    found, expected = run.result(timeout=240), ls.run_local(graph, inputs)
    assert digest(found) == digest(expected)
    return found, run.report()
