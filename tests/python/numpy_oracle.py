"""Strategies, and the comparison of a traced function with NumPy, for the property tests."""

import contextlib

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np

import loomsplit as ls

FLOATS = ["float64", "float32"]
INTEGERS = ["int64", "int32"]
NUMBERS = FLOATS + INTEGERS
DTYPES = NUMBERS + ["bool"]

# Where NumPy would use a dtype that Loomsplit lacks.
WIDER = {"int8": "int32", "float16": "float32"}


def shapes(min_dims=0, min_side=0):
    """Mostly small, but also long enough for a kernel's vector loop and its tail."""
    long_last_axis = st.tuples(*[st.integers(max(min_side, 1), 3)] * max(min_dims - 1, 0), st.integers(17, 150))
    return hnp.array_shapes(min_dims=min_dims, max_dims=4, min_side=min_side, max_side=4) | long_last_axis


def draw_axis(data, ndim):
    return data.draw(st.integers(-ndim, ndim - 1))


def corners(dtype):
    if dtype in FLOATS:
        info = np.finfo(dtype)
        return [0.0, -0.0, 1.0, -1.0, 0.5, np.inf, -np.inf, np.nan, info.max, info.min, info.smallest_subnormal]
    return [False, True] if dtype == "bool" else [0, 1, -1, 2, np.iinfo(dtype).min, np.iinfo(dtype).max]


def arrays(dtype, shape):
    return hnp.arrays(dtype, shape, elements=st.sampled_from(corners(dtype)) | hnp.from_dtype(np.dtype(dtype)))


def summable(dtype, shape):
    """Arrays whose sums and sums of products don't depend on the order of adding."""
    if dtype not in FLOATS:
        return arrays(dtype, shape)
    small = st.integers(-16, 16).map(lambda n: n / 4)
    odd = small | st.sampled_from([np.nan, np.inf, -np.inf, -0.0])
    return hnp.arrays(dtype, shape, elements=small) | hnp.arrays(dtype, shape, elements=odd)


@contextlib.contextmanager
def numpy_2_promotion():
    """NumPy 1.24 has NumPy 2's rules behind a switch."""
    with contextlib.ExitStack() as stack:
        if np.lib.NumpyVersion(np.__version__) < "2.0.0":
            stack.callback(np._set_promotion_state, np._get_promotion_state())
            np._set_promotion_state("weak")
        stack.enter_context(np.errstate(all="ignore"))
        yield


def run(fn, *values):
    inputs = {f"x{i}": value for i, value in enumerate(values)}
    return ls.run_local(ls.trace(lambda **symbols: {"y": fn(*symbols.values())}, **inputs), inputs)["y"]


def assert_same(got, want, ulps=0, signed_zeros=True):
    want = np.asarray(want)
    want = want.astype(WIDER.get(want.dtype.name, want.dtype))
    assert (got.dtype, got.shape) == (want.dtype, want.shape)
    if ulps and want.dtype.kind == "f":
        info = np.finfo(want.dtype)
        np.testing.assert_allclose(got, want, rtol=ulps * info.eps, atol=ulps * info.smallest_subnormal)
    else:
        np.testing.assert_array_equal(got, want)
    if signed_zeros and want.dtype.kind == "f":
        zeros = (want == 0) & (got == 0)
        np.testing.assert_array_equal(np.signbit(got[zeros]), np.signbit(want[zeros]))


def agree(fn, *values, **tolerance):
    """`fn(module, *arrays)` gives the same with Loomsplit as with NumPy."""
    with numpy_2_promotion():
        want = fn(np, *values)
    assert_same(run(lambda *symbols: fn(ls, *symbols), *values), want, **tolerance)
