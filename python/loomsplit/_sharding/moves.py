"""Operations on single parts, each pinned to a device."""

from collections.abc import Callable, Hashable, Sequence

import numpy as np

from .._array import Array, apply, asarray
from .._dtypes import INT64, NDArray
from .._tracing import current_trace, device


def on(place: int, op: str, operands: Sequence[Array], attrs: Sequence[int] = ()) -> Array:
    with device(place):
        return apply(op, operands, attrs)


def remembered(key: Hashable, make: Callable[[], list[Array]]) -> list[Array]:
    """What `make` last gave for this key, unless that was inside a loop or an arm which has since ended."""
    trace = current_trace()
    arrays: list[Array] | None = trace.memo.get(key)
    if arrays is None or not all(trace.builder.sees(array.node) for array in arrays):
        arrays = trace.memo[key] = make()
    return arrays


def move(place: int, op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    """As `on`, but an operation that was traced before is used again, so that a halo crosses once."""
    key = (place, op, tuple(array.node for array in operands), tuple(attrs))
    return remembered(key, lambda: [on(place, op, operands, attrs)])[0]


def resized(shape: Sequence[int], axis: int, size: int) -> tuple[int, ...]:
    return (*shape[:axis], size, *shape[axis + 1:])


def whole_spans(shape: Sequence[int]) -> list[tuple[int, ...]]:
    return [(0, 1, size) for size in shape]


def sliced(x: Array, spans: Sequence[tuple[int, ...]], place: int) -> Array:
    """`spans` has (start, step, count) for each axis."""
    if list(spans) == whole_spans(x.shape):
        return x
    return move(place, "slice", [x], [number for span in spans for number in span])


def row_range(x: Array, axis: int, start: int, stop: int, place: int) -> Array:
    spans = whole_spans(x.shape)
    spans[axis] = (start, 1, stop - start)
    return sliced(x, spans, place)


def select(x: Array, axis: int, rows: NDArray, place: int) -> Array:
    """One or more rows, by a slice if they make a range."""
    if rows[-1] - rows[0] == len(rows) - 1 and np.all(np.diff(rows) == 1):
        return row_range(x, axis, int(rows[0]), int(rows[-1]) + 1, place)
    return move(place, "take", [x, asarray(rows, INT64)], [axis])


def join(pieces: Sequence[Array], axis: int, place: int) -> Array:
    return pieces[0] if len(pieces) == 1 else move(place, "concatenate", pieces, [axis])


def constant_of(x: Array) -> NDArray | None:
    data = None if x.layout is not None else x.trace.builder.constant_data(x.node)
    return None if data is None else np.frombuffer(data, x.dtype).reshape(x.shape)
