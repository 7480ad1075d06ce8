"""Small and unsigned integers, and halves, against NumPy."""

import itertools
import operator

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given
from numpy_oracle import DTYPES, draw_axis, numpy_2_promotion, run, shapes

import loomsplit as ls

INTEGERS = ["int8", "int16", "uint8", "uint16", "uint32", "uint64"]
NARROW = INTEGERS + ["float16"]
ARITHMETIC = ["add", "sub", "mul", "truediv", "floordiv", "mod"]
COMPARISONS = ["lt", "le", "gt", "ge", "eq", "ne"]
BITWISE = ["and_", "or_", "xor", "lshift", "rshift"]
EVERY_HALF = np.arange(2**16, dtype=np.uint16)


def corners(dtype):
    if dtype == "bool":
        return np.array([False, True])
    if np.dtype(dtype).kind == "f":
        info = np.finfo(dtype)
        return np.array([0, -0.0, 1, -1, 0.1, 7, np.inf, -np.inf, np.nan, info.max, info.smallest_subnormal], dtype)
    info = np.iinfo(dtype)
    middle = [info.max // 2, info.max // 2 + 1, info.max // 3, info.bits - 1, info.bits, info.bits + 1]
    return np.array([0, 1, 2, 3, 7, *middle, info.max - 1, info.max, info.min] + [-1, -2] * (info.min < 0), dtype)


def arrays(dtype, shape):
    return hnp.arrays(dtype, shape, elements=st.sampled_from(list(corners(dtype))) | hnp.from_dtype(np.dtype(dtype)))


def assert_same(got, want):
    want = np.asarray(want)
    assert (got.dtype, got.shape) == (want.dtype, want.shape)
    np.testing.assert_array_equal(got, want)


def agree(fn, *values):
    with numpy_2_promotion():
        want = fn(np, *values)
    assert_same(run(lambda *symbols: fn(ls, *symbols), *values), want)


@pytest.mark.parametrize("name", ARITHMETIC + BITWISE)
def test_operators_on_all_pairs_of_corners(name):
    for left, right in itertools.product(NARROW, NARROW + DTYPES):
        if name in ARITHMETIC or np.promote_types(left, right).kind != "f":
            agree(lambda _, a, b: getattr(operator, name)(a, b), corners(left)[:, None], corners(right))


@pytest.mark.parametrize("name", COMPARISONS)
def test_integers_compare_exactly_whatever_their_dtypes(name):
    compare = getattr(operator, name)
    for left, right in itertools.product(INTEGERS + ["int64", "bool"], repeat=2):
        a, b = corners(left)[:, None], corners(right)
        assert_same(run(compare, a, b), compare(a.astype(object), b.astype(object)))
    for dtype, number in itertools.product(INTEGERS, [-1, 0, 300, 2**32, 2**63 - 1]):
        x = corners(dtype)
        assert_same(run(lambda x: compare(x, number), x), compare(x.astype(object), number))
        assert_same(run(lambda x: compare(number, x), x), compare(number, x.astype(object)))
    agree(lambda _, a, b: compare(a, b), corners("float16")[:, None], corners("float16"))


@pytest.mark.parametrize("dtype", NARROW)
@given(data=st.data())
def test_operators(dtype, data):
    name = data.draw(st.sampled_from(ARITHMETIC + COMPARISONS + BITWISE * (dtype != "float16")))
    shape = data.draw(shapes())
    agree(lambda _, a, b: getattr(operator, name)(a, b), *(data.draw(arrays(dtype, shape)) for _ in "ab"))


def test_division_of_large_unsigned_integers():
    rng = np.random.default_rng(0)
    a, b = rng.integers(0, 2**64, (2, 20_000), np.uint64) >> rng.integers(0, 64, (2, 20_000), np.uint64) ** 2 // 64
    agree(lambda xp, a, b: xp.stack([a // b, a % b]), a, b)


@pytest.mark.parametrize("dtype", INTEGERS)
def test_functions_of_integers(dtype):
    x = corners(dtype)
    for name in ["negative", "abs", "sign", "invert", "square", "isnan", "isfinite"]:
        agree(lambda xp, x: getattr(xp, name)(x), x)
    for name in ["minimum", "maximum"]:
        agree(lambda xp, a, b: getattr(xp, name)(a, b), x[:, None], x)
    agree(lambda _, a, b: a**b, x[:, None], x[x >= 0])
    agree(lambda _, x: x * 3 + 100 >> 1, x)
    with pytest.raises(ls.Invalid, match=f"{2**64} is out of range for {dtype}"):
        run(lambda x: x + 2**64, x)


@pytest.mark.parametrize("dtype", INTEGERS)
def test_linear_algebra_of_integers_is_in_float64(dtype):
    for name in ["norm", "inv", "cholesky", "det", "pinv", "eigvalsh"]:
        agree(lambda xp, x: getattr(xp.linalg, name)(x), np.eye(1, dtype=dtype))
    agree(lambda xp, x: xp.linalg.solve(x, x), np.eye(2, dtype=dtype))


def test_casts():
    for source, target in itertools.product(NARROW + DTYPES, repeat=2):
        x = corners(source)
        if x.dtype.kind == "f" and np.dtype(target).kind in "iu":  # C leaves the others undefined.
            info = np.iinfo(target)
            x = np.array([v for v in [0, -0.9, 1.9, -100.5, 255, 6e4, 4e9, 1e19] if info.min - 1 < v <= info.max])
            x = x[abs(x) < np.finfo(source).max].astype(source)
        agree(lambda _, x: x.astype(target), x)


def test_floats_out_of_an_integers_range_wrap_from_a_wider_one():
    x = np.array([-1.0, 300.0, np.nan, np.inf])
    assert run(lambda x: x.astype("uint8"), x).tolist() == [255, 44, 0, 0]
    assert run(lambda x: x.astype("uint32"), x).tolist() == [2**32 - 1, 300, 0, 0]


def beside_ties(values, dtype):
    with np.errstate(all="ignore"):
        ties = ((values[:-1].astype(float) + values[1:].astype(float)) / 2).astype(dtype)
        return np.concatenate([ties, np.nextafter(ties, dtype(0)), np.nextafter(ties, ties * 2), values.astype(dtype)])


@pytest.mark.parametrize("wide", [np.float32, np.float64])
def test_every_float16_and_what_lies_between(wide):
    halves = EVERY_HALF.view(np.float16)
    agree(lambda _, x: x.astype(wide), halves)
    agree(lambda _, x: x.astype(np.float16), np.append(beside_ties(halves, wide), wide([65519.99, 65520, 1e30])))


def test_every_bfloat16_and_what_lies_between():
    values = (EVERY_HALF.astype(np.uint32) << 16).view(np.float32)
    assert_same(run(lambda x: x.astype("float32"), EVERY_HALF.view(ls.bfloat16)), values)
    positive = values[:0x7F80]
    x = beside_ties(positive, np.float32)
    below = np.searchsorted(positive, x, "right") - 1
    above = np.minimum(below + 1, len(positive) - 1)
    excess = (x - positive[below].astype(float)) - (positive[above].astype(float) - x)
    want = np.where((excess > 0) | ((excess == 0) & (below % 2 == 1)), above, below).astype(np.uint16)
    x, want = np.append(x, np.float32([3.4e38, -np.nan, -1])), np.append(want, np.uint16([0x7F80, 0x7FC0, 0xBF80]))
    assert_same(run(lambda x: x.astype("bfloat16"), x).view(np.uint16), want)
    assert_same(run(lambda: ls.asarray(x, ls.bfloat16)).view(np.uint16), want)


def test_bfloat16_mixes_as_float16_does():
    for other, want in [
        (2.5, ls.bfloat16), (np.int8(1), ls.bfloat16), (np.int16(1), "f4"), (np.float16(1), "f4"), (np.int32(1), "f8"),
        (1j, "c8"),
    ]:
        assert run(lambda x: x.astype("bfloat16") * other, np.ones(2)).dtype == want
    assert run(lambda x: (x.astype("bfloat16") + 1).astype(float), np.array([256.0, 2.0])).tolist() == [256, 3]
    assert run(lambda: ls.arange(255.0, 259.0, dtype="bfloat16").astype(float)).tolist() == [255, 256, 256, 258]


@pytest.mark.parametrize("name", "sqrt exp log tanh sin arctan sinh cosh arcsinh floor ceil round sign".split())
def test_functions_of_halves_are_rounded_once(name):
    x = EVERY_HALF.view(np.float16)
    got = run(getattr(ls, name), x)
    with np.errstate(all="ignore"):
        assert_same(got, run(getattr(ls, name), x.astype(np.float32)).astype(np.float16))
        np.testing.assert_allclose(got, getattr(np, name)(x), rtol=2.0**-10, atol=2.0**-24)


def test_sums_of_halves_are_made_in_float32():
    x = np.full(4096, 20, np.float16)
    assert run(lambda x: (x / 20).sum(), x) == 4096
    got = run(lambda x: ls.stack([x.mean(), x.std(), ls.norm(x), (x / 64) @ x]), x)
    assert_same(got, np.float16([20, 0, 1280, 25600]))
    assert_same(run(ls.softmax, x), np.full(4096, 2.0**-12, np.float16))


@pytest.mark.parametrize("dtype", NARROW)
@given(data=st.data())
def test_reductions_and_orderings(dtype, data):
    x = data.draw(arrays(dtype, shapes(1, 1)))
    axis = draw_axis(data, x.ndim)
    for name in ["max", "min", "argmax", "argmin", "sort", "any"] + ["sum", "cumsum", "prod"] * (dtype != "float16"):
        agree(lambda xp, x: getattr(xp, name)(x, axis), x)
    assert_same(run(lambda x: ls.argsort(x, axis), x), np.argsort(x, axis, kind="stable"))
    assert_same(run(lambda x: ls.top_k(x, 1)[0], x), np.sort(x)[..., -1:])
    if dtype != "float16":
        for name in ["sum", "cumsum", "prod"]:
            agree(lambda xp, x: getattr(xp, name)(x, axis, dtype=dtype), x)
        agree(lambda xp, x: xp.ravel(x)[None] @ xp.ravel(x), x)


@pytest.mark.parametrize("name", ["sum", "prod", "mean", "cumsum", "var", "std"])
def test_reductions_take_a_dtype(name):
    x = np.array([[100, 2, 4, 6], [120, 4, 2, 2]], np.int8)
    for dtype in ["float32", "float64", "complex64"] + ["int8", "uint16", "int64"] * (name not in ("var", "std")):
        if dtype != "complex64" or name not in ("var", "std"):
            agree(lambda xp, x: getattr(xp, name)(x, 0, dtype=dtype), x)


@pytest.mark.parametrize("dtype", NARROW)
def test_movement_and_updates(dtype):
    x, places = np.resize(corners(dtype), (6, 4)), np.array([5, 0, 5, 2], np.uint8)
    agree(lambda xp, x, i: xp.concatenate([x.T[::-1, 1:5], x[i], xp.pad(x, 1)[:4, :4]]), x, places)
    agree(lambda xp, x, i: xp.take_along_axis(xp.where(x > 2, x, x[0]), xp.tile(i, (4, 1)), 0), x, places)
    small = np.resize(np.arange(100, 116), (4, 4)).astype(dtype)
    for method, ufunc in [("add", np.add), ("min", np.minimum), ("max", np.maximum)]:
        for key, values in [(places, small), (places[0], small[0])]:
            want = x.copy()
            with np.errstate(all="ignore"):
                ufunc.at(want, key, values)
            assert_same(run(lambda x, i: getattr(x.at[i], method)(values), x, key), want)
    least = -np.inf if dtype == "float16" else np.iinfo(dtype).min
    assert run(lambda x: ls.segment_max(x[:, 0], [0, 0, 2, 2], 3), small).tolist() == [104, least, 112]


def test_an_update_of_one_place_leaves_the_rest_narrow():
    graph = ls.trace(lambda x, i: {"y": x.at[i].add(1)}, x=np.zeros(1000, np.uint8), i=0)
    assert "int32[1000]" not in str(graph)


def test_views_keep_the_bits_but_for_a_nans():
    for floats, integers in [("float16", "uint16"), ("float32", "uint32"), ("float32", "int32"), ("float64", "uint64")]:
        agree(lambda _, x: x.view(integers), corners(floats))
        agree(lambda _, x: x.view(floats), corners(integers))
        nan = np.array([np.nan], floats)
        assert_same(run(lambda x: (-x).view(integers), nan), nan.view(integers))
    agree(lambda _, x: x.view("int8"), corners("uint8"))
    with pytest.raises(ls.InvalidType, match=r"float32\[11\].* can't be viewed as uint8"):
        run(lambda x: x.view("uint8"), corners("float32"))


def test_a_generator_of_random_numbers_in_a_loop():
    def step(xp, state):
        state ^= state >> 12
        state ^= state << 25
        return state * 0xD1342543DE82EF95 + 1

    want = seeds = corners("uint64")
    with numpy_2_promotion():
        for _ in range(50):
            want = step(np, want.copy())
    assert_same(run(lambda x: ls.fori_loop(np.uint8(0), 50, lambda _, s: step(ls, s), x), seeds), want)


def test_a_python_scalar_in_a_loop_takes_a_narrow_dtype():
    got = run(lambda x: ls.fori_loop(0, 3, lambda i, total: total + x[i], 0), np.uint8([200, 50, 10]))
    assert_same(got, np.uint8(4))


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "uint8", "int16"])
def test_random_numbers(dtype):
    if "int" in dtype:
        x = run(lambda: ls.random.randint(ls.random.key(1), 4000, 0, 256, dtype))
        assert (x.dtype, x.min(), x.max()) == (dtype, 0, 255)
    else:
        x = run(lambda: ls.random.uniform(ls.random.key(1), 4000, dtype).astype(float))
        assert 0 <= x.min() < 0.01 and 0.99 < x.max() < 1


@pytest.mark.parametrize("dtype, first, stop", [
    ("int8", -128, 128), ("uint8", 0, 256), ("int32", 2**31 - 3, 2**31), ("uint64", 0, 9),
])
@pytest.mark.parametrize("step", [ls.maximum, lambda i, x: x.at[0].set(i), lambda i, x: x * 0 + i])
def test_a_counter_that_doesnt_fit_an_array_fails_the_run(dtype, first, stop, step):
    def last(first, stop):
        return run(lambda x: ls.fori_loop(first, stop, step, x), np.zeros(1, dtype))

    assert last(first, stop) == stop - 1
    with pytest.raises(ls.RunFailed, match=f"out of range for {dtype}"):
        last(-1, stop) if dtype == "uint64" else last(first, stop + 1)
