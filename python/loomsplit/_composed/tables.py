"""Looking values up in sorted tables."""

from __future__ import annotations

import math

from .._base.dtypes import FLOAT64, expect_real
from .._operations.effects import check
from .._operations.elementwise import equal, isfinite, isnan, maximum, where
from .._operations.reductions import argsort
from .._operations.shapes import concatenate, pad
from .._symbolic.array import Array, ArrayLike, apply, asarray, from_parts, hoisted, promoted
from ..errors import Invalid


def searchsorted(a: ArrayLike, v: ArrayLike, side: str = "left", sorter: ArrayLike | None = None) -> Array:
    if side not in ("left", "right"):
        raise Invalid(f"side must be 'left' or 'right', but is {side!r}")
    table, values = promoted((asarray(a), asarray(v)))
    if sorter is not None and (order := asarray(sorter)).shape != table.shape:
        raise Invalid(f"searchsorted needs a sorter of the shape of {table!r}, but got {order!r}")
    if sorter is not None:
        check(order >= 0, "searchsorted's sorter has a negative index")
    return apply("searchsorted", [table if sorter is None else table.take(sorter, 0), values], [side == "right"])


def _interpolated(x: Array, knots: Array, values: Array, left: Array, right: Array) -> Array:
    def of_intervals() -> tuple[Array, Array]:
        """Their slopes, and their values if they start at an infinity."""
        slopes = (values[1:] - values[:-1]) / (knots[1:] - knots[:-1])
        from_the_end = values[1:] - slopes * where(isfinite(knots[1:]), 1.0, math.inf)
        check(~isnan(knots).any(), "interp met NaN in xp, where NumPy's answer depends on the order of the points")
        return pad(slopes, (0, 1)), pad(where(equal(values[1:], values[:-1]), values[1:], from_the_end), (0, 1))

    slopes, limits = hoisted(of_intervals, knots, values)
    passed = searchsorted(knots, x, "right")
    at = maximum(passed - 1, 0)
    knot, value = knots.take(at), values.take(at)
    between = slopes.take(at) * (x - knot) + value
    between = where(equal(passed, len(knots)), right, where(isnan(between), limits.take(at), between))
    found = where(equal(x, knot), value, where(equal(passed, 0), left, between))
    return where(isnan(x), math.nan, found) if len(knots) > 1 else where(isnan(x), value, found)


def interp(
    x: ArrayLike, xp: ArrayLike, fp: ArrayLike, left: ArrayLike | None = None, right: ArrayLike | None = None,
    period: ArrayLike | None = None,
) -> Array:
    """As NumPy's, it works in `float64`, and trusts `xp` to rise."""
    for given in (x, xp):
        expect_real(asarray(given).dtype, "interp")
    points, knots, values = asarray(x, FLOAT64), asarray(xp), asarray(fp)
    if knots.ndim != 1 or knots.shape != values.shape or not knots.size:
        raise Invalid(f"interp needs an xp and an fp of one shape [n], but got {knots!r} and {values!r}")
    knots = hoisted(lambda: knots.astype(FLOAT64), knots)
    if period is not None:
        if not isinstance(period, Array) and period == 0:
            raise Invalid("the period of interp can't be 0")
        turn, left, right = abs(asarray(period, FLOAT64)), None, None
        points, order = points % turn, argsort(knots := knots % turn)
        knots, values = knots.take(order), values.take(order)
        knots = concatenate([knots[-1:] - turn, knots, knots[:1] + turn])
        values = concatenate([values[-1:], values, values[:1]])

    def of_part(part: str) -> Array:
        def table() -> tuple[Array, Array, Array]:
            return (wide := getattr(values, part).astype(FLOAT64)), wide[0], wide[-1]

        wide, *ends = hoisted(table, values)
        ends = [end if own is None else getattr(asarray(own), part) for end, own in zip(ends, (left, right))]
        return _interpolated(points, knots, wide, *ends)

    return from_parts(of_part("real"), of_part("imag")) if values.dtype.kind == "c" else of_part("real")
