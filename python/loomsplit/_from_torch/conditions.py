"""Checks for the operations that PyTorch spells with others, where its kernel would raise or give another value."""

import math
from collections.abc import Callable, Mapping
from typing import Any

import torch

from .rules import op_of

_Conditions = Mapping[str, Callable[..., Any]]  # Of the arguments, by the message for a run that fails them.
_BICUBIC = 2
_GIVE_MEANS = "native_layer_norm", "native_group_norm"


def _is_share(x: Any) -> Any:
    return (x >= 0) & (x <= 1)


def _spreads_no_first_pixel(x: Any, grid: Any, mode: int, _: int, align_corners: bool) -> Any:
    """For a neighbour outside the image, the spelling multiplies that pixel by zero."""
    reach = 1.01 if mode == _BICUBIC else 0.01  # In pixels, with a margin for rounding.
    is_inside = torch.stack([
        place.double().abs() * (size - align_corners) < size - 1 - 2 * reach
        for place, size in zip(grid.unbind(-1), reversed(x.shape))
    ], -1)
    return x.flatten(2)[..., 0].isfinite() | is_inside.flatten(1).all(1, keepdim=True)


_CONDITIONS: dict[str, _Conditions] = {
    **dict.fromkeys(["index_add", "index_copy"], {"an index is negative": lambda x, dim, index, *_: index >= 0}),
    **dict.fromkeys(["max_unpool2d", "max_unpool3d"], {
        "an index is negative or out of range": lambda x, index, size, *_: (index >= 0) & (index < math.prod(size)),
    }),
    **dict.fromkeys(["grid_sampler", "grid_sampler_2d", "grid_sampler_3d"], {
        "the grid has NaN or an infinity, on which kernels disagree": lambda x, grid, *_: grid.isfinite(),
        "an image's first pixel is NaN or infinite, and the grid reaches an edge; replace that pixel first":
            _spreads_no_first_pixel,
    }),
    # The mean is NaN or infinite by the infinity's place in the processor's vectors.
    **dict.fromkeys(_GIVE_MEANS, {
        "a norm that gives its mean met an infinity, on which kernels disagree": lambda x, *_: ~x.isinf(),
    }),
    **dict.fromkeys(["quantile", "nanquantile"], {"q must be from 0 to 1": lambda x, q, *_: _is_share(q)}),
    "binary_cross_entropy": {"input and target must be from 0 to 1": lambda x, y, *_: _is_share(x) & _is_share(y)},
    "multi_margin_loss": {"multi_margin_loss met NaN or an infinity; replace it first": lambda x, *_: x.isfinite()},
}


def _check(name: str, *arguments: Any) -> None:
    for message, condition in _CONDITIONS[name].items():
        if isinstance(holds := condition(*arguments), torch.Tensor):  # Exporting has checked a Python number.
            torch.ops.aten._assert_async.msg(holds.all(), message)


def _hides_its_mean(norm: Any) -> bool:
    """Every result that uses it also uses the scale, as a gradient does. Beside an infinity the scale is NaN."""
    if op_of(norm) not in _GIVE_MEANS:
        return False
    of_mean, of_scale = ({item for item in norm.users if item.args[1:] == (place,)} for place in (1, 2))
    for node in norm.graph.nodes:
        for reached in (of_mean, of_scale):
            if not reached.isdisjoint(node.all_input_nodes):
                reached.add(node)
    return (of_mean - of_scale).isdisjoint(norm.graph.output_node().all_input_nodes)


def add_conditions(module: Any) -> None:
    for node in [x for x in module.graph.nodes if op_of(x) in _CONDITIONS and not _hides_its_mean(x)]:
        with module.graph.inserting_before(node):
            check = module.graph.call_function(_check, (op_of(node), *node.args))
        check.meta = node.meta | {"val": None, "tensor_meta": None, "unbacked_bindings": None}
    module.recompile()
