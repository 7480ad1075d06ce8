"""`jnp.fft`."""

from collections.abc import Sequence
from typing import Any

from .._dispatch import namespace as ls
from .._symbolic.array import Array

_TRANSFORMS = {"FFT": ls.fft.fftn, "IFFT": ls.fft.ifftn, "RFFT": ls.fft.rfftn, "IRFFT": ls.fft.irfftn}


def fft(x: Array, fft_type: Any, fft_lengths: Sequence[int], result: Any) -> Array:
    if 0 in (x.size, result.size):
        return ls.zeros(result.shape, result.dtype)
    return _TRANSFORMS[fft_type.name](x, fft_lengths)
