"""Kinds of linear systems on which a textbook Krylov method stalls, strays or breaks down."""

import numpy as np
import pytest
import scipy.sparse as sp
from numpy_oracle import run
from test_solvers import assert_solved, every_form, noise, poisson, solve

import loomsplit as ls
from loomsplit import solvers

SIDE = 30
SIZE, GRID = SIDE**2, poisson(SIDE)
INSULATED = (GRID - sp.diags(GRID @ np.ones(SIZE))).tocsr()
INSIDE = np.pad(np.ones((SIDE - 2, SIDE - 2)), 1).ravel()
SCALED_ROWS = {
    "boundary": (sp.diags(SIZE * INSIDE) @ GRID + sp.diags(1 - INSIDE), (np.arange(SIZE) < SIDE) * 1.0),
    "two units": (sp.diags(np.tile([1, 1e3], SIZE // 2)) @ GRID, noise(SIZE)),
    "any units": (sp.diags(1e3 ** np.sin(np.arange(SIZE) ** 2)) @ GRID, noise(SIZE)),
}
both_variants = pytest.mark.parametrize("variant", ["classic", "single"])


def unbalanced(share):
    """No `x` leaves less than that share of it."""
    b = noise(SIZE) - noise(SIZE).mean()
    return b + share * b.std()


@both_variants
@pytest.mark.parametrize("M", [solvers.jacobi, solvers.chebyshev])
@pytest.mark.parametrize("rows", SCALED_ROWS)
def test_gmres_with_rows_in_different_units(variant, M, rows):
    A, b = SCALED_ROWS[rows]
    assert_solved(A, b, solve("gmres", A, b, M, rtol=1e-8, maxiter=600, variant=variant), 1e-8)


@both_variants
@pytest.mark.parametrize("inner", [solvers.cg, solvers.gmres, solvers.bicgstab])
def test_gmres_with_a_solver_for_its_preconditioner(variant, inner):
    def M(A):
        return lambda r: inner(A, r, maxiter=3, throw=False)[0]

    b = np.ones(SIZE)
    assert_solved(GRID, b, solve("gmres", GRID, b, M, rtol=1e-8, maxiter=120, variant=variant), 1e-8)


@pytest.mark.parametrize("as_function", [False, True])
def test_chebyshev_finds_a_lone_eigenvalue(as_function):
    """A spring lifts one above the rest. Beyond its bound, the polynomial would be negative."""
    def fn(A, mode):
        return mode @ solvers.chebyshev(A.dot if as_function else A)(mode)

    size, graph = 40_000, None
    for place in range(1000, size - 1000, 2500):
        spring = sp.csr_matrix((np.ones(4), place + np.array([0, 2, 400, 402]), [0, 4]), (1, size))
        A = (poisson(200) + (1.1 if as_function else 1.7) * spring.T @ spring).tocsr()
        mode, diagonal = spring.toarray()[0], 1 if as_function else A.diagonal()
        for _ in range(50):
            mode = A @ mode / diagonal / np.linalg.norm(mode)
        inputs = {"A": A, "mode": mode * diagonal}
        graph = graph or ls.trace(fn, **inputs)
        assert ls.run_local(graph, inputs) > 0


@pytest.mark.parametrize("variant", ["classic", "single", "pipelined"])
@pytest.mark.parametrize("M", [lambda A: None, solvers.jacobi])
@pytest.mark.parametrize("share", [0.5, 0.9])
def test_cg_meets_a_tolerance_that_a_singular_system_barely_allows(variant, M, share):
    b = unbalanced(share * 1e-8)
    assert_solved(INSULATED, b, solve("cg", INSULATED, b, M, rtol=1e-8, maxiter=1000, variant=variant), 1e-8)


@every_form
@pytest.mark.parametrize("share", [1e-7, 1e-2])
def test_a_solver_that_gives_up_comes_near_the_least_residual(name, variant, share):
    b = unbalanced(share)
    x, info = solve(name, INSULATED, b, rtol=1e-8, maxiter=2000, throw=False, variant=variant)
    assert not info.converged and info.iterations <= 2000
    np.testing.assert_allclose(info.residual, np.linalg.norm(b - INSULATED @ x), rtol=1e-3)
    assert info.residual <= 3 * share * np.linalg.norm(b)


def test_cg_keeps_an_iterate_whose_residual_has_risen_while_its_error_fell():
    b = np.ones(SIZE)
    x, info = solve("cg", GRID, b, maxiter=3, throw=False)
    assert info.residual > np.linalg.norm(b) and x @ (GRID @ x) / 2 - b @ x < 0


@every_form
def test_nan_in_the_matrix_does_not_pass_for_a_step_of_zero(name, variant):
    x, info = solve(name, sp.diags([1, np.nan]), np.ones(2), throw=False, variant=variant)
    assert np.isnan(x).any() and np.isnan(info.residual)


@both_variants
@pytest.mark.parametrize("A, b", [
    (sp.bmat([[poisson(12), sp.eye(144, 20) - sp.eye(144, 20, -1)], [sp.eye(20, 144) - sp.eye(20, 144, 1), None]]),
     np.r_[np.zeros(144), noise(20)]),
    (sp.diags([1.0, -1]), np.ones(2)),
    (sp.bmat([[None, poisson(6)], [poisson(6), None]]), np.r_[noise(36), np.zeros(36)]),
], ids=["constraints", "signs", "two halves"])
def test_bicgstab_outlives_a_breakdown_in_its_first_step(variant, A, b):
    assert_solved(A, b, solve("bicgstab", A.tocsr(), b, rtol=1e-8, variant=variant), 1e-8)


@every_form
def test_a_guess_that_is_worse_than_none_is_dropped(name, variant):
    b = unbalanced(0)
    warm = solve(name, INSULATED, b, x0=1e12 * noise(SIZE)[::-1], variant=variant)
    np.testing.assert_equal(warm, solve(name, INSULATED, b, variant=variant))


def test_a_guess_with_a_small_error_is_kept_though_its_residual_is_large():
    b = np.ones(SIZE)
    x0 = np.linalg.solve(GRID.toarray(), b) + noise(SIZE)
    assert np.linalg.norm(b - GRID @ x0) > np.linalg.norm(b)
    assert np.array_equal(solve("cg", GRID, b, x0=x0, maxiter=0, throw=False)[0], x0)


@pytest.mark.parametrize("name", ["gmres", "bicgstab"])
@pytest.mark.parametrize("unit, corner", [(1, 0), (-1, 0), (1, -1e-6), (-10, 1e-6)])
def test_ilu_with_constraints_in_another_block_than_their_unknowns(name, unit, corner):
    step, mass = sp.diags([-1.0, 1], [-1, 0], (20, 20)), poisson(20) + sp.eye(400)
    divergence = sp.hstack([sp.kron(sp.eye(20), step), sp.kron(step, sp.eye(20))])
    A = sp.bmat([[sp.block_diag([mass, mass]), divergence.T], [unit * divergence, corner * sp.eye(400)]], "csr")
    A.eliminate_zeros()
    b = noise(1200)
    assert_solved(A, b, solve(name, A, b, lambda A: solvers.ilu(A, 4), rtol=1e-6, maxiter=400), 1e-6)


def test_columns_are_retraced_each_by_itself():
    b = np.column_stack([unbalanced(0), unbalanced(0.9e-8)])
    x, info = run(lambda A, b: solvers.cg(A, b, rtol=1e-8), INSULATED, b)
    for column in range(2):
        alone = solve("cg", INSULATED, b[:, column].copy(), rtol=1e-8)
        assert_solved(INSULATED, b[:, column], (x[:, column], solvers.Info(*(part[column] for part in info))), 1e-8)
        assert abs(info.iterations[column] - alone[1].iterations) <= 2
