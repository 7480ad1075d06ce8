"""`top_k` fails on a row with both NaN and numbers. But `where`, or `cond` under `vmap`, may discard that row."""

import functools

from .. import _namespace as ls
from .._array import Array
from .._dtypes import kind_of
from .._foreign.arithmetic import expect_rankable
from .._foreign.program import Block, Op, Rule, Value, walk

_REASON = "JAX ranks NaN by its sign, which Loomsplit doesn't keep"


def top_k(x: Array, k: int, axis: int = -1, is_checked: bool = True) -> list[Array]:
    """XLA orders floats by their bits, and so puts +0 above -0."""
    x = ranks = ls.swapaxes(x, axis, -1)
    if kind_of(x.dtype) == "f":
        if is_checked:
            expect_rankable(x, _REASON)
        bits = x.view(f"int{8 * x.dtype.itemsize}")
        ranks = ls.where(bits < 0, bits ^ (2 ** (8 * x.dtype.itemsize - 1) - 1), bits)
    indices = ls.top_k(ranks, k)[1]
    best = ls.take_along_axis(x, indices, -1)
    return [ls.swapaxes(best, axis, -1), ls.swapaxes(indices.astype("int32"), axis, -1)]


def _checked_select(*operands: Array, select: Rule, case: int, axis: int) -> Array:
    """The last operand is what was ranked for that case."""
    which, *cases, ranked = operands
    is_taken = ls.broadcast_to(ls.equal(which, case), cases[case].shape).any(axis, keepdims=True)
    expect_rankable(ls.swapaxes(ls.where(is_taken, ranked, ls.zeros((), ranked.dtype)), axis, -1), _REASON)
    result: Array = select.function(which, *cases)
    return result


def check_ranks_where_selected(program: Block) -> None:
    """Moves the check of each `top_k` whose results go only into selections to those."""
    statements = list(walk(program.statements))
    rankings = [op for op in statements if isinstance(op, Op) and op.kind == "top_k" and op.rule]
    if not rankings:
        return
    blocks = [program, *(block for each in statements if not isinstance(each, Op) for block in each.blocks())]
    escaping = {value for block in blocks for value in block.results}
    uses: dict[Value, list[tuple[Op, int]]] = {}
    for statement in statements:
        for place, value in enumerate(statement.inputs):
            if isinstance(statement, Op) and statement.kind == "select_n" and place:
                uses.setdefault(value, []).append((statement, place - 1))
            else:
                escaping.add(value)
    for ranking in (op for op in rankings if escaping.isdisjoint(op.outputs)):
        ranking.options = {**ranking.options, "is_checked": False}
        for select, case in (use for output in ranking.outputs for use in uses.get(output, ())):
            options = {"select": select.rule, "case": case, "axis": ranking.options.get("axis", -1)}
            select.rule = select.rule and Rule(functools.partial(_checked_select, **options))
            select.inputs = [*select.inputs, ranking.inputs[0]]
