"""Solvers and their preconditioners."""

import numpy as np
import scipy.sparse

from cliffs import Row
from loomsplit._symbolic.array import add_node
from loomsplit.solvers._aggregates import strongest
from loomsplit.solvers._slots import Slots

N = 3 << 20


def _banded(n):
    return {"A": scipy.sparse.diags([-1.0, 3.0, -1.0], [-300, 0, 300], (n, n), "csr")}


def _row(name, fn, **options):
    return Row(name, fn, lambda n: (n,), _banded, options.pop("n", N), **options)


def _solver(name):
    def solve(xp, x, i, A):
        return getattr(xp.solvers, name)(A, x, M=xp.solvers.jacobi(A))[0]

    return solve


def _in_slots(operation):
    """As `amg` uses its levels. Their entries have the size of `x`."""

    def apply(xp, x, i, A):
        rows = len(x) // 6
        columns = ((xp.arange(rows)[:, None] + xp.arange(3)) % rows).astype(np.int32)
        entries = x.reshape(rows, 3, 2)
        return operation(Slots(columns, xp.full(rows, 3, np.int32), entries[:, None, :, 1:]), entries)

    return apply


def _squared_as_in_old_files(xp, x, i, A):
    """As `amg` multiplied its levels up to 0.4.1."""
    rows = len(x) // 3
    columns, blocks = ((xp.arange(rows)[:, None] + xp.arange(3)) % rows).astype(np.int32), x.reshape(-1, 1, 3, 1)
    named, picked = columns.take(columns, 0), blocks.take(columns, 0)
    kept = add_node("heaviest_columns", [named.reshape(rows, 9), abs(picked).reshape(rows, 9)], [3])[:, 0]
    slots = add_node("find_slots", [kept.astype(np.int32), named], [])
    return add_node("slot_product", [xp.full(rows, 3, np.int32), blocks, slots, picked], [3])


_ON_SLOTS = {
    "product": lambda A, entries: A @ entries.reshape(-1, 1, 6),
    "square": lambda A, entries: A.times(entries, A.columns[:, 0], 3),
    "mirrors": lambda A, entries: add_node("mean_with_mirrors", [A.counts, entries, entries.take(A.columns, 0)], [1]),
    "links": lambda A, entries: strongest(A, A.sizes().astype(np.uint8), entries[:, 0, 0].astype(np.int32)),
}


ROWS = [
    _row("ilu", lambda xp, x, i, A: xp.solvers.ilu(A, blocks=16)(x)),
    _row("ssor-uneven", lambda xp, x, i, A: xp.solvers.ssor(A, blocks=32)(x), n=N + 77),
    _row("chebyshev", lambda xp, x, i, A: xp.solvers.chebyshev(A)(x)),
    *(_row(name, _solver(name)) for name in ("cg", "gmres", "bicgstab", "minres")),
    _row("lobpcg", lambda xp, x, i, A: xp.solvers.lobpcg(A, x[:, None] ** np.arange(3.0))[1]),
    _row("fft", lambda xp, x, i, A: xp.fft.irfft2(xp.fft.rfft2(x.reshape(2048, -1)) ** 2)),
    _row("map", lambda xp, x, i, A: xp.map(lambda y: xp.while_loop(lambda z: z > 1, xp.log, y), x)),
    _row("interp", lambda xp, x, i, A: xp.interp(x, np.arange(9.0), np.arange(9.0) ** 2)),
    _row("tall qr", lambda xp, x, i, A: xp.linalg.qr(x.reshape(-1, 4)).Q),
    _row("rows of slots", _squared_as_in_old_files),
    *(_row(f"{name} of slots", _in_slots(operation), n=3 * N) for name, operation in _ON_SLOTS.items()),
    Row("large lu", lambda xp, x, i: xp.linalg.lu_factor(x)[0], lambda n: (n, 520, 520), n=32, small_factor=True),
    _row("sparse triangle", lambda xp, x, i, A: xp.solve_triangular(A, x, lower=True), cliff="rows wait in turn"),
]
