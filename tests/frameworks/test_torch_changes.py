"""A graph gives what its model would give at the submission, or an error."""

import concurrent.futures
import dataclasses
import functools
import io
import pickle
import random
import threading
import time

import numpy as np
import pytest
import torch
import tqdm
from torch import nn
from torch_support import assert_agrees, check

import loomsplit as ls

X = torch.arange(6.0).view(2, 3).sin()
SETTINGS = {"slope": 1.0}


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    torch.manual_seed(0)
    monkeypatch.setitem(SETTINGS, "slope", 1.0)


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.body, self.heads = nn.Sequential(nn.Linear(3, 3), nn.LeakyReLU(), nn.LayerNorm(3)), [nn.Linear(3, 3)]
        self.temperature, self.gain, self.stats = 1.0, torch.tensor(1.0), {"mean": torch.zeros(3)}
        self.register_buffer("mask", None)
        self.register_buffer("shift", torch.zeros(3))
        self.hook = self.body.register_forward_hook(lambda module, inputs, y: y * 2)

    def forward(self, x):
        y = self.heads[0](self.body(x - self.stats["mean"])) * self.gain.item() / self.temperature + self.shift
        y = y * SETTINGS["slope"] if self.mask is None else y * self.mask
        return y if self.training else y.softmax(-1)


FOLLOWED = {
    "values": lambda m: m.body[0].weight.data.normal_(),
    "a checkpoint": lambda m: m.load_state_dict(Net().state_dict(), strict=False),
    "an assigned checkpoint": lambda m: m.load_state_dict(Net().state_dict(), strict=False, assign=True),
    "a buffer": lambda m: setattr(m, "shift", torch.randn(3)),
    "a like layer": lambda m: m.body.__setitem__(0, nn.Linear(3, 3)),
    "an unused layer": lambda m: setattr(m, "spare", nn.Linear(1, 1)),
    "no gradients": lambda m: m.requires_grad_(False),
}
OTHERS = {
    "eval": lambda m: m.train(not m.training),
    "a new hook": lambda m: m.body[0].register_forward_pre_hook(lambda module, inputs: -inputs[0]),
    "no hook": lambda m: m.hook.remove(),
    "a new buffer": lambda m: setattr(m, "mask", torch.randn(3)),
    "a number": lambda m: setattr(m, "temperature", m.temperature / 2),
    "an item": lambda m: m.gain.add_(1),
    "a tensor in a dict": lambda m: m.stats.update(mean=torch.randn(3)),
    "a layer in a list": lambda m: m.heads.__setitem__(0, nn.Linear(3, 3)),
    "a global": lambda m: SETTINGS.update(slope=SETTINGS["slope"] + 1),
    "a method": lambda m: setattr(m.body[1], "forward", torch.cos),
    "no bias": lambda m: setattr(m.body[0], "bias", None),
}


@pytest.mark.parametrize("change", OTHERS)
def test_another_program_is_refused(change):
    graph = ls.from_torch(model := Net(), x=X)
    OTHERS[change](model)
    with pytest.raises(ls.Invalid, match="has changed since the import|'body.0.bias'"):
        ls.run_local(graph, {"x": X})


@pytest.mark.parametrize("change", OTHERS)
def test_the_weights_of_another_program_are_refused(change):
    graph = ls.from_torch(model := Net(), x=X)
    OTHERS[change](model)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        graph.weights


def test_an_import_exports_once_beside_tqdms_thread_and_its_weights_need_none(monkeypatch):
    def step(x):
        bar.monitor.woken += 1  # As that thread does, every few seconds.
        return model(x)

    exports, export, model, bar = [], torch.export.export, Net(), tqdm.tqdm(file=io.StringIO())
    monkeypatch.setattr(torch.export, "export", lambda *given, **named: exports.append(1) or export(*given, **named))
    graph = ls.from_torch(step, x=X)
    FOLLOWED["values"](model)
    assert np.array_equal(graph.weights["model.body.0.weight"], model.body[0].weight.detach()) and len(exports) == 1


@pytest.mark.parametrize("seed", range(9))
def test_random_changes_are_followed_or_refused(seed):
    model, changes = Net(), FOLLOWED | OTHERS
    function = [
        model, lambda x: model(x), lambda x: torch.cond(x.sum() < 99, lambda y: model(y), torch.neg, (x,))
    ][seed % 3]
    if seed % 3 == 2:  # An export can't read a plain tensor's item in a branch.
        model.register_buffer("gain", vars(model).pop("gain"))
    graph = ls.from_torch(function, x=X)
    for name in random.Random(seed).choices(list(changes), k=5):
        changes[name](model)
        try:
            found = ls.run_local(graph, {"x": (x := torch.randn(2, 3))})
        except ls.Invalid:
            assert name in OTHERS or name == "a like layer"  # That one drops a hook, or brings a bias back.
            graph = ls.from_torch(function, x=X)
        else:
            assert_agrees(found, model(x))


def test_a_run_with_all_the_weights_calls_nothing(cluster):
    layer, calls = nn.Linear(3, 3), []
    graph = ls.from_torch(lambda x, k: calls.append(1) or layer(x) * k, x=X, k=2)
    weights = {f"layer.{name}": x for name, x in layer.state_dict().items()}
    calls.clear()
    assert_agrees(ls.run_local(graph, {"x": X, **weights}), layer(X) * 2)
    cluster.sweep(graph, ({"x": X} for _ in range(2)), shared=weights)
    assert not calls
    cluster.sweep(graph, [{"x": X, **weights}, {"x": X}, {"x": -X, "layer.bias": X[0]}])
    assert len(calls) == 1


def test_a_function_without_weights_is_checked_unless_it_is_from_a_file():
    graph = ls.from_torch(lambda x: x * SETTINGS["slope"], x=X)
    SETTINGS["slope"] = 2.0
    for use in (lambda: ls.run_local(graph, {"x": X}), lambda: graph.weights, lambda: pickle.dumps(graph)):
        with pytest.raises(ls.Invalid, match="has changed since the import"):
            use()
    assert_agrees(ls.run_local(ls.Graph.from_bytes(graph.to_bytes()), {"x": X}), X)


def test_a_graph_stays_with_its_module_when_the_variable_moves_on():
    def helper(x):
        return model(x)

    graphs = []
    for model in (models := [nn.Linear(3, 3), nn.Linear(3, 3), nn.Tanh()]):
        graphs.append(ls.from_torch(lambda x: helper(x) + model(x), x=X))
    assert_agrees([ls.run_local(graph, {"x": X}) for graph in graphs], [2 * each(X) for each in models])


NOTEBOOK = """
layers, head, scale, norm = [nn.Linear(3, 3) for _ in range(2)], nn.Linear(3, 3), nn.Tanh(), nn.LayerNorm(3)
def finish(x): return head(scale(x))
def f(x):
    for layer in layers: x = layer(x)
    return finish(x if norm is None else norm(x))
"""


@pytest.mark.parametrize("cell", ["def finish(x): return head(x)", "layers = layers[:1]", "norm = None", "norm = head"])
def test_a_variable_that_changes_in_another_way_is_refused(cell):
    exec(NOTEBOOK, scope := {"nn": nn})
    graph = ls.from_torch(scope["f"], x=X)
    exec(cell, scope)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        ls.run_local(graph, {"x": X})


def test_another_thread_may_call_the_model_during_an_export():
    def meanwhile(*_):
        if threading.get_ident() == exporter:
            found.append(pool.submit(model, X).result(60))

    model, exporter, found = Net(), threading.get_ident(), []
    graph, wanted = ls.from_torch(model, x=X), model(X)
    model.body[0].register_forward_hook(meanwhile)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        assert_agrees(ls.run_local(graph, {"x": X}), wanted)
    assert len(found) == 1 and type(found[0]) is torch.Tensor and torch.allclose(found[0], wanted)


def test_threads_and_inference_mode_may_submit():
    graph = ls.from_torch(model := Net(), x=X)
    run = torch.inference_mode()(lambda k: ls.run_local(graph, {"x": X * k}))
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        found = list(pool.map(run, range(6)))
    assert_agrees(found, [model(X * k) for k in range(6)])


def test_each_case_of_a_generator_has_the_model_of_its_time(cluster):
    def cases(changes):
        for change in changes:
            change(model)
            wanted.append(model(X))
            yield {"x": X}

    graph, wanted = ls.from_torch(model := Net(), x=X), []
    runs = cluster.sweep(graph, cases(FOLLOWED.values()))
    assert_agrees([run.result(timeout=240) for run in runs], wanted)
    with pytest.raises(ls.Refused, match="case 1: the model has changed"):
        cluster.sweep(graph, cases([FOLLOWED["values"], OTHERS["eval"], OTHERS["eval"]]))


@pytest.mark.parametrize("change", ["values", "eval"])
def test_a_graph_that_calls_it_is_checked_too(change):
    inner = ls.from_torch(model := Net(), x=X)
    middle = ls.trace(lambda x: ls.fori_loop(0, 2, lambda _, y: inner(x=y), x), x=X)
    outer = ls.trace(lambda x: middle(x=x), x=X)
    given = ls.trace(lambda x, weights: inner(x=x, **weights), x=X, weights=inner.weights)
    assert_agrees(ls.run_local(outer, {"x": X}), model(model(X)))
    (FOLLOWED | OTHERS)[change](model)
    for graph in middle, outer:
        with pytest.raises(ls.Invalid, match="has changed since"):
            ls.run_local(graph, {"x": X})
    assert_agrees(ls.run_local(given, {"x": X, "weights": dict(model.state_dict())}), model.train()(X))


@pytest.mark.parametrize("other", [{"k": None}, {"scales": (1.0,)}, {"scales": ()}, {"scales": None}], ids=str)
def test_a_number_that_a_run_drops_is_not_filled_in(other):
    graph = check(lambda x, k, scales: x * k * sum(scales), x=X, k=2, scales=(1.0, 2.0))
    for each in graph, pickle.loads(pickle.dumps(graph)):
        with pytest.raises(ls.Invalid, match="this run has none"):
            ls.run_local(each, {"x": X, **other})


def test_a_number_must_keep_its_class():
    with pytest.raises(ls.Invalid, match="the Python number 1, not True"):
        ls.run_local(ls.from_torch(lambda x, k: x[k], x=X, k=1), {"x": X, "k": True})


def test_a_model_may_be_loaded_after_an_import_without_data():
    graph = ls.from_torch(model := nn.Linear(3, 3, device="meta"), input=X.to("meta"))
    model.load_state_dict(nn.Linear(3, 3).state_dict(), assign=True)
    assert_agrees(ls.run_local(graph, {"input": X}), model(X))


@torch.inference_mode()
def test_a_model_that_was_made_in_inference_mode():
    layer = nn.Linear(3, 3)
    check(lambda x: layer(x) * (total := x.sum()).item() * total.add_(1).item(), x=X)


@dataclasses.dataclass
class Gaussian:
    width: torch.Tensor

    def at(self, x):
        return (-x * x / self.width * SETTINGS["slope"]).exp()


class Cauchy(Gaussian):
    def at(self, x):
        return 1 / (1 + x * x / self.width)


def density(kernel, x):
    return kernel.at(x)


def test_a_model_among_the_arguments_is_imported_again():
    graph, width = ls.from_torch(density, kernel=Gaussian(torch.tensor(1.0)), x=X), torch.tensor(2.0)
    loaded = ls.Graph.from_bytes(graph.to_bytes(), function=lambda kernel, x: density(kernel, x))
    for each in graph, loaded, pickle.loads(pickle.dumps(graph)):
        assert_agrees(ls.run_local(each, {"kernel": Gaussian(width), "x": X}), Gaussian(width).at(X))
        with pytest.raises(ls.Invalid, match="another program"):
            ls.run_local(each, {"kernel": Cauchy(width), "x": X})


class Stateful(nn.Module):
    def __init__(self, step):
        super().__init__()
        self.step, self.layer, self.rng = step, nn.Linear(3, 3), np.random.default_rng(0)
        self.n, self.last, self.past = 0, None, [torch.zeros(2, 3), torch.zeros(2, 3)]
        self.turned = self.layer.weight.detach().T
        self.register_buffer("state", torch.zeros(2, 3))

    def forward(self, x):
        return self.layer(self.step(self, x))

    def set(self, name, value):
        setattr(self, name, value)
        return value


def summing():
    def step(_, x):
        nonlocal total
        return (total := total + x)

    total = torch.zeros(3)
    return step


def with_history(read):
    past = []
    return lambda _, x: past.append(-x) or x + read(past)


@pytest.mark.parametrize("step, message", [
    (with_history(lambda past: past[-1] if len(past) < 3 else past[-3]), "changes 'past"),
    (with_history(lambda past: len(past) % 100 == 0), "changes 'past"),
    (lambda m, x: x * (m.set("n", m.n + 1) == 10), "changes 'n'"),
    (lambda m, x: m.set("state", m.state + x), "changes 'state' from call to call"),
    (lambda m, x: x * m.set("n", m.n + 1), "changes 'n'"),
    (lambda m, x: x * (m.set("n", m.n + 1) > 10), "changes 'n'"),
    (lambda m, x: x - (m.set("last", x) if m.last is None else m.last), "changes 'last'"),
    (lambda m, x: m.past.append(x) or m.past.pop(0) + 1, "changes 'past"),
    (summing(), "changes 'total'"),
    (lambda m, x: x + np.random.rand(), "numpy.random"),
    (lambda m, x: x + random.random(), "'random'"),
    (lambda m, x: x + torch.tensor(m.rng.random(3, np.float32)), "'rng'"),
    (lambda m, x: x @ m.turned, "a view of the weight 'layer.weight'"),
])
def test_state_that_a_run_would_not_keep_is_refused(step, message):
    with pytest.raises(ls.Invalid, match=message):
        ls.from_torch(model := Stateful(step), x=X)
    assert model.n == 0 and type(model(X)) is torch.Tensor


@functools.lru_cache
def table(size):
    return torch.arange(size).cos()


@pytest.mark.parametrize("step", [
    lambda m, x: m.set("last", x * 2),
    lambda m, x: x + (m.table if hasattr(m, "table") else m.set("table", torch.arange(3).sin())),
    lambda m, x: x + table(3),
    lambda m, x: x + m.set("state", m.state.to(x.dtype)),
    lambda m, x: (lambda draw: -x if m.n and draw < 0.1 else x)(np.random.rand()),
    lambda m, x: (m.set("took", time.time()), m.set("n", m.n + 1), x)[-1],
    with_history(lambda past: past[-1]),
])
def test_caches_and_notes_are_no_state(step):
    graph = check(model := Stateful(step), x=X)
    assert type(model(X)) is torch.Tensor
    assert_agrees(ls.run_local(graph, {"x": X}), model(X))  # The caches are full now.


@pytest.mark.parametrize("changed", ["last", "state"])
def test_a_cache_must_hold_what_the_import_would_compute(changed):
    model = Stateful(lambda m, x: x * (m.set("last", m.state.cos()) if m.last is None else m.last))
    graph = check(model, x=X)
    assert_agrees(ls.run_local(graph, {"x": X}), model(X))
    getattr(model, changed).add_(1)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        ls.run_local(graph, {"x": X})


def test_a_write_to_a_constant_is_not_taken_for_caching():
    graph = ls.from_torch(model := Net(), x=X)
    model.stats["mean"].add_(1)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        ls.run_local(graph, {"x": X})


def test_a_run_leaves_what_a_method_has_recorded():
    class Recorder:
        def hook(self, layer, inputs, output):
            seen["y"] = output

    model, seen = Net(), {}
    graph = ls.from_torch(model, x=X)
    model.body.register_forward_hook(Recorder().hook)
    recorded = model.body(X)
    ls.run_local(graph, {"x": X})
    assert seen["y"] is recorded


def test_an_import_leaves_a_modules_containers_its_own():
    model, seen = Net(), []
    model.body.register_forward_hook(lambda module, inputs, y: seen.append(y))
    stats = model.stats
    ls.run_local(ls.from_torch(model, x=X), {"x": X})
    assert model.stats is stats and not seen


def test_an_assignment_to_an_input_must_be_returned():
    with pytest.raises(ls.Invalid, match="assigns to 'state.h'"):
        ls.from_torch(lambda state: state.update(h=state["h"] + 1) or state["h"] * 2, state={"h": X})
    graph = ls.from_torch(lambda state: state.update(h=state["h"] + 1) or state, state=(state := {"h": X}))
    state.clear()
    assert_agrees(ls.run_local(graph, {"state": {"h": X}}), {"h": X + 1})
