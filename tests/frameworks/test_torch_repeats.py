"""A deep model's operations are decomposed once each, where that changes no value."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch_support import check

import loomsplit as ls
from loomsplit._from_torch import exporting

X, INDEX = torch.arange(9.0).view(3, 3).sin(), torch.tensor([2, 0])


def deep(layer):
    def function(x, index):
        for _ in range(6):
            x = layer(x, index)
        return x

    return function


def in_a_loop(x, index):
    state = torch.tensor(0), x
    return torch.while_loop(lambda n, _: n < 2, lambda n, y: (n + 1, y.clone().index_copy_(0, index, -y[:2])), state)[1]


def through_a_view(x, _):
    y = x + 1
    y[0].mul_(2)
    return y


def behind_a_view(x, _):
    view = (y := x + 1).T
    return y.mul_(2) + view


@pytest.fixture
def whole_decompositions(monkeypatch):
    calls, usual = [], torch.export.ExportedProgram.run_decompositions
    monkeypatch.setattr(torch.export.ExportedProgram, "run_decompositions", lambda *x: calls.append(1) or usual(*x))
    return calls


@pytest.mark.parametrize("layer, is_plain", [
    (lambda x, _: F.layer_norm(F.silu(x @ x.T), [3]) * 2 + x * 2.5 + (x > 0) * 2, True),
    (lambda x, _: torch.cat(x.T.contiguous().chunk(3)[::-1]) * x.to(x.dtype) + x.max(0).indices, True),
    (lambda x, index: (x + 1).T.index_copy_(0, index, x[:2]).relu_(), True),
    (in_a_loop, True),
    (through_a_view, False),
    (behind_a_view, False),
    (lambda x, _: x.clone().as_strided((3, 3), (1, 3)) + 1, False),
    (lambda x, _: x * x.max().item(), False),
])
def test_a_deep_model_agrees_and_its_graph_is_no_larger(layer, is_plain, whole_decompositions, monkeypatch):
    graph = check(deep(layer), x=X, index=INDEX)
    assert is_plain != bool(whole_decompositions)
    if is_plain:
        monkeypatch.setattr(exporting, "decompose_repeats", lambda *_: False)
        assert ls.from_torch(deep(layer), x=X, index=INDEX).num_ops >= graph.num_ops and whole_decompositions


def test_each_repeat_keeps_its_check():
    def layer(x, index):
        return x.index_add(0, index.sub_(1), x[:2])

    graph = ls.from_torch(lambda x, index: deep(layer)(x, index * 0 + index), x=X, index=INDEX)
    with pytest.raises(ls.RunFailed, match="an index is negative"):
        ls.run_local(graph, {"x": X, "index": torch.tensor([3, 3])})


def test_a_write_that_no_schema_declares_is_still_refused():
    norm = nn.BatchNorm1d(3)
    function = deep(lambda x, _: F.batch_norm(x, norm.running_mean, norm.running_var, training=True))
    with pytest.raises(ls.Invalid, match="changes the buffer"):
        ls.from_torch(function, x=X, index=INDEX)
