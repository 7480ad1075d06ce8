"""Seeded programs that mix Python with loops, branches and writes, on other inputs than their examples."""

import math
import random

import numpy as np
import pytest
import torch
from torch._higher_order_ops import map as torch_map
from torch._higher_order_ops import scan
from torch_support import as_imported, assert_agrees

import loomsplit as ls


def written(y, k):
    z = y.clone()
    z[:, 0] += z[:, 2]
    z.select(0, k % 4).mul_(-1)
    return z


def by_literal(y, k):
    best = torch.tensor([0])
    best[0] = y[:, 0].argmax()
    return y - y[best[0]] / 2


def by_scratch(y, k):
    scratch = np.zeros(3)
    for i in range(3):
        scratch[i] = i + 1
        y = y.sin() + torch.tensor(scratch)
    return y


# Each takes a float64 matrix of 4 by 3 and a computed integer, and gives a new matrix.
ANYWHERE = [
    lambda y, k: y - y.sum(0) / max(y.shape[0], 1),
    lambda y, k: y * min(len(y) - 1, 7) / max(y.shape),
    lambda y, k: y + max(k - 1, 0) - min(k, 2),
    lambda y, k: y / max(y.abs().sum().item(), 1.0),
    lambda y, k: y - max(y[0, 0], y[1, 1]) + min(y[2, 2], 0.25),
    lambda y, k: y * math.pow(2, -k),
    lambda y, k: (y @ y.T @ y).sin(),
    lambda y, k: y.cumsum(0).roll(1, 1) + (k - 3) // 2,
    written,
]
OUTERMOST = [by_literal, by_scratch]


class Traced:
    cond, scan, map = staticmethod(torch.cond), staticmethod(scan), staticmethod(torch_map)

    @staticmethod
    def repeat(count, step, y):
        return torch.while_loop(lambda i, y: count > i, lambda i, y: (i + 1, step(y, i)), (0, y))[1]


class Eager:
    """In Python alone, since PyTorch's own loops go through Dynamo even in eager mode."""

    @staticmethod
    def cond(holds, first, second, operands):
        return (first if holds else second)(*operands)

    @staticmethod
    def scan(step, carry, rows):
        results = []
        for row in rows:
            carry, result = step(carry, row)
            results.append(result)
        return carry, torch.stack(results)

    @staticmethod
    def map(step, rows):
        return torch.stack([step(row) for row in rows])

    @staticmethod
    def repeat(count, step, y):
        for i in range(count):
            y = step(y, i)
        return y


def random_program(seed, flow):
    rng = random.Random(seed)
    first, second = rng.sample(ANYWHERE, 2)
    before, after = rng.sample(ANYWHERE + OUTERMOST * 2, 2)
    middle = [
        lambda y, n: flow.repeat(n, lambda z, i: second(first(z, i), i) + y, y),
        lambda y, n: flow.cond(n > 1, lambda z: first(z, n.item()), lambda z: second(z, n.item()), (y,)),
        lambda y, n: flow.scan(lambda t, row: (t + 1, first(y + row, t.item()).sum(0)), torch.tensor(0), y * 2)[1],
        lambda y, n: flow.map(lambda row: second(first(y * row, 1), n.item()).mean(0), y * 2),
    ][seed % 4]
    return lambda x, n: after(middle(before(x, n.item()), n), n.item())


@pytest.mark.parametrize("seed", range(16))
def test_a_random_program_has_the_eager_value(seed):
    torch.manual_seed(seed)
    graph = as_imported(ls.from_torch(random_program(seed, Traced), x=torch.zeros(4, 3).double(), n=torch.tensor(0)))
    for n in range(4):
        inputs = {"x": torch.randn(4, 3).double(), "n": torch.tensor(n)}
        assert_agrees(ls.run_local(graph, inputs), random_program(seed, Eager)(**inputs))
