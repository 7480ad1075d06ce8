"""Loops and branches.

A Python scalar in a loop's state, or in a branch's results, takes its dtype from the other side, and a plain array
is sharded if the other side is. When that shows a guess to have been wrong, the half-built loop or branch is
abandoned and traced again.
"""

import contextlib
import copy
import inspect
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from ._arguments import Shape, integer, text
from ._array import (
    Array, ArrayLike, Operand, asarray, convert, dtype_of, is_weak, operand, shape_of, snapshot, type_name,
)
from ._dtypes import KIND_ORDER, DType, promote
from ._elementwise import less
from ._nest import copy_nest, leaves, map_leaves, rebuild
from ._sharding import Layout, Sharded, cut, finer
from ._tracing import Trace, current_trace
from .errors import Invalid, InvalidType


class _Slot(NamedTuple):
    """The type of one leaf of a state or result."""

    dtype: DType
    shape: Shape
    weak: bool
    layout: Layout | None = None

    @staticmethod
    def of(value: Operand) -> "_Slot":
        return _Slot(dtype_of(value), shape_of(value), is_weak(value), getattr(value, "layout", None))

    def join(self, other: "_Slot", path: str) -> "_Slot":
        """The type that holds both. Only a weak side may give way."""
        dtype = promote([(self.dtype, self.weak), (other.dtype, other.weak)])
        if self.shape != other.shape or any(not side.weak and side.dtype != dtype for side in (self, other)):
            first, second = type_name(self.dtype, self.shape), type_name(other.dtype, other.shape)
            raise InvalidType(f"{path} must keep its shape and dtype, but is {first} and then {second}")
        return _Slot(dtype, self.shape, self.weak and other.weak, finer(self.layout, other.layout))

    def nodes(self, value: Operand) -> list[int]:
        """One for each shard."""
        array = convert(value, self.dtype)
        return [array.node] if self.layout is None else [part.node for part in cut(array, self.layout)]

    def array(self, trace: Trace, nodes: Iterator[int]) -> Array:
        """Takes as many nodes as `self.nodes` gives."""
        if self.layout is None:
            return Array(trace, next(nodes), self.dtype, self.shape, self.weak)
        return Sharded.of_nodes(nodes, self.dtype, self.shape, self.layout)


class _Retrace(Exception):
    pass


@contextlib.contextmanager
def _abandoned_on_error(trace: Trace) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        trace.builder.abandon()
        if not isinstance(error, _Retrace):
            raise


def _by_value(nest: Any) -> Any:
    """What one function does to its copy, no other sees."""
    return map_leaves(lambda _, leaf: copy.copy(leaf) if isinstance(leaf, Array | np.ndarray) else leaf, nest)


def _operands(nest: Any, like: Any, path: str) -> list[tuple[str, Operand]]:
    return [(place, snapshot(leaf)) for place, leaf in leaves(nest, like, path)]


def _joined(slots: Sequence[_Slot], values: Sequence[tuple[str, Operand]]) -> list[_Slot]:
    return [slot.join(_Slot.of(value), path) for slot, (path, value) in zip(slots, values)]


def _nodes(values: Sequence[tuple[str, Operand]], slots: Sequence[_Slot]) -> list[int]:
    return [node for (_, value), slot in zip(values, slots) for node in slot.nodes(value)]


def _arrays(trace: Trace, nodes: Sequence[int], slots: Sequence[_Slot]) -> list[Array]:
    remaining = iter(nodes)
    return [slot.array(trace, remaining) for slot in slots]


def _stored_differently(before: Sequence[_Slot], after: Sequence[_Slot]) -> bool:
    return any(old.dtype != new.dtype or old.layout != new.layout for old, new in zip(before, after))


def _must_retrace(before: Sequence[_Slot], after: Sequence[_Slot], narrowed: bool) -> bool:
    """Whether the body would come out differently with the types `after`. Most don't, and large ones are slow."""
    changed = [(old, new) for old, new in zip(before, after) if old != new]
    if not changed:
        return False
    if narrowed or _stored_differently(before, after):
        return True
    # A value that still seems weak may have been computed from one that no longer is, if that is of no higher kind.
    lowest = min(KIND_ORDER[new.dtype.kind] or len(KIND_ORDER) for _, new in changed)
    return any(slot.weak and KIND_ORDER[slot.dtype.kind] >= lowest for slot in after)


def _loop(
    cond: Callable[..., ArrayLike], body: Callable[..., Any], init: Any, counter: Sequence[Operand], window: int,
    name: str | None,
) -> Any:
    """`cond` and `body` take the counter, if there is one, and the state. The counter goes up by one."""
    trace = current_trace()
    window, name = integer(window, "a loop's window"), "loop" if name is None else text(name, "a loop's name")
    path, counters = f"in loop {name!r}, state", len(counter)
    init = copy_nest(init)
    initial = [("counter", start) for start in counter] + _operands(init, init, path)
    slots = [_Slot.of(value) for _, value in initial]
    while True:
        nodes = _nodes(initial, slots)
        params = _arrays(trace, trace.here().begin_loop(nodes, name, window), slots)
        with _abandoned_on_error(trace):
            narrowings, index, state = trace.narrowings, params[:counters], params[counters:]
            with trace.inner_scope():
                given = _by_value(state)
                trace.builder.begin_body(asarray(cond(*index, rebuild(init, given))).node)
                if any(array.writes for array in given):
                    raise Invalid(f"the condition of loop {name!r} can't change the state; do that in the body")
                following = [("counter", i + 1) for i in index]
                following += _operands(body(*index, rebuild(init, _by_value(state))), init, path)
            traced_with, slots = slots, _joined(slots, following)
            nodes = _nodes(following, slots)
            if _must_retrace(traced_with, slots, trace.narrowings != narrowings):
                raise _Retrace
            return rebuild(init, _arrays(trace, trace.here().end_loop(nodes), slots)[counters:])


def _expect_arguments(function: Callable[..., Any], what: str, *names: str) -> None:
    try:
        inspect.signature(function, follow_wrapped=False).bind(*names)
    except ValueError:
        pass  # A built-in function may have no signature.
    except TypeError:
        raise InvalidType(f"{what} must be a function of ({', '.join(names)}); unpack the state inside it") from None


def while_loop(
    cond: Callable[[Any], ArrayLike], body: Callable[[Any], Any], init: Any, *, window: int = 32,
    name: str | None = None,
) -> Any:
    """Replaces the state by `body(state)` while `cond(state)` holds, and gives the final state.

    The state is any nest of arrays or Python scalars, and keeps its shapes and dtypes.
    `window` bounds the iterations in flight. The device of the condition's last operation leads the loop.
    """
    _expect_arguments(cond, "the condition of while_loop", "state")
    _expect_arguments(body, "the body of while_loop", "state")
    return _loop(cond, body, init, [], window, name)


def fori_loop(
    lo: ArrayLike, hi: ArrayLike, body: Callable[[Array, Any], Any], init: Any, *, window: int = 32,
    name: str | None = None,
) -> Any:
    """Replaces the state by `body(i, state)` for `i` from `lo` up to, but not including, `hi`.

    The bounds may be computed. The enclosing `ls.device`, if any, counts and leads the loop.
    """
    _expect_arguments(body, "the body of fori_loop", "i", "state")
    start, stop = operand(lo), operand(hi)
    for bound in (start, stop):
        if dtype_of(bound).kind != "i" or shape_of(bound):
            found = type_name(dtype_of(bound), shape_of(bound))
            raise InvalidType(f"the bounds of fori_loop must be integer scalars, but one is {found}")
    # The counter must be able to reach `stop`, so it takes the wider dtype.
    dtype = promote([(dtype_of(start), is_weak(start)), (dtype_of(stop), is_weak(stop))])
    if not (is_weak(start) and is_weak(stop)):
        start, stop = convert(start, dtype), convert(stop, dtype)

    def in_range(i: Array, _: Any) -> Array:
        return less(i, stop)

    return _loop(in_range, body, init, [start], window, name)


def cond(pred: ArrayLike, if_true: Callable[..., Any], if_false: Callable[..., Any], *operands: Any) -> Any:
    """`if_true(*operands)` or `if_false(*operands)`. Both are traced, and must give like results; only one runs."""
    trace, predicate, path = current_trace(), asarray(pred), "across the arms of cond, result"
    slots: list[_Slot] | None = None

    def arm(function: Callable[..., Any]) -> Any:
        with trace.inner_scope():
            return copy_nest(function(*_by_value(operands)))

    while True:
        trace.here().begin_branch(predicate.node)
        with _abandoned_on_error(trace):
            like = arm(if_true)
            first = _operands(like, like, path)
            traced_with = [_Slot.of(value) for _, value in first] if slots is None else _joined(slots, first)
            trace.builder.begin_else(_nodes(first, traced_with))
            second = _operands(arm(if_false), like, path)
            slots = _joined(traced_with, second)
            if _stored_differently(traced_with, slots):
                raise _Retrace
            nodes = _nodes(second, slots)
            return rebuild(like, _arrays(trace, trace.here().end_branch(nodes), slots))
