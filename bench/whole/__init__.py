"""Solvers on whole arrays, against `jax.jit`. See __main__.py."""
