"""Subscripts with arrays of indices, `x.at[...]` and `scan`."""

import hypothesis.extra.numpy as hnp
import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given, settings
from numpy_oracle import DTYPES, arrays, assert_same, run

import loomsplit as ls

UFUNCS = {"add": np.add, "multiply": np.multiply, "min": np.minimum, "max": np.maximum}


@st.composite
def subscripts(draw, shape):
    """Any mixture of integers, slices, new axes, an ellipsis and arrays of indices, with repeats."""
    joint = draw(hnp.array_shapes(min_dims=0, max_dims=2, max_side=3))
    key = []
    for size in shape:
        index_shapes = st.sampled_from([(), joint, joint[1:], (1,) * len(joint)])
        picks = st.integers(-size, size - 1) if size else st.nothing()
        computed = hnp.arrays("int64", index_shapes, elements=picks) if size else st.nothing()
        key.append(draw(st.slices(size) | st.just(slice(None)) | picks | computed))
    if draw(st.booleans()):
        first = draw(st.integers(0, len(key)))
        key[first:draw(st.integers(first, len(key)))] = [...]
    for _ in range(draw(st.integers(0, 2))):
        key.insert(draw(st.integers(0, len(key))), None)
    return tuple(key)


@settings(max_examples=300)
@given(st.data(), st.sampled_from(DTYPES), st.sampled_from(["get", "set", *UFUNCS]))
def test_any_subscript_reads_and_updates_as_in_numpy(data, dtype, method):
    shape = data.draw(hnp.array_shapes(min_dims=0, max_dims=4, min_side=0, max_side=4) | st.just((3, 20)))
    x, key = data.draw(arrays(dtype, shape)), data.draw(subscripts(shape))
    picked = np.shape(x[key])
    value = data.draw(arrays(dtype, data.draw(st.sampled_from([picked, picked[1:], ()]))))
    if method == "get":
        return assert_same(run(lambda x: x[key], x), x[key])
    want, places = x.copy().reshape(-1), np.arange(x.size).reshape(shape)[key]
    with np.errstate(all="ignore"):
        for place, update in zip(np.ravel(places), np.broadcast_to(value, picked).ravel()):
            want[place] = update if method == "set" else UFUNCS[method](want[place], update)
    got = run(lambda x, value: getattr(x.at[key], method)(value), x, value)
    assert_same(got, want.reshape(shape), signed_zeros=method not in ("min", "max"))


def test_repeated_indices_add_in_their_order():
    assert run(lambda v: ls.zeros(1).at[[0, 0, 0]].add(v), np.array([1.0, 1e20, -1e20])) == 0
    assert run(lambda v: ls.zeros(1).at[[0, 0, 0]].subtract(v), np.array([1e20, -1e20, 1.0])) == -1


@pytest.mark.parametrize("i, j", [(2, 0), (0, 3), (-3, 0), (1, -4)])
def test_each_axis_has_its_own_range(i, j):
    for fn in (lambda x, i, j: x.at[i, j].set(1), lambda x, i, j: x[i[None], j[None]]):
        with pytest.raises(ls.RunFailed, match="out of range for an axis of size [23]"):
            run(fn, np.zeros((2, 3)), i, j)


@pytest.mark.parametrize(
    "fn, cause",
    [
        (lambda x: x.at[0].set(0.5), "can't hold float64"),
        (lambda x: x.at[x > 0].set(1), "ls.where"),
        (lambda x: x.at[5].set(1), "out of range"),
        (lambda x: x.at[0].add(x), "broadcast"),
        (lambda x: x[[0, 1], [0, 1, 2]], "don't broadcast"),
        (lambda x: ls.scan(lambda c, row: c, 0, x), "a pair"),
        (lambda x: ls.scan(lambda c, row: (c, row), 0, (x, x.T)), r"\[2, 3\]"),
        (lambda x: ls.scan(lambda c, row: (c, row), 0), "none"),
    ],
)
def test_mistakes_are_named(fn, cause):
    with pytest.raises(ls.Invalid, match=cause):
        run(fn, np.zeros((2, 3), int))


@pytest.mark.parametrize("length", [0, 1, 7])
@pytest.mark.parametrize("reverse", [False, True])
def test_scan_stacks_a_nest_and_settles_weak_dtypes(length, reverse):
    def program(x):
        total, ys = ls.scan(lambda c, row: (c + row["a"][0], {"before": c, "twice": (row["a"] * 2, 1)}), 0, {"a": x},
                            reverse=reverse)
        return {"total": total, "before": ys["before"], "twice": ys["twice"][0], "ones": ys["twice"][1]}

    x, order = np.arange(2 * length, dtype="float32").reshape(length, 2), slice(None, None, -1 if reverse else 1)
    out = ls.run_local(ls.trace(program, x=x), {"x": x})
    assert_same(out["total"], x[:, 0].sum())
    assert_same(out["before"], np.cumsum(x[order, 0])[order] - x[:, 0])
    assert_same(out["twice"], x * 2)
    assert_same(out["ones"], np.ones(length, int))


def test_scans_nest_and_log_once_a_step():
    def row(total, values):
        ls.log("total", total)
        return ls.scan(lambda c, v: (c + v, c + v), total, values, name="inner")

    x, logged = np.arange(6).reshape(2, 3), []
    graph = ls.trace(lambda x: {"y": ls.scan(row, 0, x)[1], "n": ls.scan(lambda c, _: (c + 1, None), 0, length=4)[0]},
                     x=x)
    out = ls.run_local(graph, {"x": x}, on_log=lambda *entry: logged.append(entry))
    assert (out["y"].ravel().tolist(), out["n"]) == (np.cumsum(x).tolist(), 4)
    assert logged == [("total", 0, {"scan": 0}), ("total", 3, {"scan": 1})]


@settings(max_examples=200)
@given(st.lists(st.tuples(st.integers(0, 99), st.integers(0, 99), st.integers(0, 4)), max_size=7),
       st.lists(st.integers(0, 99), min_size=3, max_size=3))
def test_an_update_in_place_never_changes_an_array_that_is_still_read(steps, carried):
    def program(x, loop, update):
        outside = x + 1

        def body(i, state):
            values = [outside, *state]
            for target, source, kind in steps:
                a, b = values[target % len(values)], values[source % len(values)]
                if kind == 0:
                    values.append(a + b)
                elif kind == 1:
                    values.append(loop(0, 2, lambda j, c: update(c, j, a[j + 1] + b[0]), a))
                else:
                    values.append(update(a, *[(i, b[2] + 1), (1, b[0] * 2), ([2, 0, 1], b)][kind - 2]))
            return [values[-1 - k % len(values)] for k in carried]

        return [outside, *loop(0, 3, body, [x, x * 2, update(x * 3, 0, 5)])]

    def python_loop(lo, hi, body, state):
        for i in range(lo, hi):
            state = body(i, state)
        return state

    def copy_and_set(a, key, value):
        a = a.copy()
        a[key] = value
        return a

    x = np.array([1, 10, 100])
    got = run(lambda x: ls.stack(program(x, ls.fori_loop, lambda a, key, value: a.at[key].set(value))), x)
    assert_same(got, program(x, python_loop, copy_and_set))


@pytest.mark.parametrize("around", [
    lambda read: ls.fori_loop(0, 2, lambda i, _: read(i), 0),
    lambda read: ls.map(read, ls.arange(2)),
])
def test_no_later_loop_goes_before_an_update_that_fails(around):
    def fn(x, at):
        return x.at[at].set(0), ls.cond(at > 0, lambda: around(lambda i: x[at + i + 7]).sum(), lambda: at)

    inputs = {"x": np.arange(10), "at": np.int64(10)}
    with pytest.raises(ls.RunFailed, match="index 10 "):
        ls.run_local(ls.trace(fn, **inputs), inputs)
