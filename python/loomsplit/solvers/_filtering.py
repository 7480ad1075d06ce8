"""A better guess for many eigenvectors, by Zhou and Saad's Chebyshev filters.

A step of LOBPCG has thirty dense products for one with the matrix. A filter has a few for each twenty of those.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from .. import random
from .._base.dtypes import INT64
from .._composed.decompositions import eigh
from .._composed.elementwise import arccosh
from .._composed.matrices import eye
from .._operations.elementwise import clip, isfinite, sqrt, where
from .._operations.shapes import concatenate, full, zeros
from .._program.control import fori_loop, while_loop
from .._symbolic.array import Array
from ..linalg import cholesky, solve_triangular
from ._operators import Map

_MOST_DEGREE = 40
_LEAST_GAIN = 0.95  # Of a pass, in the greatest residual. After so many in a row that gain less, LOBPCG takes over.
_MOST_SETBACKS = 3


def filtered(
    product: Map, vectors: Array, allowed: Callable[[Array], Array], limit: Array, report: Callable[[Array], None]
) -> tuple[Array, Array]:
    """Vectors nearer to those of the least eigenvalues, and the passes that it took. The given ones are orthonormal.

    No eigenvalue's magnitude is above 1. `allowed` gives the residuals that will do for some eigenvalues.
    """
    (size, count), dtype = vectors.shape, vectors.dtype
    eps = float(np.finfo(dtype).eps)

    def rotated(block: Array) -> tuple[Array, Array, Array]:
        """The Ritz values and vectors, and the residuals of the wanted ones."""
        weights = solve_triangular(cholesky(block.T @ block), eye(block.shape[1], dtype=dtype), lower=True).T
        values, turn = eigh(weights.T @ (block.T @ product(block)) @ weights)
        block = block @ (weights @ turn)
        left = product(block) - values * block
        return values, block, sqrt((left * left).sum(0))[:count]

    def improve(state: Any) -> Any:
        passes, setbacks, least, values, block, _ = state
        centre, radius = (1 + values[-1]) / 2, (1 - values[-1]) / 2

        def shifted(x: Array) -> Any:
            return (product(x) - centre * x) * (1 / radius)

        def twice(_: Array, pair: Any) -> Any:
            older = 2 * shifted(pair[1]) - pair[0]
            return older, 2 * shifted(older) - pair[1]

        # The lowest vector must not outgrow the others so far that their Gram matrix is singular.
        degree = np.log(0.01 / eps) / 2 / arccosh((centre - values[0]) / radius)
        pairs = clip(where(isfinite(degree), degree, 0), 2, _MOST_DEGREE).astype(INT64) // 2
        found = rotated(fori_loop(0, pairs, twice, (block, shifted(block)), name="lobpcg_filter")[1])
        report(worst := found[2].max())
        gains, is_sound = worst < _LEAST_GAIN * least, isfinite(worst)
        setbacks = where(is_sound, where(gains, 0, setbacks + 1), _MOST_SETBACKS)
        kept = [where(is_sound, new, old) for new, old in zip(found, state[3:])]
        return passes + 1, setbacks, where(gains, worst, least), *kept

    def goes_on(state: Any) -> Any:
        passes, setbacks, _, values, _, residuals = state
        return (residuals > allowed(values[:count])).any() & (setbacks < _MOST_SETBACKS) & (passes < limit)

    # Spare vectors widen the gap after the last wanted one.
    spares = random.uniform(random.key(1), (size, count // 3), dtype, -1, 1) * size**-0.5
    start = zeros((), INT64), zeros((), INT64), full((), np.inf, dtype), *rotated(concatenate([vectors, spares], 1))
    passes, *_, block, residuals = while_loop(goes_on, improve, start, name="lobpcg_filters")
    return where(isfinite(residuals.max()), block[:, :count], vectors), passes
