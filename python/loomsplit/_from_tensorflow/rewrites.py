"""What TensorFlow's optimiser makes of a graph before it runs, where that saves a result from saturating.

It skips an operation that has one use once it has inlined calls and merged equal nodes. The plain cases follow it, and
the others fail a run where it matters.
"""

import collections
import dataclasses
import functools
from collections.abc import Container, Mapping, Sequence
from typing import Any

import numpy as np
import tensorflow as tf

from .._base.dtypes import kind_of
from .._dispatch import namespace as ls
from .._foreign.doubts import doubted
from .._foreign.program import Doubt, Op, Rule, Statement, Value
from .nodes import Node, Tensor

_SATURATING = {"Atan", "Elu", "Erf", "Exp", "Expm1", "Selu", "Sigmoid", "Softplus", "Softsign", "Tanh"}
_FALLING = {"Acos", "Erfc", "Neg", "Rsqrt"}
_MONOTONIC = {
    *_SATURATING, *_FALLING, *"Acosh Asin Asinh Atanh Ceil Floor Log Log1p Relu Relu6 Rint Sign Sinh Sqrt".split()
}
_SKIPPED = _MONOTONIC | {"Softmax"}
_NEUTRAL = {"Add": 0, "AddV2": 0, "Mul": 1, "RealDiv": 1, "Sub": 0}
# Uses that may be merged, skipped or folded away.
_MAY_VANISH = {
    *_MONOTONIC, "ArgMax", "ArgMin", "Identity", "IdentityN", "OnesLike", "PartitionedCall", "Rank", "Reshape", "Shape",
    "Size", "StatefulPartitionedCall", "StopGradient", "ZerosLike",
}
_REASON = "met a result that has saturated, which TensorFlow's optimiser may or may not avoid"
_OF_SOFTMAX = Doubt(lambda _, p: p == 0, f"{_REASON}; use log_softmax")


def _moves(op: Op, index: ls.Array, *operands: Any) -> Any:
    assert op.rule
    return index != op.rule.function(*operands, **op.options)


def _may_vanish(node: Node, nodes: Mapping[str, Node]) -> bool:
    constants = [x for name, _ in node.inputs if node.kind in _NEUTRAL and (x := nodes.get(name)) and x.kind == "Const"]
    return node.kind in _MAY_VANISH or any(_is_neutral(node, tf.make_ndarray(x["value"])) for x in constants)


def _is_neutral(node: Node, data: Any) -> bool:
    return node.kind in _NEUTRAL and bool(np.all(data == _NEUTRAL[node.kind]))


def _above(node: Node, nodes: Mapping[str, Node]) -> set[Node]:
    """It, and all that it needs."""
    found, pending = {node}, [node]
    while pending:
        new = {nodes[name] for name, _ in pending.pop().inputs if name in nodes} - found
        found |= new
        pending += new
    return found


class Rewrites:
    """For a whole GraphDef."""

    def __init__(self, graph_def: Any, nodes: Mapping[str, Node]) -> None:
        self._counts = collections.Counter(node.kind for node in nodes.values())
        self._counts.update(node.op for function in graph_def.library.function for node in function.node_def)
        self._kept: set[Node] = set()  # They have another use, for certain.
        self._ranked_like: dict[Value, Value] = {}
        self._softmaxes: set[Value] = set()

    def _note_kept(self, nodes: Mapping[str, Node], fetched: Sequence[Tensor]) -> None:
        needed = [*fetched, *(x for node in nodes.values() if not _may_vanish(node, nodes) for x in node.inputs)]
        spellings = set()
        while needed:
            if (node := nodes.get(needed.pop()[0])) and (node.kind, *node.inputs) not in spellings:
                spellings.add((node.kind, *node.inputs))
                needed += node.inputs if node.kind in ("Identity", "Neg", "Reshape", "StopGradient") else []
        self._kept |= {x for x in nodes.values() if x.kind in _SKIPPED and (x.kind, *x.inputs) in spellings}

    def apply(
        self, nodes: Mapping[str, Node], results: Sequence[Tensor], feeds: Container[Tensor], is_top: bool
    ) -> None:
        self._note_kept(nodes, results if is_top else ())
        uses = collections.Counter([*results, *(tensor for node in nodes.values() for tensor in node.inputs)])

        def maker(tensor: Tensor, may_be_shared: bool = False) -> Node | None:
            if tensor in feeds or not (node := nodes.get(tensor[0])):
                return None
            if (uses[tensor] > 1 or node.controls) and not may_be_shared:
                return None
            return maker(node.inputs[0], may_be_shared) if node.kind == "Identity" else node

        def skipped(tensor: Tensor, kinds: Container[str]) -> Node | None:
            """Any other of its kind might be merged with it, but for those that it needs."""
            if not (node := maker(tensor)) or node.kind not in kinds:
                return None
            return node if sum(x.kind == node.kind for x in _above(node, nodes)) == self._counts[node.kind] else None

        def is_one(tensor: Tensor) -> bool:
            node = maker(tensor, may_be_shared=True)
            return bool(node and node.kind == "Const" and not (x := tf.make_ndarray(node["value"])).shape and x == 1)

        for node in nodes.values():
            if node.kind in ("ArgMax", "ArgMin"):
                while inner := skipped(node.inputs[0], _SATURATING):
                    node.inputs[0] = inner.inputs[0]
            elif node.kind == "Log" and (inner := skipped(node.inputs[0], ["Softmax"])):
                node.kind, node.inputs[0] = "LogSoftmax", inner.inputs[0]
            elif node.kind == "Log" and (inner := maker(node.inputs[0], True)) and inner.kind in ("Add", "AddV2"):
                for one, other in inner.inputs, inner.inputs[::-1]:
                    if is_one(one):
                        node.kind, node.inputs[0] = "Log1p", other

    def checked(self, node: Node, op: Op, results: list[Value], statements: list[Statement]) -> list[Value]:
        """The results of an operation that is computed as it is written."""
        if node.kind in ("ArgMax", "ArgMin") and (x := self._ranked_like.get(op.inputs[0])):
            doubt = Doubt(functools.partial(_moves, op), f"{_REASON}; rank the values before they saturate")
            return doubted(Op(node.kind, op.rule, [x, *op.inputs[1:]], results, op.place), doubt, statements)
        if node.kind == "Log" and op.inputs[0] in self._softmaxes:
            results = doubted(Op(node.kind, None, op.inputs, results, op.place), _OF_SOFTMAX, statements)
        if node.kind == "Reshape" or any(_is_neutral(node, x.data) for x in op.inputs):
            for operand in op.inputs:
                self._softmaxes.update(results if operand in self._softmaxes else ())
                if operand in self._ranked_like:
                    inputs = [self._ranked_like.get(x, x) for x in op.inputs]
                    statements.append(dataclasses.replace(op, inputs=inputs, outputs=[ranked := Value()]))
                    self._ranked_like |= dict.fromkeys(results, ranked)
        if node.kind not in _SKIPPED or node in self._kept or kind_of(node["T"]) != "f":
            return results
        if node.kind == "Softmax":
            self._softmaxes.update(results)
            return results
        x = self._ranked_like.get(op.inputs[0], op.inputs[0])
        if node.kind in _FALLING:
            statements.append(Op("Neg", Rule(ls.negative), [x], [x := Value()], op.place))
        self._ranked_like |= dict.fromkeys(results, x)
        return results
