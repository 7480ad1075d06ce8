"""Solves the system in a Matrix Market file on a local cluster, for a right-hand side whose solution is all ones.

    python examples/matrix_market.py A.mtx --solver gmres --preconditioner ilu
"""

import argparse

import numpy as np
import scipy.io
import scipy.sparse

import loomsplit as ls

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("matrix", nargs="?", help="by default, the Laplacian of a 100 x 100 grid")
parser.add_argument("--solver", choices=["cg", "gmres", "bicgstab", "minres"], help="by default, cg or else gmres")
parser.add_argument("--preconditioner", choices=["jacobi", "chebyshev", "ssor", "ilu"], default="ssor")
parser.add_argument("--rtol", type=float, default=1e-8)
parser.add_argument("--workers", type=int, default=4)
parser.add_argument("--save", metavar="GRAPH", help="also write the graph, for: loomsplit run GRAPH -i A=A.mtx")
options = parser.parse_args()

if options.matrix:
    A = scipy.sparse.csr_matrix(scipy.io.mmread(options.matrix), dtype=np.float64)
else:
    line = scipy.sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (100, 100))
    A = scipy.sparse.kronsum(line, line, "csr")
name = options.solver or ("gmres" if (A != A.T).nnz else "cg")


def solve(A: ls.SparseMatrix) -> dict[str, ls.Array]:
    M = getattr(ls.solvers, options.preconditioner)(A)
    b = A @ ls.ones(A.shape[1])
    x, info = getattr(ls.solvers, name)(A, b, rtol=options.rtol, M=M)
    return {"x": x, "iterations": info.iterations, "residual": info.residual / ls.norm(b)}


graph = ls.trace(solve, A=A)
if options.save:
    graph.save(options.save)
with ls.LocalCluster(workers=options.workers) as cluster:
    out = cluster.submit(graph, {"A": A}).result()

assert out["x"].tobytes() == ls.run_local(graph, {"A": A})["x"].tobytes()
print(f"{name} left a relative residual of {out['residual']:.1e} after {out['iterations']} iterations.")
print(f"The greatest error is {abs(out['x'] - 1).max():.1e}, with run_local's bits.")
