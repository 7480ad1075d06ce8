"""`ls.nn` against SciPy and plain formulas. PyTorch's samples reach the same code in tests/frameworks."""

import numpy as np
import pytest
import scipy.signal
import scipy.special
from numpy.lib.stride_tricks import sliding_window_view

import loomsplit as ls


def normal(*shape):
    return np.random.default_rng(shape).standard_normal(shape)


def run(function, *arrays, **options):
    return ls.run_local(ls.trace(lambda arrays: function(*arrays, **options), arrays=arrays), {"arrays": arrays})


@pytest.mark.parametrize("groups", [1, 2, 4])
@pytest.mark.parametrize("taps", [(3, 2), (12, 11)], ids=["written out", "a loop"])
def test_conv(groups, taps):
    x, weight, bias = normal(2, 4, 13, 14), normal(8, 4 // groups, *taps), normal(8)
    padded = np.pad(x, [(0, 0), (0, 0), (1, 1), (0, 2)]).reshape(2, groups, -1, 15, 16)
    wanted = [scipy.signal.correlate(padded[:, o * groups // 8], weight[o][None], "valid") + bias[o] for o in range(8)]
    found = run(ls.nn.conv, x, weight, bias, stride=(2, 1), padding=[1, (0, 2)], groups=groups)
    np.testing.assert_allclose(found, np.concatenate(wanted, 1)[:, :, ::2], atol=1e-11)


def test_conv_without_a_batch_keeps_its_length():
    x, weight = np.arange(6)[None], np.array([[[1, 10]]])
    assert run(ls.nn.conv, x, weight, padding="same", dilation=3).tolist() == [[20, 30, 41, 52, 3, 4]]


@pytest.mark.parametrize("size", [3, 12])
def test_pools(size):
    x = normal(2, 3, 14, 15)
    padded = np.pad(x, [(0, 0), (0, 0), (1, 1), (1, 1)], constant_values=np.nan)
    windows = sliding_window_view(padded, (size, size), (2, 3))[:, :, ::2, ::2]
    options = {"kernel_size": size, "stride": 2, "padding": 1}
    np.testing.assert_array_equal(run(ls.nn.max_pool, x, **options), np.nanmax(windows, (4, 5)))
    np.testing.assert_allclose(run(ls.nn.avg_pool, x, **options), np.nansum(windows, (4, 5)) / size**2)
    np.testing.assert_allclose(run(ls.nn.avg_pool, x, **options, count_include_pad=False), np.nanmean(windows, (4, 5)))
    assert run(ls.nn.max_pool, -np.arange(5, dtype=np.int8), kernel_size=[2], ceil_mode=True).tolist() == [0, -2, -4]


@pytest.mark.parametrize("dtype, tolerance", [(np.float64, 1e-12), (np.float16, 4e-3)])
def test_activations_and_norms(dtype, tolerance):
    arrays = [normal(*shape).astype(dtype) for shape in ((3, 4, 5), (4, 5), (5,))]
    x, weight, bias = (each.astype(float) for each in arrays)
    found = run(lambda x, weight, bias: [
        ls.nn.gelu(x), ls.nn.silu(x), ls.nn.layer_norm(x, (4, 5), weight, bias),
        ls.nn.rms_norm(x, weight=bias, eps=0.1),
    ], *arrays)
    wanted = [
        x * scipy.special.ndtr(x), x * scipy.special.expit(x),
        (x - x.mean((1, 2), keepdims=True)) / np.sqrt(x.var((1, 2), keepdims=True) + 1e-5) * weight + bias,
        x / np.sqrt((x * x).mean(-1, keepdims=True) + 0.1) * bias,
    ]
    assert {each.dtype for each in found} == {np.dtype(dtype)}
    np.testing.assert_allclose(found, wanted, atol=tolerance)
    assert 1e-4 < abs(run(ls.nn.gelu, x, approximate="tanh") - wanted[0]).max() < 1e-3


def test_attention_shares_heads_and_masks():
    q, k, v, mask = normal(2, 4, 3, 8), normal(2, 2, 5, 8), normal(2, 2, 5, 6), np.arange(5) > 0
    scores = np.where(mask & np.tri(3, 5, dtype=bool), q @ k.repeat(2, 1).swapaxes(2, 3) / 8**0.5, -np.inf)
    found = run(ls.nn.attention, q, k, v, mask, is_causal=True)
    np.testing.assert_allclose(found[:, :, 1:], scipy.special.softmax(scores[:, :, 1:], -1) @ v.repeat(2, 1))
    assert not found[:, :, 0].any()


def test_categorical():
    def draw(logits):
        return ls.random.categorical(ls.random.key(1), logits, 0, (20000, 2))

    with np.errstate(divide="ignore"):
        logits = np.log(chances := np.array([[0.1, 0.5], [0.0, 0.25], [0.9, 0.25]])) + 7
    shares = (run(draw, logits) == np.arange(3)[:, None, None]).mean(1)
    assert abs(shares - chances).max() < 0.015 and shares[1, 0] == 0
    with pytest.raises(ls.RunFailed, match="without NaN"):
        run(draw, logits * [1, np.nan])


@pytest.mark.parametrize("call, message", [
    (lambda x: ls.nn.conv(x, x[:, :2]), "channels / groups"),
    (lambda x: ls.nn.conv(x, x, x[0, 0]), "bias"),
    (lambda x: ls.nn.conv(x, x, stride=0), "positive"),
    (lambda x: ls.nn.conv(x, x, padding="full"), "'same', 'valid'"),
    (lambda x: ls.nn.max_pool(x, 5), "exceeds"),
    (lambda x: ls.nn.avg_pool(x[0], 2), "batch, channels"),
    (lambda x: ls.nn.layer_norm(x, 3), "normalized_shape"),
    (lambda x: ls.nn.gelu(x, "erf"), "'none' or 'tanh'"),
    (lambda x: ls.nn.attention(x, x, x, ls.ones((3, 3), int)), "bools"),
])
def test_wrong_arguments_are_named(call, message):
    with pytest.raises(ls.Invalid, match=message):
        run(call, normal(2, 3, 4))
