"""One turn of figures-0.4.0.md, in a checkout of 0.3.0 or later: PYTHONPATH=. python THIS PART [NAME...]

PART is whole, jax, sparse or petsc. Making inputs and checking answers take longer than the runs, so all cases do those
side by side. In between, each is timed alone on the first 8 cores, while the others sleep.
"""

import multiprocessing
import os
import re
import sys
from argparse import Namespace
from contextlib import contextmanager
from time import perf_counter

CORES = sorted(os.sched_getaffinity(0))
SCALE = os.environ.get("SCALE", "full")
SOLVERS = ("navier_stokes lattice_boltzmann seismic fem_newton amg_cg euler_volumes shortest_paths pagerank"
           " particle_in_cell molecular_dynamics kmeans als logistic_lbfgs").split()
ROWS = [f"{matrix},{method}" for matrix in ("p7:100", "p27:80", "block:40", "mesh:80", "shuffled:80")
        for method in ("cg", "bicgstab", "gmres")]
ROWS += ["p7:100,cg+chebyshev", "p7:100,cg+ssor", "p7:100,cg+ilu", "mesh:80,cg+ilu", "p7:100,cg+multigrid"]


def whole(name, alone):
    import loomsplit as ls
    from bench.reference import digest
    from bench.whole.__main__ import SOLVERS, timed_run
    fn, inputs, check = SOLVERS[name](ls, SCALE, 0)
    graph = ls.trace(fn, **inputs)
    with alone(), ls.LocalCluster(workers=8) as client:
        runs = [timed_run(client, graph, inputs, "default") for _ in range(3)]
    check(runs[0][0])
    assert len({digest(outputs) for outputs, _ in runs}) == 1
    return " ".join(re.search(r": (\S+) s", line)[1] for _, line in runs)


def jax(name, alone):
    from bench.whole import jax_peer as peer
    jax = peer.jax
    jax.config.update("jax_enable_x64", True)
    jax.tree_util.register_dataclass(peer.Matrix, ["data", "columns", "starts", "rows", "transposed"], ["shape"])
    fn, inputs, check = peer.PROGRAMS[name](peer.Namespace(), SCALE, 0)
    os.sched_setaffinity(0, CORES[:8])  # JAX starts its threads at the first array.
    inputs = jax.block_until_ready({key: peer.to_jax(a) for key, a in inputs.items()})
    compiled = jax.jit(fn).lower(**inputs).compile()
    with alone():
        start = perf_counter()
        outputs = jax.block_until_ready(compiled(**inputs))
        seconds = perf_counter() - start
    check({key: peer.np.asarray(a) for key, a in outputs.items()})
    return f"{seconds:.2f}"


def sparse(name, alone, with_peer=False):
    """Iterations, milliseconds for each, and seconds from matrix to solution. Then PETSc's best of the last two."""
    os.sched_setaffinity(0, CORES[:8])  # The import fixes PETSc's cores.
    from bench.sparse import __main__ as s
    os.sched_setaffinity(0, CORES)
    kind, spelling = name.split(",")
    method = s.Method.named(spelling)
    A = s.make_matrix(kind, method.is_symmetric)
    b = s.np.random.default_rng(1).normal(size=A.shape[0])
    levels = s.hierarchy(A) if method.preconditioner == "multigrid" else [{"A": A}]
    given = Namespace(workers=8, url=None, mpirun=s.MPIRUN, limit=210 if spelling == "gmres" else 3000)
    block = s.BLOCK if kind.startswith("block:") else 1
    fits = {"aij": True, "aijsell": True, "baij": block > 1, "sbaij": method.is_symmetric}
    storages = [x for x in fits if with_peer and fits[x] and (x == "aij" or method.preconditioner == "jacobi")]
    options = f"{s.PETSC_OPTIONS[method.solver]} {s.PETSC_OPTIONS[method.preconditioner]} -block {block}"
    with alone():
        ours = s.run_loomsplit(levels, b, method, given)
        peers = [s.run_petsc(levels, b, f"{options} -storage {x}", given) for x in storages]
    if ours.converged or spelling != "gmres":
        assert s.np.linalg.norm(b - A @ ours.x) < 10 * s.TOLERANCE * s.np.linalg.norm(b)
    best = f" | {min(x.pace for x in peers):.3f} {min(x.whole for x in peers):.2f}" if peers else ""
    return f"{ours.iterations} {ours.pace:.3f} {ours.whole:.2f}{best}"


def petsc(name, alone):
    return sparse(name, alone, with_peer=True)


def case(part, name, meeting, lock):
    had_turn = False

    @contextmanager
    def alone():
        nonlocal had_turn
        had_turn = True
        meeting.wait()
        try:
            with lock:
                os.sched_setaffinity(0, CORES[:8])
                yield
        finally:
            os.sched_setaffinity(0, CORES)
            meeting.wait()

    try:
        line = part(name, alone)
    except (Exception, SystemExit) as error:
        line = f"FAILED {error!r:.60}"
        if not had_turn:
            with alone():
                pass
    print(f"{name} {line}", flush=True)


if __name__ == "__main__":
    part = {f.__name__: f for f in (whole, jax, sparse, petsc)}[sys.argv[1]]
    names = sys.argv[2:] or (SOLVERS if part in (whole, jax) else ROWS)
    shared = multiprocessing.Barrier(len(names)), multiprocessing.Lock()
    cases = [multiprocessing.Process(target=case, args=(part, name, *shared)) for name in names]
    for each in cases:
        each.start()
    for each in cases:
        each.join()
