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
from .spellings import Spellings
from .sums import Sums

_SATURATING = {"Atan", "Elu", "Erf", "Exp", "Expm1", "Selu", "Sigmoid", "Softplus", "Softsign", "Tanh"}
_FALLING = {"Acos", "Erfc", "Neg", "Rsqrt"}
_MONOTONIC = {
    *_SATURATING, *_FALLING, *"Acosh Asin Asinh Atanh Ceil Floor Log Log1p Relu Relu6 Rint Sign Sinh Sqrt".split()
}
_SKIPPED = _MONOTONIC | {"Softmax"}
_NEUTRAL = {"Add": 0, "AddV2": 0, "BiasAdd": 0, "Div": 1, "Mul": 1, "Pow": 1, "RealDiv": 1, "Sub": 0}
_SUMS = {"Add", "AddV2"}
_KNOWN = {"Const", "OnesLike", "Rank", "Shape", "Size", "ZerosLike"}
# With some shapes and arguments they do nothing, and are dropped.
_MAY_IDLE = {
    *"BroadcastTo Cast EnsureShape MirrorPad Pad PadV2 ReverseV2 Slice Split SplitV Squeeze StridedSlice Tile".split(),
    *"Max Mean Min Prod Sum Transpose".split(),
}
_PASSING = {*_MAY_IDLE, "Identity", "Neg", "Reshape", "StopGradient"}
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


def _if_idle(before: ls.Array, after: ls.Array, result: ls.Array, otherwise: Any = None) -> ls.Array:
    plain = result if otherwise is None else ls.full_like(result, otherwise)
    if (before.shape, before.dtype) != (after.shape, after.dtype):
        return plain
    return ls.where((ls.equal(before, after) | ls.isnan(before)).all(), before, plain)


def _unless_broadcast(x: ls.Array, spread: ls.Array, kind: str) -> Any:
    if x.shape == spread.shape:
        return ls.expm1(x) if kind == "Expm1" else ls.log1p(x)
    return ls.exp(spread) - 1 if kind == "Expm1" else ls.log(spread + 1)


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


def _passed_to(tensors: Sequence[Tensor], nodes: Mapping[str, Node]) -> set[Node]:
    """Their makers, and the nodes whose values those only pass on."""
    found, pending = set(), list(tensors)
    while pending:
        if (node := nodes.get(pending.pop()[0])) and node not in found:
            found.add(node)
            pending += node.inputs if node.kind in _PASSING else []
    return found


def _constants(nodes: Mapping[str, Node], feeds: Container[Tensor]) -> set[str]:
    """The optimiser may compute these as they are written, before it rewrites anything."""
    users = collections.defaultdict(list)
    for node in nodes.values():
        for name, _ in node.inputs:
            users[name].append(node)
    pending = [name for name, node in nodes.items() if node.kind in _KNOWN and (name, 0) not in feeds]
    found = set(pending)
    while pending:
        for user in users[pending.pop()]:
            if user.name not in found and not user.is_stateful and all(name in found for name, _ in user.inputs):
                found.add(user.name)
                pending.append(user.name)
    return found


def _offset_sums(nodes: Mapping[str, Node], constants: Container[str], spellings: Spellings) -> set[int]:
    """Those that a constant is added to. The optimiser may fold that into them, as it makes x of (1 + x) - 1."""
    offsets = [node for node in nodes.values() if node.kind in (*_SUMS, "Sub")]
    offsets = [node for node in offsets if any(x.name in constants for x in _passed_to(node.inputs, nodes))]
    terms = _passed_to([x for node in offsets for x in node.inputs], nodes)
    return {spellings.of(node) for node in terms if node.kind in (*_SUMS, "Sub")}


class Rewrites:
    """For a whole GraphDef."""

    def __init__(self, graph_def: Any, nodes: Mapping[str, Node]) -> None:
        self._counts = collections.Counter(node.kind for node in nodes.values())
        self._counts.update(node.op for function in graph_def.library.function for node in function.node_def)
        shapes = [node.attr.get("shape") for node in graph_def.node if node.op == "Placeholder"]
        self._has_shapes = all(x is not None and tf.TensorShape(x.shape).is_fully_defined() for x in shapes)
        self._beside_ones: dict[Node, str] = {}  # They only broadcast, and this function follows.
        self._kept: set[Node] = set()  # They have another use, for certain.
        self._sums = Sums()
        self._ranked_like: dict[Value, Value] = {}
        self._softmaxes: dict[Value, Value] = {}  # Each has a value that is 0 where the choice matters.

    def _note_kept(self, nodes: Mapping[str, Node], fetched: Sequence[Tensor], spellings: Spellings) -> None:
        lasting = [node for node in nodes.values() if node.kind not in _MAY_IDLE and not _may_vanish(node, nodes)]
        needed = _passed_to([*fetched, *(x for node in lasting for x in node.inputs)], nodes)
        kept = {spellings.of(node) for node in needed if node.kind in _SKIPPED}
        self._kept |= {node for node in nodes.values() if node.kind in _SKIPPED and spellings.of(node) in kept}

    def apply(
        self, nodes: Mapping[str, Node], results: Sequence[Tensor], feeds: Container[Tensor], is_top: bool
    ) -> None:
        spellings = Spellings(nodes, feeds)
        moved = [x for node in _passed_to(results, nodes) if node.kind in _MAY_IDLE for x in node.inputs]
        self._note_kept(nodes, results if is_top else moved, spellings)
        constants = _constants(nodes, feeds)
        offset_sums = _offset_sums(nodes, constants, spellings)
        uses = collections.Counter([*results, *(tensor for node in nodes.values() for tensor in node.inputs)])
        sums = [node for node in nodes.values() if node.kind in (*_SUMS, "Sub")]
        self._sums.shared.update(node for node in sums if uses[node.name, 0] > 1 or node.controls)
        self._sums.offset.update(node for node in sums if offset_sums and spellings.of(node) in offset_sums)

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
            if not (node := maker(tensor, may_be_shared=True)):
                return False
            if node.kind == "Const":
                return bool(np.all(tf.make_ndarray(node["value"]) == 1))
            if node.kind == "Cast":
                return is_one(node.inputs[0])
            return self._has_shapes and (node.kind == "OnesLike" or (node.kind == "Fill" and is_one(node.inputs[1])))

        def rewrite(node: Node, kind: str, x: Tensor, ones: Tensor) -> None:
            if (one := maker(ones, True)) and one.kind == "Const" and not one["value"].tensor_shape.dim:
                node.kind, node.inputs = kind, [x]
            elif kind_of(node["T"]) == "f":
                node.kind, node.inputs, self._beside_ones[node] = "Mul", [x, ones], kind

        for node in nodes.values():
            if node.name in constants:
                continue
            if node.kind in ("ArgMax", "ArgMin"):
                while inner := skipped(node.inputs[0], _SATURATING):
                    node.inputs[0] = inner.inputs[0]
            elif node.kind == "Log" and (inner := skipped(node.inputs[0], ["Softmax"])):
                node.kind, node.inputs[0] = "LogSoftmax", inner.inputs[0]
            elif node.kind == "Log" and (inner := maker(node.inputs[0], True)) and inner.kind in _SUMS:
                for one, other in inner.inputs, inner.inputs[::-1]:
                    # In log(u) / (u - 1), the rounding of u cancels only if both have it, or neither.
                    if is_one(one) and spellings.of(inner) not in offset_sums:
                        rewrite(node, "Log1p", other, one)
            elif node.kind == "Sub" and (inner := maker(node.inputs[0], True)) and inner.kind == "Exp":
                if is_one(node.inputs[1]) and spellings.of(node) not in offset_sums:
                    rewrite(node, "Expm1", inner.inputs[0], node.inputs[1])

    def _carry(self, node: Node, op: Op, results: list[Value], statements: list[Statement]) -> None:
        """Past an operation that the optimiser may drop."""
        sides = op.inputs[1:] if node.kind in ("Div", "Pow", "RealDiv") else op.inputs
        is_idle = node.kind == "Reshape" or any(_is_neutral(node, x.data) for x in sides)
        if len(results) != 1 or not (is_idle or node.kind in _MAY_IDLE):
            return
        for likes, otherwise in (self._ranked_like, None), (self._softmaxes, 1):
            if before := next((likes[x] for x in op.inputs if x in likes), None):
                inputs = [likes.get(x, x) for x in op.inputs]
                statements.append(dataclasses.replace(op, inputs=inputs, outputs=[after := Value()]))
                if not is_idle:
                    inputs, options = [before, after, *results], {"otherwise": otherwise}
                    statements.append(Op(node.kind, Rule(_if_idle), inputs, [after := Value()], op.place, options))
                likes[results[0]] = after

    def checked(self, node: Node, op: Op, results: list[Value], statements: list[Statement]) -> list[Value]:
        """The results of an operation that is computed as it is written."""
        if kind := self._beside_ones.get(node):
            inputs = [op.inputs[0], *results]
            statements.append(Op(kind, Rule(_unless_broadcast), inputs, [result := Value()], op.place, {"kind": kind}))
            return [result]
        if node.kind in ("ArgMax", "ArgMin") and (x := self._ranked_like.get(op.inputs[0])):
            doubt = Doubt(functools.partial(_moves, op), f"{_REASON}; rank the values before they saturate")
            return doubted(Op(node.kind, op.rule, [x, *op.inputs[1:]], results, op.place), doubt, statements)
        if node.kind in (*_SUMS, "Exp", "Log", "Neg", "Sub") and results and kind_of(node["T"]) == "f":
            results = [self._sums.rewritten(node, op, results[0], statements)]
        if node.kind == "Log" and (x := self._softmaxes.get(op.inputs[0])):
            results = doubted(Op(node.kind, None, [x], results, op.place), _OF_SOFTMAX, statements)
        self._carry(node, op, results, statements)
        if node.kind not in _SKIPPED or node in self._kept or kind_of(node["T"]) != "f":
            return results
        if node.kind == "Softmax":
            self._softmaxes.update(zip(results, results))
            return results
        x = self._ranked_like.get(op.inputs[0], op.inputs[0])
        if node.kind in _FALLING:
            statements.append(Op("Neg", Rule(ls.negative), [x], [x := Value()], op.place))
        self._ranked_like |= dict.fromkeys(results, x)
        return results
