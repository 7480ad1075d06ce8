"""eigenpairs with SLEPc: mpiexec -n 8 python -m bench.science.peer_slepc SCALE [SLEPc's options]."""

import sys
import time

import numpy as np
import slepc4py

slepc4py.init(sys.argv[:1] + sys.argv[2:])
from petsc4py import PETSc  # noqa: E402
from slepc4py import SLEPc  # noqa: E402

from . import programs  # noqa: E402

_, inputs, check = programs.eigenpairs(np, sys.argv[1], 0)
H, wanted, world = inputs["H"], inputs["X"].shape[1], PETSc.COMM_WORLD
world.barrier()
start = time.time()
x = PETSc.Vec().createMPI(H.shape[0])
own = H[slice(*x.getOwnershipRange())]
eps = SLEPc.EPS().create()
eps.setOperators(PETSc.Mat().createAIJ([own.shape] * 2, csr=(own.indptr, own.indices, own.data)))
eps.setProblemType(SLEPc.EPS.ProblemType.HEP)
eps.setWhichEigenpairs(SLEPc.EPS.Which.SMALLEST_REAL)
eps.setDimensions(wanted)
eps.setConvergenceTest(SLEPc.EPS.Conv.ABS)
eps.setTolerances(1e-6, 10_000)
eps.setFromOptions()
eps.solve()
seconds = time.time() - start
eps.getEigenvector(0, x)
parts = world.tompi4py().gather(x.array_r)
if world.rank == 0:
    check({"values": np.array([eps.getEigenvalue(i).real for i in range(wanted)]), "ground": np.concatenate(parts)})
    print(f"{seconds:.2f} s")
