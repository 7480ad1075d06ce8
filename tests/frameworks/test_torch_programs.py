"""What surrounds the operations: inputs, weights, results, loops, branches and refusals."""

import collections
import functools
import pickle

import numpy as np
import pytest
import torch
from torch import nn
from torch._higher_order_ops import map as torch_map
from torch._higher_order_ops import scan
from torch.fx.experimental.proxy_tensor import make_fx
from torch_support import assert_agrees, check

import loomsplit as ls


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


class Tied(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second, self.unused = nn.Linear(3, 3), nn.Linear(3, 3, bias=False), nn.Linear(1, 1)
        self.second.weight, self.plain = self.first.weight, torch.randn(3)
        self.register_buffer("shift", torch.randn(3))
        self.register_buffer("table", torch.randn(3), persistent=False)

    def forward(self, x):
        return self.second(self.first(x).tanh()) * self.table + self.shift + self.plain


def test_loops_and_branches_nest():
    layer = nn.Linear(3, 3)

    def program(x, limit):
        def body(i, y):
            arms = [lambda a: layer(a) * i, lambda a: a + torch.tensor([1.0, -2, 3])]
            return i + 1, torch.cond(y.sum() > 0, *arms, (y,))

        count, y = torch.while_loop(lambda i, y: limit > i, body, (0, x))
        carry, rows = scan(lambda c, row: (c + layer(row), c * row), y[0].clone(), y, reverse=True)
        return count, carry, rows, torch_map(lambda row, k: row.cumsum(0) * k, rows, limit)

    graph = check(program, x=(x := torch.randn(4, 3)), limit=torch.tensor(5))
    with torch.no_grad():
        assert_agrees(ls.run_local(graph, {"x": -x, "limit": 2}), program(-x, torch.tensor(2)))
    assert ls.run_local(graph, {"x": x, "limit": 0})[0] == 0


def test_numbers_from_tensors_index_and_are_checked():
    def program(x, n):
        k = n.item()
        torch._check(k >= 0)
        torch._check(k < 2)
        y = x.clone()
        y[k] = k / 4
        return y * (k + 1), x.narrow(1, k, 2)

    graph = check(program, x=(x := torch.randn(3, 3)), n=torch.tensor(1))
    with pytest.raises(ls.RunFailed, match="assertion failed"):
        ls.run_local(graph, {"x": x, "n": 2})


def test_weights_are_inputs_that_a_run_may_leave_out(tmp_path):
    model, other, x = Tied(), Tied(), torch.randn(2, 3)
    graph = check(model, x=x)
    assert set(graph.inputs) - {"x"} == set(graph.weights) == {"shift", "first.weight", "first.bias"}
    graph.save(tmp_path / "graph")
    loaded, pickled, before = ls.load(tmp_path / "graph"), pickle.dumps(graph), model(x)
    with pytest.raises(ls.Invalid, match="first.|shift"):
        ls.run_local(loaded, {"x": x})
    model.load_state_dict(other.state_dict())
    assert_agrees(ls.run_local(graph, {"x": x}), model(x))
    assert_agrees(ls.run_local(loaded, {"x": x, **other.state_dict()}), model(x))
    assert_agrees(ls.run_local(pickle.loads(pickled), {"x": x}), before)
    with pytest.raises(ls.Invalid, match="'first.weight' was tied"):
        ls.run_local(graph, {"x": x, **other.state_dict(), "second.weight": torch.eye(3)})


def test_weights_are_looked_up_by_name_for_each_run():
    class Holder:
        model = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3), nn.Linear(3, 2)).eval()

    model, x = Holder.model, torch.randn(2, 3)
    graph = ls.from_torch(lambda x: Holder.model(x), x=x)
    model[0].load_state_dict(nn.Linear(3, 3).state_dict(), assign=True)
    model[1].running_mean, model[2] = torch.randn(3), nn.Linear(3, 2)
    assert_agrees(ls.run_local(graph, {"x": x}), model(x))


@pytest.mark.parametrize("change, message", [
    (lambda m: m.table.add_(1), "'table' has changed"),
    (lambda m: setattr(m, "plain", torch.ones(3)), "'plain' has changed"),
    (lambda m: setattr(m, "second", nn.Linear(3, 3)), "'second' has changed"),
    (lambda m: setattr(m.second, "weight", nn.Parameter(torch.eye(3))), "was tied"),
])
def test_a_change_that_the_graph_cannot_follow_is_refused(change, message):
    model, x = Tied(), torch.randn(3)
    graph = ls.from_torch(model, x=x)
    change(model)
    with pytest.raises(ls.Invalid, match=message):
        ls.run_local(graph, {"x": x})


def test_a_function_names_weights_by_its_variables():
    net, gain, hidden = nn.Linear(3, 2), nn.Parameter(torch.randn(2)), [nn.Linear(2, 2)]
    graph = check(functools.partial(lambda x, head: head(hidden[0](net(x)) * gain), head=nn.PReLU()), x=torch.randn(3))
    assert set(graph.weights) >= {"net.weight", "net.bias", "gain", "head.weight"} and len(graph.weights) == 6


def test_parameters_as_arguments_and_their_gradients():
    net = nn.Sequential(
        nn.Conv2d(2, 4, 3, 2, 1, groups=2), nn.GroupNorm(2, 4), nn.GELU(), nn.ConvTranspose2d(4, 6, 3, 2, 1, 1, 2),
        nn.MaxPool2d(3, 1), nn.AvgPool2d(2, padding=1), nn.AdaptiveAvgPool2d((3, 2)), nn.LayerNorm((3, 2)),
    ).double()

    def gradients(weights, x):
        return torch.func.grad(lambda w: torch.func.functional_call(net, w, x).sin().sum())(weights)

    inputs = {"weights": dict(net.named_parameters()), "x": torch.randn(2, 2, 10, 9).double()}
    assert not check(lambda weights, x: torch.func.functional_call(net, weights, x), **inputs).weights
    check(make_fx(gradients)(*inputs.values()), **inputs)


@pytest.mark.parametrize("decomposed", [False, True])
def test_an_exported_program(decomposed, tmp_path):
    model, x = Tied(), torch.randn(5, 3)
    program = torch.export.export(model, (x[:2],), dynamic_shapes=({0: torch.export.Dim("rows")},))
    torch.export.save(program.run_decompositions() if decomposed else program, tmp_path / "model.pt2")
    program = torch.export.load(tmp_path / "model.pt2")
    assert_agrees(ls.run_local(ls.from_torch(program), {"x": x[:2]}), model(x[:2]))
    assert_agrees(ls.run_local(ls.from_torch(program, x=x), {"x": x, **model.state_dict()}), model(x))
    with pytest.raises(ls.Invalid, match="takes x, but got y"):
        ls.from_torch(program, y=x)


def test_examples_and_results_are_any_nests():
    pair = collections.namedtuple("Pair", "low high")

    def program(a, b, more):
        return {"pair": pair(a - b, more[0]["c"] * 2), "best": a.max(0), "none": None, "count": 3}

    x = torch.arange(3.0)
    graph = ls.from_torch(program, a=x, b=x, more=[{"c": ls.ArrayType((2,), np.dtype(np.int32))}])
    out = ls.run_local(graph, {"a": x, "b": np.ones(3, np.float32), "more.0.c": np.int32([1, 2])})
    assert (out["pair"].low.tolist(), out["pair"].high.tolist()) == ([-1, 0, 1], [2, 4])
    assert (out["best"].values, out["best"].indices, out["none"], out["count"]) == (2, 2, None, 3)
    assert ls.run_local(ls.from_torch(nn.Sequential(nn.ReLU()), x=x), {"x": x - 1}).tolist() == [0, 0, 1]


def test_a_python_number_is_part_of_the_program():
    graph = check(lambda x, times, step: sum(x * step for _ in range(times)), x=torch.arange(3), times=2, step=0.5)
    assert ls.run_local(graph, {"x": torch.arange(3)}).tolist() == [0, 1, 2]
    with pytest.raises(ls.RunFailed, match="'times' was imported as the Python number 2"):
        ls.run_local(graph, {"x": torch.arange(3), "times": 3})


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32, torch.complex64])
def test_tensors_serve_wherever_arrays_do(dtype, cluster):
    x = nn.Parameter(torch.randn(3, 4, dtype=dtype)).T.conj()
    graph = ls.trace(lambda a, b: a + b + x, a=x, b=x)
    assert_agrees(cluster.submit(graph, {"a": x, "b": cluster.upload(x)}).result(timeout=240), x + x + x)


def test_a_sweep_shares_the_weights(cluster):
    net, x = nn.Linear(3, 2), torch.randn(3)
    runs = cluster.sweep(ls.from_torch(net, x=x), iter([{"x": x}, {"x": x, "bias": torch.zeros(2)}]))
    assert_agrees([run.result(timeout=240) for run in runs], [net(x), net.weight @ x])


def test_an_input_may_change_in_place_if_it_is_returned():
    x = torch.ones(2)
    assert ls.run_local(ls.from_torch(lambda x: x.mul_(3), x=x), {"x": x}).tolist() == [3, 3]
    assert x.tolist() == [1, 1]


@pytest.mark.parametrize("in_place", [False, True])
def test_rrelu_that_is_not_training_has_the_mean_slope(in_place):
    layer = nn.RReLU(0.1, 0.5, in_place).eval()
    check(lambda x: (y := x * 2, layer(y)), x=torch.linspace(-2, 2, 9))


def counting(total):
    return lambda x: x + total.add_(1)


@pytest.mark.parametrize("function, message", [
    (nn.Dropout(), "dropout.*random.*eval"),
    (nn.BatchNorm1d(3), "changes the buffer 'running_mean'.*eval"),
    (nn.TransformerEncoderLayer(3, 1, 4), "random.*eval"),
    (counting(torch.zeros(())), "changes|mutat"),
    (lambda x: x + torch.randn(3), "aten.randn, which is random"),
    (lambda x: torch.multinomial(x, 1), "multinomial, which is random"),
    (lambda x: x.add_(1) * 2, "changes the input 'x' in place"),
    (lambda x: x.nonzero(), "aten.nonzero"),
    (lambda x: x[x > 0], "shape depends on the data"),
    (lambda x: x.flatten().scatter_add(0, x.long()[x > 0], x[x > 0].cumsum(0)), "shape depends on the data"),
    (lambda x: x.to(torch.float8_e5m2).float(), "float8_e5m2"),
    (lambda x: (torch.special.airy_ai(x), torch.linalg.eigvals(x[:, :2])), "(?s)linalg_eig.*airy_ai"),
    (lambda x: x if x.sum() > 0 else -x, "PyTorch can't export it"),
    (lambda x: x[1:].as_strided([2], [1], 0), "outside its operand"),
    (lambda x: (y := x * 1, y.unfold(1, 2, 3).mul_(3))[0], "unfold_backward"),
    (lambda x: (y := x * 1, setattr(y, "data", x * 3))[0], "assignment to .data"),
    (lambda x: nn.functional.interpolate(x[None], scale_factor=1.1, mode="linear"), "give the size"),
    (lambda x: nn.functional.interpolate(x[None, None], scale_factor=2.1), "give the size"),
    (lambda x: nn.functional.interpolate(x[None, None].byte(), (3, 5), mode="bicubic"), "round integers"),
    (lambda x: nn.functional.interpolate(x[None, None].byte(), (3, 5), mode="bilinear"), "round integers"),
    (nn.RReLU(), "random"),
    (lambda x: (y := x * 1, y.contiguous().unsqueeze_(0))[0], "form without '_'"),
    (lambda x: (y := x * 1, y.expand(4, 2, 3).fill_(2))[0], "repeats elements"),
    (lambda x: (y := x * 1, y.expand(4, 2, 3)[1].mul_(2))[0], "repeats elements"),
    (lambda x: (y := x * 1, y.unsafe_chunk(2)[0].zero_())[0], "unsafe_chunk"),
    (lambda x: torch.addmm(x.T, x.T, torch.eye(2)).as_strided([3], [1]), "only guesses"),
    (lambda x: (y := torch.addmm(x.T, x.T, torch.eye(2)), y.reshape(-1).zero_())[0], "only guesses"),
    (lambda x: nn.functional.multilabel_margin_loss(x, torch.tensor([[1, -1, 0]] * 2)), "multilabel_margin_loss"),
    (lambda x: "text", "must be a tensor or a number"),
])
def test_what_a_run_would_do_otherwise_is_refused(function, message):
    with pytest.raises(ls.Invalid, match=message):
        ls.from_torch(function, x=torch.ones(2, 3))


@pytest.mark.parametrize("function, message", [
    (lambda x, i: x.index_select(0, i), "negative"),
    (lambda x, i: nn.functional.embedding(i, x[:, None]), "negative"),
    (lambda x, i: x.gather(0, i), "negative"),
    (lambda x, i: x.scatter(0, i, 1), "negative"),
    (lambda x, i: x.index_add(0, i, x), "negative"),
    (lambda x, i: x.clone().index_add_(0, i, x), "negative"),
    (lambda x, i: x.index_copy(0, i, x), "negative"),
    (lambda x, i: nn.functional.max_unpool1d(x[None] * 1.0, i[None], 1), "negative"),
    (lambda x, i: nn.functional.max_unpool1d(x[1:, None] * 1.0, i[1:, None] ** 2 - i[1:, None] ** 3, 2), "of range"),
    (lambda x, i: torch.searchsorted(x, x, sorter=i), "negative"),
    (lambda x, i: x[i + 3], "out of range"),
    (lambda x, i: x // i, "division by zero"),
    (lambda x, i: x % i, "division by zero"),
])
def test_a_run_fails_where_pytorch_raises(function, message):
    inputs = {"x": torch.arange(3), "i": torch.tensor([0, -1, 1])}
    with pytest.raises((RuntimeError, IndexError)):
        function(**inputs)
    with pytest.raises(ls.RunFailed, match=f"{message}.*test_torch_programs.py|test_torch_programs.py.*{message}"):
        ls.run_local(ls.from_torch(function, **inputs), inputs)
