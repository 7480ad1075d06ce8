import itertools
import operator

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given
from numpy_oracle import DTYPES, FLOATS, INTEGERS, NUMBERS, agree, arrays, assert_same, corners, run, shapes

import loomsplit as ls

ARITHMETIC = ["add", "sub", "mul", "truediv", "floordiv", "mod"]
COMPARISONS = ["lt", "le", "gt", "ge", "eq", "ne"]
BITWISE = ["and_", "or_", "xor"]


def broadcastable(data, *dtypes):
    mixed = hnp.mutually_broadcastable_shapes(num_shapes=len(dtypes), min_side=0, max_side=3, max_dims=3)
    chosen = data.draw(mixed.map(lambda drawn: drawn.input_shapes) | shapes().map(lambda shape: [shape] * len(dtypes)))
    return [data.draw(arrays(dtype, shape)) for dtype, shape in zip(dtypes, chosen)]


def is_defined(name, *dtypes):
    if name in BITWISE:
        return not set(dtypes) & set(FLOATS)
    return name != "sub" or set(dtypes) != {"bool"}


@pytest.mark.parametrize("name", ARITHMETIC + COMPARISONS + BITWISE)
def test_operators_on_all_pairs_of_corners(name):
    for left, right in itertools.product(DTYPES, DTYPES):
        a, b = np.array(corners(left), left)[:, None], np.array(corners(right), right)
        if is_defined(name, left, right):
            agree(lambda _, a, b: getattr(operator, name)(a, b), a, b)
        else:
            with pytest.raises(ls.Invalid, match="doesn't take"):
                run(getattr(operator, name), a, b)


@pytest.mark.parametrize(
    "name, dtype", [case for case in itertools.product(ARITHMETIC + COMPARISONS + BITWISE, DTYPES) if is_defined(*case)]
)
@given(data=st.data())
def test_operators(name, dtype, data):
    agree(lambda _, a, b: getattr(operator, name)(a, b), *broadcastable(data, dtype, dtype))


@pytest.mark.parametrize("name", ARITHMETIC + COMPARISONS)
def test_python_scalars_are_weak_and_numpy_scalars_are_not(name):
    function = getattr(operator, name)
    for dtype, scalar in itertools.product(DTYPES, [3, -0.1, True, np.float64(0.1), np.int64(3), np.float32(0.1)]):
        if is_defined(name, dtype, np.asarray(scalar).dtype.name):
            x = np.array(corners(dtype), dtype)
            agree(lambda _, x: function(x, scalar), x)
            agree(lambda _, x: function(scalar, x), x)


def test_an_integer_that_int32_cannot_hold():
    x = np.array([0, 2**31 - 1], np.int32)
    assert run(lambda x: x < 2**32, x).all()
    assert_same(run(lambda x: x / 2**32, x), x.astype(np.float64) / 2**32)
    with pytest.raises(ls.Invalid, match="4294967296 is out of range for int32"):
        run(lambda x: x + 2**32, x)


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data())
def test_choosing(dtype, data):
    condition, a, b, c = broadcastable(data, data.draw(st.sampled_from(DTYPES)), dtype, dtype, dtype)
    agree(lambda m, *values: m.where(*values), condition, a, b)
    for name in ("minimum", "maximum", "logical_and", "logical_or"):
        agree(lambda m, a, b: getattr(m, name)(a, b), a, b, signed_zeros=False)
    # NumPy 1.24's own clip ignores a bound that is NaN.
    assert_same(run(ls.clip, a, b, c), np.minimum(np.maximum(a, b), c), signed_zeros=False)


@pytest.mark.parametrize("dtype", FLOATS)
@given(data=st.data())
def test_float_power(dtype, data):
    a, b = broadcastable(data, dtype, dtype)
    b = np.where(b == 0.5, np.asarray(0.25, dtype), b)  # NumPy 2 turns a lone exponent of 0.5 into a square root
    agree(lambda m, a, b: m.power(a, b), a, b, ulps=4)
    agree(lambda m, a: a**2, a.ravel())
    agree(lambda m, a: a**0.5, a.ravel())


@pytest.mark.parametrize("dtype", INTEGERS)
@given(data=st.data())
def test_integer_power_wraps(dtype, data):
    a, b = broadcastable(data, dtype, dtype)
    agree(lambda m, a, b: m.power(a, b & 127), a, b)


def test_a_negative_integer_exponent_fails_the_run():
    with pytest.raises(ls.RunFailed, match="pow"):
        run(operator.pow, np.array([2]), np.array([-1]))


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data())
def test_exact_functions(dtype, data):
    x = data.draw(arrays(dtype, shapes()))
    names = ["abs", "isnan", "isfinite", "logical_not"] + (["floor"] if dtype in FLOATS else ["invert"])
    for name in names + (["negative", "sign", "sqrt", "square"] if dtype in NUMBERS else []):
        agree(lambda m, x: getattr(m, name)(x), x)


@pytest.mark.parametrize("dtype", NUMBERS)
@pytest.mark.parametrize("name", ["exp", "log", "log1p", "tanh", "sin", "cos"])
@given(data=st.data())
def test_rounded_functions(name, dtype, data):
    x = data.draw(arrays(dtype, shapes()) | st.just(np.array(corners(dtype), dtype)))
    agree(lambda m, x: getattr(m, name)(x), x, ulps=6)


@pytest.mark.parametrize("source", DTYPES)
@given(data=st.data())
def test_casts(source, data):
    x = data.draw(arrays(source, shapes()))
    for target in DTYPES:
        undefined_in_numpy = source in FLOATS and target in INTEGERS
        defined = np.where(np.abs(x) < np.iinfo(target).max / 2, x, 0).astype(source) if undefined_in_numpy else x
        agree(lambda _, x: x.astype(target), defined)


@pytest.mark.parametrize("dtype", NUMBERS)
@given(data=st.data(), count=st.integers(1, 13))
def test_add_n_adds_neighbours_level_by_level(dtype, data, count):
    shape = data.draw(shapes())
    level = terms = [data.draw(arrays(dtype, shape)) for _ in range(count)]
    with np.errstate(all="ignore"):
        while len(level) > 1:
            level = [a + b for a, b in zip(level[::2], level[1::2])] + level[len(level) // 2 * 2:]
    assert_same(run(lambda *terms: ls.add_n(terms), *terms), level[0])


def test_nans_leave_a_run_with_one_bit_pattern():
    odd = np.array([0xFFF8000000000123, 0x7FF8000000000001], np.uint64).view(np.float64)
    assert run(lambda x: x, odd).tobytes() == np.full(2, np.nan).tobytes()
