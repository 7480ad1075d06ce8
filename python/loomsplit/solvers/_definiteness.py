"""Whether a symmetric operator is positive definite, by conjugate gradients with noise for a right side.

While every direction has a positive curvature, the residual's part along a negative eigenvector can only grow. So once
the whole residual is far below the part that noise has along any one vector, there is no such eigenvector.
"""

from collections.abc import Callable
from typing import Any

from .._base.dtypes import FLOAT64, INT64
from .._operations.elementwise import isfinite
from .._operations.reductions import sum
from .._operations.shapes import ones, zeros, zeros_like
from .._program.control import while_loop
from .._symbolic.array import Array
from ._operators import Map, ratio
from ._scales import shrinker

_RISK = 1e-4  # Roughly the chance to overlook an eigenvalue just below zero. A lower one grows, and is seen sooner.


def is_definite(
    product: Map, precondition: Map, confined: Map, noise: Array, size: Callable[[Array], Array], limit: Array
) -> tuple[Array, Array]:
    """Whether `limit` steps showed it, and how many were taken.

    It holds for the subspace that `precondition` maps into, and to which `confined` restricts a residual. In the units
    of `size`, the elements of `noise` are uniform from -1 to 1.
    """
    first = confined(noise)
    scale = shrinker(precondition(first))

    def dot(a: Array, b: Array) -> Array:
        return sum(a.astype(FLOAT64) * b.astype(FLOAT64))

    def step(state: Any) -> Any:
        steps, residual, direction, last_energy, *_ = state
        correction = precondition(residual) * scale
        energy = dot(correction, residual)
        direction = correction + ratio(energy, last_energy).astype(noise.dtype) * direction
        change = product(direction)
        curvature = dot(direction, change)
        residual = confined(residual - ratio(energy, curvature).astype(noise.dtype) * change)
        return steps + 1, residual, direction, energy, curvature, size(residual).max()

    def goes_on(state: Any) -> Array:
        steps, *_, curvature, left = state
        goes: Array = (curvature > 0) & isfinite(left) & (left > _RISK) & (steps < limit)
        return goes

    one = ones((), FLOAT64)
    start = zeros((), INT64), first, zeros_like(first), one, one, size(first).max()
    steps, *_, curvature, left = while_loop(goes_on, step, start, name="lobpcg_check")
    return (curvature > 0) & (left <= _RISK), steps
