"""Scalars, arrays without axes, and inputs that would lose their meaning."""

from functools import partial

import numpy as np
import pytest
from numpy_oracle import numpy_2_promotion

import loomsplit as ls

X = np.arange(1.0, 4.0)


def assert_same(got, want):
    np.testing.assert_array_equal(got, np.asarray(want), strict=True)


def local(fn, **inputs):
    return ls.run_local(ls.trace(fn, **inputs), inputs)


@pytest.mark.parametrize("like, exact", [
    ("float64", 2**53), ("float32", 2**24), ("float16", 2048), ("complex64", -(2**24)), ("float64", 2**80),
])
def test_an_integer_scalar_must_be_exact(like, exact):
    graph = ls.trace(lambda x: x, x=np.zeros((), like))
    assert ls.run_local(graph, {"x": exact}) == exact
    for number in (exact + (1 if exact > 0 else -1), 10**400):
        with pytest.raises(ls.Invalid, match="the input 'x'.*(rounded|out of range)"):
            ls.run_local(graph, {"x": number})


@pytest.mark.parametrize("wrap", [
    lambda n: [[n, 0.5]], lambda n: ((0.5, n),), lambda n: [[np.int64(n), np.float32(1)]], lambda n: [[2**10 * n, -1]],
])
def test_an_integer_in_a_list_must_be_exact(wrap):
    graph = ls.trace(lambda x: x, x=np.zeros((1, 2)))
    assert ls.run_local(graph, {"x": wrap(2**53)}).max() >= 2**53
    with pytest.raises(ls.Invalid, match="would be rounded"):
        ls.run_local(graph, {"x": wrap(2**53 + 1)})


class Wrapped:
    """As Pint's quantities are."""

    magnitude, units, shape, dtype = X, "km", X.shape, X.dtype

    def __array__(self, dtype=None, copy=None):
        return X


class Subclass(np.ndarray):
    """As those of `quantities` are."""

    magnitude, units = X, "km"


class Labelled:
    __module__, data, __array__ = "xarray.core.dataarray", Wrapped(), Wrapped.__array__


@pytest.mark.parametrize("value", [Wrapped(), X.view(Subclass), Labelled(), [Wrapped()]])
def test_units_are_refused(value):
    with pytest.raises(ls.Invalid, match="has units"):
        ls.run_local(ls.trace(lambda x: x, x=X), {"x": value})
    with pytest.raises(ls.Invalid, match="has units"):
        ls.trace(lambda x: x + value, x=X)


@pytest.mark.parametrize("x, c", [
    (np.uint8([200]), 100), (np.float32([1]), 0.1), (np.float16([1]), 3), (np.float32([1]), 1j), (np.int32([1]), 0.5),
    (np.float32([1]), np.float64(0.1)), (np.int8([1]), True),
])
def test_a_python_scalar_gives_way_as_an_argument_too(x, c):
    with numpy_2_promotion():
        assert_same(local(lambda x, c: x + c * 2 + c, x=x, c=c), x + c * 2 + c)


@pytest.mark.parametrize("function", [np.rint, np.fabs])
@pytest.mark.parametrize("dtype", ["int16", "int32", "uint64", "float16"])
def test_functions_that_numpy_has_only_for_floats(function, dtype):
    x = np.array([100, 7], dtype)
    assert_same(local(lambda x: function(x), x=x), function(x))


@pytest.mark.parametrize("decimals", [308, 320, -320])
def test_rounding_past_the_range_of_floats(decimals):
    with np.errstate(all="ignore"):
        assert_same(local(lambda x: np.round(x, decimals), x=X + 1), np.round(X + 1, decimals))


def test_the_deviation_of_halves_is_rounded_once():
    assert_same(local(lambda x: x.std(), x=np.float16([0, 600])), np.float16(300))


@pytest.mark.parametrize("dtype", ["float32", "float16"])
@pytest.mark.parametrize("bounds", [(0, 1, 0.01), (0.1, 1, 0.3), (2, -1, -0.1), (1, 0, 0.5), (0, 0.7, 0.1)])
def test_arange_with_narrow_bounds(bounds, dtype):
    narrow = np.array(bounds, dtype)
    with numpy_2_promotion():
        assert_same(local(lambda: ls.arange(*narrow)), np.arange(*narrow))


def aliased(make):
    def fn(x):
        other = first = make(x)
        other += x[1]
        return first

    return fn


@pytest.mark.parametrize("make", [
    lambda x: np.zeros_like(x[0]), lambda x: np.full_like(x[0], 2), lambda x: np.copy(x[0]), lambda x: x[0, ...].copy(),
    lambda x: np.ones_like(x[0]).astype("float32"), lambda x: np.tensordot(x, x, 1),
    lambda x: np.where(x[0] > 0, x[0], 0.0), lambda x: (np if isinstance(x, np.ndarray) else ls).asarray(x[0]),
    lambda x: x[0][...], lambda x: np.pad(x[0], 0),
])
def test_an_array_without_axes_is_changed_in_place(make):
    assert aliased(make)(X.copy()) != make(X)
    with pytest.raises(ls.Invalid, match="would change this"):
        local(aliased(make), x=X)


@pytest.mark.parametrize("make", [
    lambda x: x[0], lambda x: x[0, ...][()], lambda x: +x[0], lambda x: +np.zeros_like(x[0]), lambda x: x[0].copy(),
    lambda x: x[0].conj(), np.sum, np.prod, np.std, np.linalg.norm, lambda x: x @ x, lambda x: np.vdot(x, x),
    lambda x: np.dot(x, x).astype("float32"), lambda x: np.inner(x, x), lambda x: np.einsum("i,i", x, x),
    lambda x: np.linalg.det(np.diag(x)), lambda x: np.take(x, 0), lambda x: np.isnan(x.argmax()) * 1.0, np.mean,
    lambda x: np.trunc(x[0]), lambda x: np.clip(x[0], 0, 1), lambda x: np.where(x[0] > 0, x[0], 0.0) * 2,
])
def test_a_scalar_is_only_replaced(make):
    np.testing.assert_allclose(local(aliased(make), x=X), aliased(make)(X.copy()))


def test_the_conjugate_of_a_real_array_is_that_array():
    def fn(conjugate, x):
        y = conjugate(x)
        y += 1
        return x

    assert_same(local(lambda x: fn(np.conj, x), x=X), X)
    with pytest.raises(ls.Invalid, match="would change this"):
        local(lambda x: fn(lambda x: x.conj(), x), x=X)


@pytest.mark.parametrize("fn", [np.inner, np.dot, lambda x, n: np.tensordot(x, n, 0), partial(np.einsum, "i,")])
def test_a_product_takes_a_python_integer_as_an_array(fn):
    assert_same(local(lambda x: fn(x, 100), x=np.int8([100, 2])), np.int64([10000, 200]))


@pytest.mark.parametrize("function", [np.isclose, np.hypot, np.arctan2, np.logaddexp, np.copysign])
def test_a_python_integer_need_not_fit_where_numpy_makes_floats(function):
    inputs = {"x": np.uint8([1, 2]), "n": -1000}
    found = ls.run_local(ls.trace(lambda x, n: function(x, n), **inputs), inputs)
    np.testing.assert_allclose(found, function([1.0, 2.0], -1000.0), rtol=1e-6)


def test_a_python_bound_need_not_fit_the_other():
    inputs = {"x": np.uint8(1), "n": 1000}
    assert ls.run_local(ls.trace(lambda x, n: ls.fori_loop(x, n, lambda i, k: k + 1, 0), **inputs), inputs) == 999
