"""Another framework's graph as nested blocks, with its calls inlined. Shapes are settled later, by tracing."""

from __future__ import annotations

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

from .._base.dtypes import DType
from ..errors import Invalid

DEFAULT_WINDOW = 32


class Value:
    """`data` is a NumPy array for a constant. For any other value, tracing sets it."""

    __slots__ = ("data",)

    def __init__(self, data: Any = None) -> None:
        self.data = data


def values(count: int) -> list[Value]:
    return [Value() for _ in range(count)]


class Rule(NamedTuple):
    """`function(*operands, **options)` gives a result, or a list of them.

    Operands are Arrays, except that at the positions in `raw` a constant stays a NumPy array.
    """

    function: Callable[..., Any]
    raw: Container[int] = ()
    folds: bool = True  # whether it may be run while importing, if its operands are constants


class Doubt(NamedTuple):
    """Where the framework's kernels have no one answer, or another than Loomsplit's. See doubts.py.

    `where(result, *operands, **options)` is true there. If it has fewer axes than the result, they are its first.
    """

    where: Callable[..., Any]
    message: str
    own_axes: int = 0  # So many of the last axes of `where`'s result are no batch's.


class Declared(NamedTuple):
    """The type that the framework gives a result. `None` is unknown."""

    dtype: DType | None
    shape: tuple[int, ...] | None = None


@dataclass(slots=True, eq=False)
class Op:
    kind: str
    rule: Rule | None  # None if it is unsupported, which is an error only if the operation is needed
    inputs: Sequence[Value]
    outputs: Sequence[Value]
    place: str
    options: dict[str, Any] = field(default_factory=dict)
    device: Any = None  # the framework's own name for it
    has_effect: bool = False
    types: Sequence[Declared] = ()  # of its outputs
    doubt: Doubt | None = None  # If it only checks this of its first operand, and passes that on.


@dataclass(slots=True, eq=False)
class Block:
    """Its statements may use the values of the enclosing blocks."""

    statements: list[Statement]
    results: list[Value]


@dataclass(slots=True, eq=False)
class Loop:
    name: str
    window: int
    place: str
    inputs: list[Value]
    params: list[Value]
    outputs: list[Value]
    condition: Block
    body: Block

    def blocks(self) -> tuple[Block, Block]:
        return self.condition, self.body


@dataclass(slots=True, eq=False)
class Branch:
    place: str
    inputs: list[Value]  # the predicate alone
    outputs: list[Value]
    if_true: Block
    if_false: Block

    def blocks(self) -> tuple[Block, Block]:
        return self.if_true, self.if_false


Statement: TypeAlias = Op | Loop | Branch
Needed: TypeAlias = set[Statement | Value]


def walk(statements: Iterable[Statement], never_run: Container[Block] = ()) -> Iterator[Statement]:
    """The statements, and all those inside them."""
    for statement in statements:
        yield statement
        if not isinstance(statement, Op):
            for block in statement.blocks():
                yield from walk(() if block in never_run else block.statements, never_run)


def has_effect(statement: Statement, never_run: Container[Block] = ()) -> bool:
    return any(isinstance(each, Op) and each.has_effect for each in walk([statement], never_run))


def needed_by(program: Block, never_run: Container[Block]) -> Needed:
    """The statements and values that the results and effects depend on. Each variable of a loop counts on its own.

    The graph's own pruning comes too late: an unneeded statement may be unsupported, or trace to a check, which stays.
    """
    needs: dict[Statement | Value, Sequence[Statement | Value]] = {}
    pending: list[Statement | Value] = [*program.results]
    for statement in walk(program.statements, never_run):
        if isinstance(statement, Op):
            needs[statement] = statement.inputs
            for output in statement.outputs:
                needs[output] = (statement,)
        elif isinstance(statement, Loop):
            needs[statement] = statement.condition.results
            body = statement.body
            variables = zip(statement.inputs, statement.params, body.results, statement.outputs)
            for start, param, following, output in variables:
                needs[output], needs[param] = (statement, param), (start, start if body in never_run else following)
        else:
            needs[statement] = statement.inputs
            arms = (arm.results for arm in statement.blocks() if arm not in never_run)
            for output, *results in zip(statement.outputs, *arms):
                needs[output] = (statement, *results)
        if statement.has_effect if isinstance(statement, Op) else has_effect(statement, never_run):
            pending.append(statement)
    needed: Needed = set()
    while pending:
        if (item := pending.pop()) not in needed:
            needed.add(item)
            pending += needs.get(item, ())
    return needed


def refusal(operations: Iterable[Op], framework: str) -> Invalid:
    places: dict[str, list[str]] = {}
    for op in operations:
        if op.rule is None:
            places.setdefault(op.kind, []).append(op.place)
    lines = [
        f"\n  {kind} at {first}" + (f" and {len(others)} more" if others else "")
        for kind, (first, *others) in sorted(places.items())
    ]
    return Invalid(f"Loomsplit doesn't support these {framework} operations:{''.join(lines)}")
