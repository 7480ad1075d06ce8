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


def main(folder: Path) -> None:
    world, options = MPI.COMM_WORLD, PETSc.Options()
    indptr, indices, data, b = (np.load(folder / f"{name}.npy", "r") for name in ("indptr", "indices", "data", "b"))
    block = options.getInt("block", 1)
    first, end = (len(b) // block * rank // world.size * block for rank in (world.rank, world.rank + 1))
    entries = slice(indptr[first], indptr[end])
    rows = indptr[first:end + 1] - indptr[first], indices[entries], data[entries]
    A = PETSc.Mat().createAIJ([(end - first, len(b))] * 2, bsize=block, csr=rows)
    if (storage := options.getString("storage")) == "sbaij":
        A = upper_triangle(A, block, int(np.diff(rows[0]).max()))
    elif storage != "aij":
        A = A.convert(storage)
    x, rhs = A.createVecs()
    rhs.array[:] = b[first:end]
    solver = PETSc.KSP().create()
    solver.setOperators(A)
    solver.setFromOptions()
    solver.solve(rhs, x)
    pieces = world.gather(x.array)
    if pieces is not None:
        np.save(folder / "x.npy", np.concatenate(pieces))
        print("solved", flush=True)
    world.Barrier()
    start = perf_counter()
    solver.solve(rhs, x)
    if world.rank == 0:
        print(json.dumps({"solve": perf_counter() - start, "iterations": solver.getIterationNumber()}), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
