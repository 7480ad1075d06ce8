# Differences from NumPy and SciPy that remain

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Shows as,** with the cause of each:
  - For a matrix class, `x / A.sum(1)` stays a vector, where SciPy gives a square.
  - `ls.trace` matches an input record by its paths alone, whatever its class.
  - `+=` through a second name misses the first, for `where` or `asarray` of scalars. Those count as scalars, and the package uses both itself.
  - An integer LIL or DOK matrix gives true quotients, where SciPy truncates.
  - An infinity times a DIA matrix's zeros, or times COO repeats of two signs that the traced matrix lacked, gives what `A.tocsr()` would.
  - A `csr_matrix` with an index out of range fails the run from an untaken branch, since work on its pattern is hoisted.
- **Open: not tried yet.**
- **Tests,** expected to fail: `tests/known_issues/test_numpy_and_scipy.py`.
