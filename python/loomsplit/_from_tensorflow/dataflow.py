"""Reads the nodes of a graph or function into a program."""

from __future__ import annotations

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import tensorflow as tf

from .._base.dtypes import CODES
from .._dispatch import namespace as ls
from .._foreign.doubts import doubted
from .._foreign.program import Block, Branch, Declared, Loop, Op, Rule, Statement, Value, values
from ..errors import Invalid
from .doubts import doubt_of
from .flows import unchained
from .nodes import Library, Node, Tensor
from .operations import rule_for
from .rewrites import Rewrites
from .scopes import Arm, Frame, Scope, in_order, is_loop_merge, keep_needed
from .shapes import note_room_of_pads

# `parallel_iterations` is an upper bound, so the largest window honours any larger one.
_MAX_WINDOW = 1024
_UNCHAINED = "a TensorArray that is changed in place (go on with the array that each write returns)"
_IDENTITIES = {
    "Identity", "IdentityN", "LoopCond", "NextIteration", "PlaceholderWithDefault", "PreventGradient", "Snapshot",
    "StopGradient",
}


class Dataflow:
    """`caller` is the place and device of the node that calls this function, and `stack` names the calls so far."""

    def __init__(
        self, library: Library, rewrites: Rewrites, statements: list[Statement], feeds: Mapping[Tensor, Value],
        caller: tuple[str, str] = ("", ""), stack: tuple[str, ...] = (),
    ) -> None:
        self.library, self.root, self.stack = library, Scope(None, statements), stack
        self.rewrites = rewrites
        self.prefix, self.device = caller
        self.tensors: dict[Tensor, tuple[Value, Scope]] = {name: (value, self.root) for name, value in feeds.items()}
        self.scopes: dict[str, Scope] = {}  # for control edges
        self.frames: dict[bytes, Frame] = {}
        self.back_edges: list[tuple[Frame, Tensor]] = []
        self.arms: list[Block] = []
        self.case_tests: dict[tuple[Scope, Value, int], Value] = {}
        self.unchained: set[str] = set()

    def convert(self, nodes: Mapping[str, Node], results: Sequence[Tensor]) -> list[Value]:
        self.rewrites.apply(nodes, results, self.tensors, is_top=not self.stack)
        self.unchained = unchained(nodes)
        note_room_of_pads(nodes)
        for batch in in_order(nodes):
            if batch[0].kind == "Merge" and not is_loop_merge(batch[0], nodes):
                self.end_conds(batch)
            else:
                self.node(batch[0], nodes)
        self.close_loops()
        for block in self.arms:
            keep_needed(block)
        for tensor in results:
            if self.tensor(tensor)[1] is not self.root:
                raise Invalid(f"{tensor[0]!r} is inside a loop or cond, so it can't be an output")
        return [self.tensor(tensor)[0] for tensor in results]

    def tensor(self, tensor: Tensor) -> tuple[Value, Scope]:
        if tensor not in self.tensors:
            raise Invalid(f"the node {tensor[0]!r} has no output {tensor[1]}")
        return self.tensors[tensor]

    def define(self, node: Node, outputs: Sequence[Value], scope: Scope) -> None:
        self.scopes[node.name] = scope
        for i, output in enumerate(outputs):
            self.tensors.setdefault((node.name, i), (output, scope))  # A fed tensor stays fed.

    def place(self, node: Node) -> str:
        place: str = self.prefix + node.name
        return place if place.isprintable() else ascii(place)

    def device_of(self, node: Node) -> str:
        return _merged_device(self.device, node.proto.device)

    def node(self, node: Node, nodes: Mapping[str, Node]) -> None:
        if node.kind == "Merge":
            return self.loop_variable(node, nodes)
        operands = [self.tensor(tensor) for tensor in node.inputs]
        inputs, scope = [value for value, _ in operands], self.root
        for other in [scope for _, scope in operands] + [self.scopes[name] for name in node.controls]:
            if other is not scope and not other.encloses(scope):
                if not scope.encloses(other):
                    raise Invalid(f"the inputs of {node.name!r} lie in different loops or arms")
                scope = other
        if node.kind == "Enter":
            self.define(node, inputs, self.frame(node, scope))
        elif node.kind == "Exit":
            self.exit(node, inputs[0], operands[0][1])
        elif node.kind == "Switch":
            self.switch(node, inputs, scope, nodes)
        elif node.kind == "_SwitchN":
            self.switch_n(node, inputs[0], inputs[1], scope)
        else:
            self.define(node, self.operation(node, inputs, scope.statements), scope)

    # Switch, Merge, Enter and Exit.

    def frame(self, enter: Node, outer: Scope) -> Frame:
        key = enter["frame_name"]
        if key not in self.frames:
            path = key.decode(errors="replace").removesuffix("/while_context").rstrip("/")
            self.frames[key] = Frame(outer, path.rpartition("/")[2] or "while", _window(enter), self.place(enter))
        frame = self.frames[key]
        if not outer.encloses(frame.outer):
            if not frame.outer.encloses(outer):
                raise Invalid(f"{enter.name!r} enters its loop from another loop or arm than the other inputs")
            frame.move_into(outer)
        return frame

    def loop_variable(self, merge: Node, nodes: Mapping[str, Node]) -> None:
        back = [tensor for tensor in merge.inputs if tensor[0] in nodes and nodes[tensor[0]].kind == "NextIteration"]
        entries = [self.tensor(tensor) for tensor in merge.inputs if tensor not in back]
        if len(back) != 1 or len(entries) != 1 or not isinstance(frame := entries[0][1], Frame):
            raise Invalid(f"the Merge {merge.name!r} must join one Enter and one NextIteration")
        self.back_edges.append((frame, back[0]))
        self.define(merge, [frame.add_variable(entries[0][0])], frame)

    def switch(self, node: Node, inputs: list[Value], scope: Scope, nodes: Mapping[str, Node]) -> None:
        data, predicate = inputs
        sides: tuple[Scope, Scope]
        if isinstance(scope, Frame) and getattr(nodes.get(node.inputs[1][0]), "kind", None) == "LoopCond":
            if scope.loop.condition.results not in ([], [predicate]):
                raise Invalid(f"the loop of {node.name!r} has two conditions; do two loops share a frame_name?")
            scope.loop.condition.results[:] = [predicate]
            sides = scope.finished, scope.body
        else:
            sides = scope.arms(predicate)
        self.scopes[node.name] = scope
        for i, side in enumerate(sides):
            self.tensors[node.name, i] = data, side

    def switch_n(self, node: Node, data: Value, index: Value, scope: Scope) -> None:
        """What TensorFlow's optimiser makes of a Case. It becomes a chain of arms, whose last takes any other index."""
        self.scopes[node.name], last = scope, node["num_outs"] - 1
        for case in range(last):
            if (scope, index, case) not in self.case_tests:
                test = functools.partial(ls.equal, case)
                self.case_tests[scope, index, case] = self.add(node, scope.statements, test, index)
            scope, taken = scope.arms(self.case_tests[scope, index, case])
            self.tensors[node.name, case] = data, taken
        self.tensors[node.name, last] = data, scope

    def exit(self, node: Node, param: Value, scope: Scope) -> None:
        frame = scope.parent
        if not isinstance(frame, Frame) or scope is not frame.finished or param not in frame.output_of:
            raise Invalid(f"the Exit {node.name!r} must take a loop variable from the false side of a LoopCond")
        if not frame.is_placed:
            frame.outer.statements.append(frame.loop)
            frame.is_placed = True
        self.define(node, [frame.output_of[param]], frame.outer)

    def close_loops(self) -> None:
        for frame, tensor in self.back_edges:
            following, scope = self.tensor(tensor)
            if not scope.encloses(frame.body):
                raise Invalid(f"the NextIteration {tensor[0]!r} isn't in the body of its loop")
            frame.loop.body.results.append(following)
        for frame in self.frames.values():
            # A body may use what the condition computed, which Loomsplit's loops compute again.
            frame.loop.body.statements.extend(frame.statements + frame.body.statements)
        for frame in self.frames.values():
            keep_needed(frame.loop.body)

    def end_conds(self, merges: list[Node]) -> None:
        branches: dict[Scope, Branch] = {}
        for merge in merges:
            # A Merge gives the input that is alive, and its position. Opposite arms are joined until one is left.
            alive = {
                scope: [value, Value(np.asarray(i, np.int32))]
                for i, (value, scope) in enumerate(map(self.tensor, merge.inputs))
            }
            if len(alive) != len(merge.inputs):
                raise Invalid(f"two inputs of the Merge {merge.name!r} are alive together")
            while len(alive) != 1:
                arm = next((s for s in alive if isinstance(s, Arm) and s.side and s.opposite() in alive), None)
                if arm is None and merge.name.rpartition("/")[2].startswith("cond_grad"):
                    raise Invalid(
                        f"{merge.name!r} is a gradient inside a cond, of a value from outside it; "
                        "take the gradient outside, or of a tf.identity made inside"
                    )
                if arm is None or arm.outer in alive:
                    raise Invalid(f"exactly one input of the Merge {merge.name!r} must be alive, whatever the data")
                if arm not in branches:
                    blocks = Block(list(arm.statements), []), Block(list(arm.opposite().statements), [])
                    branches[arm] = Branch(self.place(merge), [arm.predicate], [], *blocks)
                    arm.outer.statements.append(branches[arm])
                    self.arms += blocks
                branches[arm].if_true.results.extend(alive.pop(arm))
                branches[arm].if_false.results.extend(alive.pop(arm.opposite()))
                alive[arm.outer] = values(2)
                branches[arm].outputs += alive[arm.outer]
            scope, outputs = alive.popitem()
            self.define(merge, outputs, scope)

    # Functions, and the control flow that is made of them.

    def operation(self, node: Node, inputs: list[Value], statements: list[Statement]) -> list[Value]:
        kind = node.kind
        if kind in _IDENTITIES:
            return inputs
        if kind == "NoOp":
            return []
        if kind == "Const" and node["dtype"] in CODES:
            return [Value(np.asarray(tf.make_ndarray(node["value"])))]
        if kind in ("PartitionedCall", "StatefulPartitionedCall"):
            return self.call(node, node["f"].name, inputs, statements)
        if kind in self.library:
            return self.call(node, kind, inputs, statements)
        if kind in ("While", "StatelessWhile"):
            return self.while_loop(node, inputs, statements)
        if kind in ("If", "StatelessIf"):
            if_true, if_false = (self.block(node, node[f"{arm}_branch"].name, inputs[1:]) for arm in ("then", "else"))
            return self.branch(node, self.add(node, statements, _truth, inputs[0]), if_true, if_false, statements)
        if kind in ("Case", "StatelessCase"):
            return self.case(node, inputs, range(len(node.attr("branches").list.func)), statements)
        description, rule = (_UNCHAINED, None) if node.name in self.unchained else rule_for(node)
        # An Assert's other inputs only make up its message.
        inputs, outputs = inputs[:1] if kind == "Assert" else inputs, values(node.output_count)
        has_effect = kind in ("Assert", "CheckNumerics") or (rule is None and node.is_awaited and node.is_stateful)
        # Such an operation's handle and flow both stand for its stack here.
        is_typed = rule is not None and not kind.startswith("TensorArray")
        types = [Declared(dtype if dtype in CODES else None) for dtype in node.output_dtypes()] if is_typed else []
        device, place = self.device_of(node) or None, self.place(node)
        op = Op(description, rule, inputs, outputs, place, {"node": node}, device, has_effect, types)
        statements.append(op)
        return self.rewrites.checked(node, op, doubted(op, doubt_of(node), statements), statements) if rule else outputs

    def add(self, node: Node, statements: list[Statement], function: Callable[..., Any], operand: Value) -> Value:
        output, device = Value(), self.device_of(node) or None
        statements.append(Op(node.kind, Rule(function), [operand], [output], self.place(node), device=device))
        return output

    def call(self, node: Node, name: str, arguments: list[Value], statements: list[Statement]) -> list[Value]:
        function = self.library[name]
        if name in self.stack:
            raise Invalid(f"the function {name!r} calls itself; write it as a loop")
        if len(arguments) != len(function.params):
            raise Invalid(f"{node.name!r} passes {len(arguments)} arguments to {name!r}, not {len(function.params)}")
        # TensorFlow already starts the names in a loop's or cond's functions with that of the node.
        prefix = f"{self.place(node)}/" if node.kind.endswith("Call") else self.prefix
        feeds, caller = dict(zip(function.params, arguments)), (prefix, self.device_of(node))
        inner = Dataflow(self.library, self.rewrites, statements, feeds, caller, (*self.stack, name))
        return inner.convert(function.nodes, function.results)

    def block(self, node: Node, name: str, arguments: list[Value]) -> Block:
        statements: list[Statement] = []
        return Block(statements, self.call(node, name, arguments, statements))

    def while_loop(self, node: Node, inputs: list[Value], statements: list[Statement]) -> list[Value]:
        params, outputs = values(len(inputs)), values(len(inputs))
        condition, body = (self.block(node, node[name].name, params) for name in ("cond", "body"))
        condition.results[0] = self.add(node, condition.statements, _truth, condition.results[0])
        name = self.place(node).rpartition("/")[2]
        statements.append(Loop(name, _window(node), self.place(node), inputs, params, outputs, condition, body))
        return outputs

    def branch(
        self, node: Node, predicate: Value, if_true: Block, if_false: Block, statements: list[Statement]
    ) -> list[Value]:
        outputs = values(len(if_true.results))
        statements.append(Branch(self.place(node), [predicate], outputs, if_true, if_false))
        return outputs

    def case(self, node: Node, inputs: list[Value], cases: range, statements: list[Statement]) -> list[Value]:
        """A binary search over the branches. Any index out of range takes the last."""
        if len(cases) == 1:
            return self.call(node, node.attr("branches").list.func[cases[0]].name, inputs[1:], statements)
        lower, upper, middle = Block([], []), Block([], []), len(cases) // 2
        lower.results.extend(self.case(node, inputs, cases[:middle], lower.statements))
        upper.results.extend(self.case(node, inputs, cases[middle:], upper.statements))
        predicate = self.add(node, statements, lambda i: (i >= 0) & (i < cases[middle]), inputs[0])
        return self.branch(node, predicate, lower, upper, statements)


def _truth(x: ls.Array) -> Any:
    """For If and While, a tensor that isn't a scalar is true unless it is empty."""
    return np.asarray(x.size > 0) if x.shape else x.astype(bool)


def _window(node: Node) -> int:
    window: int = node["parallel_iterations"]
    return min(window, _MAX_WINDOW)


@functools.lru_cache(maxsize=4096)
def _merged_device(outer: str, own: str) -> str:
    try:
        merged: str = tf.DeviceSpec.from_string(outer).make_merged_spec(tf.DeviceSpec.from_string(own)).to_string()
    except ValueError as error:
        raise Invalid(f"{own!r} is not a device: {error}") from None
    return merged
