"""Layers that workers share, and maps over large rows, in the simulator, which also checks the bounds on memory."""

import numpy as np
import pytest
from test_traced_programs import simulate

import loomsplit as ls


@pytest.mark.parametrize("dtype", ["float32", "float16"])
def test_each_layer_gathers_what_the_last_has_made(dtype, tmp_path):
    def fn(x, **weights):
        def layers(_, x):
            for w in weights.values():
                x = ls.shard(ls.tanh(x @ w.T), axis=1)
            return x

        return {"x": ls.fori_loop(0, 3, layers, layers(0, x))}

    random = np.random.default_rng(0)
    shapes = {"x": (40, 256)} | {f"w{layer}": (256, 256) for layer in range(4)}
    inputs = {name: (random.normal(size=shape) / 16).astype(dtype) for name, shape in shapes.items()}
    simulate(ls.trace(fn, **inputs), inputs, "1..12", tmp_path)


STEPS = [
    lambda x, at: x[at].min(axis=1) + ls.argmax(x[at], axis=1) % 3,
    lambda x, at: (x.reshape(-1, 6) * x.reshape(-1, 6).sum(axis=1, keepdims=True)).reshape(-1),
    lambda x, at: ls.cond(x[0] > 0.3, lambda: ls.cumsum(x) / 9, lambda: x[::-1] + np.arange(len(x))),
    lambda x, at: x.at[at[:, 0]].add(x) + ls.cos(at[:, 1] * 1.0),
    lambda x, at: x[at[:, 2] + ls.where(x > 0.99999, len(x), 0)] + x,
    lambda x, at: ls.map(lambda row: ls.sort(row) * row.max(), x.reshape(2, -1)).reshape(-1) + x,
    lambda x, at: ls.fori_loop(0, (x[1] > 0).astype(int), lambda _, y: ls.roll(y, 1) * x, x + 1),
    lambda x, at: ls.shard(x * 2) + x.astype("float16").astype(x.dtype),
]


@pytest.mark.parametrize("seed", range(2 * len(STEPS)))
def test_a_map_over_large_rows(seed, tmp_path):
    random = np.random.default_rng(seed)
    length, steps = random.choice([300, 3600]), [STEPS[seed % len(STEPS)], STEPS[random.integers(len(STEPS))]]

    def fn(rows, at):
        def step(state):
            middle = ls.sin(steps[0](state[1], at))
            return state[0] + 1, ls.sin(steps[1](middle, at)), middle.reshape(6, -1)

        def one(x):
            return ls.while_loop(lambda s: s[0] < 1 + 3 * x[0], step, (0, x * x, x.reshape(6, -1)))

        return dict(zip("abc", ls.map(one, rows)))

    inputs = {"rows": random.random((random.choice([3, 270]) if length < 1000 else 5, length))}
    inputs["at"] = random.integers(0, length, (length, 6))
    simulate(ls.trace(fn, **inputs), inputs, f"{seed}..{seed + 1}", tmp_path)
