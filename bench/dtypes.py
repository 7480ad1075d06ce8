"""What the storage dtypes cost, on one worker, against `float32` weights and against SciPy's complex CG.

    python -m bench.dtypes [weights] [cg]

Each figure is the best of several runs, in milliseconds of processor time an iteration.
"""

import sys
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import psutil
import scipy.sparse

import loomsplit as ls

SIDE, GRID, REPEATS = 8192, 1000, 3


def processor_seconds() -> float:
    return float(sum(sum(each.cpu_times()[:2]) for each in [psutil.Process(), *psutil.Process().children(True)]))


def each_trip(run: Callable[[int], object], trips: int) -> float:
    def seconds(count: int) -> float:
        start = processor_seconds()
        run(count)
        return processor_seconds() - start

    seconds(1)
    return 1e3 * (min(seconds(trips + 1) for _ in range(REPEATS)) - min(seconds(1) for _ in range(REPEATS))) / trips


def on_cluster(cluster: ls.Client, fn: Callable[..., Any], inputs: Mapping[str, Any], trips: int) -> float:
    graph = ls.trace(lambda **given: [fn(**given)], **inputs, trips=0)
    arrays = graph.check_inputs({**inputs, "trips": 0})
    uploads = {name: cluster.upload(array) for name, array in arrays.items() if array.ndim}
    return each_trip(lambda n: cluster.submit(graph, {**uploads, "trips": n}, checkpoint_every=0).result(), trips)


def weights(cluster: ls.Client) -> None:
    products: dict[str, Callable[[ls.Array, ls.Array], ls.Array]] = {
        "W @ x": lambda w, x: w @ x[0], "x @ W": lambda w, x: x[0] @ w, "W.T @ x": lambda w, x: w.T @ x[0],
        "X[8] @ W": lambda w, x: x @ w, "W @ X[8]": lambda w, x: (w @ x.T).T,
    }
    values = np.random.default_rng(0).integers(-100, 100, (SIDE, SIDE), np.int8)
    for dtype in ("float32", "float16", "bfloat16", "int8"):
        (w,) = ls.run_local(ls.trace(lambda x: [x.astype(dtype)], x=values), {"x": values})
        for name, product in products.items():
            def loop(w: ls.Array, x: ls.Array, trips: ls.Array) -> Any:
                return ls.fori_loop(0, trips, lambda _, x: ls.tanh(x + product(w, x)), x)

            time = on_cluster(cluster, loop, {"w": w, "x": np.ones((8, SIDE), np.float32)}, 30)
            print(f"{dtype:9} {name:9} {time:7.2f}", flush=True)


def conjugate_gradient(xp: Any, loop: Callable[..., Any], A: Any, b: Any, trips: Any) -> Any:
    def step(_: Any, state: Any) -> Any:
        x, r, p, rr = state
        q = A @ p
        alpha = rr / xp.vdot(p, q).real
        x, r = x + alpha * p, r - alpha * q
        next_rr = xp.vdot(r, r).real
        return x, r, r + next_rr / rr * p, next_rr

    return loop(0, trips, step, (xp.zeros_like(b), b, b, xp.vdot(b, b).real))[0].sum()


def cg(cluster: ls.Client) -> None:
    def python_loop(first: int, end: int, step: Callable[[int, Any], Any], state: Any) -> Any:
        for i in range(first, end):
            state = step(i, state)
        return state

    rng, size = np.random.default_rng(0), GRID * GRID
    hops = scipy.sparse.diags([np.exp(1j * rng.random(size - k)) for k in (1, GRID)], [1, GRID])
    hermitian, b = (4 * scipy.sparse.eye(size) - hops - hops.conj().T).tocsr(), rng.random(size) + 1j * rng.random(size)
    for name, A, side in [("complex", hermitian, b), ("real A", hermitian.real, b), ("real", hermitian.real, b.real)]:
        inputs = {"A": A.copy(), "b": side.copy()}
        ours = on_cluster(cluster, lambda **given: conjugate_gradient(ls, ls.fori_loop, **given), inputs, 50)
        library = on_cluster(
            cluster, lambda A, b, trips: ls.solvers.cg(A, b, rtol=0, maxiter=trips, throw=False)[0].sum(), inputs, 50
        )
        theirs = each_trip(lambda trips: conjugate_gradient(np, python_loop, **inputs, trips=trips), 20)
        print(f"{name:8} by hand {ours:6.2f}, ls.solvers.cg {library:6.2f}, SciPy {theirs:6.2f}", flush=True)


if __name__ == "__main__":
    with ls.LocalCluster(workers=1) as local:
        for part in sys.argv[1:] or ["weights", "cg"]:
            {"weights": weights, "cg": cg}[part](local)
