"""Norms and dense solvers, against NumPy and SciPy."""

import functools
import math
from fractions import Fraction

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


def fused_product(a, b):
    """Each term is added exactly to the sum so far, which is then rounded."""
    def entry(row, column):
        return functools.reduce(lambda s, xy: float(Fraction(s) + math.prod(map(Fraction, xy))), zip(row, column), 0.0)

    return np.array([[entry(row, column) for column in b.T] for row in a])


def first_half(size):
    return -(-(size // 2) // 16) * 16


def substitute(lower, x):
    if len(x) <= 16:
        for k in range(len(x)):
            x[k + 1:] -= np.outer(lower[k + 1:, k], x[k])
        return
    half = first_half(len(x))
    substitute(lower[:half, :half], x[:half])
    x[half:] -= fused_product(lower[half:, :half], x[:half])
    substitute(lower[half:, half:], x[half:])


def eliminate(a, order, first, end, most):
    """In place, of those columns. Over the `most` are halved, and the second half is updated by one product."""
    if end - first > most:
        middle = first + first_half(end - first)
        eliminate(a, order, first, middle, most)
        substitute(a[first:middle, first:middle], a[first:middle, middle:end])
        a[middle:, middle:end] -= fused_product(a[middle:, first:middle], a[first:middle, middle:end])
        return eliminate(a, order, middle, end, most)
    for k in range(first, end):
        swap = [k, k + np.abs(a[k:, k]).argmax()]
        a[swap], order[swap] = a[swap[::-1]], order[swap[::-1]]
        a[k + 1:, k] /= a[k, k]
        a[k + 1:, k + 1:end] -= np.outer(a[k + 1:, k], a[k, k + 1:end])


@pytest.mark.parametrize("n", [16, 41, 70])
def test_lu_has_the_bits_of_elimination_by_halves_and_the_pivots_of_the_plain_one(n):
    a = np.random.default_rng(0).standard_normal((n, n))
    lu, order = run(lambda a: ls.linalg.lu_factor(a)[0], a), run(lambda a: ls.linalg.lu_factor(a)[1], a)
    eliminate(by_halves := a.copy(), np.arange(n), 0, n, 16)
    eliminate(plain := a.copy(), plain_order := np.arange(n), 0, n, n)
    assert_same(lu, by_halves)
    assert_same(order, plain_order)
    assert np.abs(lu - plain).max() <= 1e-13


@pytest.mark.parametrize("dtype", [np.float64, np.complex128])
@pytest.mark.parametrize("n", [1, 2, 5, 20])
def test_what_is_not_finite_gives_numpys_numbers_or_nan(n, dtype):
    """LAPACK's builds disagree on these, but a number that is given must be every one's."""
    rng = np.random.default_rng(n)
    a = (rng.normal(size=(60, n, n)) + n * np.eye(n))[:, rng.permutation(n)].astype(dtype)
    for matrix in a[1:]:
        matrix.view(np.float64).flat[rng.integers(matrix.nbytes // 8, size=2)] = rng.choice([np.nan, np.inf, -np.inf])
    b = rng.normal(size=(60, n, 1)).astype(dtype)
    x = run(ls.solve, a, b)
    assert np.isfinite(x[0]).all()
    np.testing.assert_allclose(x[np.isfinite(x)], np.linalg.solve(a, b)[np.isfinite(x)], atol=1e-9)
    if dtype == np.complex128:
        assert np.isnan(x[1:]).all() and np.isnan(run(ls.linalg.inv, a)[1:]).all()
        return
    for factor in (lambda a: ls.linalg.qr(a).Q, lambda a: ls.linalg.qr(a).R, lambda a: ls.linalg.svd(a).U):
        assert np.isnan(run(factor, a)).all((1, 2)).tolist() == [False] + [True] * 59
    is_nan = np.isnan(run(lambda a: ls.linalg.lu_factor(a)[0], a))
    assert is_nan.any((1, 2)).tolist() == is_nan.all((1, 2)).tolist()
    assert run(lambda a, b: ls.linalg.lstsq(a, b)[2], a[1], b[1]) == 0
    with pytest.raises(ls.RunFailed, match="has no rank"):
        run(ls.linalg.matrix_rank, a)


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
