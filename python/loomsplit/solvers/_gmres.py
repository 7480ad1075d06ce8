"""Saad and Schultz's restarted GMRES, preconditioned from the right. The basis is the rows of one array."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, TypeAlias

from .._arguments import integer
from .._array import Array, ArrayLike
from .._composed.decompositions import qr
from .._composed.matrices import eye
from .._control import cond
from .._dtypes import INT64
from .._elementwise import equal, minimum, sqrt, where
from .._shapes import arange, pad, zeros
from ..errors import Invalid
from ..linalg import solve_triangular
from ._operators import Map, inner, ratio
from ._restarts import Cycle, Info, Progress, choose, solve

# From the number of a column and a state, which starts with the basis: the column down to its diagonal, the element
# below that, and the next state.
Arnoldi: TypeAlias = Callable[[Array, Any], tuple[Array, Array, Any]]

_ROWS_AT_A_TIME = 4


def _on_rows(last: Array, basis: Array, function: Callable[[Array], Any]) -> Any:
    """`function` of the rows up to `last`. Shapes are static, so it also gets a few more, which are zero."""

    def among(counts: list[int]) -> Any:
        if len(counts) == 1:
            return function(basis[:counts[0]])
        fewer, more = counts[:len(counts) // 2], counts[len(counts) // 2:]
        return cond(last < fewer[-1], lambda: among(fewer), lambda: among(more))

    step = max(_ROWS_AT_A_TIME, len(basis) // 16)
    return among([*range(step, len(basis) - step // 2, step), len(basis)])


def _widened(x: Array, length: int) -> Array:
    return pad(x, (0, length - len(x)))


def _classic(product: Map, r: Array, length: int) -> tuple[Arnoldi, Any]:
    """Classical Gram-Schmidt: one sum for the projections, and one for the length of what is left."""

    def step(j: Array, state: Any) -> tuple[Array, Array, Any]:
        basis, u, size = state
        v = u * ratio(1, size)
        basis, w = basis.at[j].set(v), product(v)

        def projected(rows: Array) -> tuple[Array, Array, Array]:
            h = rows @ w
            u = w - h @ rows
            return _widened(h, length + 1), u, sqrt(inner(u, u))

        h, u, size = _on_rows(j, basis, projected)
        return h, size, (basis, u, size)

    return step, (zeros((length, len(r)), r.dtype), r, zeros((), r.dtype) + 1)


def _single(product: Map, r: Array, length: int) -> tuple[Arnoldi, Any]:
    """Modified Gram-Schmidt with one sum, after Swirydowicz, Langou, Ananthan, Yang and Thomas.

    A vector is multiplied before its length is known. `overlaps` has the products of the basis's rows.
    """
    places = arange(length + 1)

    def step(j: Array, state: Any) -> tuple[Array, Array, Any]:
        basis, overlaps, w, scale, h = state
        u = _on_rows(j, basis, lambda rows: scale * w - h[:len(rows)] @ rows)
        w = product(u)

        def measured(rows: Array) -> tuple[Array, ...]:
            return _widened(rows @ u, length + 1), _widened(rows @ w, length + 1), inner(u, u), inner(u, w)

        on_u, on_w, uu, uw = _on_rows(j, basis, measured)
        size = sqrt(uu)
        scale = ratio(1, size)
        overlaps = overlaps.at[j + 1].set(scale * on_u)
        projections = scale * where(equal(places, j + 1), scale * uw, on_w)
        following = solve_triangular(overlaps, projections, lower=True, unit_diagonal=True)
        return h, size, (basis.at[j + 1].set(scale * u), overlaps, w, scale, following)

    w, basis = product(r), pad(r[None], [(0, length), (0, 0)])
    overlaps, one = zeros((length + 1, length + 1), r.dtype), zeros((), r.dtype) + 1
    return step, (basis, overlaps, w, one, _widened(inner(r, w)[None], length + 1))


def _gmres(cycle: Cycle, start: Callable[..., tuple[Arnoldi, Any]], restart: int) -> tuple[Array, Progress]:
    shape, dtype, length = cycle.r.shape, cycle.r.dtype, max(min(restart, cycle.r.size), 1)
    arnoldi, first = start(lambda v: cycle.A(cycle.M(v.reshape(shape))).ravel(), cycle.r.ravel(), length)
    places = arange(length + 1)

    def step(state: Any) -> tuple[Any, Array, Array]:
        # `normal` is orthogonal to the columns so far, so its first element is the least residual that they allow.
        j, columns, normal, inside = state
        h, below, inside = arnoldi(j, inside)
        along, is_next = inner(normal, h), equal(places, j + 1)
        size = sqrt(along * along + below * below)
        is_stuck = equal(size, 0)
        normal = where(is_stuck, normal, where(is_next, along, -below * normal) / size)
        columns = columns.at[j].set(where(is_next, where(is_stuck, 1, below), where(is_stuck, 0, h)))
        return (j + 1, columns, normal, inside), normal[0] * normal[0], is_stuck

    # A column that is never reached keeps a lone 1, and so gets no weight.
    state = zeros((), INT64), eye(length, length + 1, 1, dtype=dtype), eye(length + 1, dtype=dtype)[0], first
    state, progress = cycle._replace(limit=minimum(cycle.limit, cycle.iterations + length)).iterate(step, state)
    q, r = qr(state[1].T)
    weights = solve_triangular(r, q[0])
    return cycle.M((weights @ state[3][0][:length]).reshape(shape)), progress


def gmres(
    A: Any, b: ArrayLike, x0: ArrayLike | None = None, *, rtol: ArrayLike = 1e-5, atol: ArrayLike = 0.0,
    maxiter: ArrayLike | None = None, M: Any = None, throw: bool = True, variant: str = "single",
    log: str | None = None, restart: int = 30,
) -> tuple[Array, Info]:
    """Solves `A @ x = b` for any square `A`. It keeps `restart` vectors. See docs/solvers.md."""
    if (length := integer(restart, "restart")) < 1:
        raise Invalid(f"restart must be 1 or more, but is {length}")
    start = choose({"classic": _classic, "single": _single}, variant, "gmres")
    method = functools.partial(_gmres, start=start, restart=length)
    return solve(method, "gmres", A, b, x0, rtol, atol, maxiter, M, throw, log)
