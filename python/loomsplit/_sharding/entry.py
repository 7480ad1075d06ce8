"""`ls.shard`, and the table that gives each operation its rule."""

from collections.abc import Callable, Sequence
from typing import Any, overload

from .. import _core
from .._arguments import Ints, integer, integers, one_axis
from .._array import Array, ArrayLike, apply, asarray, operand, shape_of
from .._dtypes import CODES, DTYPES
from .._shapes import zeros
from .._tracing import current_trace
from ..errors import Invalid
from . import lookups, rules
from .array import Sharded, cut, cut_data, plain
from .sparse import ShardedMatrix, is_sparse
from .split import Layout, Split

_RULES: dict[str, Callable[[rules.Call], Array | None]] = {
    **dict.fromkeys(["sum", "max", "min", "any", "all"], rules.reduction),
    **dict.fromkeys(["cumsum", "sort", "argsort", "take_along_axis"], rules.along_axis),
    **dict.fromkeys(["argmax", "argmin"], lookups.locate),
    **dict.fromkeys(["segment_sum", "segment_max"], lookups.segments),
    **dict.fromkeys(["lu", "cholesky", "solve_triangular"], rules.batched),
    "broadcast": rules.broadcast,
    "concatenate": rules.concatenate,
    "dynamic_slice": rules.dynamic_slice,
    "dynamic_update_slice": rules.dynamic_update_slice,
    "matmul": rules.matmul,
    "pad": rules.pad,
    "reshape": rules.reshape_rule,
    "slice": rules.slice_rule,
    "take": lookups.take,
    "top_k": lookups.top_k_rule,
    "transpose": rules.transpose,
}


def expand(op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    """`apply`, for operands of which some are sharded. Errors speak of the whole arrays."""
    for x in operands:
        x.expect_trace(current_trace())
    code, shape = _core.result_type(op, [(CODES[x.dtype], x.shape) for x in operands], attrs)
    if 0 in shape and op == "slice":
        return zeros(shape, DTYPES[code])
    rule = rules.elementwise if _core.is_elementwise(op) else _RULES.get(op)
    result = None if rule is None or 0 in shape else rule(rules.Call(op, operands, attrs, DTYPES[code], shape))
    return apply(op, [plain(x) for x in operands], attrs) if result is None else result


def _devices(devices: Ints) -> Sequence[int]:
    if not isinstance(devices, Sequence) and not shape_of(devices):
        count = integer(devices, "the number of devices")
        if not 1 <= count <= _core.MAX_DEVICES:
            raise Invalid(f"ls.shard needs from 1 to {_core.MAX_DEVICES} devices, not {count}")
        return range(count)
    numbers = integers(devices, "a device")
    if not numbers or len(set(numbers)) < len(numbers) or not 0 <= min(numbers) <= max(numbers) < _core.MAX_DEVICES:
        raise Invalid(f"ls.shard needs different devices from 0 to {_core.MAX_DEVICES - 1}, but got {devices!r}")
    return numbers


@overload
def shard(x: ArrayLike, devices: Ints, axis: int = 0) -> Array:
    ...


@overload
def shard(x: Any, devices: Ints, axis: int = 0) -> Any:
    ...


def shard(x: Any, devices: Ints, axis: int = 0) -> Any:
    """Splits `x` evenly along `axis`, over a number of logical devices or a list of them. See docs/sharding.md.

    Ordinary operations then work on the whole. The split is part of the graph, and so of the bits of its sums.
    """
    places = _devices(devices)
    if is_sparse(x):
        if one_axis(axis, 2) != 0:
            raise Invalid("a sparse matrix can be sharded only by rows, which are axis 0")
        return ShardedMatrix(x, places)
    value = operand(x)
    axis = one_axis(axis, len(shape_of(value)))
    if value.size == 0:
        return asarray(value)
    layout = Layout(axis, Split.even(value.shape[axis], places))
    return Sharded.of(cut(asarray(value), layout) if isinstance(value, Array) else cut_data(value, *layout), layout)
