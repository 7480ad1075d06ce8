"""How `vmap` does one operation for a whole batch, which lies along a new first axis, or else a new last one."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from .. import _core
from .._base.arguments import Shape
from .._composed.movement import moveaxis
from .._operations.indexing import dynamic_update_slice
from .._operations.shapes import arange, broadcast_to
from .._symbolic.array import Array, add_node, asarray

_OPERATIONS = _core.operations()


class Call(NamedTuple):
    op: str
    operands: Sequence[Array]
    is_batched: Sequence[bool]  # For each operand. At least one is.
    attrs: Sequence[int]
    shape: Shape  # Of the result, with the batch.

    def add(self, operands: Sequence[Array] | None = None, attrs: Sequence[int] | None = None) -> Array:
        return add_node(self.op, operands or self.operands, self.attrs if attrs is None else attrs)

    def whole(self, index: int) -> Array:
        """An operand with the batch."""
        x = self.operands[index]
        return x if self.is_batched[index] else broadcast_to(x, (self.shape[0], *x.shape))

    def all_whole(self) -> list[Array]:
        return [self.whole(index) for index in range(len(self.operands))]

    def aligned(self) -> list[Array]:
        """So that they broadcast."""
        rank = len(self.shape)
        return [
            x.reshape(len(x), *[1] * (rank - x.ndim), *x.shape[1:]) if is_batched and x.ndim < rank else x
            for x, is_batched in zip(self.operands, self.is_batched)
        ]

    def batches_only(self, *indices: int) -> bool:
        return all(index in indices for index, is_batched in enumerate(self.is_batched) if is_batched)


def _matmul(call: Call) -> Array:
    a, b = call.operands
    if call.batches_only(1) and a.ndim == 2 and b.shape[2:] == (1,):  # Many vectors make one matrix.
        return add_node("matmul", [b.reshape(b.shape[:2]), a.T]).reshape(call.shape)
    return call.add(call.aligned())


def _take(call: Call) -> Array:
    (x, indices), (axis,) = call.operands, call.attrs
    if call.batches_only(0):
        return call.add(attrs=[axis + 1])
    if call.batches_only(1):
        return moveaxis(call.add(), axis, 0)
    x, count = moveaxis(x, axis + 1, 1), indices.ndim - 1
    members = broadcast_to(arange(len(x)).reshape(len(x), *[1] * count), indices.shape)
    places = add_node("ravel_index", [members, indices], x.shape[:2])
    rows = x.reshape(len(x) * x.shape[1], *x.shape[2:]).take(places, 0)
    return moveaxis(rows, range(1, count + 1), range(axis + 1, axis + count + 1))


def _as_columns(call: Call) -> Array | None:
    """The last operand is a vector or has columns, each of which is on its own."""
    *others, x = call.operands
    if not call.batches_only(len(others)):
        return None
    lead = {"spmv": 1, "spmv_transposed": 1, "block_solve": 2}.get(call.op, x.ndim - 2)
    x = moveaxis(x, 0, -1)
    result = call.add([*others, x.reshape(*x.shape[:lead], math.prod(x.shape[lead:]))])
    return moveaxis(result.reshape(*call.shape[1:], call.shape[0]), -1, 0)


def _to_shared_places(call: Call) -> Array | None:
    if call.is_batched[1]:
        return None
    if call.op == "scatter" and not call.operands[1].shape and list(call.attrs) == [1]:  # As a scan stacks its rows.
        row = add_node("ravel_index", [call.operands[1]], call.shape[1:2])
        return dynamic_update_slice(call.whole(0), call.whole(2)[:, None], [0, row, *[0] * (len(call.shape) - 2)])
    operands = [x if index == 1 else moveaxis(call.whole(index), 0, -1) for index, x in enumerate(call.operands)]
    return moveaxis(call.add(operands), -1, 0)


def _window(call: Call) -> Array | None:
    arrays = range(1 if call.op == "dynamic_slice" else 2)
    if not call.batches_only(*arrays):
        return None
    operands = [*map(call.whole, arrays), asarray(0), *call.operands[len(arrays):]]
    return call.add(operands, call.shape if call.op == "dynamic_slice" else [])


def _fourier(call: Call) -> Array:
    result = call.add(call.all_whole(), [call.attrs[0] + 1, *call.attrs[1:]])
    return result if call.op == "irfft" else moveaxis(result, 1, 0)


_FAMILIES: dict[str, Callable[[Call], Array | None]] = {
    " ".join(_OPERATIONS[:_OPERATIONS.index("add_n")]): lambda call: call.add(call.aligned()),
    "add_n top_k ravel_index lu lu_panel cholesky eigh svd qr": lambda call: call.add(call.all_whole()),
    "sum max min any all argmax argmin cumsum sort argsort shard concatenate take_along_axis":
        lambda call: call.add(call.all_whole(), [axis + 1 for axis in call.attrs]),
    "reshape": lambda call: call.add(attrs=call.shape),
    "broadcast": lambda call: call.add(call.aligned(), call.shape),
    "transpose": lambda call: call.add(attrs=[0, *(axis + 1 for axis in call.attrs)]),
    "slice": lambda call: call.add(attrs=[0, 1, call.shape[0], *call.attrs]),
    "pad": lambda call: call.add(attrs=[0, 0, *call.attrs]) if call.batches_only(0) else None,
    "searchsorted": lambda call: call.add() if call.batches_only(1) else None,
    "matmul": _matmul,
    "take": _take,
    "solve_triangular": lambda call: _as_columns(call) if call.batches_only(1) else call.add(call.all_whole()),
    "spmv spmv_transposed block_solve slot_product": _as_columns,
    "segment_sum segment_max tally scatter scatter_add scatter_mul scatter_min scatter_max": _to_shared_places,
    "dynamic_slice dynamic_update_slice": _window,
    "fft rfft irfft": _fourier,
}
_RULES = {op: rule for names, rule in _FAMILIES.items() for op in names.split()}


def batched(call: Call) -> Array | None:
    """`None` if no operation on whole arrays does it."""
    return _RULES[call.op](call) if call.op in _RULES else None


def _last_as_columns(call: Call) -> Array | None:
    *others, x = call.operands
    if not call.batches_only(len(others)) or (call.op == "matmul" and x.ndim != 3):
        return None
    lead = {"spmv": 1, "spmv_transposed": 1, "block_solve": 2}.get(call.op, x.ndim - 2)
    return call.add([*others, x.reshape(*x.shape[:lead], math.prod(x.shape[lead:]))]).reshape(call.shape)


def _with_last_axis(call: Call) -> list[Array]:
    return [x if is_batched or not x.ndim else x[..., None] for x, is_batched in zip(call.operands, call.is_batched)]


_LAST_FAMILIES: dict[str, Callable[[Call], Array | None]] = {
    " ".join(_OPERATIONS[:_OPERATIONS.index("add_n")]): lambda call: call.add(_with_last_axis(call)),
    "sum max min any all take segment_sum": lambda call: call.add() if call.batches_only(0) else None,
    "concatenate": lambda call: call.add() if all(call.is_batched) else None,
    "reshape broadcast": lambda call: call.add(attrs=call.shape),
    "transpose": lambda call: call.add(attrs=[*call.attrs, len(call.attrs)]),
    "slice": lambda call: call.add(attrs=[*call.attrs, 0, 1, call.shape[-1]]),
    "pad": lambda call: call.add(attrs=[*call.attrs, 0, 0]) if call.batches_only(0) else None,
    "spmv spmv_transposed block_solve slot_product matmul": _last_as_columns,
}
_LAST_RULES = {op: rule for names, rule in _LAST_FAMILIES.items() for op in names.split()}


def batched_last(call: Call) -> Array | None:
    """With the batch along a last axis, as a sparse product wants it. `None` if it has to go to the front."""
    return _LAST_RULES[call.op](call) if call.op in _LAST_RULES else None
