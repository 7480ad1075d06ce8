"""The layers of neural networks, with PyTorch's arguments and its order of axes: batch, channels, then space."""

from ._convolution import conv
from ._layers import attention, gelu, layer_norm, rms_norm, silu
from ._pooling import avg_pool, max_pool

__all__ = ["attention", "avg_pool", "conv", "gelu", "layer_norm", "max_pool", "rms_norm", "silu"]
