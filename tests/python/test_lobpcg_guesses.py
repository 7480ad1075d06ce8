"""No guess makes `lobpcg` miss an eigenvalue, and a good one saves work."""

import numpy as np
import pytest
import scipy.linalg
import scipy.sparse as sp
import scipy.sparse.linalg
from numpy_oracle import FLOATS, run
from test_solvers import noise

import loomsplit as ls
from loomsplit import solvers

SIDE = 16
SIZE = SIDE**2


def plate(stiffness):
    """It has two mirror symmetries, so a sweep's modes cross."""
    line, squares = sp.diags([-1.0, 2, -1], [-1, 0, 1], (SIDE, SIDE)), np.linspace(-1, 1, SIDE) ** 2
    return (sp.kronsum(stiffness * line, line) + sp.diags(0.2 * np.outer(squares, squares).ravel())).tocsr()


def solver(A, X, B=None, M=lambda A: None, **options):
    graph = ls.trace(lambda A, X: solvers.lobpcg(A, X, B, M(A), return_info=True, **options), A=A, X=X.astype(A.dtype))
    return lambda X, A=A: ls.run_local(graph, {"A": A, "X": X.astype(A.dtype)})


@pytest.mark.parametrize("dtype", FLOATS)
def test_a_sweep_that_reuses_its_vectors_sees_modes_cross(dtype):
    X = noise(SIZE, 3)
    solve = solver(plate(1).astype(dtype), X, largest=False)
    for stiffness in (1.5, 2.0, 3.0):
        values, X, _ = solve(X, plate(stiffness).astype(dtype))
        np.testing.assert_allclose(values, np.linalg.eigvalsh(plate(stiffness).toarray())[:3], rtol=1e-4)


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("count, largest, extra", [
    (1, False, ""), (1, True, ""), (3, True, "B"), (3, False, "B"), (3, False, "M"), (3, False, "Y"), (1, False, "tol"),
    (16, False, ""),
])
def test_no_guess_hides_an_eigenvalue(dtype, count, largest, extra):
    A, B = plate(1.5), sp.diags(1 + (extra == "B") * np.linspace(-1, 1, SIZE) ** 2).tocsr()
    order, known = slice(None, None, -1 if largest else 1), 2 * (extra == "Y")
    want, modes = (x[..., order] for x in scipy.linalg.eigh(A.toarray(), B.toarray()))
    options = {"B": B.astype(dtype), "M": solvers.ilu, "Y": modes[:, :known], "tol": 1e-4}
    want, modes, rough = want[known:][:count], modes[:, known:], noise(SIZE, count)
    solve = solver(A.astype(dtype), rough, largest=largest, **{extra: options[extra]} if extra else {})
    without_last = np.delete(modes[:, :count + 1], count - 1, 1)
    guesses = {
        "later modes": modes[:, 1:count + 1], "all but the last": without_last, "nearly": without_last + 1e-9 * rough,
        "the other end": modes[:, -count:], "odd": rough - rough[::-1], "even": rough + rough[::-1],
        "orthogonal": rough - modes[:, :1] @ (modes[:, :1].T @ B @ rough),
    }
    for name, X in guesses.items():
        np.testing.assert_allclose(solve(X)[0], want, rtol=2e-4, err_msg=name)


@pytest.mark.parametrize("dtype", FLOATS)
def test_a_guess_hides_no_copy_of_an_eigenvalue_and_no_lone_row(dtype):
    for size, dips in (50, [0.5, 0.5]), (200_000, [0.9, 0.99]):
        A = sp.diags(np.r_[dips[0], np.ones(size - 2), dips[1]], dtype=dtype, format="csr")
        np.testing.assert_allclose(solver(A, X := np.eye(size, 2), largest=False)(X)[0], dips, rtol=1e-4)


@pytest.mark.parametrize("count", [99, 100])
def test_a_rough_guess_may_have_nearly_as_many_columns_as_rows(count):
    A = sp.diags([-1, 2, -1], [-1, 0, 1], (100, 100), "csr", "float32")
    values = solver(A, X := np.eye(100, count))(X)[0]
    np.testing.assert_allclose(values, np.linalg.eigvalsh(A.toarray())[::-1][:count], atol=1e-4)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("A", [plate(1), plate(1.5)], ids=["double", "single"])
def test_a_good_guess_saves_iterations(A, count):
    solve = solver(A, noise(SIZE, count), largest=False)
    _, vectors, from_noise = solve(noise(SIZE, count))
    assert solve(vectors)[2].iterations < 0.8 * from_noise.iterations


@pytest.mark.parametrize("dtype", FLOATS)
def test_a_guess_near_a_lone_eigenvector_is_kept_though_noise_has_a_smaller_residual(dtype):
    A, X = sp.diags(np.r_[2, np.ones(99_999)], dtype=dtype, format="csr"), np.eye(100_000, 1)
    X[1] = 0.1
    assert solver(A, X, tol=1e-2)(X)[0] == pytest.approx(2, rel=1e-3)
    assert solver(A, X, maxiter=0, throw=False)(X)[0] == pytest.approx(2, rel=1e-2)


@pytest.mark.parametrize("guess", [noise(200_000, 1), np.eye(200_000, 1)], ids=["random", "misleading"])
def test_a_tol_that_noise_meets_bounds_only_the_residual_as_in_scipy(guess):
    A = sp.diags(np.r_[1, 0.5, np.ones(len(guess) - 2)], format="csr")
    values, vectors, info = solver(A, guess, largest=False, tol=1e-2)(guess)
    assert info.converged and np.linalg.norm(A @ vectors - values * vectors) <= 1e-2
    assert values <= scipy.sparse.linalg.lobpcg(A, guess.copy(), largest=False, tol=1e-2)[0] + 1e-2
    for tol in 1e-5, None:
        assert solver(A, guess, largest=False, tol=tol)(guess)[0] == pytest.approx(0.5)


@pytest.mark.parametrize("maxiter", [1, 3])
@pytest.mark.parametrize("largest", [False, True])
def test_short_calls_that_pass_on_their_vectors_make_progress(largest, maxiter):
    want = [100.0, 90.0] if largest else [1.0, 1.5]
    A = sp.diags(np.r_[want, [80, 70, 60] if largest else [], np.linspace(2, 10, 5000)], format="csr")
    X = noise(A.shape[0], 2)
    solve = solver(A, X, largest=largest, maxiter=maxiter, throw=False)
    for _ in range(120 // maxiter):
        values, X, _ = solve(X)
    np.testing.assert_allclose(values, want, rtol=1e-4)


def test_a_result_that_maxiter_leaves_unchecked_has_not_converged():
    want, modes = np.linalg.eigh(plate(1).toarray())
    values, _, info = solver(plate(1), modes[:, 1:2], largest=False, maxiter=4, throw=False)(modes[:, 1:2])
    assert not info.converged and info.iterations == 4 and values == pytest.approx(want[1])
    with pytest.raises(ls.RunFailed, match="in maxiter"):
        run(lambda A, X: solvers.lobpcg(A, X, largest=False, maxiter=4), plate(1), modes[:, 1:2])
