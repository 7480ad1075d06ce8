"""`log(1 + x)` and `exp(x) - 1` where the 1 shows only once TensorFlow's optimiser has gathered the constants."""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from .._dispatch import namespace as ls
from .._foreign.program import Op, Rule, Statement, Value
from .nodes import Node

_MOST_TERMS = 16


class _Sum(NamedTuple):
    added: list[Value]
    subtracted: list[Value]
    maker: Node


def _split(terms: Sequence[Any], added: int) -> tuple[list[int], Any]:
    """The places of the variable terms, and the total of the others if the optimiser gathers those."""
    constants = {i: x if i < added else -x for i, x in enumerate(terms) if isinstance(x, np.ndarray)}
    variables = [i for i in range(len(terms)) if i not in constants]
    is_gathered = constants and (len(terms) == 2 or not any(x.shape for x in constants.values()))
    return variables, functools.reduce(np.add, constants.values()) if is_gathered else np.nan


def _log_of_sum(result: Any, *terms: Any, added: int) -> Any:
    variables, total = _split(terms, added)
    if not variables or variables[-1] >= added or variables == list(range(added)) or not np.all(total == 1):
        return result
    if any(terms[i].shape != result.shape for i in variables):
        return result
    return ls.log1p(functools.reduce(ls.add, (terms[i] for i in variables)))


def _exp_less_constants(result: Any, x: Any, *terms: Any, added: int) -> Any:
    variables, total = _split(terms, added)
    return ls.expm1(x) if variables == [0] and np.all(total == -1) and x.shape == result.shape else result


class Sums:
    """Whether a term is constant, and its value, are known only when the program is traced."""

    def __init__(self) -> None:
        self.shared: set[Node] = set()  # They have several uses, so their terms stay together.
        self.offset: set[Node] = set()  # A constant is added to them elsewhere.
        self._sums: dict[Value, _Sum] = {}
        self._operands: dict[str, dict[Value, Value]] = {"Exp": {}, "Neg": {}}

    def _terms(self, x: Value) -> tuple[list[Value], list[Value]]:
        known = self._sums.get(x)
        if not known or known.maker in self.shared or len(known.added + known.subtracted) > _MOST_TERMS:
            return [x], []
        return known.added, known.subtracted

    def _note(self, node: Node, operands: Sequence[Value], result: Value) -> None:
        if node.kind in self._operands:
            self._operands[node.kind][result] = operands[0]
        elif node.kind in ("Add", "AddV2", "Sub"):
            first, second = map(self._terms, operands)
            if node.kind == "Sub":
                negated = self._operands["Neg"].get(operands[1])
                second = ([negated], []) if negated else ([], [operands[1]])
            self._sums[result] = _Sum(first[0] + second[0], first[1] + second[1], node)

    def rewritten(self, node: Node, op: Op, result: Value, statements: list[Statement]) -> Value:
        self._note(node, op.inputs, result)
        known = self._sums.get(op.inputs[0] if node.kind == "Log" else result)
        if not known or known.maker in self.offset or node.kind not in ("Log", "Sub"):
            return result
        terms, options = [*known.added, *known.subtracted], {"added": len(known.added)}
        if node.kind == "Log":
            rule, inputs = Rule(_log_of_sum, range(1, len(terms) + 1)), [result, *terms]
        elif (x := self._operands["Exp"].get(terms[0])) and len(known.added) == 1:
            rule, inputs = Rule(_exp_less_constants, range(2, len(terms) + 2)), [result, x, *terms]
        else:
            return result
        statements.append(Op(node.kind, rule, inputs, [output := Value()], op.place, options, op.device))
        return output
