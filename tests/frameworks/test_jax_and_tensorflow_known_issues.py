"""The README's known issues with imports. Each case asserts the framework's values, and is expected to fail."""

import contextlib
import subprocess

import equinox as eqx
import jax
import jax.numpy as jnp
import numpy as np
import pytest
import tensorflow as tf
from jax.scipy import special
from test_jax_and_tensorflow_corners import from_jax, from_tensorflow

import loomsplit as ls
from loomsplit.cluster import find_program

pytestmark = pytest.mark.xfail(reason="a known issue", strict=False)
INF, NAN = np.inf, np.nan
CACHE = {}

SPECIAL_VALUES = {
    "cholesky": (from_jax, jnp.linalg.cholesky, [[1, 0], [0, NAN]]),
    "lu": (from_jax, lambda x: jax.scipy.linalg.lu_factor(x)[0], [[1, 2, 3], [NAN, 1, 1], [2, INF, 5]]),
    "polygamma": (from_jax, lambda x: special.polygamma(1, x), [INF, -INF]),
    "zeta": (from_jax, lambda x: special.zeta(x, 2.0), [1e30, 1e10]),
    "softmax": (from_tensorflow, tf.nn.softmax, [INF, 1, 2]),
    "signs_of_zeros": (from_tensorflow, lambda x: 1 / tf.maximum(x, -x), [0.0, -0.0] * 9),
    "segment_max": (from_tensorflow, lambda x: tf.math.unsorted_segment_max(x, [0, 0], 1), [NAN, -INF]),
    "rsqrt_gradient": (from_tensorflow, lambda x: tf.raw_ops.RsqrtGrad(y=x[0], dy=x[1]), [[1e13] * 16, [1e-20] * 16]),
    "raw_round_of_integers": (from_tensorflow, lambda x: tf.raw_ops.Round(x=tf.cast(x, tf.int32)), [3, 4]),
}


@pytest.mark.parametrize("name", SPECIAL_VALUES)
def test_imports_differ_on_special_values(name):
    both_results, fn, values = SPECIAL_VALUES[name]
    found, wanted = both_results(lambda x: fn(x), x=np.float32(values))
    np.testing.assert_allclose(found["00"], wanted["00"], rtol=1e-5)


def test_tensorflow_ignored_bad_index_fails_the_run():
    def gather(indices):
        return tf.raw_ops.GatherNd(params=np.float32([1, 2]), indices=indices, bad_indices_policy="IGNORE")

    found = None
    with contextlib.suppress(ls.RunFailed):
        found = from_tensorflow(gather, indices=np.int32([[0], [7]]))[0]["00"].tolist()
    assert found == [1, 0]


def test_elements_of_a_list_argument_are_not_weak():
    inputs = {"x": np.uint8([200]), "c": [100]}
    assert ls.run_local(ls.from_jax(lambda x, c: x + c[0], **inputs), inputs).tolist() == [44]


def test_top_k_fails_on_a_nan_that_is_discarded_later():
    found = None
    with contextlib.suppress(ls.RunFailed):
        found = from_jax(lambda x: jnp.where(x[0] > 0, jax.lax.top_k(x, 1)[0][0], 0), x=np.float32([NAN, 1]))[0]["00"]
    assert found == 0


class Cached(eqx.Module):
    def __call__(self, x):
        return x * CACHE.setdefault(x.size, np.arange(x.size))


def test_a_global_cache_that_grows_fails_the_run():
    inputs, found = {"model": Cached(), "x": np.float32([1, 2])}, None
    graph = ls.from_jax(lambda model, x: model(x), **inputs)
    inputs["model"](np.ones(3))
    with contextlib.suppress(ls.RunFailed):
        found = ls.run_local(graph, inputs).tolist()
    assert found == [0, 2]


def test_a_weak_example_calls_the_function_twice():
    calls = []
    ls.from_jax(lambda x: calls.append(1) or x, x=jnp.full(2, 1.5))
    assert len(calls) == 1


def test_another_derivative_rule_in_a_static_jaxpr_passes():
    def converted(k):
        f = jax.custom_jvp(lambda x: x)
        f.defjvp(lambda primals, tangents: (primals[0], k * tangents[0]))
        return eqx.filter_closure_convert(f, jnp.float32(1))

    graph = ls.from_jax(lambda f: jax.grad(f)(jnp.float32(1)), f=converted(1))
    with contextlib.suppress(ls.RunFailed):
        assert ls.run_local(graph, {"f": converted(2)}) == 2


def test_a_file_is_narrowed_to_a_weak_example(tmp_path):
    x, gain = np.uint8([200, 100]), np.int32([3, 1000])
    graph = ls.from_jax(lambda x, gain: x * gain, x=x, gain=jnp.full(2, 1))
    np.savez(tmp_path / "inputs.npz", x=x, gain=gain)
    graph.save(tmp_path / "graph")
    command = [find_program(), "run", "graph", "--local", "-i", "inputs.npz", "--out", "result.npz"]
    if subprocess.run(command, cwd=tmp_path, timeout=60).returncode != 2:
        assert [600, 100_000] in [array.tolist() for array in np.load(tmp_path / "result.npz").values()]
