# Dense factors in blocks

## The problem

One matrix stayed on one core, in kernels that subtracted row from row. Cholesky of 6,000 rows was 40 times slower than OpenBLAS, and Jacobi's `eigh` of 512 rows 100 times. LAPACK's bits depend on its BLAS and the processor.

## What was built

- **Tracing cuts a large matrix into blocks,** by its shape alone. The work is then in `matmul`, which workers and teams already share. Kernels halve what is left, down to 16 rows, and call the product's loop.
- **A tall QR reduces groups of rows as a batch.** Householder's signs depend only on the first rows and on the Gram matrix of the others. So leaving the first rows for the last step gives LAPACK's signs for nothing.
- **`eigh` goes through a tridiagonal matrix,** with QL steps whose rotations are saved up and applied to strips of columns.
- **`svd` starts from the eigenvectors of the Gram matrix,** and Jacobi's rotations win back what squaring lost. That needs no bidiagonal code.
- **Graded matrices keep Jacobi's method.** `lstsq` and `lobpcg` with penalties rely on the digits of small values.

## Forms of Cholesky

Single runs of `gaussian_process` on 3 busy cores, where OpenBLAS took 1.15 to 1.3 s. The last column is only planned.

| Form | 6,000 rows | 60,000 rows on 64 machines |
| --- | --- | --- |
| **16 columns of blocks, written out:** up to 16,384 rows | 1.35 s | 14 to 22 s to plan, and 50 GiB on one machine |
| [Blocks of rows as a batch axis](alternatives/cholesky_by_block_rows.py) | 1.14 s | 9 s and 50 GiB. The guess that its rows would be dealt out in turn was wrong. |
| **Loops over panels of 256:** beyond | 1.67 s | 2.5 s and 13 GiB |

Every form sends each panel to all machines. `eigh` of 512 rows takes 0.10 s against 0.034, and QR of 100,000 by 64 takes 0.43 s against 0.60.

A Gram product with both sides over 32 stayed on one member of a team. Shared among 3, it is 2.1 to 3 times faster.
