# Ready solvers

## The problem

Tried as a researcher would try it, Loomsplit lost to PETSc before speed came into it. There was no solver to call, no sparse triangular
solve and so no ILU, and no QR or eigenvalues. Block SSOR by hand was 4 to 40 times slower than PETSc's.

## The shape

- **Solvers are traced Python,** so they nest, checkpoint and split as any program does. Only what can't be spelled with arrays is a kernel.
- **One loop decides convergence for all** (`solvers/_restarts.py`), from `b - A @ x`. A method only proposes a correction, and is started
  again while that helps. So a recurrence that drifts costs iterations, and never passes for a result.
- **The blocks of SSOR and ILU are a batch axis** (`graph/block_factors.h`), which the compiler divides with no new rule. A block's rows don't end
  at the leaves where vectors are cut, so each application copies its vector twice. A sparse triangular solve is one block.
- **`qr`, `eigh` and `svd` are short kernels** by Householder's and Jacobi's methods, with sums in index order. LAPACK's bits depend on its
  BLAS and the processor. Their speed wasn't measured. The new special functions are SLEEF's, for the reasons in [kernels.md](kernels.md).

## GMRES: one pass over the basis

With 30 vectors, a pass over the basis moves 132 bytes a row on average, and all else in an iteration on a 7-point stencil about 170.
PETSc makes two passes. The form with one sum made three here, since each product read the basis from memory again.

1. **Strips of columns.** A tape now cuts a matrix of a few long rows by columns, so all its products in a block share one reading
   (`RowCut::wide_operand`). That gives two passes, and also serves a user's own reorthogonalisation. The tree of `cond`s that chose how many rows
   to read is gone, since `lean_matmul` skips the unfilled ones.
2. **Multiply first, project later.** The next vector is `w - h @ V`, and its product is `A @ w - h @ (A V)`, where `A V` is known from the
   Hessenberg matrix. So subtracting, for both, joins the pass that takes the next projections: one pass.
3. **Not always.** That passes each step's rounding on to later ones. The solver follows the growth in a small matrix, and a step that would
   take it over `eps ** -0.2` projects first, at the cost of the second pass.

The forms were tried on 13 public matrices and 7 made ones, with no preconditioner, Jacobi and ILU, and with 30 and 150 vectors. That is 112
solves whose ILU exists, each for 3,000 iterations or to 1e-13 (1e-6 in `float32`).

| Gram-Schmidt | Passes | Solves that converged | Iterations, over the solves that the last two share |
| --- | --- | --- | --- |
| Classical, as PETSc's default | 2 | 53 | |
| Modified, always multiplying first | 1 | 55 | |
| Modified, always projecting first | 2, with strips | 62 | 12,472 |
| **Modified, choosing at each step** | 1 to 2 | 62 | 12,589 |

With `eps ** -0.25`, `watt_2` under ILU stalled at 9e-10. With `eps ** -0.125`, a quarter of the steps on Poisson's equation projected first, against 0 to 2% at
the wider limits. A few steps at once (s-step GMRES) would read less still; I only reasoned about it, and expect its basis to need more care than this.

**It gains less than the bytes promise.** Over seven turns on a fairly quiet machine, an iteration on `p7:100` took 4.5 ms (4.2–6.1), against 5.8 (4.2–6.2) when always
projecting first and 5.5 (4.0–7.3) by the classical form. On `mesh:80` those were 2.4, 2.7 and 2.2. A core here reads memory at 18 GB/s and a strip in its cache at 75, so the three further
products on each strip cost most of a pass. One kernel for all four would save that. Strips of 512 to 2,560 columns were alike, and fetching the next rows ahead was a fifth slower.

## The defaults

Milliseconds an iteration with Jacobi, on 8 workers of a quiet virtual machine, in three turns. Iterations are to 1e-12 on `1138_bus` and `bcsstk13`, with Jacobi.
The defaults are in bold. A graph's bits can't depend on where it runs, so the default can't either.

| Form | A million rows | 27,000 rows | Iterations |
| --- | --- | --- | --- |
| **CG, classic** | 1.14, 1.72, 1.80 | 0.046, 0.040, 0.053 | 1,048 and 1,480 |
| CG, single | 2.85, 2.27, 3.27 | 0.055, 0.037, 0.043 | 1,048 and 1,483 |
| CG, pipelined | 3.73, 2.91, 4.22 | 0.067, 0.042, 0.042 | 1,773 and 2,616 |
| **BiCGStab, classic** | 5.29, 4.92, 6.82 | 0.106, 0.097, 0.109 | 1,647 and 3,561 |
| BiCGStab, single | 6.93, 5.86, 7.77 | 0.090, 0.076, 0.106 | 1,673 and 3,018 |
| MINRES, classic | 4.50, 2.66, 4.01 | 0.052, 0.057, 0.059 | 1,046 and 1,462 |
| **MINRES, single** | 2.89, 2.42, 3.54 | 0.053, 0.056, 0.055 | 1,045 and 1,462 |
| GMRES, classic | 7.81, 7.66, 6.18 | 0.092, 0.081, 0.110 | |
| **GMRES, single** | 8.60, 6.66, 8.48 | 0.150, 0.110, 0.155 | |

GMRES's default is chosen for its accuracy. Pipelined CG also stalled at 2e-7 on a matrix with a penalty, which the other two solved. Between machines,
choose `single`.

## Against PETSc

[performance.md](../docs/performance.md#petsc) has most figures. In the same turns, an iteration made these multiples of PETSc's rate: classic MINRES on `p7:100`
1.29 to 1.74, `bicgstab+ssor` there 1.04 to 1.36, `gmres+ilu` on `mesh:80` 0.91 to 1.02, and `bicgstab+ilu` on `p27:80` 0.83 to 1.24. A second solve, with its
preconditioner's set-up and the loading of its inputs, made 0.72 to 1.09 with ILU and 0.83 to 1.04 with multigrid. ILU's sweeps move the bytes that PETSc's do, and the two copies are
extra. With up to 2,048 rows a sum is short and has no pieces, so GMRES on several workers sends its basis round. PETSc has no LOBPCG to compare with.
Four such measurements at once on a 32-core machine varied threefold, and were useless.

## Sweeps

Nanoseconds for each entry of ILU's two sweeps, on one core of a busy machine with about 500,000 entries. Each is the best of 12, in three turns.

| | 7-point stencil | 27-point | Blocks of 3 | Mesh |
| --- | --- | --- | --- | --- |
| Rows in their order | 1.16 to 1.25 | 0.58 to 0.60 | 0.63 to 0.76 | 2.06 to 2.37 |
| The latest row in a register (best of 8, two turns) | 0.95, 0.98 | 0.63, 0.99 | 0.51, 0.66 | 3.65, 3.73 |
| That, and independent rows sorted by length | 1.01 to 1.32 | 0.72 to 0.77 | 0.72 to 0.73 | 1.30 to 1.40 |
| **That, and entries in pairs** | 0.86 to 0.97 | 0.46 to 0.52 | 0.34 to 0.45 | 1.05 to 1.16 |

I first dropped the sorting on a profile taken under heavy load, and kept only the register. That made meshes slower than before.

## Building matrices

`ls.sparse` lets SciPy lay out the entries' numbers wherever a pattern is constant, and then gathers the traced values. So SciPy's rules for offsets and shapes aren't written twice, at the price of needing SciPy and of indices in the graph.
Rows and columns of an argument could have been products with a matrix of ones, but those sort, merge entries, and need an example. They are runs of entries instead, in SciPy's own order, and `bmat` is one stable sort by rows.
With 250,000 rows on 3 workers of a busy machine, CG with Jacobi took 0.87 ms an iteration on a plain argument, 0.71 on `coo_matrix`, 1.2 on `A[free][:, free]` and 1.6 on traced triplets, set-up included, in one run each.
