"""Finds the old `TensorArray` operations that use their array as the mutable object that it is in TensorFlow.

Here an array is its flow, so a read sees only the writes that its flow has passed through.
"""

from collections.abc import Callable, Mapping

from .nodes import Node, Tensor

_WRITES = {"TensorArrayWriteV3", "TensorArrayScatterV3"}
_READS = {"TensorArrayReadV3", "TensorArrayGatherV3"}
_FLOW = -1  # Its place among the inputs of all those.


def _writes(nodes: Mapping[str, Node]) -> list[Node]:
    """Without those of gradients, which are refused as such."""
    writes = [(node, nodes.get(_origin(node.inputs[0], nodes)[0])) for node in nodes.values() if node.kind in _WRITES]
    return [node for node, maker in writes if maker is None or maker.kind != "TensorArrayGradV3"]


def _origin(tensor: Tensor, nodes: Mapping[str, Node]) -> Tensor:
    """Where a handle was made."""
    for _ in nodes:
        if (node := nodes.get(tensor[0])) is None or node.kind not in ("Enter", "Identity", "Merge", "Switch"):
            break
        tensor = node.inputs[0]
    return tensor


def _is_same_in_each_iteration(flow: Tensor, nodes: Mapping[str, Node]) -> bool:
    for _ in nodes:
        if (node := nodes.get(flow[0])) is None or node.kind not in ("Identity", "Switch", *_WRITES):
            break
        flow = node.inputs[_FLOW if node.kind in _WRITES else 0]
    return node is not None and node.kind == "Enter" and node["is_constant"]


def _earlier_writes(nodes: Mapping[str, Node], sources: Callable[[Node], list[str]]) -> dict[str, int]:
    """For each node, the writes that lead to it, as the bits of their positions among the writes."""
    followers: dict[str, list[str]] = {}
    for node in nodes.values():
        for source in sources(node):
            followers.setdefault(source, []).append(node.name)
    bits = dict.fromkeys(nodes, 0) | {write.name: 1 << i for i, write in enumerate(_writes(nodes))}
    has_changed = True
    while has_changed:
        has_changed = False
        for name in nodes:
            for follower in followers.get(name, ()):
                has_changed |= bool(bits[name] & ~bits[follower])
                bits[follower] |= bits[name]
    return bits


def _flow_sources(node: Node) -> list[str]:
    return [name for name, _ in (node.inputs[_FLOW:] if node.kind in _WRITES else node.inputs)]


def unchained(nodes: Mapping[str, Node]) -> set[str]:
    """The reads that would miss a write which TensorFlow runs first, and the writes that would undo earlier ones."""
    writes: dict[Tensor, int] = {}
    found = set()
    for i, node in enumerate(_writes(nodes)):
        handle = _origin(node.inputs[0], nodes)
        writes[handle] = writes.get(handle, 0) | 1 << i
        if _is_same_in_each_iteration(node.inputs[_FLOW], nodes):
            found.add(node.name)
    if not writes:
        return found
    before = _earlier_writes(nodes, lambda node: [name for name, _ in node.inputs] + node.controls)
    seen = _earlier_writes(nodes, lambda node: [] if node.kind in _READS else _flow_sources(node))
    for node in nodes.values():
        if node.kind in _READS:
            missed = before[node.name] & ~seen.get(node.inputs[_FLOW][0], 0)
            if missed & writes.get(_origin(node.inputs[0], nodes), 0):
                found.add(node.name)
    return found
