"""`x += y` gives NumPy's value, or is refused."""

import copy
import operator

import hypothesis.strategies as st
import numpy as np
import pytest
from hypothesis import given, settings
from numpy_oracle import assert_same

import loomsplit as ls

X = np.arange(12.0).reshape(4, 3)
VIEWS = {
    "itself": lambda x: x, "rows": lambda x: x[1:-1], "row": lambda x: x[0], "last": lambda x: x[-1:],
    "even": lambda x: x[::2], "odd": lambda x: x[1::2], "column": lambda x: x[..., 1:2], "T": lambda x: x.T,
    "reshape": lambda x: x.reshape(-1, 1), "flip": np.flip, "new axis": lambda x: x[None],
    "split": lambda x: np.split(x, [1])[0], "squeeze": np.squeeze, "swapaxes": lambda x: x.swapaxes(0, -1),
}
COPIES = {
    "copy": lambda x: x.copy(), "np.copy": np.copy, "copy.copy": copy.copy, "deepcopy": copy.deepcopy,
    "astype": lambda x: x.astype(x.dtype), "flatten": lambda x: x.flatten(), "plus": operator.pos,
    "product": lambda x: x * 1, "picked": lambda x: x[[0]], "roll": lambda x: np.roll(x, 0),
    "tile": lambda x: np.tile(x, 1), "full_like": lambda x: np.full_like(x, x), "stack": lambda x: np.stack([x]),
}


def local(fn, devices=0):
    return ls.run_local(ls.trace(lambda x: {"y": fn(ls.shard(x, devices) if devices else x)}, x=X), {"x": X})["y"]


STEPS = st.tuples(st.sampled_from([*VIEWS, "copy", *["-="] * 6]), st.integers(0, 7))


@settings(max_examples=300)
@given(st.lists(STEPS, max_size=7), st.integers())
def test_any_program_agrees_with_numpy_or_is_refused(steps, result):
    def fn(x):
        arrays = [x]
        for step, k in steps:
            if step == "-=":
                arrays[k % len(arrays)] -= 1
            elif (source := arrays[k % len(arrays)]).size > 1:
                arrays.append({**VIEWS, **COPIES}[step](source))
        return arrays[result % len(arrays)]

    try:
        got = local(fn)
    except ls.Invalid as error:
        assert "in NumPy, the -=" in str(error)
    else:
        assert_same(got, fn(X.copy()))


@pytest.mark.parametrize("devices", [0, 2])
@pytest.mark.parametrize("way", VIEWS)
def test_a_change_through_another_name_is_refused(way, devices):
    def fn(x):
        for part in [VIEWS[way](x)]:
            part -= 1
        return x * 2

    line = fn.__code__.co_firstlineno
    with pytest.raises(ls.Invalid, match=rf"-= at test_in_place.py:{line + 2} .*\(at test_in_place.py:{line + 3}\)"):
        local(fn, devices)


@pytest.mark.parametrize("devices", [0, 2])
@pytest.mark.parametrize("way", COPIES)
def test_a_copy_may_be_changed(way, devices):
    def fn(x):
        y = COPIES[way](x)
        y += 1
        y *= y
        return x + y.sum()

    assert_same(local(fn, devices), fn(X.copy()))


def test_parts_that_do_not_overlap_change_apart():
    def fn(x):
        parts, total = list(x.reshape(2, 6)), x[0, 0]
        before = total
        for i in range(2):
            parts[i] *= i + 2
            total += parts[i].sum()
        even, odd = parts[0][::2], parts[0][1::2]
        even += odd
        odd -= even
        return np.concatenate([even, odd, parts[1]]) + total - before

    assert_same(local(fn), fn(X.copy()))


@pytest.mark.parametrize("name", "iadd isub imul itruediv ifloordiv imod ipow iand ior ixor ilshift irshift".split())
def test_an_array_keeps_its_dtype(name):
    narrow, wide = ("float32", "float64") if name == "itruediv" else ("int32", "int64")

    def fn(x):
        return getattr(operator, name)(x.astype(narrow), np.full(3, 2, wide))

    assert_same(local(fn), fn(X))


def test_state_and_operands_are_passed_by_value():
    def bump(x):
        x += 1
        return x

    def step(carry, row):
        row *= 2
        carry += row
        return carry, None

    def fn(x):
        a, b = ls.fori_loop(0, 3, lambda i, s: (bump(s[0]), ls.cond(i > 0, bump, bump, s[1])), (x, x))
        return a + b + ls.scan(step, x[0], x)[0] + x

    assert_same(local(fn), 3 * X + 6 + X[0] + 2 * X.sum(0))


@pytest.mark.parametrize("mistake, cause", [
    (lambda x: ls.fori_loop(0, 2, lambda i, s: s + operator.iadd(x, 1), x), "from outside this loop"),
    (lambda x: ls.fori_loop(0, 2, lambda i, s: s + operator.iadd(x[i], 1), x), "from outside this loop"),
    (lambda x: ls.cond(True, lambda: operator.iadd(x, 1), lambda: x), "from outside this loop or branch"),
    (lambda x: ls.while_loop(lambda s: operator.iadd(s, 1).sum() < 0, lambda s: s, x), "can't change the state"),
    (lambda x: [x.T, operator.iadd(x, 1)][0], "the output 'y': in NumPy"),
])
def test_refusals(mistake, cause):
    with pytest.raises(ls.Invalid, match=cause):
        local(mistake)


def test_an_argument_without_axes_changes_in_place_unless_it_is_a_scalar():
    def fn(biases):
        for bias in biases:
            bias -= 1
        return {"y": biases[0] * 2}

    with pytest.raises(ls.Invalid, match="in NumPy, the -="):
        ls.trace(fn, biases=(np.array(3.0),))
    assert ls.run_local(ls.trace(fn, biases=(3.0,)), {"biases": (3.0,)})["y"] == 6


@pytest.mark.parametrize("cell", [
    lambda x: x[1, 2, ...], lambda x: x[:1, :1].reshape(()), lambda x: np.squeeze(x[1:2, 0]),
    lambda x: x[0, 0, ...][None],
])
def test_a_view_without_axes_shares_memory(cell):
    def fn(x):
        view = cell(x)
        view -= 1
        return x

    with pytest.raises(ls.Invalid, match="in NumPy, the -="):
        local(fn)


@pytest.mark.parametrize("scalar", [
    lambda x: x[1, 2], lambda x: x[1, 2, ...][()], lambda x: x[0][x.argmin()], lambda x: x[0] @ x[1], np.sum, np.prod,
    lambda x: np.einsum("ij,ij", x, x), lambda x: np.vdot(x, x), np.linalg.norm, np.var,
    lambda x: np.inner(x[0], x[1]), lambda x: np.linalg.det(x[:3]), lambda x: np.take(x, 3),
])
def test_a_scalar_shares_nothing(scalar):
    def fn(x):
        after = before = scalar(x)
        after += 1
        return x + (after - before)

    assert_same(local(fn), X + 1, ulps=64)
