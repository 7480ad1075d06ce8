"""Solves a SciPy system on four workers by preconditioned conjugate gradient, written for whole arrays."""

from typing import Any

import numpy as np
import scipy.sparse

import loomsplit as ls

# Diffusion with uneven decay. The compiler gives each worker some rows, and sends only their borders.
rng = np.random.default_rng(0)
line = scipy.sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (300, 300))
A = scipy.sparse.kronsum(line, line, "csr") + scipy.sparse.diags(10 ** rng.uniform(-3, 1, 300 * 300))


def solve(A: ls.SparseMatrix, b: ls.Array) -> dict[str, ls.Array]:
    def keep_going(state: Any) -> Any:
        return (state[1] > 1e-20) & (state[0] < 1000)

    def step(state: Any) -> Any:
        k, rz, x, r, p = state
        q = A @ p
        alpha = rz / (p @ q)
        x, r = x + alpha * p, r - alpha * q
        z = r / A.diagonal()
        rz_new = r @ z
        return k + 1, rz_new, x, r, z + rz_new / rz * p

    z = b / A.diagonal()
    k, _, x, _, _ = ls.while_loop(keep_going, step, (0, b @ z, ls.zeros_like(b), b, z), name="cg")
    return {"x": x, "iterations": k}


if __name__ == "__main__":
    b = rng.normal(size=A.shape[0])
    inputs = {"A": A, "b": b}
    graph = ls.trace(solve, **inputs)
    with ls.LocalCluster(workers=4) as cluster:
        out = cluster.submit(graph, inputs, workers=4).result()

    residual = np.linalg.norm(b - A @ out["x"])
    assert residual < 1e-8
    assert out["x"].tobytes() == ls.run_local(graph, inputs)["x"].tobytes()
    print(f"The residual is {residual:.1e} after {out['iterations']} iterations, with run_local's bits.")
