"""The main job's mathematics on one array, with `ls.solvers.cg`. It is reported beside the main job, not in its place.

    python -m bench.library_job --url URL --workers 64 --variants single,pipelined

It prints CG iterations a second, over the time that a run executes, and checks the answer at full size.
"""

import argparse
import math
from typing import Any

import numpy as np

import loomsplit as ls

from .catalog import MAIN, TOLERANCE
from .workloads import Array, Outputs, Workload, checksum, uniform

DT, NEWTON_TOLERANCE, CG_TOLERANCE, SHAPE = 1000.0, 1e-9, 1e-6, (2048, 128)


def job(variant: str, steps: int, limit: int, shape: tuple[int, int] = SHAPE) -> Workload:
    converged = NEWTON_TOLERANCE * math.sqrt(math.prod(shape))

    def stencil(centre: Array, v: Array) -> Array:
        wide = ls.pad(v, 1)
        return centre * v - DT * (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1])

    def goes_on(state: Any) -> Array:
        return (state[1] > converged) & (state[0] < 50)

    def time_step(_: Array, state: Any) -> Any:
        total, old = state

        def newton(state: Any) -> Any:
            k, _, total, u = state
            cubic = DT * (u * u)
            f, diagonal = old - stencil(cubic + (1 + 4 * DT), u), 3 * cubic + (1 + 4 * DT)
            size = ls.norm(f)
            du, info = ls.solvers.cg(lambda p: stencil(diagonal, p), f, rtol=CG_TOLERANCE, throw=False, variant=variant,
                                     maxiter=ls.where(size > converged, limit, 0))
            return k + 1, size, total + info.iterations, u + du

        return ls.while_loop(goes_on, newton, (0, math.inf, total, old), name="newton")[2:]

    def fn(u0: Array) -> Outputs:
        total, u = ls.fori_loop(0, steps, time_step, (0, u0), name="time")
        return {"x": u, "iterations": total}

    return fn, {"u0": uniform(1, *shape)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", help="of an existing cluster")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--variants", default="classic,single,pipelined")
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--limit", type=int, default=5000, help="of each solve's iterations")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with ls.connect(options.url) if options.url else ls.LocalCluster(options.workers) as cluster:
        for variant in options.variants.split(",") * options.repeats:
            fn, inputs = job(variant, options.steps, options.limit)
            run = cluster.submit(ls.trace(fn, **inputs), inputs, workers=options.workers, progress=False)
            out, report = run.result(progress=False), run.report()
            if (options.steps, options.limit) == (4, 5000):
                np.testing.assert_allclose(checksum(out["x"]), MAIN["tidewell"].checksum, rtol=TOLERANCE)
            count, seconds = int(out["iterations"]), report["seconds"]["execute"]
            print(f"{variant} on {len(report['workers'])} workers: {count} iterations in {seconds:.2f} s,",
                  f"{count / seconds:.0f} a second", flush=True)


if __name__ == "__main__":
    main()
