"""Loomsplit against PETSc's KSP: the same matrix, method, Jacobi preconditioner and tolerance.

    taskset -c 0-7 python -m bench.sparse p27:100 mesh:100 some.mtx --methods cg,bicgstab

"whole" runs from a SciPy matrix in this process to x in this process. It includes tracing and uploading, or mpirun;
the cluster is started before. "ms/it" is of a second, warm solve; for Loomsplit, less a run of no iterations. PETSc
tries each way of storing the matrix that fits, and the best of each figure counts. Exits with 1 if a solve that ended
within the limit left a true residual of over 10 times the tolerance.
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

from .matrices import BLOCK, KINDS, Matrix, make_matrix
from .solvers import SOLVERS, Array

TOLERANCE = 1e-8
KSP_OPTIONS = {"cg": "-ksp_type cg -ksp_norm_type unpreconditioned", "bicgstab": "-ksp_type bcgs -ksp_pc_side right"}
PETSC_DIR = "/usr/lib/petscdir/petsc3.18/x86_64-linux-gnu-real"


class Result(NamedTuple):
    x: Array
    iterations: int
    solve: float
    whole: float

    @property
    def pace(self) -> float:
        return 1e3 * self.solve / self.iterations


def run_loomsplit(A: Matrix, b: Array, method: str, arguments: argparse.Namespace) -> Result:
    def solve(A: Array, b: Array, limit: Array) -> dict[str, Array]:
        scale, goal = 1 / A.diagonal(), TOLERANCE**2 * (b @ b)
        k, x = SOLVERS[method](A, lambda r: r * scale, b, lambda k, rr: (rr > goal) & (k < limit))
        return {"k": k, "x": x}

    inputs = {"A": A, "b": b, "limit": arguments.limit}
    with ls.LocalCluster(workers=arguments.workers) as cluster:
        def submit(**changes: Any) -> Any:
            return cluster.submit(graph, inputs | changes, workers=arguments.workers, progress=False)

        start = perf_counter()
        graph = ls.trace(solve, **inputs)
        outputs = submit().result(progress=False)
        whole = perf_counter() - start
        warm, empty = (submit(limit=n).wait(progress=False)["seconds"]["execute"] for n in (arguments.limit, 0))
    return Result(outputs["x"], int(outputs["k"]), warm - empty, whole)


def run_petsc(A: Matrix, b: Array, method: str, options: str, arguments: argparse.Namespace) -> Result:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    mpirun = f"mpirun --allow-run-as-root --mca btl vader,self --mca oob_tcp_if_include lo --cpu-set {cores}"
    mpirun += f" --bind-to core -n {arguments.workers}"
    options += f" -pc_type jacobi -ksp_rtol {TOLERANCE} -ksp_max_it {arguments.limit} "
    options += KSP_OPTIONS.get(method, "-ksp_type gmres -ksp_pc_side right")
    environment = {"PETSC_DIR": PETSC_DIR, "OMP_NUM_THREADS": "1"} | dict(os.environ)
    with tempfile.TemporaryDirectory() as folder:
        start = perf_counter()
        for name, array in {"indptr": A.indptr, "indices": A.indices, "data": A.data, "b": b}.items():
            np.save(f"{folder}/{name}.npy", array)
        rank = [sys.executable, str(Path(__file__).with_name("petsc_rank.py")), folder, *options.split()]
        with subprocess.Popen(mpirun.split() + rank, stdout=subprocess.PIPE, text=True, env=environment) as ranks:
            if ranks.stdout is None or ranks.stdout.readline().strip() != "solved":
                sys.exit("PETSc failed")
            x = np.load(f"{folder}/x.npy")
            whole = perf_counter() - start
            return Result(x, whole=whole, **json.loads(ranks.stdout.readline()))


def compare(name: str, A: Matrix, method: str, arguments: argparse.Namespace) -> bool:
    b = np.random.default_rng(1).normal(size=A.shape[0])
    ours = run_loomsplit(A, b, method, arguments)
    line = f"{Path(name).name} {method}: {ours.iterations} its, {ours.pace:.3g} ms/it, whole {ours.whole:.2f} s"
    block = BLOCK if name.startswith("block:") else 1
    unfit = {"baij": block == 1, "sbaij": method != "cg"}
    storages = [storage for storage in arguments.storages.split(",") if storage and not unfit.get(storage)]
    peers = {s: run_petsc(A, b, method, f"-storage {s} -block {block}", arguments) for s in storages}
    if peers:
        best, whole = min(peer.pace for peer in peers.values()), min(peer.whole for peer in peers.values())
        line += " | PETSc " + " ".join(f"{storage} {peer.pace:.3g}" for storage, peer in peers.items())
        line += f", whole {whole:.2f} | {best / ours.pace:.2f}x, whole {whole / ours.whole:.2f}x"
    ended = [result for result in (ours, *peers.values()) if result.iterations < arguments.limit]
    right = all(np.linalg.norm(b - A @ result.x) < 10 * TOLERANCE * np.linalg.norm(b) for result in ended)
    print(line + ("" if right else " WRONG"), flush=True)
    return right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("matrices", nargs="+", help=f"a Matrix Market file, or KIND:SIDE with a kind of {KINDS}")
    parser.add_argument("--methods", default="cg", help=f"some of {', '.join(SOLVERS)}")
    parser.add_argument("--storages", default="aij,aijsell,baij,sbaij", help="PETSc's matrix types; none skips PETSc")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--limit", type=int, default=3000, help="of iterations")
    arguments = parser.parse_args()
    right = True
    for name in arguments.matrices:
        matrices: dict[bool, Matrix] = {}
        for method in arguments.methods.split(","):
            if (symmetric := method == "cg") not in matrices:
                matrices[symmetric] = make_matrix(name, symmetric)
            right &= compare(name, matrices[symmetric], method, arguments)
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
