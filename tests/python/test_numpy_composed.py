"""The everyday functions that are made of others, and NumPy's own functions on traced arrays."""

import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.special
from hypothesis import given
from numpy_oracle import DTYPES, FLOATS, INTEGERS, NUMBERS, agree, arrays, assert_same, corners, run, shapes, summable

import loomsplit as ls


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("name", ["ceil", "trunc", "round", "isinf", "expm1", "log2", "log10"])
@given(data=st.data())
def test_functions_of_one_float(name, dtype, data):
    near_overflow = np.log(np.finfo(dtype).max) - np.array([1e-5, 1e-3, 0.3, 1])
    edges = [*corners(dtype), *near_overflow, 2.5, -3.5, -0.3, 2.0**23 - 0.5, 2.0**52 - 0.5, 2.0**52 + 1]
    x = np.append(data.draw(arrays(dtype, shapes())), np.array(edges, dtype))
    agree(lambda m, x: getattr(m, name)(x), x, ulps=4 if name[0] in "el" else 0)


def test_logarithms_of_whole_powers_are_exact():
    assert run(ls.log2, 2.0 ** np.arange(-1074, 1024)).tolist() == list(range(-1074, 1024))
    assert run(ls.log10, 10.0 ** np.arange(23)).tolist() == list(range(23))


@given(st.data(), st.sampled_from(INTEGERS), shapes())
def test_shifts(data, dtype, shape):
    x, counts = data.draw(arrays(dtype, shape)), data.draw(arrays(dtype, shape))
    for count in (counts, counts % 70, np.array(3, dtype)):
        agree(lambda m, x, count: m.stack([x << count, x >> count, (1 << count) + x]), x, count)


@given(st.data(), st.sampled_from(FLOATS), shapes(min_dims=1, min_side=1))
def test_functions_in_log_space(data, dtype, shape):
    x, y = (data.draw(summable(dtype, shape)) * 100 for _ in range(2))
    agree(lambda m, x, y: m.logaddexp(x, y), x, y, ulps=8)
    agree(lambda m, x, y: m.isclose(x, y, 0.1), x, y)
    x = np.nan_to_num(x, posinf=0, neginf=0)
    assert_same(run(ls.softmax, x), scipy.special.softmax(x, -1), ulps=16)
    np.testing.assert_allclose(run(ls.log_softmax, x), scipy.special.log_softmax(x, -1), rtol=1e-5, atol=1e-6)


CALLS = {
    "prod": lambda m, x: m.prod(x[:1]), "prod_axes": lambda m, x: x.prod((2, 0), keepdims=True),
    "prod_empty": lambda m, x: m.prod(x[:0], 0), "outer": lambda m, x: m.outer(x[0], x[1, 1]),
    "vdot": lambda m, x: m.vdot(x, x), "eye": lambda m, x: m.eye(3, 4, -1, x.dtype) * x,
    "tril": lambda m, x: m.tril(x, 1), "triu": lambda m, x: m.triu(x, -1), "flip": lambda m, x: m.flip(x, (0, 2)),
    "diagonals": lambda m, x: m.hstack([m.diag(a, k) for a in (x[0], x[0].T) for k in range(-5, 6)]),
    "diag": lambda m, x: m.vstack([m.diag(x[0, 0], 1), m.diag(x[0, 1], -1)]),
    "diagonal": lambda m, x: x.diagonal(1, 2, 1), "moveaxis": lambda m, x: m.moveaxis(x, (0, 1), (-1, 0)),
    "swapaxes": lambda m, x: x.swapaxes(0, -1), "diff": lambda m, x: m.diff(x, 2, 1),
    "split": lambda m, x: m.hstack([*m.split(x, 2, 2)[::-1], m.split(x, [1, 3], 2)[1]]),
    "logical_xor": lambda m, x: m.logical_xor(x[0], x[1]),
}


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", CALLS)
def test_as_in_numpy_under_either_name(name, dtype):
    x = np.random.default_rng(1).choice([-2, -1, 1, 2, 3] + [0] * (dtype == "bool"), (2, 3, 4)).astype(dtype)
    agree(CALLS[name], x)
    assert_same(run(lambda x: CALLS[name](np, x), x), CALLS[name](np, x))


@pytest.mark.parametrize("dtype", NUMBERS)
def test_moments_and_decimals(dtype):
    x = (np.arange(24).reshape(2, 3, 4) ** 2 * 1.2345).astype(dtype)
    for fn in (lambda m, x: m.var(x, 1, ddof=1), lambda m, x: x.std(), lambda m, x: x.round(2) + x.round(-1)):
        agree(fn, x, ulps=4)


def test_a_variance_of_too_few_values_is_never_negative():
    x = np.array([1.0, 2.0])
    assert ls.run_local(ls.trace(lambda x: {"y": x.var(ddof=3)}, x=x), {"x": x})["y"] == np.inf


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize(
    "formula",
    ["ij,jk", "ij,jk->ki", "bij,bjk->bik", "i,i", "i,j", "ij,ij->ij", "ijk,kl->i", "ii", "iji->ij", "ji", "iij,jk",
     "...ij,...j->...i", "i...,...", "ij, jk, kl -> il", "i,ij,j", ",i"],
)
def test_einsum(formula, dtype):
    sizes, rng = {"i": [2], "j": [3], "k": [4], "l": [5], "b": [2], "*": [2, 3], " ": []}, np.random.default_rng(0)
    terms = formula.split("->")[0].replace("...", "*").split(",")
    operands = [rng.integers(0, 4, [n for label in term for n in sizes[label]]).astype(dtype) for term in terms]
    agree(lambda m, *operands: m.einsum(formula, *operands), *operands)


@pytest.mark.parametrize("formula", ["ij", "ij,ik,k", "ijk,jk", "ij,jk->ii", "ij,jk->z", "ij,ji", "i1,jk"])
def test_a_wrong_formula_is_named(formula):
    with pytest.raises(ls.Invalid, match=formula):
        run(lambda a, b: ls.einsum(formula, a, b), np.ones((2, 3)), np.ones((3, 4)))


def test_numpys_functions_take_traced_arrays():
    def fn(_, x):
        y = np.sum(np.abs(x), axis=0) + np.ones((3, 2)) @ np.sqrt(x) - np.float64(2) * np.max(x)
        return np.where(np.arange(3) < x[0], y, np.linalg.norm(x)) / np.shape(x)[1]

    agree(fn, np.arange(6.0).reshape(2, 3) * 2, ulps=2)


@pytest.mark.parametrize(
    "fn, cause",
    [(np.linalg.eig, "linalg.eig can't"), (np.trace, "numpy.trace can't"), (np.add.reduce, "add.reduce can't"),
     (lambda x: np.zeros(3).__iadd__(x), r"a = a \+ x"), (lambda x: np.max(x, initial=0), "ls.max: .*initial")],
)
def test_numpys_other_functions_say_why_not(fn, cause):
    with pytest.raises(ls.Invalid, match=cause):
        run(fn, np.zeros(3))
