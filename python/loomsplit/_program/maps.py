"""`ls.map`. The function becomes a graph of its own, which one operation calls: see src/graph/map_form.h."""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

from .._base.dtypes import BOOL, CODES, FLOAT64, INT64, ArrayType, is_inexact
from .._base.tracing import new_trace
from .._nests.nest import leaves, rebuild
from .._operations.effects import check
from .._operations.shapes import concatenate, zeros
from .._symbolic.array import Array, add_node, asarray
from ..errors import Invalid
from .steps import Recording, Region, Replay, arrays_at, nodes_of


def _packed(results: Sequence[Array]) -> Array:
    """An operation has one value. If the dtypes differ, each element takes a word."""
    if len({x.dtype for x in results}) > 1:
        results = [x.astype(FLOAT64).view(INT64) if is_inexact(x.dtype) else x.astype(INT64) for x in results]
    return results[0].ravel() if len(results) == 1 else concatenate([x.ravel() for x in results] or [zeros(0)])


def _unpacked(rows: Array, types: Sequence[ArrayType]) -> list[Array]:
    found = []
    for (shape, dtype), end in zip(types, itertools.accumulate(math.prod(shape) for shape, _ in types)):
        part = rows[:, end - math.prod(shape):end].reshape(len(rows), *shape)
        found.append((part.view(FLOAT64) if is_inexact(dtype) and part.dtype == INT64 else part).astype(dtype))
    return found


def _has_checks(region: Region) -> bool:
    return any(step.op == "check" or any(_has_checks(inner) for inner in step.regions) for step in region.steps)


def common_length(function: str, arrays: Sequence[Array]) -> int:
    if len(lengths := {x.shape[:1] for x in arrays}) != 1 or () in lengths:
        raise Invalid(f"{function} needs arrays with one length along the mapped axis, but got {list(arrays)}")
    return len(arrays[0])


def map(fn: Callable[..., Any], *arrays: Any) -> Any:
    """Stacks `fn(a[i], b[i], ...)` for each `i`. The arguments and the result may be nests.

    Each call goes its own way through its loops and branches, and costs only its own steps.
    """
    given = [asarray(leaf) for _, leaf in leaves(arrays, arrays, "arrays")]
    count = common_length("ls.map", given)
    recording = Recording(lambda rows: fn(*rebuild(arrays, rows)), given)
    operands = recording.arrays.copy()
    with new_trace() as body:
        def new_input(like: ArrayType) -> Array:
            name = str(len(body.builder.graph().inputs()))
            return arrays_at([body.builder.input(name, (CODES[like.dtype], like.shape))])[0]

        def shared(node: int) -> Array:
            operands.append(array := arrays_at([node], given[0].trace)[0])
            return new_input(ArrayType(array.shape, array.dtype))

        rows = [new_input(ArrayType(x.shape[1:], x.dtype)) for x in operands]
        results = Replay(shared)(recording.region, recording.params, rows)
        body.builder.output("rows", nodes_of([_packed(results)])[0])
        attrs = body.builder.finish().as_map(len(rows), count)
    packed = add_node("map", operands, attrs)
    if _has_checks(recording.region):
        check(packed[:0].astype(BOOL), "this check only keeps a map from being pruned")
    return recording.result(_unpacked(packed, [ArrayType(x.shape, x.dtype) for x in results]))
