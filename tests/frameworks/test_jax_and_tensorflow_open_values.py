"""Where a framework has several values for one program, an import gives one of them (journal/open-values.md)."""

import itertools

import jax
import jax.numpy as jnp
import numpy as np
import pytest
import tensorflow as tf
from test_jax_and_tensorflow_corners import from_jax, from_tensorflow


def tensorflows(fn, **inputs):
    """Eagerly, after its optimiser, and from XLA."""
    ways = fn, tf.function(fn, autograph=False), tf.function(fn, autograph=False, jit_compile=True)
    return [way(**{name: tf.constant(x) for name, x in inputs.items()}).numpy() for way in ways]


@pytest.mark.parametrize("idle", [lambda u: tf.reshape(u, [2]), lambda u: u * 1, lambda u: u[:], tf.squeeze])
@pytest.mark.parametrize("fn", [lambda idle, x: tf.math.log(idle(1 + x)), lambda idle, x: idle(tf.exp(x)) - 1])
def test_a_tiny_term_behind_an_idle_operation_is_kept_or_lost_as_in_tensorflow(fn, idle):
    def share(x):
        return fn(idle, x) / x

    x = np.float32([1e-9, 2e-8])
    found = from_tensorflow(share, x=x)[0]["00"]
    assert any(np.allclose(found, theirs, atol=1e-3) for theirs in tensorflows(share, x=x))


@pytest.mark.parametrize("dtype", ["float16", "float32", "float64"])
@pytest.mark.parametrize("fn", [
    tf.maximum, tf.minimum, tf.math.xlogy, lambda a, b: tf.nn.relu(a), lambda a, b: tf.nn.relu6(a),
], ids=["maximum", "minimum", "xlogy", "relu", "relu6"])
def test_a_zero_has_a_sign_that_tensorflow_gives(fn, dtype):
    pairs = np.array(list(itertools.product([0.0, -0.0], repeat=2)), dtype)
    inputs = dict(zip("ab", pairs.repeat(67, 0).T))
    found = from_tensorflow(lambda a, b: fn(a, b), **inputs)[0]["00"].reshape(4, -1)
    theirs = np.hstack([x.reshape(4, -1) for x in tensorflows(lambda a, b: fn(a, b), **inputs)])
    theirs = np.hstack([theirs, [fn(*pair[:, None]).numpy() for pair in pairs]])
    assert not found.any() and not theirs.any()
    assert all(set(ours) <= set(row) for ours, row in zip(np.signbit(found), np.signbit(theirs)))


@pytest.mark.parametrize("diagonal", [[0, 2, 2], [2, 0, 2], [2, 2, 0]])
def test_a_singular_tridiagonal_system_gives_nan_throughout(diagonal):
    def solve(diagonal, b):
        return jax.lax.linalg.tridiagonal_solve(jnp.zeros(3), diagonal, jnp.array([1.0, 1, 0]), b)

    found, wanted = from_jax(solve, diagonal=np.float32(diagonal), b=np.ones((3, 2), np.float32))
    np.testing.assert_array_equal(found["00"], wanted["00"])


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("row", [0, 1e-20])
def test_a_solve_that_is_singular_or_overflows_is_finite_only_where_jaxs_is(row, dtype):
    """Whether the rest is NaN or infinite depends on the kernel that OpenBLAS picks for the processor."""
    def solves(a, b):
        return jnp.linalg.solve(a, b), jax.scipy.linalg.solve_triangular(a, b, lower=True)

    a, b = np.eye(8) * 32 + np.random.default_rng(0).integers(1, 4, (8, 8)), np.finfo(dtype).max ** 0.99
    a[3] *= row
    with jax.enable_x64():
        found, wanted = from_jax(solves, a=a.astype(dtype), b=np.full((8, 2), b, dtype))
    for name, ours in found.items():
        assert not np.isfinite(ours).all()
        np.testing.assert_allclose(*(np.nan_to_num(x, posinf=0, neginf=0) for x in (ours, wanted[name])), rtol=1e-4)
