"""Which of PyTorch's operations have a rule, and which it is asked to spell with those."""

import functools
import math
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch._decomp import get_decompositions

from . import elementwise, fourier, indexing, layers, reductions, shapes, windows  # noqa: F401
from .rules import RULES, TorchRule, Unsupported, name_of

_USUAL_OVERLOADS = {"default", "Tensor", "Scalar", "Tensor_Tensor", "Tensor_Scalar", "Scalar_Tensor"}
# Besides those that exporting spells out by default.
_ALSO_DECOMPOSED = "grid_sampler_2d", "adaptive_max_pool2d", "addmv", "linalg_vector_norm", "narrow_copy"
# Their kernels refuse a negative index in this argument, but they are spelled with subscripts, which take one.
# Some also let one that isn't below this count reach into the next plane.
_INDICES: dict[str, tuple[int, Callable[..., int] | None]] = {
    "index_add": (2, None), "index_copy": (2, None),
    **dict.fromkeys(["max_unpool2d", "max_unpool3d"], (1, lambda _, __, size, *___: math.prod(size))),
}


def _rule(target: Any) -> TorchRule | None:
    if not isinstance(target, torch._ops.OpOverload):  # Python's arithmetic, on numbers that come from tensors.
        return RULES.get(f"{getattr(target, '__module__', '').lstrip('_')}.{target.__name__}")
    name, _, overload = str(target).removeprefix("aten.").rpartition(".")
    return RULES.get(f"{name}.{overload}") or (RULES.get(name) if overload in _USUAL_OVERLOADS else None)


def _with_checked_indices(spelling: Any, place: int, count: Callable[..., int] | None) -> Any:
    def spell(*arguments: Any, **keywords: Any) -> Any:
        torch.ops.aten._assert_async.msg((arguments[place] >= 0).all(), "an index is negative")
        if count:
            torch.ops.aten._assert_async.msg((arguments[place] < count(*arguments)).all(), "an index is out of range")
        return spelling(*arguments, **keywords)

    return spell


@functools.cache
def decompositions() -> Mapping[Any, Any]:
    more = get_decompositions([getattr(torch.ops.aten, name) for name in _ALSO_DECOMPOSED])
    table = more | dict(torch.export.default_decompositions().items())
    del table[torch.ops.aten.unfold_backward.default]  # A write through `unfold` is exported wrongly, as this.
    del table[torch.ops.aten.multilabel_margin_loss_forward.default]  # It counts the labels after the first -1.
    for name, limits in _INDICES.items():
        op = getattr(torch.ops.aten, name).default
        table[op] = _with_checked_indices(table[op], *limits)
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
