"""Krylov solvers on sparse matrices, against PETSc. See __main__.py."""
