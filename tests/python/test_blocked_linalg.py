"""Dense linear algebra at the sizes where it goes by halves, by blocks, or through a tridiagonal matrix."""

import numpy as np
import pytest
import scipy.linalg
from numpy_oracle import run

import loomsplit as ls

SHAPES = [(17,), (3, 33), (101,), (397,), (513,), (2, 641)]
both_precisions = pytest.mark.parametrize("dtype", [np.float64, np.float32])


@pytest.fixture(params=[2**14, 512], ids=["written out", "in loops"])
def both_forms(request, monkeypatch):
    monkeypatch.setattr("loomsplit._program.panel_loops._MOST_WITHOUT_LOOPS", request.param)


def square(shape, dtype):
    rng = np.random.default_rng(shape)
    return (rng.normal(size=(*shape, shape[-1])) * 10.0 ** rng.integers(-12, 12)).astype(dtype)


def near(got, want, roundings):
    assert got.shape == want.shape
    assert np.abs(got - want).max() <= roundings * np.finfo(got.dtype).eps * np.abs(want).max()


def definite(a):
    return a + a.swapaxes(-1, -2).conj() + 2 * a.shape[-1] ** 0.5 * abs(a).max() * np.eye(a.shape[-1], dtype=a.dtype)


@both_precisions
@pytest.mark.parametrize("shape", SHAPES)
def test_cholesky_reads_one_triangle(shape, dtype, both_forms):
    a = definite(square(shape, dtype))
    near(run(ls.cholesky, np.where(np.tri(shape[-1]), a, dtype(np.nan))), np.linalg.cholesky(a), 10)


@pytest.mark.parametrize("size, spoiled", [(101, 77), (600, 0), (600, 300), (600, 599)])
def test_an_indefinite_matrix_gives_nan_in_the_whole_triangle(size, spoiled, both_forms):
    a = np.eye(size)
    a[spoiled, spoiled] = 0
    np.testing.assert_array_equal(run(ls.cholesky, a), np.where(np.tri(size), np.nan, 0))


def test_complex_matrices_go_by_blocks_too(both_forms):
    a = definite(square((300,), float) * (1 + 2j))
    near(run(lambda a: ls.linalg.cho_solve((ls.cholesky(a), True), a[:, :2]), a), np.eye(300, 2), 30)


@both_precisions
@pytest.mark.parametrize("shape", SHAPES)
def test_triangular_solves(shape, dtype, both_forms):
    a = definite(square(shape, dtype))
    a /= abs(a).max()
    for lower, unit, columns in [(True, False, 1), (False, False, 200), (True, True, 9), (False, True, 2)]:
        b, triangle = square(shape, dtype)[..., :columns], (np.tril if lower else np.triu)(a)
        x = run(lambda a, b: ls.solve_triangular(a, b, lower=lower, unit_diagonal=unit), a, b)
        near(np.where(np.eye(shape[-1]) * unit, dtype(1), triangle) @ x, b, 20)


@both_precisions
@pytest.mark.parametrize("shape", SHAPES)
def test_lu_has_partial_pivoting_even_if_singular(shape, dtype):
    a = square(shape, dtype)
    a[..., 5] = a[..., -3, :] = 0
    lu, order = run(ls.linalg.lu_factor, a)
    lower = np.tril(lu, -1) + np.eye(shape[-1], dtype=dtype)
    assert abs(lower).max() == 1 and (np.sort(order) == np.arange(shape[-1])).all()
    near(lower @ np.triu(lu), np.take_along_axis(a, order[..., None], -2), shape[-1])


def test_a_large_solve_and_determinant():
    a = square((701,), float)
    x, (sign, logarithm) = run(lambda a: (ls.solve(a, a[0]), ls.linalg.slogdet(a)), a)
    near(x, np.linalg.solve(a, a[0]), 1e6)
    np.testing.assert_allclose([sign, logarithm], np.linalg.slogdet(a), 1e-12)


@both_precisions
@pytest.mark.parametrize("shape", [(97, 41), (41, 97), (2053, 3), (2, 5003, 37), (110_017, 20)])
def test_qr_keeps_lapacks_signs(shape, dtype):
    a = (np.random.default_rng(shape).normal(size=shape) * np.logspace(-9, 9, shape[-1])).astype(dtype)
    (q, r), alone = run(lambda a: (ls.linalg.qr(a), ls.linalg.qr(a, "r")), a)
    np.testing.assert_array_equal(r, alone)
    for got, want in zip((q, r), np.linalg.qr(a)):
        near(got, want, 500)


def test_a_tall_matrix_with_dependent_columns_has_an_orthonormal_q():
    a = np.random.default_rng(0).normal(size=(4099, 2)) @ [[1, 0, 2, 0, 1], [0, 0, 0, 1, 1.0]]
    a[2000:] = 0
    q, r = run(ls.linalg.qr, a)
    near(q.T @ q, np.eye(5), 20)
    near(q @ np.triu(r), a, 50)


def _with_spectrum(values):
    q = np.linalg.qr(square((len(values),), float))[0]
    return q * values @ q.T


SYMMETRIC = {
    "random": lambda n: square((n,), float) + square((n,), float).T,
    "zero": lambda n: np.zeros((n, n)),
    "identity": np.eye,
    "ones": lambda n: np.ones((n, n)),
    "clusters": lambda n: _with_spectrum(np.arange(n) % 3 + 1e-14 * np.arange(n)),
    "decaying": lambda n: _with_spectrum(np.logspace(0, -30, n)),
    "wilkinson": lambda n: np.diag(abs(np.arange(n) - n // 2)) + np.eye(n, k=1) + np.eye(n, k=-1),
    "no diagonal": lambda n: np.eye(n, k=1) + np.eye(n, k=-1),
    "hilbert": scipy.linalg.hilbert,
}


@pytest.mark.parametrize("size, scale", [(25, 1e300), (67, np.float32(1e-9)), (131, 1e-250)])
@pytest.mark.parametrize("name", SYMMETRIC)
def test_eigh_and_svd(name, size, scale):
    a = SYMMETRIC[name](size)
    a = (a / max(abs(a).max(), 1e-300) * scale).astype(type(scale))
    b = np.roll(a, 3, 0)[:, 1:] if size > 25 else np.roll(a, 3, 0)
    (values, vectors), (u, s, vh) = run(lambda a, b: (ls.linalg.eigh(a), ls.linalg.svd(b, False)), a, b)
    near(values, np.linalg.eigvalsh(a), size)
    near(vectors * values @ vectors.T, a, 10 * size)
    near(s, np.linalg.svd(b, compute_uv=False), size)
    near(u * s @ vh, b, 10 * size)
    for q in (vectors, u, vh):
        near(q.T @ q, np.eye(q.shape[1]), size)


def test_graded_matrices_keep_their_small_values():
    a, scales = definite(square((40,), float)), np.logspace(-20, 20, 40)[np.random.default_rng(0).permutation(40)]
    values, singular = run(lambda a: (ls.linalg.eigvalsh(scales[:, None] * a), ls.linalg.svdvals(a)), a * scales)
    np.testing.assert_allclose(np.log([values, singular]).sum(1), np.linalg.slogdet(a)[1], rtol=1e-12)
