"""Dense linear algebra at any length and in any units, against NumPy."""

import re
from pathlib import Path

import numpy as np
import pytest
from numpy_oracle import FLOATS, run

import loomsplit as ls

FITS = {"lstsq": lambda a, y: np.linalg.lstsq(a, y, rcond=None)[0], "pinv": lambda a, y: np.linalg.pinv(a) @ y}
every_fit = pytest.mark.parametrize("fit", FITS.values(), ids=FITS)


@every_fit
@pytest.mark.parametrize("rows, end, degree", [(100_000, 100, 1), (50, 1e9, 1), (1000, 1e4, 2), (3000, 1, 5)])
def test_a_float32_fit_keeps_every_column(fit, rows, end, degree):
    a = np.vander(np.linspace(0, end, rows), degree + 1).astype("float32")
    y = (a @ (5 / a.max(0))).astype("float32")
    got = run(fit, a, y)
    assert got.dtype == np.float32
    np.testing.assert_allclose(got, fit(a, y), rtol=1e-2)


def test_pinv_keeps_the_intercept_beside_timestamps():
    a = np.stack([np.ones(100_000), 1.7e9 + 10 * np.arange(100_000)], 1)
    np.testing.assert_allclose(run(FITS["pinv"], a, a @ [5, 1e-6]), [5, 1e-6], rtol=1e-3)


@every_fit
@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("rows", [2, 9, 5000])
def test_a_column_that_only_rounding_sets_apart_is_dropped(fit, dtype, rows):
    for seed in range(5):
        a = np.random.default_rng(seed).normal(size=(rows, 2)) @ [[1, 0, 0.3], [0, 1, 0.7]]
        for a in (a, a.T):
            y = a.sum(1)
            want = np.linalg.lstsq(a, y, rcond=1e-10)[0]
            np.testing.assert_allclose(run(fit, a.astype(dtype), y.astype(dtype)), want, atol=1e-4)


def test_each_matrix_of_a_batch_has_its_own_rcond():
    a, rcond = np.stack([np.diag([1, 0.1])] * 2), np.array([0.5, 0.01])
    np.testing.assert_allclose(run(np.linalg.pinv, a, rcond), np.linalg.pinv(a, rcond))
    assert run(lambda a, rtol: ls.linalg.matrix_rank(a, rtol=rtol), a, rcond).tolist() == [1, 2]


def test_a_long_float32_column_does_not_drift():
    a = np.full((1_000_000, 1), 0.7, "float32")
    got = run(lambda a: [ls.norm(a, 2), ls.norm(a.T, "nuc"), ls.linalg.qr(a).R[0, 0], 1 / ls.linalg.qr(a).Q[-1, 0]], a)
    np.testing.assert_allclose(got, [700, 700, -700, -1000], rtol=1e-6)


@pytest.mark.parametrize("dtype, small", [("float32", 1e-22), ("float64", 1e-161), ("float32", 1e30)])
def test_det_keeps_its_digits_where_the_running_product_leaves_the_range(dtype, small):
    a = np.diag([small, -0.3 * small, 1 / small, 1 / small]).astype(dtype)
    np.testing.assert_allclose(run(np.linalg.det, a), -0.3, rtol=1e-6)


@pytest.mark.parametrize("dtype", FLOATS)
def test_the_manuals_check_stops_every_singular_solve(dtype):
    """Elimination alone can't: NumPy's also gives finite numbers for some of these."""
    page = (Path(__file__).parents[2] / "docs/researchers/solvers.md").read_text()
    advice = re.search(r'`(ls\.check\(.*?"singular"\))`', page)[1]

    def checked(a, b):
        x = ls.solve(a, b)
        eval(advice, {"ls": ls, "a": a, "b": b, "x": x, "eps": np.finfo(dtype).eps})
        return {"x": x}

    b, matrices = np.ones(3, dtype), np.random.default_rng(0).integers(-9, 10, (300, 3, 3)).astype(dtype)
    graph = ls.trace(checked, a=matrices[0], b=b)
    for a in matrices:
        if round(np.linalg.det(a)):
            np.testing.assert_allclose(a @ ls.run_local(graph, {"a": a, "b": b})["x"], b, atol=1e-3)
        a[2] = a[0] - 2 * a[1]
        with pytest.raises(ls.RunFailed, match="singular"):
            ls.run_local(graph, {"a": a, "b": b})


@pytest.mark.parametrize("weight", [1e8, 1e10])
def test_a_heavy_row_leaves_the_light_ones_their_rank(weight):
    def solutions(a, b):
        return np.linalg.lstsq(a, b, rcond=None)[0], np.linalg.pinv(a) @ b, np.linalg.pinv(a.T).T @ b

    inputs = {"a": np.float32([[weight, weight], [1, -1]]), "b": np.float32([4 * weight, 2])}
    np.testing.assert_allclose(ls.run_local(ls.trace(solutions, **inputs), inputs), [[3, 1]] * 3, rtol=1e-4)


def test_whole_numbers_have_no_rounding_to_drop():
    years = np.arange(2018.0, 2023)
    inputs = {"a": np.vander(years, 3).astype("float32"), "b": np.float32((years - 2020) ** 2)}
    found = ls.run_local(ls.trace(lambda a, b: np.linalg.lstsq(a, b, rcond=None)[0], **inputs), inputs)
    np.testing.assert_allclose(found, [1, -4040, 2020**2], rtol=1e-3)


@pytest.mark.parametrize("times, degree", [
    (np.arange(2018.25, 2023), 2), (np.arange(2020, 2023, 1 / 12), 2), (2460000.5 + np.linspace(0, 10, 50), 1),
    (np.linspace(280, 320, 200), 3), (np.linspace(0, 1, 200), 9),
])
def test_a_column_that_one_rounding_cant_explain_is_kept(times, degree):
    a, b = np.vander(times, degree + 1).astype("float32"), np.float32((times - times.mean()) ** degree)
    x, _, rank, _ = run(lambda a, b: ls.linalg.lstsq(a, b), a, b)
    want, _, wanted_rank, _ = np.linalg.lstsq(a, b, rcond=None)
    assert rank == wanted_rank == degree + 1
    np.testing.assert_allclose(x, want, rtol=1e-3)
    want = np.linalg.pinv(a)[0]
    np.testing.assert_allclose(run(lambda a: ls.linalg.pinv(a.T).T, a)[0], want, atol=1e-3 * abs(want).max())


@pytest.mark.parametrize("rows, mean", [(50, 5), (50, 50), (2000, 50)])
def test_centring_gives_dependent_columns_no_rank(rows, mean):
    x, b = np.random.default_rng(0).normal(size=(rows, 3)).astype("f"), np.arange(rows, dtype="f") % 7
    a = np.c_[x, x[:, 0] + x[:, 1], x[:, 0] - x[:, 2]] + np.float32(mean)
    inputs = {"a": a - a.mean(0, "d").astype("f"), "b": b}
    graph = ls.trace(lambda a, b: (ls.linalg.pinv(a) @ b, ls.linalg.lstsq(a, b)[0]), **inputs)
    for found in ls.run_local(graph, inputs):
        np.testing.assert_allclose(found, np.linalg.lstsq(inputs["a"], b, rcond=1e-3)[0], atol=1e-4)


@pytest.mark.parametrize("shape", [(3, 0), (0, 3), (2, 3, 0)])
def test_an_empty_matrix_has_an_empty_pseudoinverse(shape):
    a = np.zeros(shape, "f")
    assert ls.run_local(ls.trace(lambda a: ls.linalg.pinv(a), a=a), {"a": a}).shape == np.linalg.pinv(a).shape
