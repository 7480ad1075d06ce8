"""Krylov solvers and their preconditioners. They are ordinary traced programs. See docs/researchers/solvers.md."""

from ._amg import AlgebraicMultigrid, amg
from ._bicgstab import bicgstab
from ._cg import cg
from ._gmres import gmres
from ._lobpcg import lobpcg
from ._minres import minres
from ._multigrid import multigrid
from ._operators import Preconditioner
from ._preconditioners import chebyshev, ilu, jacobi, ssor
from ._restarts import Info

__all__ = [
    "AlgebraicMultigrid", "Info", "Preconditioner", "amg", "bicgstab", "cg", "chebyshev", "gmres", "ilu", "jacobi",
    "lobpcg", "minres", "multigrid", "ssor",
]
