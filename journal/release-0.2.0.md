# Release 0.2.0, measured

## One machine

`266ea1f` ("before") and `f282d6c` ("after") took three turns each, alternately, on a virtual machine of 32 AMD EPYC cores that ran
nothing else. Each had its own Python package and program; `bench/whole` was copied into the older one.
[docs/performance.md](../docs/performance.md#one-machine) has the commands. JAX and PETSc ran only in the newer build's turns.

Five of the seven whole-array solvers and the strided stencil got much quicker. The main job didn't change, and still runs at about half of MPI's rate.
**An iteration of GMRES got slower**, for a cause that hasn't been looked for.

### The main job

Medians with ranges, of 9 runs for new graphs and MPI, and 18 for seen graphs. Both builds picked 32 of the 64 workers, and gave the same bits,
with NumPy's trip counts and checksum.

| Seconds | Before | After |
| --- | --- | --- |
| To result, new graph | 0.69 (0.55–1.70) | 0.60 (0.55–0.67) |
| Of that, set-up | 0.33 (0.25–0.41) | 0.26 (0.24–0.30) |
| To result, seen graph | 0.32 (0.28–2.77) | 0.31 (0.27–0.35) |
| Of that, executing | 0.31 (0.27–2.75) | 0.29 (0.26–0.34) |
| MPI on 32 ranks, in the same turns | 0.162 (0.154–0.377) | 0.164 (0.152–0.217) |
| MPI on 16 ranks | 0.211 (0.179–0.233) | 0.210 (0.192–0.224) |

The host held up the machine's cores for 14 s in all during the older build's second turn, against under 0.5 s in the others. Without that turn,
it took 0.66 (0.55–0.74) and 0.31 (0.28–0.33) s, so no gain is shown.

Two rows of `e7058e1` weren't repeated: with `workers=64`, a new graph took 0.85 s (0.79–1.06) and a seen one 0.49 (0.46–0.58).
Set-up of a seen graph took 0.02 s then, too. That build's other figures are in [placement.md](placement.md#the-main-job-by-default)
and [layouts.md](layouts.md#measured), and earlier ones against MPI and PETSc in [passes.md](passes.md) and
[sparse-products.md](sparse-products.md#against-petsc).

### Whole arrays

Seconds from submit to result on 8 cores, turn by turn. Every run picked 8 workers. The gain is the ratio of the second runs' medians.

| Solver | First run, before | After | Second run, before | After | Gain | `jax.jit` |
| --- | --- | --- | --- | --- | --- | --- |
| `navier_stokes` | 1.02, 1.07, 1.02 | 0.62, 0.60, 0.71 | 0.80, 0.62, 0.75 | 0.43, 0.37, 0.42 | 1.8 | 4.12, 3.53, 2.98 |
| `lattice_boltzmann` | 2.44, 2.57, 2.00 | 0.75, 0.84, 0.69 | 1.77, 1.69, 1.85 | 0.68, 0.64, 0.55 | 2.8 | 4.29, 4.22, 4.11 |
| `fem_newton` | 8.28, 8.47, 9.23 | 0.66, 0.64, 0.62 | 7.06, 6.80, 8.20 | 0.52, 0.47, 0.38 | 15 | 3.55, 3.19, 2.81 |
| `amg_cg` | 1.04, 1.10, 1.01 | 0.92, 0.92, 0.98 | 0.66, 0.66, 0.60 | 0.67, 0.63, 0.58 | 1.0 | 10.46, 9.49, 9.26 |
| `kmeans` | 0.95, 0.98, 1.43 | 0.51, 0.56, 0.49 | 0.70, 0.83, 1.43 | 0.38, 0.42, 0.36 | 2.2 | 1.19, 1.17, 1.17 |
| `shortest_paths` | 1.62, 1.49, 2.16 | 1.30, 1.21, 1.34 | 1.00, 1.04, 1.62 | 0.98, 1.06, 0.95 | 1.1 | 1.19, 1.19, 1.34 |
| `particle_in_cell` | 11.72, 12.65, 12.66 | 0.59, 0.59, 0.55 | 12.00, 12.57, 11.03 | 0.42, 0.45, 0.40 | 29 | 1.08, 1.34, 1.18 |

Each build gave the same bits in every turn, and passed each solver's check. `kmeans` and `particle_in_cell` have other bits than before,
as expected from the [new order of sums into places](indices.md). The other five kept theirs. `shortest_paths` alone is under twice JAX's speed,
and its first run is slower than JAX's compiled call.

Red-black Gauss-Seidel on 1025² points, written with `u.at[1:-1:2, 1:-1:2].set(...)`, on a cluster of 8 workers. Seconds of executing 60 sweeps,
each the best of three. The script isn't in the repository, and doesn't check its answer.

| | Before | After |
| --- | --- | --- |
| By default | 1.59, 1.56, 1.50 | 0.07, 0.07, 0.07 |
| On one worker | 0.70, 0.69, 0.66 | 0.16, 0.16, 0.15 |
| Ratio | 2.25, 2.25, 2.27 | 0.47, 0.45, 0.43 |

### Sparse solves

On 8 cores, turn by turn. Every true residual passed, and both builds took the same numbers of iterations. The older build's second turn
left out GMRES, for lack of time.

| Solve | ms an iteration, before | After | PETSc's best | Seconds to solution, before | After | PETSc |
| --- | --- | --- | --- | --- | --- | --- |
| CG, 7-point stencil (`p7:100`) | 1.19, 1.49, 1.11 | 1.77, 1.17, 1.47 | 1.88, 1.72, 1.93 | 0.97, 0.83, 0.93 | 1.07, 0.79, 1.03 | 1.35, 1.18, 1.30 |
| CG, 27-point stencil (`p27:80`) | 1.98, 2.68, 1.49 | 1.64, 1.45, 2.40 | 2.40, 1.57, 1.59 | 1.08, 1.36, 0.96 | 1.03, 0.95, 1.19 | 1.34, 1.06, 1.05 |
| CG, blocks of 3 (`block:40`) | 2.35, 2.30, 1.93 | 2.11, 1.62, 1.63 | 1.40, 1.01, 0.99 | 1.05, 0.97, 0.96 | 0.97, 0.89, 0.78 | 0.95, 0.84, 0.80 |
| CG, mesh (`mesh:80`) | 0.91, 1.00, 1.00 | 1.07, 1.05, 0.88 | 1.27, 1.21, 1.08 | 0.72, 0.66, 0.68 | 0.70, 0.68, 0.71 | 1.05, 0.89, 0.93 |
| CG, shuffled mesh (`shuffled:80`) | 2.60, 2.16, 1.93 | 1.88, 2.19, 1.70 | 2.52, 2.53, 2.44 | 1.72, 1.47, 1.38 | 1.22, 1.35, 1.21 | 1.47, 1.53, 1.51 |
| BiCGStab, `p7:100` | 3.81, 6.25, 3.48 | 5.40, 5.01, 5.86 | 6.70, 3.98, 5.07 | 1.53, 2.07, 1.78 | 2.02, 1.56, 2.00 | 2.65, 1.97, 2.32 |
| GMRES, `mesh:80` | 4.37, 3.21 | 5.47, 4.25, 5.67 | 2.48, 1.95, 2.58 | 5.17, 3.44 | 5.66, 3.46, 6.00 | 2.67, 2.62, 2.71 |

The rewritten renumbering of shuffled matrices costs nothing that shows: each of its times to the solution is below each of the older build's.
The median iteration of CG on `mesh:80` is 5% above the older build's range, with the same time to the solution. It wasn't repeated.

GMRES looked slower, and so did BiCGStab and CG on `p7:100`. They took five more turns on another such machine, without PETSc:

| Solve | ms an iteration, before | After | Seconds to solution, before | After |
| --- | --- | --- | --- | --- |
| GMRES, `mesh:80` | 4.51 (3.82–4.70) | 5.14 (4.29–5.77) | 4.21 (3.65–5.02) | 4.18 (3.27–4.88) |
| BiCGStab, `p7:100` | 3.40 (2.91–4.35) | 3.47 (2.74–3.98) | 1.40 (1.21–1.56) | 1.54 (1.24–1.77) |
| CG, `p7:100` | 1.50 (1.00–1.65) | 1.20 (1.13–1.44) | 0.85 (0.83–1.01) | 0.86 (0.83–1.06) |

BiCGStab and CG were noise. GMRES's median iteration lay above the older build's range on both machines, by 14% over its median on the second. Its time
to the solution, which is of a first run, was level there. One build's turns differ by up to 80%, so three turns can't show a change of a quarter in these rows.
