"""Functions of NumPy, SciPy and JAX that are made of a few other operations, and so need no kernel."""
