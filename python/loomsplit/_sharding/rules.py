"""How operations of src/graph/op.h work on sharded operands. A rule that gives `None` has its operands gathered."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

from .._arguments import Shape
from .._array import Array, apply, asarray
from .._dtypes import DType
from .._shapes import reshape, stack
from .._tracing import device
from .array import Sharded, cut, map_parts, plain
from .moves import constant_of, on, resized, sliced, whole_spans
from .split import Layout, Split
from .views import Joined, Padded, Sliced, strided


class Call(NamedTuple):
    """An operation on whole arrays that its shape rule has accepted, and the type of its result."""

    op: str
    operands: Sequence[Array]
    attrs: Sequence[int]
    dtype: DType
    shape: Shape

    def lead(self, among: Sequence[Array] | None = None) -> Sharded:
        """The operand that stays where it is."""
        sharded = (x for x in among or self.operands if isinstance(x, Sharded))
        return max(sharded, key=lambda x: (x.layout.rank, x.size))

    def columns(self, split: Split, axes: Sequence[int | None]) -> list[Sequence[Array]]:
        """Each operand's parts along its axis. Without an axis, every device gets all of it."""
        return [
            [plain(x)] * len(split.devices) if axis is None else cut(x, Layout(axis, split))
            for x, axis in itertools.zip_longest(self.operands, axes)
        ]

    def each(self, split: Split, axes: Sequence[int | None]) -> list[Array]:
        """The same operation on each device."""
        return [on(place, self.op, row, self.attrs) for place, *row in zip(split.devices, *self.columns(split, axes))]

    def partwise(self, split: Split, axes: Sequence[int | None], result_axis: int) -> Sharded:
        return Sharded.of(self.each(split, axes), Layout(result_axis, split))

    def aligned(self, axis: int) -> list[int | None]:
        """Each operand's axis that broadcasts to this one of the result, unless it is missing or stretched."""
        axes = [axis - len(self.shape) + x.ndim for x in self.operands]
        return [i if i >= 0 and x.shape[i] == self.shape[axis] else None for x, i in zip(self.operands, axes)]

    def unstretched(self) -> list[Array]:
        """The sharded operands whose split axis isn't stretched by broadcasting."""
        return [x for x in self.operands if isinstance(x, Sharded) and x.shape[x.axis] == self.shape[x.axis - x.ndim]]


def groups(attrs: Sequence[int], size: int) -> list[tuple[int, ...]]:
    return [tuple(attrs[i:i + size]) for i in range(0, len(attrs), size)]


def elementwise(call: Call) -> Array | None:
    if not (candidates := call.unstretched()):
        return None
    lead = call.lead(candidates)
    axis = lead.axis + len(call.shape) - lead.ndim
    return call.partwise(lead.split, call.aligned(axis), axis)


def combine(op: str, partials: Sequence[Array], place: int) -> Array:
    """Reduces a list of like arrays to one."""
    if len(partials) == 1:
        return partials[0]
    with device(place):
        return apply("add_n", partials) if op == "sum" else apply(op, [stack(partials)], [0])


def reduction(call: Call) -> Array:
    x = call.lead()
    if x.axis in call.attrs:
        return combine(call.op, call.each(x.split, [x.axis]), x.home)
    return call.partwise(x.split, [x.axis], x.axis - sum(axis < x.axis for axis in call.attrs))


def along_axis(call: Call) -> Array | None:
    x = call.lead()
    return None if x.axis == call.attrs[0] else call.partwise(x.split, [x.axis] * len(call.operands), x.axis)


def matmul(call: Call) -> Array | None:
    (a, b), lead, rank = call.operands, call.lead(), len(call.shape)
    from_end = lead.axis - lead.ndim
    if from_end < -2:
        return batched(call)
    if lead is a and from_end == -2:
        return call.partwise(lead.split, [lead.axis, None], rank - 2)
    if lead is b and from_end == -1:
        return call.partwise(lead.split, [None, lead.axis], rank - 1)
    return combine("sum", call.each(lead.split, [a.ndim - 1, b.ndim - 2]), lead.home)


def batched(call: Call) -> Array | None:
    """An operation on whole matrices, which are the last two axes of each operand."""
    x = call.lead()
    axis = x.axis + len(call.shape) - x.ndim
    if x.axis >= x.ndim - 2 or x.shape[x.axis] != call.shape[axis]:
        return None
    return call.partwise(x.split, call.aligned(axis), axis)


def transpose(call: Call) -> Array:
    x = call.lead()
    return call.partwise(x.split, [x.axis], list(call.attrs).index(x.axis))


def _reshaped(parts: Sequence[Array], shape: Shape, layout: Layout) -> Sharded:
    return map_parts(lambda part: reshape(part, resized(shape, layout.axis, -1)), layout, parts)


def reshape_rule(call: Call) -> Array | None:
    """Keeps the split if the axes before it hold as many elements as they did."""
    x, shape = call.lead(), call.shape
    outer, length = math.prod(x.shape[:x.axis]), x.split.length
    axis = next((i for i, size in enumerate(shape) if size > 1 and math.prod(shape[:i]) == outer), None)
    if axis is None or length == 1:
        return None
    if shape[axis] == length:
        return _reshaped(x.parts, shape, Layout(axis, x.split))
    old = x.split if x.split.order is None else x.split.anchor
    parts, row = cut(x, Layout(x.axis, old)), x.size // outer // shape[axis]
    flat = Split(tuple(bound * x.size // outer // length for bound in old.bounds), old.devices)
    new = Split.of_sizes((stop // row - start // row, place) for start, stop, place in flat.spans())
    wanted = Split(tuple(bound * row for bound in new.bounds), new.devices)
    if wanted != flat:
        parts = cut(_reshaped(parts, (outer, flat.length), Layout(1, flat)), Layout(1, wanted))
    return _reshaped(parts, shape, Layout(axis, new))


def broadcast(call: Call) -> Array | None:
    x = call.lead()
    if not call.unstretched():
        return None
    axis = x.axis + len(call.shape) - x.ndim
    return map_parts(
        lambda part: apply("broadcast", [part], resized(call.shape, axis, part.shape[x.axis])),
        Layout(axis, x.split), x.parts,
    )


def _slice(x: Sharded, spans: list[tuple[int, ...]]) -> Sharded:
    axis = x.axis
    if spans[axis] != (0, 1, x.shape[axis]):
        return Sliced(x, spans) if spans[axis][1] == 1 else strided(x, spans)
    parts = [
        sliced(part, [*spans[:axis], (0, 1, part.shape[axis]), *spans[axis + 1:]], place)
        for part, place in zip(x.parts, x.split.devices)
    ]
    return Sharded.of(parts, x.layout)


def slice_rule(call: Call) -> Array:
    return _slice(call.lead(), groups(call.attrs, 3))


def pad(call: Call) -> Array:
    x, widths = call.lead(), groups(call.attrs, 2)
    return Padded(x, call.operands[1], widths) if any(widths[x.axis]) else call.partwise(x.split, [x.axis], x.axis)


def concatenate(call: Call) -> Array | None:
    lead = call.lead()
    return Joined(lead, call.operands) if lead.axis == call.attrs[0] else along_axis(call)


def _starts_within(x: Sharded, start: Array, size: int) -> int | None:
    """Where a block starts along the split axis, if that is a constant and the block fits."""
    value = constant_of(start)
    return int(value) if value is not None and size > 0 and 0 <= value <= x.shape[x.axis] - size else None


def _rows(x: Sharded, start: int, stop: int) -> Sharded:
    spans = whole_spans(x.shape)
    spans[x.axis] = (start, 1, stop - start)
    return _slice(x, spans)


def dynamic_slice(call: Call) -> Array | None:
    x, starts = call.lead(), call.operands[1:]
    if call.shape[x.axis] != x.shape[x.axis]:
        return None
    return map_parts(
        lambda part: apply(call.op, [part, *starts], resized(call.shape, x.axis, part.shape[x.axis])), x.layout, x.parts
    )


def dynamic_update_slice(call: Call) -> Array | None:
    x, update, *starts = call.operands
    lead = x if isinstance(x, Sharded) else call.lead()
    axis = lead.axis
    if update.shape[axis] == x.shape[axis]:
        return call.partwise(lead.split, [axis, axis], axis)
    if not isinstance(x, Sharded) or (first := _starts_within(x, starts[axis], update.shape[axis])) is None:
        return None
    last, starts[axis] = first + update.shape[axis], asarray(0)
    middle = _rows(x, first, last)
    covered = middle.shape == update.shape and all(constant_of(start) == 0 for start in starts)
    if not covered:
        update = call._replace(operands=[middle, update, *starts]).partwise(middle.split, [axis, axis], axis)
    before, after = ([_rows(x, a, b)] if a < b else [] for a, b in ((0, first), (last, x.shape[axis])))
    return Joined(x, [*before, update, *after])
