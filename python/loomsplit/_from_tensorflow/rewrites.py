"""What TensorFlow's optimiser makes of a graph before it runs, where that saves a result from saturating."""

import collections
from collections.abc import Container, Mapping, Sequence

import tensorflow as tf

from .nodes import Node, Tensor

_SATURATING = {"Atan", "Elu", "Erf", "Exp", "Expm1", "Selu", "Sigmoid", "Softplus", "Softsign", "Tanh"}


def rewrite(nodes: Mapping[str, Node], results: Sequence[Tensor], feeds: Container[Tensor]) -> None:
    uses = collections.Counter([*results, *(tensor for node in nodes.values() for tensor in node.inputs)])

    def maker(tensor: Tensor, may_be_shared: bool = False) -> Node | None:
        if tensor in feeds or not (node := nodes.get(tensor[0])):
            return None
        if (uses[tensor] > 1 or node.controls) and not may_be_shared:
            return None
        return maker(node.inputs[0], may_be_shared) if node.kind == "Identity" else node

    def is_one(tensor: Tensor) -> bool:
        node = maker(tensor, may_be_shared=True)
        return bool(node and node.kind == "Const" and not (x := tf.make_ndarray(node["value"])).shape and x == 1)

    for node in nodes.values():
        if node.kind in ("ArgMax", "ArgMin"):
            while (inner := maker(node.inputs[0])) and inner.kind in _SATURATING:
                node.inputs[0] = inner.inputs[0]
        elif node.kind == "Log" and (inner := maker(node.inputs[0])) and inner.kind == "Softmax":
            node.kind, node.inputs[0] = "LogSoftmax", inner.inputs[0]
        elif node.kind == "Log" and (inner := maker(node.inputs[0], True)) and inner.kind in ("Add", "AddV2"):
            for one, other in inner.inputs, inner.inputs[::-1]:
                if is_one(one):
                    node.kind, node.inputs[0] = "Log1p", other
