"""The known issues with imports from PyTorch. Each case asserts Python's values, and is expected to fail."""

import concurrent.futures

import pytest
import torch
from test_torch_kept_values import X, model_of
from torch_support import assert_agrees, check

import loomsplit as ls

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


@pytest.mark.parametrize("function", [
    lambda x: x * (type(x) is torch.Tensor), lambda x: x * torch.compiler.is_exporting(),
])
def test_code_can_tell_that_it_is_being_exported(function):
    check(function, x=torch.tensor(3))


def test_a_users_exported_program_has_min_for_max_in_a_loop():
    class Mean(torch.nn.Module):
        def forward(self, x):
            return torch.cond(x.sum() > 0, lambda y: y / max(len(y), 1), torch.neg, (x,))

    x = torch.ones(4)
    assert ls.run_local(ls.from_torch(torch.export.export(Mean(), (x,))), {"x": x})[0] == 0.25


@pytest.mark.xfail(reason="a known issue", raises=ls.Invalid, strict=True)
def test_a_count_that_times_a_logging_function_of_ones_own_is_refused():
    def report():
        print("a hundred more")

    def step(x):
        calls[0] += 1
        if calls[0] % 100 == 0:
            report()
        return -x

    calls = [0]
    check(step, x=torch.ones(1))


def test_another_thread_lists_fake_parameters_during_an_export():
    layer, kinds = torch.nn.Linear(1, 1), set()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        layer.register_forward_hook(lambda *_: pool.submit(kinds.update, map(type, layer.parameters())).result())
        ls.from_torch(layer, input=torch.ones(1))
    assert kinds == {torch.nn.Parameter}


def test_a_list_that_is_counted_without_len_up_to_a_computed_length_is_taken_for_a_log():
    past, x = [], torch.ones(1)
    graph = ls.from_torch(lambda x: past.append(x) or x * (sum(1 for _ in past) == int('3')), x=x)
    assert [ls.run_local(graph, {"x": x}).item() for _ in range(3)] == [0, 0, 1]


@pytest.mark.xfail(reason="a known issue", raises=ls.Invalid, strict=True)
def test_a_cache_that_is_filled_from_parameters_counts_as_a_change():
    layer, cache, x = torch.nn.Linear(1, 1), {}, torch.ones(1)
    ls.run_local(check(lambda x: x * cache.setdefault("gain", layer.bias.exp()), x=x), {"x": x})


@pytest.mark.parametrize("step", [
    "self.c = self.bias.exp() if self.c is None else self.c; x = self.gain(x) * self.c",
    "self.child.c = self.gain(X) if self.child.c is None else self.child.c; x = x * self.child.c",
], ids=["also read", "another layer"])
def test_a_cache_keeps_a_weights_old_value(step):
    start = "self.gain, self.child = nn.Linear(3, 3), nn.Identity(); self.c = self.child.c = None"
    model, other = (model_of(start, step) for _ in range(2))
    torch.nn.init.constant_(other.bias, 2), torch.nn.init.constant_(other.gain.bias, 9), torch.no_grad()(model)(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))


@pytest.mark.xfail(reason="a known issue, which depends on the processor", raises=AssertionError, strict=False)
def test_an_infinity_may_stand_for_nan():
    check(lambda x: torch.nn.functional.gelu(x), x=torch.full((64,), torch.inf))
