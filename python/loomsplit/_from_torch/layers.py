"""PyTorch's products, norms and attention."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from .._dispatch import namespace as ls
from .._symbolic.array import Array
from ..errors import Invalid
from ..nn._layers import affine, standardized
from .elementwise import scaled
from .rules import Result, cast, computed_in, expect_no_doubt, result_of, rule, with_an_axis

rule("mm", "bmm", "matmul")(lambda _, a, b: a @ b)
rule("_int_mm")(lambda out, a, b: cast(a, out.dtype) @ cast(b, out.dtype))
rule("rms_norm")(lambda out, *arguments: cast(ls.nn.rms_norm(*arguments), out.dtype))
rule("native_dropout")(lambda _, x, *__: [x, ls.ones(x.shape, bool)])


def _widened(x: Array) -> Array:
    return cast(x, computed_in(x.dtype))


@rule("addmm")
def _add_product(out: Result, start: Array, a: Array, b: Array, beta: Any = 1, alpha: Any = 1) -> Array:
    product = scaled(_widened(a) @ _widened(b), alpha)
    return cast(product if beta == 0 else product + scaled(_widened(start), beta), out.dtype)


@rule("linear")
def _linear(out: Result, x: Array, weight: Array, bias: Array | None) -> Array:
    return x @ weight.T if bias is None else _add_product(out, bias, x, weight.T)


@rule("_grouped_mm", "transformers.grouped_mm_fallback")
def _by_experts(out: Result, x: Array, weights: Array, ends: Array | None, bias: Any = None, _: Any = None) -> Array:
    """Rows up to each end take the next matrix. As shapes are static, every matrix meets every row."""
    if ends is None or bias is not None or (x.ndim, weights.ndim) != (2, 3):
        raise Invalid("it is supported for a matrix, a stack of matrices and offsets")
    result = ls.zeros(out.shape, out.dtype)
    for expert in reversed(range(len(weights))):
        result = ls.where(ls.arange(len(x))[:, None] < ends[expert], x @ weights[expert], result)
    return result


@rule("_softmax")
def _softmax(out: Result, x: Array, dim: int, _: bool) -> Array:
    return ls.softmax(with_an_axis(cast(x, out.dtype)), dim).reshape(out.shape) if x.size else cast(x, out.dtype)


@rule("_log_softmax")
def _log_softmax(out: Result, x: Array, dim: int, _: bool) -> Array:
    return ls.log_softmax(with_an_axis(cast(x, out.dtype)), dim).reshape(out.shape) if x.size else cast(x, out.dtype)


def _before_repeating(heads: Any) -> Any:
    """Hugging Face copies each shared head for all its queries. This gives (batch, heads, 1, positions, width)."""
    *batch, count, positions, width = [1] + list(heads.meta["val"].shape)
    copies = heads
    while copies.target in (torch.ops.aten.view.default, torch.ops.aten.clone.default):
        copies = copies.args[0]
    if copies.target is not torch.ops.aten.expand.default or copies.meta["val"].ndim != 5 or not count:
        return None
    groups = copies.meta["val"].shape[1]
    shapes = [(1, *node.meta["val"].shape) for node in (copies.args[0], copies)]
    is_repeat = groups and shapes == [(*batch, groups, times, positions, width) for times in (1, count // groups)]
    return copies.args[0] if is_repeat else None


def _with_shared_heads(positional: list[Any], keywords: dict[str, Any]) -> Any:
    has_as_many = all(x.meta["val"].shape[-3:-2] == positional[0].meta["val"].shape[-3:-2] for x in positional[1:3])
    return positional, keywords | {"shared": [_before_repeating(x) if has_as_many else None for x in positional[1:3]]}


@rule("scaled_dot_product_attention", prepare=_with_shared_heads)
def _attention(
    _: Result, query: Array, key: Array, value: Array, mask: Array | None, dropout: float, is_causal: bool,
    scale: float | None, enable_gqa: bool, shared: Sequence[Array | None],
) -> Array:
    if dropout:
        raise Invalid("its dropout is random; call eval() on the model")
    key, value = (copies if heads is None else heads[:, :, 0] for copies, heads in zip((key, value), shared))
    return ls.nn.attention(query, key, value, mask, is_causal=is_causal, scale=scale)


def _as_declared(out: Result, *results: Array) -> list[Array]:
    types = [result_of(out.node, example) for example in out.node.meta["val"]]
    return [cast(x, like.dtype).reshape(like.shape) for x, like in zip(results, types)]


def _by_channel(x: Array, *vectors: Array | None) -> list[Any]:
    return [None if each is None else cast(each, x.dtype).reshape(len(each), *[1] * (x.ndim - 2)) for each in vectors]


def _affine_by_channel(x: Array, weight: Array | None, bias: Array | None) -> Array:
    if weight is not None:  # Most kernels multiply by it before they subtract the mean.
        expect_no_doubt(ls.isinf(weight))
    return affine(x, *_by_channel(x, weight, bias))


@rule("native_layer_norm")
def _layer_norm(
    out: Result, x: Array, shape: Sequence[int], weight: Array | None, bias: Array | None, eps: float
) -> list[Array]:
    result, *statistics = standardized(x, range(-len(shape), 0), eps)
    return _as_declared(out, affine(result, weight, bias), *statistics)


@rule("native_group_norm")
def _group_norm(
    out: Result, x: Array, weight: Array | None, bias: Array | None, rows: int, channels: int, _: int, groups: int,
    eps: float,
) -> list[Array]:
    grouped = x.reshape(rows, groups, channels // groups, *x.shape[2:])
    result, *statistics = standardized(grouped, range(2, grouped.ndim), eps)
    return _as_declared(out, _affine_by_channel(result.reshape(x.shape), weight, bias), *statistics)


@rule("_native_batch_norm_legit.no_stats")
def _batch_norm(out: Result, x: Array, weight: Array | None, bias: Array | None, *settings: Any) -> list[Array]:
    result, *statistics = standardized(x, [0, *range(2, x.ndim)], settings[-1])
    return _as_declared(out, _affine_by_channel(result, weight, bias), *statistics)


@rule("_native_batch_norm_legit_no_training")
def _trained_batch_norm(out: Result, x: Array, *arguments: Any) -> list[Array]:
    mean, variance = _by_channel(x := _widened(x), *arguments[2:4])
    unused = [ls.zeros(like.shape) for like in out.node.meta["val"][1:3]]
    result = (x - mean) * (1 / ls.sqrt(variance + arguments[-1]))
    return _as_declared(out, _affine_by_channel(result, *arguments[:2]), *unused)


@rule("_native_batch_norm_legit_functional")
def _tracking_batch_norm(
    out: Result, x: Array, weight: Array | None, bias: Array | None, mean: Array, variance: Array, training: bool,
    momentum: float, eps: float,
) -> list[Array]:
    """The last two results are the new running mean and variance."""
    if not training:
        return [*_trained_batch_norm(out, x, weight, bias, mean, variance, eps), mean, variance]
    axes = [0, *range(2, x.ndim)]
    pairs = (mean, _widened(x).mean(axes)), (variance, _widened(x).var(axes, ddof=1))
    running = [(1 - momentum) * _widened(old) + momentum * new for old, new in pairs]
    return _as_declared(out, *_batch_norm(out, x, weight, bias, eps), *running)


@rule("_cdist_forward")
def _distances(out: Result, a: Array, b: Array, p: float, _: Any = None) -> Array:
    gaps = a[..., :, None, :] - b[..., None, :, :]
    if p in (0, np.inf):
        expect_no_doubt(ls.isnan(gaps))
    return cast(ls.norm(gaps, p, -1), out.dtype) if gaps.size else ls.zeros(gaps.shape[:-1], out.dtype)


@rule("_pdist_forward")
def _distances_of_pairs(out: Result, x: Array, p: float) -> Array:
    return _distances(out, x, x, p)[np.triu_indices(len(x), 1)]
