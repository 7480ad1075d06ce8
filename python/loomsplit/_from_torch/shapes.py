"""PyTorch's ways to make tensors, and to move their elements by rules that are mostly known beforehand."""

import math
from collections.abc import Sequence
from typing import Any

from .._base.dtypes import FLOAT64, is_inexact
from .._dispatch import namespace as ls
from .._foreign import arithmetic
from .._symbolic.array import Array
from ..errors import Invalid
from ..nn._windows import spaced
from .rules import Result, cast, rule

rule("permute", "permute_copy")(lambda _, x, dims: ls.transpose(x, dims))
rule("flip")(lambda _, x, dims: ls.flip(x, dims) if x.ndim else x)
rule("repeat")(lambda _, x, repeats: ls.tile(x, repeats))
rule("diagonal")(lambda _, *arguments: ls.diagonal(*arguments))
rule("split_with_sizes")(lambda _, x, sizes, dim: arithmetic.split(x, sizes, dim))
rule("view_as_real")(lambda _, x: ls.stack([x.real, x.imag], -1))
rule("view_as_complex")(lambda _, x: arithmetic.from_parts(x[..., 0], x[..., 1]))
rule("view.dtype")(lambda out, x, _: x.view(out.dtype))


@rule(
    "_local_scalar_dense", "_to_copy", "alias", "clone", "lift_fresh_copy", "squeeze.dims", "unsqueeze", "view",
    "view_copy", "prims.convert_element_type",
)
def _same_elements(out: Result, x: Array, *_: Any) -> Array:
    return cast(x, out.dtype).reshape(out.shape)


@rule("expand", "scalar_tensor")
def _spread_first(out: Result, x: Any, *_: Any) -> Array:
    return ls.broadcast_to(cast(x, out.dtype), out.shape)


@rule("copy", "full", "full_like")
def _spread_second(out: Result, _: Any, x: Any, *__: Any) -> Array:
    return _spread_first(out, x)


@rule("empty.memory_format", "empty_strided", "empty_permuted", "new_empty_strided")
def _empty(out: Result, *_: Any) -> Array:
    return ls.zeros(out.shape, out.dtype)


@rule("arange.start_step")
def _arange(out: Result, start: Any, _: Any, step: Any) -> Array:
    steps = ls.arange(out.shape[0], dtype=FLOAT64 if is_inexact(out.dtype) else None)
    steps = steps if type(step) is int and step == 1 else steps * cast(step, steps.dtype)
    return cast(steps if type(start) is int and start == 0 else steps + cast(start, steps.dtype), out.dtype)


@rule("cat")
def _concatenate(out: Result, parts: Sequence[Array], dim: int) -> Array:
    filled = [cast(part, out.dtype) for part in parts if part.size]
    return ls.concatenate(filled, dim) if filled else _empty(out)


@rule("constant_pad_nd")
def _pad(out: Result, x: Array, widths: Sequence[int], fill: Any) -> Array:
    pairs = list(zip(widths[::2], widths[1::2]))[::-1]
    return spaced(x, cast(fill, out.dtype), [(0, 0)] * (x.ndim - len(pairs)) + pairs, ())


@rule("select.int")
def _select(_: Result, x: Array, dim: int, index: Any) -> Array:
    return x[(*[slice(None)] * (dim % x.ndim), index)]


def corner(x: Array, dim: int, start: Any) -> list[Any]:
    """Of a block that is cut only along `dim`. A negative start counts from the end."""
    start = ls.where(start < 0, start + x.shape[dim], start) if isinstance(start, Array) else start
    return [start if axis == dim % x.ndim else 0 for axis in range(x.ndim)]


@rule("slice")
def _slice(out: Result, x: Array, dim: int, start: Any, end: Any, step: int) -> Array:
    if isinstance(start, Array) and step == 1:
        return ls.dynamic_slice(x, corner(x, dim, start), out.shape)
    return arithmetic.along(x, dim, start, end, step)


@rule("slice_scatter")
def _set_slice(out: Result, x: Array, part: Array, dim: int, start: Any, end: Any, step: int) -> Array:
    if isinstance(start, Array) and step == 1:
        return ls.dynamic_update_slice(x, cast(part, out.dtype), corner(x, dim, start))
    return x.at[(*[slice(None)] * (dim % x.ndim), slice(start, end, step))].set(cast(part, out.dtype))


@rule("select_scatter")
def _set_row(out: Result, x: Array, row: Array, dim: int, index: Any) -> Array:
    start = index if isinstance(index, Array) else index % x.shape[dim]
    return ls.dynamic_update_slice(x, ls.expand_dims(cast(row, out.dtype), dim), corner(x, dim, start))


def _flat_places(shape: Sequence[int], strides: Sequence[int], start: Any) -> Array:
    steps = (arithmetic.positions(shape, axis) * stride for axis, stride in enumerate(strides))
    return ls.broadcast_to(sum(steps, ls.asarray(start)), shape)


def _in_storage(out: Result, x: Array, shape: Sequence[int], strides: Any, start: Any) -> tuple[list[int], Array]:
    """The order of the axes in PyTorch's memory, and a view's places there. It must see only elements of `x`."""
    like = out.node.args[0].meta["val"]
    order = sorted(range(x.ndim), key=lambda axis: -int(like.stride(axis)))
    start = 0 if start is None else start - like.storage_offset()
    last = start + sum((size - 1) * stride for size, stride in zip(shape, strides))
    is_dense = all(
        x.shape[axis] == 1 or like.stride(axis) == math.prod(x.shape[later] for later in order[i + 1:])
        for i, axis in enumerate(order)
    )
    if math.prod(shape) and not (is_dense and 0 <= start <= last < x.size):
        raise Invalid("it may see memory outside its operand; call that one's contiguous() or clone() first")
    return order, _flat_places(shape, strides, start)


@rule("as_strided", "as_strided_copy")
def _as_strided(out: Result, x: Array, *view: Any) -> Array:
    order, places = _in_storage(out, x, *view)
    return ls.take(x.transpose(order), places)


@rule("as_strided_scatter")
def _set_strided(out: Result, x: Array, part: Array, *view: Any) -> Array:
    order, places = _in_storage(out, x, *view)
    stored = ls.transpose(x, order)
    return ls.moveaxis(ls.ravel(stored).at[places].set(cast(part, x.dtype)).reshape(stored.shape), range(x.ndim), order)


@rule("diagonal_scatter")
def _set_diagonal(out: Result, x: Array, part: Array, *diagonal: int) -> Array:
    places = ls.diagonal(ls.arange(x.size).reshape(x.shape), *diagonal)
    return ls.ravel(x).at[places].set(cast(part, x.dtype)).reshape(x.shape)


@rule("unfold")
def _unfold(out: Result, x: Array, dim: int, size: int, step: int) -> Array:
    if not x.ndim:
        return x[None][:size]
    places = _flat_places([out.shape[dim := dim % x.ndim], size], [step, 1], 0)
    return ls.moveaxis(ls.take(x, places, dim), dim + 1, -1)


@rule("resize")
def _resize(out: Result, x: Array, shape: Sequence[int]) -> Array:
    return _as_strided(out, x, shape, [math.prod(shape[axis + 1:]) for axis in range(len(shape))], None)
