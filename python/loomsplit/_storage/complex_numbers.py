"""Complex operations, as operations on the two parts. The graph joins those only where a value leaves it."""

import math
from collections.abc import Callable, Sequence
from typing import Any

from .._base.dtypes import BOOL
from .._composed import blocked
from .._composed.elementwise import arcsinh, copysign, cosh, hypot, isinf, sinh, turned
from .._composed.matrices import diagonal, eye
from .._operations.elementwise import (
    abs, arcsin, arctan2, conj, cos, equal, exp, expm1, isfinite, isnan, log1p, logarithm, maximum, minimum, sin, sqrt,
    tanh, where,
)
from .._operations.shapes import reshape, stack
from .._symbolic.array import Array, apply, from_parts, is_known_real, parts
from ..errors import InvalidType

# These do the same to each part.
_LINEAR = {
    "add", "add_n", "broadcast", "concatenate", "cumsum", "dynamic_slice", "dynamic_update_slice", "neg", "pad",
    "reshape", "scatter", "scatter_add", "segment_sum", "shard", "slice", "sparse_diagonal", "sub", "sum", "take",
    "take_along_axis", "tally", "transpose", "where",
}
# Sums of products of their last two operands.
_PRODUCTS = {"matmul", "spmv", "spmv_transposed"}
_FAR = 2.0**40  # From here on, the inverse functions have their limiting forms.


def _on_each_part(op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    both = [parts(x) if x.dtype.kind == "c" else (x, x) for x in operands]
    return from_parts(*(apply(op, some, attrs) for some in zip(*both)))


def _product(op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    """A real factor, such as the matrix of most problems, saves half the work."""
    *others, x, y = operands
    (a, b), (c, d) = parts(x), parts(y)

    def times(left: Array, right: Array) -> Array:
        return apply(op, [*others, left, right], attrs)

    if is_known_real(x):
        return from_parts(times(a, c), times(a, d))
    if is_known_real(y):
        return from_parts(times(a, c), times(b, c))
    return from_parts(times(a, c) - times(b, d), times(a, d) + times(b, c))


def _multiply(x: Array, y: Array) -> Array:
    (a, b), (c, d) = parts(x), parts(y)
    return from_parts(a * c - b * d, a * d + b * c)


def _divide(x: Array, y: Array) -> Array:
    """By Smith's method, which squares nothing and so doesn't overflow early."""
    (a, b), (c, d) = parts(x), parts(y)
    is_flat, is_zero = abs(c) >= abs(d), y == 0
    long, short = where(is_flat, c, d), where(is_flat, d, c)
    slope = short / long
    size = where(is_zero, 0, long + short * slope)
    real = where(is_zero, a, where(is_flat, a + b * slope, a * slope + b))
    imag = where(is_zero, b, where(is_flat, b - a * slope, b * slope - a))
    return from_parts(real / size, imag / size)


def _sign(z: Array) -> Array:
    """Scaled first, since the magnitude may overflow, or be a subnormal number with few digits."""
    long = maximum(*map(abs, parts(z)))
    a, b = (where(isinf(part), copysign(1, part), part / long) for part in parts(z))
    size = sqrt(a * a + b * b)
    return where(long == 0, 0, from_parts(a / size, b / size))


def _times_unless_zero(factor: Array, wave: Array) -> Array:
    """A sine of zero stays zero, though the factor has overflowed."""
    return where(wave == 0, wave, factor * wave)


def _exp(z: Array) -> Array:
    a, b = parts(z)
    size, b = exp(a), where((a == -math.inf) & ~isfinite(b), 0, b)
    return from_parts(size * cos(b), _times_unless_zero(size, sin(b)))


def _expm1(z: Array) -> Array:
    a, b = parts(z)
    return from_parts(expm1(a) * cos(b) - 2 * sin(b / 2) ** 2, _times_unless_zero(exp(a), sin(b)))


def _log(z: Array) -> Array:
    a, b = parts(z)
    long, short = maximum(abs(a), abs(b)), minimum(abs(a), abs(b))
    near_one = log1p((long - 1) * (long + 1) + short * short) / 2
    far = logarithm(long) + where(isfinite(long) & (long > 0), log1p((short / long) ** 2) / 2, 0)
    return from_parts(where((long > 0.5) & (long < 2), near_one, far), arctan2(b, a))


def _log1p(z: Array) -> Array:
    a, b = parts(z)
    far, angle = parts(_log(from_parts(1 + a, b)))
    return from_parts(where(maximum(abs(a), abs(b)) < 0.5, log1p(a * (2 + a) + b * b) / 2, far), angle)


def _sqrt(z: Array) -> Array:
    """Only the larger part is a root. The other comes by a division, in which nothing cancels."""
    a, b = parts(z)
    is_large = maximum(abs(a), abs(b)) > 1
    scale = where(is_large, 2.0**-2, 2.0**54).astype(a.dtype)
    root = sqrt((abs(a * scale) + hypot(a * scale, b * scale)) / 2) * where(is_large, 2.0, 2.0**-27).astype(a.dtype)
    other = where(isinf(b), math.inf, where(root == 0, 0, abs(b) / (2 * root)))
    root = where(isinf(b), math.inf, root)
    return from_parts(where(a < 0, other, root), copysign(where(a < 0, root, other), b))


def _power(base: Array, exponent: Array) -> Array:
    of_zero = where(parts(exponent)[0] > 0, 0, complex(math.nan, math.nan)).astype(base.dtype)
    return where(exponent == 0, 1, where(base == 0, of_zero, exp(exponent * logarithm(base))))


def _sin(z: Array) -> Array:
    a, b = parts(z)
    return from_parts(_times_unless_zero(cosh(b), sin(a)), cos(a) * sinh(b))


def _cos(z: Array) -> Array:
    a, b = parts(z)
    return from_parts(cos(a) * cosh(b), -_times_unless_zero(sinh(b), sin(a)))


def _tanh(z: Array) -> Array:
    """Divided through by the square of `cosh(a)`, which may overflow."""
    a, b = parts(z)
    t, shrink, b = tanh(a), 1 / cosh(a), where(isinf(a) & ~isfinite(b), 0, b)
    size = t * t + (cos(b) * shrink) ** 2
    return from_parts(t / size, sin(b) * cos(b) * shrink * shrink / size)


def _roots_beside_one(z: Array) -> tuple[Array, Array]:
    """Of `1 - z` and `1 + z`. From Kahan, "Branch cuts for complex elementary functions" (1987), as are their uses."""
    a, b = parts(z)
    return sqrt(from_parts(1 - a, -b)), sqrt(from_parts(1 + a, b))


def _arcsin(z: Array) -> Array:
    (a, b), (less, more) = parts(z), _roots_beside_one(z)
    near = from_parts(arctan2(a, parts(less * more)[0]), arcsinh(parts(conj(less) * more)[1]))
    return where(abs(z) > _FAR, from_parts(arctan2(a, abs(b)), copysign(parts(_log(z))[0] + math.log(2), b)), near)


def _arccos(z: Array) -> Array:
    (a, b), (less, more) = parts(z), _roots_beside_one(z)
    angle = where(abs(z) > _FAR, arctan2(abs(b), a), 2 * arctan2(parts(less)[0], parts(more)[0]))
    return from_parts(angle, -parts(arcsin(z))[1])


def _arctan(z: Array) -> Array:
    a, b = parts(z)
    size, distance = abs(b), hypot(1 - abs(b), a)
    is_far = (distance > _FAR) & ~isnan(a)
    real = where(is_far, copysign(math.pi / 2, a), arctan2(2 * a, (1 - size) * (1 + size) - a * a) / 2)
    near, elsewhere = logarithm(hypot(1 + size, a)) - logarithm(distance), log1p(size / distance * 4 / distance) / 2
    return from_parts(real, copysign(where(distance < 0.5, near, where(isinf(distance), 0, elsewhere)) / 2, b))


def as_real_rows(z: Array) -> Array:
    """Each row becomes that of its real parts, and that of its imaginary parts."""
    *batch, rows, columns = z.shape
    return reshape(stack(parts(z), -2), (*batch, 2 * rows, columns))


def from_real_rows(x: Array) -> Array:
    return from_parts(x[..., ::2, :], x[..., 1::2, :])


def as_real_matrix(z: Array) -> Array:
    """What multiplies `as_real_rows(x)` as `z` multiplies `x`."""
    *batch, rows, columns = z.shape
    return reshape(stack([as_real_rows(z), as_real_rows(turned(z))], -1), (*batch, 2 * rows, 2 * columns))


def _cholesky(a: Array) -> Array:
    """With a real diagonal, the real matrix's factor is that of the complex one."""
    on_diagonal = eye(a.shape[-1], dtype=BOOL)
    if a.ndim < 2 or a.shape[-2] != a.shape[-1]:
        return apply("cholesky", [parts(a)[0]])  # Its rule says what is wrong.
    factor = from_real_rows(blocked.cholesky(as_real_matrix(where(on_diagonal, parts(a)[0], a)))[..., ::2])
    return where(on_diagonal, parts(factor)[0], factor)


def _solve_triangular(a: Array, b: Array, lower: int, unit_diagonal: int) -> Array:
    """Only with a real diagonal is the real matrix triangular."""
    if not unit_diagonal:
        pivots = diagonal(a, 0, -2, -1)[..., None]
        a, b = a / pivots, b / pivots
    a = where(eye(a.shape[-1], dtype=BOOL), 1, a)
    return from_real_rows(blocked.solve_triangular(as_real_matrix(a), as_real_rows(b), bool(lower), True))


def _equal(x: Array, y: Array) -> Array:
    (a, b), (c, d) = parts(x), parts(y)
    return equal(a, c) & equal(b, d)


def _scaled_log(base: float) -> Callable[[Array], Array]:
    return lambda z: from_parts(*(part / math.log(base) for part in parts(_log(z))))


_RULES: dict[str, Callable[..., Any]] = {
    "abs": lambda z: hypot(*parts(z)), "acos": _arccos, "asin": _arcsin, "atan": _arctan, "cholesky": _cholesky,
    "cos": _cos, "div": _divide, "equal": _equal, "exp": _exp, "expm1": _expm1,
    "is_finite": lambda z: isfinite(parts(z)[0]) & isfinite(parts(z)[1]),
    "is_nan": lambda z: isnan(parts(z)[0]) | isnan(parts(z)[1]),
    "log": _log, "log10": _scaled_log(10), "log1p": _log1p, "log2": _scaled_log(2), "mul": _multiply,
    "not_equal": lambda x, y: ~_equal(x, y), "pow": _power, "sign": _sign, "sin": _sin,
    "solve_triangular": _solve_triangular, "sqrt": _sqrt, "tan": lambda z: -turned(_tanh(turned(z))), "tanh": _tanh,
}


def spell_out(op: str, operands: Sequence[Array], attrs: Sequence[int]) -> Array:
    if op in _LINEAR:
        return _on_each_part(op, operands, attrs)
    if op in _PRODUCTS:
        return _product(op, operands, attrs)
    if op not in _RULES:
        raise InvalidType(f"{op} doesn't take complex numbers; give it x.real, x.imag or abs(x)")
    result: Array = _RULES[op](*operands, *attrs)
    return result
