"""How often the body of a loop or branch is called."""

import numpy as np
import pytest
from numpy_oracle import assert_same, run

import loomsplit as ls

DEPTH = 12
X = np.arange(4, dtype=np.float32)


def nested(level):
    """The result of `level(inner, x)` nested in itself, and how often the innermost function was called."""
    calls = []

    def go(depth, x):
        if depth == 0:
            calls.append(x)
            return x + 1
        return level(lambda x: go(depth - 1, x), x)

    return run(lambda x: go(DEPTH, x), X), len(calls)


@pytest.mark.parametrize("level", [
    lambda inner, x: ls.scan(lambda c, _: (inner(c), None), x, length=1)[0],
    lambda inner, x: ls.scan(lambda _, row: (None, inner(row)), None, x[None])[1][0],
    lambda inner, x: ls.fori_loop(0, 1, lambda _, x: ls.shard(inner(x)), x),
    lambda inner, x: ls.while_loop(lambda s: s[0] < 1, lambda s: (s[0] + 1, inner(s[1])), (0, x))[1],
    lambda inner, x: ls.cond(x[0] < 0, lambda: (0, x), lambda: (x[0], inner(x)))[1],
])
def test_a_body_is_called_once(level):
    result, calls = nested(level)
    assert_same(result, X + 1)
    assert calls == 1


def test_python_scalars_that_change_their_dtype_cost_one_call_for_each_level():
    def level(inner, x):
        total, x = ls.fori_loop(0, 1, lambda _, s: (0.5 * s[0] + x[0], inner(s[1])), (0, x))
        return x + total

    result, calls = nested(level)
    assert_same(result, X + 1)
    assert calls == DEPTH + 1


def test_a_stack_starts_afresh_in_each_outer_iteration():
    def step(_, x):
        return ls.scan(lambda total, item: (total + item, total), x[0], x, reverse=True)[1]

    want = X
    for _ in range(3):
        want = want[0] + want[::-1].cumsum()[::-1] - want
    assert_same(run(lambda x: ls.fori_loop(0, 3, step, x), X), want)
