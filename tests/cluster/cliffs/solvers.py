"""Solvers and their preconditioners."""

import numpy as np
import scipy.sparse

from cliffs import Row

N = 3 << 20


def _banded(n):
    return {"A": scipy.sparse.diags([-1.0, 3.0, -1.0], [-300, 0, 300], (n, n), "csr")}


def _row(name, fn, **options):
    return Row(name, fn, lambda n: (n,), _banded, options.pop("n", N), **options)


def _solver(name):
    def solve(xp, x, i, A):
        return getattr(xp.solvers, name)(A, x, M=xp.solvers.jacobi(A))[0]

    return solve


ROWS = [
    _row("ilu", lambda xp, x, i, A: xp.solvers.ilu(A, blocks=16)(x)),
    _row("ssor-uneven", lambda xp, x, i, A: xp.solvers.ssor(A, blocks=32)(x), n=N + 77),
    _row("chebyshev", lambda xp, x, i, A: xp.solvers.chebyshev(A)(x)),
    *(_row(name, _solver(name)) for name in ("cg", "gmres", "bicgstab", "minres")),
    _row("lobpcg", lambda xp, x, i, A: xp.solvers.lobpcg(A, x[:, None] ** np.arange(3.0))[1]),
    _row("sparse triangle", lambda xp, x, i, A: xp.solve_triangular(A, x, lower=True), cliff="rows wait in turn"),
]
