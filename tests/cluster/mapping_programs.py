"""Random programs with maps that loop. Each check guards a map that wouldn't end for what it rejects."""

import numpy as np

import loomsplit as ls


def square_root(a, most=None):
    """By Newton's iteration, which never ends for a number that isn't positive."""

    def goes_on(state):
        x, steps = state
        return ~(abs(x * x - a) < 1e-9 * a) & (most is None or steps < most)

    return ls.while_loop(goes_on, lambda s: (0.5 * (s[0] + a / s[0]), s[1] + 1), (abs(a) + 1, 0))[0]


def guarded_maps(seed, most=None):
    """The graph and its inputs. One element may fall below zero at any point, and `most` bounds the maps' trips."""
    random = np.random.default_rng(seed)
    length = int(random.choice([3, 100, 3000] if most else [3, 100, 3000, 40_000]))
    guards = [
        lambda x: ls.check(x > 0, "an element"),
        lambda x: ls.check(ls.min(x) > 0, "the least"),
        lambda x: ls.check(ls.roll(x, length // 2) > 0, "a far element"),
        lambda x: ls.check(ls.fori_loop(0, 3, lambda _, m: ls.minimum(m, ls.min(x)), 1.0) > 0, "a loop's result"),
        lambda x: ls.log("look-up", ls.arange(2)[ls.where(x > 0, 1, 9)].sum()),
        lambda x: ls.map(lambda a: (ls.check(a > 0, "a row"), square_root(a, most))[1], x),
    ]

    def step(x, fall, depth):
        kind = random.integers(4) if depth else 0
        if kind == 1:
            return ls.fori_loop(0, int(random.integers(1, 6)), lambda _, x: step(x, fall, depth - 1), x)
        if kind == 2:
            return ls.cond(x[0].sum() > 0, lambda x: step(x, fall, depth - 1), lambda x: x, x)
        if kind == 3:
            return step(step(x, fall, depth - 1), fall, depth - 1)
        values, total = x[0] - fall, x[1]
        guards[random.integers(len(guards))](values)
        roots = ls.map(lambda a: square_root(a, most), values)
        return values, total + [roots, roots.mean(), ls.roll(roots, 1)][random.integers(3)]

    inputs = {"x": random.uniform(1, 2, length), "fall": np.zeros(length)}
    inputs["fall"][random.integers(length)] = random.choice([0, 0.3, 0.7, 3])
    return ls.trace(lambda x, fall: {"total": step((x, 0 * x), fall, 3)[1]}, **inputs), inputs
