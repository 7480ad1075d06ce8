"""PyTorch's functions of single elements, with its meaning in the corners."""

import functools
from collections.abc import Callable
from typing import Any

from torch.utils import _pytree

from .._base.dtypes import BOOL, FLOAT64, INT64, DType, expect_real, is_inexact, kind_of
from .._dispatch import namespace as ls
from .._foreign import arithmetic, special
from .._symbolic.array import Array
from ..errors import Invalid
from .rules import Result, cast, common_dtype, computed_in, rule


def _operand(x: Any, dtype: DType) -> Array:
    """Beside halves, a scalar keeps the precision of `float32`."""
    return cast(cast(x, dtype) if isinstance(x, Array) and x.ndim else x, computed_in(dtype))


def _in_result_dtype(function: Callable[..., Array], out: Result, *operands: Any, **options: Any) -> Array:
    arrays = [None if x is None else _operand(x, out.dtype) for x in operands]
    return cast(function(*arrays, **options), out.dtype)


def _with_numbers(function: Callable[..., Array], out: Result, x: Array, *numbers: Any, **options: Any) -> Array:
    return cast(function(_operand(x, out.dtype), *numbers, **options), out.dtype)


def _extreme(function: Callable[..., Array], a: Any, b: Any) -> Array:
    """With NaN, Python's result depends on the operands' order, which the export loses."""
    if (result := function(a, b)).dtype.kind == "f":
        ls.check(~ls.isnan(result), "max() or min() of Python numbers met NaN; use torch.maximum or torch.fmax")
    return result


def _unbounded(function: Callable[..., Array], a: Any, b: Any) -> Array:
    """Python's integers don't wrap."""
    if (result := function(a, b)).dtype.kind == "i":
        ls.check(abs(function(cast(a, FLOAT64), cast(b, FLOAT64))) < 2.0**63, "a Python integer doesn't fit in int64")
    return result


def _in_own_dtype(function: Callable[..., Array], out: Result, *operands: Any) -> Array:
    return cast(function(*operands), out.dtype)


def _compared(function: Callable[..., Array], out: Result, *operands: Any) -> Array:
    return function(*(cast(x, common_dtype(out)) for x in operands))


def scaled(x: Array, factor: Any) -> Array:
    return x if not isinstance(factor, Array) and factor == 1 else x * cast(factor, x.dtype)


def _division(function: arithmetic.Combine, out: Result, a: Any, b: Any) -> Array:
    if not is_inexact(out.dtype) and 0 not in out.shape and (isinstance(b, Array) or b % 256 == 0):
        ls.check(ls.not_equal(cast(b, out.dtype), 0), "integer division by zero")
    return _in_result_dtype(function, out, a, b)


@rule("div.Tensor_mode", "div.Scalar_mode")
def _divide(out: Result, a: Any, b: Any, rounding_mode: str | None) -> Array:
    modes: dict[str | None, arithmetic.Combine] = {
        None: ls.divide, "floor": ls.floor_divide,
        "trunc": lambda a, b: ls.trunc(cast(arithmetic.truncated_divide(a, b), out.dtype)),
    }
    return _division(modes[rounding_mode], out, a, b)


def _any_power(a: Array, b: Array) -> Array:
    if a.dtype.kind != "i":
        return ls.power(a, b)
    return ls.where((b < 0) & (abs(a) != 1), 0, ls.power(a, ls.where(b < 0, b & 1, b)))


_QUICK_POWERS: dict[float, Callable[[Array], Array]] = {
    1: lambda x: x, 2: ls.square, 3: lambda x: x * x * x, -1: lambda x: 1 / x, -2: lambda x: 1 / (x * x), 0.5: ls.sqrt,
    -0.5: arithmetic.FUNCTIONS["rsqrt"],
}


@rule("pow")
def _power(out: Result, a: Any, b: Any) -> Array:
    if not isinstance(b, Array) and b in _QUICK_POWERS and is_inexact(out.dtype):
        return _in_result_dtype(_QUICK_POWERS[b], out, a)
    return _in_result_dtype(_any_power, out, a, b)


def _skipping_nan(function: arithmetic.Combine, a: Array, b: Array) -> Array:
    return ls.where(ls.isnan(a), b, ls.where(ls.isnan(b), a, function(b, a)))


def _clamp(x: Array, low: Any = None, high: Any = None) -> Array:
    """A zero keeps its sign at a bound of zero."""
    x = x if low is None else ls.maximum(low, x)
    return x if high is None else ls.minimum(high, x)


def _elu(x: Array, alpha: float, scale: float, input_scale: float) -> Array:
    return ls.where(x > 0, x * scale, ls.expm1(x * input_scale) * (alpha * scale))


def _angle(x: Array) -> Array:
    """A real -0 has the angle 0."""
    return ls.angle(x if x.dtype.kind == "c" else cast(x, FLOAT64) + 0.0)


def _sign_bit(x: Array) -> Array:
    expect_real(x.dtype, "signbit")
    return (cast(x, FLOAT64).view(INT64) if kind_of(x.dtype) == "f" else x) < 0


@rule("_assert_async", "_assert_async.msg", "_assert_scalar")
def _assert(_: Result, condition: Any, message: str = "an assertion failed") -> list[Array]:
    ls.check(cast(condition, BOOL), ascii(message[:200])[1:-1])
    return []


@rule("sym_constrain_range", "sym_constrain_range_for_size")
def _constrain(out: Result, size: Any, min: int | None, max: int | None) -> list[Array]:
    return _assert(out, ls.equal(ls.clip(size, min, max), size), f"a number must be from {min} to {max}")


_FUNCTIONS: dict[str, Callable[..., Any]] = {
    **{name: function for name, function in arithmetic.FUNCTIONS.items() if name not in ("logistic", "square")},
    "add": lambda a, b, factor=1, alpha=1: a + scaled(scaled(b, factor), alpha), "mul": ls.multiply, "div": ls.divide,
    "sub": lambda a, b, factor=1, alpha=1: a - scaled(scaled(b, factor), alpha), "neg": ls.negative,
    "reciprocal": lambda x: 1 / x, "log2": ls.log2, "log10": ls.log10, "exp2": lambda x: ls.power(2.0, x),
    "sign": lambda x: x if x.dtype == BOOL else ls.where(ls.isnan(x), 0, ls.sign(x)),
    "round": ls.round, "round.decimals": ls.round, "trunc": ls.trunc, "copysign": ls.copysign, "hypot": ls.hypot,
    "maximum": ls.maximum, "minimum": ls.minimum, "clamp": _clamp, "hardtanh": _clamp,
    "fmax": functools.partial(_skipping_nan, ls.maximum), "fmin": functools.partial(_skipping_nan, ls.minimum),
    "bitwise_and": ls.bitwise_and, "bitwise_or": ls.bitwise_or, "bitwise_xor": ls.bitwise_xor, "bitwise_not": ls.invert,
    **dict.fromkeys(["bitwise_left_shift", "__lshift__"], ls.left_shift),
    **dict.fromkeys(["bitwise_right_shift", "__rshift__"], ls.right_shift),
    "erfinv": special.erf_inv, "sigmoid": ls.sigmoid, "relu": arithmetic.relu, "gelu": ls.nn.gelu,
    "silu": ls.nn.silu, "_conj": ls.conj, "_conj_physical": ls.conj,
}
_WITH_NUMBERS: dict[str, Callable[..., Array]] = {
    "elu": _elu, "leaky_relu": lambda x, slope: ls.where(x > 0, x, x * slope),
}
_DIVISIONS = {
    "fmod": arithmetic.truncated_remainder, "remainder": arithmetic.floor_remainder, "operator.mod": ls.mod,
    "operator.floordiv": ls.floor_divide,
}
_COMPARISONS = {
    "eq": ls.equal, "ne": ls.not_equal, "lt": ls.less, "le": ls.less_equal, "gt": ls.greater, "ge": ls.greater_equal,
}
_OF_OWN_DTYPE: dict[str, Callable[..., Array]] = {
    "abs": ls.abs, "isnan": ls.isnan, "isinf": ls.isinf, "angle": _angle, "signbit": _sign_bit,
    "logical_and": ls.logical_and, "logical_or": ls.logical_or, "logical_xor": ls.logical_xor,
    "logical_not": ls.logical_not, "complex": arithmetic.from_parts,
    "polar": lambda size, angle: arithmetic.from_parts(size * ls.cos(angle), size * ls.sin(angle)),
    **{f"operator.{name}": function for name, function in _COMPARISONS.items()},
    "operator.add": ls.add, "operator.sub": ls.subtract, "operator.truediv": ls.divide,
    "operator.neg": ls.negative, "operator.abs": ls.abs, "operator.and_": ls.bitwise_and,
    "operator.or_": ls.bitwise_or, "torch.sym_not": ls.logical_not,
    "torch.sym_max": functools.partial(_extreme, ls.maximum), "torch.sym_min": functools.partial(_extreme, ls.minimum),
    "operator.mul": functools.partial(_unbounded, ls.multiply), "operator.pow": functools.partial(_unbounded, ls.power),
    "torch.sym_sum": lambda *terms: sum(_pytree.tree_leaves(terms), ls.asarray(0, INT64)),
    "torch.sym_ite": ls.where, "torch.sym_float": ls.asarray, "torch.sym_int": ls.trunc,
    "math.trunc": ls.trunc, "math.floor": ls.floor, "math.ceil": ls.ceil,
}


def _register(adapter: Callable[..., Array], functions: dict[str, Any]) -> None:
    for name, function in functions.items():
        rule(name)(functools.partial(adapter, function))


_register(_in_result_dtype, _FUNCTIONS)
_register(_with_numbers, _WITH_NUMBERS)
_register(_division, _DIVISIONS)
_register(_compared, _COMPARISONS)
_register(_in_own_dtype, _OF_OWN_DTYPE)


@rule("rrelu_with_noise_functional")
def _rrelu(out: Result, x: Array, noise: Array, lower: float, upper: float, training: bool, _: Any) -> list[Array]:
    if training:
        raise Invalid("its slope is random; call eval() on the model")
    return [_with_numbers(_WITH_NUMBERS["leaky_relu"], out, x, (lower + upper) / 2), noise]


@rule("where.self")
def _where(out: Result, condition: Array, a: Any, b: Any) -> Array:
    return ls.where(condition, cast(a, out.dtype), cast(b, out.dtype))
