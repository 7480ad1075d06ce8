# Dense factors in blocks

## The problem

One matrix stayed on one core, in kernels that subtracted row from row. Cholesky of 6,000 rows was 40 times slower than OpenBLAS, and Jacobi's `eigh` of 512 rows 100 times. LAPACK's bits depend on its BLAS and the processor.

## What was built

- **Tracing cuts a large matrix into blocks,** by its shape alone. The work is then in `matmul`, which workers and teams already share. Kernels halve what is left, down to 16 rows, and call the product's loop.
- **A tall QR reduces groups of rows as a batch.** Householder's signs depend only on the first rows and on the Gram matrix of the others. So leaving the first rows for the last step gives LAPACK's signs for nothing.
- **`eigh` goes through a tridiagonal matrix,** with QL steps whose rotations are saved up and applied to strips of columns.
- **`svd` starts from the eigenvectors of the Gram matrix,** and Jacobi's rotations win back what squaring lost. That needs no bidiagonal code.
- **Graded matrices keep Jacobi's method.** `lstsq` and `lobpcg` with penalties rely on the digits of small values.
