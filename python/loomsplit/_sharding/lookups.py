"""Rules for operations that find rows, or that are told which rows to read or add to."""

import numpy as np

from .._array import Array, apply, asarray
from .._dtypes import INT64, NDArray
from .._elementwise import clip, equal, isnan, where
from .._shapes import broadcast_to, concatenate, ravel, reshape, stack
from .._tracing import device
from .array import Sharded, cut
from .moves import constant_of, join, on, resized, select
from .rules import Call, combine, reduction
from .split import Layout, Split


def _users_rows(local: Array, split: Split, start: int, stop: int) -> Array:
    if split.order is None:
        return local + start if start else local
    return apply("take", [asarray(split.rows(start, stop), INT64), local], [0])


def locate(call: Call) -> Array:
    """`argmax` and `argmin`: the lowest row among the parts' winners that are NaN or best."""
    x, extreme = call.lead(), call.op.removeprefix("arg")
    if x.axis != call.attrs[0]:
        return reduction(call)
    values, rows = [], []
    for part, (start, stop, place) in zip(x.parts, x.split.spans()):
        with device(place):
            values.append(apply(extreme, [part], call.attrs))
            rows.append(_users_rows(apply(call.op, [part], call.attrs), x.split, start, stop))
    with device(x.home):
        winners = stack(values)
        best = equal(winners, apply(extreme, [winners], [0])) | isnan(winners)
        return where(best, stack(rows), x.split.length).min(0)


def _greatest(x: Array, k: int) -> tuple[Array, Array]:
    indices = apply("top_k", [x], [k])
    return _along_last(x, indices), indices


def _along_last(x: Array, indices: Array) -> Array:
    return apply("take_along_axis", [x, indices], [x.ndim - 1])


def top_k(x: Sharded, k: int) -> tuple[Array, Array]:
    """Along the split axis, each part sends only its own best `k`."""
    if x.axis < x.ndim - 1 or not 0 < k <= x.shape[-1]:
        return _greatest(x, k)
    values, rows = [], []
    for part, (start, stop, place) in zip(x.parts, x.split.spans()):
        with device(place):
            best, local = _greatest(part, min(k, stop - start))
            values.append(best)
            rows.append(_users_rows(local, x.split, start, stop))
    with device(x.home):
        candidates, numbers = concatenate(values, -1), concatenate(rows, -1)
        if x.split.order is not None:  # A tie goes to the lower row.
            ascending = numbers.argsort()
            candidates, numbers = _along_last(candidates, ascending), _along_last(numbers, ascending)
        best, chosen = _greatest(candidates, k)
        return best, _along_last(numbers, chosen)


def top_k_rule(call: Call) -> Array | None:
    x = call.lead()
    return call.partwise(x.split, [x.axis], x.axis) if x.axis < x.ndim - 1 else None


def _known(indices: Array, lowest: int, length: int) -> NDArray | None:
    """The indices, if they are constants and in range. Others are left to fail the run as they would unsharded."""
    if isinstance(indices, Sharded):
        parts = [constant_of(part) for part in indices.parts]
        known = [part for part in parts if part is not None]
        if len(known) < len(parts):
            return None
        values = np.concatenate(known, indices.axis)
        values = values.take(indices.split.positions(np.arange(indices.split.length)), indices.axis)
    elif (constant := constant_of(indices)) is None:
        return None
    else:
        values = constant
    return np.asarray(values % length) if values.size and lowest <= values.min() and values.max() < length else None


def take(call: Call) -> Array | None:
    (x, indices), axis = call.operands, call.attrs[0]
    if isinstance(x, Sharded) and x.axis != axis:
        return call.partwise(x.split, [x.axis], x.axis + (indices.ndim - 1) * (axis < x.axis))
    if isinstance(x, Sharded) and (rows := _known(indices, -x.shape[axis], x.shape[axis])) is not None:
        return _take_known(call, x, rows, indices.layout)
    if isinstance(indices, Sharded):
        return call.partwise(indices.split, [None, indices.axis], axis + indices.axis)
    if isinstance(x, Sharded) and indices.size * len(x.split.devices) < x.shape[axis]:
        return _take_few(call, x, indices)
    return None


def _take_known(call: Call, x: Sharded, rows: NDArray, layout: Layout | None) -> Array:
    def fetch(wanted: NDArray, place: int) -> Array:
        with device(place):
            return reshape(x.pick(wanted.ravel(), place), (*x.shape[:x.axis], *wanted.shape, *x.shape[x.axis + 1:]))

    if layout is None and (rows.ndim == 0 or len(rows) < len(x.split.devices)):
        return fetch(rows, x.home)
    axis, split = layout or Layout(0, Split.even(len(rows), x.split.distinct_devices))
    parts = [fetch(rows.take(split.rows(start, stop), axis), place) for start, stop, place in split.spans()]
    return Sharded.of(parts, Layout(x.axis + axis, split))


def _take_few(call: Call, x: Sharded, indices: Array) -> Array:
    """Every part offers a row for each index, and the owner's is kept."""
    split, axis = x.split, x.axis
    with device(x.home):
        wanted = ravel(indices)
        if split.order is None:
            # Rows without elements cost nothing to take, and an index out of range fails with the usual message.
            checked = wanted + broadcast_to(asarray(0), (split.length, 0)).take(wanted, 0).sum(1)
            positions = checked % split.length
        else:
            positions = asarray(split.order.positions, INT64).take(wanted)
    offers = []
    for part, (start, stop, place) in zip(x.parts, split.spans()):
        with device(place):
            offers.append(part.take(clip(positions - start, 0, stop - start - 1), axis))
    with device(x.home):
        owners = (positions[:, None] >= np.array(split.bounds[1:])).sum(1)
        chosen = concatenate(offers, axis).take(owners * wanted.size + np.arange(wanted.size), axis)
        return reshape(chosen, call.shape)


def segments(call: Call) -> Array:
    data, ids = call.operands
    lead = data if isinstance(data, Sharded) else call.lead()
    if lead is data and lead.axis > 0:
        return call.partwise(lead.split, [lead.axis], lead.axis)
    known = _known(ids, 0, call.attrs[0])
    if known is None or call.attrs[0] < len(lead.split.devices):
        return combine(call.op.removeprefix("segment_"), call.each(lead.split, [0, 0]), lead.home)
    return _segments_known(call, lead.split, known)


def _segments_known(call: Call, split: Split, ids: NDArray) -> Sharded:
    """Each part reduces the segments that it touches, and sends each to the device that owns it."""
    result = Split.even(call.attrs[0], split.distinct_devices)
    pieces: list[list[Array]] = [[] for _ in result.devices]
    targets: list[list[NDArray]] = [[] for _ in result.devices]
    parts = cut(call.operands[0], Layout(0, split))
    for part, (start, stop, place) in zip(parts, split.spans()):
        touched, local = np.unique(ids[split.rows(start, stop)], return_inverse=True)
        partial = on(place, call.op, [part, asarray(local, INT64)], [len(touched)])
        cuts = np.searchsorted(touched, result.bounds)
        for i in np.flatnonzero(np.diff(cuts)):
            pieces[i].append(select(partial, 0, np.arange(cuts[i], cuts[i + 1]), place))
            targets[i].append(touched[cuts[i]:cuts[i + 1]])
    owned = []
    for arrays, numbers, (start, stop, place) in zip(pieces, targets, result.spans()):
        rows = join(arrays, 0, place) if arrays else asarray(np.empty(resized(call.shape, 0, 0), call.dtype))
        local = np.concatenate([np.empty(0, INT64), *numbers]) - start
        owned.append(on(place, call.op, [rows, asarray(local)], [stop - start]))
    return Sharded.of(owned, Layout(0, result))
