"""One turn of figures-0.4.0.md, in built checkouts of 0.3.0 or later: python THIS FOLDER:PART,... [NAME...]

PART is whole, main, sparse or petsc. Making inputs and checking answers take long, so all cases do those side by side.
In between, each is timed alone, in one checkout after another, while the others sleep. All but `main` get 8 cores.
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
WORKLOADS = "tidewell cg nested refine pipeline beam barrier".split()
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
        runs = [timed_run(client, graph, inputs, "default") for _ in range(2)]
    check(runs[0][0])
    assert len({digest(outputs) for outputs, _ in runs}) == 1
    return " ".join(re.search(r": (\S+) s", line)[1] for _, line in runs)


def main(name, alone):
    """Seconds to the result, of a new graph and a seen one. Checks NumPy's checksum, but not `run_local`'s bits."""
    import loomsplit as ls
    from bench.catalog import Problem
    fn, inputs = Problem(name).build(ls)
    graph, seconds = ls.trace(fn, **inputs), []
    with alone(CORES), ls.LocalCluster(workers=2 * len(CORES)) as client:
        for _ in range(2):
            start = perf_counter()
            outputs = client.submit(graph, inputs, workers=2 * len(CORES), progress=False).result(10, progress=False)
            seconds.append(f"{perf_counter() - start:.3f}")
            Problem(name).check_known_answer(outputs)
    return " ".join(seconds)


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


def case(folder, part, name, meeting, turn, next_turn):
    sys.path[:0] = [os.path.abspath(folder), os.path.abspath(f"{folder}/python")]
    os.environ["LOOMSPLIT_BIN"] = os.path.abspath(f"{folder}/build/release/loomsplit")
    had_turn = False

    @contextmanager
    def alone(cores=CORES[:8]):
        nonlocal had_turn
        had_turn = True
        meeting.wait()
        turn.wait()
        os.sched_setaffinity(0, cores)
        try:
            yield
        finally:
            os.sched_setaffinity(0, CORES)
            next_turn.set()
            meeting.wait()

    try:
        line = {f.__name__: f for f in (whole, main, sparse, petsc)}[part](name, alone)
        assert sys.modules["loomsplit._core"].__file__.startswith(sys.path[1])
    except (Exception, SystemExit) as error:
        line = f"FAILED {error!r:.40}"
        if not had_turn:
            with alone():
                pass
    os.write(1, f"{name} {os.path.basename(folder)} {line}\n".encode())


if __name__ == "__main__":
    sides = [side.split(":") for side in sys.argv[1].split(",")]
    names = sys.argv[2:] or {"whole": SOLVERS, "main": WORKLOADS}.get(sides[0][1], ROWS)
    jobs = [(*side, name) for name in names for side in sides]
    meeting, turns = multiprocessing.Barrier(len(jobs)), [multiprocessing.Event() for _ in range(len(jobs) + 1)]
    cases = [multiprocessing.Process(target=case, args=(*job, meeting, *turns[i:i + 2])) for i, job in enumerate(jobs)]
    turns[0].set()
    for each in cases:
        each.start()
    for each in cases:
        each.join()
