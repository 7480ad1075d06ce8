"""QR, eigenvalues, singular values and special functions, against NumPy and SciPy."""

import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.special
from hypothesis import given
from numpy_oracle import FLOATS, agree, assert_same, corners, run

import loomsplit as ls


@st.composite
def matrices(draw, square=False):
    """Of any rank and scale, with graded columns, and with repeated values."""
    rng, dtype = np.random.default_rng(draw(st.integers(0, 2**32))), draw(st.sampled_from(FLOATS))
    sizes = st.integers(0, 5) | st.integers(17, 40)
    batch, m = draw(st.sampled_from([(), (2,)])), draw(sizes)
    n, rank = m if square else draw(sizes), draw(sizes)
    a = rng.normal(size=(*batch, m, rank)) @ rng.normal(size=(rank, n))
    a = draw(st.sampled_from([a, a * 0.3 ** np.arange(n), np.round(a / 4), np.ones_like(a)]))
    return (a * draw(st.sampled_from([1, 1e25, 1e-25]))).astype(dtype)


def assert_near(got, want, like):
    assert (got.dtype, got.shape) == (like.dtype, np.shape(want))
    np.testing.assert_allclose(got, want, rtol=0, atol=300 * np.finfo(like.dtype).eps * np.abs(want).max(initial=0))


def assert_orthonormal(q):
    gram = q.swapaxes(-1, -2) @ q
    assert_near(gram, np.broadcast_to(np.eye(q.shape[-1]), gram.shape), q)


@given(matrices(), st.sampled_from(["reduced", "complete"]))
def test_qr(a, mode):
    q, r = run(lambda a: np.linalg.qr(a, mode), a)
    assert (q.shape, r.shape) == tuple(x.shape for x in np.linalg.qr(a, mode))
    assert_orthonormal(q)
    assert_near(q @ r, a, a)
    assert not np.tril(r, -1).any()


def test_qr_has_numpys_signs():
    a = np.random.default_rng(0).normal(size=(2, 5, 5))
    for got, want in zip(run(ls.linalg.qr, a), np.linalg.qr(a)):
        assert_near(got, want, a)


@given(matrices(square=True), st.sampled_from("LU"))
def test_eigh_reads_one_triangle(a, triangle):
    values, vectors = run(lambda a: np.linalg.eigh(a, triangle), a)
    assert_near(values, np.linalg.eigvalsh(a, triangle), a)
    assert_orthonormal(vectors)
    part = np.tril if triangle == "L" else np.triu
    assert_near(part(vectors * values[..., None, :] @ vectors.swapaxes(-1, -2)), part(a), a)


@given(matrices(), st.booleans())
def test_svd(a, full):
    u, s, vh = run(lambda a: np.linalg.svd(a, full), a)
    wanted = np.linalg.svd(a, full)
    assert (u.shape, vh.shape) == (wanted[0].shape, wanted[2].shape)
    assert_near(s, wanted[1], a)
    assert_orthonormal(u)
    assert_orthonormal(vh.swapaxes(-1, -2))
    assert_near(u[..., :s.shape[-1]] * s[..., None, :] @ vh[..., :s.shape[-1], :], a, a)


@pytest.mark.parametrize("m, n, rank", [(9, 4, 4), (4, 9, 4), (9, 6, 2), (3, 3, 0)])
@pytest.mark.parametrize("sides", [(), (2,)])
def test_least_squares_and_what_else_comes_from_singular_values(m, n, rank, sides):
    rng = np.random.default_rng(0)
    a, b = rng.normal(size=(m, rank)) @ rng.normal(size=(rank, n)), rng.normal(size=(m, *sides))
    (x, residuals, found, _), want = run(ls.linalg.lstsq, a, b), np.linalg.lstsq(a, b, rcond=None)[0]
    assert_near(x, want, a)
    np.testing.assert_allclose(residuals, np.atleast_1d(((b - a @ want) ** 2).sum(0)), atol=1e-20)
    assert found == rank == run(ls.linalg.matrix_rank, a)
    assert_near(run(ls.linalg.pinv, a), np.linalg.pinv(a), a)
    for order in (2, "nuc"):
        assert_near(run(lambda a: ls.norm(a, order), a), np.linalg.norm(a, order), a)


@pytest.mark.parametrize("bad", [np.nan, np.inf])
def test_what_is_not_finite_gives_nan(bad):
    a = np.array([[1.0, 2], [bad, 3]])
    for function in (ls.linalg.eigvalsh, ls.linalg.svdvals, ls.linalg.pinv, lambda a: ls.linalg.qr(a).Q):
        assert np.isnan(run(function, a)).all()


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("function", [
    np.tan, np.arcsin, np.arccos, np.arctan, np.arcsinh, np.arccosh, np.cbrt, scipy.special.erf, scipy.special.erfc,
    scipy.special.gammaln,
], ids=lambda function: function.__name__)
def test_functions(function, dtype):
    rng = np.random.default_rng(0)
    anywhere = rng.normal(size=500) * 10 ** rng.uniform(-30, 30, 500)
    x = np.concatenate([corners(dtype), rng.uniform(-5, 5, 500), anywhere]).astype(dtype)
    ulps = {"erfc": 600, "gammaln": 600}.get(function.__name__, 4)  # In SciPy's tail, and near a root.
    if function is scipy.special.gammaln:
        x = x[(x > -1) & (x != 5e-324)]
    with np.errstate(all="ignore"):
        assert_same(run(function, x), function(x.astype("float64")).astype(dtype), ulps)


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("name", ["arctan2", "hypot"])
def test_functions_of_two(name, dtype):
    x = np.array([*corners(dtype), 3, -4], dtype)
    agree(lambda m, a, b: getattr(m, name)(a, b), x[:, None], x, ulps=2)


@pytest.mark.parametrize("name", ["sum", "prod", "cumsum", "mean", "var", "std"])
@pytest.mark.parametrize("given_as, wanted", [("float32", "float64"), ("int32", "float32"), ("bool", "float64")])
def test_a_reduction_takes_a_dtype(name, given_as, wanted):
    x = np.arange(8).reshape(2, 4).astype(given_as)
    agree(lambda _, x: getattr(np, name)(x, axis=1, dtype=wanted), x, ulps=2)
    agree(lambda _, x: getattr(x, name)(1, wanted), x, ulps=2)


def test_a_negative_rcond_means_the_precision():
    a, b = np.diag([2.0, 0]), np.ones(2)
    assert_same(run(lambda a, b: ls.linalg.lstsq(a, b, rcond=-1)[0], a, b), np.linalg.lstsq(a, b, rcond=-1)[0])


def test_lgamma_overflows_no_sooner_than_its_value():
    x = np.array([4.03e36, 4.04e36, 4.08e36, 4.09e36, np.inf, 0, -3], "float32")
    with np.errstate(over="ignore"):
        assert_same(run(ls.lgamma, x), scipy.special.gammaln(x.astype(float)).astype("float32"), ulps=2)
