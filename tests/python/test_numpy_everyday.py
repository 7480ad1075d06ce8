"""What a first attempt reaches for, and what it is told if that isn't there."""

import numpy as np
import pytest
import scipy.sparse
import scipy.special
from numpy_oracle import FLOATS, agree, assert_same, corners, run

import loomsplit as ls

CALLS = [
    lambda x: np.stack(divmod(x, 5) + divmod(50, x * x + 1) + np.divmod(x, -4)),
    lambda x: np.stack(np.unravel_index(x.astype(np.int64) + 7, (2, 4, 3))),
    lambda x: np.tile(x, 2),
    lambda x: np.tile(x, (2, 1, 0, 3)),
    lambda x: np.tile(x[0], (2, 1, 3)),
    lambda x: np.repeat(x, 2),
    lambda x: x.repeat(0, -1),
    lambda x: np.repeat(x, [2, 0, 1], axis=1),
    lambda x: np.append(x, x[0, 0, 0]),
    lambda x: np.append(x, x[:1], axis=0),
    lambda x: np.column_stack([x[0, :, 0], x[1]]),
    lambda x: np.tensordot(x, x.T, 1),
    lambda x: np.tensordot(x[0], x[1], 0),
    lambda x: np.tensordot(x, x.T, ([0, 2], [2, 0])),
    lambda x: np.inner(x, x[0]),
    lambda x: np.inner(x[0, 0], x[0, 1].conj()),
    lambda x: np.count_nonzero(np.copy(x), axis=1),
    lambda x: np.stack([np.allclose(x, x + 1e-9), np.allclose(x, x + 1)]),
]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("dtype", ["float64", "int32"])
@pytest.mark.parametrize("prepare", [ls.array, lambda x: ls.shard(x, 2, axis=1)])
def test_numpys_own_calls(call, dtype, prepare):
    x = np.arange(-7, 17, dtype=dtype).reshape(2, 3, 4)
    assert_same(run(lambda x: call(prepare(x)), x), call(x), signed_zeros=False)


@pytest.mark.parametrize("dtype", FLOATS)
def test_functions_of_floats(dtype):
    x = np.array([*corners(dtype), 1e-9, -0.999, 0.3, 30, -80], dtype)
    for name in ("sinh", "cosh", "arctanh", "nan_to_num"):
        agree(lambda m, x: getattr(m, name)(x), x, ulps=6)
    agree(lambda m, x: m.nan_to_num(x, nan=1, posinf=2, neginf=3), x)
    assert_same(run(scipy.special.expit, x), scipy.special.expit(x), ulps=4)


def test_layers():
    assert_same(run(ls.relu, np.array([-ls.inf, 2], ls.float64)), [0.0, 2])
    assert_same(run(lambda x: ls.one_hot(x, 3), np.array([2, 0, 3])), [[0.0, 0, 1], [1, 0, 0], [0, 0, 0]])


def test_unravelling_an_index_out_of_range():
    with pytest.raises(ls.RunFailed, match="out of range for the shape"):
        run(lambda i: ls.unravel_index(i, (2, 3))[0], np.array(6))


@pytest.mark.parametrize(
    "mistake, advice",
    [
        (lambda x: np.argpartition(x, 1), "ls.top_k"),
        (lambda x: scipy.special.logsumexp(x), "call the function in ls"),
        (lambda x: scipy.sparse.eye(3) * x, "A @ x"),
        (lambda x: np.arange(3)[x.argmax()], r"ls.asarray\(a\)\[i\]"),
        (lambda x: f"{x[0]:.3e}", "ls.log"),
        (lambda x: x[0].item(), "no value while tracing"),
        (lambda x: ls.log(x, "x"), "the name in ls.log"),
        (lambda x: ls.while_loop(lambda k, x: k < 3, lambda k, x: (k + 1, x), (0, x)), r"function of \(state\)"),
        (lambda x: ls.fori_loop(0, 3, lambda x: x, x), r"function of \(i, state\)"),
        (lambda x: setattr(x, "shape", (3, 1)), "x.reshape"),
        (lambda x: ls.trace(np.sum, x), "inputs need names"),
    ],
)
def test_a_mistake_gets_advice_and_the_users_line(mistake, advice):
    with pytest.raises(ls.Invalid, match=rf"{advice}.*\(at test_numpy_everyday.py:{mistake.__code__.co_firstlineno}\)"):
        run(mistake, np.ones(3))


@pytest.mark.parametrize("shape, counts", [
    ((2, 3, 1, 2, 2), 2), ((2, 3), (2, 1, 2, 3, 2)), ((2,) * 8, (2, 1) * 4), ((2, 3, 1, 2, 2), (2, 0, 1)),
])
def test_tile_takes_many_axes(shape, counts):
    x = np.arange(np.prod(shape)).reshape(shape)
    got = ls.run_local(ls.trace(lambda x: np.tile(x, counts), x=x), {"x": x})
    np.testing.assert_array_equal(got, np.tile(x, counts), strict=True)


def test_a_bound_of_clip_may_be_out_of_range_if_it_bounds_nothing():
    x = np.uint8([0, 7, 255])
    got = ls.run_local(ls.trace(lambda x: [np.clip(x, 1, 300), np.clip(x, -5, 9)], x=x), {"x": x})
    np.testing.assert_array_equal(np.stack(got), np.uint8([[1, 7, 255], [0, 7, 9]]), strict=True)
    with pytest.raises(ls.Invalid, match="out of range"):
        ls.trace(lambda x: np.clip(x, 300, 400), x=x)
