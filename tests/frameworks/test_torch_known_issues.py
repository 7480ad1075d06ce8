"""The known issues with imports from PyTorch. Each case asserts Python's values, and is expected to fail."""

import concurrent.futures

import pytest
import torch
from test_torch_kept_values import X, model_of
from torch_support import assert_agrees, check

import loomsplit as ls

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


@pytest.mark.parametrize("function", [lambda x: x * (type(x) is torch.Tensor), lambda x: x * isinstance(x.item(), int)])
def test_code_can_tell_that_it_is_being_exported(function):
    check(function, x=torch.tensor(3))


def test_another_thread_lists_fake_parameters_during_an_export():
    layer, kinds = torch.nn.Linear(1, 1), set()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        layer.register_forward_hook(lambda *_: pool.submit(kinds.update, map(type, layer.parameters())).result())
        ls.from_torch(layer, input=torch.ones(1))
    assert kinds == {torch.nn.Parameter}


def test_a_list_that_is_counted_without_len_is_taken_for_a_log():
    past, x = [], torch.ones(1)
    graph = ls.from_torch(lambda x: past.append(x) or x * (sum(1 for _ in past) == 3), x=x)
    assert [ls.run_local(graph, {"x": x}).item() for _ in range(3)] == [0, 0, 1]


@pytest.mark.xfail(reason="a known issue", raises=ls.Invalid, strict=True)
def test_a_cache_that_is_filled_from_parameters_counts_as_a_change():
    layer, cache, x = torch.nn.Linear(1, 1), {}, torch.ones(1)
    ls.run_local(check(lambda x: x * cache.setdefault("gain", layer.bias.exp()), x=x), {"x": x})


def test_a_cache_of_a_weight_that_is_also_read_keeps_the_old_value():
    layer, x = torch.nn.Linear(1, 1), torch.zeros(1)
    cached = layer.bias.detach().clone()
    graph = ls.from_torch(lambda x: layer(x) + cached, x=x)
    assert ls.run_local(graph, {"x": x, "layer.bias": x + 5}) == 10


@pytest.mark.parametrize("step", [
    "self.c = self.c or int(self.k); x = x * self.c",
    "self.c = self.c or self.k[None].tolist(); x = x * self.c[0]",
    "self.c = self.k.numpy().copy() if self.c is None else self.c; x = x * torch.tensor(self.c)",
    "self.child.c = self.k + 1 if self.child.c is None else self.child.c; x = x * self.child.c",
])
def test_a_cache_of_another_kind_hides_a_passed_weight(step):
    start = "self.k, self.child = nn.Buffer(torch.tensor({})), nn.Identity(); self.c = self.child.c = None"
    model, other = (model_of(start.format(k), step) for k in (2, 900))
    model(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))


@pytest.mark.parametrize("start, step", [
    ("self.s = itertools.cycle([1] * 9 + [9])", "x = x * next(self.s)"),
    ("self.s = [1] * 9 + [9]", "self.s.append(self.s.pop(0)); x = x * self.s[0]"),
])
def test_a_schedule_whose_first_values_are_equal_is_missed(start, step):
    graph = ls.from_torch(model_of(start, step), x=X)
    weights = graph._source.weights()
    assert len({ls.run_local(graph, {"x": X, **weights}).tobytes() for _ in range(10)}) == 2
