"""Each operation, hinted along any axes, gives NumPy's values and `run_local`'s bits on real workers."""

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
import scipy.sparse
import scipy.special
from hypothesis import HealthCheck, given, settings
from numpy_oracle import DTYPES, NUMBERS, arrays, assert_same, draw_axis, numpy_2_promotion, summable
from numpy_oracle import run as local

import loomsplit as ls

few = settings(max_examples=15, deadline=None, database=None, derandomize=True, suppress_health_check=list(HealthCheck))
SHAPES = hnp.array_shapes(max_dims=3, max_side=7) | st.tuples(st.integers(8, 40), st.integers(1, 3)).map(tuple)


@pytest.fixture(scope="module", autouse=True)
def _workers(cluster):
    run.cluster = cluster


def run(fn, *values, workers=4):
    inputs = {f"x{i}": value for i, value in enumerate(values)}
    graph = ls.trace(lambda **symbols: {"y": fn(*symbols.values())}, **inputs)
    got = run.cluster.submit(graph, inputs, workers=workers).result(120)["y"]
    assert got.tobytes() == ls.run_local(graph, inputs)["y"].tobytes()
    return got


def hinted_axes(shape, may_be_plain):
    return st.lists(st.integers(0, len(shape) - 1), min_size=not may_be_plain, unique=True) if shape else st.just([])


def agree(data, fn, *values, want=None, **tolerance):
    """`fn(module, *arrays)` gives the same however the arrays are sharded."""
    hints = [data.draw(hinted_axes(value.shape, len(values) > 1)) for value in values]
    with numpy_2_promotion():
        want = fn(np, *values) if want is None else want
    workers = data.draw(st.integers(2, 4))
    got = run(lambda *xs: fn(ls, *(ls.shard(x, axis=axes) for axes, x in zip(hints, xs))), *values, workers=workers)
    assert_same(got, want, **tolerance)


def draw_array(data, kinds=DTYPES, values=arrays, shapes=SHAPES):
    return data.draw(values(data.draw(st.sampled_from(kinds)), data.draw(shapes)))


def numbered(shape):
    return np.arange(1.0, 1 + np.prod(shape)).reshape(shape)


@few
@given(st.data(), hnp.mutually_broadcastable_shapes(num_shapes=3, max_dims=3, min_side=0, max_side=6))
def test_elementwise_operations_broadcast(data, shapes):
    a, b, c = (draw_array(data, NUMBERS, shapes=st.just(shape)) for shape in shapes.input_shapes)
    agree(data, lambda m, a, b, c: m.where(a > b, -a * 2, c + b) + m.ones_like(c), a, b, c)


@few
@given(st.data(), st.sampled_from(["sum", "max", "min", "any", "all"]), st.booleans())
def test_reductions(data, name, keepdims):
    x = draw_array(data, values=summable)
    axes = data.draw(st.none() | hnp.valid_tuple_axes(x.ndim))
    agree(data, lambda m, x: getattr(m, name)(x, axes, keepdims=keepdims), x, signed_zeros=False)


@few
@given(st.data(), st.sampled_from(["argmax", "argmin", "cumsum", "sort"]))
def test_functions_along_an_axis(data, name):
    x = draw_array(data, values=summable)
    axis = data.draw(st.none() | st.just(draw_axis(data, x.ndim)))
    agree(data, lambda m, x: getattr(m, name)(x, axis), x, signed_zeros=False)


@few
@given(st.data())
def test_logsumexp(data):
    x = np.sin(numbered(data.draw(SHAPES))) + 1000
    axis = draw_axis(data, x.ndim)
    agree(data, lambda m, x: m.logsumexp(x, axis), x, want=scipy.special.logsumexp(x, axis), ulps=4)


@few
@given(st.data(), st.integers(0, 1))
def test_top_k_is_as_unsharded_with_ties_and_nans(data, which):
    x = draw_array(data, values=summable)
    k = data.draw(st.integers(0, x.shape[-1]))
    agree(data, lambda m, x: m.top_k(x, k)[which], x, want=local(lambda x: ls.top_k(x, k)[which], x))


@few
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


@few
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


@few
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


@few
@given(st.data(), st.sampled_from([ls.segment_sum, ls.segment_max]), st.integers(1, 12), st.booleans())
def test_segments(data, function, count, known):
    x = draw_array(data, NUMBERS, summable)
    ids = data.draw(hnp.arrays("int64", len(x), elements=st.integers(0, count - 1)))
    options = {"want": local(lambda x: function(x, ids, count), x), "signed_zeros": False}
    if known:
        agree(data, lambda m, x: function(x, ids, count), x, **options)
    else:
        agree(data, lambda m, x, ids: function(x, ids, count), x, ids, **options)


@few
@given(st.data(), st.booleans())
def test_blocks_at_computed_and_constant_starts(data, known):
    x = numbered(data.draw(SHAPES))
    sizes = [data.draw(st.just(size) | st.integers(0, size)) for size in x.shape]
    starts = np.array([data.draw(st.integers(0, whole - size)) for whole, size in zip(x.shape, sizes)])
    key, update, want = tuple(map(slice, starts, starts + sizes)), -numbered(sizes), x.copy()
    want[key] = update
    agree(data, lambda m, x, at: m.dynamic_slice(x, starts if known else at, sizes), x, starts, want=x[key])
    agree(data, lambda m, x, u, at: m.dynamic_update_slice(x, u, starts if known else at), x, update, starts, want=want)


@few
@given(st.data(), st.integers(1, 40), st.integers(1, 40), st.sampled_from(["csr", "csc", "coo", "lil"]), st.booleans())
def test_a_sparse_matrix_times_an_array(data, rows, columns, form, square):
    shape = (columns if square else rows, columns)
    dense = draw_array(data, values=lambda dtype, shape: hnp.arrays("int8", shape, fill=st.just(0)).map(
        lambda array: array.astype(dtype)), shapes=st.just(shape))
    matrix = scipy.sparse.coo_matrix(dense).asformat(form)
    x = numbered(data.draw(st.sampled_from([(columns,), (columns, 3)]))).astype(data.draw(st.sampled_from(DTYPES)))
    agree(data, lambda m, x: matrix @ x, x, want=dense @ x, signed_zeros=False)
    agree(data, lambda m, x: x @ matrix.T, x.T, want=x.T @ dense.T, signed_zeros=False)


@few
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


@few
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
    agree(data, lambda m, x: fn(x), x, want=local(fn, x), ulps=16)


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
