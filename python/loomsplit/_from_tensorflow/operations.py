"""TensorFlow's operations. A rule gets the node as the keyword `node`, for its attributes."""

from collections.abc import Callable, Sequence

import numpy as np
import tensorflow as tf

from .._base.arguments import one_axis
from .._base.dtypes import CODES, is_inexact, kind_of
from .._dispatch import namespace as ls
from .._foreign import arithmetic, special
from .._foreign.arithmetic import along
from .._foreign.doubts import Operations
from .._foreign.program import Rule
from .._foreign.replay import static
from .._symbolic.array import Array, Operand
from ..errors import Invalid
from . import gradients, indexing, layers, shapes, tensor_arrays
from .nodes import Node

_LOOP_GRADIENT = "the gradient of a loop, or another list that grows (from_jax takes gradients of scans)"
# Users write none of these operations themselves, so an error names what makes them.
_CAUSES = {
    "Placeholder": "Placeholder that isn't one of the inputs",
    **{kind: f"{kind} (freeze variables into constants)" for kind in ("VarHandleOp", "VariableV2")},
    **dict.fromkeys(
        ["StackV2", "StackPushV2", "StackPopV2", "TensorArrayGradV3", "EmptyTensorList", "TensorListPushBack",
         "TensorListPopBack", "TensorListElementShape"], _LOOP_GRADIENT
    ),
    **dict.fromkeys(
        ["OptionalFromValue", "OptionalGetValue", "OptionalNone"],
        "the gradient of a cond or case (take it inside the arms, or use tf.where)",
    ),
    **dict.fromkeys(["PyFunc", "PyFuncStateless", "EagerPyFunc"], "a call of Python (py_function or numpy_function)"),
}


def rule_for(node: Node) -> tuple[str, Rule | None]:
    """The rule, if there is one, and what to call the node in an error."""
    if node.kind in _CAUSES:
        return _CAUSES[node.kind], None
    if node.kind == "Const":
        return f"Const of {node.dtype_name('dtype')}", None
    if node.kind not in _RULES:
        return node.kind, None
    if node.kind == "TensorArrayV3" and node["dynamic_size"]:
        return "TensorArrayV3 with dynamic_size", None
    if node.kind == "Cast" and node["Truncate"] and is_inexact(node["SrcT"]) and is_inexact(node["DstT"]):
        return "Cast with Truncate", None
    if node.kind == "Round" and not is_inexact(node["T"]):
        return "Round of integers, for which TensorFlow gives 0 (tf.round leaves them as they are)", None
    if node.kind == "BiasAdd" and node["data_format"] != b"NHWC":
        return "BiasAdd with channels first", None
    if node.kind in ("AddN", "ZerosLike") and node.dtype_name("T") == "variant":
        return _LOOP_GRADIENT, None
    for name in node.type_attributes():
        if node[name] not in CODES:
            return f"{node.kind} on {node.dtype_name(name)}", None
    return node.kind, _RULES[node.kind]


def _without_attributes(function: Callable[..., Array]) -> Rule:
    return Rule(arithmetic.rounded_once(lambda *operands, node: function(*operands)))


def _select(condition: Array, x: Array, y: Array) -> Array:
    """The old form, where a vector chooses rows."""
    return ls.where(ls.expand_dims(condition, range(1, x.ndim)) if condition.ndim == 1 else condition, x, y)


def _clip(x: Array, low: Array, high: Array) -> Array:
    """A bound that is NaN does nothing."""
    x = ls.where(high < x, high, x)
    return ls.where(x < low, low, x)


def zeta(x: Array, offset: Array) -> Array:
    """TensorFlow counts -inf among the whole offsets, and inf among the even orders."""
    is_pole = (offset <= 0) & ls.equal(offset, ls.floor(offset)) & (x > 1) & ((x % 2 == 0) | (x == np.inf))
    if x.dtype == np.float32:
        return ls.where(is_pole, np.inf, ls.where(x < 1, np.nan, special.zeta_until_negligible(x, offset)))
    beside_poles = ls.where((x == np.inf) & (offset < 0) & (offset > -np.inf), np.inf, special.zeta(x, offset))
    return ls.where(is_pole, np.inf, beside_poles)


def _polygamma(order: Array, x: Array) -> Array:
    """Its sign goes by `order + 1`, which is even once it is rounded."""
    result = special.polygamma(order, x, zeta)
    return ls.where((order == np.inf) & (x <= 1), np.inf, ls.where(ls.equal(order + 1, order), -result, result))


def _division(function: arithmetic.Combine) -> Rule:
    """As in TensorFlow, an integer division by zero fails."""

    def divide(a: Array, b: Operand, node: Node) -> Array:
        if not is_inexact(a.dtype) and not (isinstance(b, np.ndarray) and b.all()):
            ls.check(ls.not_equal(b, 0), "integer division by zero")
        return function(a, ls.asarray(b))

    return Rule(divide, [1])


def _reduction(function: Callable[[Array, Sequence[int]], Array]) -> Rule:
    def reduce(x: Array, axis: Operand, node: Node) -> Array:
        axes = sorted({one_axis(number, x.ndim) for number in np.ravel(static(axis))})
        return ls.expand_dims(function(x, axes), axes) if node["keep_dims"] else function(x, axes)

    return Rule(reduce, [1])


def _mean(x: Array, axes: Sequence[int]) -> Array:
    if is_inexact(x.dtype):
        return ls.mean(x, axes)
    count = ls.asarray(np.prod([x.shape[axis] for axis in axes]), np.int64)
    total = ls.sum(x, axes)
    return arithmetic.truncated_divide(total, count.astype(total.dtype)).astype(x.dtype)


def _euclidean_norm(x: Array, axes: Sequence[int]) -> Array:
    return ls.sqrt(ls.sum(ls.real(x * ls.conj(x)), axes, ls.real(x).dtype)).astype(x.dtype)


def _locating(function: Callable[[Array, int], Array], beats: arithmetic.Combine, limit: str) -> Rule:
    """TensorFlow starts from the finite `limit` at index 0, which no NaN beats."""

    def locate(x: Array, axis: Operand, node: Node) -> Array:
        if kind_of(x.dtype) == "f":
            start = ls.asarray(getattr(tf.as_dtype(x.dtype), limit), x.dtype)
            x = ls.where(beats(x, start), x, start)
        return function(x, static(axis)).astype(node["output_type"])

    return Rule(locate, [1])


def _running(function: arithmetic.Running, identity: int) -> Rule:
    accumulate = arithmetic.in_either_direction(function)

    def run(x: Array, axis: Operand, node: Node) -> Array:
        number, reverse = one_axis(static(axis), x.ndim), node["reverse"]
        if node["exclusive"]:
            widths = [((0, 1) if reverse else (1, 0)) if i == number else (0, 0) for i in range(x.ndim)]
            padded = ls.pad(x, widths, constant_values=identity)
            x = along(padded, number, 1) if reverse else along(padded, number, 0, -1)
        return ls.asarray(accumulate(x, axis=number, reverse=reverse))

    return Rule(run, [1])


def _adjoint(a: Array) -> Array:
    return ls.conj(a.mT)


def _matmul(turn: Callable[[Array], Array], *flags: str) -> Rule:
    def multiply(*operands: Array, node: Node) -> Array:
        return ls.matmul(*(turn(x) if node[flag] else x for x, flag in zip(operands, flags)))

    return Rule(multiply)


def _top_k(x: Array, k: Operand, node: Node) -> list[Array]:
    if not node["sorted"] and static(k) > 1:
        raise Invalid("TensorFlow's kernels disagree on the order of its results; pass sorted=True")
    best, indices = ls.top_k(x, static(k))
    return [best, indices.astype(node["index_type"])]


def _triangular_solve(a: Array, b: Array, node: Node) -> Array:
    return ls.solve_triangular(_adjoint(a) if node["adjoint"] else a, b, lower=node["lower"] != node["adjoint"])


def _solve(a: Array, b: Array, node: Node) -> Array:
    """As in TensorFlow, a zero pivot fails. It shows as NaN in a column of zeros, which nothing else makes overflow."""
    both = ls.solve(_adjoint(a) if node["adjoint"] else a, ls.pad(b, [(0, 0)] * (b.ndim - 1) + [(0, 1)]))
    ls.check(ls.isfinite(both[..., -1]).all(-1) | ~ls.isfinite(a).all((-2, -1)), "the matrix is not invertible")
    return both[..., :-1].astype(a.dtype)


def _einsum(*operands: Array, node: Node) -> Array:
    """A label that the result repeats, as in the gradient of a trace, puts the values on a diagonal."""
    terms, arrow, output = node["equation"].decode().replace(" ", "").partition("->")
    labels = output.replace("...", ".")
    once = "".join(dict.fromkeys(labels))
    result = ls.einsum(terms + arrow + once.replace(".", "..."), *operands)
    batch = result.ndim - len(once)
    for i, label in enumerate(labels):
        if (first := labels.index(label)) < i:
            old, new = (place + batch * ("." in labels[:place]) for place in (first, i))
            shape = [*result.shape[:new], result.shape[old], *result.shape[new:]]
            is_diagonal = ls.equal(arithmetic.positions(shape, old), arithmetic.positions(shape, new))
            result = ls.where(is_diagonal, ls.expand_dims(result, new), ls.zeros((), result.dtype))
    return result


def _check_numerics(x: Array, node: Node) -> Array:
    ls.check(ls.isfinite(x), f"a value is not finite: {ascii(node['message'].decode(errors='replace')[:200])}")
    return x


def _assert(condition: Array, node: Node) -> list[Array]:
    ls.check(condition, "an assertion failed")
    return []


_ELEMENTWISE: dict[str, Callable[..., Array]] = {
    **{name.capitalize(): function for name, function in arithmetic.FUNCTIONS.items()},
    "Add": ls.add, "AddV2": ls.add, "BiasAdd": ls.add, "AddN": lambda *terms: ls.add_n(terms), "Sub": ls.subtract,
    "Mul": ls.multiply, "RealDiv": arithmetic.truncated_divide, "Neg": ls.negative, "Pow": ls.power,
    "Reciprocal": lambda x: arithmetic.truncated_divide(ls.asarray(1, x.dtype), x),
    "Real": ls.real, "Imag": ls.imag, "Conj": ls.conj, "ComplexAbs": ls.abs, "Angle": ls.angle,
    "Complex": arithmetic.from_parts,
    "SquaredDifference": lambda a, b: ls.multiply(ls.conj(a - b), a - b),
    "DivNoNan": lambda a, b: ls.where(b == 0, 0, a / b),
    "MulNoNan": lambda a, b: ls.where(b == 0, 0, a * b), "Xlogy": lambda a, b: ls.where(a == 0, a, a * ls.log(b)),
    # Of two zeros, TensorFlow's scalar code gives the first.
    "Maximum": lambda a, b: ls.maximum(b, a), "Minimum": lambda a, b: ls.minimum(b, a),
    "ClipByValue": _clip,
    "Round": ls.round, "Rint": ls.round,
    "Sigmoid": ls.sigmoid, "Relu": arithmetic.relu, "Relu6": lambda x: ls.clip(x, 0, 6),
    "Elu": lambda x: ls.where(x < 0, ls.expm1(x), x), "Softsign": lambda x: ls.divide(x, abs(x) + 1),
    "Selu": lambda x: ls.where(x < 0, gradients.SELU_DEPTH * ls.expm1(x), gradients.SELU_SCALE * x),
    "Softplus": lambda x: ls.logaddexp(x, 0.0), "Softmax": ls.softmax, "LogSoftmax": ls.log_softmax,
    "Erfinv": lambda x: special.erf_inv(x + 0), "Digamma": special.digamma, "Polygamma": _polygamma, "Zeta": zeta,
    "L2Loss": lambda x: ls.sum(x * x) / 2,
    "IsNan": ls.isnan, "IsFinite": ls.isfinite, "IsInf": ls.isinf,
    "Less": ls.less, "LessEqual": ls.less_equal, "Greater": ls.greater, "GreaterEqual": ls.greater_equal,
    "Equal": ls.equal, "NotEqual": ls.not_equal, "Select": _select, "SelectV2": ls.where,
    "LogicalAnd": ls.bitwise_and, "LogicalOr": ls.bitwise_or, "LogicalNot": ls.invert,
    "BitwiseAnd": ls.bitwise_and, "BitwiseOr": ls.bitwise_or, "BitwiseXor": ls.bitwise_xor, "Invert": ls.invert,
    "LeftShift": lambda x, count: ls.left_shift(x, ls.clip(count, 0, 8 * x.dtype.itemsize - 1)),
    "RightShift": lambda x, count: ls.right_shift(x, ls.clip(count, 0, 8 * x.dtype.itemsize - 1)),
    "ZerosLike": ls.zeros_like, "OnesLike": ls.ones_like, "Cholesky": ls.cholesky, "MatrixDeterminant": ls.linalg.det,
}

_RULES: dict[str, Rule] = {
    **{name: _without_attributes(function) for name, function in _ELEMENTWISE.items()},
    "Cast": Rule(lambda x, node: (x if node["DstT"].kind == "c" else ls.real(x)).astype(node["DstT"])),
    "LeakyRelu": Rule(lambda x, node: ls.where(x > 0, x, x * node["alpha"])),
    "Div": _division(arithmetic.truncated_divide),
    "TruncateDiv": _division(lambda a, b: ls.trunc(arithmetic.truncated_divide(a, b))),
    "FloorDiv": _division(lambda a, b: ls.floor(a / b) if is_inexact(a.dtype) else a // b),
    "FloorMod": _division(arithmetic.floor_remainder),
    "Mod": _division(arithmetic.truncated_remainder),
    "TruncateMod": _division(arithmetic.truncated_remainder),
    "Sum": _reduction(lambda x, axes: ls.sum(x, axes, x.dtype)),
    "Mean": _reduction(_mean),
    "EuclideanNorm": _reduction(_euclidean_norm),
    "Prod": _reduction(arithmetic.product),
    "Max": _reduction(ls.max),
    "Min": _reduction(ls.min),
    "All": _reduction(ls.all),
    "Any": _reduction(ls.any),
    "ArgMax": _locating(ls.argmax, ls.greater, "min"),
    "ArgMin": _locating(ls.argmin, ls.less, "max"),
    "Cumsum": _running(lambda x, axis: ls.cumsum(x, axis, x.dtype), 0),
    "Cumprod": _running(arithmetic.running_product, 1),
    "TopKV2": Rule(_top_k, [1]),
    "MatMul": _matmul(lambda a: a.mT, "transpose_a", "transpose_b"),
    **dict.fromkeys(["BatchMatMul", "BatchMatMulV2"], _matmul(_adjoint, "adj_x", "adj_y")),
    "Einsum": Rule(_einsum),
    "LogMatrixDeterminant": Rule(lambda a, node: list(ls.linalg.slogdet(a))),
    "MatrixSolve": Rule(_solve),
    "MatrixInverse": Rule(lambda a, node: _solve(a, ls.eye(a.shape[-1], dtype=a.dtype), node)),
    "MatrixTriangularSolve": Rule(_triangular_solve),
    "CheckNumerics": Rule(_check_numerics),
    "Assert": Rule(_assert),
    **shapes.RULES,
    **gradients.RULES,
    **indexing.RULES,
    **layers.RULES,
    **tensor_arrays.RULES,
}

_MOVERS = "BroadcastTo", "ExpandDims", "Reshape", "Squeeze", "StridedSlice", "Transpose", "Max", "Mean", "Min", "Sum"
_MIXING = {"Cholesky", "L2Loss", "LogSoftmax", "MatrixDeterminant", "Select", "Softmax"}
OPERATIONS = Operations(
    selections=["SelectV2"], elementwise={"Cast", *_ELEMENTWISE} - _MIXING,
    movers=dict.fromkeys(_MOVERS, [0]) | {"TensorScatterUpdate": [0, 2]}, overwrites=["TensorScatterUpdate"],
)
