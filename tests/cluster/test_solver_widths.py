"""`ls.solvers` keeps `run_local`'s bits on any number of workers."""

import numpy as np
import pytest
import scipy.sparse as sp

import loomsplit as ls
from loomsplit import solvers

SIDE = 97
LINE = sp.diags([-1.0, 2.01, -1.0], [-1, 0, 1], (SIDE, SIDE))
A, B = sp.kronsum(LINE, LINE, "csr"), np.random.default_rng(0).normal(size=SIDE**2)
CUBED = A @ A @ A  # Its incomplete factors need a shift to stay definite.
INSULATED = (A - sp.diags(A @ np.ones(SIDE**2))).tocsr()
IN_TWO_UNITS = (sp.diags(1e3 ** (np.arange(SIDE**2) % 2)) @ A).tocsr()
SADDLE = sp.bmat([[A[:9000, :9000] + sp.eye(9000), sp.eye(9000, 409)], [sp.eye(409, 9000), None]], "csr")


def _levels():
    P = sp.kron(*[sp.csr_matrix((np.ones(SIDE), np.arange(SIDE) // 8, np.arange(SIDE + 1)))] * 2, "csr")
    return [{"A": A, "P": P}, {"A": P.T @ A @ P}]


def _later_modes(A):
    return solvers.lobpcg(A, B[:, None] ** np.arange(3), largest=False)[1][:, 1:]


def _assembled(A, b):
    """Newton's steps, each on a matrix that is built of pieces, without its fixed unknowns."""
    free, at = np.arange(SIDE, SIDE**2), ls.arange(SIDE**2)

    def step(_, u):
        springs = ls.sparse.coo_matrix((ls.concatenate([u * u, b * b]), (ls.tile(at, 2), ls.tile(at, 2))), A.shape)
        J = (A + ls.sparse.diags(3 * u * u) + springs).tocsr()[free][:, free]
        K = ls.sparse.bmat([[J, None], [-ls.sparse.eye(SIDE, len(free)), ls.sparse.eye(SIDE)]], "csr")
        return u + solvers.gmres(K, b - u, M=solvers.ilu(K, 4))[0] / 4

    return ls.fori_loop(0, 2, step, b)


PROGRAMS = {
    "assembled": lambda A, b, levels: _assembled(A, b),
    "cg": lambda A, b, levels: [
        solvers.cg(A, b, M=solvers.ilu(A, 6), variant=variant) for variant in ("classic", "single", "pipelined")
    ],
    "gmres": lambda A, b, levels: [
        solvers.gmres(A, b, M=solvers.ssor(A, 4), restart=12, variant=variant) for variant in ("classic", "single")
    ],
    "bicgstab": lambda A, b, levels: solvers.bicgstab(A, b, M=solvers.chebyshev(A)),
    "minres": lambda A, b, levels: solvers.minres(A, b, M=solvers.multigrid(levels)),
    "lobpcg": lambda A, b, levels: solvers.lobpcg(A, b[:, None] ** np.arange(3), M=solvers.ilu(A, 3), largest=False),
    "lobpcg_misled": lambda A, b, levels: solvers.lobpcg(A, _later_modes(A), M=solvers.jacobi(A), largest=False),
    "shifted_ilu": lambda A, b, levels: solvers.cg(CUBED, b, M=solvers.ilu(CUBED, 4), maxiter=50, throw=False),
    "retraced": lambda A, b, levels: solvers.cg(INSULATED, b - b.mean() + 0.8e-5 * b.std()),
    "from_the_left": lambda A, b, levels: solvers.gmres(IN_TWO_UNITS, b, M=solvers.jacobi(IN_TWO_UNITS)),
    "flexible": lambda A, b, levels: solvers.gmres(A, b, M=lambda r: solvers.cg(A, r, maxiter=4, throw=False)[0]),
    "saddle": lambda A, b, levels: solvers.bicgstab(SADDLE, b * (np.arange(len(b)) >= 9000), M=solvers.ilu(SADDLE, 4)),
    "triangle": lambda A, b, levels: ls.solve_triangular(A, b, lower=True),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_any_width_gives_the_same_bits(cluster, name):
    inputs = {"A": A, "b": B, "levels": _levels()}
    graph = ls.trace(lambda **symbols: {"y": PROGRAMS[name](**symbols)}, **inputs)
    want = ls.run_local(graph, inputs)
    for workers in (1, 3, 4):
        np.testing.assert_equal(cluster.submit(graph, inputs, workers=workers).result(), want)


def test_a_solve_that_does_not_converge_fails_the_run(cluster):
    graph = ls.trace(lambda A, b: solvers.cg(A, b, maxiter=5), A=A, b=B)
    with pytest.raises(ls.RunFailed, match="cg didn't converge in maxiter"):
        cluster.submit(graph, {"A": A, "b": B}, workers=4).result()
