"""Times imports, small and large. `--run` also runs the full-size tidewell on a cluster, and checks its answer.

From the repository's root: PYTHONPATH=python:. build/frameworks/bin/python tests/frameworks/measure_import.py
"""

import functools
import sys
import time

import jax
import jax.numpy as jnp
import numpy as np
from agreement import normal, positive_definite
from jax.scipy.sparse.linalg import cg
from tensorflow_support import Model, workload_model
from test_tensorflow_programs import INPUTS, nested

import loomsplit as ls
from bench import catalog


def timed(label, function, repeats=3):
    """The least processor time, which other load disturbs less than it does the clock."""
    best = np.inf
    for _ in range(repeats):
        start = time.process_time()
        result = function()
        best = min(best, time.process_time() - start)
    print(f"{label:52} {best:8.3f} s", f"{result.num_ops:8} operations" if isinstance(result, ls.Graph) else "")
    return result


def unrolled(x):
    def body(_, rows):
        return [jnp.where(row > 0, row * 0.5 + rows[i - 1], jnp.roll(row, 1)) for i, row in enumerate(rows)]

    return {"x": jnp.stack(jax.lax.fori_loop(0, 10, body, list(x)))}


def main():
    a, x = positive_definite(100), normal(4000, 16)
    timed("JAX: cg", lambda: ls.from_jax(lambda a, b: {"x": cg(a, b)[0]}, a=a, b=a[0]))
    with jax.enable_x64(True):
        timed("JAX: 4,000 rows in a loop, make_jaxpr alone", lambda: jax.make_jaxpr(functools.partial(unrolled))(x))
    timed("JAX: 4,000 rows in a loop", lambda: ls.from_jax(unrolled, x=x))
    for style in ("frames", "functional"):
        timed(f"TensorFlow: nested loops and conds, {style}", Model(nested, style, **INPUTS).imported)

    problem = catalog.Problem("tidewell")
    fn, inputs = problem.build(ls)
    timed("tidewell, traced by Loomsplit", lambda: ls.trace(fn, **inputs))
    model, _ = timed("tidewell, built by TensorFlow", lambda: workload_model(problem), 1)
    graph = timed(f"tidewell, imported from {len(model.graph_def.node)} nodes", model.imported)
    if "--run" in sys.argv:
        with ls.LocalCluster(workers=problem.devices) as cluster:
            for label, each in [("imported", graph), ("traced", ls.trace(fn, **inputs))]:
                run = cluster.submit(each, inputs)
                problem.check_known_answer(run.result())
                print(label, len(each.to_bytes()), "bytes", run.report()["seconds"], run.report()["messages"])


if __name__ == "__main__":
    main()
