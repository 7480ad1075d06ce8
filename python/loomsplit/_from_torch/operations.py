"""Which of PyTorch's operations have a rule, and which it is asked to spell with those."""

import functools
from collections.abc import Mapping
from typing import Any

import torch
from torch._decomp import get_decompositions

from . import elementwise, fourier, indexing, layers, reductions, shapes, windows  # noqa: F401
from .rules import RULES, TorchRule, Unsupported, name_of

_USUAL_OVERLOADS = {"default", "Tensor", "Scalar", "Tensor_Tensor", "Tensor_Scalar", "Scalar_Tensor"}
# Besides those that exporting spells out by default.
_ALSO_DECOMPOSED = "grid_sampler_2d", "adaptive_max_pool2d", "addmv", "linalg_vector_norm", "narrow_copy"


def _rule(target: Any) -> TorchRule | None:
    if not isinstance(target, torch._ops.OpOverload):  # Python's arithmetic, on numbers that come from tensors.
        return RULES.get(f"{getattr(target, '__module__', '').lstrip('_')}.{target.__name__}")
    name, _, overload = str(target).removeprefix("aten.").rpartition(".")
    return RULES.get(f"{name}.{overload}") or (RULES.get(name) if overload in _USUAL_OVERLOADS else None)


@functools.cache
def decompositions() -> Mapping[Any, Any]:
    more = get_decompositions([getattr(torch.ops.aten, name) for name in _ALSO_DECOMPOSED])
    table = more | dict(torch.export.default_decompositions().items())
    del table[torch.ops.aten.unfold_backward.default]  # A write through `unfold` is exported wrongly, as this.
    del table[torch.ops.aten.multilabel_margin_loss_forward.default]  # It counts the labels after the first -1.
    return {op: spelling for op, spelling in table.items() if not _rule(op)}


def rule_for(node: Any) -> tuple[str, TorchRule]:
    """Also what to call the node in an error."""
    kind = name_of(node)
    if node.target is torch.ops.aten.native_dropout.default:
        if node.args[1] and node.args[2] is not False:
            raise Unsupported(f"{kind}, which is random (call eval() on the model)")
    elif torch.Tag.nondeterministic_seeded in getattr(node.target, "tags", ()) and not _rule(node.target):
        raise Unsupported(f"{kind}, which is random (draw the numbers outside, and pass them in)")
    if not (rule := _rule(node.target)):
        raise Unsupported(kind)
    return kind, rule
