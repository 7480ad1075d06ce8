"""Loading weights: from another thread, and with code of the model's own."""

import concurrent.futures
import contextlib
import threading

import pytest
import torch
from test_torch_kept_values import X, model_of
from torch import nn
from torch_support import assert_agrees

import loomsplit as ls


@contextlib.contextmanager
def meanwhile(layer, act):
    """Another thread acts once, while this one is in the layer."""

    def hook(*_):
        if threading.get_ident() == exporter and not done:
            done.append(act(lambda *arguments, **keywords: pool.submit(*arguments, **keywords).result(60)))

    exporter, done = threading.get_ident(), []
    with concurrent.futures.ThreadPoolExecutor(1) as pool, layer.register_forward_hook(hook):
        yield done
    assert done


@pytest.mark.parametrize("assign", [False, True])
@pytest.mark.parametrize("wrap", [lambda m: m, lambda m: lambda input: m(input)], ids=["module", "closure"])
def test_another_threads_load_is_kept(wrap, assign):
    model, other = (nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3)).eval() for _ in range(2))
    other[1].running_mean += 1
    graph = ls.from_torch(wrap(model), input=X[None])
    with meanwhile(model[0], lambda call: call(model.load_state_dict, other.state_dict(), assign=assign)):
        with contextlib.suppress(ls.Invalid):
            ls.run_local(graph, {"input": X[None]})
    torch.testing.assert_close(model.state_dict(), other.state_dict(), rtol=0, atol=0)
    assert_agrees(ls.run_local(graph, {"input": X[None]}), other(X[None]))


def test_another_threads_other_changes_are_kept():
    model = model_of("self.c, self.k = {'old': 1}, nn.Buffer(X + 1)", "pass")
    model.register_load_state_dict_post_hook(lambda module, _: module.c.clear())
    graph, weights = ls.from_torch(model, x=X), model.state_dict()
    with meanwhile(model, lambda call: call(lambda: (model.load_state_dict(weights), model.eval()))):
        ls.run_local(graph, {"x": X})
    assert not model.c and not model.training


@pytest.mark.parametrize("layer", [nn.Linear(3, 3), nn.LSTM(3, 3)], ids=["Linear", "LSTM"])
def test_another_thread_meets_real_weights(layer):
    def look():
        return {*map(type, layer.parameters()), type(layer.forward(X[None])[0])}

    graph = ls.from_torch(layer, input=X[None])
    with meanwhile(layer, lambda call: call(look)) as found:
        ls.run_local(graph, {"input": X[None]})
    assert found == [{nn.Parameter, torch.Tensor}]


FILL = "self.c = self.bias.exp() if self.c is None else self.c; x = x * self.c"
AFTER = "self.register_load_state_dict_post_hook"
EMPTY = f"self.c = None; {AFTER}(lambda module, _: setattr(module, 'c', None))"


@pytest.mark.parametrize("start, step", [
    (EMPTY, FILL),
    (EMPTY, FILL.replace("exp()", "sum().item()")),
    ("self.c = None; self.register_load_state_dict_pre_hook(lambda *_: setattr(self, 'c', None))", FILL),
    ("self.c = None; Model.load_state_dict = lambda m, *a: setattr(m, 'c', None)", FILL),
    (f"self.c = 2.0; {AFTER}(lambda m, _: setattr(m, 'c', m.bias.sum().item()))", "x = x * self.c"),
    (f"self.c = False; {AFTER}(lambda m, _: setattr(m, 'c', bool(m.bias[0] > 0)))", "x = x * self.c"),
    (f"Model.c = functools.cache(lambda m: -m.bias); {AFTER}(lambda *_: Model.c.cache_clear())", "x = x * self.c()"),
])
def test_a_run_cannot_change_weights_whose_loading_renews_a_value(start, step):
    torch.no_grad()(model := model_of(start, step))(X)
    graph = ls.from_torch(model, x=X)
    for each in graph, ls.Graph.from_bytes(graph.to_bytes()):
        assert_agrees(ls.run_local(each, {"x": X, **model.state_dict()}), model(X))
        with pytest.raises(ls.Invalid, match="'bias' must be an array with the value"):
            ls.run_local(each, {"x": X, **model.state_dict(), "bias": X})


@pytest.mark.parametrize("start, step", [
    (EMPTY, FILL),
    ("self.c = X + 1; self.register_load_state_dict_pre_hook(lambda m, d, *_: d.pop('old', 0))", "x = x * self.c"),
], ids=["an empty cache", "a hook that edits keys"])
def test_other_code_for_loading_holds_no_weight(start, step):
    model, other = (model_of(start, step) for _ in range(2))
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))


@pytest.mark.parametrize("step", [
    "self.c = self.bias.exp() if self.c is None else self.c; x = self.gain(x) * self.c",
    "self.child.c = self.gain(X) if self.child.c is None else self.child.c; x = x * self.child.c",
], ids=["also read", "another layer"])
def test_a_cache_that_nothing_empties_stays_as_it_does_in_pytorch(step):
    start = "self.gain, self.child = nn.Linear(3, 3), nn.Identity(); self.c = self.child.c = None"
    model, other = (model_of(start, step) for _ in range(2))
    torch.no_grad()(model)(X)
    found = ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()})
    assert_agrees(found, torch.func.functional_call(model, other.state_dict(), X))
    model.load_state_dict(other.state_dict())
    assert_agrees(found, model(X))


def test_a_number_from_a_weight_follows_it_or_is_refused():
    gain = nn.Parameter(torch.tensor(2.0))
    graph = ls.from_torch(lambda x: x * gain.item(), x=X)
    assert_agrees(ls.run_local(graph, {"x": X, "gain": torch.tensor(5.0)}), X * 5)
    with pytest.raises(ls.Invalid, match="a view of the weight 'bias'"):
        ls.from_torch(model_of("self.first = self.bias.data[0]", "x = x * self.first.item()"), x=X)
