"""Takes that the compiler turns into `reorder`, which works in place, beside every other kind of reader."""

import os

import numpy as np
import pytest
from test_traced_programs import simulate

import loomsplit as ls

FIRST, LAST = map(int, os.environ.get("LOOMSPLIT_REORDER_SEEDS", "1..24").split(".."))

# What a step makes of the rows, given their parents. `total` is carried too.
STEPS = [
    lambda x, p, total: (x[p], total),
    lambda x, p, total: (x[p], total + x),
    lambda x, p, total: (x[p][p], total[p]),
    lambda x, p, total: (total, x[p] + x[p[::-1]]),
    lambda x, p, total: (x[p], x),
    lambda x, p, total: (x[p], ls.roll(x[p], 1, 0) + ls.roll(x[p], -2, 0)),
    lambda x, p, total: (x, total.at[(p * 7 + 3) % len(p)].add(x[p])),
    lambda x, p, total: (x[p].at[:, 0].set(x[:, -1]), total[::-1][p]),
    lambda x, p, total: (ls.cond(p[0] > 0, lambda: x[p], lambda: x), total + x[p][1]),
    lambda x, p, total: (ls.fori_loop(0, 2, lambda _, y: y[p] + 1, x), total + p[p][:, None].astype(x.dtype)),
]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_rows_that_stay_in_their_groups(seed, tmp_path):
    random = np.random.default_rng(seed)
    groups, size = random.choice([1, 2, 7, 40]), random.choice([2, 3, 5, 16])
    width = min(random.choice([1, 3, 67, 9001]), 200_000 // (groups * size))
    dtype = random.choice(["float64", "float32", "float16", "int8", "int64"])
    first, second = STEPS[seed % len(STEPS)], STEPS[random.integers(len(STEPS))]
    axis = random.choice([None, 0, 1])

    def fn(x, scores):
        def step(i, state):
            best = ls.top_k(ls.sin(scores * (i + 1) + state[0][::size, :1].astype(float)), size)[1]
            parents = (best // 3 + size * np.arange(groups)[:, None]).reshape(-1)
            rows, total = first(state[0], parents, state[1])
            return second(rows, parents, total)

        rows, total = ls.fori_loop(0, 3, step, (x if axis is None else ls.shard(x, axis=axis), x))
        return {"rows": rows, "total": total, "x": x}

    inputs = {"x": random.integers(-50, 50, (groups * size, width)).astype(dtype)}
    inputs["scores"] = random.normal(size=(groups, 3 * size))
    simulate(ls.trace(fn, **inputs), inputs, f"{seed}..{seed + 2}", tmp_path)
