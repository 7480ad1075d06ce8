"""Checks for the operations that PyTorch spells with others, where its kernel would raise or give another value."""

import math
from collections.abc import Callable, Mapping
from typing import Any

import torch

from .rules import op_of

_Conditions = Mapping[str, Callable[..., Any]]  # Of the arguments, by the message for a run that fails them.


def _is_share(x: Any) -> Any:
    return (x >= 0) & (x <= 1)


_CONDITIONS: dict[str, _Conditions] = {
    **dict.fromkeys(["index_add", "index_copy"], {"an index is negative": lambda x, dim, index, *_: index >= 0}),
    **dict.fromkeys(["max_unpool2d", "max_unpool3d"], {
        "an index is negative or out of range": lambda x, index, size, *_: (index >= 0) & (index < math.prod(size)),
    }),
    **dict.fromkeys(["grid_sampler", "grid_sampler_2d", "grid_sampler_3d"], {
        "the grid has NaN or an infinity, on which kernels disagree": lambda x, grid, *_: grid.isfinite(),
    }),
    **dict.fromkeys(["quantile", "nanquantile"], {"q must be from 0 to 1": lambda x, q, *_: _is_share(q)}),
    "binary_cross_entropy": {"input and target must be from 0 to 1": lambda x, y, *_: _is_share(x) & _is_share(y)},
    "multi_margin_loss": {"multi_margin_loss met NaN or an infinity; replace it first": lambda x, *_: x.isfinite()},
}


def _check(name: str, *arguments: Any) -> None:
    for message, condition in _CONDITIONS[name].items():
        if isinstance(holds := condition(*arguments), torch.Tensor):  # Exporting has checked a Python number.
            torch.ops.aten._assert_async.msg(holds.all(), message)


def add_conditions(module: Any) -> None:
    for node in [x for x in module.graph.nodes if op_of(x) in _CONDITIONS]:
        with module.graph.inserting_before(node):
            check = module.graph.call_function(_check, (op_of(node), *node.args))
        check.meta = node.meta | {"val": None, "tensor_meta": None, "unbacked_bindings": None}
    module.recompile()
