"""Infinities and signed zeros: an import gives one of the values that PyTorch's own kernels give, or fails."""

import itertools

import pytest
import torch
import torch.nn.functional as F
from torch.fx.experimental.proxy_tensor import make_fx
from torch_support import as_imported, as_tensor, assert_agrees, check

import loomsplit as ls

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
DTYPES = pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16], ids=str)


def with_infinities(x):
    """One at each place, and two at the ends."""
    for places, sign in itertools.product([*range(x.numel()), [0, -1]], (1, -1)):
        y = x.clone()
        y.view(-1)[places] = sign * torch.inf
        yield y


def ramp(*shape, dtype=torch.float32):
    return torch.linspace(-1, 2, torch.Size(shape).numel()).reshape(shape).to(dtype)


def assert_agrees_on_infinities(function, x):
    graph = as_imported(ls.from_torch(lambda x: function(x), x=x))
    for y in with_infinities(x):
        assert_agrees(ls.run_local(graph, {"x": y}), function(y))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.complex64], ids=str)
@pytest.mark.parametrize("function", [torch.var_mean, torch.std_mean])
def test_a_mean_beside_a_variance_is_nan_unless_the_infinity_comes_last(function, dtype):
    assert_agrees_on_infinities(
        lambda x: [function(y, dims) for y in (x, x.mT) for dims in (None, 0, 2, (0, 2))], ramp(2, 2, 3, dtype=dtype))


@pytest.mark.parametrize("scale, dtype", [
    *itertools.product([1e-25, 1e20], [torch.float32, torch.complex64]), (1e38, torch.float32),
], ids=str)
def test_squares_that_single_precision_cannot_hold_give_pytorchs_deviation(scale, dtype):
    def spreads(x):
        return x.std(0), *torch.std_mean(x, 0), *torch.var_mean(x[-1].repeat(4, 1), 0)

    x = scale * (1 + ramp(4, 3, dtype=dtype) / 2)
    for ours, theirs in zip(ls.run_local(ls.from_torch(spreads, x=x), {"x": x}), spreads(x), strict=True):
        torch.testing.assert_close(as_tensor(ours), theirs, rtol=1e-5, atol=0)


@DTYPES
def test_norms_of_an_infinity(dtype):
    def norms(x):
        return (
            F.layer_norm(x, [19]), F.rms_norm(x, [19]), F.normalize(x), F.group_norm(x, 2), F.instance_norm(x),
            F.batch_norm(x, None, None, training=True),
            [torch.linalg.vector_norm(x, order, -1) for order in (0, 1, 2, 3, -1, torch.inf, -torch.inf)],
        )

    assert_agrees_on_infinities(norms, ramp(1, 2, 19, dtype=dtype))


def test_gradients_of_norms_of_an_infinity():
    gradient = torch.func.grad(lambda x: (F.layer_norm(x, [8]) + F.group_norm(x, 2)).sin().sum())
    assert_agrees_on_infinities(make_fx(gradient)(x := ramp(1, 2, 8)), x)


@pytest.mark.parametrize("norm", [
    lambda x: torch.native_layer_norm(x, [8], None, None, 1e-5),
    lambda x: torch.native_group_norm(x, None, None, 1, 1, 8, 1, 1e-5),
])
def test_a_norm_that_gives_its_mean_fails_on_an_infinity(norm):
    graph = check(norm, x=ramp(1, 1, 8))
    with pytest.raises(ls.RunFailed, match="an infinity"):
        ls.run_local(graph, {"x": next(with_infinities(ramp(1, 1, 8)))})


@pytest.mark.parametrize("norm", [
    lambda x, w: F.group_norm(x, 1, w), lambda x, w: F.instance_norm(x, weight=w),
    lambda x, w: F.batch_norm(x, None, None, w, training=True),
    lambda x, w: F.batch_norm(x, torch.ones(2), torch.ones(2), w),
])
def test_an_infinite_weight_of_a_channel_fails_the_run(norm):
    graph = check(norm, x=ramp(2, 2, 3), w=torch.ones(2))
    with pytest.raises(ls.RunFailed, match="an infinity"):
        ls.run_local(graph, {"x": ramp(2, 2, 3), "w": torch.tensor([1, torch.inf])})


@pytest.mark.parametrize("align", [False, True])
@pytest.mark.parametrize("mode, old, new", [
    *(("linear", [5], [size]) for size in (1, 3, 5, 9, 10)),
    *(("bilinear", [3, 4], sizes) for sizes in ([3, 4], [3, 7], [5, 4], [6, 8], [2, 2], [70, 70])),
    *(("trilinear", [2, 3, 2], sizes) for sizes in ([2, 3, 4], [3, 5, 3], [1, 3, 2])),
])
def test_linear_resizing_of_an_infinity(mode, old, new, align):
    assert_agrees_on_infinities(lambda x: F.interpolate(x, new, mode=mode, align_corners=align), ramp(1, 2, *old))


@pytest.mark.parametrize("mode", ["bilinear", "nearest"])
def test_a_grid_spreads_no_infinity_from_the_first_pixel(mode):
    def sampled(x):
        return F.grid_sample(x, 1.1 * ramp(1, 2, 3, 2), mode, align_corners=False)

    graph = as_imported(check(sampled, x=ramp(1, 1, 3, 3)))
    for x in with_infinities(ramp(1, 1, 3, 3)):
        if x[0, 0, 0, 0].isfinite():
            assert_agrees(ls.run_local(graph, {"x": x}), sampled(x))
        else:
            with pytest.raises(ls.RunFailed, match="first pixel"):
                ls.run_local(graph, {"x": x})


@pytest.mark.parametrize("align", [False, True])
@pytest.mark.parametrize("mode", ["bilinear", "nearest", "bicubic"])
def test_a_grid_that_keeps_from_the_edges_takes_a_masked_first_pixel(mode, align):
    def sampled(x, grid):
        return F.grid_sample(x, grid, mode, align_corners=align)

    x = ramp(1, 2, 6, 9)
    x[..., 0, 0] = torch.nan
    graph = as_imported(ls.from_torch(sampled, x=x, grid=torch.zeros(1, 1, 1, 2)))
    for place in torch.cartesian_prod(*[torch.tensor([-1.1, -0.87, -0.63, -0.45, 0.45, 0.63, 0.87, 1])] * 2):
        inputs = {"x": x, "grid": place.reshape(1, 1, 1, 2)}
        try:
            assert_agrees(ls.run_local(graph, inputs), sampled(**inputs))
        except ls.RunFailed as error:
            assert "first pixel" in str(error) and place.abs().max() > (0.5 if mode == "bicubic" else 0.8)


@DTYPES
@pytest.mark.parametrize("approximate", ["none", "tanh"])
def test_gelu_of_an_infinity_is_pytorchs_without_onednn(approximate, dtype):
    """With oneDNN it may be NaN, so PyTorch has no one answer."""
    x = torch.tensor([torch.inf, -torch.inf], dtype=dtype)
    found = ls.run_local(ls.from_torch(lambda x: F.gelu(x, approximate=approximate), x=x), {"x": x})
    with torch.backends.mkldnn.flags(enabled=False):
        assert_agrees(found, F.gelu(x, approximate=approximate))


SIGNED = {
    **{name: getattr(torch, name) for name in "remainder fmod fmax fmin maximum minimum clamp_min clamp_max".split()},
    **{name: lambda a, b, name=name: getattr(F, name)(a) for name in ("relu", "relu6", "leaky_relu", "elu")},
    "clamp": lambda a, b: a.clamp(0, 1), "clamp above": lambda a, b: a.clamp(max=0),
    "cumsum": lambda a, b: torch.stack([a, b]).cumsum(0)[1],
}


@DTYPES
def test_a_zero_has_a_sign_that_pytorch_gives(dtype):
    pairs = torch.cartesian_prod(*[torch.tensor([0.0, -0.0, 1, -1], dtype=dtype)] * 2)
    inputs = dict(zip("ab", pairs.T.contiguous()))
    graph = ls.from_torch(lambda a, b: {name: function(a, b) for name, function in SIGNED.items()}, **inputs)
    for name, array in ls.run_local(graph, inputs).items():
        found = as_tensor(array)
        for ours, pair in zip(found[found == 0], pairs[found == 0]):
            theirs = torch.cat([SIGNED[name](*pair[:, None].repeat(1, lanes)) for lanes in (1, 67)])
            assert (theirs == 0).all() and (theirs.signbit() == ours.signbit()).any(), (name, pair)
