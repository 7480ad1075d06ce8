"""Finds the old `TensorArray` operations that use their array as the mutable object that it is in TensorFlow.

Here an array is its flow, so a read sees only the writes that its flow has passed through.
"""

from collections.abc import Callable, Mapping
from typing import Any

from .nodes import Node, Tensor

_WRITES = {"TensorArrayWriteV3", "TensorArrayScatterV3", "TensorArraySplitV3"}
_READS = {"TensorArrayReadV3", "TensorArrayGatherV3", "TensorArrayConcatV3"}
_PASS_ON = "Enter", "Identity", "Merge", "Switch"
_FLOW = -1  # Its place among the inputs of all those.


def _writes(nodes: Mapping[str, Node]) -> list[Node]:
    """Without those of gradients, which are refused as such."""
    writes = [(node, nodes.get(_origin(node.inputs[0], nodes)[0])) for node in nodes.values() if node.kind in _WRITES]
    return [node for node, maker in writes if maker is None or maker.kind != "TensorArrayGradV3"]


def _origin(tensor: Tensor, nodes: Mapping[str, Node]) -> Tensor:
    """Where a handle was made."""
    for _ in nodes:
        if (node := nodes.get(tensor[0])) is None or node.kind not in _PASS_ON:
            break
        tensor = node.inputs[0]
    return tensor


def _loops_around(nodes: Mapping[str, Node]) -> dict[str, tuple[bytes, ...]]:
    """For each node, the frames that its outputs are in, the outermost first."""
    followers = _followers(nodes, _all_sources)
    loops: dict[str, tuple[bytes, ...]] = {name: () for name, node in nodes.items() if not _all_sources(node)}
    pending = [*loops, *(followers.keys() - nodes.keys())]
    while pending:
        around = loops.get(source := pending.pop(), ())
        for name in followers.get(source, ()):
            if name not in loops:
                entered = (nodes[name]["frame_name"],) if nodes[name].kind == "Enter" else ()
                loops[name] = around[:-1] if nodes[name].kind == "Exit" else around + entered
                pending.append(name)
    return dict.fromkeys(nodes, ()) | loops


def _loops_that_repeat(flow: Tensor, nodes: Mapping[str, Node]) -> set[bytes]:
    """The frames in which it starts from the same array in each iteration."""
    frames = set()
    for _ in nodes:
        if (node := nodes.get(flow[0])) is None or node.kind not in (*_PASS_ON, "Exit", *_WRITES):
            break
        if node.kind == "Enter" and node["is_constant"]:
            frames.add(node["frame_name"])
        flow = node.inputs[_FLOW if node.kind in _WRITES else 0]
    return frames


def _followers(nodes: Mapping[str, Node], sources: Callable[[Node], list[str]]) -> dict[str, list[str]]:
    followers: dict[str, list[str]] = {}
    for node in nodes.values():
        for source in sources(node):
            followers.setdefault(source, []).append(node.name)
    return followers


def _earlier_writes(
    nodes: Mapping[str, Node], sources: Callable[[Node], list[str]], forgotten: Mapping[str, int]
) -> dict[str, int]:
    """For each node, the writes that lead to it, as the bits of their positions among the writes."""
    followers = _followers(nodes, sources)
    bits = dict.fromkeys(nodes, 0) | {write.name: 1 << i for i, write in enumerate(_writes(nodes))}
    has_changed = True
    while has_changed:
        has_changed = False
        for name in nodes:
            passed = bits[name] & ~forgotten.get(name, 0)
            for follower in followers.get(name, ()):
                has_changed |= bool(passed & ~bits[follower])
                bits[follower] |= passed
    return bits


def _all_sources(node: Node) -> list[str]:
    return [name for name, _ in node.inputs] + node.controls


def _flow_sources(node: Node) -> list[str]:
    return [name for name, _ in (node.inputs[_FLOW:] if node.kind in _WRITES else node.inputs)]


def _row(access: Node, nodes: Mapping[str, Node]) -> Any:
    """The value of its index if that is a constant, and else the tensor."""
    node = nodes.get(access.inputs[1][0])
    return node["value"].SerializeToString() if node and node.kind == "Const" else access.inputs[1]


def _reads_back(read: Node, nodes: Mapping[str, Node]) -> bool:
    """Whether it takes just an element that its flow has put there. TensorFlow lets no other write replace that."""
    flow = read.inputs[_FLOW]
    for _ in nodes if read.kind == "TensorArrayReadV3" else ():
        if (node := nodes.get(flow[0])) is None or node.kind not in ("Enter", "Identity", "Switch", *_WRITES):
            break
        if node.kind == "TensorArrayWriteV3" and _row(node, nodes) == _row(read, nodes):
            return True
        flow = node.inputs[_FLOW if node.kind in _WRITES else 0]
    return False


def unchained(nodes: Mapping[str, Node]) -> set[str]:
    """The reads that would miss a write which TensorFlow runs first, and the writes that would undo earlier ones."""
    if not (writes := _writes(nodes)):
        return set()
    loops, handles = _loops_around(nodes), [_origin(node.inputs[0], nodes) for node in writes]
    forgotten = {  # An array that a loop makes is a new one in each iteration.
        name: sum(1 << i for i, (maker, _) in enumerate(handles) if {*loops[name][-1:]} & {*loops.get(maker, ())})
        for name, node in nodes.items() if node.kind == "NextIteration"
    }
    before = _earlier_writes(nodes, _all_sources, forgotten)
    seen = _earlier_writes(nodes, lambda node: [] if node.kind in _READS else _flow_sources(node), {})
    found = set()
    for read in (node for node in nodes.values() if node.kind in _READS and not _reads_back(node, nodes)):
        flow, handle = read.inputs[_FLOW], _origin(read.inputs[0], nodes)
        missed, repeating = before[read.name] & ~seen.get(flow[0], 0), _loops_that_repeat(flow, nodes)
        for i, write in enumerate(writes):
            if handles[i] != handle:
                continue
            if _loops_that_repeat(write.inputs[_FLOW], nodes):
                found.add(write.name)
            if missed >> i & 1 or repeating.intersection(loops[write.name]):
                found.add(read.name)
    return found
