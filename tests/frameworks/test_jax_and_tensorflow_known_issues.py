"""The known issues with imports. Each case asserts the framework's values, and is expected to fail."""

import jax
import jax.numpy as jnp
import numpy as np
import pandas as pd
import pytest
import scipy.sparse as sp
import tensorflow as tf
from test_jax_and_tensorflow_corners import from_jax, from_tensorflow

import loomsplit as ls

pytestmark = pytest.mark.xfail(reason="a known issue", raises=(AssertionError, ls.Invalid), strict=True)


@pytest.mark.parametrize("fn", [
    lambda x: tf.linalg.det(tf.complex(x, x)), lambda x: tf.linalg.banded_triangular_solve(x, x),
    lambda x: tf.linalg.tridiagonal_solve(x, x, "matrix"),
])
def test_tensorflow_operations_of_listed_kinds_are_refused(fn):
    found, wanted = from_tensorflow(lambda x: fn(x), x=np.float32([[1, 2], [3, 5]]))
    np.testing.assert_allclose(found["00"], wanted["00"], atol=1e-5)


def rejected(step):
    return lambda a: jnp.where(jnp.isfinite(new := step(a)).all(), new, 0)


def replaced(function):
    return lambda a: jnp.where(jnp.isnan(a).any(), 0, function(a))


NAN = np.float32([[1, np.nan], [3, 5]])
FAILS_ITS_RUN = pytest.mark.xfail(reason="a known issue", raises=ls.RunFailed, strict=True)


@FAILS_ITS_RUN
@pytest.mark.parametrize("fn", [
    rejected(jnp.linalg.inv), rejected(lambda a: jnp.linalg.solve(a, a[1])),
    lambda a: jnp.nanmean(abs(jnp.fft.fft(a)), 0), replaced(lambda a: jnp.linalg.slogdet(jnp.kron(a, a))[1]),
    replaced(jax.scipy.linalg.expm), replaced(lambda a: jnp.fft.fft(a).real @ a),
], ids=["inv", "solve", "fft", "slogdet", "expm", "product"])
def test_an_import_fails_on_nan_that_it_would_discard(fn):
    found, wanted = from_jax(fn, a=NAN)
    np.testing.assert_allclose(found["00"], wanted["00"], atol=1e-5)


@FAILS_ITS_RUN
def test_tensorflows_complex_product_fails_on_an_overflow_that_is_rejected():
    def step(z):
        return tf.where(tf.math.is_finite(tf.abs(new := z * z)), new, z)

    found, wanted = from_tensorflow(step, z=np.complex64([1e30 + 1e30j, 2]))
    np.testing.assert_allclose(found["00"], wanted["00"])


def test_series_that_are_picked_by_a_key_computed_twice_are_refused():
    inputs = {"s": pd.Series([1.0, 2, 3]), "k": np.array([1, 0])}
    assert ls.run_local(ls.trace(lambda s, k: s[k + 1] * s[k + 1], **inputs), inputs).tolist() == [9, 4]


def test_slices_are_refused_after_a_loop_that_may_have_dropped_their_labels():
    def differences(limit):
        u = ls.while_loop(lambda u: u.max() > limit, lambda u: ls.asarray(u) / 2, pd.Series([1.0, 2, 4]))
        return u[1:] - u[:-1]

    assert ls.run_local(ls.trace(differences, limit=1.0), {"limit": 1.0}).tolist() == [0.25, 0.5]


def test_a_sum_after_a_loop_that_drops_a_frames_labels_is_refused():
    def total(frame):
        step = sp.csr_array(np.eye(2))
        _, last = ls.while_loop(lambda state: state[0] < 3, lambda state: (state[0] + 1, step @ state[1]), (0, frame))
        return last.sum()

    inputs = {"frame": pd.DataFrame(np.eye(2))}
    assert ls.run_local(ls.trace(total, **inputs), inputs) == 2
