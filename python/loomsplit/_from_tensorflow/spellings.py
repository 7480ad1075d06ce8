"""Which nodes TensorFlow's optimiser surely merges, since they are spelled alike."""

from collections.abc import Container, Hashable, Mapping

from .nodes import Node, Tensor

_DEPTH = 12  # Beyond it only the very same nodes are alike. That also ends cycles.
_MOST_COMPARED_BYTES = 4096
_COMMUTING = {"Add", "AddV2", "Mul"}


class Spellings:
    def __init__(self, nodes: Mapping[str, Node], feeds: Container[Tensor]) -> None:
        self._nodes, self._feeds = nodes, feeds
        self._numbers: dict[Hashable, int] = {}
        self._known: dict[tuple[Node, int], int] = {}

    def of(self, node: Node, depth: int = _DEPTH) -> int:
        if (node, depth) not in self._known:
            spelling = self._spelled(node, depth)
            self._known[node, depth] = self._numbers.setdefault(spelling, len(self._numbers))
        return self._known[node, depth]

    def _spelled(self, node: Node, depth: int) -> Hashable:
        is_unique = node.is_stateful or not (node.inputs or node.kind == "Const")
        if depth == 0 or is_unique or node.proto.ByteSize() > _MOST_COMPARED_BYTES:
            return str(node.name)
        inputs = [self._of_tensor(tensor, depth - 1) for tensor in node.inputs]
        attributes = frozenset((name, x.SerializeToString(deterministic=True)) for name, x in node.proto.attr.items())
        operands = frozenset(inputs) if node.kind in _COMMUTING else tuple(inputs)
        return node.kind, node.proto.device, attributes, operands, frozenset(node.controls)

    def _of_tensor(self, tensor: Tensor, depth: int) -> Hashable:
        if tensor in self._feeds or tensor[0] not in self._nodes:
            return tensor
        return self.of(self._nodes[tensor[0]], depth), tensor[1]
