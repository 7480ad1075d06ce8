"""What a mask picks has a shape that depends on the data. It gives PyTorch's value, or is refused."""

import math

import pytest
import torch
from torch.nn import functional as F
from torch_support import as_imported, assert_agrees

import loomsplit as ls

N = 5
X = torch.arange(15.0).reshape(N, 3).sin()
W = torch.arange(9.0).reshape(3, 3).cos()
EDGES = torch.tensor([[0, 1, 1, 2, 4, 3, 3], [1, 1, 2, 0, 2, 3, 2]])


def with_loops(edges):
    """As PyTorch Geometric's layers begin."""
    return torch.cat([edges[:, edges[0] != edges[1]], torch.arange(N).view(1, -1).repeat(2, 1)], 1)


def scattered(values, index, how="sum"):
    index = index.view(-1, *[1] * (values.dim() - 1)).expand_as(values)
    zeros = values.new_zeros(N, *values.shape[1:])
    if how == "sum":
        return zeros.scatter_add_(0, index, values)
    return zeros.scatter_reduce_(0, index, values, how, include_self=False)


def convolution(x, edges):
    source, target = with_loops(edges)
    scale = scattered(torch.ones(source.size(0)), target).pow(-0.5)
    return scattered((scale[source] * scale[target]).view(-1, 1) * x.index_select(0, source), target)


def attention(x, edges):
    source, target = with_loops(edges)
    scores = F.leaky_relu((x[source] + x[target]) @ W).view(-1, 3, 1).sum(-1)
    shares = (scores - scattered(scores, target, "amax")[target]).exp()
    return scattered(x[source] * shares / scattered(shares, target)[target], target)


def weighted_loops(x, edges):
    weights, is_loop, own = x.flatten()[:7], edges[0] == edges[1], torch.ones(N)
    own[edges[0][is_loop]] = weights[is_loop]
    return scattered(torch.cat([weights[~is_loop], own]), torch.cat([edges[1][~is_loop], torch.arange(N)]))


def in_a_loop(x, edges):
    source, target = map(torch.clone, with_loops(edges))
    weights = x[:, 0][source].view(-1, 1)

    def step(count, y):
        return count + 1, scattered(y[source] * weights, target).tanh()

    return torch.while_loop(lambda count, _: count < 3, step, (torch.tensor(0), x))[1]


def put_back(x, edges):
    y, mask = x.clone(), edges[1, :N] > 1
    y[mask] = F.layer_norm(F.linear(x[mask], W, W[0]), [3]).softmax(-1)
    return y


def junk(x, edges):
    """What is dropped is out of range, zero or NaN."""
    mask = edges[0] != edges[1]
    index, divisor, values = (torch.where(mask, a, b)[mask] for a, b in [(edges[0], 99), (3, 0), (1.5, math.nan)])
    return x.index_add(0, index, x[index] * values[:, None]), (index // divisor).sum(), values.mean()


def several(x, edges):
    source, target = edges[:, edges[0] != edges[1]]
    rows, again = x[source], (both := with_loops(edges))[:, both[0] < both[1]]
    scores = rows.sum(1)
    scores[source > 2] -= 1
    return (
        *(scattered(rows, target, how) for how in ("amin", "mean", "prod")), rows.sum(0), (rows > 2).any(),
        (x[x > 0] * (x + 1)[x > 0]).sum(), scattered(scores, source),
        x[x > 0].mean(), x[x < 0].max(), x * len(x) * source.size(0), again.sum(1), torch.cat([rows, -rows], 1).sum(0),
        torch.zeros(N).index_put((source - N,), torch.tensor(2.0)), F.embedding(source, x)[:, 1:].sum(0),
    )


@pytest.mark.parametrize("function", [convolution, attention, weighted_loops, in_a_loop, put_back, junk, several])
def test_what_a_mask_picks_agrees_however_many_there_are(function):
    graph = as_imported(ls.from_torch(function, x=X, edges=EDGES))
    for edges in EDGES, torch.stack([EDGES[0], (EDGES[0] + 1) % N]), torch.stack([EDGES[0]] * 2):
        assert_agrees(ls.run_local(graph, {"x": X, "edges": edges}), function(X, edges))


@pytest.mark.parametrize("function, message", [
    (lambda x, edges: scattered(x[edges[0] % N][mask := edges[0] > 0], edges[1][mask] + 3, "amax"), "out of range"),
    (lambda x, edges: x[x > 9].max(), "no elements"),
])
def test_a_run_fails_where_pytorch_raises(function, message):
    with pytest.raises(ls.RunFailed, match=message):
        ls.run_local(as_imported(ls.from_torch(function, x=X, edges=EDGES)), {"x": X, "edges": EDGES})


@pytest.mark.parametrize("function", [
    lambda x: x[x > 0] + 1,
    lambda x: x[x > 0].cumsum(0).sum(),
    lambda x: x[x > 0].argmax(),
    lambda x: (x[x > 0] * x[x < 0]).sum(),
    lambda x: (torch.cat([y := x[x > 0], W[0]]) * torch.cat([W[0], y])).sum(),
    lambda x: (x[x > 0] * torch.arange(x[x > 0].size(0))).sum(),
    lambda x: x[x[:, 0] > 0].flatten().flip(0).sum(),
    lambda x: (y := x[x[:, 0] > 0]).T @ y,
])
def test_whatever_depends_on_the_picked_elements_places_is_refused(function):
    with pytest.raises(ls.Invalid, match="depends on the data"):
        ls.from_torch(function, x=X)
