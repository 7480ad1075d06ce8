"""Decomposes each distinct operation once, since a deep model repeats a few. See journal/import-time.md.

PyTorch decomposes a graph of one sample of each, and the result is copied to every place. That is only sound if values
depend on nothing but operands' values. So any other program is left to `run_decompositions`.
"""

import operator
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch._export.passes.lift_constants_pass import ConstantAttrMap
from torch._guards import TracingContext, detect_fake_mode, tracing
from torch.export import exported_program
from torch.export._trace import _export_to_aten_ir
from torch.export.graph_signature import InputKind, OutputKind
from torch.fx.node import map_arg
from torch.utils import _pytree

from .aliases import storages_of, written_by
from .memory import sees_memory
from .rules import op_of

_CONTROL_FLOW = "cond", "while_loop"


class _Spelling(NamedTuple):
    """Of one sample, in the decomposed graph."""

    operands: list[Any]
    steps: list[Any]
    results: list[Any]


def _expect(is_fit: object) -> None:
    if not is_fit:
        raise NotImplementedError


def _layout(x: Any) -> Any:
    """None unless it is a plain tensor's, and static."""
    if isinstance(x, torch.Tensor) and x.layout == torch.strided and not (x.is_conj() or x.is_neg()):
        numbers = *x.shape, *x.stride(), x.storage_offset()
        return (numbers, x.dtype, x.device) if all(type(n) is int for n in numbers) else None
    return None


def _examples(node: Any) -> list[Any]:
    example = node.meta.get("val")
    return list(example) if isinstance(example, list | tuple) else [] if example is None else [example]


def _is_operation(node: Any) -> bool:
    is_left = node.target is operator.getitem or str(node.target) in _CONTROL_FLOW
    return node.op == "call_function" and not is_left and op_of(node) != "_assert_tensor_metadata"


def _expect_plain(graph: Any) -> None:
    """All shapes are static, and each write goes to memory that only its own result shows afterwards."""
    order, last_uses, foreign = {node: i for i, node in enumerate(graph.nodes)}, dict[Any, int](), set()
    for node in graph.nodes:
        if len(written := written_by(node)) == 1 and storages_of(node) == storages_of(written[0]):
            if _layout(node.meta.get("val")) == _layout(written[0].meta.get("val")):  # They are one tensor.
                written[0].replace_all_uses_with(node, lambda user: order[user] > order[node])
    for node in (x for x in graph.nodes if x.op != "output"):
        _expect(all(map(_layout, _examples(node))) and not sees_memory(node))
        _expect(not isinstance(node.target, torch._ops.HigherOrderOperator) or str(node.target) in _CONTROL_FLOW)
        _expect(torch.Tag.inplace_view not in getattr(node.target, "tags", ()) or op_of(node) == "detach")
        if node.op != "call_function" or str(node.target) in _CONTROL_FLOW:
            foreign |= storages_of(node)
        if written := written_by(node):
            _expect(written == [node.args[0]] and isinstance(node.meta.get("val"), torch.Tensor))
            _expect(storages_of(node) == storages_of(written[0]) != set() and foreign.isdisjoint(storages_of(node)))
            _expect(all(last_uses[x] <= order[node] for x in storages_of(node)))
        for storage in storages_of(node):
            last_uses[storage] = max([last_uses.get(storage, 0), *map(order.__getitem__, node.users)])


def _key(node: Any) -> Any:
    places = {x: place for place, x in enumerate(node.all_input_nodes)}
    _expect(all(isinstance(x.meta.get("val"), torch.Tensor) for x in places))
    arguments = repr(map_arg((node.args, node.kwargs), lambda x: slice(places[x])))
    return node.target, arguments, *(_layout(x.meta["val"]) for x in places)


class _Samples(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, nodes: list[Any]) -> None:
        super().__init__()
        self.nodes = nodes

    def forward(self, *tensors: Any) -> tuple[Any, ...]:
        given, results = iter(tensors), []
        for node in self.nodes:
            operands = dict(zip(node.all_input_nodes, given))
            operands |= {x: operands[x].clone() for x in written_by(node)}
            arguments, keywords = map_arg((node.args, node.kwargs), operands.get)
            target = torch.ops.aten.alias.default if op_of(node) == "detach" else node.target
            results += [x for x in _pytree.tree_leaves(target(*arguments, **keywords)) if x is not None]
        return tuple(results)


def _decomposed(samples: list[Any], table: Mapping[Any, Any]) -> Any:
    examples = [x.meta["val"] for node in samples for x in node.all_input_nodes]
    _expect(mode := detect_fake_mode(examples))
    composite, others = exported_program._split_decomp_table_to_cia_and_python_decomp(dict(table))
    with mode, exported_program._override_composite_implicit_decomp(composite), tracing(TracingContext(mode)):
        tensors = tuple(torch.empty_strided(x.shape, x.stride(), dtype=x.dtype, device=x.device) for x in examples)
        options = {"decomp_table": others, "_prettify_placeholder_names": False}
        made = _export_to_aten_ir(_Samples(samples), tensors, {}, {}, ConstantAttrMap(), **options)
    _expect(all(x.kind == InputKind.USER_INPUT for x in made.sig.input_specs))
    _expect(all(x.kind == OutputKind.USER_OUTPUT for x in made.sig.output_specs))  # `batch_norm` may write unasked.
    for node in made.gm.graph.nodes:
        _expect(node.op == "output" or (node.op != "get_attr" and all(map(_layout, _examples(node)))))
        _expect(not sees_memory(node))
    return made.gm.graph


def _closure(starts: list[Any], next_to: Any) -> set[Any]:
    found, pending = set(starts), list(starts)
    while pending:
        new = set(next_to(pending.pop())) - found
        found |= new
        pending += new
    return found


def _spellings(samples: list[Any], graph: Any) -> Iterator[_Spelling]:
    order = {node: i for i, node in enumerate(graph.nodes)}
    inputs, outputs = iter(graph.find_nodes(op="placeholder")), iter(graph.output_node().args[0])
    for sample in samples:
        operands, results = [next(inputs) for _ in sample.all_input_nodes], [next(outputs) for _ in _examples(sample)]
        types = ([(x.shape, x.dtype) for x in each] for each in (_examples(sample), [x.meta["val"] for x in results]))
        _expect(operator.eq(*types))
        checks = [x for x in _closure(operands, lambda x: x.users) if x.op == "call_function" and not x.users]
        steps = _closure(results + checks, lambda x: x.all_input_nodes) - set(operands)
        _expect(all(x.op == "call_function" for x in steps))
        yield _Spelling(operands, sorted(steps, key=order.__getitem__), results)


def _spell(node: Any, spelling: _Spelling) -> None:
    graph, copies = node.graph, dict(zip(spelling.operands, node.all_input_nodes))
    with graph.inserting_before(node):
        for step in spelling.steps:
            copies[step] = graph.call_function(step.target, *map_arg((step.args, step.kwargs), copies.get))
            copies[step].meta = node.meta | {"val": step.meta.get("val")}
    results = [copies[x] for x in spelling.results]
    if isinstance(node.meta.get("val"), list | tuple):
        for part in list(node.users):
            part.replace_all_uses_with(results[part.args[1]])
            graph.erase_node(part)
    elif results:
        node.replace_all_uses_with(results[0])
    graph.erase_node(node)


def decompose_repeats(root: Any, table: Mapping[Any, Any]) -> bool:
    """False if the graphs are still to be decomposed."""
    graphs = [module.graph for module in root.modules()]
    try:
        _expect(not torch._C._is_any_autocast_enabled())
        for graph in graphs:
            _expect_plain(graph)
        keys = {node: _key(node) for graph in graphs for node in graph.nodes if _is_operation(node)}
        samples = {key: node for node, key in keys.items()}
        nodes = list(samples.values())
        spellings = dict(zip(samples, _spellings(nodes, _decomposed(nodes, table))))
    except Exception:  # If it is PyTorch's, `run_decompositions` raises it again, at the program's own line.
        return False
    for node, key in reversed(keys.items()):  # So its operands are still distinct, as in the sample.
        _spell(node, spellings[key])
    return True
