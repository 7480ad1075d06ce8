"""A program that can tell an export from a call gives the call's value, or is refused."""

import numpy as np
import pytest
import torch
from test_torch_kept_values import X, model_of
from torch import nn
from torch_support import assert_agrees, check

import loomsplit as ls

A, B = X + 1, X + 2
IN_A_LIBRARY = eval(compile("lambda n: type(n) is int", "site-packages/library.py", "eval"))


def ordered(x):
    a, b = x.argmax().item(), x.argmin().item()
    torch._check(a > b)
    assert a > b
    return a


@pytest.mark.parametrize("function", [
    lambda x: x * (type(x) is torch.Tensor),
    lambda x: x * {torch.Tensor: 2}.get((x + 1).__class__, 1),
    lambda x: x * ("Fake" in type(x).__name__),
    lambda x: x * hasattr(x, "fake_mode"),
    lambda x: x * (type(x.sum().item()) is float),
    lambda x: x * (x.sum().item(), x.max().item())[::1 if type(x) is torch.Tensor else -1][0],
    lambda x: x * (x.sum().item() + (type(x) is torch.Tensor)),
    lambda x: x * (type(ordered(x)) is int),
    lambda x: x * IN_A_LIBRARY(ordered(x)),
    lambda x: x * hasattr(ordered(x), "to_bytes"),
    lambda x: x * (A if type(x) is torch.Tensor else B),
    lambda x: x * torch.from_numpy(np.full(3, type(x) is torch.Tensor)),
    lambda x: (x.sin(), x.cos())[type(x) is torch.Tensor],
    lambda x: x.sin() if type(x) is torch.Tensor else x.cos(),
    lambda x: x[type(x) is torch.Tensor:],
    lambda x: {"y": x, "plain": type(x) is torch.Tensor},
    lambda x: {type(x).__name__: x},
    lambda x: torch.cond(x.sum() > 0, torch.sin if type(x) is torch.Tensor else torch.cos, torch.neg, (x,)),
    lambda x: (lambda k: torch.cond(x.sum() > 0, lambda y: y * k, torch.neg, (x,)))(1 + (type(x) is torch.Tensor)),
])
def test_a_test_of_a_tensors_type_is_refused(function):
    with pytest.raises(ls.Invalid, match="another path with ordinary tensors"):
        ls.from_torch(function, x=X)


def test_a_test_that_comes_after_the_import_is_refused():
    graph = ls.from_torch(layer := nn.Linear(3, 3), input=X)
    layer.register_forward_hook(lambda module, inputs, y: -y if type(y) is torch.Tensor else y)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        ls.run_local(graph, {"input": X})


def test_a_refused_rehearsal_writes_to_no_weight():
    model = model_of("pass", "type(x) is torch.Tensor and self.bias.zero_()")
    with pytest.raises(ls.Invalid, match="another path"):
        ls.from_torch(model, x=X)
    assert model.bias.all()


@pytest.mark.parametrize("start, step", [
    ("pass", "x = x * (1 + (type(self.bias) is nn.Parameter))"),
    ("self.bias.gain = 3", "x = x * getattr(self.bias, 'gain', 1)"),
    ("pass", "x = torch.cond(x.sum() > 0, lambda y: y * (1 + (type(y) is torch.Tensor)), torch.neg, (x,))"),
    ("pass", "x = x * isinstance(x, torch.Tensor) * (type(x) is not list)"),
    ("pass", "x = x / (x.max().item() - x.min().item())"),
    ("pass", "x = x.clone().unsqueeze_(0); x = x * x.dim() * len(x)"),
    ("pass", "x = x * torch.from_numpy(np.float32([1, 2, 3]))"),
    ("pass", "x = nn.Softmax(-1)(x)"),
    ("pass", "x = torch.vmap(lambda a: a * self.bias)(x).sum(0)"),
    ("self.inner = nn.Linear(3, 3)", "x = torch.vmap(self.inner)(x.expand(2, 3))"),
    ("pass", "x = torch.vmap(torch.div)(x.long(), x.long() + 1, rounding_mode='floor').float()"),
    ("pass", "x = torch.vmap(lambda a, b: a * len(a) + b.sum() * len(b))(x[None], x[None, :2])"),
    ("pass", "x = x * sum(x.tolist()) * self.bias.tolist()[1]"),
    ("pass", "x = x * nn.Parameter(x)"),
    ("pass", "x = nn.LayerNorm(3)(x)"),
    ("pass", "a, b = x.argmax().item(), x.sum().item(); x = x * (a // 2 + a % 3) + b**2 / (1 + abs(b))"),
    ("pass", "a, b = x.argmax().item(), x.max().long().item(); torch._check(a == b); x = x * a + b"),
    ("pass", "a, b = x.argmax().item(), x.argmin().item(); torch._check(a > b); x = x * (1 / bool(a > b))"),
    ("pass", "n = x.argmax().item(); torch._check(n < 3); x = x if n < 3 else -x"),
    *(("pass", f"a, b = {numbers}; torch._check({test}); assert {test}; x = x * a + b * (type(x) is not list)")
      for numbers, tests in [
          ("x.argmax().item(), x.argmin().item()", ["a > b", "a == b + 2", "a + 9 * b == 2", "(a + 6) % 8 == 0"]),
          ("x.max().item(), x.min().item()", ["a > b", "a > b + 1.5", "a > 1.5", "b < 0.001"]),
      ] for test in tests),
    ("pass", "for _ in range(9): a, b = x.argmax().item(), x.argmin().item(); torch._check(a > b); assert a > b"),
    ("pass", "x = x * (1 / ((x.argmax() * 100).item() // 100))"),
    ("pass", "x = x * 2.0 ** x.argmax().item() * (x.sum() > 0).item()"),
    ("kept = False", "kept or (x + 1).sum(); kept = True"),
])
def test_what_no_export_changes_is_imported(start, step):
    check(model_of(start, step), x=X)


def test_code_that_asks_whether_it_is_exported_gets_pytorchs_answer():
    model = model_of("pass", "x = x * (1 + torch.compiler.is_exporting())")
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X}), torch.export.export(model, (X,)).module()(X))


def test_an_exported_program_gives_what_pytorch_computes_with_it():
    class Mean(nn.Module):
        def forward(self, x):
            return torch.cond(x.sum() > 0, lambda y: y / max(len(y), 1), torch.neg, (x,))

    program = torch.export.export(Mean(), (X,))
    assert_agrees(ls.run_local(ls.from_torch(program), {"x": X}), program.module()(X))
    check(Mean(), x=X)
