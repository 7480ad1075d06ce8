"""Recovers loops and branches from Switch, Merge, Enter and Exit.

Each tensor has a scope, which says when it is alive: in a loop's condition or body, or in one arm of a predicate.
An ordinary node joins the innermost scope among its inputs.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping

from .._foreign.program import Block, Loop, Op, Statement, Value, has_effect, walk
from ..errors import Invalid
from .nodes import Node


class Scope:
    def __init__(self, parent: Scope | None, statements: list[Statement] | None = None) -> None:
        self.parent = parent
        self.statements: list[Statement] = [] if statements is None else statements
        self._arms: dict[Value, tuple[Arm, Arm]] = {}

    def encloses(self, other: Scope) -> bool:
        return other is self or (other.parent is not None and self.encloses(other.parent))

    def arms(self, predicate: Value) -> tuple[Arm, Arm]:
        """For false and for true."""
        if predicate not in self._arms:
            self._arms[predicate] = Arm(self, predicate, False), Arm(self, predicate, True)
        return self._arms[predicate]


class Arm(Scope):
    def __init__(self, parent: Scope, predicate: Value, side: bool) -> None:
        super().__init__(parent)
        self.outer, self.predicate, self.side = parent, predicate, side

    def opposite(self) -> Arm:
        return self.outer.arms(self.predicate)[not self.side]


class Frame(Scope):
    """A loop. The scope itself holds the condition."""

    def __init__(self, parent: Scope, name: str, window: int, place: str) -> None:
        super().__init__(parent)
        self.outer, self.body, self.finished = parent, Scope(self), Scope(self)
        self.loop = Loop(name, window, place, [], [], [], Block(self.statements, []), Block([], []))
        self.output_of: dict[Value, Value] = {}  # by param
        self.is_placed = False

    def move_into(self, outer: Scope) -> None:
        self.parent = self.outer = outer

    def add_variable(self, start: Value) -> Value:
        param, output = Value(), Value()
        self.loop.inputs.append(start)
        self.loop.params.append(param)
        self.loop.outputs.append(output)
        self.output_of[param] = output
        return param


def keep_needed(block: Block) -> None:
    """For a block that was given all the statements of a scope. Several branches can share one predicate's arms."""
    used, kept = set(block.results), []
    for statement in reversed(block.statements):
        if not used.isdisjoint(statement.outputs) or has_effect(statement):
            kept.append(statement)
            for inner in walk([statement]):
                used.update(inner.inputs)
                for part in () if isinstance(inner, Op) else inner.blocks():
                    used.update(part.results)
    block.statements[:] = reversed(kept)


def is_loop_merge(node: Node, nodes: Mapping[str, Node]) -> bool:
    return any(name in nodes and nodes[name].kind == "NextIteration" for name, _ in node.inputs)


def in_order(nodes: Mapping[str, Node]) -> Iterator[list[Node]]:
    """Batches in an order that can run: single nodes, or the Merges of conds that wait for nothing else.

    Merges are held back for as long as possible, so that those of one cond come together. A loop's Exits come after
    all of its Enters, since the loop is one statement.
    """
    waits: dict[object, int] = {}
    followers: dict[object, list[object]] = {}

    def edge(before: object, after: object) -> None:
        waits[after] = waits.get(after, 0) + 1
        followers.setdefault(before, []).append(after)

    for node in nodes.values():
        for name in [name for name, _ in node.inputs] + node.controls:
            if name in nodes and nodes[name].kind != "NextIteration":
                edge(nodes[name], node)
        if node.kind == "Enter":
            edge(node, node["frame_name"])
        elif node.kind == "Exit":
            edge(_frame_name(node, nodes), node)

    rank = {node: i for i, node in enumerate(nodes.values())}
    ready: list[object] = [node for node in reversed(nodes.values()) if node not in waits]
    held: list[Node] = []
    while ready or held:
        batch: list[object] = [ready.pop()] if ready else [*_first_cond(held, rank)]
        if isinstance(batch[0], Node):
            yield [node for node in batch if isinstance(node, Node)]
        for after in reversed([after for item in batch for after in followers.get(item, ())]):
            waits[after] -= 1
            if waits[after] > 0:
                continue
            if isinstance(after, Node) and after.kind == "Merge" and not is_loop_merge(after, nodes):
                held.append(after)
            else:
                ready.append(after)
    if stuck := [node.name for node in nodes.values() if waits.get(node)]:
        raise Invalid(f"the node {stuck[0]!r} waits for a cycle that is not a while loop")


def _first_cond(held: list[Node], rank: Mapping[Node, int]) -> list[Node]:
    """Takes the Merges that share a name scope with the earliest. Releasing a later cond could split it in two."""
    prefix = min(held, key=rank.__getitem__).name.rpartition("/")[0]
    taken = [node for node in held if node.name.rpartition("/")[0] == prefix]
    held[:] = [node for node in held if node.name.rpartition("/")[0] != prefix]
    return sorted(taken, key=rank.__getitem__)


def _frame_name(exit_node: Node, nodes: Mapping[str, Node]) -> bytes:
    """Follows Exit, Switch and Merge back to the Enter."""
    node = exit_node
    for expected in ("Switch", "Merge", "Enter"):
        found = [nodes[name] for name, _ in node.inputs if name in nodes and nodes[name].kind == expected]
        if not found:
            raise Invalid(f"the Exit {exit_node.name!r} doesn't end a loop variable: {node.name!r} has no {expected}")
        node = found[0]
    name: bytes = node["frame_name"]
    return name
