"""Solves a SciPy system on four workers by preconditioned conjugate gradient, written for whole arrays."""

from typing import Any

import numpy as np
import scipy.sparse

import loomsplit as ls

# Diffusion on a grid whose points are numbered at random. The graph partitioner finds the grid again.
rng = np.random.default_rng(0)
line = scipy.sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (60, 60))
order = rng.permutation(60 * 60)
A = scipy.sparse.kronsum(line, line, "csr")[order][:, order] + scipy.sparse.diags(10 ** rng.uniform(-3, 1, 60 * 60))


def solve(b: ls.Array) -> dict[str, ls.Array]:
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

    r = ls.shard(b, 4)
    z = r / A.diagonal()
    k, _, x, _, _ = ls.while_loop(keep_going, step, (0, r @ z, ls.zeros_like(r), r, z), name="cg")
    return {"x": x, "iterations": k}


if __name__ == "__main__":
    b = rng.normal(size=A.shape[0])
    graph = ls.trace(solve, b=b)
    with ls.LocalCluster(workers=4) as cluster:
        out = cluster.submit(graph, {"b": b}).result()

    residual = np.linalg.norm(b - A @ out["x"])
    assert residual < 1e-8
    assert out["x"].tobytes() == ls.run_local(graph, {"b": b})["x"].tobytes()
    print(f"The residual is {residual:.1e} after {out['iterations']} iterations, with run_local's bits.")
