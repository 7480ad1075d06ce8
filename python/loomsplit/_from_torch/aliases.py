"""Nodes that share memory, in an exported graph that still has views and writes."""

from collections.abc import Iterator
from typing import Any

import torch

from ..errors import Invalid
from .overlaps import coincide, overlap
from .rules import op_of

# Like the pointwise operations, these read each element only before they write it.
_IN_STEP = {"copy", "cumprod", "cumsum", "floor_divide", "__iand_", "__ior_", "__ixor_"}
_STATES_PLACE = {"scan": 1, "while_loop": 2}  # Among a loop's arguments. Its other operands follow.


def arguments_of(node: Any) -> Iterator[tuple[Any, Any]]:
    """Each that is given, with its entry in the schema."""
    declared = node.target._schema.arguments if isinstance(node.target, torch._ops.OpOverload) else []
    yield from zip(declared, node.args)
    yield from ((each, node.kwargs[each.name]) for each in declared if each.name in node.kwargs)


def written_by(node: Any) -> list[Any]:
    found: list[Any] = []
    if torch.Tag.inplace_view not in getattr(node.target, "tags", ()):
        torch.fx.map_arg([x for each, x in arguments_of(node) if each.is_write], found.append)
    return found


def strided_results(node: Any) -> list[Any]:
    """Under `vmap` and `jvp`, the tensors within their wrappers."""
    examples = [x for x in torch.utils._pytree.tree_leaves(node.meta.get("val")) if isinstance(x, torch.Tensor)]
    return [torch.func.debug_unwrap(x) for x in examples if x.layout == torch.strided]


def storages_of(node: Any) -> set[Any]:
    return {x.untyped_storage() for x in strided_results(node)}


def separate_loops_operands(module: Any) -> None:
    """PyTorch runs a loop whose state starts in the memory of another operand, but can't decompose it."""
    for node in module.graph.nodes:
        if (place := _STATES_PLACE.get(str(node.target))) is None or node.op != "call_function":
            continue
        state, *others = (list[Any](operands) for operands in node.args[place:])
        for i, start in enumerate(state):
            rest = [x for x in sum(others, state[:i]) if isinstance(x, torch.fx.Node)]
            if isinstance(start, torch.fx.Node) and any(storages_of(start) & storages_of(x) for x in rest):
                with module.graph.inserting_before(node):
                    state[i] = module.graph.call_function(torch.ops.aten.clone.default, (start,))
                state[i].meta = node.meta | {"val": start.meta["val"].clone(), "unbacked_bindings": None}
        node.update_arg(place, type(node.args[place])(state))
    module.recompile()


def refuse_writes_after_choices(module: Any) -> None:
    """Python's `max` gives one of its operands itself, where the export has a new tensor."""
    nodes = list(module.graph.nodes)
    for place, choice in enumerate(nodes):
        if op_of(choice) != "alias_copy" or op_of(choice.args[0]) != "where":
            continue
        sides = storages_of(choice), set().union(*map(storages_of, choice.args[0].all_input_nodes[1:]))
        unsure: set[Any] = set()
        for node in nodes[place + 1:]:
            if any(unsure & storages_of(x) for x in node.all_input_nodes if unsure):
                raise Invalid("max() and min() give an operand itself, so a write to one may change both; use clone()")
            for written in map(storages_of, written_by(node)):
                unsure = unsure.union(*(other for own, other in (sides, sides[::-1]) if own & written))


def _before_writes(node: Any) -> Any:
    return _before_writes(written[0]) if (written := written_by(node)) else node


def _are_same_or_apart(a: Any, b: Any) -> bool:
    """Whether two views are taken alike, but for the indices that they select."""
    a, b = _before_writes(a), _before_writes(b)
    if a is b or a.target != b.target or not op_of(a):
        return a is b
    compared = slice(1, 2 if op_of(a) == "select" else None)
    return bool(a.args[compared] == b.args[compared]) and _are_same_or_apart(a.args[0], b.args[0])


def reads_what_it_writes(node: Any, target: Any) -> bool:
    """A kernel would then meet some of its own results, where an export reads only the old values."""
    read: list[Any] = []
    torch.fx.map_arg([x for each, x in arguments_of(node) if not each.is_write], read.append)
    plain = getattr(torch.ops.aten, op_of(node).removeprefix("_foreach_"), node.target.overloadpacket)
    is_in_step = op_of(node) in _IN_STEP or any(torch.Tag.pointwise in getattr(plain, x).tags for x in plain)
    return any(
        a.numel() != 1 and overlap(a, b) and not (is_in_step and coincide(a, b))
        for operand in read if not (is_in_step and _are_same_or_apart(target, operand))
        for a in strided_results(target) for b in strided_results(operand) if a.untyped_storage() is b.untyped_storage()
    )
