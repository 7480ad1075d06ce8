"""Under `autocast`, PyTorch casts within an operation that it spells with others. Decomposing it loses those casts."""

from typing import Any

import torch
from torch.fx.node import map_arg
from torch.utils import _pytree


def _floats(example: Any) -> list[Any]:
    return [x.dtype for x in _pytree.tree_leaves(example) if isinstance(x, torch.Tensor) and x.is_floating_point()]


def _is_cast_within(node: Any) -> bool:
    if not isinstance(node.target, torch._ops.OpOverload) or node.target._schema.is_mutable:
        return False
    found, given = _floats(node.meta.get("val")), _floats([x.meta.get("val") for x in node.all_input_nodes])
    if not found or set(given) <= {found[0]}:
        return False
    if node.target.has_kernel_for_dispatch_key(torch.DispatchKey.AutocastCPU):
        return False
    arguments, keywords = map_arg((node.args, node.kwargs), lambda x: x.meta["val"])
    try:
        with torch._C._DisableAutocast():
            return _floats(node.target(*arguments, **keywords)) != found
    except RuntimeError:  # Without the casts, its operands' dtypes don't fit.
        return True


def keep_casts(root: Any) -> None:
    """Casts the operands of such an operation to the dtype that its result had."""
    modules = list(root.modules())
    nodes = [node for module in modules for node in module.graph.nodes]
    if not torch._C._is_any_autocast_enabled() and all(str(node.target) != "wrap_with_autocast" for node in nodes):
        return
    for node in filter(_is_cast_within, nodes):
        dtype = _floats(node.meta["val"])[0]
        for operand in [x for x in node.all_input_nodes if _floats(x.meta["val"])]:
            with node.graph.inserting_before(node):
                cast = node.graph.call_function(torch.ops.aten._to_copy.default, (operand,), {"dtype": dtype})
            cast.meta = node.meta | {"val": operand.meta["val"].to(dtype, copy=True)}
            node.replace_input_with(operand, cast)
    for module in modules:
        module.recompile()
