"""Where TensorFlow has no one answer. Its code for whole vectors often disagrees with that for the remainder."""

import numpy as np

from .._base.dtypes import kind_of
from .._dispatch import namespace as ls
from .._foreign import doubts, special
from .._foreign.program import Doubt
from .._foreign.replay import static
from .nodes import Node
from .operations import zeta


def _is_partly_undefined(_: ls.Array, x: ls.Array, node: Node) -> ls.Array:
    """For `softmax`. A row that is wholly masked, or wholly NaN, gives NaN in every kernel."""
    return ~(x.max(-1) < np.inf) & ~ls.isnan(x).all(-1) if x.size else ls.asarray(False)


def _has_no_maximum(result: ls.Array, _: ls.Array, node: Node) -> ls.Array:
    """Some kernels of a pool start from the least finite number, and some skip NaN."""
    return ~(result > -np.inf)


_OF_FLOATS = {
    **dict.fromkeys(["MatrixInverse", "MatrixSolve"], doubts.OF_MATRIX),
    **dict.fromkeys(["Cumprod", "Prod"], doubts.of_products(lambda axes, node: np.unique(static(axes)).tolist())),
    **{name.capitalize(): doubt for name, doubt in special.doubts(zeta).items()},
    **dict.fromkeys(["MaxPool", "MaxPool3D"], doubts.on_special_values(_has_no_maximum)),
    **dict.fromkeys(
        ["Conv2D", "Conv3D", "DepthwiseConv2dNative"],  # Some kernels skip the padding, and others multiply by it.
        doubts.on_special_values(lambda _, x, kernel, node: (~ls.isfinite(kernel)).any()),
    ),
    "Cholesky": doubts.OF_LOWER_HALF,
    "Softmax": doubts.on_special_values(_is_partly_undefined),
    "TopKV2": doubts.among_numbers("TensorFlow's order of NaN among numbers is undefined"),
}
_FUNCTIONS = """
Acos Acosh Asin Asinh Atan Atanh Cos Cosh Div DivNoNan Exp Expm1 Log Log1p Mul MulNoNan RealDiv Reciprocal
ReciprocalGrad Rsqrt RsqrtGrad Sigmoid SigmoidGrad Sign Sin Sinh Sqrt SqrtGrad Square SquaredDifference Tan Tanh
TanhGrad Xlogy
"""
_SUMS = "BatchMatMul BatchMatMulV2 Cumprod Einsum EuclideanNorm MatMul MatrixTriangularSolve Mean Prod"
_OF_COMPLEX_NUMBERS = _OF_FLOATS | {
    **dict.fromkeys(_FUNCTIONS.split(), doubts.OF_EITHER), **dict.fromkeys(_SUMS.split(), doubts.OF_RESULT),
    "Exp": doubts.unless(doubts.OF_EITHER, doubts.is_log_of_zero),
    "Pow": doubts.on_special_values(lambda y, a, b, node: doubts.OF_EITHER.where(y, a, b) | ((a == 0) & (b == 0))),
    "MatrixSolve": doubts.on_special_values(
        lambda x, a, b, node: doubts.OF_MATRIX.where(x, a) | doubts.OF_MATRIX.where(x, b)
    ),
}


def _is_out_of_range(result: ls.Array, x: ls.Array, node: Node) -> ls.Array:
    x = ls.real(x).astype(np.float64)
    return ~((x >= -(2.0 ** (8 * result.dtype.itemsize - 1))) & (x < float(np.iinfo(result.dtype).max + 1)))


_OF_CAST = Doubt(_is_out_of_range, "met NaN or a number out of range, on which kernels disagree; clip it first")


def doubt_of(node: Node) -> Doubt | None:
    if node.kind == "Cast":
        is_wide = node["DstT"] in (np.int64, np.uint32, np.uint64)
        return _OF_CAST if is_wide and kind_of(node["SrcT"]) in "fc" else None
    if node.kind not in _OF_COMPLEX_NUMBERS or (node.kind == "Softmax" and node["T"] == np.float64):
        return None
    return {"f": _OF_FLOATS, "c": _OF_COMPLEX_NUMBERS}.get(kind_of(node["T"]), {}).get(node.kind)
