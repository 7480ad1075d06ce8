"""Operations on sharded arrays give what NumPy gives on whole ones."""

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.sparse
import scipy.special
from hypothesis import given, settings
from numpy_oracle import DTYPES, NUMBERS, arrays, assert_same, draw_axis, numpy_2_promotion, run, summable

import loomsplit as ls
from loomsplit._sharding import Layout, Sharded, cut
from loomsplit._sharding.split import Order, Split

many = settings(max_examples=4 * settings.default.max_examples)
SHAPES = hnp.array_shapes(max_dims=3, max_side=7) | st.tuples(st.integers(8, 40), st.integers(1, 3)).map(tuple)


@st.composite
def splitters(draw, shape, may_be_plain=False):
    """A function that shards an array: evenly, or in any order of rows, as a matrix would."""
    if not shape or 0 in shape or (may_be_plain and draw(st.booleans())):
        return lambda x: x
    axis = draw(st.integers(0, len(shape) - 1))
    devices = draw(st.integers(1, 6) | st.lists(st.integers(0, 7), min_size=1, max_size=4, unique=True))
    if draw(st.integers(0, 2)):
        return lambda x: ls.shard(x, devices, axis)
    owners = draw(hnp.arrays("int64", shape[axis], elements=st.integers(0, 3), fill=st.nothing()))
    sizes = zip(np.bincount(owners).tolist(), range(4))
    order = Order(np.argsort(owners, kind="stable"))
    layout = Layout(axis, Split.of_sizes(sizes, Split.even(len(owners), range(4)), order))
    return lambda x: Sharded.of(cut(x, layout), layout)


def agree(data, fn, *values, want=None, **tolerance):
    """`fn(module, *arrays)` gives the same however the arrays are sharded."""
    splits = [data.draw(splitters(value.shape, len(values) > 1)) for value in values]
    with numpy_2_promotion():
        want = fn(np, *values) if want is None else want
    got = run(lambda *symbols: fn(ls, *(split(x) for split, x in zip(splits, symbols))), *values)
    assert_same(got, want, **tolerance)


def draw_array(data, kinds=DTYPES, values=arrays, shapes=SHAPES):
    return data.draw(values(data.draw(st.sampled_from(kinds)), data.draw(shapes)))


def numbered(shape):
    return np.arange(1.0, 1 + np.prod(shape)).reshape(shape)


@many
@given(st.data(), hnp.mutually_broadcastable_shapes(num_shapes=3, max_dims=3, min_side=0, max_side=6))
def test_elementwise_operations_broadcast(data, shapes):
    a, b, c = (draw_array(data, NUMBERS, shapes=st.just(shape)) for shape in shapes.input_shapes)
    agree(data, lambda m, a, b, c: m.where(a > b, -a * 2, c + b) + m.ones_like(c), a, b, c)


@many
@given(st.data(), st.sampled_from(["sum", "max", "min", "any", "all"]), st.booleans())
def test_reductions(data, name, keepdims):
    x = draw_array(data, values=summable)
    axes = data.draw(st.none() | hnp.valid_tuple_axes(x.ndim))
    agree(data, lambda m, x: getattr(m, name)(x, axes, keepdims=keepdims), x, signed_zeros=False)


@many
@given(st.data(), st.sampled_from(["argmax", "argmin", "cumsum", "sort"]))
def test_functions_along_an_axis(data, name):
    x = draw_array(data, values=summable)
    axis = data.draw(st.none() | st.just(draw_axis(data, x.ndim)))
    agree(data, lambda m, x: getattr(m, name)(x, axis), x, signed_zeros=False)


@given(st.data())
def test_logsumexp(data):
    x = np.sin(numbered(data.draw(SHAPES))) + 1000
    axis = draw_axis(data, x.ndim)
    agree(data, lambda m, x: m.logsumexp(x, axis), x, want=scipy.special.logsumexp(x, axis), ulps=4)


@many
@given(st.data(), st.integers(0, 1))
def test_top_k_is_as_unsharded_with_ties_and_nans(data, which):
    x = draw_array(data, values=summable)
    k = data.draw(st.integers(0, x.shape[-1]))
    agree(data, lambda m, x: m.top_k(x, k)[which], x, want=run(lambda x: ls.top_k(x, k)[which], x))


@many
@given(st.data(), hnp.mutually_broadcastable_shapes(signature=np.matmul.signature, max_dims=2, max_side=6))
def test_matmul(data, shapes):
    dtype = data.draw(st.sampled_from(DTYPES))
    a, b = (data.draw(summable(dtype, shape)) for shape in shapes.input_shapes)
    agree(data, lambda m, a, b: a @ b, a, b, signed_zeros=False)


@st.composite
def moves(draw, x):
    """A function of (module, array) that only moves elements."""
    axis = draw(st.integers(0, x.ndim - 1))
    pairs = st.tuples(st.integers(0, 3), st.integers(0, 3))
    widths, trims = (draw(st.tuples(*[pairs] * x.ndim)) for _ in range(2))
    key, order = draw(hnp.basic_indices(x.shape, allow_newaxis=True)), draw(st.permutations(range(x.ndim)))
    shift, factor = draw(st.integers(-9, 9)), draw(st.sampled_from([n for n in range(1, 9) if x.size % n == 0]))
    return draw(st.sampled_from([
        lambda m, x: x[key],
        lambda m, x: x[tuple(slice(a, -b or None) for a, b in trims)],
        lambda m, x: m.pad(x, widths, constant_values=-1.0),
        lambda m, x: m.pad(x, widths)[tuple(slice(a % (sum(w) + 1), None) for (a, _), w in zip(trims, widths))],
        lambda m, x: m.roll(x, shift, axis) - x,
        lambda m, x: m.concatenate([-numbered(x.shape), x, 2 * x], axis),
        lambda m, x: m.stack([x, -x], axis),
        lambda m, x: m.transpose(x, order),
        lambda m, x: m.reshape(x, (factor, -1)),
        lambda m, x: m.reshape(x, (-1, factor)),
        lambda m, x: m.broadcast_to(x, (2, *x.shape)),
    ]))


@settings(max_examples=12 * settings.default.max_examples)
@given(st.data())
def test_chains_of_slices_pads_rolls_and_reshapes(data):
    x = y = numbered(data.draw(SHAPES))
    steps = []
    while len(steps) < 4 and 0 < y.ndim < 5 and y.size:
        steps.append(data.draw(moves(y)))
        y = steps[-1](np, y)

    def chain(m, x):
        for step in steps:
            x = step(m, x)
        return x

    agree(data, chain, x)


@many
@given(st.data(), st.booleans())
def test_take(data, known):
    x = draw_array(data)
    axis = draw_axis(data, x.ndim)
    shape = data.draw(hnp.array_shapes(min_dims=0, max_dims=2, min_side=0, max_side=8))
    indices = data.draw(hnp.arrays("int64", shape, elements=st.integers(-x.shape[axis], x.shape[axis] - 1)))
    if known:
        agree(data, lambda m, x: m.take(x, indices, axis), x)
    else:
        agree(data, lambda m, x, indices: m.take(x, indices, axis), x, indices)


@many
@given(st.data(), st.sampled_from([ls.segment_sum, ls.segment_max]), st.integers(1, 12), st.booleans())
def test_segments(data, function, count, known):
    x = draw_array(data, NUMBERS, summable)
    ids = data.draw(hnp.arrays("int64", len(x), elements=st.integers(0, count - 1)))
    options = {"want": run(lambda x: function(x, ids, count), x), "signed_zeros": False}
    if known:
        agree(data, lambda m, x: function(x, ids, count), x, **options)
    else:
        agree(data, lambda m, x, ids: function(x, ids, count), x, ids, **options)


@many
@given(st.data(), st.booleans())
def test_blocks_at_computed_and_constant_starts(data, known):
    x = numbered(data.draw(SHAPES))
    sizes = [data.draw(st.just(size) | st.integers(0, size)) for size in x.shape]
    starts = np.array([data.draw(st.integers(0, whole - size)) for whole, size in zip(x.shape, sizes)])
    key, update, want = tuple(map(slice, starts, starts + sizes)), -numbered(sizes), x.copy()
    want[key] = update
    agree(data, lambda m, x, at: m.dynamic_slice(x, starts if known else at, sizes), x, starts, want=x[key])
    agree(data, lambda m, x, u, at: m.dynamic_update_slice(x, u, starts if known else at), x, update, starts, want=want)


@many
@given(st.data(), st.integers(1, 40), st.integers(1, 40), st.sampled_from(["csr", "csc", "coo", "lil"]), st.booleans())
def test_a_sparse_matrix_times_an_array(data, rows, columns, form, square):
    shape = (columns if square else rows, columns)
    dense = draw_array(data, values=lambda dtype, shape: hnp.arrays("int8", shape, fill=st.just(0)).map(
        lambda array: array.astype(dtype)), shapes=st.just(shape))
    matrix = scipy.sparse.coo_matrix(dense).asformat(form)
    x = numbered(data.draw(st.sampled_from([(columns,), (columns, 3)]))).astype(data.draw(st.sampled_from(DTYPES)))
    agree(data, lambda m, x: matrix @ x, x, want=dense @ x, signed_zeros=False)
    agree(data, lambda m, x: x @ matrix.T, x.T, want=x.T @ dense.T, signed_zeros=False)


@given(st.data())
def test_sharded_state_in_loops_and_branches(data):
    shape = data.draw(SHAPES)

    def step(i, state, u, v):
        a, b = state
        return b + u, a * 0.5 - v[::-1] if i % 2 else v

    def traced(m, u, v):
        def body(i, state):
            a, b = state
            return b + u, ls.cond(i % 2 == 1, lambda: a * 0.5 - v[::-1], lambda: v)

        def outer(state):
            return state[0] + 1, ls.fori_loop(0, 4, body, state[1])

        return ls.stack(ls.while_loop(lambda state: state[0] < 2, outer, (0, (ls.zeros(shape), u)))[1])

    u, v = numbered(shape), -numbered(shape) ** 2
    state = np.zeros(shape), u
    for i in range(8):
        state = step(i, state, u, v)
    agree(data, traced, u, v, want=np.stack(state))


@many
@given(st.data(), st.sampled_from([
    lambda x: x.at[1:].multiply(x[:-1]),
    lambda x: x.at[[0, -1, 0]].add(x[0]),
    lambda x: x.at[..., -1].set(2.0) + x.var(0) + ls.linalg.norm(x.ravel()) + x.prod(-1, keepdims=True),
    lambda x: ls.scan(lambda carry, row: (carry * 0.5 + row, carry - row), x, x)[1],
    lambda x: ls.linalg.solve(x[..., None] * x[..., None, :] + np.eye(x.shape[-1]), x[..., None]),
    lambda x: ls.linalg.cholesky(x[..., None] * x[..., None, :] + np.eye(x.shape[-1])),
]))
def test_composed_functions_are_as_unsharded(data, fn):
    x = 1.5 + np.sin(numbered(data.draw(SHAPES)))
    agree(data, lambda m, x: fn(x), x, want=run(fn, x), ulps=16)


def test_a_view_serves_inside_and_after_a_loop():
    def fn(x):
        shifted = ls.roll(ls.shard(x, 3), 1)
        return ls.while_loop(lambda y: ls.sum(y + shifted) < 500, lambda y: y + shifted, x) + shifted

    x = numbered([9])
    assert_same(run(fn, x), x + 11 * np.roll(x, 1))


def test_a_long_chain_of_views_needs_no_deep_recursion():
    def fn(x):
        x = ls.shard(x, 3)
        for _ in range(600):
            x = ls.pad(ls.roll(x, 1), 1)[1:-1]
        return x

    assert_same(run(fn, numbered([7])), np.roll(numbered([7]), 600))


@pytest.mark.parametrize("index", [40, -41])
@pytest.mark.parametrize("known", [False, True])
def test_an_index_out_of_range_fails_as_it_would_unsharded(index, known):
    with pytest.raises(ls.RunFailed, match=f"index {index} is out of range for an axis of size 40"):
        run(lambda x, i: ls.take(ls.shard(x, 4), index if known else i), np.ones(40), index)


def test_a_check_sees_every_shard():
    def fn(x):
        ls.check(ls.shard(x, 4) < 8, "too large")
        return x

    run(fn, numbered([7]))
    with pytest.raises(ls.RunFailed, match="too large"):
        run(fn, numbered([8]))


@pytest.mark.parametrize("fn, cause", [
    (lambda x: ls.shard(x, 0), "from 1 to 65536 devices, not 0"),
    (lambda x: ls.shard(x, [1, 1]), "different devices"),
    (lambda x: ls.shard(x, 2.5), "must be an integer"),
    (lambda x: ls.shard(x, 2, axis=1), "axis 1 is out of range"),
    (lambda x: ls.shard(x[0], 2), "out of range for an array of 0 axes"),
    (lambda x: ls.shard(x, 2) + x[1:], r"add\(float64\[6\], float64\[5\]\): the shapes don't broadcast"),
    (lambda x: scipy.sparse.eye(5) @ ls.shard(x, 2), r"sparse matrix of shape \(5, 5\) by Array\(float64\[6\]"),
    (lambda x: scipy.sparse.eye(6, dtype=complex) @ x, "complex128 is not supported"),
    (lambda x: scipy.sparse.csr_matrix(([1.0], [9], [0, 1]), (1, 6)) @ x, "malformed"),
    (lambda x: ls.shard(scipy.sparse.eye(6), 2, axis=1), "only by rows"),
    (lambda x: np.asarray(ls.shard(x, 2)), "NumPy can't use it"),
])
def test_a_mistake_is_named_with_its_line(fn, cause):
    with pytest.raises(ls.Invalid, match=f"{cause}.*at test_sharding.py"):
        run(fn, np.ones(6))
