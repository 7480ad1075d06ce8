"""Loops and branches.

A Python scalar in a loop's state, or in a branch's results, takes its dtype from the other side. That makes a body
be called twice: it has seen the scalar's first dtype, and may have done anything with it. So does a sparse matrix that
only the body makes a sum.
"""

import contextlib
import inspect
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from .._base.arguments import Shape, integer, text
from .._base.dtypes import INT64, DType, order_of, promote
from .._base.scipy import is_sparse
from .._base.tracing import Trace, current_trace
from .._nests.nest import (
    children, copy_nest, leaves, loses_its_class, map_leaves, rebuild, refusing_class, with_common_classes,
)
from .._nests.outputs import describe_state
from .._operations.elementwise import less
from .._operations.shapes import zeros
from .._sparse.carried import describe_order
from .._sparse.matrix import SparseMatrix, as_matrix
from .._stand_ins.stand_in import PLAIN, Forms, either, standing_for
from .._stand_ins.uses import forms_of
from .._symbolic.array import (
    Array, ArrayLike, Operand, Parts, asarray, convert, dtype_of, hoisting_apart, is_weak, node_of, operand, parts,
    shape_of, snapshot, type_name,
)
from ..errors import Invalid, InvalidType


def _have_one_pattern(a: SparseMatrix | None, b: SparseMatrix | None) -> bool:
    return a is not None and b is not None and a.has_pattern_of(b)


class _Slot(NamedTuple):
    """The type of one leaf of a state or result."""

    dtype: DType
    shape: Shape
    weak: bool
    matrix: SparseMatrix | None = None  # Only its entries are carried.
    forms: Forms = PLAIN

    @staticmethod
    def of(value: Operand) -> "_Slot":
        matrix = value if type(value) is not Array and is_sparse(value) else None
        return _Slot(dtype_of(value), shape_of(value), is_weak(value), matrix, forms_of(value))

    def join(self, other: "_Slot", path: str) -> "_Slot":
        """The type that holds both. Only a weak side may give way."""
        if self.matrix is other.matrix is None and self.forms is other.forms and self == other:
            return self
        if (self.matrix is not None or other.matrix is not None) and not _have_one_pattern(self.matrix, other.matrix):
            raise InvalidType(f"{path} must keep its sparse pattern; to change the entries, use A.with_data(values)")
        dtype = promote([(self.dtype, self.weak), (other.dtype, other.weak)])
        if self.shape != other.shape or any(not side.weak and side.dtype != dtype for side in (self, other)):
            first, second = type_name(self.dtype, self.shape), type_name(other.dtype, other.shape)
            raise InvalidType(f"{path} must keep its shape and dtype, but is {first} and then {second}")
        matrix = None if self.matrix is None or other.matrix is None else self.matrix.either(other.matrix)
        return _Slot(dtype, self.shape, self.weak and other.weak, matrix, either(*self.forms, *other.forms))

    @property
    def traits(self) -> tuple[DType, tuple[object, ...], Forms]:
        """What a function that was traced with it has relied on, besides its weakness."""
        doubts = () if self.matrix is None else self.matrix.doubts
        return self.dtype, doubts, self.forms

    def nodes(self, value: Operand) -> list[int]:
        return _carried(convert(operand(value) if self.matrix is None else value.stored, self.dtype))

    def stand_ins(self) -> list[int]:
        return _carried(zeros(self.shape if self.matrix is None else self.matrix.stored_count, self.dtype))

    def value(self, trace: Trace, nodes: Iterator[int]) -> Any:
        node: int | Parts = Parts(next(nodes), next(nodes)) if self.dtype.kind == "c" else next(nodes)
        if self.matrix is not None:
            return self.matrix.passed_on(Array(trace, node, self.dtype, (self.matrix.stored_count,)))
        return standing_for(self.forms, Array(trace, node, self.dtype, self.shape, self.weak))


def _carried(array: Array) -> list[int]:
    """A complex array is carried as its two parts."""
    return [node_of(x, array.trace) for x in (parts(array) if array.dtype.kind == "c" else [array])]


@contextlib.contextmanager
def _abandoned_on_error(trace: Trace) -> Iterator[None]:
    try:
        yield
    except BaseException:
        trace.builder.abandon()
        raise


@contextlib.contextmanager
def _on_trial(trace: Trace, on_trial: bool) -> Iterator[None]:
    outer, trace.on_trial = trace.on_trial, on_trial
    try:
        yield
    finally:
        trace.on_trial = outer


def _copy_of(leaf: Any) -> Any:
    if isinstance(leaf, (Array, np.ndarray)):
        return leaf.__copy__()
    return leaf.copy() if isinstance(leaf, SparseMatrix) else leaf


def _by_value(nest: Any) -> Any:
    """What one function does to its copy, no other sees. A container that would lose its class is passed as it is."""
    return map_leaves(lambda _, leaf: _copy_of(leaf), nest, is_leaf=lambda _, part: loses_its_class(part))


def _is_written(leaf: Any) -> bool:
    return bool(leaf.is_written if isinstance(leaf, SparseMatrix) else leaf.writes)


def _uncopied(nest: Any) -> list[tuple[Any, int]]:
    """What the dicts and lists hold that `_by_value` passes on as they are."""
    items = children(nest) if isinstance(nest, dict | list | tuple) else None
    own = [(key, id(item)) for key, item in (items or {}).items() if loses_its_class(nest)]
    return own + [entry for item in (items or {}).values() for entry in _uncopied(item)]


def _kept(leaf: Any) -> Operand:
    if type(leaf) is Array:
        return leaf
    if any(forms := forms_of(leaf)):
        return standing_for(forms, asarray(leaf))
    return as_matrix(leaf) if is_sparse(leaf) else snapshot(leaf)


def _operands(nest: Any, like: Any, path: str, may_rename: bool = False) -> list[tuple[str, Operand]]:
    return [(place, _kept(x)) for place, x in leaves(nest, like, path, may_rename)]


def _joined(slots: Sequence[_Slot], values: Sequence[tuple[str, Operand]]) -> list[_Slot]:
    return [slot.join(_Slot.of(value), path) for slot, (path, value) in zip(slots, values)]


def _nodes(values: Sequence[tuple[str, Operand]], slots: Sequence[_Slot]) -> list[int]:
    return [node for (_, value), slot in zip(values, slots) for node in slot.nodes(value)]


def _values(trace: Trace, nodes: Sequence[int], slots: Sequence[_Slot]) -> list[Any]:
    remaining = iter(nodes)
    return [slot.value(trace, remaining) for slot in slots]


def _sparse_orders(slots: Sequence[_Slot]) -> tuple[dict[int, Any], list[Array]]:
    """By their places among the carried values, how entries get into rows, and the arrays that that takes."""
    patterns: list[Array] = []
    orders = [None if slot.matrix is None else describe_order(slot.matrix, patterns) for slot in slots]
    by_part = [order for slot, order in zip(slots, orders) for _ in range(2 if slot.dtype.kind == "c" else 1)]
    return {place: order for place, order in enumerate(by_part) if order}, patterns


def _changes(before: Sequence[_Slot], after: Sequence[_Slot]) -> list[tuple[_Slot, _Slot]]:
    return [(old, new) for old, new in zip(before, after) if (old.traits, old.weak) != (new.traits, new.weak)]


def _is_settled(changes: Sequence[tuple[_Slot, _Slot]], slots: Sequence[_Slot]) -> bool:
    """A value that still seems weak may have been computed from one that no longer is, if that is of no higher kind."""
    lowest = min((order_of(new.dtype) or math.inf for _, new in changes), default=math.inf)
    return not any(slot.weak and order_of(slot.dtype) >= lowest for slot in slots)


def trace_loop(
    cond: Callable[..., ArrayLike], body: Callable[..., tuple[Any, Sequence[Array]]], init: Any,
    counter: Sequence[Operand], window: int, name: str | None, trips: int | None = None,
) -> tuple[Any, list[Array]]:
    """`cond` and `body` take the counter, if there is one, and the state. The counter goes up by one.

    `body` gives the next state, and the next values of what it has added by `new_state`. The result is the same pair,
    after the last iteration. The loop is traced again for as long as its state's types change.
    """
    trace = current_trace()
    window, name = integer(window, "a loop's window"), "loop" if name is None else text(name, "a loop's name")
    path, counters = f"in loop {name!r}, state", len(counter)
    init = given_start = copy_nest(init)
    initial = [("counter", start) for start in counter] + _operands(init, init, path)
    slots = [_Slot.of(value) for _, value in initial]
    on_trial = trace.on_trial or any(slot.weak for slot in slots[counters:])
    while True:
        nodes, (orders, patterns) = _nodes(initial, slots), _sparse_orders(slots)
        carried = trace.here().begin_loop(nodes + [node_of(x, trace) for x in patterns], name, window)
        params, passed_on = _values(trace, carried, slots), list(carried[len(nodes):])
        described = describe_state(counters > 0, rebuild(init, params[counters:]), trace.classes, orders, len(patterns))
        trace.builder.describe_state(described)
        narrowings, stand_ins, index, state = trace.narrowings, trace.stand_ins, params[:counters], params[counters:]
        with _abandoned_on_error(trace):
            with trace.inner_scope(), _on_trial(trace, on_trial):
                given = _by_value(state)
                with hoisting_apart():
                    trace.builder.begin_body(node_of(asarray(cond(*index, rebuild(init, given))), trace))
                if any(map(_is_written, given)):
                    raise Invalid(f"the condition of loop {name!r} can't change the state; do that in the body")
                counted = [("counter", i + 1) for i in index]
                next_state, added = body(*index, rebuild(init, _by_value(state)))
                # Only once, since a class that the body defines may differ each time.
                start, init = init, with_common_classes(init, next_state) if init is given_start else init
                following = counted + _operands(next_state, init, path, may_rename=True)
            traced_with, slots = slots, _joined(slots, following)
            nodes = _nodes(following, slots) + passed_on + [node for array in added for node in _carried(array)]
        changes, all_slots = _changes(traced_with, slots), slots + [_Slot.of(array) for array in added]
        settled, narrowed = _is_settled(changes, slots), trace.narrowings != narrowings
        settled &= init is start  # Otherwise the loop has been traced with methods that only its start has.
        if settled and trace.stand_ins == stand_ins and not any(narrowed or a.traits != b.traits for a, b in changes):
            nodes = list(trace.here().end_loop(nodes))
            del nodes[len(carried) - len(passed_on):len(carried)]
            break
        trace.builder.abandon()
        # An enclosing loop that may be traced again needs only the results' types, so zeros stand in for this one.
        # Tracing it again now would double the time with each level. A scan's stacks may still change their dtypes.
        if settled and trace.on_trial and not (added and changes):
            trace.stand_ins += 1
            nodes = [node for slot in all_slots for node in slot.stand_ins()]
            break
        on_trial, trace.stand_ins = trace.on_trial, stand_ins
    if trips is not None:  # Then it is known whether the result is the start or what the body gives.
        for i, (_, last) in enumerate(following if trips > 0 else initial):
            all_slots[i] = slots[i]._replace(forms=forms_of(last))
    results = _values(trace, nodes, all_slots)
    return rebuild(init, results[counters:]), results[len(slots):]


def new_state(initial: Callable[[], Array]) -> Array:
    """One more value for the innermost open loop to carry. `initial` is traced before that loop."""
    trace = current_trace()
    start = trace.outside(trace.builder.depth() - 1, initial)
    param: Array = _Slot.of(start).value(trace, map(trace.builder.add_state, _carried(start)))
    return param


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
    return trace_loop(cond, lambda state: (body(state), ()), init, [], window, name)[0]


def fori_loop(
    lo: ArrayLike, hi: ArrayLike, body: Callable[[Array, Any], Any], init: Any, *, window: int = 32,
    name: str | None = None,
) -> Any:
    """Replaces the state by `body(i, state)` for `i` from `lo` up to, but not including, `hi`.

    The bounds may be computed. The enclosing `ls.device`, if any, counts and leads the loop.
    """
    _expect_arguments(body, "the body of fori_loop", "i", "state")
    return counted_loop(lo, hi, lambda i, state: (body(i, state), ()), init, window, name)[0]


def counted_loop(
    lo: ArrayLike, hi: ArrayLike, body: Callable[[Array, Any], tuple[Any, Sequence[Array]]], init: Any, window: int,
    name: str | None,
) -> tuple[Any, list[Array]]:
    """`body` and the result are as for `trace_loop`."""
    start, stop = operand(lo), operand(hi)
    for bound in (start, stop):
        if dtype_of(bound).kind not in "iu" or shape_of(bound):
            found = type_name(dtype_of(bound), shape_of(bound))
            raise InvalidType(f"the bounds of fori_loop must be integer scalars, but one is {found}")
    trips = None if isinstance(start, Array) or isinstance(stop, Array) else int(stop) - int(start)
    # The counter must be able to reach `stop`, so it takes the wider dtype.
    dtype = promote([(dtype_of(start), is_weak(start)), (dtype_of(stop), is_weak(stop))])
    if dtype.kind == "f":
        raise InvalidType("the bounds of fori_loop have no integer dtype in common; convert one with astype")
    if dtype.itemsize < 4 and any(isinstance(bound, Array) and bound.weak for bound in (start, stop)):
        start = convert(start, INT64).with_weakness(True)  # That bound may not fit, so it counts as `range` would.
    elif not (is_weak(start) and is_weak(stop)):
        start, stop = convert(start, dtype), convert(stop, dtype)

    def in_range(i: Array, _: Any) -> Array:
        return less(i, stop)

    return trace_loop(in_range, body, init, [start], window, name, trips)


def cond(pred: ArrayLike, if_true: Callable[..., Any], if_false: Callable[..., Any], *operands: Any) -> Any:
    """`if_true(*operands)` or `if_false(*operands)`. Both are traced, and must give like results; only one runs."""
    trace, predicate, path = current_trace(), asarray(pred), "across the arms of cond, result"
    given = _uncopied(operands)

    def arm(function: Callable[..., Any]) -> Any:
        with trace.inner_scope():
            result = copy_nest(function(*_by_value(operands)))
        if _uncopied(operands) != given:
            raise Invalid("an arm of cond can't change an operand that is a container of your own class; copy it first")
        return result

    trace.here().begin_branch(node_of(predicate, trace))
    with _abandoned_on_error(trace):
        like = arm(if_true)
        first = _operands(like, like, path)
        alone = [_Slot.of(value) for _, value in first]
        trace.builder.begin_else(_nodes(first, alone))
        like = with_common_classes(like, other := arm(if_false), refusing_class)
        second = _operands(other, like, path)
        slots = _joined(alone, second)
        if any(old.dtype != new.dtype for old, new in zip(alone, slots)):
            trace.builder.amend_if_true(lambda: _nodes(first, slots))
        nodes = _nodes(second, slots)
        return rebuild(like, _values(trace, trace.here().end_branch(nodes), slots))
