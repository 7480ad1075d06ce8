"""A run fails where its framework has no one answer, as for NaN in `top_k` or in a factorisation.

But a selection may discard all that comes of it. Where one may, each value on the way gets marks of its shape: NaN for
an element that depends on a doubtful one, and zero for the others. The check waits until a value leaves the operations
that marks can follow.
"""

import functools
from collections.abc import Callable, Container, Mapping
from typing import Any, NamedTuple

import numpy as np

from .._base.dtypes import FLOAT32
from .._dispatch import namespace as ls
from .._symbolic.array import Array
from .program import Block, Doubt, Op, Rule, Statement, Value, values, walk


class Operations(NamedTuple):
    """A framework's, by kind."""

    selections: Container[str]  # The first operand chooses among the others.
    elementwise: Container[str]
    movers: Mapping[str, Container[int]]  # Given marks in place of these operands, the rule gives the result's.
    overwrites: Container[str]  # Movers that discard part of their first operand.
    gathers: Mapping[str, Callable[..., Array]] = {}  # These line the marks of the indices up with the result.
    mixers: Mapping[str, Callable[..., int]] = {}  # From the options: how many of the last axes the operation mixes.


def among_numbers(reason: str) -> Doubt:
    """For `top_k`."""

    def where(_: Array, x: Array, *__: Any, axis: int = -1, **___: Any) -> Array:
        is_nan = ls.isnan(x)
        return is_nan.any(axis, keepdims=True) & ~is_nan.all(axis, keepdims=True)

    return Doubt(where, f"or a sort met NaN, and {reason}; replace NaN first")


def on_special_values(where: Callable[..., Any]) -> Doubt:
    return Doubt(where, "met NaN or an infinity, on which kernels disagree; replace those first")


def _may_underflow_beside_infinity(x: Array, axes: Any) -> Array:
    sizes = ls.where((abs(x) < 1) & (x != 0), ls.log2(abs(x)), 0).astype(FLOAT32)
    least = -14 if x.dtype == np.float16 else -1022 if x.dtype == np.float64 else -126
    return ls.isinf(x).any(axes, keepdims=True) & (sizes.sum(axes, keepdims=True) < least)


def of_products(axes_of: Callable[..., Any]) -> Doubt:
    """Their order decides whether an infinity meets zero. `axes_of` gets the other operands and the options."""

    def where(result: Array, x: Array, *others: Any, **options: Any) -> Array:
        flags = _may_underflow_beside_infinity(x, axes_of(*others, **options))
        return flags if flags.ndim == result.ndim else flags.reshape(result.shape)

    return on_special_values(where)


def _any_not_finite(_: Array, *operands: Array, **__: Any) -> Array:
    return functools.reduce(ls.bitwise_or, (~ls.isfinite(x) for x in operands))


OF_OPERANDS = on_special_values(_any_not_finite)
OF_EITHER = on_special_values(lambda result, *operands, **_: _any_not_finite(result, result, *operands))
OF_RESULT = on_special_values(lambda result, *_, **__: ~ls.isfinite(result))
OF_MATRIX = on_special_values(lambda _, a, *__, **___: (~ls.isfinite(a)).any((-2, -1)))
OF_LOWER_HALF = on_special_values(lambda _, a, **__: (~ls.isfinite(ls.tril(a))).any((-2, -1)))


def unless(doubt: Doubt, agree_on: Callable[[Array], Any]) -> Doubt:
    """`agree_on` gets the first operand. Ordinary programs meet these cases, and then reject or mask the result."""
    return doubt._replace(where=lambda y, x, *rest, **options: doubt.where(y, x, *rest, **options) & ~agree_on(x))


def is_log_of_zero(z: Array) -> Any:
    return (z.real == -np.inf) & ls.isfinite(z.imag)


def _flags(doubt: Doubt, result: Array, *operands: Any, **options: Any) -> Array:
    flags = doubt.where(result, *operands, **options)
    return ls.expand_dims(flags, range(flags.ndim, result.ndim))


def _unless_doubtful(doubt: Doubt, result: Array, *operands: Any, **options: Any) -> Array:
    ls.check(~_flags(doubt, result, *operands, **options), doubt.message)
    return result


def doubted(op: Op, doubt: Doubt | None, statements: list[Statement]) -> list[Value]:
    """Adds the checks of this operation's outputs, and gives those that have passed."""
    if doubt is None:
        return list(op.outputs)
    doubt, passed = doubt._replace(message=f"{op.kind} {doubt.message}"), values(len(op.outputs))
    raw = [i + 1 for i in range(len(op.inputs)) if op.rule and i in op.rule.raw]
    rule = Rule(functools.partial(_unless_doubtful, doubt), raw)
    for old, new in zip(op.outputs, passed):
        statements.append(Op("check", rule, [old, *op.inputs], [new], op.place, op.options, op.device, doubt=doubt))
    return passed


def _among_active(doubt: Doubt, *given: Any, **options: Any) -> Array:
    """A program doesn't say which axes are the batch's, so a flag stays if any that fit make it an active member's."""
    *operands, active = given
    flags: Array = doubt.where(*operands, **options)
    places = range(flags.ndim - doubt.own_axes - active.ndim + 1)
    readings = [
        ls.expand_dims(active, range(active.ndim, flags.ndim - first))
        for first in places if flags.shape[first:first + active.ndim] == active.shape
    ]
    return flags & functools.reduce(ls.bitwise_or, readings) if readings else flags


def excuse_finished_members(statements: list[Statement], active: Value) -> None:
    """For the body of a batch's loop, which discards what it makes of the members that aren't `active`."""
    for op in walk(statements):
        if isinstance(op, Op) and op.rule and op.doubt:
            op.doubt = op.doubt._replace(where=functools.partial(_among_active, op.doubt))
            op.rule = op.rule._replace(function=functools.partial(_unless_doubtful, op.doubt))
            op.inputs = [*op.inputs, active]


def _first_marks(doubt: Doubt, result: Array, *operands: Any, **options: Any) -> Array:
    marks = ls.where(_flags(doubt, result, *operands, **options), np.float32("nan"), np.float32(0))
    return ls.broadcast_to(marks, result.shape)


def _checked(x: Any, marks: Array, message: str) -> Any:
    ls.check(~ls.isnan(marks), message)
    return x


class _Marker:
    def __init__(self, operations: Operations) -> None:
        self.operations = operations
        self.marks: dict[Value, Value] = {}
        self.sources: dict[Value, tuple[str, str]] = {}  # For each of the marks, a doubt's place and message.

    def can_follow(self, statement: Statement, marked: Container[Value]) -> bool:
        places = {i for i, x in enumerate(statement.inputs) if x in marked}
        if not isinstance(statement, Op) or not statement.rule or not places or len(statement.outputs) != 1:
            return False
        kind, operations = statement.kind, self.operations
        if kind in operations.gathers:
            return places == {1}
        is_moved = all(i in operations.movers.get(kind, ()) for i in places)
        return is_moved or any(kind in x for x in (operations.selections, operations.elementwise, operations.mixers))

    def discardable(self, program: Block) -> set[Op]:
        """The doubts whose results reach a selection that they don't decide themselves."""
        origins: dict[Value, set[Op]] = {}
        found: set[Op] = set()
        for op in (x for x in walk(program.statements) if isinstance(x, Op) and x.rule):
            if op.doubt:
                origins[op.outputs[0]] = {op} | origins.get(op.inputs[0], set())
            elif origins and self.can_follow(op, origins):
                origins[op.outputs[0]] = reached = {origin for x in op.inputs for origin in origins.get(x, ())}
                if op.kind in self.operations.selections:
                    found |= reached - origins.get(op.inputs[0], set())
                elif op.kind in self.operations.overwrites:
                    found |= reached
        return found

    def mark(self, block: Block, waiting: set[Op]) -> None:
        statements: list[Statement] = []

        def add(kind: str, place: str, rule: Rule, *inputs: Value) -> Value:
            statements.append(Op(kind, rule, inputs, [output := Value()], place))
            return output

        def checked(value: Value) -> Value:
            if value not in self.marks:
                return value
            place, message = self.sources[self.marks[value]]
            rule = Rule(functools.partial(_checked, message=message), [0])
            return add("check", place, rule, value, self.marks[value])

        for statement in block.statements:
            if isinstance(statement, Op) and statement.doubt:
                self.pass_marks_on(statement, statement in waiting, statements)
                continue
            is_followed = self.can_follow(statement, self.marks)
            if not is_followed:
                statement.inputs = list(map(checked, statement.inputs))
            statements.append(statement)
            if not isinstance(statement, Op):
                for inner in statement.blocks():
                    self.mark(inner, waiting)
            elif is_followed:
                given = {i: self.marks[x] for i, x in enumerate(statement.inputs) if x in self.marks}
                assert statement.rule
                rule = Rule(functools.partial(self.next_marks, statement, list(given)), statement.rule.raw)
                operands = *statement.inputs, *statement.outputs, *given.values()
                self.marks[statement.outputs[0]] = marks = add(statement.kind, statement.place, rule, *operands)
                self.sources[marks] = self.sources[given[min(given)]]
        block.results[:] = map(checked, block.results)
        block.statements[:] = statements

    def pass_marks_on(self, op: Op, may_wait: bool, statements: list[Statement]) -> None:
        """Through the check of a doubt, which adds its own if it may wait."""
        assert op.rule and op.doubt
        marks = self.marks.get(op.inputs[0])
        if may_wait:
            rule = op.rule._replace(function=functools.partial(_first_marks, op.doubt))
            statements.append(Op(op.kind, rule, op.inputs, [own := Value()], op.place, op.options))
            if marks:
                statements.append(Op(op.kind, Rule(ls.add), [marks, own], [own := Value()], op.place))
            self.sources[marks := own] = op.place, op.doubt.message
            op = Op(op.kind, Rule(lambda x: x), op.inputs[:1], op.outputs, op.place)
        statements.append(op)
        if marks:
            self.marks[op.outputs[0]] = marks

    def next_marks(self, op: Op, marked: list[int], *given: Any) -> Array:
        """It is given the operands, the result, and the marks of the `marked` operands."""
        *operands, result = given[: -len(marked)]
        marks = {i: ls.asarray(x) for i, x in zip(marked, given[-len(marked) :])}
        is_selection = op.kind in self.operations.selections
        moved = range(1, len(operands)) if is_selection else self.operations.movers.get(op.kind, ())
        parts = [x for i, x in marks.items() if i not in moved]
        if op.kind in self.operations.gathers:
            parts = [self.operations.gathers[op.kind](marks[1], **op.options)]
        elif op.kind in self.operations.mixers:
            parts = [x.sum(range(-self.operations.mixers[op.kind](**op.options), 0), keepdims=True) for x in parts]
        elif op.rule and len(parts) < len(marks):
            for i in (i for i in range(len(operands)) if i in moved):
                operands[i] = marks[i] if i in marks else ls.zeros(operands[i].shape, FLOAT32)
            parts.append(op.rule.function(*operands, **op.options))
        return ls.add_n(ls.broadcast_to(part, result.shape) for part in parts)


def check_after_selections(program: Block, operations: Operations) -> None:
    marker = _Marker(operations)
    if waiting := marker.discardable(program):
        marker.mark(program, waiting)
