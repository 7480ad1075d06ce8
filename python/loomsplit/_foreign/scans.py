"""A scan, as a loop whose variables are a counter, the carry, and the stacks that it fills."""

from collections.abc import Callable
from typing import Any

import numpy as np

from .._dispatch import namespace as ls
from .program import DEFAULT_WINDOW, Block, Loop, Op, Rule, Statement, Value, values


def _with_row(stack: ls.Array, row: ls.Array, index: ls.Array) -> ls.Array:
    return ls.dynamic_update_slice(stack, row[None], [index, *[0] * row.ndim])


def scan_loop(
    step: Callable[[list[Value], list[Statement]], list[Value]], carry: list[Value], sequences: list[Value],
    stacks: list[Value], rows: range, statements: list[Statement], place: str, name: str = "scan",
) -> list[Value]:
    """`step` takes the carry and a row of each sequence, and adds its statements. `rows` are all, in either order."""
    if not rows:
        return carry + stacks

    def add(block: Block, function: Callable[..., Any], *inputs: Value) -> Value:
        block.statements.append(Op("scan", Rule(function), inputs, [output := Value()], place))
        return output

    carried, (counter, *params) = len(carry), values(1 + len(carry) + len(stacks))
    condition, body = Block([], []), Block([], [])
    condition.results.append(add(condition, lambda i: i < len(rows), counter))
    row = add(body, lambda i: rows.start - i, counter) if rows.step < 0 else counter
    items = [add(body, lambda x, i: x[i], sequence, row) for sequence in sequences]
    results = step(params[:carried] + items, body.statements)
    filled = [add(body, _with_row, *pair, row) for pair in zip(params[carried:], results[carried:])]
    body.results.extend([add(body, lambda i: i + 1, counter), *results[:carried], *filled])
    inputs, outputs = [Value(np.zeros((), np.int64)), *carry, *stacks], values(1 + len(params))
    statements.append(Loop(name, DEFAULT_WINDOW, place, inputs, [counter, *params], outputs, condition, body))
    return outputs[1:]
