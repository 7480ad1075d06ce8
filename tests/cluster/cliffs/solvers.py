"""Solvers and their preconditioners."""

import numpy as np
import scipy.sparse

from cliffs import Row
from loomsplit.solvers._slots import Product, Slots, heaviest, terms_of

N = 3 << 20


def _banded(n):
    return {"A": scipy.sparse.diags([-1.0, 3.0, -1.0], [-300, 0, 300], (n, n), "csr")}


def _row(name, fn, **options):
    return Row(name, fn, lambda n: (n,), _banded, options.pop("n", N), **options)


def _solver(name):
    def solve(xp, x, i, A):
        return getattr(xp.solvers, name)(A, x, M=xp.solvers.jacobi(A))[0]

    return solve


def _squared_in_slots(xp, x, i, A):
    """As `amg` multiplies its levels."""
    columns = (xp.arange(len(x) // 3)[:, None] + xp.arange(3)) % (len(x) // 3)
    matrix = Slots(columns.astype(np.int32), xp.full(len(columns), 3, np.int32), x.reshape(-1, 1, 3, 1))
    named, weights = terms_of(matrix, matrix)
    return Product.of(heaviest(named, weights, 3)[0], named)(matrix, matrix.blocks).blocks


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
    _row("rows of slots", _squared_in_slots),
    Row("large lu", lambda xp, x, i: xp.linalg.lu_factor(x)[0], lambda n: (n, 520, 520), n=32, small_factor=True),
    _row("sparse triangle", lambda xp, x, i, A: xp.solve_triangular(A, x, lower=True), cliff="rows wait in turn"),
]
