"""Computes a program's tables beforehand, so that it is the same whether a cache held them or not."""

import types
from collections.abc import Mapping
from typing import Any

import torch

from .rules import op_of


def _can_compute(node: Any) -> bool:
    is_plain = isinstance(node.target, torch._ops.OpOverload) and "empty" not in op_of(node)
    return is_plain and isinstance(node.meta.get("val"), torch.Tensor | None)


def with_computed_tables(program: Any, buffers: Mapping[str, Any]) -> Any:
    """Like the exported program, with PyTorch's value for all that needs only constants and these buffers."""
    tensors = {**program.constants, **buffers}
    inputs = zip(program.graph.find_nodes(op="placeholder"), program.graph_signature.input_specs)
    known = {node: tensors[spec.target] for node, spec in inputs if spec.target in tensors}
    folded = types.SimpleNamespace(graph=torch.fx.Graph())
    copies: dict[Any, Any] = {}

    def operand(node: Any) -> Any:
        if node not in known:
            return copies[node]
        setattr(folded, name := f"table_of_{node.name}", known[node])
        table = folded.graph.create_node("get_attr", name)
        table.meta = node.meta
        return table

    for node in program.graph.nodes:
        if _can_compute(node) and all(x in known for x in node.all_input_nodes):
            arguments, keywords = torch.fx.map_arg((node.args, node.kwargs), known.get)
            known[node] = node.target(*arguments, **keywords)
            continue
        if node.op == "get_attr":
            setattr(folded, node.target, getattr(program.graph_module, node.target))
        copies[node] = folded.graph.node_copy(node, operand)
    parts = {name: getattr(program, name) for name in ("constants", "graph_signature", "state_dict")}
    return types.SimpleNamespace(graph_module=folded, **parts)
