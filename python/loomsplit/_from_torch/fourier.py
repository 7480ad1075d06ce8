"""`torch.fft`. A normalisation of 0, 1 or 2 divides by 1, by the root of the length, or by the length."""

from collections.abc import Sequence

from .._dispatch import namespace as ls
from .._symbolic.array import Array
from .rules import Result, expect_no_doubt, rule

_FORWARD_NORMS = "backward", "ortho", "forward"


@rule("_fft_c2c")
def _of_complex(_: Result, x: Array, dims: Sequence[int], normalization: int, forward: bool) -> Array:
    expect_no_doubt(~ls.isfinite(x))
    transform, norm = (ls.fft.fftn, normalization) if forward else (ls.fft.ifftn, 2 - normalization)
    return transform(x, None, dims, _FORWARD_NORMS[norm])


@rule("_fft_r2c")
def _of_real(_: Result, x: Array, dims: Sequence[int], normalization: int, onesided: bool) -> Array:
    expect_no_doubt(~ls.isfinite(x))
    return (ls.fft.rfftn if onesided else ls.fft.fftn)(x, None, dims, _FORWARD_NORMS[normalization])


@rule("_fft_c2r")
def _to_real(out: Result, x: Array, dims: Sequence[int], normalization: int, _: int) -> Array:
    expect_no_doubt(~ls.isfinite(x))
    return ls.fft.irfftn(x, [out.shape[dim] for dim in dims], dims, _FORWARD_NORMS[2 - normalization])
