"""Functions of single elements. Operands broadcast and promote as in NumPy 2."""

from collections.abc import Iterable

from ._array import Array, ArrayLike, apply, asarray, common_dtype, convert, fits, is_weak, operand, promoted, snapshot
from ._dtypes import BOOL, FLOAT64, INT32, INT64, inexact
from ._shapes import full
from .errors import Invalid


def _binary(op: str, a: ArrayLike, b: ArrayLike) -> Array:
    # Most operations of a large graph need no promotion, and tracing spends its time here.
    if type(a) is Array and type(b) is Array and a.dtype is b.dtype:
        return apply(op, (a, b))
    return apply(op, promoted((a, b)))


def _arithmetic(op: str, on_bools: str, a: ArrayLike, b: ArrayLike) -> Array:
    if type(a) is not Array or type(b) is not Array or a.dtype is not b.dtype:
        a, b = promoted((a, b))
    return apply(on_bools if a.dtype is BOOL else op, (a, b))


def _on_numbers(op: str, a: ArrayLike, b: ArrayLike) -> Array:
    """For two bools, NumPy's int8 becomes int32."""
    return apply(op, [x.astype(INT32) if x.dtype == BOOL else x for x in promoted((a, b))])


def _compare(op: str, a: ArrayLike, b: ArrayLike) -> Array:
    """An int32 array compares rightly with a weak integer that it couldn't hold."""
    values = [operand(a), operand(b)]
    dtype = common_dtype(values)
    if dtype == INT32 and any(is_weak(x) and (isinstance(x, Array) or not fits(x, INT32)) for x in values):
        dtype = INT64
    return apply(op, [convert(x, dtype) for x in values])


def _on_floats(op: str, x: ArrayLike) -> Array:
    array = asarray(x)
    return apply(op, [convert(array, inexact(array.dtype))])


def add(a: ArrayLike, b: ArrayLike) -> Array:
    return _arithmetic("add", "bit_or", a, b)


def multiply(a: ArrayLike, b: ArrayLike) -> Array:
    return _arithmetic("mul", "bit_and", a, b)


def divide(a: ArrayLike, b: ArrayLike) -> Array:
    values = [operand(a), operand(b)]
    dtype = common_dtype(values)
    return apply("div", [convert(x, dtype if dtype.kind == "f" else FLOAT64) for x in values])


def arctan2(y: ArrayLike, x: ArrayLike) -> Array:
    return apply("atan2", [convert(part, inexact(part.dtype)) for part in promoted((y, x))])


def power(a: ArrayLike, b: ArrayLike) -> Array:
    """As in NumPy, the Python exponents 2 and 0.5 mean a product and a square root."""
    if type(b) in (int, float) and b in (2, 0.5):
        base = operand(a)
        x = convert(base, common_dtype([base, b]))
        return x * x if b == 2 else sqrt(x)
    return _on_numbers("pow", a, b)


def square(x: ArrayLike) -> Array:
    return multiply(x, x)


def abs(x: ArrayLike) -> Array:
    array = asarray(x)
    return array if array.dtype == BOOL else apply("abs", [array])


def floor(x: ArrayLike) -> Array:
    """Integers stay integers."""
    array = asarray(x)
    return apply("floor", [array]) if array.dtype.kind == "f" else array


def isnan(x: ArrayLike) -> Array:
    array = asarray(x)
    return apply("is_nan", [array]) if array.dtype.kind == "f" else full(array.shape, False)


def isfinite(x: ArrayLike) -> Array:
    array = asarray(x)
    return apply("is_finite", [array]) if array.dtype.kind == "f" else full(array.shape, True)


def clip(x: ArrayLike, min: "ArrayLike | None" = None, max: "ArrayLike | None" = None) -> Array:
    """Where the bounds cross, `max` wins."""
    result, *bounds = promoted([asarray(x), *(bound for bound in (min, max) if bound is not None)])
    if min is not None:
        result = maximum(result, bounds[0])
    return result if max is None else minimum(result, bounds[-1])


def where(condition: ArrayLike, x: ArrayLike, y: ArrayLike) -> Array:
    """Both `x` and `y` are computed. `ls.cond` runs only one side."""
    return apply("where", [asarray(condition, BOOL), *promoted((x, y))])


def add_n(terms: Iterable[ArrayLike]) -> Array:
    """The sum of arrays of one shape: neighbours are added in pairs, level by level, and an odd one is carried up."""
    arrays = promoted(map(snapshot, terms))
    if not arrays:
        raise Invalid("add_n needs at least one term")
    return apply("add_n", arrays)


def subtract(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("sub", a, b)


def minimum(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("minimum", a, b)


def maximum(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("maximum", a, b)


def bitwise_and(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("bit_and", a, b)


def bitwise_or(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("bit_or", a, b)


def bitwise_xor(a: ArrayLike, b: ArrayLike) -> Array:
    return _binary("bit_xor", a, b)


def floor_divide(a: ArrayLike, b: ArrayLike) -> Array:
    return _on_numbers("floor_div", a, b)


def mod(a: ArrayLike, b: ArrayLike) -> Array:
    return _on_numbers("mod", a, b)


def less(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("less", a, b)


def less_equal(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("less_equal", a, b)


def greater(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("greater", a, b)


def greater_equal(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("greater_equal", a, b)


def equal(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("equal", a, b)


def not_equal(a: ArrayLike, b: ArrayLike) -> Array:
    return _compare("not_equal", a, b)


def logical_and(a: ArrayLike, b: ArrayLike) -> Array:
    return bitwise_and(asarray(a, BOOL), asarray(b, BOOL))


def logical_or(a: ArrayLike, b: ArrayLike) -> Array:
    return bitwise_or(asarray(a, BOOL), asarray(b, BOOL))


def logical_not(x: ArrayLike) -> Array:
    return invert(asarray(x, BOOL))


def negative(x: ArrayLike) -> Array:
    return apply("neg", [asarray(x)])


def sign(x: ArrayLike) -> Array:
    return apply("sign", [asarray(x)])


def invert(x: ArrayLike) -> Array:
    return apply("bit_not", [asarray(x)])


def sqrt(x: ArrayLike) -> Array:
    return _on_floats("sqrt", x)


def exp(x: ArrayLike) -> Array:
    return _on_floats("exp", x)


def tanh(x: ArrayLike) -> Array:
    return _on_floats("tanh", x)


def sin(x: ArrayLike) -> Array:
    return _on_floats("sin", x)


def cos(x: ArrayLike) -> Array:
    return _on_floats("cos", x)


def log1p(x: ArrayLike) -> Array:
    return _on_floats("log1p", x)


def logarithm(x: ArrayLike) -> Array:
    return _on_floats("log", x)


def expm1(x: ArrayLike) -> Array:
    return _on_floats("expm1", x)


def log2(x: ArrayLike) -> Array:
    return _on_floats("log2", x)


def log10(x: ArrayLike) -> Array:
    return _on_floats("log10", x)


def left_shift(x: ArrayLike, count: ArrayLike) -> Array:
    return _on_numbers("shift_left", x, count)


def right_shift(x: ArrayLike, count: ArrayLike) -> Array:
    return _on_numbers("shift_right", x, count)


def tan(x: ArrayLike) -> Array:
    return _on_floats("tan", x)


def arcsin(x: ArrayLike) -> Array:
    return _on_floats("asin", x)


def arccos(x: ArrayLike) -> Array:
    return _on_floats("acos", x)


def arctan(x: ArrayLike) -> Array:
    return _on_floats("atan", x)


def cbrt(x: ArrayLike) -> Array:
    return _on_floats("cbrt", x)


def erf(x: ArrayLike) -> Array:
    return _on_floats("erf", x)


def erfc(x: ArrayLike) -> Array:
    return _on_floats("erfc", x)


def lgamma(x: ArrayLike) -> Array:
    """The logarithm of the gamma function's magnitude."""
    return _on_floats("lgamma", x)
