import warnings

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given
from numpy_oracle import DTYPES, FLOATS, NUMBERS, agree, arrays, assert_same, run, shapes, summable

import loomsplit as ls


def one_axis(x):
    return st.none() | st.integers(-x.ndim, x.ndim - 1) if x.ndim else st.none()


def axes(x):
    return one_axis(x) | hnp.valid_tuple_axes(x.ndim)


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data(), keepdims=st.booleans())
def test_sums(dtype, data, keepdims):
    x = data.draw(summable(dtype, shapes()))
    axis, along = data.draw(axes(x)), data.draw(one_axis(x))
    for name in ("sum", "any", "all"):
        agree(lambda m, x: getattr(m, name)(x, axis, keepdims=keepdims), x, signed_zeros=False)
    agree(lambda m, x: x.cumsum(along), x)
    with warnings.catch_warnings(action="ignore"):  # the mean of nothing
        small = x >> 20 if dtype == "int64" else x
        agree(lambda m, x: m.mean(x, axis, keepdims=keepdims), small, ulps=1, signed_zeros=False)


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data(), keepdims=st.booleans())
def test_extremes(dtype, data, keepdims):
    x = data.draw(arrays(dtype, shapes(min_side=1)))
    axis, along = data.draw(axes(x)), data.draw(one_axis(x))
    for name in ("max", "min"):
        agree(lambda m, x: getattr(m, name)(x, axis, keepdims=keepdims), x, signed_zeros=False)
        agree(lambda m, x: getattr(m, "arg" + name)(x, along, keepdims=keepdims), x)


@pytest.mark.parametrize("name", ["max", "min", "argmax", "argmin"])
def test_an_empty_axis_has_no_extreme(name):
    agree(lambda m, x: getattr(m, name)(x, 1), np.zeros((0, 3)))
    with pytest.raises(ls.Invalid, match="axis 0 is empty"):
        run(lambda x: getattr(ls, name)(x, 0), np.zeros((0, 3)))


@pytest.mark.parametrize("dtype", FLOATS)
@given(data=st.data())
def test_logsumexp(dtype, data):
    x = data.draw(summable(dtype, shapes(min_dims=1))) * np.dtype(dtype).type(data.draw(st.sampled_from([1, 1000])))
    axis = data.draw(axes(x))
    with np.errstate(all="ignore"):
        want = np.logaddexp.reduce(x.astype(np.float64), axis)
    got = run(lambda x: ls.logsumexp(x, axis), x)
    assert (got.dtype, got.shape) == (x.dtype, np.shape(want))
    np.testing.assert_allclose(got, want, rtol=200 * np.finfo(dtype).eps, atol=200 * np.finfo(dtype).eps)


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data())
def test_sorts_are_stable(dtype, data):
    x = data.draw(arrays(dtype, shapes(min_dims=1)))
    axis = data.draw(one_axis(x))
    assert_same(run(lambda x: ls.sort(x, axis), x), np.sort(x, axis, kind="stable"))
    assert_same(run(lambda x: ls.argsort(x, axis), x), np.argsort(x, axis, kind="stable"))


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data())
def test_top_k_prefers_the_lower_index(dtype, data):
    x = data.draw(arrays(dtype, shapes(min_dims=1)))
    k = data.draw(st.integers(0, x.shape[-1]))
    want = (x.shape[-1] - 1 - np.argsort(x[..., ::-1], kind="stable"))[..., ::-1][..., :k]
    assert_same(run(lambda x: ls.top_k(x, k)[1], x), want)
    assert_same(run(lambda x: ls.top_k(x, k)[0], x), np.take_along_axis(x, want, -1))


@pytest.mark.parametrize("dtype", DTYPES)
@given(data=st.data(), longest=st.sampled_from([3, 3, 20]))
def test_products(dtype, data, longest):
    signature = np.matmul.signature
    pair = hnp.mutually_broadcastable_shapes(signature=signature, min_side=0, max_side=longest, max_dims=2)
    a, b = (data.draw(summable(dtype, shape)) for shape in data.draw(pair).input_shapes)
    # BLAS skips zeros, and so loses the NaN of 0 * inf.
    a, b = (np.nan_to_num(x, posinf=1, neginf=-1) for x in (a, b))
    agree(lambda m, a, b: a @ b, a, b, signed_zeros=False)
    if longest == 3:
        agree(lambda m, a, b: m.dot(a, b), a, b, signed_zeros=False)


@pytest.mark.parametrize("dtype", NUMBERS)
@given(data=st.data(), count=st.integers(1, 5))
def test_segments(dtype, data, count):
    x = data.draw(summable(dtype, shapes(min_dims=1)))
    ids = data.draw(hnp.arrays("int32", len(x), elements=st.integers(0, count - 1)))
    lowest = -np.inf if dtype in FLOATS else np.iinfo(dtype).min
    for function, ufunc, start in [(ls.segment_sum, np.add, 0), (ls.segment_max, np.maximum, lowest)]:
        want = np.full((count, *x.shape[1:]), start, dtype)
        with np.errstate(all="ignore"):
            ufunc.at(want, ids, x)
        assert_same(run(lambda x, ids: function(x, ids, count), x, ids), want, signed_zeros=False)


@pytest.mark.parametrize("dtype", NUMBERS)
@given(data=st.data(), lengths=st.lists(st.integers(0, 20), max_size=5), index=st.sampled_from(["int32", "int64"]))
def test_spmv(dtype, data, lengths, index):
    indptr = np.cumsum([0, *lengths]).astype(index)
    indices = data.draw(hnp.arrays(index, int(indptr[-1]), elements=st.integers(0, 5)))
    values, x = data.draw(summable(dtype, indices.shape)), data.draw(summable(dtype, 6))
    with np.errstate(all="ignore"):
        want = [np.sum(values[a:b] * x[indices[a:b]], dtype=dtype) for a, b in zip(indptr, indptr[1:])]
    assert_same(run(ls.spmv, indptr, indices, values, x), np.array(want, dtype), signed_zeros=False)
