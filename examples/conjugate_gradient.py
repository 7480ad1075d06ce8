"""Solves a sparse linear system by conjugate gradient, with the matrix's rows spread over four workers."""

import numpy as np

import loomsplit as ls

DEVICES, ROWS = 4, 250
N = DEVICES * ROWS

Parts = list[ls.Array]
State = tuple[ls.Array, ls.Array, Parts, Parts, Parts]

# A symmetric, positive definite matrix in CSR form: each point on a ring is tied to its two neighbours.
columns = (np.arange(N)[:, None] + [-1, 0, 1]) % N
entries = np.tile([-1.0, 2.01, -1.0], (N, 1))


def times_matrix(parts: Parts) -> Parts:
    whole, product = ls.concatenate(parts), []
    for d in range(DEVICES):
        rows = slice(d * ROWS, (d + 1) * ROWS)
        with ls.device(d):
            product.append(ls.spmv(3 * np.arange(ROWS + 1), columns[rows].ravel(), entries[rows].ravel(), whole))
    return product


def dot(a: Parts, b: Parts) -> ls.Array:
    return ls.add_n([ls.dot(u, v) for u, v in zip(a, b)])  # What isn't pinned is placed near its operands.


def solve(b: ls.Array) -> dict[str, ls.Array]:
    def keep_going(state: State) -> ls.Array:
        k, rr, *_ = state
        return (rr > 1e-20) & (k < N)

    def step(state: State) -> State:
        k, rr, x, r, p = state
        q = times_matrix(p)
        alpha = rr / dot(p, q)
        x = [xd + alpha * pd for xd, pd in zip(x, p)]
        r = [rd - alpha * qd for rd, qd in zip(r, q)]
        rr_new = dot(r, r)
        beta = rr_new / rr
        return k + 1, rr_new, x, r, [rd + beta * pd for rd, pd in zip(r, p)]

    r = [b[d * ROWS : (d + 1) * ROWS] for d in range(DEVICES)]
    start: State = (ls.asarray(0), dot(r, r), [ls.zeros_like(part) for part in r], r, r)
    k, _, x, _, _ = ls.while_loop(keep_going, step, start, name="cg")
    return {"x": ls.concatenate(x), "iterations": k}


if __name__ == "__main__":
    b = np.random.default_rng(0).normal(size=N)
    graph = ls.trace(solve, b=b)
    with ls.LocalCluster(workers=DEVICES) as cluster:
        out = cluster.submit(graph, {"b": b}).result()

    residual = np.linalg.norm(b - np.sum(entries * out["x"][columns], axis=1))
    assert residual < 1e-9
    assert out["x"].tobytes() == ls.run_local(graph, {"b": b})["x"].tobytes()
    print(f"The residual is {residual:.1e} after {out['iterations']} iterations, with run_local's bits.")
