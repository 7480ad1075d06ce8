"""A run gives PyTorch's value for the tensors as they lie in memory and for the modules as they are, or is refused."""

import functools
import gc
import types

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch_support import assert_agrees, check

import loomsplit as ls


def written_through(view):
    return lambda x: (y := x * 2, view(y).add_(1))[0]


def in_a_loop(function):
    return lambda x: torch.while_loop(lambda i, _: i < 1, lambda i, y: (i + 1, y + function(x)), (0, torch.zeros(2, 3)))


def under_autocast(y):
    with torch.autocast("cpu", enabled=False):
        return y.reshape(-1)


EXPOSED = {
    "as_strided": lambda x: x.as_strided([2, 2], [1, 2]) * 1,
    "as_strided of a result": lambda x: (x * 2).as_strided([4], [1]),
    "reshape": written_through(lambda y: y.reshape(-1)[1:]),
    "reshape that copies": written_through(lambda y: y.T.reshape(-1)),
    "flatten": written_through(torch.flatten),
    "contiguous": written_through(lambda y: y.contiguous()),
    "a part of contiguous": written_through(lambda y: y.contiguous().unbind()[1]),
    "out": lambda x: (y := x * 2, torch.neg(x.ravel(), out=y.ravel()))[0],
    "to the source": lambda x: (y := x * 2, y.reshape(-1), y.add_(1))[1],
    "autocast": written_through(under_autocast),
    "a question": lambda x: x * x.stride(0),
    "another question": lambda x: x + x.is_contiguous(),
    "a question in a loop": in_a_loop(lambda x: x + x.is_contiguous()),
    "a loop": in_a_loop(written_through(lambda y: y.contiguous())),
}


@pytest.mark.parametrize("name", EXPOSED)
def test_strides_that_change_a_value_are_refused(name):
    function, x = EXPOSED[name], torch.arange(6.0).view(2, 3)
    turned = x.T.contiguous().T
    with pytest.raises(AssertionError):
        torch.testing.assert_close(function(turned), function(x))
    graph = check(function, x=x)
    for run in (
        lambda: ls.from_torch(function, x=turned), lambda: ls.run_local(graph, {"x": turned}),
        lambda: ls.run_local(ls.Graph.from_bytes(graph.to_bytes()), {"x": turned}),
    ):
        with pytest.raises(ls.Invalid, match="how the input 'x' lies in memory"):
            run()


def test_an_offset_matters_only_where_one_is_named():
    rows = torch.arange(8.0).view(2, 4)
    check(lambda x: x.as_strided([2], [2]) * 1, x=rows[1])
    with pytest.raises(ls.Invalid, match="from 0"):
        ls.from_torch(lambda x: x.as_strided([2], [2], 1) * 1, x=rows[1])


def test_other_programs_and_other_inputs_take_any_strides():
    net = nn.Sequential(nn.Conv2d(3, 2, 1), nn.ReLU(True), nn.Flatten(), nn.Linear(8, 2), nn.ReLU(True))
    check(net, input=torch.randn(1, 2, 2, 3).permute(0, 3, 1, 2))
    check(lambda x, y: x.as_strided([2], [2]) + y, x=torch.randn(4), y=torch.randn(4)[::2])
    check(lambda x: torch.addmm(x.T, x.T, torch.eye(2)).reshape(-1).add_(1), x=torch.randn(3, 2).T)
    check(lambda x: (y := x * 2, z := y.expand(4, 2, 3), y.add_(1), z.contiguous().neg_())[1:], x=torch.randn(2, 3))
    check(lambda i: F.embedding(i, torch.eye(3)).reshape(-1).add_(1), i=torch.tensor([[0, 1], [2, 0]]).T)


def test_a_weights_strides_count_too(cluster):
    layer = nn.Linear(3, 3)
    graph = check(lambda x: x + layer.weight.as_strided([3], [1]), x=(x := torch.ones(3)))
    with pytest.raises(ls.Refused, match="'layer.weight' lies in memory"):
        cluster.sweep(graph, [{"x": x, "layer.weight": layer.weight.T}])
    layer.weight = nn.Parameter(layer.weight.T)
    with pytest.raises(ls.Invalid, match="'layer.weight' lies in memory"):
        ls.run_local(graph, {"x": x})


def test_an_input_that_is_changed_shares_no_memory():
    pairs = torch.arange(8.0).view(4, 2)
    graph = ls.from_torch(lambda a, b: (a.add_(1), b * 2), a=pairs[:, 0], b=pairs[:, 0])
    assert_agrees(ls.run_local(graph, {"a": pairs[:, 0], "b": pairs[:, 1]}), (pairs[:, 0] + 1, pairs[:, 1] * 2))
    for a, whom in (pairs[:, 1], "'b'"), (pairs.view(-1)[:4], "'b'"), (torch.ones(1).expand(4), "itself"):
        with pytest.raises(ls.Invalid, match=f"shares memory with {whom}"):
            ls.run_local(graph, {"a": a, "b": pairs[:, 1]})


@pytest.mark.parametrize("layer", [nn.Dropout().eval(), nn.Dropout(0.0), nn.Dropout1d().eval()], ids=str)
def test_idle_dropout_returns_its_operand_itself(layer):
    check(written_through(layer), x=torch.randn(2, 3))
    check(in_a_loop(written_through(layer)), x=torch.randn(2, 3))
    check(layer, input=torch.randn(2, 3))


def far_from(value):
    """A function that gives it, through more references than any search for names follows."""
    holder = functools.reduce(lambda inner, _: types.SimpleNamespace(inner=inner), range(20), value)

    def get():
        found = holder
        for _ in range(20):
            found = found.inner
        return found

    return get


CHANGES = {
    "a weight": lambda net: setattr(net[0], "weight", nn.Parameter(torch.eye(3))),
    "all weights": lambda net: net[0].load_state_dict(nn.Linear(3, 3).state_dict(), assign=True),
    "its data": lambda net: setattr(net[0].bias, "data", torch.ones(3)),
    "its values": lambda net: net[0].bias.data.add_(1),
    "a buffer": lambda net: setattr(net[1][0], "running_mean", torch.ones(3)),
    "a layer": lambda net: net.__setitem__(0, nn.Linear(3, 3)),
    "an inner layer": lambda net: net[1].__setitem__(1, nn.Tanh()),
    "one more layer": lambda net: net.append(nn.Tanh()),
}


@pytest.mark.parametrize("way", ["called", "in a loop", "partly named", "frozen"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_to_a_far_module_is_followed_or_refused(change, way):
    net, x = nn.Sequential(nn.Linear(3, 3), nn.Sequential(nn.BatchNorm1d(3), nn.ELU())).eval(), torch.randn(2, 3)
    get, first = far_from(net), net[0]
    function = (lambda x: get()(x) + first(x)) if way == "partly named" else lambda x: get()(x)
    function = in_a_loop(function) if way == "in a loop" else function
    if way == "frozen":
        gc.freeze()
    try:
        graph = check(function, x=x)
    finally:
        gc.unfreeze()
    CHANGES[change](net)
    try:
        found = ls.run_local(graph, {"x": x})
    except ls.Invalid as error:
        assert "has changed since the import" in str(error)
    else:
        assert_agrees(found, function(x))


def test_a_far_parameter_a_far_tie_and_far_layers_without_weights():
    gain, near, twin, plain = nn.Parameter(torch.ones(3)), nn.Linear(3, 3), nn.Linear(3, 3), nn.Sequential(nn.ELU())
    twin.weight, get, x = near.weight, far_from((gain, twin, plain)), torch.randn(3)

    def function(x):
        return get()[2](F.linear(near(x), get()[1].weight) * get()[0])

    graph = check(function, x=x)
    near.weight.data.mul_(2)
    assert_agrees(ls.run_local(graph, {"x": x}), function(x))
    for change in (
        lambda: setattr(gain, "data", torch.randn(3)), lambda: plain.append(nn.Tanh()),
        lambda: setattr(near, "weight", nn.Parameter(torch.eye(3))),
    ):
        graph = ls.from_torch(function, x=x)
        change()
        with pytest.raises(ls.Invalid, match="has changed since the import"):
            ls.run_local(graph, {"x": x})


WRITES = {
    "masked_fill_": lambda d, x: d.masked_fill_(x > 3, 0),
    "tril_": lambda d, x: d.tril_(),
    "cumsum_": lambda d, x: d.cumsum_(0),
    "addmm_": lambda d, x: d.addmm_(x, x),
    "a view": lambda d, x: d.T.tril_(),
    "out": lambda d, x: torch.neg(x, out=d),
    "transposed out": lambda d, x: torch.neg(x.T, out=d),
    "two outs": lambda d, x: torch.sort(x.T, out=(d, torch.empty(3, 3, dtype=torch.int64)))[0],
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("is_transposed", [False, True])
def test_a_write_keeps_the_strides_that_decide_between_a_copy_and_a_view(write, is_transposed):
    def function(x):
        d = (x.T if is_transposed else x) * 2
        written = WRITES[write](d, x)
        return d.contiguous().add_(100), d, written

    check(function, x=torch.arange(9.0).view(3, 3))
