"""The known issues with imports from PyTorch. Each case asserts Python's values, and is expected to fail."""

import concurrent.futures

import pytest
import torch
from test_torch_kept_values import X, model_of
from torch_support import as_imported, as_tensor, check

import loomsplit as ls

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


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


@pytest.mark.xfail(reason="a known issue", raises=ls.Invalid, strict=True)
def test_a_cache_that_is_filled_from_parameters_counts_as_a_change():
    layer, cache, x = torch.nn.Linear(1, 1), {}, torch.ones(1)
    ls.run_local(check(lambda x: x * cache.setdefault("gain", layer.bias.exp()), x=x), {"x": x})


def test_state_in_a_file_that_acts_late_is_missed(tmp_path):
    def step(x):
        with open(tmp_path / "calls", "a") as file:
            file.write("x")
            return x * (file.tell() < 9)

    graph = ls.from_torch(step, x=(x := torch.ones(1)))
    runs = [ls.run_local(as_imported(graph), {"x": x}).item() for _ in range(9)]
    assert runs == [step(x).item() for _ in range(9)]


@pytest.mark.parametrize("start, step", [
    ("self.db = __import__('sqlite3').connect(':memory:'); self.db.execute('create table t(a)')",
     "x = x * (self.db.execute('insert into t values (1)').lastrowid < 20)"),
    ("__import__('decimal').getcontext().Emax = 999_999",
     "c = __import__('decimal').getcontext(); c.Emax += 1; x = x * (c.Emax < 1_000_019)"),
], ids=["in compiled code", "in a library's settings"])
def test_a_count_that_acts_late_is_missed(start, step):
    graph = ls.from_torch(model := model_of(start, step), x=X)
    found = as_tensor(ls.run_local(graph, {"x": X, **model.state_dict()}))
    assert all(torch.allclose(found, model(X)) for _ in range(30))


def test_another_thread_meets_a_fake_that_the_call_has_stored():
    layer, kinds = torch.nn.Linear(1, 1), set()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        layer.register_forward_hook(lambda module, inputs, y: setattr(module, "last", y))
        graph = ls.from_torch(layer, input=torch.ones(1))
        layer.register_forward_hook(lambda *_: pool.submit(lambda: kinds.add(type(layer.last))).result())
        ls.run_local(graph, {"input": torch.ones(1)})
    assert kinds == {torch.Tensor}
