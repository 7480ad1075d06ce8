"""Where an export computes something else than PyTorch does, an import has PyTorch's value or is refused."""

import builtins
import math

import numpy as np
import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch._higher_order_ops import map as torch_map
from torch._higher_order_ops import scan
from torch_support import assert_agrees, check

import loomsplit as ls


def thrice(step, start):
    return torch.while_loop(lambda i, y: i < 3, lambda i, y: (i + 1, step(i, y)), (0, start))[1]


def written_literal(x, n):
    best = torch.tensor([0])
    best[0] = n
    return x[best[0]] * best.item()


def counted_rows(x, start):
    return scan(lambda t, row: (t + 1, row * t.item()), start, x)[1]


def with_scratch(convert):
    def function(x, n):
        mask, rows = np.zeros(3, np.float32), []
        for k in range(3):
            mask[k] = 1
            rows.append(x @ convert(mask))
        return torch.stack(rows)

    return function


def filled_after_sharing(x, n):
    shared = torch.from_numpy(array := np.zeros(3, np.float32))
    array[1] = 2
    return x * shared, shared


def changed(write):
    return lambda x, n: (y := x * 1, write(y, n.item()))[0]


def under_autocast(function):
    return torch.autocast("cpu")(lambda x, n: function(x))


PROGRAMS = {
    "max of a size in a loop": lambda x, n: thrice(lambda i, y: y + y.sum(0) / max(y.shape[0], 1), x),
    "max of a counter": lambda x, n: thrice(lambda i, y: y + x[max(i - 1, 0)] * min(i, 1), x[0] * 0),
    "max in a branch": lambda x, n: torch.cond(n > 1, lambda y: y / max(y.shape), lambda y: -y, (x,)),
    "max in a scan": lambda x, n: scan(lambda c, row: (c + row.sum() / max(row.numel(), 1), c * 1), x.sum(), x),
    "max in a map": lambda x, n: torch_map(lambda row: row / max(row.sum().item(), 1.0), x),
    "a write after max": lambda x, n: max(x.sum(), x[0, 0] * 2).add_(1),
    "the classes of numbers": lambda x, n: [x * isinstance(k, int) for k in (n.item(), x.sum().item())],
    "floats that don't cancel": lambda x, n: (x * ((v := (n / 0).item()) - v), x + 0 * v),
    "max of tensors": lambda x, n: [
        x * choose(a, b)
        for choose in (max, min) for a in (x[0, 0], x[0, 0] * math.nan, 0.5) for b in (x[1, 1], n * 0 / 0)
    ],
    "max of many": lambda x, n: (max(x[0]), min(x[0, 0], n, 7), max(row.sum() for row in x), max([], default=3)),
    "max of numbers": lambda x, n: x * max(1.5, (n * 0 / 0).item()) * min(n.item(), 5) * max(x.sum().item(), n.item()),
    "math.pow": lambda x, n: (x * math.pow(2, -n), x.sum() * math.pow(n, -1), n * math.pow(n.item(), 70)),
    "math.pow in a loop": lambda x, n: thrice(lambda i, y: y * math.pow(len(y), -1), x),
    "a scan from a literal": lambda x, n: counted_rows(x, torch.tensor(0)),
    "a scan from what was read": lambda x, n: n.item() * counted_rows(x, n),
    "a scan from a constant": lambda x, n, start=torch.tensor(1): counted_rows(x, start),
    "a written literal": written_literal,
    "literals that stay": lambda x, n: x[:int(torch.tensor(1) + 1)] if torch.tensor(2.0).sqrt() > 1 else x,
    "tensor() of scratch": with_scratch(torch.tensor),
    "from_numpy() of scratch": with_scratch(torch.from_numpy),
    "as_tensor() of scratch": with_scratch(torch.as_tensor),
    "copied scratch": lambda x, n: (a := np.ones(3), t := torch.tensor(a), u := x.new_tensor(a), a.fill(2), t + u)[4],
    "scratch that is filled later": filled_after_sharing,
    "writes apart": changed(lambda y, k: (y[:, 0].add_(y[:, 1]), y.mul_(y), y[k].sub_(y[0]), y[0, 0].add_(y[0, 0]))),
    "a write to a computed row": changed(lambda y, k: y.select(0, k).copy_(y.select(0, k).add_(1))),
    "einsum under autocast": under_autocast(lambda x: torch.einsum("ij,kj->ik", x, x) * 2),
    "mixed einsum under autocast": under_autocast(lambda x: torch.einsum("ij,jk->ik", x @ x.T, x)),
    "tensordot under autocast": under_autocast(lambda x: (torch.tensordot(x, x.T, 1), x.half().float())),
    "vmap": lambda x, n: torch.vmap(lambda row: torch.outer(row, row).sum(0))(x),
    "jvp": lambda x, n: torch.func.jvp(lambda y: y.sin() * y.sum(), (x,), (x * 2,)),
    "a loop from what it reads": lambda x, n: thrice(lambda i, y: y * 0.5 + x, x),
    "a loop from a view of what it reads": lambda x, n: thrice(lambda i, y: y * 0.5 + x.sum(0), x[0]),
    "a loop from one tensor twice": lambda x, n: torch.while_loop(
        lambda i, a, b: i < n + 2, lambda i, a, b: (i + 1, a + b, b * 3), (n, x, x)
    ),
    "a scan from its first row": lambda x, n: scan(lambda c, row: (c + row, c * row), x[0], x),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_it_has_the_eager_value_for_other_inputs(name):
    graph = ls.from_torch(PROGRAMS[name], x=torch.zeros(4, 3), n=torch.tensor(0))
    inputs = {"x": torch.arange(12.0).view(4, 3).cos() + 1, "n": torch.tensor(2)}
    assert_agrees(ls.run_local(graph, inputs), PROGRAMS[name](**inputs))


def test_a_scan_within_a_branch_counts():
    """PyTorch itself takes this counter for its first value, even in eager mode."""
    graph = ls.from_torch(
        lambda x: torch.cond(x.sum() > 0, lambda y: counted_rows(y, torch.tensor(0)), torch.neg, (x,)), x=torch.ones(3)
    )
    assert ls.run_local(graph, {"x": torch.ones(3)}).tolist() == [0, 1, 2]


def used_before_and_after(x, n):
    first = x * (shared := torch.from_numpy(array := np.zeros(3)))
    array += 1
    return first + shared


def written_and_shared_again(x, n):
    torch.from_numpy(array := np.zeros(3, np.float32)).add_(x[0])
    return torch.from_numpy(array) * 2


def shared_beforehand():
    def function(x, n):
        return [(array.fill(k), x * shared)[1] for k in range(2)]

    shared = torch.from_numpy(array := np.ones(3))
    return function


@pytest.mark.parametrize("function, message", [
    (changed(lambda y, k: y[:, 1:].add_(y[:, :-1])), "also reads"),
    (changed(lambda y, k: y.div_(y[:, :1])), "also reads"),
    (changed(lambda y, k: y.sub_(y[k])), "also reads"),
    (changed(lambda y, k: torch.mm(y[:3], y[:3], out=y[:3])), "also reads"),
    (lambda x, n: thrice(lambda i, y: (z := y * 1).div_(z[:, :1]), x), "also reads"),
    (used_before_and_after, "NumPy array and a tensor share"),
    (written_and_shared_again, "shares memory with a NumPy array"),
    (lambda x, n: (t := torch.from_numpy(a := np.ones(1)), a.fill(2), x * t.item())[2], "array and a tensor share"),
    (lambda x, n: (total := x.sum(), max(total, n * 1.0).add_(1))[0], "give an operand itself"),
    (shared_beforehand(), "NumPy array and a tensor share"),
    (lambda x, n: (t := torch.tensor(1), torch._foreach_add_([t], [n]), x * t.item())[2], "_foreach_add"),
    (lambda x, n: max(x, x * 2), "one element"),
    (lambda x, n: x[True, n], "bool or uint8"),
    (lambda x, n: x[n.byte()], "bool or uint8"),
])
def test_it_is_refused(function, message):
    pythons = max, min, math.pow
    with pytest.raises(ls.Invalid, match=message):
        ls.from_torch(function, x=torch.zeros(4, 3), n=torch.tensor(0))
    assert (builtins.max, builtins.min, math.pow) == pythons


@pytest.mark.parametrize("function, message", [
    (lambda x: x * math.pow(x, 0.5), "math.pow"),
    (lambda x: x if (v := x.log().item()) == v else -x, "NaN or infinite"),
    (lambda x: thrice(lambda i, y: y * max(2.0, y.log().item()), x), "met NaN"),
    (lambda x: x * (x.long().item() ** 70 % 7), "fit in int64"),
])
def test_a_run_fails_where_pythons_numbers_would_differ(function, message):
    graph = check(function, x=torch.tensor(1.0))
    with pytest.raises(ls.RunFailed, match=message):
        ls.run_local(graph, {"x": -2.0})


class TwoNames(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList([nn.Linear(3, 3), act := nn.Tanh(), nn.Linear(3, 3), act, nn.Linear(3, 3)])
        self.head = self.layers[-1]

    def forward(self, x):
        for layer in self.layers:
            x = layer(x) + (layer is self.head) + 2 * (type(layer) is nn.Linear)
        return x


def test_a_module_with_two_names_is_itself():
    graph = check(model := TwoNames(), x=(x := torch.ones(3)))
    assert_agrees(ls.run_local(ls.Graph.from_bytes(graph.to_bytes()), {"x": x, **model.state_dict()}), model(x))


@pytest.mark.parametrize("mode", ["nearest", "nearest-exact"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64], ids=str)
@pytest.mark.parametrize("axes", [1, 2, 3])
def test_the_nearest_cell_is_that_of_every_kernel(axes, dtype, mode):
    refused = []
    for old, new in (26, 22), (2, 141), (2, 166), (14, 46), (6, 37), (5, 8):
        x = torch.arange(5.0 * old * 2 ** (axes - 1), dtype=dtype).view(1, 5, old, *[2] * (axes - 1))
        size = new, *x.shape[3:]
        try:
            graph = ls.from_torch(lambda x: F.interpolate(x, size, mode=mode), x=x)
        except ls.Invalid as error:
            assert "kernels disagree" in str(error)
            refused.append(old)
            continue
        found = ls.run_local(graph, {"x": x})
        for laid_out in x, x.movedim(1, -1).contiguous().movedim(-1, 1):
            assert_agrees(found, F.interpolate(laid_out, size, mode=mode))
    assert 5 not in refused and not (refused and mode == "nearest" and (axes == 1 or dtype == torch.float32))


@pytest.mark.parametrize("limit", [1.0, 9.0])
def test_pythons_min_takes_single_elements_of_two_shapes(limit):
    check(lambda x, limit: x * min(limit, x.norm()), x=torch.ones(4), limit=torch.tensor([limit]))


@pytest.mark.parametrize("function", [
    lambda x: x * isinstance(x.item(), int), lambda x: x * {int: 3, type: 2}[type(int)] * isinstance(int, type),
    lambda x: torch.cond(x > 0, lambda y: y * isinstance(y, torch.Tensor), torch.neg, (x,)),
])
def test_isinstance_answers_as_in_an_eager_call(function):
    check(function, x=torch.tensor(3))
    assert "isinstance" not in globals()
