"""One rank of PETSc's solve. It reads the problem from the folder that is its first argument; the rest are PETSc's."""

import json
import sys
from pathlib import Path
from time import perf_counter
from typing import Any

import numpy as np
import petsc4py

petsc4py.init(sys.argv)
from mpi4py import MPI  # noqa: E402
from petsc4py import PETSc  # noqa: E402


def upper_triangle(A: Any, block: int, longest_row: int) -> Any:
    """With room set aside for the rows. `convert` takes over a minute for a million."""
    room = longest_row // block
    upper = PETSc.Mat().createSBAIJ(A.getSizes(), block, nnz=(room, room))
    upper.setOption(PETSc.Mat.Option.IGNORE_LOWER_TRIANGULAR, True)
    upper.setValuesCSR(*A.getValuesCSR())
    upper.assemble()
    return upper


def share(size: int, block: int) -> tuple[int, int]:
    world = MPI.COMM_WORLD
    first, end = (size // block * rank // world.size * block for rank in (world.rank, world.rank + 1))
    return first, end


def read_matrix(folder: Path, name: str, block: int = 1) -> Any:
    parts = ("indptr", "indices", "data", "shape")
    indptr, indices, data, shape = (np.load(folder / f"{name}_{part}.npy", "r") for part in parts)
    (first, end), (left, right) = (share(int(size), block) for size in shape)
    entries = slice(indptr[first], indptr[end])
    rows = indptr[first:end + 1] - indptr[first], indices[entries], data[entries]
    return PETSc.Mat().createAIJ([(end - first, shape[0]), (right - left, shape[1])], bsize=block, csr=rows)


def make_solver(A: Any, prolongations: list[Any]) -> Any:
    solver = PETSc.KSP().create()
    solver.setOperators(A)
    if prolongations:
        solver.getPC().setType("mg")
        solver.getPC().setMGLevels(len(prolongations) + 1)
        for level, P in enumerate(reversed(prolongations), 1):
            solver.getPC().setMGInterpolation(level, P)
    solver.setFromOptions()
    return solver


def main(folder: Path) -> None:
    world, options = MPI.COMM_WORLD, PETSc.Options()
    block, b = options.getInt("block", 1), np.load(folder / "b.npy", "r")
    A = read_matrix(folder, "A", block)
    if (storage := options.getString("storage", "aij")) == "sbaij":
        A = upper_triangle(A, block, int(np.diff(A.getValuesCSR()[0]).max()))
    elif storage != "aij":
        A = A.convert(storage)
    prolongations = [read_matrix(folder, f"P{depth}") for depth, _ in enumerate(folder.glob("P*_data.npy"))]
    x, rhs = A.createVecs()
    rhs.array[:] = b[slice(*share(len(b), block))]
    make_solver(A, prolongations).solve(rhs, x)
    pieces = world.gather(x.array)
    if pieces is not None:
        np.save(folder / "x.npy", np.concatenate(pieces))
        print("solved", flush=True)
    solver, figures = make_solver(A, prolongations), {}
    for name in ("solve", "iterating"):
        world.Barrier()
        start = perf_counter()
        solver.solve(rhs, x)
        figures[name] = perf_counter() - start
    if world.rank == 0:
        print(json.dumps({**figures, "iterations": solver.getIterationNumber()}), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
