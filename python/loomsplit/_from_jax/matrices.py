"""The LAPACK routines that Loomsplit has no kernel for, or none for complex or oblong matrices, written in JAX."""

import functools
from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax


def _batched(function: Callable[..., Any], ndim: int) -> Callable[..., Any]:
    """`ndim` is the number of axes that it expects its first operand to have."""

    def mapped(*operands: Any, **options: Any) -> Any:
        single: Callable[..., Any] = functools.partial(function, **options)
        for _ in range(operands[0].ndim - ndim):
            single = jax.vmap(single)
        return single(*operands)

    return mapped


def _tridiagonal_solve(lower: Any, diagonal: Any, upper: Any, b: Any, **_: Any) -> Any:
    """With partial pivoting. A row is its three entries from the current column on, and then its right sides."""
    zero = jnp.zeros(1, b.dtype)
    rows = jnp.column_stack([lower, diagonal, upper.at[-1].set(0), b])

    def advanced(row: Any) -> Any:
        return jnp.concatenate([row[1:3], zero, row[3:]])

    def eliminate(above: Any, below: Any) -> Any:
        swap = abs(below[0]) > abs(above[0])
        pivot, other = jnp.where(swap, below, above), jnp.where(swap, above, below)
        return advanced(other - other[0] / pivot[0] * pivot), pivot

    def substitute(later: Any, row: Any) -> Any:
        x = (row[3:] - row[1] * later[0] - row[2] * later[1]) / row[0]
        return (x, later[0]), x

    last, pivots = lax.scan(eliminate, advanced(rows[0]), rows[1:])
    pivots = jnp.vstack([pivots, last])
    x = lax.scan(substitute, (jnp.zeros_like(b[0]),) * 2, pivots, reverse=True)[1]
    return jnp.where((pivots[:, 0] == 0).any(), x * jnp.nan, x)  # As JAX does when LAPACK reports a zero pivot.


def _reflector(a: Any, k: Any) -> Any:
    rows = jnp.arange(len(a))
    return jnp.where(rows > k, a[:, k], (rows == k).astype(a.dtype))


def _reflected(a: Any, v: Any, scale: Any) -> Any:
    return a - jnp.outer(scale * v, v.conj() @ a)


def _reflection(column: Any, k: Any) -> Any:
    """What clears the column below row `k`: the vector there, the real number left in row `k`, and the scale."""
    rows, head = jnp.arange(len(column)), column[k]
    below = jnp.where(rows > k, column, 0)
    size = jnp.maximum(abs(head), abs(below).max())
    length = size * jnp.linalg.norm(abs(below.at[k].set(head)) / size)
    is_done = (below == 0).all() & (head.imag == 0)
    new_head = jnp.where(is_done, head, jnp.where(head.real < 0, length, -length))
    return jnp.where(is_done, 0, below / (head - new_head)), new_head, jnp.where(is_done, 0, 1 - head / new_head)


def _reflections(a: Any) -> Any:
    """`geqrf`: R, the reflectors below it, and their scales."""
    rows, columns = jnp.arange(a.shape[0]), jnp.arange(a.shape[1])

    def step(a: Any, k: Any) -> Any:
        below, new_head, scale = _reflection(a[:, k], k)
        a = jnp.where(columns > k, _reflected(a, below.at[k].set(1), scale.conj()), a)
        return a.at[:, k].set(jnp.where(rows < k, a[:, k], below.at[k].set(new_head))), scale

    return lax.scan(step, a, jnp.arange(min(a.shape))) if a.size else (a, jnp.zeros(0, a.dtype))


def _product_of_reflections(a: Any, scales: Any) -> Any:
    def step(q: Any, k: Any) -> Any:
        return _reflected(q, _reflector(a, k), scales[k]), None

    start = jnp.eye(*a.shape, dtype=a.dtype)
    return lax.scan(step, start, jnp.arange(len(scales)), reverse=True)[0] if a.size and scales.size else start


def _times_reflections(a: Any, scales: Any, c: Any, left: bool, transpose: bool) -> Any:
    """`ormqr`: `Q @ c` or `c @ Q`, or the same with Q's adjoint, without forming Q."""
    if not left:
        return _times_reflections(a, scales, c.T.conj(), True, not transpose).T.conj()

    def step(c: Any, k: Any) -> Any:
        return _reflected(c, _reflector(a, k), scales[k].conj() if transpose else scales[k]), None

    return lax.scan(step, c, jnp.arange(len(scales)), reverse=not transpose)[0] if c.size and scales.size else c


def _qr(a: Any, full_matrices: bool, **_: Any) -> Any:
    size, (packed, scales) = len(a) if full_matrices else min(a.shape), _reflections(a)
    reflectors = jnp.pad(packed, [(0, 0), (0, max(size - a.shape[1], 0))])[:, :size]
    return _product_of_reflections(reflectors, scales), jnp.triu(packed[:size])


def _lu(a: Any) -> Any:
    """The factors, LAPACK's row swaps, and the permutation that those make."""
    rows, columns = jnp.arange(a.shape[0], dtype="int32"), jnp.arange(a.shape[1])

    def step(state: Any, k: Any) -> Any:
        pivot = jnp.where(rows >= k, abs(state[0][:, k].real) + abs(state[0][:, k].imag), -1).argmax().astype("int32")
        a, order = (x.at[k].set(x[pivot]).at[pivot].set(x[k]) for x in state)
        factors = jnp.where((rows > k) & (a[k, k] != 0), a[:, k] / a[k, k], 0)
        a = jnp.where((rows > k)[:, None] & (columns > k), a - jnp.outer(factors, a[k]), a)
        return (a.at[:, k].set(jnp.where(rows > k, factors, a[:, k])), order), pivot

    (a, order), swaps = lax.scan(step, (a, rows), rows[:min(a.shape)]) if a.size else ((a, rows), rows[:0])
    return a, swaps, order


def _hermitian_eigh(a: Any, lower: bool, **_: Any) -> Any:
    """Reflections make it a real tridiagonal matrix, which has a kernel."""
    rows, half = jnp.arange(len(a)), jnp.tril(a, -1) if lower else jnp.triu(a, 1)

    def step(state: Any, k: Any) -> Any:
        below, _, scale = _reflection(state[0][:, k], k + 1)
        left, q = (_reflected(x, below.at[k + 1].set(1), scale.conj()) for x in state)
        return (_reflected(left.T.conj(), below.at[k + 1].set(1), scale.conj()), q), None

    state = half + half.T.conj() + jnp.diag(a.diagonal().real), jnp.eye(len(a), dtype=a.dtype)
    band, q = lax.scan(step, state, rows[:-1])[0] if len(a) > 1 else state
    vectors, values = lax.linalg.eigh(band.real, symmetrize_input=False)
    return q.T.conj() @ vectors, values


DEFINITIONS: dict[str, Callable[..., Any]] = {
    "qr": _batched(_qr, 2),
    "lu": _batched(_lu, 2),
    "eigh": _batched(_hermitian_eigh, 2),
    "tridiagonal_solve": _batched(_tridiagonal_solve, 1),
    "geqrf": _batched(_reflections, 2),
    "householder_product": _batched(_product_of_reflections, 2),
    "ormqr": _batched(_times_reflections, 2),
}
