"""Norms and dense solvers, against NumPy and SciPy."""

import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.linalg
from hypothesis import given
from numpy_oracle import FLOATS, agree, assert_same, run

import loomsplit as ls


@st.composite
def systems(draw):
    """Well-conditioned matrices that need pivoting, and right-hand sides."""
    rng = np.random.default_rng(draw(st.integers(0, 2**32)))
    dtype, n = draw(st.sampled_from(FLOATS)), draw(st.integers(1, 6) | st.integers(15, 50))
    batch = draw(st.sampled_from([(), (2,), (2, 3)]))
    a = (rng.random((*batch, n, n)) + n * np.eye(n))[..., rng.permutation(n), :]
    b = rng.random(draw(st.sampled_from([(n,), (n, 1), (n, 19), (*batch, n, 2)])))
    return a.astype(dtype), b.astype(dtype)


def assert_near(got, want, dtype):
    assert (got.dtype, got.shape) == (dtype, np.shape(want))
    np.testing.assert_allclose(got, want, rtol=0, atol=200 * np.finfo(dtype).eps * np.abs(want).max())


def numpy_solve(a, b):
    return np.linalg.inv(a.astype("float64")) @ b


@given(systems())
def test_solve_inv_and_det(system):
    a, b = system
    assert_near(run(ls.solve, a, b), numpy_solve(a, b), a.dtype)
    assert_near(run(ls.linalg.inv, a), np.linalg.inv(a), a.dtype)
    assert_near(run(ls.linalg.det, a / a.shape[-1]), np.linalg.det(a / a.shape[-1]), a.dtype)
    assert_near(run(lambda a: ls.stack(ls.linalg.slogdet(a)), a), np.stack(np.linalg.slogdet(a)), a.dtype)


@given(systems(), st.booleans())
def test_cholesky_reads_one_triangle(system, upper):
    a, b = system
    a = a @ a.swapaxes(-1, -2)
    half, want = (np.triu(a), np.linalg.cholesky(a).swapaxes(-1, -2)) if upper else (np.tril(a), np.linalg.cholesky(a))
    factor = run(lambda a: ls.cholesky(a, upper=upper), half)
    assert_near(factor, want, a.dtype)
    assert_near(run(lambda c, b: ls.linalg.cho_solve((c, not upper), b), factor, b), numpy_solve(a, b), a.dtype)


@given(systems(), st.sampled_from([0, "T"]), st.booleans(), st.booleans())
def test_solve_triangular(system, trans, lower, unit):
    a, b = system
    n = a.shape[-1]
    a = a / (4 * n) + 2 * np.eye(n, dtype=a.dtype)
    inverses = [scipy.linalg.solve_triangular(one, np.eye(n), trans, lower, unit) for one in a.reshape(-1, n, n)]
    got = run(lambda a, b: ls.solve_triangular(a, b, trans, lower, unit), a, b)
    assert_near(got, np.reshape(inverses, a.shape) @ b, a.dtype)


@pytest.mark.parametrize("n", [16, 41])
def test_lu_has_the_pivots_of_plain_elimination_and_if_small_its_bits(n):
    a = np.random.default_rng(0).standard_normal((n, n))
    want, order = a.copy(), np.arange(n)
    for k in range(n):
        swap = [k, k + np.abs(want[k:, k]).argmax()]
        want[swap], order[swap] = want[swap[::-1]], order[swap[::-1]]
        want[k + 1:, k] /= want[k, k]
        want[k + 1:, k + 1:] -= np.outer(want[k + 1:, k], want[k, k + 1:])
    assert np.abs(run(lambda a: ls.linalg.lu_factor(a)[0], a) - want).max() <= (0 if n <= 16 else 1e-13)
    assert_same(run(lambda a: ls.linalg.lu_factor(a)[1], a), order)


def test_a_bad_matrix_spoils_only_its_own_result():
    a = np.array([[[1.0, 2], [2, 4]], [[4, 0], [0, 9]]])
    x, factor = run(ls.solve, a, np.ones(2)), run(ls.cholesky, a)
    assert not np.isfinite(x[0]).any() and x[1].tolist() == [1 / 4, 1 / 9]
    assert_same(factor, [[[np.nan, 0], [np.nan, np.nan]], [[2, 0], [0, 3]]])
    assert run(ls.linalg.det, a).tolist() == [0, 36]
    assert run(ls.solve, np.zeros((0, 0)), np.zeros(0)).shape == (0,)


@pytest.mark.parametrize("shapes", [[(2, 3), (2,)], [(3, 3), (2,)], [(3,), (3,)], [(2, 3, 3), (4, 3, 1)], [(3, 3), ()]])
def test_wrong_shapes_are_named(shapes):
    with pytest.raises(ls.Invalid, match="solve needs shapes"):
        run(ls.solve, *map(np.ones, shapes))


@pytest.mark.parametrize("dtype", [*FLOATS, "int32"])
@pytest.mark.parametrize("keepdims", [False, True])
def test_norm(dtype, keepdims):
    x = (np.arange(24).reshape(2, 3, 4) - 7).astype(dtype)
    cases = [(None, None), *((ord, 1) for ord in (None, 0, 1, 2, 3, np.inf, -np.inf))]
    for ord, axis in cases + [(ord, (2, 0)) for ord in (None, "fro", 1, -1, np.inf, -np.inf)]:
        agree(lambda m, x: m.linalg.norm(x, ord, axis, keepdims), x, ulps=4)
    with pytest.raises(ls.Invalid, match="no norm of order 3"):
        run(lambda x: ls.norm(x[0], 3), x)


def test_scipys_list_of_swaps_is_refused():
    a, b = np.array([[1.0, 2, 0], [3, 1, 1], [0, 9, 4]]), np.ones(3)
    with pytest.raises(ls.RunFailed, match="list of swaps"):
        run(lambda b: ls.linalg.lu_solve(scipy.linalg.lu_factor(a), b), b)
    assert_same(run(lambda b: ls.linalg.lu_solve(scipy.linalg.lu_factor(2 * np.eye(3)), b), b), b / 2)


def test_a_determinant_may_leave_the_range_midway():
    diagonals = [[1e200, -1e200, 1e-300], [1e-200, 1e-200, 1e300], [1e200, 1e200, 0], [1, 0, 2]]
    a = np.array([np.diag(diagonal) for diagonal in diagonals])
    np.testing.assert_allclose(run(ls.linalg.det, a), [-1e100, 1e-100, 0, 0], 1e-12)
