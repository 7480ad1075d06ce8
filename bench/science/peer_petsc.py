"""aquifer_newton with PETSc: mpiexec -n 8 python -m bench.science.peer_petsc SCALE [PETSc's options].

The default is GMRES with BoomerAMG, set up anew at each Newton step. NumPy assembles each rank's rows.
"""

import sys
import time

import numpy as np
import petsc4py
import scipy.sparse as sp

petsc4py.init(sys.argv[:1] + sys.argv[2:])
from petsc4py import PETSc  # noqa: E402

from . import programs  # noqa: E402

m, steps = programs.AQUIFER[sys.argv[1]]
whole, all_drain, all_source = programs.aquifer(m, 0)
n, storage, world = m**3, 5 / m**2, PETSc.COMM_WORLD
world.barrier()
start = time.time()

u = PETSc.Vec().createMPI(n)
lo, hi = u.getOwnershipRange()
T, drain, source = whole[lo:hi], all_drain[lo:hi], all_source[lo:hi]
counts, first = np.diff(T.indptr), T.indptr[:-1]
row = np.repeat(np.arange(lo, hi), counts)
middle = np.flatnonzero(row == T.indices)
J = PETSc.Mat().createAIJ([(hi - lo, n)] * 2, csr=(T.indptr, T.indices, T.data))
a, b = T.indices.min(), T.indices.max() + 1
near, col = PETSc.Vec().createSeq(b - a, comm=PETSc.COMM_SELF), T.indices - a
halo = PETSc.Scatter().create(u, PETSc.IS().createStride(b - a, a, 1, comm=PETSc.COMM_SELF), near, None)
own = sp.csr_matrix((T.data, col, T.indptr), (hi - lo, b - a))
ones = own @ np.ones(b - a)
r, du = u.duplicate(), u.duplicate()

options = PETSc.Options()
for key, value in {"ksp_type": "gmres", "ksp_pc_side": "right", "pc_type": "hypre",
                   "pc_hypre_boomeramg_coarsen_type": "HMIS", "pc_hypre_boomeramg_interp_type": "ext+i",
                   "pc_hypre_boomeramg_P_max": 4, "pc_hypre_boomeramg_agg_nl": 1,
                   "pc_hypre_boomeramg_strong_threshold": 0.25, "pc_hypre_boomeramg_no_CF": 1,
                   "pc_hypre_boomeramg_relax_type_down": "l1-Gauss-Seidel",
                   "pc_hypre_boomeramg_relax_type_up": "backward-l1-Gauss-Seidel", "options_left": 0}.items():
    if not options.hasName(key):
        options[key] = value
ksp = PETSc.KSP().create()
ksp.setOperators(J)
ksp.setTolerances(rtol=1e-4, max_it=2000)
ksp.setFromOptions()


def residual(old):
    halo.scatter(u, near)
    x, v = u.array_r, near.array_r
    k, kv = 1 + x * x, 1 + v * v
    r.array[:] = storage * (x - old) + drain * x - source + 0.5 * (
        k * (x * ones - own @ v) + x * (own @ kv) - own @ (kv * v))
    return r.norm()


def jacobian():
    ui, uj = np.repeat(u.array_r, counts), near.array_r[col]
    k, step = 1 + 0.5 * (ui * ui + uj * uj), ui - uj
    data = T.data * (uj * step - k)
    data[middle] = storage + drain + np.add.reduceat(T.data * (k + ui * step), first)
    J.setValuesCSR(T.indptr, T.indices, data)
    J.assemble()


goal, newtons, krylovs, setting_up, solving = 1e-8 * np.linalg.norm(all_source), 0, 0, 0.0, 0.0
for _ in range(steps):
    old = u.array_r.copy()
    while residual(old) > goal:
        jacobian()
        t0 = time.time()
        ksp.setOperators(J)
        ksp.setUp()
        t1 = time.time()
        ksp.solve(r, du)
        setting_up, solving = setting_up + t1 - t0, solving + time.time() - t1
        assert ksp.getConvergedReason() > 0
        u.axpy(-1, du)
        newtons, krylovs = newtons + 1, krylovs + ksp.getIterationNumber()
seconds = time.time() - start

parts = world.tompi4py().gather((u.array_r, old))
if world.rank == 0:
    new, old = (np.concatenate(each) for each in zip(*parts))
    assert np.linalg.norm(programs.aquifer_residual(whole, all_drain, all_source, storage, new, old)) < 2 * goal
    print(f"{seconds:.2f} s (set-up {setting_up:.2f}, solves {solving:.2f}), {newtons} Newton, {krylovs} Krylov, "
          f"max {new.max():.9f}")
