"""Loops under `jax.vmap` whose members end at different times, and the reflections that their solvers apply."""

import itertools

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

import loomsplit as ls
from loomsplit._from_jax.matrices import DEFINITIONS

STEPS = {
    "solve": lambda a, r: jnp.linalg.solve(a, r),
    "inverse": lambda a, r: jnp.linalg.inv(a) @ r,
    "cholesky": lambda a, r: jax.scipy.linalg.cho_solve(jax.scipy.linalg.cho_factor(a), r),
    "qr": lambda a, r: jax.scipy.linalg.solve_triangular(jnp.linalg.qr(a)[1], jnp.linalg.qr(a)[0].T @ r),
    "in a scan": lambda a, r: lax.scan(lambda r, _: (r, jnp.linalg.solve(a, r)), r, length=1)[1][0],
}


def newton(step):
    def root(p):
        def misfit(x):
            return jnp.sqrt(x) + x - p

        def goes_on(x):
            return abs(misfit(x)).max() > 1e-4

        x = lax.while_loop(goes_on, lambda x: x - step(jax.jacfwd(misfit)(x), misfit(x)), p / 4)
        return jnp.nan_to_num(x, nan=-1)

    return root


def imported(function, p):
    return ls.run_local(ls.from_jax(lambda p: function(p), p=p), {"p": p})


@pytest.mark.parametrize("step", STEPS)
def test_a_finished_member_may_hold_nan(step):
    p = np.float32([[[2, 6], [-1, 3]], [[0, 0], [np.nan, 1]]])
    for function, given in ((jax.vmap(newton(STEPS[step])), p[0]), (jax.vmap(jax.vmap(newton(STEPS[step]))), p)):
        np.testing.assert_allclose(imported(function, given), function(given), rtol=1e-4)


@pytest.mark.parametrize("inner", [lambda f: f, lambda f: lambda a: jax.vmap(f)(jnp.stack([a, jnp.eye(2)])).sum()])
def test_nan_in_an_active_member_still_fails_the_run(inner):
    """With an inner batch of the same size, its element 0 must not pass for the finished member 0."""
    def function(p):
        def body(state):
            return state[0] - 1, inner(lambda a: lax.linalg.lu(a)[0].sum())(jnp.eye(2) * p[1])

        return lax.while_loop(lambda state: state[0] > 0, body, (p[0], p[0]))[1]

    with pytest.raises(ls.RunFailed, match="lu met NaN"):
        imported(jax.vmap(function), np.float32([[0, 1], [1, np.nan]]))


@pytest.mark.parametrize("dtype", ["float32", "complex64"])
def test_ormqr_multiplies_by_q(dtype):
    """JAX 0.9 lacks the primitive, so there its definition is imported instead."""
    ormqr = getattr(lax.linalg, "ormqr", DEFINITIONS["ormqr"])
    parts = np.random.default_rng(0).normal(size=(2, 2, 5, 3))
    a = (parts[0] + 1j * parts[1] if dtype == "complex64" else parts[0]).astype(dtype)
    q = np.linalg.qr(a, "complete")[0]
    for left, transpose in itertools.product([False, True], repeat=2):
        c, factor = a[::-1] if left else a[::-1].swapaxes(1, 2), q.conj().swapaxes(1, 2) if transpose else q

        def product(a):
            packed, scales = jnp.linalg.qr(a, "raw")
            return ormqr(packed.mT, scales, jnp.asarray(c), left=left, transpose=transpose)

        np.testing.assert_allclose(imported(product, a), factor @ c if left else c @ factor, atol=1e-5)
