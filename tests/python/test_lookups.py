"""`searchsorted`, `interp`, `cross` and `meshgrid` against NumPy's."""

import itertools

import numpy as np
import pytest
from numpy_oracle import agree, run

import loomsplit as ls

SPECIAL = [np.nan, np.inf, -np.inf, 0.0, -0.0]


@pytest.mark.parametrize("dtype", ["float64", "float32", "float16", "int64", "int32", "int8", "uint64", "bool"])
@pytest.mark.parametrize("size", [0, 1, 2, 7, 64, 101])
def test_searchsorted(size, dtype):
    rng = np.random.default_rng(size)
    pool = np.r_[rng.integers(-20, 20, 30), SPECIAL] if "float" in dtype else rng.integers(-20, 20, 30)
    table, values = rng.choice(pool, size).astype(dtype), rng.choice(pool, (7, 13)).astype(dtype)
    for side in ("left", "right"):
        agree(lambda xp, a, v: xp.searchsorted(a, v, side), np.sort(table), values)
        agree(lambda xp, a, v: np.searchsorted(a, v[0, 0], side, xp.argsort(a)), table, values)


def test_a_sorter_does_not_count_from_the_end():
    with pytest.raises(ls.RunFailed, match="negative index"):
        run(lambda a, sorter: ls.searchsorted(a, 1, sorter=sorter), np.arange(2), np.array([0, -1]))


@pytest.mark.parametrize("seed", range(40))
def test_interp(seed):
    rng = np.random.default_rng(seed)
    size, scale, dtype = rng.choice([1, 2, 5, 31]), 10.0 ** rng.integers(-20, 20), [np.float64, np.float32][seed % 2]
    knots, values = (np.sort(rng.integers(-40, 40, size)) * scale).astype(dtype), rng.normal(size=size).astype(dtype)
    points = np.r_[knots, rng.uniform(-50, 50, 99) * scale].astype(dtype)
    wild = np.where(rng.random(size) < 0.4, rng.choice(SPECIAL, size), values)
    agree(lambda xp, *given: xp.interp(*given), np.r_[points, SPECIAL], knots, wild)
    agree(lambda xp, *given: np.interp(*given, left=-7, right=np.nan), points.reshape(-1, 1), knots, values)
    turns = rng.uniform(-9, 9, size), values + 1j * values[::-1]
    got = run(lambda *given: ls.interp(*given, period=-2.5), points / scale, *turns)
    np.testing.assert_allclose(got, np.interp(points / scale, *turns, period=-2.5), atol=1e-14)


@pytest.mark.parametrize("period", [None, 3.0, np.inf])
@pytest.mark.parametrize("size", [2, 3])
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_interp_on_every_table_of_special_values(size, period):
    points = np.array([-np.inf, -4, -1, 0.5, 1.25, 4, np.inf, np.nan])
    graph = ls.trace(lambda xp, fp: ls.interp(points, xp, fp, period=period), xp=np.ones(size), fp=np.ones(size))
    for xp in map(np.array, itertools.combinations([-np.inf, -1, 1.25, np.inf, np.nan], size)):
        for fp in map(np.array, itertools.product([-np.inf, 1.0, 2.5, np.inf, np.nan], repeat=size)):
            try:
                got = ls.run_local(graph, {"xp": xp, "fp": fp})
            except ls.RunFailed as error:
                assert "NaN in xp" in str(error) and (period or np.isnan(xp).any())
                assert period == np.inf or not np.isfinite(xp).all()
            else:
                assert not np.isnan(xp).any()
                np.testing.assert_allclose(got, np.interp(points, xp, fp, period=period), atol=1e-14)


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.int32, np.complex128])
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_cross(dtype):
    a, b = (np.random.default_rng(0).integers(-9, 9, shape).astype(dtype) for shape in [(5, 1, 3), (4, 3)])
    for first, second in [(3, 3), (2, 3), (3, 2), (2, 2)]:
        agree(lambda xp, a, b: xp.cross(a[..., :first], b[..., :second]), a, b, signed_zeros=False)
    agree(lambda xp, b: np.cross(b.T, b.T[::-1], axis=0), b)
    agree(lambda xp, a, b: xp.cross(a, b.T, axisb=0, axisc=1), a, b)


@pytest.mark.parametrize("count", range(1, 5))
@pytest.mark.parametrize("options", [{}, {"indexing": "ij"}, {"sparse": True}])
def test_meshgrid(count, options):
    lines = [np.arange(2.0), np.arange(3), np.ones((2, 2), np.float32), np.float64(5)][:count]
    grids = run(lambda *x: np.meshgrid(*x, **options), *lines)
    for got, want in zip(grids, np.meshgrid(*lines, **options), strict=True):
        np.testing.assert_array_equal(got, want, strict=True)


@pytest.mark.parametrize("fn, message", [
    (lambda x: ls.searchsorted(x, 1, "middle"), "side must be"),
    (lambda x: ls.searchsorted(x[None], 1), "needs one axis"),
    (lambda x: ls.interp(1, x, x[1:]), "of one shape"),
    (lambda x: ls.interp(1, x[:0], x[:0]), "of one shape"),
    (lambda x: ls.interp(1, x, x, period=0), "can't be 0"),
    (lambda x: ls.cross(x, x), "2 or 3 elements"),
    (lambda x: ls.meshgrid(x, indexing="ji"), "indexing must be"),
])
def test_bad_arguments_are_refused(fn, message):
    with pytest.raises(ls.Invalid, match=message):
        ls.trace(fn, x=np.ones(4))
