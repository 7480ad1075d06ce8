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


def _convolve(node: Node, x: Array, kernel: Array, **settings: Any) -> Array:
    if node.kind == "DepthwiseConv2dNative":
        kernel = kernel.reshape(*kernel.shape[:2], 1, -1)
    weight, dilation = ls.moveaxis(kernel, [-1, -2], [0, 1]), _of_space(node, node["dilations"])
    if node.kind == "Conv3D" and settings["padding"] == "SAME":
        for size, taps, apart, stride in zip(x.shape[2:], weight.shape[2:], dilation, settings["stride"]):
            if (size - 1) % stride - (taps - 1) * apart >= 2:  # Some kernels skip half of the cells that are left over.
                raise Invalid("TensorFlow's kernels disagree on 'SAME' padding with so long a stride; use 'VALID'")
    return ls.nn.conv(x, weight, dilation=dilation, groups=x.shape[1] // weight.shape[1], **settings)


def _max_pool(node: Node, x: Array, **settings: Any) -> Array:
    return ls.nn.max_pool(x, _of_space(node, node["ksize"]), **settings)


def _average_pool(node: Node, x: Array, **settings: Any) -> Array:
    return ls.nn.avg_pool(x, _of_space(node, node["ksize"]), count_include_pad=False, **settings)


RULES: dict[str, Rule] = {
    **dict.fromkeys(["Conv2D", "Conv3D", "DepthwiseConv2dNative"], _sliding(_convolve)),
    **dict.fromkeys(["MaxPool", "MaxPool3D"], _sliding(_max_pool)),
    **dict.fromkeys(["AvgPool", "AvgPool3D"], _sliding(_average_pool)),
}
