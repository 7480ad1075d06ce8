"""TensorFlow's convolutions and pools."""

from collections.abc import Callable
from typing import Any

from .._dispatch import namespace as ls
from .._foreign.program import Rule
from .._symbolic.array import Array
from ..errors import Invalid
from .nodes import Node


def _channels(node: Node) -> int:
    return 1 if node["data_format"].startswith(b"NC") else -1


def _of_space(node: Node, by_axis: list[Any], usual: Any = 1) -> list[Any]:
    if by_axis.pop(_channels(node)) != usual or by_axis.pop(0) != usual:
        raise Invalid("a window that moves along the batch or the channels isn't supported")
    return by_axis


def _sliding(function: Callable[..., Array]) -> Rule:
    """`function` has the channels second."""

    def apply(x: Array, *others: Array, node: Node) -> Array:
        if (padding := node["padding"].decode()) == "EXPLICIT":
            padding = _of_space(node, list(zip(*[iter(node["explicit_paddings"])] * 2)), (0, 0))
        settings = {"stride": _of_space(node, node["strides"]), "padding": padding}
        return ls.moveaxis(function(node, ls.moveaxis(x, _channels(node), 1), *others, **settings), 1, _channels(node))

    return Rule(apply)


def _refuse_cells_left_over(node: Node, x: Array, window: list[int], stride: list[int], padding: Any) -> None:
    """With three axes, some kernels skip half of those at the start."""
    if padding == "SAME" and x.ndim == 5 and any((n - 1) % step > k for n, k, step in zip(x.shape[2:], window, stride)):
        raise Invalid("TensorFlow's kernels disagree on 'SAME' padding with so long a stride; use 'VALID'")


def _convolve(node: Node, x: Array, kernel: Array, **settings: Any) -> Array:
    if node.kind == "DepthwiseConv2dNative":
        kernel = kernel.reshape(*kernel.shape[:2], 1, -1)
    weight, dilation = ls.moveaxis(kernel, [-1, -2], [0, 1]), _of_space(node, node["dilations"])
    _refuse_cells_left_over(node, x, [(n - 1) * step + 1 for n, step in zip(weight.shape[2:], dilation)], **settings)
    return ls.nn.conv(x, weight, dilation=dilation, groups=x.shape[1] // weight.shape[1], **settings)


def _max_pool(node: Node, x: Array, **settings: Any) -> Array:
    _refuse_cells_left_over(node, x, window := _of_space(node, node["ksize"]), **settings)
    return ls.nn.max_pool(x, window, **settings)


def _average_pool(node: Node, x: Array, **settings: Any) -> Array:
    _refuse_cells_left_over(node, x, window := _of_space(node, node["ksize"]), **settings)
    return ls.nn.avg_pool(x, window, count_include_pad=False, **settings)


RULES: dict[str, Rule] = {
    **dict.fromkeys(["Conv2D", "Conv3D", "DepthwiseConv2dNative"], _sliding(_convolve)),
    **dict.fromkeys(["MaxPool", "MaxPool3D"], _sliding(_max_pool)),
    **dict.fromkeys(["AvgPool", "AvgPool3D"], _sliding(_average_pool)),
}
