import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given
from numpy_oracle import DTYPES, agree, arrays, assert_same, draw_axis, run, shapes

import loomsplit as ls

every_dtype = pytest.mark.parametrize("dtype", DTYPES)


def distinct(dtype, shape):
    """Unlike Hypothesis's mostly constant arrays, this shows any element that lands in the wrong place."""
    numbers = np.random.default_rng(0).permutation(int(np.prod(shape))).reshape(shape)
    return np.asarray(numbers % 2 if dtype == "bool" else numbers, dtype)


def draw(data, dtype, **limits):
    return distinct(dtype, data.draw(shapes(**limits)))


def draw_indices(data, size, shape):
    return data.draw(hnp.arrays(st.sampled_from(["int64", "int32"]), shape, elements=st.integers(-size, size - 1)))


@every_dtype
@given(data=st.data())
def test_subscripts(dtype, data):
    x = draw(data, dtype)
    for _ in range(4):
        key = data.draw(hnp.basic_indices(x.shape, allow_newaxis=True, max_dims=6))
        agree(lambda _, x: x[key], x)


@given(data=st.data())
def test_computed_subscripts(data):
    x = distinct("float64", (3, 4, 5))
    i, j, many = draw_indices(data, 3, ()), draw_indices(data, 4, ()), draw_indices(data, 3, shapes())
    agree(lambda _, x, i: x[i], x, i)
    agree(lambda _, x, i, j: x[i, None, ::-2, j], x, i, j)
    agree(lambda _, x, i, j: x[1, j, i], x, i, j)
    agree(lambda _, x, many: x[1:, many, 2], x, many)
    agree(lambda _, x, many: x[..., many], x, many)
    agree(lambda _, x: x[[2, 0], 1:], x)


@every_dtype
@given(data=st.data())
def test_rearranging(dtype, data):
    x = draw(data, dtype)
    order, shape = data.draw(st.permutations(range(x.ndim))), data.draw(st.permutations(x.shape))
    agree(lambda m, x: m.transpose(x, order), x)
    agree(lambda m, x: x.T.reshape(-1), x)
    agree(lambda m, x: m.reshape(x, shape), x)
    agree(lambda m, x: m.squeeze(m.expand_dims(x, (0, -1))), x)
    agree(lambda m, x: m.broadcast_to(x, [2] + [3 if size == 1 else size for size in x.shape]), x)


@every_dtype
@given(data=st.data(), shift=st.integers(-9, 9))
def test_roll(dtype, data, shift):
    x = draw(data, dtype, min_dims=1)
    axis = draw_axis(data, x.ndim)
    agree(lambda m, x: m.roll(x, shift), x)
    agree(lambda m, x: m.roll(x, (shift, 1), (axis, 0)), x)
    agree(lambda m, x, shift: m.roll(x, shift, axis), x, np.int32(shift))


@every_dtype
@given(data=st.data())
def test_joining(dtype, data):
    x = draw(data, dtype, min_dims=1)
    axis, new_axis = draw_axis(data, x.ndim), draw_axis(data, x.ndim + 1)
    other = list(x.shape)
    other[axis] = data.draw(st.integers(0, 3))
    y = distinct(data.draw(st.sampled_from(DTYPES)), other)
    agree(lambda m, x, y: m.concatenate([x, y, x], axis), x, y)
    agree(lambda m, x, y: m.concatenate([x, y], None), x, y)
    agree(lambda m, *parts: m.stack(parts, new_axis), x, data.draw(arrays(dtype, x.shape)), x[::-1])


@every_dtype
@given(data=st.data())
def test_pad(dtype, data):
    x = draw(data, dtype, min_dims=1)
    pair = st.tuples(st.integers(0, 3), st.integers(0, 3))
    widths = data.draw(st.integers(0, 3) | pair | st.tuples(*[pair] * x.ndim))
    agree(lambda m, x: m.pad(x, widths), x)
    agree(lambda m, x: m.pad(x, widths, constant_values=7), x)


@every_dtype
@given(data=st.data())
def test_takes(dtype, data):
    x = draw(data, dtype, min_dims=1, min_side=1)
    axis = draw_axis(data, x.ndim)
    agree(lambda m, x, i: m.take(x, i, axis), x, draw_indices(data, x.shape[axis], shapes()))
    agree(lambda m, x, i: m.take(x, i), x, draw_indices(data, x.size, shapes()))
    shape = [data.draw(st.integers(0, 3) if size == 1 else st.sampled_from([1, size])) for size in x.shape]
    shape[axis] = data.draw(st.integers(0, 5))
    agree(lambda m, x, i: m.take_along_axis(x, i, axis), x, draw_indices(data, x.shape[axis], tuple(shape)))


@every_dtype
@given(data=st.data())
def test_dynamic_slices(dtype, data):
    x = draw(data, dtype)
    sizes = [data.draw(st.integers(0, size)) for size in x.shape]
    starts = [data.draw(st.integers(0, whole - size)) for whole, size in zip(x.shape, sizes)]
    block = tuple(slice(start, start + size) for start, size in zip(starts, sizes))
    assert_same(run(lambda x, *starts: ls.dynamic_slice(x, starts, sizes), x, *starts), x[block])
    update, want = data.draw(arrays(dtype, tuple(sizes))), x.copy()
    want[block] = update
    assert_same(run(lambda x, update, *starts: ls.dynamic_update_slice(x, update, starts), x, update, *starts), want)


@every_dtype
def test_filling(dtype):
    for shape in [(), 0, 3, (2, 0), (2, 3)]:
        agree(lambda m: m.zeros(shape, dtype))
        agree(lambda m: m.ones(shape, dtype))
        agree(lambda m: m.full(shape, np.dtype(dtype).type(3)))
        agree(lambda m, x: m.zeros_like(x), np.ones(shape, dtype))
        agree(lambda m, x: m.ones_like(x, "int32"), np.zeros(shape, dtype))
    agree(lambda m, x: m.asarray([[x[0], 2], [x[1], x[2]]]), distinct(dtype, 3))


@given(start=st.integers(-9, 9), stop=st.integers(-9, 9), step=st.sampled_from([1, 2, -1, -3, 0.3]))
def test_arange(start, stop, step):
    agree(lambda m: m.arange(stop))
    agree(lambda m: m.arange(start, stop, step))


@pytest.mark.parametrize("bad", [3, -4, 2**63 - 1, -(2**63)])
@pytest.mark.parametrize(
    "op, fn",
    [
        ("take", lambda x, i: x[i]),
        ("take_along_axis", lambda x, i: ls.take_along_axis(x, i[None], 0)),
        ("dynamic_slice", lambda x, i: ls.dynamic_slice(x, [i], [1])),
        ("dynamic_update_slice", lambda x, i: ls.dynamic_update_slice(x, x[:1], [i])),
        ("segment_sum", lambda x, i: ls.segment_sum(x, [0, i, 1], 3)),
        ("segment_max", lambda x, i: ls.segment_max(x, [0, i, 1], 3)),
        ("spmv", lambda x, i: ls.spmv([0, 1], [i], [1.0], x)),
        ("spmv", lambda x, i: ls.spmv([0, i], [0], [1.0], x)),
    ],
)
def test_an_index_out_of_range_fails_the_run(op, fn, bad):
    with pytest.raises(ls.RunFailed, match=rf"^{op} at test_numpy_movement.py:\d+ failed: "):
        run(fn, np.ones(3), np.int64(bad))
