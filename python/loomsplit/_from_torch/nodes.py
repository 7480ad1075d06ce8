"""Reads an exported graph into a program: operations, loops and branches."""

import functools
import operator
import os
import re
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch.fx.experimental.symbolic_shapes import GuardOnDataDependentSymNode
from torch.fx.node import map_aggregate, map_arg

from .._base.conversion import to_numpy
from .._dispatch import namespace as ls
from .._foreign.program import DEFAULT_WINDOW, Block, Branch, Loop, Op, Rule, Statement, Value, values
from .._foreign.scans import scan_loop
from ..errors import Invalid
from .operations import rule_for
from .rules import REFUSAL, Result, Unsupported, result_of

_FRAME = re.compile(r'File "([^"<]+)", line (\d+)')
_LIBRARIES = tuple(os.path.dirname(file) + os.sep for file in (torch.__file__, os.path.dirname(__file__)))
# Exporting has settled these.
_ASSERTIONS_OF_TYPES = {"aten._assert_tensor_metadata.default"}
# They don't change values. A result's dtype is known.
_IGNORED_KEYWORDS = {"device", "dtype", "implicit", "layout", "memory_format", "non_blocking", "pin_memory"}


def constant(data: Any, statements: list[Statement], place: str) -> Value:
    try:
        return Value(to_numpy(data))
    except Invalid as error:
        statements.append(Op(f"a constant ({error})", None, [], [output := Value()], place))
        return output


def inline(module: Any, arguments: Sequence[Value], statements: list[Statement], place: str) -> list[Value]:
    """Adds a graph's nodes to `statements`, and gives its results."""
    known: dict[Any, Any] = dict(zip(module.graph.find_nodes(op="placeholder"), arguments, strict=True))
    for node in module.graph.nodes:
        if node.op == "get_attr":
            held = operator.attrgetter(node.target)(module)
            known[node] = held if isinstance(held, torch.nn.Module) else constant(held, statements, place)
        elif node.target is operator.getitem:
            known[node] = known[node.args[0]][node.args[1]]
        elif node.op == "call_function" and str(node.target) not in _ASSERTIONS_OF_TYPES:
            outputs = _Node(node, known, statements, place).convert()
            known[node] = outputs if isinstance(node.meta.get("val"), list | tuple | None) else outputs[0]
    output = _Node(module.graph.output_node(), known, statements, place)
    return output.read(_listed(output.node.args[0]))


def _listed(results: Any) -> list[Any]:
    return list(results) if isinstance(results, list | tuple) else [] if results is None else [results]


class _Operand(int):
    """Stands for a rule's operand of this number."""


def _call(function: Callable[..., Any], result: Result, arguments: Any, count: int, *operands: ls.Array) -> list[Any]:
    positional, keywords = map_aggregate(arguments, lambda x: operands[x] if isinstance(x, _Operand) else x)
    results = function(result, *positional, **keywords)
    return (results if isinstance(results, list) else [results])[:count]


class _Node:
    def __init__(self, node: Any, known: dict[Any, Any], statements: list[Statement], outer: str) -> None:
        self.node, self.known, self.statements = node, known, statements
        frames = [x for x in _FRAME.findall(node.meta.get("stack_trace") or "") if not x[0].startswith(_LIBRARIES)]
        self.place = f"{os.path.basename(frames[-1][0])}:{frames[-1][1]}" if frames else outer
        self.examples = _listed(node.meta.get("val"))

    def read(self, atoms: Sequence[Any]) -> list[Value]:
        return [
            self.known[x] if isinstance(x, torch.fx.Node) else constant(x, self.statements, self.place) for x in atoms
        ]

    def convert(self) -> list[Value]:
        readers: dict[str, Callable[..., list[Value]]] = {
            "cond": self.cond, "while_loop": self.while_loop, "scan": self.scan,
            "map_impl": lambda step, sequences, captured: self.scan(step, [], sequences, captured),
        }
        try:
            if REFUSAL in self.node.meta:
                raise Unsupported(self.node.meta[REFUSAL])
            if str(self.node.target) in readers and not self.node.kwargs:
                return readers[str(self.node.target)](*self.node.args)
            return self.operation()
        except Unsupported as refused:
            inputs = [self.known[x] for x in self.node.all_input_nodes if isinstance(self.known[x], Value)]
            outputs, has_effect = values(len(self.examples)), self.node.is_impure(impure_random=False)
            self.statements.append(Op(str(refused), None, inputs, outputs, self.place, has_effect=has_effect))
            return outputs

    def arguments(self) -> tuple[list[Any], dict[str, Any]]:
        """With the defaults, and with keywords only where the schema demands them."""
        if not (schema := getattr(self.node.target, "_schema", None)):
            return list(self.node.args), dict(self.node.kwargs)
        given = {each.name: each.default_value for each in schema.arguments} | self.node.kwargs
        positional = [given[each.name] for each in schema.arguments if not each.kwarg_only]
        keywords = [each.name for each in schema.arguments if each.kwarg_only and each.name not in _IGNORED_KEYWORDS]
        return [*self.node.args, *positional[len(self.node.args):]], {name: given[name] for name in keywords}

    def operation(self) -> list[Value]:
        kind, function = rule_for(self.node)
        outputs, inputs = values(len(self.examples)), []
        # A rule may leave out the last results, which only gradients need.
        used = [user.args[1] if user.target is operator.getitem else 0 for user in self.node.users if user.users]
        results = [result_of(self.node, example) for example in self.examples[:max(used, default=0) + 1]]

        def operand(node: Any) -> _Operand:
            inputs.append(self.known[node])
            return _Operand(len(inputs) - 1)

        first = results[0] if results else result_of(self.node, None)
        try:
            arguments = map_arg(function.prepare(*self.arguments()), operand)
        except GuardOnDataDependentSymNode:
            raise Unsupported(f"{kind} of an operand whose shape depends on the data") from None
        rule = Rule(functools.partial(_call, function.apply, first, arguments, len(results)))
        types = [result.declared for result in results]
        self.statements.append(
            Op(kind, rule, inputs, outputs[:len(results)], self.place, has_effect=not outputs, types=types)
        )
        return outputs

    def block(self, function: Any, arguments: list[Value]) -> Block:
        statements: list[Statement] = []
        return Block(statements, inline(self.known[function], arguments, statements, self.place))

    def predicate(self, value: Value, statements: list[Statement]) -> Value:
        rule = Rule(lambda x: x.reshape(()).astype(bool))
        statements.append(Op(str(self.node.target), rule, [value], [output := Value()], self.place))
        return output

    def cond(self, predicate: Any, if_true: Any, if_false: Any, operands: Sequence[Any]) -> list[Value]:
        inputs, outputs = [self.predicate(self.read([predicate])[0], self.statements)], values(len(self.examples))
        first, second = (self.block(arm, self.read(operands)) for arm in (if_true, if_false))
        self.statements.append(Branch(self.place, inputs, outputs, first, second))
        return outputs

    def while_loop(self, test: Any, step: Any, state: Sequence[Any], captured: Sequence[Any]) -> list[Value]:
        inputs, params, outputs = self.read(state), values(len(state)), values(len(state))
        condition, body = (self.block(function, params + self.read(captured)) for function in (test, step))
        condition.results[0] = self.predicate(condition.results[0], condition.statements)
        self.statements.append(Loop("while", DEFAULT_WINDOW, self.place, inputs, params, outputs, condition, body))
        return outputs

    def scan(self, step: Any, carry: Sequence[Any], sequences: Sequence[Any], captured: Sequence[Any]) -> list[Value]:
        def body(arguments: list[Value], statements: list[Statement]) -> list[Value]:
            results = inline(self.known[step], arguments + outer, statements, self.place)
            return [result for result, example in zip(results, self.examples) if example is not None]

        stacked = [result_of(self.node, example) for example in self.examples[len(carry):] if example is not None]
        outer, stacks = self.read(captured), values(len(stacked))
        for stack, like in zip(stacks, stacked):
            options = {"shape": like.shape, "dtype": like.dtype}
            self.statements.append(Op("scan", Rule(ls.zeros), [], [stack], self.place, options))
        length = result_of(self.node, sequences[0].meta["val"]).shape[0]
        outputs = iter(
            scan_loop(body, self.read(carry), self.read(sequences), stacks, range(length), self.statements, self.place)
        )
        return [Value() if example is None else next(outputs) for example in self.examples]
