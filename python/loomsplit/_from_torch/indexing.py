"""Reading and writing at computed indices. As in PyTorch, one that is out of range fails."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from .._base.arguments import Shape
from .._base.dtypes import INT64, is_inexact
from .._dispatch import namespace as ls
from .._foreign.arithmetic import neutral, positions
from .._symbolic.array import Array
from ..errors import Invalid
from .rules import Result, cast, expect_no_doubt, rule, with_an_axis
from .shapes import corner

_METHODS = {"sum": "add", "mean": "add", "prod": "multiply", "amax": "max", "amin": "min"}


def from_zero(indices: Array) -> Array:
    """Only subscripts count from the end."""
    ls.check(indices >= 0, "an index is negative")
    return indices


@rule("embedding")
def _embedding(_: Result, weight: Array, indices: Array, *__: Any) -> Array:
    return ls.take(weight, from_zero(indices), 0)


@rule("index_select")
def _index_select(out: Result, x: Array, dim: int, indices: Array) -> Array:
    return ls.take(with_an_axis(x), with_an_axis(from_zero(indices)), dim).reshape(out.shape)


def _is_mask(index: Array | None) -> bool:
    return index is not None and index.dtype.itemsize == 1


def _key(indices: Sequence[Array | None]) -> tuple[Any, ...]:
    if any(map(_is_mask, indices)):
        raise Invalid("a mask picks a number of elements that depends on the data; use torch.where")
    return tuple(slice(None) if index is None else index for index in indices)


@rule("index")
def _index(_: Result, x: Array, indices: Sequence[Array | None]) -> Array:
    key, picks = _key(indices), {axis: index for axis, index in enumerate(indices) if index is not None}
    is_grid = max(picks) - min(picks) < len(picks) and all(
        index.shape == (index.size, *[1] * (max(picks) - axis)) for axis, index in picks.items()
    )
    if not is_grid:
        return x[key]
    for axis, index in picks.items():  # As in resizing an image. This needs no index for each element.
        x = ls.take(x, ls.ravel(index), axis)
    return x


@rule("index_put")
def _index_put(out: Result, x: Array, indices: Sequence[Array | None], new: Array, accumulate: bool) -> Array:
    (axis, index), *others = [(axis, index) for axis, index in enumerate(indices) if index is not None]
    new = cast(new, out.dtype)
    if _is_mask(index) and not others:
        rest = x.ndim - axis - index.ndim
        if math.prod(new.shape[:max(new.ndim - rest, 0)]) == 1:
            new = new.reshape(new.shape[max(new.ndim - rest, 0):])
            return ls.where(index.reshape(*index.shape, *[1] * rest), x + new if accumulate else new, x)
    selection = x.at[_key(indices)]
    shape = selection.get().shape
    new = ls.broadcast_to(new.reshape(new.shape[max(new.ndim - len(shape), 0):]), shape)
    if index.size == 1 and not others and not accumulate:  # As for a cache's next position.
        block = new.reshape(*x.shape[:axis], 1, *x.shape[axis + 1:])
        return ls.dynamic_update_slice(x, block, corner(x, axis, index.reshape(())))
    return _updated(x, _key(indices), "add" if accumulate else "set", new)


def _updated(x: Array, key: Any, method: str, new: Any) -> Array:
    if x.dtype == bool and method != "set":
        return _updated(x.astype(INT64), key, method, ls.asarray(new, INT64)).astype(bool)
    result: Array = getattr(x.at[key], method)(new)
    return result


def _unexpanded(positional: list[Any], keywords: dict[str, Any]) -> Any:
    """Whole rows are picked by expanding a vector of indices, which would become an index for each element."""
    indices = positional[2]
    shape = tuple(map(int, indices.meta["val"].shape)) or (1,)
    while indices.target in (torch.ops.aten.expand.default, torch.ops.aten.clone.default):
        indices = indices.args[0]
    return [*positional[:2], indices, *positional[3:]], keywords | {"shape": shape}


def _along(x: Array, dim: int, indices: Array, shape: Shape) -> tuple[Any, ...]:
    """The subscript of a gather or scatter, whose indices broadcast to `shape`."""
    dim, indices = dim % x.ndim, from_zero(indices).reshape(*[1] * (x.ndim - indices.ndim), *indices.shape)
    if indices.size == indices.shape[dim] and shape == (*x.shape[:dim], indices.size, *x.shape[dim + 1:]):
        return (*[slice(None)] * dim, ls.ravel(indices))
    return tuple(ls.broadcast_to(indices, shape) if axis == dim else positions(shape, axis) for axis in range(x.ndim))


@rule("gather", prepare=_unexpanded)
def _gather(out: Result, x: Array, dim: int, indices: Array, shape: Shape, sparse_grad: bool) -> Array:
    if 0 in shape:
        return ls.zeros(out.shape, out.dtype)
    key = _along(x := with_an_axis(x), dim, indices, shape)
    if (picks := key[dim := dim % x.ndim]).ndim == 1:
        return ls.take(x, picks, dim).reshape(out.shape)
    part = x[tuple(slice(None if axis == dim else size) for axis, size in enumerate(shape))]
    return ls.take_along_axis(part, picks, dim)


@rule("scatter.src", "scatter.value", "scatter.reduce", "scatter.value_reduce", prepare=_unexpanded)
@rule("scatter_reduce.two", prepare=_unexpanded)
def _scatter(
    out: Result, x: Array, dim: int, indices: Array, new: Any, reduce: str = "set", include_self: bool = True, *,
    shape: Shape,
) -> Array:
    if 0 in shape:
        return x
    key, method = _along(x := with_an_axis(x), dim, indices, shape), _METHODS.get(reduce, reduce)
    new = cast(new, x.dtype)
    start = x
    if reduce == "mean" or not include_self:
        picked = [isinstance(item, Array) for item in key] + [False] * (x.ndim - len(key))
        counts = ls.zeros([size if is_picked else 1 for size, is_picked in zip(x.shape, picked)], INT64).at[key].add(1)
        start = x if include_self else ls.where(counts > 0, neutral(method, x), x)
    result = _updated(start, key, method, new[tuple(map(slice, shape[:new.ndim]))])
    if reduce == "mean":
        divisor = cast(counts + 1 if include_self else ls.maximum(counts, 1), x.dtype)
        result = result / divisor if is_inexact(x.dtype) else result // divisor
    return result.reshape(out.shape)


@rule("scatter_add", prepare=_unexpanded)
def _scatter_add(out: Result, x: Array, dim: int, indices: Array, new: Array, shape: Shape) -> Array:
    return _scatter(out, x, dim, indices, new, "sum", shape=shape)


@rule("index_reduce")
def _index_reduce(out: Result, x: Array, dim: int, indices: Array, new: Array, how: str, include_self: bool) -> Array:
    shape = with_an_axis(new).shape
    lined_up = indices.reshape(indices.size, *[1] * (len(shape) - 1 - dim % len(shape)))
    return _scatter(out, x, dim, lined_up, new, how, include_self, shape=shape)


@rule("masked_scatter")
def _masked_scatter(out: Result, x: Array, mask: Array, source: Array) -> Array:
    mask = ls.broadcast_to(mask, out.shape)
    ls.check(mask.sum() <= source.size, "masked_scatter has fewer elements than its mask picks")
    ranks = ls.cumsum(mask).reshape(out.shape)
    return ls.where(mask, ls.take(ls.pad(ls.ravel(source), [(1, 0)]), ls.minimum(ranks, source.size)), x)


@rule("_embedding_bag", "_embedding_bag_forward_only")
def _embedding_bag(
    out: Result, weight: Array, indices: Array, offsets: Array, _: bool, mode: int, __: bool, scales: Array | None,
    ___: bool, padding: int,
) -> Array:
    """Left-out rows go to one more bag."""
    count, reduction = out.shape[0], ("sum", "mean", "max")[mode]
    bags = ls.cumsum(ls.zeros(len(indices) + 1, INT64).at[from_zero(offsets)].add(1))[:-1] - 1
    bags = ls.where(ls.equal(indices, padding), count, bags)
    rows = _embedding(out, weight, indices).astype(np.float64 if out.dtype == np.float64 else np.float32)
    sizes = ls.segment_sum(ls.ones_like(bags), bags, count + 1)[:count, None]
    if reduction == "max":
        expect_no_doubt(ls.isnan(rows) & (bags < count)[:, None])
        return cast(ls.where(sizes > 0, ls.segment_max(rows, bags, count + 1)[:count], 0), out.dtype)
    sums = ls.segment_sum(rows if scales is None else rows * scales[:, None], bags, count + 1)[:count]
    return cast(sums if reduction == "sum" else sums / ls.maximum(sizes, 1).astype(sums.dtype), out.dtype)
