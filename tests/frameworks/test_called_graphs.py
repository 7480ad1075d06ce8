"""Imported graphs inside a traced function."""

import numpy as np
import pytest
import scipy.sparse as sp

import loomsplit as ls

jax = pytest.importorskip("jax")
jnp = jax.numpy


def test_jaxs_derivatives_drive_newton_and_multigrid():
    side, line = 40, sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (40, 40))
    A, zero = sp.kronsum(line, line, "csr"), np.zeros(side**2)

    def energy(u, load):
        grid = jnp.pad(u.reshape(side, side), 1)
        return sum((jnp.diff(grid, axis=axis) ** 2).sum() / 2 for axis in (0, 1)) + (1e-3 * u**4 - load * u).sum()

    def curvature(u, v):
        return jax.jvp(lambda u: jax.grad(energy)(u, 0.0), (u,), (v,))[1]

    with jax.enable_x64():
        gradient = ls.from_jax(lambda u, load: jax.grad(energy)(u, load), u=zero, load=1.0)
        hessian = ls.from_jax(curvature, u=zero, v=zero)

    def minimise(A, load):
        M = ls.solvers.amg(A)

        def step(_, u):
            return u - ls.solvers.cg(lambda v: hessian(u=u, v=v), gradient(u=u, load=load), M=M, maxiter=20)[0]

        return ls.fori_loop(0, 6, step, ls.asarray(zero))

    u = ls.run_local(ls.trace(minimise, A=A, load=0.01), {"A": A, "load": 0.01})
    np.testing.assert_allclose(A @ u + 4e-3 * u**3, 0.01, atol=1e-12)


def test_a_model_may_be_given_whole_but_not_with_other_settings():
    eqx = pytest.importorskip("equinox")
    model, other = (eqx.nn.MLP(3, 3, 4, 1, f, key=jax.random.key(0), dtype=np.float32) for f in (jnp.tanh, jnp.sin))
    graph = ls.from_jax(lambda model, x: model(x), model=model, x=(x := np.ones(3, np.float32)))
    twice = ls.trace(lambda x: graph(model=model, x=graph(model=model, x=x)), x=x)
    np.testing.assert_allclose(ls.run_local(twice, {"x": x}), model(model(x)), rtol=1e-5)
    with pytest.raises(ls.Invalid, match="another program"):
        ls.trace(lambda x: graph(model=other, x=x), x=x)
