"""Sparse matrices as values: a pattern, and entries that may be constants, inputs or computed."""
