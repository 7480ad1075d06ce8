"""`ls.solvers` against PETSc's KSP: the same matrix, method, preconditioner and tolerance.

    taskset -c 0-7 python -m bench.sparse p27:100 mesh:100 some.mtx --methods cg,cg/classic+ilu,gmres+ssor

A method is SOLVER[/VARIANT][+PRECONDITIONER], with Jacobi by default. SSOR and ILU have a block for each worker.
"whole" runs from a SciPy matrix in this process to x in this process. It includes tracing and uploading, or mpirun;
the cluster is started before. "solve" is a second, warm solve with its preconditioner's set-up, and "ms/it" leaves that
out. PETSc tries each way of storing the matrix that fits, and the best of each figure counts. A true residual of over
10 times the tolerance is shown after the count of iterations, and if Loomsplit took it for a solution the status is 1.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from time import perf_counter
from typing import Any, NamedTuple

import numpy as np

import loomsplit as ls

from .matrices import BLOCK, KINDS, Matrix, hierarchy, make_matrix, save_problem

Array = Any
TOLERANCE = 1e-8
CHEBYSHEV = "-{0}_ksp_type chebyshev -{0}_ksp_max_it {1} -{0}_ksp_norm_type none -{0}_pc_type jacobi"
PETSC_OPTIONS = {
    "cg": "-ksp_type cg -ksp_norm_type unpreconditioned", "bicgstab": "-ksp_type bcgs -ksp_pc_side right",
    "gmres": "-ksp_type gmres -ksp_pc_side right", "minres": "-ksp_type minres",
    "none": "-pc_type none", "jacobi": "-pc_type jacobi", "ssor": "-pc_type sor", "ilu": "-pc_type bjacobi",
    "chebyshev": "-pc_type ksp -ksp_ksp_chebyshev_esteig 0,0.027,0,1.1 " + CHEBYSHEV.format("ksp", 4),
    "multigrid": "-pc_type mg -pc_mg_galerkin " + CHEBYSHEV.format("mg_levels", 2),
}
PETSC_DIR = "/usr/lib/petscdir/petsc3.18/x86_64-linux-gnu-real"
MPIRUN = (
    "mpirun --allow-run-as-root --mca btl vader,self --mca oob_tcp_if_include lo --bind-to core --cpu-set "
    + ",".join(map(str, sorted(os.sched_getaffinity(0))))
)


class Method(NamedTuple):
    solver: str
    variant: str
    preconditioner: str

    @staticmethod
    def named(name: str) -> "Method":
        first, _, preconditioner = name.partition("+")
        solver, _, variant = first.partition("/")
        return Method(solver, variant, preconditioner or "jacobi")

    @property
    def is_symmetric(self) -> bool:
        return self.solver in ("cg", "minres")


class Result(NamedTuple):
    x: Array
    iterations: int
    iterating: float
    solve: float
    whole: float
    converged: bool = False

    @property
    def pace(self) -> float:
        return 1e3 * self.iterating / self.iterations


def run_loomsplit(levels: list[dict[str, Matrix]], b: Array, method: Method, arguments: argparse.Namespace) -> Result:
    def solve(levels: Array, b: Array, limit: Array) -> dict[str, Array]:
        A, name = levels[0]["A"], method.preconditioner
        operands = [levels] if name == "multigrid" else [A, arguments.workers] if name in ("ssor", "ilu") else [A]
        M = None if name == "none" else getattr(ls.solvers, name)(*operands)
        options = {"variant": method.variant} if method.variant else {}
        x, info = getattr(ls.solvers, method.solver)(A, b, rtol=TOLERANCE, maxiter=limit, M=M, throw=False, **options)
        return {"k": info.iterations, "x": x, "converged": info.converged}

    inputs = {"levels": levels, "b": b, "limit": arguments.limit}
    with ls.connect(arguments.url) if arguments.url else ls.LocalCluster(workers=arguments.workers) as cluster:
        def submit(**changes: Any) -> Any:
            return cluster.submit(graph, inputs | changes, workers=arguments.workers, progress=False)

        start = perf_counter()
        graph = ls.trace(solve, **inputs)
        outputs = submit().result(progress=False)
        whole = perf_counter() - start
        warm, empty = (submit(limit=n).wait(progress=False)["seconds"]["execute"] for n in (arguments.limit, 0))
    return Result(outputs["x"], int(outputs["k"]), warm - empty, warm, whole, bool(outputs["converged"]))


def run_petsc(levels: list[dict[str, Matrix]], b: Array, options: str, arguments: argparse.Namespace) -> Result:
    mpirun = f"{arguments.mpirun} -n {arguments.workers}"
    options += f" -ksp_rtol {TOLERANCE} -ksp_max_it {arguments.limit}"
    environment = {"PETSC_DIR": PETSC_DIR, "OMP_NUM_THREADS": "1"} | dict(os.environ)
    with tempfile.TemporaryDirectory() as folder:
        start = perf_counter()
        save_problem(Path(folder), levels, b)
        rank = [sys.executable, str(Path(__file__).with_name("petsc_rank.py")), folder, *options.split()]
        with subprocess.Popen(mpirun.split() + rank, stdout=subprocess.PIPE, text=True, env=environment) as ranks:
            if ranks.stdout is None or ranks.stdout.readline().strip() != "solved":
                sys.exit("PETSc failed")
            x = np.load(f"{folder}/x.npy")
            whole = perf_counter() - start
            return Result(x, whole=whole, **json.loads(ranks.stdout.readline()))


def compare(name: str, A: Matrix, spelling: str, arguments: argparse.Namespace) -> bool:
    b, method = np.random.default_rng(1).normal(size=A.shape[0]), Method.named(spelling)
    levels = hierarchy(A) if method.preconditioner == "multigrid" else [{"A": A}]
    ours = run_loomsplit(levels, b, method, arguments)

    def residual(result: Result) -> float:
        return float(np.linalg.norm(b - A @ result.x) / np.linalg.norm(b))

    def trips(result: Result) -> str:
        return f"{result.iterations} its" + ("" if residual(result) < 10 * TOLERANCE else f" ({residual(result):.0e})")

    line = f"{Path(name).name} {spelling}: {trips(ours)}, {ours.pace:.3g} ms/it, solve {ours.solve:.3g} s"
    line += f", whole {ours.whole:.2f} s"
    block, only_multiplies = BLOCK if name.startswith("block:") else 1, method.preconditioner in ("none", "jacobi")
    fits = {"aij": True, "aijsell": True, "baij": block > 1, "sbaij": method.is_symmetric}
    storages = [s for s in arguments.storages.split(",") if s and fits[s] and (s == "aij" or only_multiplies)]
    options = f"{PETSC_OPTIONS[method.solver]} {PETSC_OPTIONS[method.preconditioner]} -block {block}"
    peers = {storage: run_petsc(levels, b, f"{options} -storage {storage}", arguments) for storage in storages}
    if peers:
        pace, solve, whole = (min(getattr(x, part) for x in peers.values()) for part in ("pace", "solve", "whole"))
        line += " | PETSc " + " ".join(f"{s} {trips(peer)} {peer.pace:.3g}" for s, peer in peers.items())
        line += f", solve {solve:.3g}, whole {whole:.2f}"
        line += f" | {pace / ours.pace:.2f}x, solve {solve / ours.solve:.2f}x, whole {whole / ours.whole:.2f}x"
    right = not ours.converged or residual(ours) < 10 * TOLERANCE
    print(line + ("" if right else " WRONG"), flush=True)
    return right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("matrices", nargs="+", help=f"a Matrix Market file, or KIND:SIDE with a kind of {KINDS}")
    parser.add_argument("--methods", default="cg", help=f"made of {', '.join(PETSC_OPTIONS)}")
    parser.add_argument("--storages", default="aij,aijsell,baij,sbaij", help="PETSc's matrix types; none skips PETSc")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--limit", type=int, default=3000, help="of iterations")
    parser.add_argument("--url", help="of an existing cluster")
    parser.add_argument("--mpirun", default=MPIRUN, help="the command that starts PETSc's ranks, without its -n")
    arguments = parser.parse_args()
    right = True
    for name in arguments.matrices:
        matrices: dict[bool, Matrix] = {}
        for method in arguments.methods.split(","):
            if (symmetric := Method.named(method).is_symmetric) not in matrices:
                matrices[symmetric] = make_matrix(name, symmetric)
            right &= compare(name, matrices[symmetric], method, arguments)
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
