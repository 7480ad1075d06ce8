# A search for wrong values

The new dtypes, importers, solvers and exchanges had been tested only by the tests written with them. So the code was read afresh, and
compared on generated programs and edge values with NumPy 2.4, SciPy 1.10 and 1.17, JAX 0.9 and TensorFlow 2.19.

## What was wrong

| Fault | Choice |
| --- | --- |
| LOBPCG took SciPy's default tolerance, `n * sqrt(eps)`. In `float32` on 3,600 rows it gave 1.0 for an eigenvalue of 0.0053, and with entries of 1e-9 it passed the guess. | The residual must be within `eps ** (1/3)` of the eigenvalue, or 100 roundings of a product. A share of the matrix's norm alone would pass anything for a stiff matrix's least eigenvalue. The price: 90,000 rows with no preconditioner now run out of iterations, where they passed with an error of 16%. |
| An imported minimum over windows of integers was always the least integer. | Pools started from an infinity cast to the dtype. They now share the scatters' neutral values. |
| A loop's counter wrapped where it met a narrow array. NumPy raises an error. | A check at run time. Bounds known while tracing wouldn't follow `i * n`. A stencil that has the check keeps its deep halos. |
| Constant sparse matrices of small integers were widened, and arguments weren't. | Both wrap as SciPy's do. COO repeats that would wrap when they are merged are refused. |
| `lu_solve` took SciPy's list of swaps for an order. | Refused. No swap goes back, and only the identity is both. |
| With semicolons between cells, `2.000` was read as 2. | Refused, unless another cell shows that points mark decimals. |
| `multivariate_normal` by `svd` or `eigh` gave other samples than JAX's. | Refused. The signs are those of LAPACK's iterations. |
| Imported from JAX, `sqrt(-1-0j)` and four inverse functions took the other side of the cut. | XLA ignores that zero's sign, so the importer does. |
| TensorFlow's gradients of `sqrt`, `rsqrt` and `reciprocal` gave NaN for a zero on an infinite slope. | Zero. |
| A long row of loops in a storage dtype didn't compile, since its groups compared an element with itself. | They cast it. |
| Complex functions gave NaN at infinity, `det` and `lgamma` overflowed early, and `lstsq` took `rcond=-1` literally. | Each has NumPy's value. |

**BiCGStab** stopped at a breakdown if its residual was above the last start's. Of 564 solves (Helmholtz, convection and three public matrices,
in both precisions) it failed 19. Starting again after any breakdown but one in the first step left 17. Counting `rho` under `eps / 100` of the residual's norm
as a breakdown too left 14, and the others took as many iterations on average. With `eps` itself, 27 failed.

**An integer `cumsum`** along a split axis brought each worker's row of totals to one worker: 256 KiB for 16 workers and 4,096 columns. It had nothing to do with `uint16`;
that row of the cliff test merely kept its rows split. Totals now go along a tree whose groups hold 64 KiB, so scalars still take two hops.

## What stays

- A singular dense solve gives infinities or NaN, as in JAX. That can't pass for a result, and a line search or a masked batch relies on it.
- A cell with repeated entries counts as their sum. SciPy may multiply each by an infinity, and its releases differ on `astype(bool)`.
- TensorFlow's `argmax` and `top_k` rank NaN otherwise, and its `zeta` differs at an infinite order.
- The simulator compares checkpoints byte for byte, so it reports two NaNs of different payloads. No output shows a payload.

## What showed nothing

| Compared | Cases |
| --- | --- |
| Real functions and casts with NumPy | Every dtype, and every pair of dtypes, on up to 80 edge values; 22 functions on 10 million floats each |
| Reductions, products, updates and promotion with NumPy | 42,000 drawn |
| Sparse expressions with SciPy, with cancelled cells, loops, repeats and infinities | 19,000. A sixth were refused, and under 50 differed, for repeated entries or where the releases do. |
| `qr`, `svd`, `eigh` and `pinv` on graded, singular, huge and tiny matrices; sparse triangles, SSOR and ILU against dense forms | 2,500 |
| Gathers, scatters, convolutions, FFTs, linear algebra, distributions and sparse products with JAX, also under `vmap` and `grad` | 3,100 |
| Programs in all 15 dtypes with `run_local`, in the simulator: any widths, machines, routes and restarts | 3,000 |
| The same with up to a million elements, on 1 to 9 workers of three machines that share a host | 550, on two widths each |
| Many sums, solvers and failing programs, for bits and errors, on 12 workers of one machine and on nine machines of one | 400 |
| Batches, products over a scan's steps and strips through transposes, in the simulator and on two machines | 1,700 |
| Rows of 10 to 37 loops with logs and checks, likewise; on the machines also with saves | 450 |
| Long sums of columns in any order of their leaves, and against exact sums | 3,000 |
| Tables and Matrix Market files as spreadsheets and editors save them | 190 forms. The others were read rightly, or refused with their cause. |
