"""An exported program's weights, arguments and results, as a graph's inputs and outputs."""

import functools
from collections.abc import Hashable, Mapping
from typing import Any

import torch
from torch.export.graph_signature import InputKind, OutputKind

from .._base.tracing import Classes
from .._dispatch import namespace as ls
from .._foreign.program import Block, Op, Rule, Statement, Value, needed_by
from .._foreign.replay import collector_paused, to_graph
from .._nests.inputs import argument_type
from .._nests.models import Notes
from .._nests.nest import map_leaves
from .._nests.outputs import STRUCTURE, flat_outputs
from .._program.source import digest_of_input
from ..errors import Invalid
from .exporting import Call
from .nodes import constant, inline
from .overlaps import overlap
from .weights import refuse_view_of


def _expect_number(x: ls.Array, name: str, number: Any) -> list[ls.Array]:
    is_same = ls.equal(x, number) if number == number else ls.isnan(x)
    ls.check(is_same, f"the input {name!r} was imported as the Python number {number}; to vary it, import a tensor")
    return []


def _identity(tensor: Any) -> Hashable:
    if tensor.layout != torch.strided:
        raise Invalid(f"the model holds a tensor of the layout {tensor.layout}; use its to_dense()")
    return tensor.untyped_storage(), tensor.storage_offset(), tensor.shape, tensor.stride(), tensor.dtype


def _is_copy(a: Any, b: Any) -> bool:
    return (a.shape, a.dtype) == (b.shape, b.dtype) and bool(a.is_meta or b.is_meta or torch.equal(a.cpu(), b.cpu()))


class _Inputs:
    def __init__(self, call: Call, program: Any, statements: list[Statement]) -> None:
        self.call, self.statements = call, statements
        self.values = {name: (Value(), like) for name, like in call.types.items()}
        self.placeholders = dict(zip(program.graph_signature.user_inputs, call.types))
        self.weights: dict[Hashable, tuple[list[str], Any, Value]] = {}  # A tied one has several names.
        self.extra_state: dict[str, Any] = {}  # The leaves of the `state_dict` that are no parameters or buffers.
        # How the names of the weights that a constant may be computed from start.
        self.cached = set(call.state.keepers_of_numbers)
        self.add_weights(own := call.own_tensors())
        for name, number in call.numbers.items():
            self.values[name] = (value := Value()), argument_type(name, number)
            rule = Rule(functools.partial(_expect_number, name=name, number=number))
            statements.append(Op("input", rule, [value], [], f"input {name!r}", has_effect=True))
        tensors = {**program.state_dict, **program.constants, **own}
        self.arguments = [self.argument(spec, tensors) for spec in program.graph_signature.input_specs]

    def add_weights(self, own: Mapping[str, Any]) -> None:
        storages = {x.untyped_storage() for x in own.values() if x.layout == torch.strided}
        for path, entry in self.call.state_dict(keep_vars=True).items():
            name, is_tensor = self.call.public_name(path), isinstance(entry, torch.Tensor)
            if is_tensor and path in own and entry is not own[path] and _is_copy(entry, own[path]):
                entry = own[path]
            if is_tensor and (entry.layout != torch.strided or entry.untyped_storage() in storages):
                self.weights.setdefault(_identity(entry), ([], entry, Value()))[0].append(name)
            else:
                map_leaves(self.extra_state.setdefault, entry, name)

    def argument(self, spec: Any, tensors: Mapping[str, Any]) -> Value:
        if spec.kind == InputKind.USER_INPUT:
            return self.values[self.placeholders[spec.arg.name]][0]
        tensor = tensors.get(spec.target, torch.empty(0))  # A token, which only orders effects, has none.
        if isinstance(tensor, torch.Generator):
            raise Invalid("the program draws from a torch.Generator, which a run can't; draw random numbers outside")
        if weight := self.weights.get(_identity(tensor)):
            return weight[2]
        for names, other, _ in self.weights.values():
            if overlap(tensor, other):
                refuse_view_of(names[0])
        self.cached |= self.call.state.caches.get(tensor.untyped_storage(), set())
        return constant(tensor, self.statements, self.call.public_name(str(spec.target)))

    def may_be_cached(self, name: str) -> bool:
        is_near = name.startswith(tuple(self.cached)) or name in self.call.behind_caches
        return is_near and not name.endswith("num_batches_tracked")

    def memory(self, specs: list[Any], program: Any) -> dict[str, Any] | None:
        """The note for `expect_memory`."""
        call = self.call
        tensors = {name: call.stand_in(name) for name in call.laid_out & call.types.keys()}
        reached = {_identity(x) for path, x in program.constants.items() if call.public_name(path) in call.laid_out}
        for key, (names, tensor, _) in self.weights.items():
            if names[0] in self.values and (key in reached or call.laid_out & set(names)):
                tensors[names[0]] = tensor
        layouts = {
            name: (list(x.stride()), x.storage_offset() if call.offsets_matter else None)
            for name, x in sorted(tensors.items())
        }
        written = [self.placeholders[spec.target] for spec in specs if spec.kind == OutputKind.USER_INPUT_MUTATION]
        return {"layouts": layouts, "written": written} if layouts or written else None

    def refuse_writes(self, specs: list[Any]) -> None:
        """A run can't change its caller's tensors. An argument's new value is safe among the results."""
        returned = {spec.arg.name for spec in specs if spec.kind == OutputKind.USER_OUTPUT}
        for spec in specs:
            if spec.kind == OutputKind.USER_INPUT_MUTATION:
                if spec.arg.name not in returned:
                    name = self.placeholders[spec.target]
                    raise Invalid(f"the program changes the input {name!r} in place; return it, or work on its clone()")
            elif spec.kind not in (OutputKind.USER_OUTPUT, OutputKind.TOKEN):
                raise Invalid(
                    f"the program changes the buffer {self.call.public_name(spec.target)!r}, which a run can't; call "
                    "eval() if it is training, or else pass that tensor in and return its new value"
                )


@collector_paused()
def converted(call: Call, program: Any, place: str, notes: Notes) -> tuple[ls.Graph, list[str]]:
    """Also all the names of the weights that it uses."""
    block, specs = Block([], []), program.graph_signature.output_specs
    inputs = _Inputs(call, program, block.statements)
    inputs.refuse_writes(specs)
    results = inline(program.graph_module, inputs.arguments, block.statements, place)
    block.results += [result for spec, result in zip(specs, results) if spec.kind == OutputKind.USER_OUTPUT]
    needed, weights = needed_by(block, ()), []
    other_names: dict[str, str | None] = dict.fromkeys(inputs.extra_state)
    fixed = dict(inputs.extra_state)
    for names, tensor, value in inputs.weights.values():
        if taken := inputs.values.keys() & names:
            raise Invalid(f"an input and a weight are both named {min(taken)!r}")
        if value in needed:
            inputs.values[names[0]] = value, argument_type(names[0], tensor)
            weights += names
        if call.holds_all_weights or (value not in needed and any(map(inputs.may_be_cached, names))):
            fixed |= dict.fromkeys(names, tensor)
        other_names |= dict.fromkeys(names[1:], names[0]) if value in needed else dict.fromkeys(names)
    classes, memory = Classes(), inputs.memory(specs, program)
    digests = {name: digest for name, x in fixed.items() if (digest := digest_of_input(name, x))}
    outputs = flat_outputs(call.results[0], classes, notes, other_names, memory, digests, torch={"imported": True})
    block.results += [Value(outputs[STRUCTURE])] if STRUCTURE in outputs else []
    graph = to_graph(block, inputs.values, list(outputs), "PyTorch")
    graph._classes.update(classes)
    return graph, weights
