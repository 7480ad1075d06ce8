"""Saad and Schultz's restarted GMRES. The basis is the rows of one array."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from .._base.arguments import integer
from .._base.dtypes import INT64, real_dtype
from .._composed.decompositions import qr
from .._composed.elementwise import squared_size
from .._composed.matrices import eye
from .._operations.elementwise import equal, minimum, sqrt, where
from .._operations.shapes import arange, ones, pad, zeros
from .._program.control import cond
from .._storage.complex_numbers import as_real_matrix, from_real_rows
from .._symbolic.array import Array, ArrayLike
from ..errors import Invalid
from ..linalg import solve_triangular
from ._cycle import Cycle, Progress, Stage
from ._operators import Map, Preconditioner, inner, ratio, vdot
from ._restarts import Info, choose, solve
from ._scales import length as length_of
from ._trail import Trail

# From the number of a column and a state: the column down to its diagonal, the element below that, and the next state.
Arnoldi: TypeAlias = Callable[[Array, Any], tuple[Array, Array, Any]]


class _Classic(NamedTuple):
    basis: Array
    scales: Array  # They give the basis's rows length 1.
    u: Array  # The next row.
    size: Array  # Of `u`.


class _Single(NamedTuple):
    basis: Array
    scales: Array
    w: Array  # The product of the last row.
    size: Array  # Of `w`, with that row's scale.
    h: Array  # Its projections.
    columns: Array
    overlaps: Array  # The rows' products with one another.
    errors: Array  # Row i says how many times each step's rounding is in row i's product.


def _projections(basis: Array, w: Array) -> Array:
    """Conjugating the vector twice spares the basis."""
    return (basis @ w.conj()).conj()


def _classic(product: Map, r: Array, length: int) -> tuple[Arnoldi, Any]:
    """Classical Gram-Schmidt: one sum for the projections, and one for the length of what is left."""

    def step(j: Array, state: _Classic) -> tuple[Array, Array, _Classic]:
        v = state.u * ratio(1, state.size)
        basis, w = state.basis.at[j].set(v), product(v)
        h = _projections(basis, w)
        u = w - h @ basis
        size = sqrt(inner(u, u))
        return h, size, state._replace(basis=basis, u=u, size=size)

    real = real_dtype(r.dtype)
    return step, _Classic(zeros((length + 1, len(r)), r.dtype), ones(length + 1, real), r, ones((), real))


def _single(product: Map, r: Array, length: int) -> tuple[Arnoldi, Any]:
    """Modified Gram-Schmidt with one sum, after Swirydowicz, Langou, Ananthan, Yang and Thomas.

    It also reads the basis only once: `w` is multiplied before it is projected, and the earlier columns say what that
    adds to its product. Their rounding is then passed on, so a step that would magnify it too much projects first.
    See journal/solvers.md.
    """
    places, most_growth = arange(length + 1), float(np.finfo(r.dtype).eps) ** -0.2

    def step(j: Array, state: _Single) -> tuple[Array, Array, _Single]:
        basis, scales, w, size, h, columns, overlaps, errors = state
        is_next = equal(places, j + 1)
        inherited = where(is_next, size, -h @ errors)
        defers = inner(inherited, inherited) < most_growth**2 * (size * size - inner(h, h))
        per_scale, factor = ratio(1, scales[j]), ratio(scales[j], size)
        weights, known = per_scale * h * scales, per_scale * (h @ columns) * scales
        t = cond(defers, lambda: w, lambda: w - weights @ basis)
        z = product(t)

        def measured(u: Array, w: Array) -> tuple[Array, ...]:
            u, w = factor * u, factor * w
            return u, w, basis @ u.conj(), _projections(basis, w), inner(u, u), vdot(u, w), inner(w, w)

        u, w, on_u, on_w, uu, uw, ww = cond(
            defers, lambda: measured(t - weights @ basis, z - weights[j] * t - known @ basis), lambda: measured(t, z))
        scale, below = ratio(1, sqrt(uu)), sqrt(uu) * size
        scales = where(is_next, scale, scales)
        overlaps = overlaps.at[j + 1].set(scale * scales * on_u)
        projections = scale * scales * where(is_next, uw, on_w)
        return h, below, _Single(
            basis.at[j + 1].set(u), scales, w, scale * sqrt(ww),
            solve_triangular(overlaps, projections, lower=True, unit_diagonal=True),
            columns.at[j].set(where(is_next, below, h)), overlaps,
            errors.at[j + 1].set(where(defers, inherited * ratio(1, below), is_next)),
        )

    w, square = product(r), zeros((length + 1, length + 1), r.dtype)
    first = equal(places, 0).astype(real_dtype(r.dtype))
    basis, errors = pad(r[None], [(0, length), (0, 0)]), square.at[0].set(first)
    return step, _Single(basis, first, w, sqrt(inner(w, w)), first * vdot(r, w), square, square, errors)


def _flexible(A: Map, M: Map, r: Array, length: int) -> tuple[Arnoldi, Any]:
    """Saad's: it keeps what `M` makes of each row, so `M` needn't be linear. It projects twice."""

    def step(j: Array, state: tuple[Array, Array, Array]) -> tuple[Array, Array, tuple[Array, Array, Array]]:
        basis, directions, v = state
        basis, z = basis.at[j].set(v), M(v)
        w = A(z)
        h = _projections(basis, w)
        u = w - h @ basis
        again = _projections(basis, u)
        u = u - again @ basis
        size = sqrt(inner(u, u))
        return h + again, size, (basis, directions.at[j].set(z), u * ratio(1, size))

    return step, (zeros((length + 1, len(r)), r.dtype), zeros((length, len(r)), r.dtype), r)


def _nearest_to_first_axis(matrix: Array) -> Array:
    """The weights of its columns."""
    if matrix.dtype.kind == "c":
        return from_real_rows(_nearest_to_first_axis(as_real_matrix(matrix))[:, None])[:, 0]
    q, r = qr(matrix)
    return solve_triangular(r, q[0])


def _least_squares(cycle: Cycle, arnoldi: Arnoldi, first: Any, length: int) -> tuple[Array, Any, Progress]:
    """Builds a basis. Gives the weights of its rows, and Arnoldi's last state."""
    dtype, places = cycle.r.dtype, arange(length + 1)

    def step(state: Any, _: Trail) -> tuple[Any, Array, Array]:
        # `normal` is orthogonal to the columns so far, so its first element is the least residual that they allow.
        j, columns, normal, inside = state
        h, below, inside = arnoldi(j, inside)
        along, is_next = (normal * h).sum(), equal(places, j + 1)
        size = sqrt(squared_size(along) + below * below)
        is_stuck = equal(size, 0)
        normal = where(is_stuck, normal, where(is_next, along, -below * normal) / size)
        columns = columns.at[j].set(where(is_next, where(is_stuck, 1, below), where(is_stuck, 0, h)))
        return (j + 1, columns, normal, inside), squared_size(normal[0]), is_stuck

    # A column that is never reached keeps a lone 1, and so gets no weight.
    state = zeros((), INT64), eye(length, length + 1, 1, dtype=dtype), eye(length + 1, dtype=dtype)[0], first
    state, progress = cycle._replace(limit=minimum(cycle.limit, cycle.iterations + length)).iterate(step, state)
    return _nearest_to_first_axis(state[1].T), state[3], progress


def _flat(function: Map, like: Array) -> Map:
    return lambda v: function(v.reshape(like.shape)).ravel()


def _from_right(cycle: Cycle, start: Callable[..., tuple[Arnoldi, Any]], restart: int) -> tuple[Array, Progress]:
    length = max(min(restart, cycle.r.size), 1)
    arnoldi, first = start(_flat(lambda v: cycle.A(cycle.M(v)), cycle.r), cycle.r.ravel(), length)
    weights, last, progress = _least_squares(cycle, arnoldi, first, length)
    return cycle.M(((weights * last.scales[:length]) @ last.basis[:length]).reshape(cycle.r.shape)), progress


def _from_left(cycle: Cycle, restart: int) -> tuple[Array, Progress]:
    """As SciPy's and PETSc's. `M` undoes the units of the rows, which may make the plain residual a bad guide."""
    size = length_of(z := cycle.M(cycle.r))
    left = cycle._replace(A=lambda v: cycle.M(cycle.A(v)), M=lambda v: v, r=z * ratio(1, size))
    correction, progress = _from_right(left, _single, restart)
    return size * correction, progress


def _flexibly(cycle: Cycle, restart: int) -> tuple[Array, Progress]:
    length = max(min(restart, cycle.r.size), 1)
    arnoldi, first = _flexible(_flat(cycle.A, cycle.r), _flat(cycle.M, cycle.r), cycle.r.ravel(), length)
    weights, (_, directions, _), progress = _least_squares(cycle, arnoldi, first, length)
    return (weights @ directions).reshape(cycle.r.shape), progress


def gmres(
    A: Any, b: ArrayLike, x0: ArrayLike | None = None, *, rtol: ArrayLike = 1e-5, atol: ArrayLike = 0.0,
    maxiter: ArrayLike | None = None, M: Any = None, throw: bool = True, variant: str = "single",
    log: str | None = None, restart: int = 30,
) -> tuple[Array, Info]:
    """Solves `A @ x = b` for any square `A`. It keeps `restart` vectors. See docs/researchers/solvers.md."""
    if (length := integer(restart, "restart")) < 1:
        raise Invalid(f"restart must be 1 or more, but is {length}")
    start = choose({"classic": _classic, "single": _single}, variant, "gmres")
    may_be_nonlinear = callable(M) and not isinstance(M, Preconditioner)
    stages = [Stage(functools.partial(_from_right, start=start, restart=length), may_drift=start is _classic,
                    may_stall=M is not None, needs_linear_m=may_be_nonlinear)]
    if may_be_nonlinear:
        stages.append(Stage(functools.partial(_flexibly, restart=length), may_stall=True))
    elif start is _classic:  # For where its basis decays.
        stages.append(Stage(functools.partial(_from_right, start=_single, restart=length), may_stall=M is not None))
    if M is not None:
        stages.append(Stage(functools.partial(_from_left, restart=length), is_from_left=True))
    return solve(stages, "gmres", A, b, x0, rtol, atol, maxiter, M, throw, log, keeps_a_basis=True)
